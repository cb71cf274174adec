package io.tidemark.host;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.time.Alarm;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Goes round broken links, by sending a peer's messages through a third node, the <i>proxy</i>. To
 * the engine, such a detour is only a slower link.
 *
 * <p>It finds a detour as SWIM probes a member. A peer that leaves a message unanswered is pinged
 * directly, and if that fails too, through two proxies. The first pong to come back picks the
 * route, which both ends then use until a direct ping is answered again. Only pings are ever sent
 * on a route that has not answered, so a peer that is down or paused costs no more than those.
 */
public final class ForwardingNetwork implements Network {
  /** How much longer than its round trip an answer may take. A node searches at most this often. */
  private static final long SLACK_MICROS = Timing.HEARTBEAT_MICROS;

  private static final long MAX_BACKOFF_MICROS = Timing.REFRESH_MICROS;

  /** The search for a peer goes on for this long after the last message to it. */
  private static final long SEARCH_FOR_MICROS = Timing.FAILOVER_MICROS;

  /** A second broken link can spoil only one of two detours. */
  private static final int PROXIES = 2;

  private static final int MAX_REPEATED_BYTES = 4 << 10;
  private static final int HEADER_BYTES = 16;

  /** What follows {@link MessageTopic#LINK}. The order is part of the format. */
  private enum Kind {
    PING,
    /** Goes back by the route on which the ping came. */
    PONG,
    /** Asks the receiver to send by the route on which this came. */
    USE_ROUTE,
    /** To a proxy: the destination, the payload's size, and the message. */
    FORWARD,
    /** From a proxy: the node that it had the message from, and the message. */
    FORWARDED,
    /** As {@link #FORWARD}, and the proxy passes it on as bulk. */
    FORWARD_BULK;

    WireWriter message(int capacity) {
      return MessageTopic.LINK.message(HEADER_BYTES + capacity).int8(ordinal());
    }
  }

  private static final Kind[] KINDS = Kind.values();

  private static final class Link {
    final int peer;

    /** The peer itself, or the proxy. */
    int firstHop;

    /** The same for the peer's latest message. Behind one-way cuts, the two may differ. */
    int inboundHop;

    long heardMicros = Micros.BEGINNING;
    long sentMicros = Micros.BEGINNING;
    long pingedMicros = Micros.BEGINNING;
    long probeDueMicros = Micros.NEVER;
    int unansweredProbes;

    /** A small message that may have been lost, to send again when a detour is found. */
    @Nullable Slices unanswered;

    Link(int peer) {
      this.peer = peer;
      firstHop = peer;
      inboundHop = peer;
    }

    void heard(long nowMicros) {
      heardMicros = nowMicros;
      probeDueMicros = Micros.NEVER;
      unansweredProbes = 0;
      unanswered = null;
    }
  }

  private final Host host;
  private final Network transport;
  private final List<Link> links = new ArrayList<>();
  private final Alarm alarm;
  private long nextSearchMicros = Micros.BEGINNING;

  /** The transport carries messages over direct links only. */
  public ForwardingNetwork(Host host, Network transport) {
    this.host = host;
    this.transport = transport;
    alarm = new Alarm(host.loop(), this::probe);
  }

  @Override
  public void send(int to, Slices message, int payloadBytes) {
    if (!isPeer(to) || message.isEmpty() || !MessageTopic.takesDetours(message.firstByte())) {
      transport.send(to, message, payloadBytes);
      return;
    }
    Link link = link(to);
    long now = host.loop().nowMicros();
    sendBy(link.firstHop, to, message, payloadBytes);
    link.sentMicros = now;
    // What is sent just after a message from the peer is probably a reply, and will get none.
    if (now - link.heardMicros > paced(SLACK_MICROS)) {
      link.unanswered = message.sizeBytes() <= MAX_REPEATED_BYTES ? message : null;
      if (link.probeDueMicros == Micros.NEVER) {
        link.probeDueMicros = now + timeoutMicros(link);
        alarm.ringBy(link.probeDueMicros);
      }
    }
    if (link.firstHop != to && now - link.pingedMicros > 2 * paced(SLACK_MICROS)) {
      link.pingedMicros = now;
      sendBy(to, to, Kind.PING);
      if (shouldFollow(link)) {
        sendBy(link.inboundHop, to, Kind.PING);
      }
    }
  }

