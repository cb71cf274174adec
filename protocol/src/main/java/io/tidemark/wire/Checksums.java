package io.tidemark.wire;

import java.util.zip.CRC32C;

/** CRC32C, which finds damage to stored bytes. It is no defence against forgery. */
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** The body's checksum, followed by the body. */
  public static WireWriter prefixed(byte[] body) {
    return new WireWriter().int32(of(body, 0, body.length)).raw(body);
  }

  /**
   * A reader of the body in what {@link #prefixed} made.
   *
   * @throws MalformedException if the bytes are damaged
   */
  public static WireReader verified(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    if (in.int32() != of(bytes, in.position(), in.remaining())) {
      throw new MalformedException("Its checksum is wrong.");
    }
    return in;
  }
}
