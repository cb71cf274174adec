package io.tidemark.result;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;

/** Walks over a {@link ResultBlock} without allocating for each result. */
public final class ResultCursor {
  private final ResultBlock block;
  private final WireReader in;
  private int start;
  private int keyOffset;
  private int keyLength;
  private long count;
  private long sum;
  private long sumLow;
  private long sumHigh;
  private long signals;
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
    sum = in.zigzag();
    sumLow = sum - in.zigzag();
    sumHigh = sum + in.zigzag();
    signals = in.varint();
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

  void copyTo(WireWriter out) {
    out.raw(block.bytes(), start, in.position() - start);
  }

  public Result toResult() {
    return new Result(
        key(),
        block.window(),
        block.stage(),
        new Totals(count, sum, sumLow, sumHigh, signals),
        new PairCounts(certain, likely, possible, digest));
  }

  public String key() {
    return new String(block.bytes(), keyOffset, keyLength, StandardCharsets.US_ASCII);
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
    return sum;
  }

  public long sumLow() {
    return sumLow;
  }

  public long sumHigh() {
    return sumHigh;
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
