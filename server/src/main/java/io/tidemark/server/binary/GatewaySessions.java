package io.tidemark.server.binary;

import io.netty.channel.ChannelHandler;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.binary.Welcome;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.BatchReply;
import io.tidemark.server.limits.Lease;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.GatewayContext;
import io.tidemark.server.runtime.Permission;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's side of one connection. It takes events itself. For all other calls a client names a
 * node in its hello, and the whole connection is passed on to that.
 */
record GatewaySessions(GatewayContext gateway, ClientChannel client) implements SessionServer {
  /** Earlier clients would take a gateway for a node. */
  private static final int FIRST_VERSION = 4;

  @Override
  public Welcome welcome(long cluster, Caller caller) {
    return BinaryApi.welcome(gateway.nearestNode(), cluster, caller, true);
  }

  @Override
  public SessionCalls open(Caller caller, @Nullable String token, long version) {
    return new Calls(caller, token);
  }

  @Override
  public Optional<String> whyTooOld(long version) {
    return version < FIRST_VERSION
        ? Optional.of("This is a gateway. Upgrade the client, or give it a node's address.")
        : Optional.empty();
  }

  @Override
  public Optional<ChannelHandler> tunnelTo(int node, byte[] hello) {
    byte[] opening =
        new WireWriter()
            .int32(Integer.reverseBytes(Frame.MAGIC))
            .int32(hello.length)
            .raw(hello)
            .toBytes();
    return Optional.of(gateway.tunnelTo(node, opening));
  }

  private final class Calls implements SessionCalls {
    private final Caller caller;
    private final @Nullable String token;
    private volatile ClientFields fields = ClientFields.NONE;

    Calls(Caller caller, @Nullable String token) {
      this.caller = caller;
      this.token = token;
    }

    @Override
    public Caller caller() {
      return caller;
    }

    @Override
    public void understand(ClientFields meant) {
      fields = meant;
    }

    @Override
    public void serve(Frame type, long call, WireReader body, Lease lease) {
      Runnable finish =
          () -> {
            lease.close();
            client.finish(body.array());
          };
      try {
        if (type == Frame.SUBMIT) {
          submit(call, EventBatch.read(body, body.remaining()), finish);
          return;
        } else if (type == Frame.DESCRIBE) {
          describe(call, ClusterDirectory.knownTo(body));
        } else if (type != Frame.CANCEL) {
          throw new MalformedException(
              "This is a gateway. Name a node in HELLO to make that call.");
        }
      } catch (MalformedException e) {
        client.sendError(
            call,
            Frame.ErrorCode.MALFORMED,
            "The %s frame was ignored. %s".formatted(type, e.getMessage()));
      }
      finish.run();
    }

    private void submit(long call, EventBatch events, Runnable finish) {
      if (!caller.may(Permission.SEND)) {
        gateway.accessLog().denied(caller, client.connection(), Frame.SUBMIT.name());
        client.sendError(
            call, Frame.ErrorCode.FORBIDDEN, "SUBMIT needs a token with the right to send.");
        finish.run();
      } else {
        gateway.submit(
            events,
            token,
            fields.meant(),
            new BatchReply() {
              @Override
              public void receipts(Receipts receipts) {
                client.send(Frame.RECEIPTS, call, ReceiptCodec.write(new WireWriter(), receipts));
                finish.run();
              }

              @Override
              public void rejected(Frame.ErrorCode code, String detail) {
                client.sendError(call, code, detail);
                finish.run();
              }
            });
      }
    }

    private void describe(long call, ChangeHistory.Prefix knownChanges) {
      gateway
          .directory()
          .map(whole -> caller.may(Permission.READ) ? whole : whole.withoutViews())
          .ifPresentOrElse(
              known ->
                  client.send(
                      Frame.DIRECTORY, call, known.writeFor(knownChanges, new WireWriter())),
              () ->
                  client.sendError(
                      call, Frame.ErrorCode.OVERLOADED, "This gateway has reached no node yet."));
    }

    @Override
    public void cancelFollow(long call, WireReader frame) {
      client.finish(frame.array());
    }

    @Override
    public void sendReadersAwayLater() {}

    @Override
    public void withdrawAll() {}
  }
}
