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
 * @param newestKeyMicros the store's table of operations' keys has a use from this time, or it is
 *     {@code BEGINNING}
 */
public record ClusterTimes(long startedMicros, long describedBeforeMicros, long newestKeyMicros) {
  public static final ClusterTimes UNKNOWN = new ClusterTimes(Micros.NEVER, Micros.BEGINNING);

  public ClusterTimes(long startedMicros, long describedBeforeMicros) {
    this(startedMicros, describedBeforeMicros, Micros.BEGINNING);
  }

  public static ClusterTimes read(WireReader in) {
    long newestKeyMicros = OptionalTime.read(in);
    return new ClusterTimes(Micros.read(in), Micros.read(in), newestKeyMicros);
  }

  public WireWriter writeTo(WireWriter out) {
    OptionalTime.write(out, newestKeyMicros);
    return out.int64(startedMicros).int64(describedBeforeMicros);
  }

  /** What two writers knew together. */
  public ClusterTimes and(ClusterTimes other) {
    return new ClusterTimes(
        Math.min(startedMicros, other.startedMicros),
        Math.max(describedBeforeMicros, other.describedBeforeMicros),
        Math.max(newestKeyMicros, other.newestKeyMicros));
  }
}
