package io.tidemark.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.event.EventBatch;
import io.tidemark.gateway.GatewayLink;
import io.tidemark.gateway.ProducerGuard;
import io.tidemark.server.binary.ClientFields;
import io.tidemark.server.limits.ClientConnection;
import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.PipelineEvent;
import io.tidemark.server.runtime.Sockets;
import io.tidemark.server.security.Tls;
import io.tidemark.time.Loop;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's end of one gateway's connection. It admits the gateway, and then each producer's batch.
 */
final class AcceptedLink extends LinkChannel implements GatewayLink, ProducerGuard, FrameRoom.Link {
  private static final Logger LOG = LoggerFactory.getLogger(AcceptedLink.class);

  /**
   * A refusal is longer than its event. So while a gateway leaves this much unread, its further
   * batches wait in the connection.
   */
  private static final long PAUSE_UNSENT_BYTES = 4 << 20;

  /** Batches that were taken before such a pause still get their receipts, up to this much. */
  private static final long MAX_UNSENT_BYTES = 64 << 20;

  private static final int GIVE_UP_MILLIS = 10_000;
  private static final Verdict ADMITTED = new Admitted(() -> {});

  private final GatewayPort port;
  private final NodeContext node;
  private final Loop loop;
  private final Tls tls;
  private final Channel channel;
  private @Nullable String name;

  /** Null until the first message, since a gateway may call only for the news. */
  private @Nullable Listener listener;

  private @Nullable ClusterNews toldNews;

  /** News with the whole history may be longer than {@link #MAX_UNSENT_BYTES} by itself. */
  private int longestNewsBytes;

  private ChangeHistory.Prefix knownChanges = ChangeHistory.Prefix.NONE;
  private boolean takesNewerChangesOnly;
  private boolean closed;
  private boolean hasTooMuchUnsent;

  /** The last that was admitted under {@link #toldNews}, which saves hashing it again. */
  private byte @Nullable [] knownCredential;

  private ClientFields knownFields = ClientFields.NONE;

  AcceptedLink(GatewayPort port, NodeContext node, Tls tls, Channel channel) {
    super(MAX_MESSAGE_BYTES);
    this.port = port;
    this.node = node;
    this.tls = tls;
    this.channel = channel;
    loop = node.loop();
  }

  @Override
  void onPartOfFrame(long bodyBytes) {
    if (name == null && bodyBytes > FrameRoom.FREE_BYTES) {
      throw new MalformedException("A gateway's greeting is too long.");
    }
    if (!closed) {
      port.frames.claim(this, bodyBytes);
    }
    readIfAllowed();
  }

  @Override
  public void resumeReading() {
    readIfAllowed();
  }

  private void readIfAllowed() {
    channel.config().setAutoRead(!hasTooMuchUnsent && !port.frames.isWaiting(this));
  }

  @Override
  void onFrame(LinkFrame type, byte[] body) {
    port.frames.release(this);
    readIfAllowed();
    String greeted = name;
    if (closed) {
      return;
    } else if (greeted == null && type == LinkFrame.HELLO) {
      greet(new WireReader(body));
    } else if (greeted != null && type == LinkFrame.MESSAGE) {
      loop.execute(() -> deliver(greeted, body));
    } else if (greeted != null && type == LinkFrame.CONFIRM) {
      long call = new WireReader(body).varint();
      loop.execute(() -> confirm(call));
    } else {
      throw new MalformedException("A gateway may not send " + type + " now.");
    }
  }

