package io.tidemark.server.binary;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.event.Field;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.server.limits.ClientDeadline;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.LimitException;
import io.tidemark.server.limits.Resource;
import io.tidemark.server.runtime.CallScheduler;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.ClientContext;
import io.tidemark.server.runtime.PipelineEvent;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts one connection into frames, checks its hello, and hands the rest to {@link SessionCalls}.
 */
final class BinarySession extends ByteToMessageDecoder {
  /** Earlier clients could not read the cluster's fields. */
  private static final int FIRST_VERSION_FOR_BOOLEANS = 4;

  private static final Logger LOG = LoggerFactory.getLogger(BinarySession.class);

  /** A frame's type and call. */
  private static final int MAX_HEADER_BYTES = 11;

  private static final int MAX_PING_BYTES = 11;

  /** A longer frame gets its whole array only once this much of it has really come. */
  private static final int FIRST_BYTES = 256 << 10;

  private final ClientContext node;
  private final ClientChannel client;
  private final SessionServer server;
  private final CallScheduler scheduler;

  /** The calls that wait for their turn on the node's loop, with their frames. */
  private final Queue<Runnable> unserved = new ConcurrentLinkedQueue<>();

  /**
   * The same for asks, and for what withdraws them. Only the first has a place with the scheduler.
   */
  private final Queue<Runnable> unservedReads = new ConcurrentLinkedQueue<>();

  private final AtomicInteger readTurnsOwed = new AtomicInteger();

  private boolean magicRead;
  private boolean closing;
  private @Nullable SessionCalls calls;

  /** The frame that is arriving, and the lease on it. Both are null if it is being skipped. */
  private byte @Nullable [] frame;

  private @Nullable Lease lease;
  private int frameBytes;
  private int missingBytes;
  private boolean frameEnded;

  BinarySession(
      ClientContext node, ClientChannel client, CallScheduler scheduler, SessionServer server) {
    this.server = server;
    this.scheduler = scheduler;
    this.node = node;
    this.client = client;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (closing || !context.channel().isOpen()) {
      in.skipBytes(in.readableBytes());
    } else if (in.readableBytes() >= Integer.BYTES && !magicRead) {
      magicRead = true;
      in.skipBytes(Integer.BYTES);
    } else {
      try {
        if (missingBytes > 0) {
          continueFrame(context, in);
        } else if (in.readableBytes() >= Integer.BYTES) {
          beginFrame(in);
        }
      } catch (MalformedException e) {
        closeWithError(Frame.ErrorCode.MALFORMED, "The frame can't be read. " + e.getMessage());
      }
    }
  }

  /** Makes room for the whole frame before any of it is kept, or refuses its call. */
  private void beginFrame(ByteBuf in) {
    long length = in.getUnsignedIntLE(in.readerIndex());
    int limit = calls == null ? Frame.MAX_HELLO_BYTES : Frame.MAX_REQUEST_BYTES;
    int headerBytes = (int) Math.min(length, MAX_HEADER_BYTES);
    if (length > limit) {
      closeWithError(
          Frame.ErrorCode.TOO_LARGE,
          "The frame has %d bytes; the limit is %d. Send smaller ones.".formatted(length, limit));
    } else if (in.readableBytes() >= Integer.BYTES + headerBytes) {
      in.skipBytes(Integer.BYTES);
      WireReader header = new WireReader(ByteBufUtil.getBytes(in, in.readerIndex(), headerBytes));
      header.oneOf(Frame.values());
      long call = header.varint();
      frameBytes = missingBytes = (int) length;
      lease = client.newLease();
      try {
        if (calls != null) {
          lease.take(Resource.REQUEST_BYTES, length + ClientChannel.FRAME_COST_BYTES);
        }
        frame = new byte[Math.min(missingBytes, FIRST_BYTES)];
      } catch (LimitException full) {
        lease = null;
        if (length < ClientChannel.FRAME_COST_BYTES) {
          // Refusing thousands of these for each read would cost more than serving them.
          closeWithError(Frame.ErrorCode.OVERLOADED, full.getMessage());
        } else {
          client.sendError(call, Frame.ErrorCode.OVERLOADED, full.getMessage());
        }
      }
    }
  }

  private void continueFrame(ChannelHandlerContext context, ByteBuf in) {
    int count = Math.min(missingBytes, in.readableBytes());
    if (frame == null) {
      in.skipBytes(count);
    } else {
      int filled = frameBytes - missingBytes;
      frame = filled + count > frame.length ? Arrays.copyOf(frame, frameBytes) : frame;
      in.readBytes(frame, filled, count);
    }
    missingBytes -= count;
    frameEnded |= missingBytes == 0;
    if (missingBytes == 0 && frame != null) {
      WireReader whole = new WireReader(frame);
      Lease held = requireNonNull(lease);
      frame = null;
      lease = null;
      onFrame(context, whole, held);
    }
  }

  private void onFrame(ChannelHandlerContext context, WireReader whole, Lease held) {
    Frame type = whole.oneOf(Frame.values());
    long call = whole.varint();
    SessionCalls greeted = calls;
    if (greeted != null && type == Frame.FIELDS) {
      held.close();
      greeted.understand(ClientFields.read(whole));
    } else if (greeted != null) {
      client.begin(whole.array());
      Runnable serve = () -> greeted.serve(type, call, whole, held);
      if ((type == Frame.ASK && !isPing(whole)) || type == Frame.CANCEL) {
        unservedReads.add(serve);
        if (readTurnsOwed.getAndIncrement() == 0) {
          queueForRead(greeted.caller());
        }
      } else {
        queue(greeted.caller(), serve);
      }
      if (type == Frame.CANCEL) {
        // It must not pass its call, which may wait in either queue.
        client.begin(whole.array());
        queue(greeted.caller(), () -> greeted.cancelFollow(call, whole));
      }
    } else if (type == Frame.HELLO) {
      greet(context, whole);
    } else {
      throw new MalformedException("The first frame must be HELLO, not " + type + ".");
    }
  }

