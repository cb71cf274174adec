package io.tidemark.route.stream;

import io.tidemark.gossip.FailureDetector;
import io.tidemark.gossip.RegionFailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * All of a node's streams, in both directions: their messages, and the one timer that minds them.
 */
public final class StreamMultiplexer {
  static final int FOLLOW = 0;
  static final int FEED = 1;
  static final int CREDIT = 2;
  static final int CLOSE = 3;
  static final int GONE = 4;
  static final int CLOSING = 5;
  static final int KEEP_ALIVE = 6;

  /** Well within the time after which the transport closes a connection that carries nothing. */
  private static final long KEEP_ALIVE_PERIOD_MICROS = 3 * Timing.REFRESH_MICROS;

  /**
   * How many messages may be on the way to one node, on all its streams together. A message costs
   * the network about as much whether it has events or not, so credit in bytes is not enough.
   */
  private static final int WINDOW_MESSAGES = 2048;

  /** A stream gets new credit when it has used half, so fewer would mean credit for each. */
  private static final int MIN_WINDOW_MESSAGES = 4;

  /** What a node does when it is asked for a stream. */
  public interface Server {
    /** Returns what will fill the sender, or nothing if this node can't serve it now. */
    Optional<StreamSender.Producer> serve(StreamRequest request, StreamSender sender);
  }

  private record Served(StreamSender sender, StreamSender.Producer producer) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final Server server;
  private final Long2ObjectMap<StreamReceiver> receivers = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Served> served = new Long2ObjectOpenHashMap<>();
  private final Set<StreamConsumer> consumers = new LinkedHashSet<>();
  private final RegionFailureDetector regions;
  private final InboundWait inbound = new InboundWait();
  private LongSupplier congestion = () -> 0;
  private long overloadMicros;
  private long copedAtMicros;
  private long reviewedAtMicros;
  private long heardAtMicros;
  private boolean skipped;
  private boolean shuttingDown;

  public StreamMultiplexer(Host host, FailureDetector failureDetector, Server server) {
    this.failureDetector = failureDetector;
    this.host = host;
    this.server = server;
    regions = failureDetector.regions();
    reviewedAtMicros = copedAtMicros = host.loop().nowMicros();
    host.loop().every(Timing.TICK_MICROS, this::review);
    host.loop().every(KEEP_ALIVE_PERIOD_MICROS, this::keepStandInsConnected);
  }

  public StreamConsumer follow(StreamConsumer.Listener listener, StreamConsumer.FlowControl flow) {
    StreamConsumer consumer = new StreamConsumer(host, this, listener, flow);
    consumers.add(consumer);
    return consumer;
  }

  public void receive(int from, WireReader in) {
    heardAtMicros = from == host.self() ? heardAtMicros : host.loop().nowMicros();
    int type = in.below(KEEP_ALIVE + 1);
    if (type == KEEP_ALIVE) {
      return;
    }
    long stream = in.int64();
    if (type == FEED || type == GONE || type == CLOSING) {
      StreamReceiver receiver = receivers.get(stream);
      if (receiver == null || receiver.server() != from) {
        return;
      }
      if (type == FEED) {
        receiver.receive(in);
      } else if (type == GONE) {
        receiver.lost();
      } else {
        receiver.closing();
      }
      return;
    }
    Served known = served.get(stream);
    if (known == null && type == FOLLOW) {
      open(
          from,
          stream,
          StreamRequest.read(in, host.layout()),
          StreamCredit.read(in, host.layout()),
          in.varint());
    } else if (known == null && type == CREDIT) {
      host.network().send(from, message(GONE, stream));
    } else if (known != null && type == CREDIT) {
      known.sender().take(StreamCredit.read(in, host.layout()), in.varint());
      known.producer().credited();
    } else if (known != null && type == CLOSE) {
      served.remove(stream).producer().closed();
    }
  }

  /**
   * Tells every consumer, present and future, that this node will soon stop. Their streams go on
   * until it does, so they can open others without a gap.
   */
  public void announceShutdown() {
    shuttingDown = true;
    served.values().forEach(one -> one.sender().announceClosing());
  }

  /** One stream's share of the messages that may be on the way to this node. */
  int windowMessages() {
    return Math.max(MIN_WINDOW_MESSAGES, WINDOW_MESSAGES / Math.max(1, receivers.size()));
  }

  /**
   * How long messages queue at this node's own end of the network, if that alone makes every stream
   * late, and otherwise 0. A stream's own limits already allow for shorter delays. It is at least
   * what {@link #allowFor} gives.
   */
  long ownDelayMicros() {
    long micros = failureDetector.ownDelayMicros();
    return Math.max(micros > StreamConsumer.TIMEOUT_MICROS ? micros : 0, overloadMicros);
  }

