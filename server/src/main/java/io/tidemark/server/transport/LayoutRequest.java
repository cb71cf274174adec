package io.tidemark.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.tidemark.cluster.Layout;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.server.security.Tls;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Asks one peer for the layout, and hangs up. It is for a node that joined later and has nothing on
 * its disk: it can't talk to its peers in the usual way, since it does not know its own number yet.
 */
public final class LayoutRequest extends ChannelInboundHandlerAdapter {
  /** A long history may take any time, as long as it keeps coming. */
  private static final int SILENCE_MILLIS = 3_000;

  /**
   * A layout, the founding and present identities of the cluster that has it, and how many losses
   * that has accepted.
   */
  public record Shown(Layout layout, int identity, Descent descent, int losses) {}

  private final ClusterFile file;
  private final Tls tls;
  private final PeerHello ours;
  private final PeerFrameCodec frames = new PeerFrameCodec(PeerHello.MAX_BYTES);
  private final CompletableFuture<Shown> answer = new CompletableFuture<>();
  private @Nullable PeerHello greeting;
  private boolean hasAdvanced;

  private LayoutRequest(ClusterFile file, Tls tls, String self, int identity, int peer) {
    this.file = file;
    this.tls = tls;
    HostPort theirs = file.node(peer).peer();
    // The sender's own addresses mean nothing in a greeting without a layout.
    ours =
        new PeerHello(
            file.id(),
            identity,
            0,
            self,
            file.listed().name(peer),
            PeerHello.termsOf(file.cluster()),
            false,
            false,
            PeerHello.NO_LAYOUT,
            theirs,
            theirs,
            theirs,
            PeerHello.NO_CONNECTION,
            PeerHello.NO_CONNECTION,
            PeerHello.NO_PROCESS,
            Optional.empty(),
            false,
            PeerHello.NO_LOSS,
            Descent.UNKNOWN,
            0);
  }

  /**
   * Asks the node at that place in the file. It may block to look up a name. The answer fails by
   * {@link SetupException} if the file differs from the cluster's, and otherwise if none comes.
   */
  public static CompletableFuture<Shown> ask(
      ClusterFile file, Tls tls, String self, int identity, int peer, EventLoop thread) {
    var request = new LayoutRequest(file, tls, self, identity, peer);
    ChannelFuture connecting =
        Sockets.dialer(thread)
            .disableResolver()
            .handler(
                Sockets.initializer(
                    channel -> {
                      tls.dialPeer(channel);
                      channel.pipeline().addLast(request);
                    }))
            .connect(file.node(peer).peer().resolve());
    connecting.addListener(
        attempt -> {
          if (!attempt.isSuccess()) {
            request.answer.completeExceptionally(attempt.cause());
          }
        });
    request.watch(thread);
    return request.answer.whenComplete((layout, failure) -> connecting.channel().close());
  }

  private void watch(EventLoop thread) {
    thread.schedule(
        () -> {
          if (hasAdvanced) {
            hasAdvanced = false;
            watch(thread);
          } else {
            answer.completeExceptionally(new TimeoutException());
          }
        },
        SILENCE_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf frame = context.alloc().buffer();
    PeerFrameCodec.write(ours.encode(), frame);
    context.writeAndFlush(frame);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf bytes = (ByteBuf) read;
    hasAdvanced = greeting != null;
    try {
      for (byte[] message; !answer.isDone() && (message = frames.read(bytes)) != null; ) {
        if (greeting != null) {
          Layout layout = PeerHello.withHistory(new Layout(file.cluster()), List.of(), message);
          answer.complete(
              new Shown(layout, greeting.identity(), greeting.descent(), greeting.losses()));
        } else {
          check(PeerHello.decode(message), context.channel());
        }
      }
    } finally {
      bytes.release();
    }
  }

  private void check(PeerHello theirs, Channel channel) {
    if (!theirs.clusterId().equals(file.id())
        || theirs.isForeignTo(ours)
        || !theirs.from().equals(ours.to())
        || !tls.proves(channel, theirs.from())) {
      throw new MalformedException("Another node is at the address of " + ours.to() + ".");
    }
    PeerHello.Difference difference = theirs.differenceFrom(ours.terms());
    if (difference != null && theirs.settled()) {
      throw PeerHandshake.refusal(difference);
    }
    greeting = theirs;
    frames.raiseLimit(PeerHello.MAX_HISTORY_BYTES);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    answer.completeExceptionally(new IOException(ours.to() + " hung up."));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    answer.completeExceptionally(cause);
  }
}
