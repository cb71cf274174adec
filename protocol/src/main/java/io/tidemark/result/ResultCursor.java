package io.tidemark.result;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Walks over a {@link ResultBlock} without allocating for each result. A sum that does not fit in a
 * long throws, as in {@link Totals}; {@link #toResult} gives it exactly.
 */
public final class ResultCursor {
  private final ResultBlock block;
  private final WireReader in;
  private int start;
  private int keyOffset;
  private int keyLength;
  private int totalsEnd;
  private long count;
  private long sum;
  private long sumLow;
  private long sumHigh;
  private long signals;

  /** Takes the place of the three sums, if they may be too large for them. */
  private @Nullable Totals wide;

  private long certain;
  private long likely;
  private long possible;
  private long digest;

  ResultCursor(ResultBlock block) {
    this.block = block;
    this.in = new WireReader(block.bytes());
  }

  /** Moves to the next result, or returns false at the end. */
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    start = in.position();
    keyLength = in.count();
    keyOffset = in.skip(keyLength);
    count = in.varint();
    if (in.areShort(3)) {
      wide = null;
      sum = in.zigzag();
      sumLow = sum - in.zigzag();
      sumHigh = sum + in.zigzag();
      signals = in.varint();
    } else {
      BigInteger exact = in.wideZigzag();
      wide =
          Totals.of(
              count,
              exact,
              exact.subtract(in.wideZigzag()),
              exact.add(in.wideZigzag()),
              in.varint());
      signals = wide.signals();
    }
    totalsEnd = in.position();
    possible = block.hasPairs() ? in.varint() : 0;
    likely = possible == 0 ? 0 : in.varint();
    certain = possible == 0 ? 0 : in.varint();
    digest = possible == 0 ? 0 : in.int64();
    return true;
  }

  /** Where in the block's bytes this result ends, and the next one starts. */
  public int end() {
    return in.position();
  }

  void skip(int bytes) {
    in.skip(bytes);
  }

  void copyTo(WireWriter out) {
    out.raw(block.bytes(), start, in.position() - start);
  }

  void copyTotalsTo(WireWriter out) {
    out.raw(block.bytes(), start, totalsEnd - start);
  }

  public Totals totals() {
    return wide != null ? wide : new Totals(count, sum, sumLow, sumHigh, signals);
  }

  public Result toResult() {
    return new Result(
        key(),
        block.window(),
        block.stage(),
        totals(),
        new PairCounts(certain, likely, possible, digest),
        block.settled(),
        block.completeBeforeMicros());
  }

  public String key() {
    return new String(block.bytes(), keyOffset, keyLength, StandardCharsets.UTF_8);
  }

  /** Where the key lies in the block's bytes. */
  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  public long count() {
    return count;
  }

  public long sum() {
    return wide != null ? wide.sum() : sum;
  }

  public long sumLow() {
    return wide != null ? wide.sumLow() : sumLow;
  }

  public long sumHigh() {
    return wide != null ? wide.sumHigh() : sumHigh;
  }

  public long signals() {
    return signals;
  }

  public long certain() {
    return certain;
  }

  public long likely() {
    return likely;
  }

  public long possible() {
    return possible;
  }

  public long digest() {
    return digest;
  }
}
