package io.tidemark.host;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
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

  private final Hasher64 hasher;

  public TableHash(long seed) {
    hasher = Hashing.komihash5_0(seed);
  }

  public long of(byte[] bytes, int offset, int length) {
    return hasher.hashBytesToLong(bytes, offset, length);
  }

  public long of(String name) {
    return hasher.hashBytesToLong(name.getBytes(StandardCharsets.UTF_8));
  }
}
