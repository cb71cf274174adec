package io.tidemark.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.binary.Frame;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteOrder;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A socket to one node, plain or through TLS, that takes bytes and gives whole frames. */
final class FrameSocket extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_UNSENT_BYTES = 2 * Frame.MAX_REQUEST_BYTES;
  private static final String BAD_ADDRESS =
      "Not a known host and a port, such as http://127.0.0.1:7400";

  /** Looking a name up blocks, and one slow name must not hold up the client's other sockets. */
  private static final Executor LOOK_UPS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          100,
          TimeUnit.MILLISECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("tidemark-names", /* daemon= */ true));

  private final ClientLoop loop;
  private final Runnable onConnected;
  private final Consumer<byte[]> onFrame;
  private final Consumer<String> onBroken;
  private @Nullable Channel channel;
  private boolean closed;
  private boolean wrongSettings;
  private boolean midFrame;
  private long readAtMicros;

  /** Writing may begin at {@code onConnected}. {@code onBroken} runs in a turn of its own. */
  FrameSocket(
      ClientLoop loop, Runnable onConnected, Consumer<byte[]> onFrame, Consumer<String> onBroken) {
    this.loop = loop;
    this.onConnected = onConnected;
    this.onFrame = onFrame;
    this.onBroken = onBroken;
  }

  /**
   * With {@code tls}, nothing is sent outside it, and an address needs no scheme. Without, an
   * {@code https} address uses the JVM's own context.
   */
  void connect(String address, @Nullable SSLContext tls) {
    try {
      wrongSettings = true;
      String usual = tls == null ? "http://" : "https://";
      URI uri = URI.create(address.contains("://") ? address : usual + address);
      if (!isSecure(uri) && (tls != null || !"http".equalsIgnoreCase(uri.getScheme()))) {
        fail(
            tls == null
                ? "An address starts with http:// or https://"
                : "An authority was given, so the address must start with https://");
        return;
      }
      int port = uri.getPort() < 0 && address.startsWith("https://") ? 443 : uri.getPort();
      var name = InetSocketAddress.createUnresolved(uri.getHost(), port);
      // The address is well formed. A name that is unknown now may be known later.
      wrongSettings = false;
      LOOK_UPS.execute(
          () -> {
            var target = new InetSocketAddress(name.getHostString(), port);
            loop.execute(() -> open(target, uri, tls));
          });
    } catch (IllegalArgumentException e) {
      fail(BAD_ADDRESS);
    }
  }

  private void open(InetSocketAddress target, URI uri, @Nullable SSLContext tls) {
    if (target.isUnresolved()) {
      fail(BAD_ADDRESS);
    } else if (!closed) {
      channel =
          new Bootstrap()
              .group(loop.eventLoop())
              .channel(NioSocketChannel.class)
              .option(ChannelOption.TCP_NODELAY, true)
              .option(ChannelOption.SO_KEEPALIVE, true)
              .option(
                  ChannelOption.WRITE_BUFFER_WATER_MARK,
                  new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES))
              .handler(pipeline(uri, tls))
              .connect(target)
              .addListener(
                  connecting -> {
                    if (!connecting.isSuccess()) {
                      fail(describe(connecting.cause()));
                    }
                  })
              .channel();
    }
  }

  /** Whether it failed on the form of the address, or on the node's certificate. */
  boolean hasWrongSettings() {
    return wrongSettings;
  }

  /** Whether bytes have come since the end of the last whole frame. */
  boolean isMidFrame() {
    return midFrame;
  }

  /** When bytes last came. On a slow link, that may be long after the last whole frame. */
  long readAtMicros() {
    return readAtMicros;
  }

  /** Whether so much waits to be sent that no more should be written. */
  boolean isFull() {
    return channel != null && channel.isActive() && !channel.isWritable();
  }

  /** All that is written in one turn of the loop leaves together. */
  void write(byte[] bytes) {
    if (channel != null && !closed) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(bytes), channel.voidPromise());
    }
  }

  void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // A connection on loopback may be made before connect() has returned its channel.
    channel = context.channel();
    onConnected.run();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!closed) {
      ClientLoop.runSafely(() -> onFrame.accept(ByteBufUtil.getBytes(frame)));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("The node closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    for (Throwable each = cause; each != null; each = each.getCause()) {
      wrongSettings |= each instanceof CertificateException;
    }
    fail(describe(cause));
  }

  private ChannelInitializer<Channel> pipeline(URI address, @Nullable SSLContext tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel opened) throws NoSuchAlgorithmException {
        opened.pipeline().addLast(new ReadWatcher());
        if (isSecure(address)) {
          opened
              .pipeline()
              .addLast(tlsHandler(address, tls != null ? tls : SSLContext.getDefault()));
        }
        opened
            .pipeline()
            .addLast(
                new FlushConsolidationHandler(
                    FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                    /* consolidateWhenNoReadInProgress= */ true),
                new FrameDecoder(),
                FrameSocket.this);
      }
    };
  }

  private static boolean isSecure(URI address) {
    return "https".equalsIgnoreCase(address.getScheme());
  }

  /** The node's certificate must name the host that was dialled, as in HTTPS. */
  private static SslHandler tlsHandler(URI address, SSLContext context) {
    SSLEngine engine = context.createSSLEngine(address.getHost(), address.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }

  private static String describe(Throwable failure) {
    if (failure instanceof TooLongFrameException) {
      return "The reply is not Tidemark's. Check the port, and http or https";
    }
    Throwable cause = failure.getCause();
    if (cause != null && failure instanceof DecoderException) {
      return describe(cause);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private void fail(String why) {
    if (!closed) {
      close();
      loop.execute(() -> onBroken.accept(why));
    }
  }

  /** Comes before TLS, which passes nothing on until a whole record is here. */
  private final class ReadWatcher extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      readAtMicros = loop.nowMicros();
      midFrame = true;
      context.fireChannelRead(bytes);
    }
  }

  private final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    FrameDecoder() {
      super(
          ByteOrder.LITTLE_ENDIAN,
          Integer.BYTES + Frame.MAX_REPLY_BYTES,
          /* lengthFieldOffset= */ 0,
          /* lengthFieldLength= */ Integer.BYTES,
          /* lengthAdjustment= */ 0,
          /* initialBytesToStrip= */ Integer.BYTES,
          /* failFast= */ true);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      Object frame = super.decode(context, in);
      midFrame = in.isReadable();
      return frame;
    }
  }
}