  /** Bulk follows the route of the live messages, which ask for it and so find a broken link. */
  @Override
  public void sendBulk(int to, Slices message, int payloadBytes) {
    int hop = isPeer(to) ? link(to).firstHop : to;
    if (isDirect(hop, to, message)) {
      transport.sendBulk(to, message, payloadBytes);
    } else {
      transport.sendBulk(hop, wrap(Kind.FORWARD_BULK, to, message, payloadBytes), payloadBytes);
    }
  }

  @Override
  public long bulkBacklogBytes(int to) {
    return transport.bulkBacklogBytes(link(to).firstHop);
  }

  @Override
  public void expedite(int to) {
    transport.expedite(link(to).firstHop);
  }

  @Override
  public long backlogBytes(int to) {
    return transport.backlogBytes(link(to).firstHop);
  }

  @Override
  public long detourMicros(int to) {
    Link link = link(to);
    if (link.firstHop == to && link.inboundHop == to) {
      return 0;
    }
    long micros = (roundTripMicros(link.firstHop, to) + roundTripMicros(link.inboundHop, to)) / 2;
    return Math.max(0, micros - roundTripMicros(to, to));
  }

  /** Takes a message from the transport, and gives the engine what is meant for it. */
  public void receive(int hop, byte[] message, Receiver engine) {
    receive(hop, hop, message, engine);
  }

  private void receive(int hop, int from, byte[] message, Receiver engine) {
    if (message.length == 0 || message[0] != MessageTopic.LINK.code()) {
      if (isPeer(from) && message.length > 0 && MessageTopic.takesDetours(message[0])) {
        link(from).heard(host.loop().nowMicros());
        link(from).inboundHop = hop;
      }
      engine.receive(from, message);
      return;
    }
    WireReader in = new WireReader(message, 1, message.length - 1);
    Kind kind = in.oneOf(KINDS);
    if (!isPeer(hop)) {
      return;
    }
    switch (kind) {
      case PING -> sendBy(hop, from, Kind.PONG);
      case PONG -> onPong(hop, link(from));
      case USE_ROUTE -> use(hop, link(from));
      case FORWARD, FORWARD_BULK, FORWARDED -> {
        int other = in.natural();
        if (hop != from || other == hop) {
          throw new MalformedException("A detour must lead through exactly one other node.");
        } else if (isPeer(other) && kind != Kind.FORWARDED) {
          forward(from, other, kind == Kind.FORWARD_BULK, in);
        } else if (isPeer(other)) {
          receive(hop, other, in.bytes(), engine);
        }
      }
    }
  }

  /** The proxy names the sender, whom the transport has authenticated. No node names itself. */
  private void forward(int from, int to, boolean isBulk, WireReader in) {
    int payloadBytes = in.natural();
    byte[] message = in.bytes();
    if (isBulk || transport.backlogBytes(to) < host.busyLinkBytes()) {
      WireWriter out = Kind.FORWARDED.message(message.length).varint(from).bytes(message);
      if (isBulk) {
        transport.sendBulk(to, Slices.of(out), Math.min(payloadBytes, message.length));
      } else {
        transport.send(to, out.toBytes(), Math.min(payloadBytes, message.length));
      }
      host.counters().add(Counter.MESSAGES_FORWARDED, 1);
    }
  }

  private void onPong(int hop, Link link) {
    if (hop == link.peer || (hop == link.inboundHop && shouldFollow(link))) {
      use(hop, link);
    } else if (link.unansweredProbes > 0) {
      Slices unanswered = hop == link.firstHop ? null : link.unanswered;
      use(hop, link);
      sendBy(hop, link.peer, Kind.USE_ROUTE);
      if (unanswered != null) {
        sendBy(hop, link.peer, unanswered, 0);
      }
    }
  }

  /**
   * Two ends that search at once may each take the other's proxy. A trip out by one and back by the
   * other can take twice what {@link #detourMicros} says, so the higher number tries the lower's.
   */
  private boolean shouldFollow(Link link) {
    return host.self() > link.peer
        && link.firstHop != link.peer
        && link.inboundHop != link.peer
        && link.inboundHop != link.firstHop;
  }

  private void use(int hop, Link link) {
    link.firstHop = hop;
    link.inboundHop = hop;
    link.heard(host.loop().nowMicros());
  }

