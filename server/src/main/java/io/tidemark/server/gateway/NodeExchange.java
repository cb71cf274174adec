package io.tidemark.server.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidemark.event.Refusal;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection to a node, with one request at a time. A reply that states its length is
 * given whole. Any other is read only as fast as it is taken. Use it on its channel's thread.
 */
final class NodeExchange extends SimpleChannelInboundHandler<HttpObject> {
  /** Those that concern one connection, or that the gateway's own server writes. */
  private static final Set<String> NOT_PASSED =
      Set.of("connection", "content-length", "transfer-encoding", "date");

  private final Channel channel;
  private final Runnable whenFree;
  private @Nullable Reading reading;

  /** {@code whenFree} runs after each reply that leaves the connection fit for another. */
  NodeExchange(Channel channel, Consumer<NodeExchange> whenFree) {
    this.channel = channel;
    this.whenFree = () -> whenFree.accept(this);
    channel.pipeline().addLast(new HttpResponseDecoder(), new VerbatimEncoder(), this);
  }

  Channel channel() {
    return channel;
  }

  /** {@code makeRoom} is told a whole body's length before that is read, and may throw. */
  Reading send(FullHttpRequest request, LongConsumer makeRoom) {
    Reading next = new Reading(makeRoom);
    reading = next;
    channel.config().setAutoRead(true);
    channel
        .writeAndFlush(request)
        .addListener(
            sent -> {
              if (!sent.isSuccess()) {
                next.fail(sent.cause());
              }
            });
    return next;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    Reading now = reading;
    if (now == null || part.decoderResult().isFailure()) {
      context.close();
      return;
    }
    if (part instanceof HttpResponse head) {
      now.begin(head);
    }
    if (part instanceof HttpContent content) {
      now.add(content);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (reading != null) {
      reading.fail(new IOException("It closed the connection."));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (reading != null) {
      reading.fail(cause);
    }
    context.close();
  }

  /**
   * A target was read as one character for each byte. Netty would write those as UTF-8, and so turn
   * an unescaped key into another.
   */
  private static final class VerbatimEncoder extends HttpRequestEncoder {
    @Override
    protected void encodeInitialLine(ByteBuf out, HttpRequest request) {
      out.writeCharSequence(
          request.method() + " " + request.uri() + " " + request.protocolVersion() + "\r\n",
          StandardCharsets.ISO_8859_1);
    }
  }

  /** One reply, as it arrives. */
  final class Reading implements HttpReply.Chunks {
    private final CompletableFuture<HttpReply> reply = new CompletableFuture<>();
    private final LongConsumer makeRoom;
    private final Map<String, String> headers = new LinkedHashMap<>();
    private final ByteArrayOutputStream untaken = new ByteArrayOutputStream();
    private @Nullable CompletableFuture<byte[]> taker;
    private @Nullable Throwable failure;
    private int status;
    private boolean isStream;
    private boolean keepAlive;
    private boolean ended;

    private Reading(LongConsumer makeRoom) {
      this.makeRoom = makeRoom;
    }

    /** Completes at a stream's head, or at the end of a whole body. */
    CompletableFuture<HttpReply> reply() {
      return reply;
    }

    boolean isOver() {
      return ended || failure != null;
    }

    /** It does nothing once all has come. */
    void fail(Throwable cause) {
      if (!isOver()) {
        failure = cause;
        channel.close();
        reply.completeExceptionally(cause);
        serveTaker();
      }
    }

    private void begin(HttpResponse head) {
      status = head.status().code();
      keepAlive = HttpUtil.isKeepAlive(head);
      head.headers()
          .forEach(
              header -> {
                if (!NOT_PASSED.contains(header.getKey().toLowerCase(Locale.ROOT))) {
                  headers.put(header.getKey(), header.getValue());
                }
              });
      isStream = status == 200 && !HttpUtil.isContentLengthSet(head);
      if (isStream) {
        // With its type among the headers, the gateway adds no comments, which could split an
        // event.
        reply.complete(new HttpReply(status, null, headers, new byte[0], this));
      } else {
        makeRoom.accept(HttpUtil.getContentLength(head, 0L));
      }
    }

    private void add(HttpContent content) {
      if (isOver()) {
        return;
      }
      untaken.writeBytes(ByteBufUtil.getBytes(content.content()));
      ended = content instanceof LastHttpContent;
      if (ended) {
        reading = null;
        channel.config().setAutoRead(true);
        if (keepAlive) {
          whenFree.run();
        } else {
          channel.close();
        }
      }
      if (isStream) {
        serveTaker();
      } else if (ended) {
        reply.complete(new HttpReply(status, null, headers, untaken.toByteArray(), null));
      }
    }

    @Override
    public CompletableFuture<byte[]> next() {
      var chunk = new CompletableFuture<byte[]>();
      channel
          .eventLoop()
          .execute(
              () -> {
                taker = chunk;
                serveTaker();
              });
      return chunk;
    }

    private void serveTaker() {
      CompletableFuture<byte[]> waiting = taker;
      if (waiting != null && (untaken.size() > 0 || isOver())) {
        taker = null;
        if (untaken.size() > 0) {
          byte[] chunk = untaken.toByteArray();
          untaken.reset();
          waiting.complete(chunk);
        } else if (failure != null) {
          waiting.completeExceptionally(
              Problem.refused(Refusal.UNAVAILABLE, NodeDialer.describe(failure)));
        } else {
          waiting.complete(null);
        }
      }
      if (!isOver()) {
        channel.config().setAutoRead(untaken.size() == 0);
      }
    }
  }
}
