package io.tidemark.server.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Messages on a stream: a length, a CRC32C, then the bytes. An instance reads one stream. */
public final class PeerFrameCodec {
  static final int HEADER_BYTES = 8;

  private final CRC32C checksum = new CRC32C();
  private int limitBytes;
  private long header;
  private int headerBytes;
  private byte @Nullable [] message;
  private int filled;

  /** {@code limitBytes} is the largest message that is believed. */
  public PeerFrameCodec(int limitBytes) {
    this.limitBytes = limitBytes;
  }

  public static void write(byte[] message, ByteBuf out) {
    write(Slices.of(message), out);
  }

  static void write(Slices message, ByteBuf out) {
    out.writeInt(message.sizeBytes()).writeInt(message.checksum());
    message.forEach(out::writeBytes);
  }

  void raiseLimit(int bytes) {
    limitBytes = bytes;
  }

  /** The next whole message, or null if {@code in} ran out first. It keeps what it has taken. */
  public byte @Nullable [] read(ByteBuf in) {
    if (message == null && !readHeader(in)) {
      return null;
    }
    int count = Math.min(in.readableBytes(), requireNonNull(message).length - filled);
    in.readBytes(message, filled, count);
    filled += count;
    if (filled < message.length) {
      return null;
    }
    byte[] whole = message;
    message = null;
    checksum.reset();
    checksum.update(whole, 0, whole.length);
    if ((int) checksum.getValue() != (int) header) {
      throw new MalformedException("A message's checksum is wrong.");
    }
    return whole;
  }

  private boolean readHeader(ByteBuf in) {
    if (headerBytes == 0 && in.readableBytes() >= HEADER_BYTES) {
      header = in.readLong();
    } else {
      for (; headerBytes < HEADER_BYTES; headerBytes++) {
        if (!in.isReadable()) {
          return false;
        }
        header = header << 8 | in.readUnsignedByte();
      }
      headerBytes = 0;
    }
    long length = header >>> 32;
    if (length == 0 || length > limitBytes) {
      throw new MalformedException(
          "A message claims " + length + " bytes; the limit is " + limitBytes + ".");
    }
    message = new byte[(int) length];
    filled = 0;
    return true;
  }
}
