package io.tidemark.history;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * What the writer of a manifest knew of its cluster, beyond the description. A cluster that has
 * lost all its disks learns it from there.
 *
 * @param startedMicros when the cluster first started, or {@code NEVER}
 * @param describedBeforeMicros the newest description has every change that is earlier than this
 */
public record ClusterTimes(long startedMicros, long describedBeforeMicros) {
  public static final ClusterTimes UNKNOWN = new ClusterTimes(Micros.NEVER, Micros.BEGINNING);

  public static ClusterTimes read(WireReader in) {
    return new ClusterTimes(Micros.read(in), Micros.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.int64(startedMicros).int64(describedBeforeMicros);
  }

  /** What two writers knew together. */
  public ClusterTimes and(ClusterTimes other) {
    return new ClusterTimes(
        Math.min(startedMicros, other.startedMicros),
        Math.max(describedBeforeMicros, other.describedBeforeMicros));
  }
}
