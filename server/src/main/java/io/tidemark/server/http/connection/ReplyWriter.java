package io.tidemark.server.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.ClientDeadline;
import io.tidemark.server.transport.TailProbe;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one reply, on the connection's thread. */
final class ReplyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ReplyWriter.class);

  /** RFC 9110 wants two digits for the day, which the JDK's RFC 1123 format does not give. */
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /** Never changed. They are bytes already, which are quick to check and to send. */
  private static final HttpHeaders FIXED_HEADERS =
      new DefaultHttpHeaders()
          .add(AsciiString.of("Cache-Control"), HttpHeaderValues.NO_STORE)
          .add(AsciiString.of("X-Content-Type-Options"), AsciiString.of("nosniff"))
          .add(
              AsciiString.of("Content-Security-Policy"),
              AsciiString.of(
                  "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                      + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'"));

  private record DateText(long second, AsciiString text) {}

  private static volatile DateText date = new DateText(-1, AsciiString.EMPTY_STRING);

  private static final byte[] COMMENT = ": still here\n\n".getBytes(StandardCharsets.US_ASCII);
  private static final int COMMENT_SECONDS = 2;

  /**
   * A long body goes in slices, so that it is not copied whole, and a slow reader shows progress.
   */
  private static final int SLICE_BYTES = 256 << 10;

  private final ChannelHandlerContext context;
  private final HttpRequest request;
  private final Runnable readyForNext;
  private final TailProbe probe;
  private boolean keepAlive;
  private boolean streamsEvents;
  private boolean begun;
  private boolean ended;
  private Future<?> comments = CompletableFuture.completedFuture(null);

  ReplyWriter(ChannelHandlerContext context, HttpRequest request, Runnable readyForNext) {
    this.context = context;
    this.request = request;
    this.readyForNext = readyForNext;
    this.keepAlive = HttpUtil.isKeepAlive(request);
    probe = new TailProbe(context.channel(), this::comment);
  }

  static HttpResponse whole(HttpReply reply, boolean keepAlive) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            Unpooled.wrappedBuffer(reply.body()));
    HttpUtil.setContentLength(response, reply.body().length);
    return withHeaders(response, reply, keepAlive);
  }

  private static HttpResponse withHeaders(
      HttpResponse response, HttpReply reply, boolean keepAlive) {
    HttpHeaders headers =
        response
            .headers()
            .add(FIXED_HEADERS)
            .set("Connection", keepAlive ? "keep-alive" : "close")
            .set("Date", date());
    if (reply.type() != null) {
      headers.set("Content-Type", reply.type());
    }
    reply.headers().forEach(headers::set);
    return response;
  }

  private static AsciiString date() {
    long second = System.currentTimeMillis() / 1_000;
    DateText known = date;
    if (known.second() != second) {
      known = new DateText(second, AsciiString.of(DATE.format(Instant.ofEpochSecond(second))));
      date = known;
    }
    return known.text();
  }

  void write(HttpReply reply) {
    if (ended) {
      return;
    }
    boolean chunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    Optional<HttpReply.Chunks> rehearsal =
        chunked
            ? Optional.empty()
            : Optional.ofNullable(reply.chunks()).flatMap(HttpReply.Chunks::again);
    if (rehearsal.isPresent()) {
      measure(reply, rehearsal.get(), 0);
      return;
    }
    begun = true;
    if (reply.chunks() == null && reply.body().length <= SLICE_BYTES) {
      finishWith(whole(reply, keepAlive));
      return;
    } else if (reply.chunks() == null) {
      HttpResponse head =
          new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
      HttpUtil.setContentLength(head, reply.body().length);
      context.write(withHeaders(head, reply, keepAlive));
      sendSlices(reply.body(), 0);
      return;
    }
    keepAlive &= chunked;
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(head, chunked);
    stream(head, reply);
  }

  /**
   * Without chunks, only a length can tell a whole body from one that broke off. So the body is
   * made twice, and the first time only counted.
   */
  private void measure(HttpReply reply, HttpReply.Chunks rehearsal, long bytes) {
    rehearsal
        .next()
        .whenCompleteAsync(
            (chunk, failure) -> {
              if (ended || !context.channel().isActive()) {
                return;
              }
              if (failure != null) {
                write(Problem.of(failure).toReply());
              } else if (chunk != null) {
                measure(reply, rehearsal, bytes + chunk.length);
              } else {
                begun = true;
                HttpResponse head =
                    new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
                HttpUtil.setContentLength(head, bytes);
                stream(head, reply);
              }
            },
            context.executor());
  }

  private void stream(HttpResponse head, HttpReply reply) {
    context.writeAndFlush(withHeaders(head, reply, keepAlive));
    if (request.method().equals(HttpMethod.HEAD)) {
      finishWith(LastHttpContent.EMPTY_LAST_CONTENT);
      return;
    }
    if (HttpReply.EVENT_STREAM.equals(reply.type())) {
      streamsEvents = true;
      comments =
          context
              .executor()
              .scheduleWithFixedDelay(this::comment, 0, COMMENT_SECONDS, TimeUnit.SECONDS);
    }
    HttpReply.Chunks chunks = requireNonNull(reply.chunks());
    pull(
        HttpUtil.isContentLengthSet(head)
            ? new MeasuredChunks(chunks, HttpUtil.getContentLength(head))
            : chunks);
  }

  /** Closes the connection after this reply. An event stream ends at once, and says why. */
  void makeLast(Problem why) {
    keepAlive = false;
    if (streamsEvents) {
      streamsEvents = false;
      ended = true;
      comments.cancel(false);
      finishWith(new DefaultLastHttpContent(Unpooled.wrappedBuffer(why.toEvent())));
    }
  }

  /** Says at once why the connection is about to close, if the reply so far leaves a way to. */
  void breakOff(Problem why) {
    if (begun) {
      makeLast(why);
    } else {
      keepAlive = false;
      write(why.toReply());
      ended = true;
    }
  }

  private void sendSlices(byte[] body, int from) {
    int length = Math.min(SLICE_BYTES, body.length - from);
    ByteBuf slice = Unpooled.wrappedBuffer(body, from, length);
    if (from + length == body.length) {
      finishWith(new DefaultLastHttpContent(slice));
    } else {
      send(new DefaultHttpContent(slice), () -> sendSlices(body, from + length));
    }
  }

  private void pull(HttpReply.Chunks chunks) {
    chunks
        .next()
        .whenCompleteAsync(
            (chunk, failure) -> {
              if (ended) {
                return;
              }
              if (failure != null) {
                // The status has been sent. Breaking off tells the client that this is not all.
                LOG.debug("Broke off a reply on {}.", context.channel(), Problem.of(failure));
                context.close();
              } else if (chunk == null) {
                streamsEvents = false;
                comments.cancel(false);
                finishWith(LastHttpContent.EMPTY_LAST_CONTENT);
              } else {
                send(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)), () -> pull(chunks));
                if (streamsEvents) {
                  probe.watch();
                }
              }
            },
            context.executor());
  }

  /** Keeps proxies from closing a quiet stream, and lets its client tell quiet from dead. */
  private void comment() {
    if (!context.channel().isActive()) {
      comments.cancel(false);
    } else if (streamsEvents && context.channel().isWritable()) {
      context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(COMMENT)));
    }
  }

  private void finishWith(HttpObject last) {
    send(last, keepAlive ? readyForNext : context::close);
  }

  private void send(HttpObject part, Runnable then) {
    ClientConnection client = ClientConnection.of(context.channel());
    client.await(ClientDeadline.REPLY);
    context
        .writeAndFlush(part)
        .addListener(
            sent -> {
              if (sent.isSuccess()) {
                client.await(ClientDeadline.NOTHING);
                then.run();
              } else {
                context.close();
              }
            });
  }
}