  /** Pings the peers that are overdue. If several need a search, they take turns. */
  private void probe() {
    long now = host.loop().nowMicros();
    Link longestDue = null;
    for (Link link : links) {
      if (link.probeDueMicros > now) {
        alarm.ringBy(link.probeDueMicros);
      } else if (now - link.sentMicros > paced(SEARCH_FOR_MICROS) || !isPeer(link.peer)) {
        link.probeDueMicros = Micros.NEVER;
      } else if (link.unansweredProbes == 0) {
        ping(link, IntStream.of(link.firstHop));
      } else if (longestDue == null || link.probeDueMicros < longestDue.probeDueMicros) {
        longestDue = link;
      }
    }
    if (longestDue != null) {
      if (now >= nextSearchMicros) {
        nextSearchMicros = now + paced(SLACK_MICROS);
        int peer = longestDue.peer;
        ping(longestDue, IntStream.concat(IntStream.of(peer), proxies(peer)));
      }
      alarm.ringBy(nextSearchMicros);
    }
  }

  private void ping(Link link, IntStream firstHops) {
    firstHops.forEach(hop -> sendBy(hop, link.peer, Kind.PING));
    link.probeDueMicros = host.loop().nowMicros() + timeoutMicros(link);
    link.unansweredProbes++;
    alarm.ringBy(link.probeDueMicros);
  }

  /** It doubles with each probe that fails. */
  private long timeoutMicros(Link link) {
    long first = roundTripMicros(link.firstHop, link.peer) + paced(SLACK_MICROS);
    return Math.min(paced(MAX_BACKOFF_MICROS), first << Math.min(link.unansweredProbes, 4));
  }

  /**
   * The proxies with the shortest detours. Nodes that were heard lately come first, since they are
   * up and connected. If a whole region is silent, only a node of a third region can help: the
   * nodes of a region that is itself cut off must not have each other dial the rest of the cluster.
   */
  private IntStream proxies(int to) {
    Layout layout = host.layout();
    Cluster cluster = layout.cluster();
    int home = cluster.region(host.self());
    int[] region = layout.nodesIn(cluster.region(to));
    // Asked once for each node: the answer changes with time, and a sort's keys must not.
    BitSet direct = new BitSet();
    IntStream.of(layout.members()).filter(this::answersDirectly).forEach(direct::set);
    boolean regionSilent =
        cluster.region(to) != home
            && region.length > PROXIES
            && IntStream.of(region).noneMatch(direct::get);
    return IntStream.of(layout.members())
        .filter(node -> node != host.self() && node != to)
        .filter(node -> !regionSilent || (direct.get(node) && cluster.region(node) != home))
        .boxed()
        .sorted(
            Comparator.comparing((Integer node) -> !direct.get(node))
                .thenComparingLong(node -> roundTripMicros(node, to))
                .thenComparingInt(node -> Math.floorMod(node - host.self(), cluster.size())))
        .limit(PROXIES)
        .mapToInt(node -> node);
  }

  private boolean answersDirectly(int peer) {
    Link link = link(peer);
    return link.firstHop == peer
        && link.unansweredProbes == 0
        && host.loop().nowMicros() - link.heardMicros < paced(SEARCH_FOR_MICROS);
  }

  private void sendBy(int hop, int to, Kind kind) {
    sendBy(hop, to, Slices.of(kind.message(0)), 0);
  }

  private void sendBy(int hop, int to, Slices message, int payloadBytes) {
    if (isDirect(hop, to, message)) {
      transport.send(to, message, payloadBytes);
    } else {
      transport.send(hop, wrap(Kind.FORWARD, to, message, payloadBytes), payloadBytes);
    }
  }

  private static boolean isDirect(int hop, int to, Slices message) {
    return hop == to || message.sizeBytes() > MAX_MESSAGE_BYTES - HEADER_BYTES;
  }

  private static Slices wrap(Kind kind, int to, Slices message, int payloadBytes) {
    WireWriter head = kind.message(0).varint(to).varint(payloadBytes);
    return Slices.of(head.varint(message.sizeBytes())).add(message);
  }

  private long roundTripMicros(int hop, int to) {
    Cluster cluster = host.layout().cluster();
    return cluster.roundTripMicros(host.self(), hop)
        + (hop == to ? 0 : cluster.roundTripMicros(hop, to));
  }

  private boolean isPeer(int node) {
    return node != host.self() && host.layout().isMember(node);
  }

  private long paced(long micros) {
    return host.layout().settings().paced(micros);
  }

  private Link link(int peer) {
    while (links.size() <= peer) {
      links.add(new Link(links.size()));
    }
    return links.get(peer);
  }
}
