package io.tidemark.server.http.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.event.Event;
import io.tidemark.query.Query;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.limits.LimitException;
import io.tidemark.server.limits.Resource;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets a read of totals name all its keys in the request's line, which then may be 50 times as long
 * as any other. It goes before the decoder, and charges the client for what gathers there. The
 * decoder never gives that room back, so the connection ends after such a request.
 */
public final class LongHeads extends ChannelInboundHandlerAdapter {
  private static final int USUAL_LINE_BYTES = 16 << 10;

  /** The most keys, at their longest, with every byte escaped. */
  public static final int MAX_LINE_BYTES =
      USUAL_LINE_BYTES + Query.RecentTotals.MAX_KEYS * ("&key=".length() + 3 * Event.MAX_KEY_BYTES);

  /** A head of up to this size is part of what any connection costs. */
  private static final int FREE_BYTES = 64 << 10;

  /** As it was read, in the decoder's own buffer, as text, and as parameters. */
  private static final int COPIES = 4;

  private static final Pattern TOTALS = Pattern.compile("(https?://[^/?]{1,256})?/v1/totals\\?");

  private long undecodedBytes;
  private @Nullable Lease lease;
  private boolean refused;

  /** Refuses a target that is long without need, before it is taken apart. */
  static void check(String target) {
    if (target.length() <= USUAL_LINE_BYTES) {
      return;
    } else if (!TOTALS.matcher(target).lookingAt()) {
      throw Problem.malformed(
          null,
          "The address has %d bytes; the limit is %d."
              .formatted(target.length(), USUAL_LINE_BYTES));
    }
    int separators = 0;
    for (int at = target.indexOf('&'); at >= 0; at = target.indexOf('&', at + 1)) {
      if (++separators > Query.RecentTotals.MAX_KEYS + 1) {
        throw Problem.malformed(
            "key",
            "The read names over %d keys, the limit.".formatted(Query.RecentTotals.MAX_KEYS));
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (refused) {
      ReferenceCountUtil.release(bytes);
      return;
    }
    undecodedBytes += ((ByteBuf) bytes).readableBytes();
    context.fireChannelRead(bytes);
    if (undecodedBytes > FREE_BYTES && context.channel().isActive()) {
      lease = lease == null ? ClientConnection.of(context.channel()).newLease() : lease;
      try {
        lease.resize(Resource.REQUEST_BYTES, COPIES * undecodedBytes);
      } catch (LimitException full) {
        refused = true;
        context.fireUserEventTriggered(full);
        context.close();
      }
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (lease != null) {
      lease.close();
    }
  }

  /** The handler that tells this one what the decoder has made. */
  public ChannelInboundHandlerAdapter afterDecoder() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object part) {
        undecodedBytes = 0;
        if (part instanceof HttpRequest head
            && (lease != null || head.uri().length() > FREE_BYTES)) {
          HttpUtil.setKeepAlive(head, false);
        }
        context.fireChannelRead(part);
      }
    };
  }
}
