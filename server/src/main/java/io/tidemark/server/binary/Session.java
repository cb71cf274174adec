package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.binary.Directory;
import io.tidemark.binary.Frame;
import io.tidemark.binary.Welcome;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.Notice;
import io.tidemark.server.runtime.Right;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cuts one connection into frames, checks its hello, and hands the rest to {@link Calls}. */
final class Session extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** How long a client may take to say hello, or to make room for a reply. */
  private static final long PATIENCE_SECONDS = 60;

  private final NodeContext node;
  private final Peer client;
  private boolean magicRead;
  private boolean dismissed;
  private Calls calls;
  private Future<?> timeout;

  Session(NodeContext node, Peer client) {
    this.node = node;
    this.client = client;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    startTimeout(context);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (dismissed) {
      in.skipBytes(in.readableBytes());
    } else if (in.readableBytes() >= Integer.BYTES && !magicRead) {
      magicRead = true;
      in.skipBytes(Integer.BYTES);
    } else if (in.readableBytes() >= Integer.BYTES) {
      readFrame(in);
    }
  }

  private void readFrame(ByteBuf in) {
    long length = in.getUnsignedIntLE(in.readerIndex());
    int limit = calls == null ? Frame.MAX_HELLO_BYTES : Frame.MAX_REQUEST_BYTES;
    if (length > limit) {
      dismiss(
          Frame.Problem.TOO_LARGE,
          "The frame has %d bytes; the limit is %d. Send smaller ones.".formatted(length, limit));
    } else if (in.readableBytes() >= Integer.BYTES + length) {
      byte[] frame = new byte[(int) length];
      in.skipBytes(Integer.BYTES).readBytes(frame);
      try {
        onFrame(new Reader(frame));
      } catch (MalformedException e) {
        dismiss(Frame.Problem.MALFORMED, "The frame can't be read. " + e.getMessage());
      }
    }
  }

  private void onFrame(Reader frame) {
    Frame type = frame.oneOf(Frame.values());
    long call = frame.varint();
    if (calls != null) {
      client.begin(frame.array());
      node.host().loop().execute(() -> calls.serve(type, call, frame));
    } else if (type == Frame.HELLO) {
      greet(frame);
    } else {
      throw new MalformedException("The first frame must be HELLO, not " + type + ".");
    }
  }

  private void greet(Reader hello) {
    long version = hello.varint();
    if (version != Frame.VERSION) {
      dismiss(
          Frame.Problem.UNSUPPORTED_VERSION,
          "The client speaks version %d, and this node %d. Use a matching client."
              .formatted(version, Frame.VERSION));
      return;
    }
    Caller caller = node.caller(hello.optional());
    if (caller.isStranger()) {
      dismiss(
          Frame.Problem.FORBIDDEN, "The token is missing or unknown. Ask the operator for one.");
      return;
    }
    timeout.cancel(false);
    calls = new Calls(node, client, caller);
    long cluster = Directory.fingerprint(node.host().layout().founding());
    var welcome =
        new Welcome(
            node.host().self(),
            cluster,
            caller.may(Right.SEND),
            caller.may(Right.READ),
            caller.may(Right.HOLD));
    client.send(Frame.WELCOME, Frame.CONNECTION, welcome.write(new Writer()));
    tellLayoutVersion();
  }

  private void tellLayoutVersion() {
    int version = node.host().layout().version();
    if (version > 0) {
      client.send(Frame.MEMBERS, Frame.CONNECTION, new Writer().varint(version));
    }
  }

  private void dismiss(Frame.Problem problem, String detail) {
    dismissed = true;
    client.dismiss(problem, detail);
  }

  private void startTimeout(ChannelHandlerContext context) {
    timeout =
        context.executor().schedule(() -> context.close(), PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event == Notice.SHUTTING_DOWN && calls == null) {
      context.close();
    } else if (event == Notice.SHUTTING_DOWN) {
      client.send(Frame.GOODBYE, Frame.CONNECTION, new Writer());
      node.host().loop().execute(calls::sendReadersAway);
    } else if (event == Notice.MEMBERS_CHANGED && calls != null) {
      tellLayoutVersion();
    }
    super.userEventTriggered(context, event);
  }

  /** The decoder would ask for more whenever it passes nothing on, even while reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    timeout.cancel(false);
    if (!context.channel().isWritable()) {
      startTimeout(context);
    }
    client.adjustReading();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    timeout.cancel(false);
    if (calls != null) {
      node.host().loop().execute(calls::withdrawAll);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn(
          "Closing the connection of client {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }
}