  private void queue(Caller caller, Runnable call) {
    unserved.add(call);
    scheduler.submit(caller, () -> serveNext(unserved));
  }

  /** A subscriber that gets no quick answer to this gives up on the node. */
  private static boolean isPing(WireReader ask) {
    if (ask.remaining() > MAX_PING_BYTES) {
      return false;
    }
    try {
      WireReader copy = new WireReader(ask.array(), ask.position(), ask.remaining());
      copy.natural();
      copy.varint();
      return QueryCodec.read(copy) instanceof Query.Locate;
    } catch (MalformedException toldWhenServed) {
      return false;
    }
  }

  /** So a token's connections take turns too. */
  private void queueForRead(Caller caller) {
    scheduler.submitRead(
        caller,
        () -> {
          serveNext(unservedReads);
          if (readTurnsOwed.decrementAndGet() > 0) {
            queueForRead(caller);
          }
        });
  }

  private static void serveNext(Queue<Runnable> calls) {
    Runnable call = calls.poll();
    if (call != null) {
      call.run();
    }
  }

  private void greet(ChannelHandlerContext context, WireReader hello) {
    long version = hello.varint();
    if (!Format.CLIENT_PROTOCOL.reads(version)) {
      closeWithError(
          Frame.ErrorCode.UNSUPPORTED_VERSION,
          "The client speaks version %d, and this node %d. %s"
              .formatted(
                  version,
                  Frame.VERSION,
                  version < Frame.VERSION
                      ? "Upgrade the client to the node's release."
                      : "Upgrade the cluster, or use the client of its release."));
      return;
    }
    Optional<String> tooOld = server.whyTooOld(version);
    if (tooOld.isPresent()) {
      closeWithError(Frame.ErrorCode.UNSUPPORTED_VERSION, tooOld.get());
      return;
    }
    String token = hello.optional();
    client.connection().noteToken(token);
    Caller caller = node.caller(token);
    if (caller.equals(Caller.UNJUDGED)) {
      closeWithError(Frame.ErrorCode.OVERLOADED, Caller.WHY_UNJUDGED);
      return;
    } else if (caller.isAnonymous()) {
      node.accessLog().denied(caller, client.connection(), "the binary protocol");
      closeWithError(
          Frame.ErrorCode.FORBIDDEN, "The token is missing or unknown. Ask the operator for one.");
      return;
    }
    if (version < FIRST_VERSION_FOR_BOOLEANS
        && node.layout().schema().fields().stream()
            .anyMatch(field -> field.type() == Field.Type.BOOLEAN)) {
      closeWithError(
          Frame.ErrorCode.UNSUPPORTED_VERSION,
          "This cluster has a BOOLEAN field. Upgrade the client to the node's release.");
      return;
    }
    try {
      client.identify(caller);
    } catch (LimitException full) {
      closeWithError(Frame.ErrorCode.OVERLOADED, full.getMessage());
      return;
    }
    Optional<ChannelHandler> tunnel =
        hello.remaining() > 0 ? server.tunnelTo(hello.natural(), hello.array()) : Optional.empty();
    if (tunnel.isPresent()) {
      client.connection().await(ClientDeadline.NEXT_FRAME);
      context.pipeline().addLast(tunnel.get()).remove(this);
      return;
    }
    calls = server.open(caller, token, version);
    long cluster = ClusterDirectory.fingerprint(node.clusterId(), node.layout().founding());
    Welcome welcome = server.welcome(cluster, caller);
    client.send(Frame.WELCOME, Frame.CONNECTION, welcome.write(new WireWriter()));
    tellLayoutVersion();
  }

  private void tellLayoutVersion() {
    long recency = ClusterDirectory.recency(node.layout().history());
    if (recency > 0) {
      client.send(Frame.MEMBERS, Frame.CONNECTION, new WireWriter().varint(recency));
    }
  }

  private void closeWithError(Frame.ErrorCode problem, String detail) {
    closing = true;
    client.closeWithError(problem, detail);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof LimitException why) {
      closeWithError(Frame.ErrorCode.OVERLOADED, why.getMessage());
    } else if (event == PipelineEvent.SHUTTING_DOWN && calls == null) {
      context.close();
    } else if (event == PipelineEvent.SHUTTING_DOWN && calls != null) {
      client.send(Frame.GOODBYE, Frame.CONNECTION, new WireWriter());
      node.loop().execute(calls::sendReadersAwayLater);
    } else if (event == PipelineEvent.MEMBERS_CHANGED && calls != null) {
      tellLayoutVersion();
    }
    super.userEventTriggered(context, event);
  }

  /** The decoder would ask for more whenever it passes nothing on, even while reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    client.onRead(frameEnded, missingBytes > 0 || actualReadableBytes() > 0);
    frameEnded = false;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    client.adjustReading();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (lease != null) {
      lease.close();
    }
    if (client.wasEvicted()) {
      // Their room has been given to others.
      unserved.clear();
      unservedReads.clear();
    }
    if (calls != null) {
      scheduler.submit(calls.caller(), calls::withdrawAll);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // TLS wraps what it finds wrong with a client's bytes, and any stranger can cause that.
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn(
          "Closing the connection of client {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }
}