  private void greet(WireReader hello) {
    long version = hello.varint();
    if (!Format.CLIENT_PROTOCOL.reads(version)) {
      refuse(
          "The gateway speaks version %d, and the node %d. Upgrade nodes before gateways."
              .formatted(version, Frame.VERSION));
      return;
    }
    String cluster = hello.string();
    String gateway = hello.string();
    String wanted = hello.string();
    if (!Member.isValidName(gateway) || !tls.provesGateway(channel, gateway)) {
      node.accessLog().denied(Caller.ANONYMOUS, ClientConnection.of(channel), "a gateway's link");
      refuse("The certificate is not that of a gateway of this name.");
    } else if (!cluster.equals(node.clusterId())) {
      refuse("The node's cluster file has another id.");
    } else if (!wanted.equals(node.layout().cluster().name(node.host().self()))) {
      refuse("Another node is at this address.");
    } else {
      name = gateway;
      takesNewerChangesOnly = version >= 5;
      knownChanges = ClusterDirectory.knownTo(hello);
      ClientConnection.of(channel).exempt();
      Sockets.giveUpAfter(channel, GIVE_UP_MILLIS);
      port.add(this);
    }
  }

  private void refuse(String why) {
    write(channel, LinkFrame.REFUSED, WireWriter.utf8(why));
    close();
  }

  private void deliver(String gateway, byte[] message) {
    if (!closed) {
      listener =
          listener != null ? listener : node.service().gateways().accept(gateway, this, this);
      listener.receive(message, 0, message.length);
    }
  }

  private void confirm(long call) {
    Layout asked = node.layout();
    node.service()
        .confirmNewest(
            asked.schema(),
            isSure -> {
              if (!port.hasTold(node.layout())) {
                port.tellNews();
              }
              long recency = ClusterDirectory.recency(asked.history());
              write(
                  channel,
                  LinkFrame.CONFIRMED,
                  new WireWriter().varint(call).bool(isSure).varint(recency).toBytes());
            });
  }

  /**
   * @param encoder encodes that news for a gateway which has the given changes
   */
  @SuppressWarnings("ReferenceEquality") // The port keeps one object for as long as its news last.
  void tell(ClusterNews news, Function<ChangeHistory.Prefix, byte[]> encoder) {
    if (news != toldNews) {
      byte[] body = encoder.apply(knownChanges);
      if (takesNewerChangesOnly) {
        knownChanges = ChangeHistory.of(news.directory().history()).whole();
      }
      toldNews = news;
      knownCredential = null;
      longestNewsBytes = Math.max(longestNewsBytes, body.length);
      write(channel, LinkFrame.NEWS, body);
    }
  }

  @Override
  public Verdict admit(byte[] credential, EventBatch events) {
    if (!Arrays.equals(credential, knownCredential)) {
      Producer producer = Producer.decode(credential);
      Caller caller = node.caller(producer.token());
      if (!caller.may(Permission.SEND)) {
        node.accessLog().denied(caller, ClientConnection.of(channel), "events through " + name);
        return new Rejected(
            Frame.ErrorCode.FORBIDDEN,
            "The node does not know a token with the right to send as this one.");
      }
      knownCredential = credential;
      knownFields = producer.fields();
    }
    return knownFields.wouldMisname(events, node.layout().schema().fields())
        ? new Rejected(Frame.ErrorCode.FORBIDDEN, ClientFields.OUTDATED)
        : ADMITTED;
  }

  @Override
  public void send(byte[] message) {
    if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES + longestNewsBytes) {
      channel.close();
    } else if (!closed) {
      write(channel, LinkFrame.MESSAGE, message);
      if (channel.bytesBeforeWritable() > PAUSE_UNSENT_BYTES) {
        hasTooMuchUnsent = true;
        readIfAllowed();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      hasTooMuchUnsent = false;
      readIfAllowed();
    }
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void close() {
    closed = true;
    port.remove(this);
    closeAfterWrites(channel);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event == PipelineEvent.MEMBERS_CHANGED && !port.hasTold(node.layout())) {
      port.tellNews();
    }
    super.userEventTriggered(context, event);
  }

  @Override
  void onClosed(String why) {
    LOG.debug("The link of gateway {} has ended: {}", name, why);
    port.remove(this);
    loop.execute(
        () -> {
          if (!closed && listener != null) {
            listener.closed(why);
          }
          closed = true;
        });
  }
}
