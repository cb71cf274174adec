package io.tidemark.host;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.batch.ByteColumn;
import io.tidemark.wire.LittleEndian;
import java.nio.charset.StandardCharsets;

/**
 * The hash for tables in memory whose entries producers choose: ids, keys and devices. Its seed is
 * a secret of one run of one node, so nobody can choose entries that collide. For the same reason
 * no result, digest, file or message may depend on it; those use {@link
 * io.tidemark.cluster.KeyHash}.
 */
public final class TableHash {
  /** For pages that are only scanned, and never put into a table. */
  public static final TableHash UNSEEDED = new TableHash(0);

  private static final long LENGTH_FACTOR = 0x94D049BB133111EBL;

  private final Hasher64 hasher;

  public TableHash(long seed) {
    hasher = Hashing.komihash5_0(seed);
  }

  /**
   * Short names go in as whole words, with their length, since a branch on that follows no pattern.
   */
  public long of(byte[] bytes, int offset, int length) {
    if (length >= 3 * Long.BYTES) {
      return hasher.hashBytesToLong(bytes, offset, length);
    }
    long first = LittleEndian.getFirst(bytes, offset, length);
    long second = LittleEndian.getFirst(bytes, offset + Long.BYTES, length - Long.BYTES);
    if (length <= 2 * Long.BYTES) {
      return ofTwoWords(first, second, length);
    }
    long third = LittleEndian.getFirst(bytes, offset + 2 * Long.BYTES, length - 2 * Long.BYTES);
    return hasher.hashLongLongLongToLong(first, second, third | (long) length << 56);
  }

  private long ofTwoWords(long first, long second, int length) {
    return hasher.hashLongLongToLong(first, second) + length * LENGTH_FACTOR;
  }

  public long of(ByteColumn names, int row) {
    byte[] bytes = names.bytes();
    int start = names.start(row);
    int length = names.start(row + 1) - start;
    return length > 2 * Long.BYTES
        ? of(bytes, start, length)
        : ofTwoWords(
            LittleEndian.getFirstOfWord(bytes, start, length),
            LittleEndian.getFirstOfWord(bytes, start + Long.BYTES, length - Long.BYTES),
            length);
  }

  public long of(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return of(bytes, 0, bytes.length);
  }
}
