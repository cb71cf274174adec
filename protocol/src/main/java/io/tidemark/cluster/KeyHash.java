package io.tidemark.cluster;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;

/** The hash that places keys. It is part of the disk and wire formats, and must never change. */
public final class KeyHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private KeyHash() {}

  public static long hash(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }

  public static long hash(String key) {
    return HASHER.hashBytesToLong(key.getBytes(StandardCharsets.UTF_8));
  }

  /** Uses the hash's upper half, which leaves the lower half free for tables and shares. */
  public static int partition(long hash, int partitions) {
    return (int) (((hash >>> 32) * partitions) >>> 32);
  }
}
