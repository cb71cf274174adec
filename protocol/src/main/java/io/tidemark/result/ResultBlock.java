package io.tidemark.result;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Results of one partition and window, in no particular order, as they are stored and sent. Written
 * by {@link ResultWriter}, and read by {@link ResultCursor}.
 *
 * @param hasPairs false if the pairs were left out for speed; they then read as zero
 * @param settled as in {@link Result}
 * @param completeBeforeMicros as in {@link Result}
 */
public record ResultBlock(
    int partition,
    long window,
    Stage stage,
    boolean hasPairs,
    byte[] bytes,
    Stage settled,
    long completeBeforeMicros) {
  public ResultBlock {
    stage.requireWithin(settled);
    completeBeforeMicros = settled.leavesOpen(hasPairs) ? completeBeforeMicros : Micros.NEVER;
  }

  /** One that no loss has touched. */
  public ResultBlock(int partition, long window, Stage stage, boolean hasPairs, byte[] bytes) {
    this(partition, window, stage, hasPairs, bytes, stage, 0);
  }

  public Status totalsStatus() {
    return Status.ofPart(Stage.TOTALS_FINAL, stage, settled);
  }

  public Status pairsStatus() {
    return Status.ofPart(Stage.FINAL, stage, settled);
  }

  /** As {@link Result#finalUpTo}. */
  public ResultBlock finalUpTo(Stage last) {
    return new ResultBlock(
        partition, window, stage.orEarlier(last), hasPairs, bytes, settled, completeBeforeMicros);
  }

  /** The same, as computed at that frontier. */
  public ResultBlock completeBefore(long frontierMicros) {
    return new ResultBlock(partition, window, stage, hasPairs, bytes, settled, frontierMicros);
  }

  public ResultCursor cursor() {
    return new ResultCursor(this);
  }

  /** On the result that starts at that place in the bytes. */
  public ResultCursor cursorAt(int start) {
    ResultCursor cursor = cursor();
    cursor.skip(start);
    cursor.next();
    return cursor;
  }

  public List<Result> toList() {
    List<Result> results = new ArrayList<>();
    for (ResultCursor cursor = cursor(); cursor.next(); ) {
      results.add(cursor.toResult());
    }
    return results;
  }

  public ResultBlock filter(KeyFilter filter) {
    if (filter.isAll()) {
      return this;
    }
    WireWriter kept = new WireWriter(bytes.length / 4);
    for (ResultCursor cursor = cursor(); cursor.next(); ) {
      if (filter.accepts(bytes, cursor.keyOffset(), cursor.keyLength())) {
        cursor.copyTo(kept);
      }
    }
    return withBytes(kept.toBytes());
  }

  ResultBlock withBytes(byte[] results) {
    return new ResultBlock(
        partition, window, stage, hasPairs, results, settled, completeBeforeMicros);
  }

  /** Roughly what it takes on the heap. */
  public long memoryBytes() {
    return 64L + bytes.length;
  }

  public static long bytesOf(Collection<ResultBlock> blocks) {
    long sum = 0;
    for (ResultBlock block : blocks) {
      sum += block.memoryBytes();
    }
    return sum;
  }
}
