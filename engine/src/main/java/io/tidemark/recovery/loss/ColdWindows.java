package io.tidemark.recovery.loss;

import io.tidemark.survey.PartitionTimes;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.OptionalLong;

/**
 * What a record keeps of the cold store's report.
 *
 * @param windows those that the store had, or that {@code keep} had removed there. It names every
 *     partition, or none if the record was made without a store
 * @param startedMicros when the cluster first started, or {@code NEVER}
 */
public record ColdWindows(PartitionTimes windows, long startedMicros) {
  static final ColdWindows NONE = new ColdWindows(PartitionTimes.NONE, Micros.NEVER);

  static ColdWindows read(WireReader in) {
    return new ColdWindows(PartitionTimes.read(in), Micros.read(in));
  }

  WireWriter writeTo(WireWriter out) {
    return windows.writeTo(out).int64(startedMicros);
  }

  /** Where a partition's windows ended. Empty if the record was made without a store. */
  public OptionalLong endOf(int partition) {
    return windows.byPartition().containsKey(partition)
        ? OptionalLong.of(windows.of(partition).end())
        : OptionalLong.empty();
  }
}
