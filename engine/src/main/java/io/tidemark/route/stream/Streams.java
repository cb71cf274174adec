package io.tidemark.route.stream;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * All of a node's streams, in both directions: their messages, and the one timer that minds them.
 */
public final class Streams {
  static final int FOLLOW = 0;
  static final int FEED = 1;
  static final int CREDIT = 2;
  static final int CLOSE = 3;
  static final int GONE = 4;
  static final int CLOSING = 5;
  static final int KEEP_ALIVE = 6;

  static final long REVIEW_PERIOD = 50 * Micros.MILLI;

  /** Well within the time after which the transport closes a connection that carries nothing. */
  private static final long KEEP_ALIVE_PERIOD_MICROS = 3 * Micros.SECOND;

  /**
   * How many messages may be on the way to one node, on all its streams together. A message costs
   * the network about as much whether it has events or not, so credit in bytes is not enough.
   */
  private static final int WINDOW_MESSAGES = 2048;

  /** A stream gets new credit when it has used half, so fewer would mean credit for each. */
  private static final int LEAST_WINDOW_MESSAGES = 4;

  /** What a node does when it is asked for a stream. */
  public interface Server {
    /** Returns what will fill the outlet, or null if this node can't serve it now. */
    Outlet.Filler serve(Follow request, Outlet outlet);
  }

  private final Host host;
  private final LongSupplier ownDelayMicros;
  private final Server server;
  private final Long2ObjectMap<Inlet> inlets = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Outlet> outlets = new Long2ObjectOpenHashMap<>();
  private final Set<Follower> followers = new LinkedHashSet<>();
  private final Contact contact;
  private long reviewedAt;
  private long heardAt;
  private boolean skipped;
  private boolean shuttingDown;

  public Streams(Host host, LongSupplier ownDelayMicros, Server server) {
    this.ownDelayMicros = ownDelayMicros;
    this.host = host;
    this.server = server;
    contact = new Contact(host);
    reviewedAt = host.loop().now();
    host.loop().every(REVIEW_PERIOD, this::review);
    host.loop().every(KEEP_ALIVE_PERIOD_MICROS, this::keepStandInsConnected);
  }

  /** Follows a source, with at most {@code windowBytes} on the way from each of its servers. */
  public Follower follow(Follower.Listener listener, Supplier<int[]> servers, long windowBytes) {
    Follower follower = new Follower(host, this, listener, servers, windowBytes);
    followers.add(follower);
    return follower;
  }

  public void receive(int from, Reader in) {
    heardAt = from == host.self() ? heardAt : host.loop().now();
    int type = in.below(KEEP_ALIVE + 1);
    if (type == KEEP_ALIVE) {
      return;
    }
    long stream = in.int64();
    if (type == FEED || type == GONE || type == CLOSING) {
      Inlet inlet = inlets.get(stream);
      if (inlet == null || inlet.server() != from) {
        return;
      }
      if (type == FEED) {
        inlet.receive(in);
      } else if (type == GONE) {
        inlet.lost();
      } else {
        inlet.closing();
      }
      return;
    }
    Outlet outlet = outlets.get(stream);
    if (outlet == null && type == FOLLOW) {
      open(from, stream, Follow.read(in, host.layout()), Credit.read(in), in.varint());
    } else if (outlet == null && type == CREDIT) {
      host.network().send(from, message(GONE, stream));
    } else if (outlet != null && type == CREDIT) {
      outlet.take(Credit.read(in), in.varint());
    } else if (outlet != null && type == CLOSE) {
      outlets.remove(stream).close();
    }
  }

  /**
   * Tells every follower, present and future, that this node will soon stop. Their streams go on
   * until it does, so they can open others without a gap.
   */
  public void announceShutdown() {
    shuttingDown = true;
    outlets.values().forEach(Outlet::announceClosing);
  }

  /** Notes a message of any topic, as a sign that this node is not cut off. */
  public void heardFrom(int node) {
    contact.heard(node);
  }

  /** Whether this node hears no other region, or has only just begun to hear one again. */
  public boolean isCutOff() {
    return contact.isCutOff();
  }

  /** One stream's share of the messages that may be on the way to this node. */
  int windowMessages() {
    return Math.max(LEAST_WINDOW_MESSAGES, WINDOW_MESSAGES / Math.max(1, inlets.size()));
  }

  /**
   * How long messages queue at this node's own end of the network, if that alone makes every stream
   * late, and otherwise 0. A stream's own limits already allow for shorter delays.
   */
  long ownDelayMicros() {
    long micros = ownDelayMicros.getAsLong();
    return micros > Follower.PATIENCE ? micros : 0;
  }

  boolean mayAsk(int standIn) {
    return contact.mayAsk(standIn);
  }

  public void connectionLost(int peer) {
    inlets.values().stream()
        .filter(inlet -> inlet.server() == peer)
        .toList()
        .forEach(Inlet::suspect);
  }

  /** Whether no other node has been heard on any stream for a while. */
  public boolean isDeaf() {
    return host.layout().cluster().size() > 1 && host.loop().now() - heardAt > Follower.PATIENCE;
  }

  private void open(int from, long stream, Follow request, Credit credit, long allowedMessages) {
    Outlet outlet = new Outlet(host, from, stream, credit, allowedMessages);
    Outlet.Filler filler = server.serve(request, outlet);
    if (filler != null) {
      outlet.fillBy(filler);
      outlets.put(stream, outlet);
    }
    if (shuttingDown) {
      outlet.announceClosing();
    }
  }

  private void review() {
    long now = host.loop().now();
    // If this node was the one that stood still, what waits in its sockets gets a turn first.
    skipped = !skipped && now - reviewedAt > 2 * REVIEW_PERIOD;
    reviewedAt = now;
    for (Follower follower : followers) {
      if (!skipped) {
        follower.review(now);
      }
      follower.grant();
    }
    if (!skipped) {
      closeAbandoned(now);
    }
  }

  /**
   * A new connection costs two or three round trips before its first message. So the server that
   * each follower would turn to next is kept connected, if it is far away and not yet in use.
   */
  private void keepStandInsConnected() {
    Set<Integer> inUse = inlets.values().stream().map(Inlet::server).collect(Collectors.toSet());
    followers.stream()
        .flatMapToInt(follower -> follower.nextStandIn().stream())
        .filter(node -> contact.isAbroad(node) && contact.mayAsk(node) && !inUse.contains(node))
        .distinct()
        .forEach(node -> host.network().send(node, Topic.ROUTE.message().varint(KEEP_ALIVE)));
  }

  private void closeAbandoned(long now) {
    List<Outlet> abandoned = new ArrayList<>();
    outlets.values().removeIf(outlet -> outlet.isAbandoned(now) && abandoned.add(outlet));
    abandoned.forEach(Outlet::close);
  }

  static Writer message(int type, long stream) {
    return Topic.ROUTE.message().varint(type).int64(stream);
  }

  void add(Inlet inlet) {
    inlets.put(inlet.stream(), inlet);
  }

  void remove(Inlet inlet) {
    inlets.remove(inlet.stream());
  }

  void forget(Follower follower) {
    followers.remove(follower);
  }
}