  /**
   * Streams may be later by the wait that this gives. Under overload all are late, and stand-ins
   * would double the load.
   */
  public void allowFor(LongSupplier congestion) {
    this.congestion = congestion;
  }

  /** Whether intake is being steered, or was a moment ago. */
  boolean isOverloaded() {
    return overloadMicros > 2 * Timing.QUEUE_MICROS;
  }

  /**
   * Whether most owners of a partition have for some time been over a second late, although intake
   * is being steered. A queue at this node's own end does not count.
   */
  boolean hasSteeringFailed() {
    return reviewedAtMicros - copedAtMicros > Timing.FAILOVER_MICROS;
  }

  /**
   * How late other servers' busy streams of a kind are, at the median. {@code NEVER} if none is.
   */
  long usualUpstreamMicros(StreamRequest.Source kind, int exceptServer, long nowMicros) {
    long[] waits =
        receivers.values().stream()
            .filter(one -> one.server() != exceptServer && one.kind() == kind)
            .filter(one -> one.isBusy(nowMicros))
            .mapToLong(StreamReceiver::upstreamMicros)
            .sorted()
            .toArray();
    return waits.length == 0 ? Micros.NEVER : waits[(waits.length - 1) / 2];
  }

  void noteArrival(long waitMicros) {
    failureDetector.noteArrival(waitMicros);
  }

  public RegionFailureDetector regions() {
    return regions;
  }

  /** As {@link InboundWait}. */
  public long inboundWaitMicros() {
    return inbound.micros();
  }

  InboundWait inbound() {
    return inbound;
  }

  /** Takes the hint that a node has probably died, so that other servers are asked at once. */
  public void connectionLost(int peer) {
    receivers.values().stream()
        .filter(receiver -> receiver.server() == peer)
        .toList()
        .forEach(StreamReceiver::suspect);
  }

  /** Whether no other node has been heard on any stream for a while. */
  public boolean isIsolated() {
    return host.layout().cluster().size() > 1
        && host.loop().nowMicros() - heardAtMicros > StreamConsumer.TIMEOUT_MICROS;
  }

  private void open(
      int from, long stream, StreamRequest request, StreamCredit credit, long allowedMessages) {
    StreamSender sender = new StreamSender(host, from, stream, credit, allowedMessages);
    server
        .serve(request, sender)
        .ifPresent(producer -> served.put(stream, new Served(sender, producer)));
    if (shuttingDown) {
      sender.announceClosing();
    }
  }

  private void review() {
    long now = host.loop().nowMicros();
    // If this node was the one that stood still, what waits in its sockets gets a turn first.
    skipped = !skipped && now - reviewedAtMicros > 2 * Timing.TICK_MICROS;
    inbound.tick(now - reviewedAtMicros - Timing.TICK_MICROS);
    // Queues differ from hop to hop, and some outlast the one that is reported.
    long waitMicros = congestion.getAsLong();
    overloadMicros =
        Math.max(
            overloadMicros - Timing.TICK_MICROS / 2,
            waitMicros > Timing.QUEUE_MICROS / 2
                ? 2 * Math.min(Timing.REFRESH_MICROS, waitMicros)
                : 0);
    boolean copes = waitMicros <= Math.max(Timing.REFRESH_MICROS, inbound.micros());
    copedAtMicros = copes ? now : copedAtMicros;
    reviewedAtMicros = now;
    for (StreamConsumer consumer : consumers) {
      if (!skipped) {
        consumer.review(now);
      }
      consumer.grant();
    }
    if (!skipped) {
      closeAbandoned(now);
    }
  }

  /**
   * A new connection costs two or three round trips before its first message. So the server that
   * each consumer would turn to next is kept connected, if it is far away and not yet in use.
   */
  private void keepStandInsConnected() {
    Set<Integer> inUse =
        receivers.values().stream().map(StreamReceiver::server).collect(Collectors.toSet());
    consumers.stream()
        .flatMapToInt(consumer -> consumer.nextStandIn().stream())
        .filter(
            node -> regions.isInOtherRegion(node) && regions.mayAsk(node) && !inUse.contains(node))
        .distinct()
        .forEach(
            node -> host.network().send(node, MessageTopic.ROUTE.message().varint(KEEP_ALIVE)));
  }

  private void closeAbandoned(long nowMicros) {
    List<Served> abandoned = new ArrayList<>();
    served.values().removeIf(one -> one.sender().isAbandoned(nowMicros) && abandoned.add(one));
    abandoned.forEach(one -> one.producer().closed());
  }

  static WireWriter message(int type, long stream) {
    return MessageTopic.ROUTE.message().varint(type).int64(stream);
  }

  void add(StreamReceiver receiver) {
    receivers.put(receiver.stream(), receiver);
  }

  void remove(StreamReceiver receiver) {
    receivers.remove(receiver.stream());
  }

  void forget(StreamConsumer consumer) {
    consumers.remove(consumer);
  }
}
