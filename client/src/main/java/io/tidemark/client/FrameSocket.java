package io.tidemark.client;

import io.tidemark.binary.Frame;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/** A socket that takes bytes, and gives whole frames. */
final class FrameSocket {
  private static final int BUFFERS_PER_WRITE = 16;

  private final SelectorLoop loop;
  private final Consumer<byte[]> onFrame;
  private final Consumer<String> onBroken;
  private final Deque<ByteBuffer> unsent = new ArrayDeque<>();
  private final ByteBuffer length =
      ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private ByteBuffer frame;
  private long unsentBytes;
  private boolean flushDue;
  private SocketChannel channel;
  private SelectionKey key;
  private ByteTransport transport;
  private boolean closed;

  FrameSocket(SelectorLoop loop, Consumer<byte[]> onFrame, Consumer<String> onBroken) {
    this.loop = loop;
    this.onFrame = onFrame;
    this.onBroken = onBroken;
  }

  void connect(String address, SSLContext tls) {
    try {
      URI uri = URI.create(address.contains("://") ? address : "http://" + address);
      var target = new InetSocketAddress(uri.getHost(), uri.getPort());
      channel = SocketChannel.open();
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      transport =
          uri.getScheme().equals("https")
              ? new TlsTransport(channel, tls, uri)
              : new ByteTransport.Plain(channel);
      key =
          loop.register(
              channel,
              channel.connect(target) ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT,
              this::onReady);
    } catch (IOException e) {
      loop.execute(() -> fail(e.toString()));
    } catch (IllegalArgumentException e) {
      loop.execute(() -> fail("Not a known host and a port, such as http://127.0.0.1:7400"));
    }
  }

  /** All that is written in one turn of the loop leaves together. */
  void write(byte[] bytes) {
    unsent.add(ByteBuffer.wrap(bytes));
    unsentBytes += bytes.length;
    if (!flushDue) {
      flushDue = true;
      loop.execute(this::flush);
    }
  }

  long unsentBytes() {
    return unsentBytes;
  }

  void close() {
    closed = true;
    unsent.clear();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException ignored) {
      // The socket is released all the same.
    }
  }

  private void onReady() {
    try {
      if (!closed && channel.finishConnect()) {
        if (key.isReadable()) {
          read();
        }
        flush();
      }
    } catch (IOException | MalformedException e) {
      fail(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }

  private void flush() {
    flushDue = false;
    if (closed || key == null || !channel.isConnected()) {
      return;
    }
    try {
      boolean room;
      ByteBuffer[] some;
      do {
        some = oldestUnsent();
        room = transport.write(some);
        while (!unsent.isEmpty() && !unsent.peek().hasRemaining()) {
          unsentBytes -= unsent.remove().limit();
        }
      } while (room && !unsent.isEmpty() && !ByteTransport.hasRemaining(some));
      key.interestOps(SelectionKey.OP_READ | (room ? 0 : SelectionKey.OP_WRITE));
    } catch (IOException e) {
      fail(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }

  private ByteBuffer[] oldestUnsent() {
    ByteBuffer[] some = new ByteBuffer[Math.min(unsent.size(), BUFFERS_PER_WRITE)];
    Iterator<ByteBuffer> each = unsent.iterator();
    Arrays.setAll(some, index -> each.next());
    return some;
  }

  private void read() throws IOException {
    ByteBuffer in = loop.scratch();
    boolean open = transport.read(in);
    for (in.flip(); in.hasRemaining() && !closed; ) {
      if (frame == null && fill(length, in)) {
        frame = allocate(length.getInt(0));
        length.clear();
      }
      if (frame != null && fill(frame, in)) {
        byte[] whole = frame.array();
        frame = null;
        onFrame.accept(whole);
      }
    }
    if (!open) {
      fail("The node closed the connection");
    }
  }

  private static ByteBuffer allocate(int length) {
    if (length < 0 || length > Frame.MAX_REPLY_BYTES) {
      throw new MalformedException(
          "The reply is not Tidemark's. Check the port, and http or https");
    }
    return ByteBuffer.allocate(length);
  }

  /** Returns whether {@code to} is full. */
  private static boolean fill(ByteBuffer to, ByteBuffer from) {
    int count = Math.min(to.remaining(), from.remaining());
    from.get(to.array(), to.position(), count);
    return !to.position(to.position() + count).hasRemaining();
  }

  private void fail(String why) {
    if (!closed) {
      close();
      onBroken.accept(why);
    }
  }
}
