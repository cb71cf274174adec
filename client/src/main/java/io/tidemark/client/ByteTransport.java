package io.tidemark.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A socket's bytes, plain or through TLS. No call blocks. */
interface ByteTransport {
  /** Returns false once the other side has closed. */
  boolean read(ByteBuffer into) throws IOException;

  /** Takes what it can. Returns false if the socket is full, and must be waited for. */
  boolean write(ByteBuffer[] buffers) throws IOException;

  static boolean hasRemaining(ByteBuffer[] buffers) {
    for (ByteBuffer buffer : buffers) {
      if (buffer.hasRemaining()) {
        return true;
      }
    }
    return false;
  }

  record Plain(SocketChannel channel) implements ByteTransport {
    @Override
    public boolean read(ByteBuffer into) throws IOException {
      return channel.read(into) >= 0;
    }

    @Override
    public boolean write(ByteBuffer[] buffers) throws IOException {
      channel.write(buffers);
      return !hasRemaining(buffers);
    }
  }
}
