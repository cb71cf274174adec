package io.tidemark.history;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A link in a chain of SHA-256 hashes, which commits to every record before it. It depends on the
 * records alone, and not on how they are packed into blocks and files, or compressed.
 */
public final class Hash {
  private static final int BYTES = 32;

  /** For a series that is not chained, and for a link that was lost with a damaged file. */
  public static final Hash NONE = new Hash(new byte[0]);

  /** The link before the first record. */
  static final Hash ORIGIN = new Hash(new byte[BYTES]);

  private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Hash::sha256);

  private final byte[] bytes;

  private Hash(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The hash of some bytes, outside any chain. */
  public static Hash of(byte[] bytes, int offset, int length) {
    MessageDigest digest = DIGEST.get();
    digest.update(bytes, offset, length);
    return new Hash(digest.digest());
  }

  public static Hash read(WireReader in) {
    byte[] bytes = in.bytes();
    if (bytes.length != 0 && bytes.length != BYTES) {
      throw new MalformedException("A hash has " + bytes.length + " bytes.");
    }
    return bytes.length == 0 ? NONE : new Hash(bytes);
  }

  public WireWriter writeTo(WireWriter out) {
    return out.bytes(bytes);
  }

  public boolean isKnown() {
    return bytes.length > 0;
  }

  /** Whether both are known, and they differ. */
  public boolean contradicts(Hash other) {
    return isKnown() && other.isKnown() && !equals(other);
  }

  Hash after(HistoryRecord next) {
    if (!isKnown()) {
      return NONE;
    }
    WireWriter head = new WireWriter().raw(bytes).int64(next.position());
    head.int64(next.frontierMicros()).int64(next.reachMicros());
    MessageDigest digest = DIGEST.get();
    digest.update(head.array(), 0, head.size());
    next.content().forEach(digest::update);
    return new Hash(digest.digest());
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform must have SHA-256.", e);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Hash hash && Arrays.equals(bytes, hash.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return isKnown() ? HexFormat.of().formatHex(bytes) : "none";
  }
}
