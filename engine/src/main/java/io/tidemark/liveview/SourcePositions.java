package io.tidemark.liveview;

import java.util.Arrays;
import java.util.stream.LongStream;

/** For each partition that feeds a shard, the time before which it has that one's partials. */
final class SourcePositions {
  private final int[] partitions;
  private final long[] micros;

  /** The partitions rise. */
  SourcePositions(int[] partitions, long[] micros) {
    this.partitions = partitions;
    this.micros = micros;
  }

  int count() {
    return partitions.length;
  }

  /** Negative if that partition is none of them. */
  int indexOf(int partition) {
    return Arrays.binarySearch(partitions, partition);
  }

  int partition(int index) {
    return partitions[index];
  }

  long micros(int index) {
    return micros[index];
  }

  long earliestMicros() {
    return LongStream.of(micros).min().orElseThrow();
  }

  long latestMicros() {
    return LongStream.of(micros).max().orElseThrow();
  }
}
