package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.wire.MalformedException;
import java.util.zip.CRC32C;

/**
 * Some bytes of a striped stream, in a frame of their own.
 *
 * @param stream {@link #LIVE}, or the number of a stream of bulk. Each that breaks has a successor
 * @param offset where the bytes belong in that stream
 */
record Piece(int stream, long offset, ByteBuf bytes) {
  static final int LIVE = 0;
  static final int MAX_BYTES = 256 << 10;

  /** No message and no copy on a spare begins with this. */
  private static final byte MARK = -2;

  private static final int HEADER_BYTES = 1 + Integer.BYTES + Long.BYTES;

  static boolean isIn(byte[] frame) {
    return frame[0] == MARK;
  }

  static Piece decode(byte[] frame) {
    if (frame.length <= HEADER_BYTES || frame.length > HEADER_BYTES + MAX_BYTES) {
      throw new MalformedException("A piece claims " + frame.length + " bytes.");
    }
    ByteBuf in = Unpooled.wrappedBuffer(frame).skipBytes(1);
    return new Piece(in.readInt(), in.readLong(), in);
  }

  /** Its frame, up to where the bytes follow. */
  ByteBuf frameHead() {
    int at = PeerFrameCodec.HEADER_BYTES;
    ByteBuf head = bytes.alloc().directBuffer(at + HEADER_BYTES).writeZero(at);
    head.writeByte(MARK).writeInt(stream).writeLong(offset);
    var checksum = new CRC32C();
    checksum.update(head.nioBuffer(at, HEADER_BYTES));
    checksum.update(bytes.nioBuffer());
    return head.setInt(0, HEADER_BYTES + bytes.readableBytes())
        .setInt(Integer.BYTES, (int) checksum.getValue());
  }
}
