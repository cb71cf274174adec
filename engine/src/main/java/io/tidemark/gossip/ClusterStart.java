package io.tidemark.gossip;

import io.tidemark.clock.Clock;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;

/**
 * When the cluster first started. A node that knows of no start offers the time at which its clock
 * was first checked, every gossip message carries the earliest offer, and every node saves it. So
 * all agree within moments, and a node with an empty disk learns it again from the first peer that
 * it hears.
 *
 * <p>It is saved as the name of an empty file, and not in a {@code StateFile}, because damage must
 * not lose it: a cluster of one node would take a later start, and deny its own windows.
 */
public final class ClusterStart {
  private static final String FOLDER = "started";

  private final Disk disk;
  private final Clock clock;
  private final Worker worker;
  private long timeMicros = Micros.NEVER;

  /** What the disk has or is being given. Nothing is offered or saved until it has been read. */
  private long savedMicros = Micros.BEGINNING;

  ClusterStart(Host host, Clock clock) {
    this.disk = host.disk();
    this.clock = clock;
    this.worker = host.worker("cluster-start", host.loop());
    worker.submit(
        () -> listed().stream().min(Long::compare).orElse(Micros.NEVER),
        found -> {
          savedMicros = found;
          timeMicros = Math.min(timeMicros, found);
        });
  }

  /** {@code Micros.NEVER} while it is not known. */
  public long timeMicros() {
    return timeMicros;
  }

  /** Takes a start that was known before all disks were lost, or {@code NEVER}. */
  public void recall(long startMicros) {
    timeMicros = Math.min(timeMicros, startMicros);
  }

  void review() {
    if (savedMicros == Micros.NEVER
        && timeMicros == Micros.NEVER
        && clock.passedMicros() != Micros.BEGINNING) {
      timeMicros = clock.passedMicros();
    }
    if (timeMicros < savedMicros) {
      long earlier = timeMicros;
      savedMicros = earlier;
      worker.submit(() -> save(earlier), unused -> {});
    }
  }

  void writeTo(WireWriter out) {
    out.int64(timeMicros);
  }

  void merge(WireReader in) {
    long offered = in.int64();
    if (offered <= Micros.BEGINNING) {
      throw new MalformedException("The cluster's start is out of range.");
    }
    timeMicros = Math.min(timeMicros, offered);
  }

  private Void save(long startMicros) throws IOException {
    disk.open(FOLDER + "/" + startMicros).close();
    for (long other : listed()) {
      if (other > startMicros) {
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
