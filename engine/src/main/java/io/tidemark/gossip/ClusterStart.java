package io.tidemark.gossip;

import io.tidemark.clock.Clock;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.io.IOException;
import java.util.List;

/**
 * When the cluster first started. A node that knows of no start offers the time at which its clock
 * was first checked, every gossip message carries the earliest offer, and every node saves it. So
 * all agree within moments, and a node with an empty disk learns it again from the first peer that
 * it hears. It is the name of an empty file, which can't be torn, and {@code keep} leaves it alone.
 */
public final class ClusterStart {
  private static final String FOLDER = "started";

  private final Disk disk;
  private final Clock clock;
  private final Worker worker;
  private long time = Micros.NEVER;

  /** What the disk has or is being given. Nothing is offered or saved until it has been read. */
  private long saved = Micros.BEGINNING;

  ClusterStart(Host host, Clock clock) {
    this.disk = host.disk();
    this.clock = clock;
    this.worker = host.worker("cluster-start", host.loop());
    worker.submit(
        () -> listed().stream().min(Long::compare).orElse(Micros.NEVER),
        found -> {
          saved = found;
          time = Math.min(time, found);
        });
  }

  /** {@code Micros.NEVER} while it is not known. */
  public long time() {
    return time;
  }

  void review() {
    if (saved == Micros.NEVER && time == Micros.NEVER && clock.passed() != Micros.BEGINNING) {
      time = clock.passed();
    }
    if (time < saved) {
      long earlier = time;
      saved = earlier;
      worker.submit(() -> save(earlier), unused -> {});
    }
  }

  void writeTo(Writer out) {
    out.int64(time);
  }

  void merge(Reader in) {
    long offered = in.int64();
    if (offered <= Micros.BEGINNING) {
      throw new MalformedException("The cluster's start is out of range.");
    }
    time = Math.min(time, offered);
  }

  private Void save(long start) throws IOException {
    disk.open(FOLDER + "/" + start).close();
    for (long other : listed()) {
      if (other > start) {
        disk.delete(FOLDER + "/" + other);
      }
    }
    return null;
  }

  private List<Long> listed() throws IOException {
    return disk.list(FOLDER).stream()
        .filter(name -> name.matches("-?\\d{1,18}"))
        .map(Long::valueOf)
        .toList();
  }
}
