package io.tidemark.node;

import io.tidemark.gossip.ClusterProgress;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time before which the cluster has no history: {@code removed_before}. Whatever is missing
 * after it is a loss.
 *
 * <p>Any node may raise it as far as the agreed {@code keep} allows, gossip carries the highest
 * value, and every node saves that. So it never goes back, and needs no change of the layout.
 */
public final class RemovedBefore {
  private static final Logger LOG = LoggerFactory.getLogger(RemovedBefore.class);

  static final StateFile<Long> FILE =
      new StateFile<>(
          "retention/removed-before",
          Format.REMOVAL_FILE,
          in -> Micros.read(in),
          (micros, out) -> out.int64(micros));

  private final ClusterProgress progress;
  private final StateSaver<Long> saver;
  private long inForceMicros;
  private long savingMicros;

  /** Blocks while it reads the disk. */
  RemovedBefore(Host host, ClusterProgress progress) {
    this.progress = progress;
    inForceMicros = savedOn(host.disk());
    savingMicros = inForceMicros;
    progress.removedBefore(inForceMicros);
    saver = new StateSaver<>(host, FILE);
  }

  /** Blocks. Peers know it too, so it is {@code BEGINNING} if the file can't be read. */
  public static long savedOn(Disk disk) {
    try {
      return FILE.read(disk).orElse(Micros.BEGINNING);
    } catch (IOException | DiskUnavailableException e) {
      LOG.warn("Can't read {}: {}", FILE.path(), e.toString());
      return Micros.BEGINNING;
    }
  }

  /** What this node acts on. */
  long micros() {
    return inForceMicros;
  }

  /**
   * Takes a time that {@code keep} has passed, and what peers have said. That is in force from the
   * next call on, by when a disk with any room has saved it. A full one needs it to get room.
   */
  void advance(long passedMicros) {
    inForceMicros = savingMicros;
    progress.removedBefore(passedMicros);
    savingMicros = progress.removedBeforeMicros();
    if (savingMicros > inForceMicros) {
      saver.save(savingMicros);
    }
  }
}
