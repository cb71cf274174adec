package io.tidemark.result;

import io.tidemark.wire.WireWriter;

/**
 * Writes a {@link ResultBlock}'s bytes: each key's totals, then its pairs if the block has them.
 */
public final class ResultWriter {
  private final WireWriter out;

  public ResultWriter(int capacity) {
    out = new WireWriter(capacity);
  }

  /** For sums that lie within 2^62 of zero, and of each other. */
  public void totals(
      byte[] key,
      int keyOffset,
      int keyLength,
      long count,
      long sum,
      long sumLow,
      long sumHigh,
      long signals) {
    out.varint(keyLength)
        .raw(key, keyOffset, keyLength)
        .varint(count)
        .zigzag(sum)
        .zigzag(sum - sumLow)
        .zigzag(sumHigh - sum)
        .varint(signals);
  }

  /** For sums of any size. Small ones give the same bytes as above. */
  public void totals(byte[] key, int keyOffset, int keyLength, Totals totals) {
    if (totals.fitsInLongs()
        && isSmall(totals.sum())
        && isSmall(totals.sumLow())
        && isSmall(totals.sumHigh())) {
      totals(
          key,
          keyOffset,
          keyLength,
          totals.count(),
          totals.sum(),
          totals.sumLow(),
          totals.sumHigh(),
          totals.signals());
      return;
    }
    out.varint(keyLength)
        .raw(key, keyOffset, keyLength)
        .varint(totals.count())
        .wideZigzag(totals.exactSum())
        .wideZigzag(totals.exactSum().subtract(totals.exactSumLow()))
        .wideZigzag(totals.exactSumHigh().subtract(totals.exactSum()))
        .varint(totals.signals());
  }

  /** Whether the sum or the difference of two such fits in a long. */
  public static boolean isSmall(long cents) {
    return cents > -(1L << 61) && cents < 1L << 61;
  }

  /** Copies one result's bytes, from a block without pairs. */
  public void totals(byte[] block, int offset, int length) {
    out.rawShort(block, offset, length);
  }

  /** Copies the totals at which a cursor stands. */
  public void totals(ResultCursor cursor) {
    cursor.copyTotalsTo(out);
  }

  public void pairs(long certain, long likely, long possible, long digest) {
    out.varint(possible);
    if (possible != 0) {
      out.varint(likely).varint(certain).int64(digest);
    }
  }

  public int size() {
    return out.size();
  }

  public byte[] toBytes() {
    return out.toBytes();
  }
}
