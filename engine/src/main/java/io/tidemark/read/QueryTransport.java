package io.tidemark.read;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Mirrors;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.MessageTrailer;
import io.tidemark.host.Network;
import io.tidemark.host.OpenQueries;
import io.tidemark.host.Timing;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Follow;
import io.tidemark.query.Push;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.query.QuerySender;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Carries queries to other nodes' owners, and theirs to this node's, and likewise follows to a
 * node's {@link Mirror}. Each goes with the name of the token that asked, so that owners can take
 * turns between tokens.
 *
 * <p>Lanes and feeds wait behind asks on a link, and while the owner reads those. So a token may
 * have only so many bytes of asks on their way to one node. Marks that follow them, and that the
 * owner sends back, tell how many have arrived.
 */
public final class QueryTransport implements QuerySender {
  /**
   * This node's owner. It always replies, soon after the wait at the latest, on the node's loop.
   */
  public interface Local {
    Cancellable ask(Query query, String token, long waitMicros, Consumer<Answer> reply);
  }

  private static final int ASK = 0;
  private static final int ANSWER = 1;
  private static final int CANCEL = 2;
  private static final int MARK = 3;
  private static final int MARK_SEEN = 4;
  private static final int FOLLOW = 5;
  private static final int PUSH = 6;

  /** One more ask of any size is sent while fewer bytes than this are on their way. */
  private static final long ON_THE_WAY_BYTES = 1 << 20;

  /** Stands in for a token's name in the queries that nodes make for themselves. */
  private static final String NODES = "";

  /** A larger ask or answer is not added to a link that is backed up. */
  private static final int LARGE_MESSAGE_BYTES = 16 << 10;

  /** An answer of this size is always sent, since a refusal would be no smaller. */
  private static final int TINY_ANSWER_BYTES = 256;

  /** What an owner holds for any open query, besides its names. */
  private static final int QUERY_BYTES = 512;

  /** However small the budget of memory, other nodes' queries may take this much. */
  private static final long MIN_SERVING_BYTES = 16 << 20;

  private static final int MAX_OPEN = 100_000;
  private static final long MAX_WAIT_MICROS = 60 * Micros.SECOND;

  /** After this, an ask that nobody has withdrawn is taken as lost. */
  private static final long LIFETIME_MICROS = 2 * MAX_WAIT_MICROS;

  /** An ask's answer is handled as a follow's last push. */
  private record Asked(long atMicros, Route route, boolean isFollow, Consumer<Push> reply) {}

  private record Served(String token, long bytes, Consumer<Push> reply, Cancellable asking) {}

  private record Origin(int node, long id) {}

  private record Route(int node, String token) {}

  /** The bytes of all asks that have taken one route. */
  private static final class Flow {
    long sentBytes;
    long markedBytes;
    long seenBytes;
    long markedAtMicros;
  }

  private static final Answer SHUTTING_DOWN =
      new Answer.Unavailable("This node is shutting down. Ask another.");

  private static final Answer OUT_OF_TOUCH =
      new Answer.Unavailable(
          "This node does not hear from most of the cluster, so it can't tell which window is the newest. Ask another.");

  private static final Answer LINK_FROM_OWNER_IS_BUSY =
      new Answer.Unavailable("The link from this owner is busy. Ask another.");

  private final Host host;
  private final IntPredicate isImpaired;
  private final Local local;
  private final Mirror mirror;
  private final Map<Long, Asked> asked = new LinkedHashMap<>();
  private final Map<Origin, Served> serving = new HashMap<>();
  private final OpenQueries askedCounts = new OpenQueries(MAX_OPEN);
  private final OpenQueries servingCounts = new OpenQueries(MAX_OPEN);
  private final Map<String, Long> servingBytesByToken = new HashMap<>();
  private final Map<Route, Flow> flows = new HashMap<>();
  private long servingBytes;
  private IntPredicate isAway = node -> false;
  private BooleanSupplier isOutOfTouch = () -> false;

  /** Starts anywhere, so that an answer meant for an earlier run of this node matches nothing. */
  private long nextId;

  private boolean shuttingDown;

  public QueryTransport(Host host, IntPredicate isImpaired, Local local) {
    this.host = host;
    this.isImpaired = isImpaired;
    this.local = local;
    this.nextId = host.random().nextLong();
    this.mirror = new Mirror(host, this::forToken);
  }

  /** Lets it pass over mirrors that are away, and send its own readers away while it is cut off. */
  public void heed(FailureDetector failureDetector) {
    isAway = failureDetector::isAway;
    isOutOfTouch = () -> failureDetector.inTouchMicros() == 0;
    mirror.refuseWhile(failureDetector.regions()::isCutOff);
  }

  /** A node that catches up is busy, and often cold, so readers do better through another. */
  public void mirrorNothingWhile(BooleanSupplier isCatchingUp) {
    mirror.sendReadersOnWhile(isCatchingUp);
  }

  @Override
  public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
    return ask(node, query, NODES, waitMicros, reply);
  }

  @Override
  public boolean isImpaired(int node) {
    return isImpaired.test(node);
  }

  @Override
  public boolean isReachable(int node) {
    return !isAway.test(node);
  }

  @Override
  public Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
    return follow(node, follow, NODES, pushes);
  }

  /** Asks for the clients of one token. */
  public QuerySender forToken(String token) {
    return new OfToken(this, token);
  }

  private record OfToken(QueryTransport transport, String token) implements QuerySender {
    @Override
    public Cancellable ask(int node, Query query, long waitMicros, Consumer<Answer> reply) {
      return transport.ask(node, query, token, waitMicros, reply);
    }

    @Override
    public Cancellable follow(int node, Follow follow, Consumer<Push> pushes) {
      return transport.follow(node, follow, token, pushes);
    }

    @Override
    public boolean isImpaired(int node) {
      return transport.isImpaired(node);
    }

    @Override
    public boolean isReachable(int node) {
      return transport.isReachable(node);
    }
  }

  private Cancellable follow(int node, Follow follow, String token, Consumer<Push> pushes) {
    Push invalid = ifInvalid(follow.query());
    if (invalid != null) {
      return host.loop().schedule(0, () -> pushes.accept(invalid));
    }
    return node == host.self()
        ? askMirror(node, follow, token, pushes)
        : send(new Route(node, token), FOLLOW, follow.query(), follow::writeTo, pushes);
  }

  private Cancellable ask(
      int node, Query query, String token, long waitMicros, Consumer<Answer> reply) {
    Push invalid = ifInvalid(query);
    if (invalid != null) {
      return replySoon(reply, invalid.answer());
    } else if (node == host.self()) {
      return askOwner(query, token, waitMicros, reply);
    }
    return send(
        new Route(node, token),
        ASK,
        query,
        out -> QueryCodec.write(out.varint(waitMicros), query),
        push -> reply.accept(push.answer()));
  }

  /** Every query passes here first, whether it comes from this node's clients or from a peer. */
  private @Nullable Push ifInvalid(Query query) {
    String fault = query.fault(host.layout());
    long position = query instanceof Query.Chained chained ? chained.position() : 0;
    return fault == null ? null : new Push(Push.Kind.LAST, position, new Answer.Invalid(fault));
  }

  private Cancellable send(
      Route route, int type, Query query, UnaryOperator<WireWriter> body, Consumer<Push> reply) {
    int node = route.node();
    forgetLostAsks();
    if (linkIsBusy(node, QueryCodec.nameBytes(query))) {
      return refuseSoon(
          reply, new Answer.Unavailable("The link to that owner is busy. Ask another."));
    }
    Flow flow = flows.computeIfAbsent(route, first -> new Flow());
    if (flow.sentBytes - flow.seenBytes >= ON_THE_WAY_BYTES) {
      if (host.loop().nowMicros() - flow.markedAtMicros >= Timing.HEARTBEAT_MICROS) {
        // The last one may have been lost.
        mark(route, flow);
      }
      return refuseSoon(
          reply,
          new Answer.Unavailable(
              "That owner has not yet read this token's earlier asks. Ask another."));
    }
    if (!askedCounts.tryOpen(route.token())) {
      return refuseSoon(reply, tooBusy());
    }
    long id = nextId++;
    asked.put(id, new Asked(host.loop().nowMicros(), route, type == FOLLOW, reply));
    WireWriter ask = body.apply(message(type, id, 64).string(route.token()));
    flow.sentBytes += ask.size();
    host.network().send(node, ask);
    if (flow.sentBytes - flow.markedBytes >= ON_THE_WAY_BYTES / 4) {
      mark(route, flow);
    }
    return () -> {
      if (forget(id) != null) {
        host.network().send(node, message(CANCEL, id, 16));
      }
    };
  }

  private void mark(Route route, Flow flow) {
    flow.markedBytes = flow.sentBytes;
    flow.markedAtMicros = host.loop().nowMicros();
    host.network().send(route.node(), message(MARK, flow.sentBytes, 64).string(route.token()));
  }

  /** Takes a message of {@link MessageTopic#QUERY}, read up to and including its topic. */
  public void receive(int from, WireReader in) {
    int type = in.below(PUSH + 1);
    long id = in.int64();
    switch (type) {
      case ASK -> serveAsk(new Origin(from, id), in.string(), in.varint(), QueryCodec.read(in));
      case FOLLOW -> serveFollow(new Origin(from, id), in.string(), Follow.read(in));
      case ANSWER, PUSH -> {
        // Looked up first, so that the loser of a race is not even decoded.
        Asked ask = asked.get(id);
        if (ask != null) {
          Push push = type == PUSH ? Push.read(in) : asPush(AnswerCodec.read(in));
          if (push.isLast()) {
            forget(id);
          }
          ask.reply().accept(push);
        }
      }
      case MARK -> host.network().send(from, message(MARK_SEEN, id, 64).string(in.string()));
      case MARK_SEEN -> {
        Flow flow = flows.get(new Route(from, in.string()));
        // A higher one was sent by an earlier run of this node.
        if (flow != null && id <= flow.markedBytes) {
          flow.seenBytes = Math.max(flow.seenBytes, id);
        }
      }
      default -> stopServing(new Origin(from, id)).cancel();
    }
  }

  /** A follow that the peer has forgotten would otherwise be taken for a quiet one. */
  public void connectionLost(int peer) {
    Push lost = Push.refusal(new Answer.Unavailable("The connection to that node broke."));
    for (Map.Entry<Long, Asked> entry : List.copyOf(asked.entrySet())) {
      Asked ask = entry.getValue();
      if (ask.isFollow() && ask.route().node() == peer && forget(entry.getKey()) != null) {
        ask.reply().accept(lost);
      }
    }
  }

  private @Nullable Asked forget(long id) {
    Asked forgotten = asked.remove(id);
    if (forgotten != null) {
      askedCounts.close(forgotten.route().token());
    }
    return forgotten;
  }

  private Cancellable stopServing(Origin origin) {
    Served served = serving.remove(origin);
    if (served == null) {
      return Cancellable.NOTHING;
    }
    servingCounts.close(served.token());
    charge(served.token(), -served.bytes());
    return served.asking();
  }

  /**
   * Sends other nodes' readers away, so that they ask another owner before this one falls silent.
   */
  public void shutDown() {
    shuttingDown = true;
    for (Served served : List.copyOf(serving.values())) {
      served.reply().accept(Push.refusal(SHUTTING_DOWN));
    }
  }

  private void serveAsk(Origin origin, String token, long waitMicros, Query query) {
    serve(
        origin,
        token,
        query,
        push -> answer(origin, query, ANSWER, push),
        reply -> askOwner(query, token, waitMicros, answer -> reply.accept(asPush(answer))));
  }

  private void serveFollow(Origin origin, String token, Follow follow) {
    Consumer<Push> send =
        push -> {
          answer(origin, follow.query(), PUSH, push);
          if (isUrgent(origin.node(), follow, push)) {
            host.network().expedite(origin.node());
          }
        };
    serve(
        origin,
        token,
        follow.query(),
        send,
        reply -> askMirror(origin.node(), follow, token, reply));
  }

  /** The newest window is, unless it goes far and this owner only stands by for a sooner one. */
  private boolean isUrgent(int reader, Follow follow, Push push) {
    Layout layout = host.layout();
    int region = layout.cluster().region(reader);
    return push.isOneWindow(layout.settings())
        && (!mirror.isInOtherRegion(reader)
            || Mirrors.ownersBefore(layout, region, follow.query().partition(), host.self()) == 0);
  }

  private void serve(
      Origin origin,
      String token,
      Query query,
      Consumer<Push> reply,
      Function<Consumer<Push>, Cancellable> begin) {
    if (serving.containsKey(origin)) {
      return;
    }
    Push invalid = ifInvalid(query);
    if (invalid != null) {
      reply.accept(invalid);
      return;
    }
    long bytes = QUERY_BYTES + QueryCodec.nameBytes(query);
    if (!hasRoom(token, bytes)) {
      reply.accept(
          Push.refusal(
              new Answer.Unavailable(
                  "This owner has no memory left for this token's open queries. Ask another.")));
      return;
    }
    if (!servingCounts.tryOpen(token)) {
      reply.accept(Push.refusal(tooBusy()));
      return;
    }
    charge(token, bytes);
    serving.put(origin, new Served(token, bytes, reply, Cancellable.NOTHING));
    Cancellable asking = begin.apply(reply);
    // Replaced rather than put, because the owner may have replied already.
    serving.replace(origin, new Served(token, bytes, reply, asking));
  }

  /**
   * Each node charges its own clients, but all nodes may ask one owner. A token may hold three
   * quarters of what the others leave, so none can shut out the next.
   */
  private boolean hasRoom(String token, long bytes) {
    long limitBytes =
        Math.max(MIN_SERVING_BYTES, host.memory().ceilingBytes(MemoryBudget.Use.STATE) / 8);
    long heldBytes = servingBytesByToken.getOrDefault(token, 0L);
    return heldBytes + bytes <= (limitBytes - servingBytes + heldBytes) / 4 * 3;
  }

  private void charge(String token, long bytes) {
    servingBytes += bytes;
    servingBytesByToken.merge(token, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }

  /** A full link drops messages, and lanes and feeds share it. Small ones may add a half more. */
  private boolean linkIsBusy(int node, long bytes) {
    long limitBytes = host.busyLinkBytes();
    return host.network().backlogBytes(node)
        > (bytes > LARGE_MESSAGE_BYTES ? limitBytes : limitBytes + limitBytes / 2);
  }

  private Cancellable askMirror(int reader, Follow follow, String token, Consumer<Push> pushes) {
    return shuttingDown
        ? refuseSoon(pushes, SHUTTING_DOWN)
        : mirror.serve(reader, follow, token, pushes);
  }

  private Cancellable askOwner(Query query, String token, long waitMicros, Consumer<Answer> reply) {
    if (shuttingDown) {
      return replySoon(reply, SHUTTING_DOWN);
    } else if (query.asksForNewest() && isOutOfTouch.getAsBoolean()) {
      return replySoon(reply, OUT_OF_TOUCH);
    }
    return local.ask(query, token, Math.max(0, Math.min(waitMicros, MAX_WAIT_MICROS)), reply);
  }

  private void answer(Origin origin, Query query, int type, Push push) {
    int capacity = AnswerCodec.capacityFor(push.answer());
    if (capacity > TINY_ANSWER_BYTES && linkIsBusy(origin.node(), capacity)) {
      answer(origin, query, type, Push.refusal(LINK_FROM_OWNER_IS_BUSY));
      return;
    }
    WireWriter out = message(type, origin.id(), capacity);
    int header = out.size();
    int size = (type == PUSH ? push.writeTo(out) : AnswerCodec.write(out, push.answer())).size();
    if (size > Network.MAX_MESSAGE_BYTES - MessageTrailer.BYTES) {
      String why =
          "The answer has %d bytes; the limit is %d. Ask for fewer keys."
              .formatted(size, Network.MAX_MESSAGE_BYTES);
      Answer instead =
          query instanceof Query.Window all
              ? new Answer.Large(all.window())
              : new Answer.Invalid(why);
      answer(origin, query, type, push.failed(instead));
      return;
    }
    if (push.isLast()) {
      stopServing(origin).cancel();
    }
    if (mirror.isInOtherRegion(origin.node())) {
      host.counters().add(Counter.CROSS_REGION_RESULT_BYTES_SENT, size);
    }
    host.network().send(origin.node(), out.toBytes(), size - header);
  }

  private static Push asPush(Answer answer) {
    return new Push(Push.Kind.LAST, 0, answer);
  }

  private Cancellable refuseSoon(Consumer<Push> reply, Answer why) {
    return replySoon(answer -> reply.accept(Push.refusal(answer)), why);
  }

  private void forgetLostAsks() {
    while (!asked.isEmpty()) {
      Map.Entry<Long, Asked> oldest = asked.entrySet().iterator().next();
      if (oldest.getValue().atMicros() >= host.loop().nowMicros() - LIFETIME_MICROS) {
        return;
      }
      forget(oldest.getKey());
    }
  }

  private Cancellable replySoon(Consumer<Answer> reply, Answer answer) {
    return host.loop().schedule(0, () -> reply.accept(answer));
  }

  private static Answer tooBusy() {
    return new Answer.Unavailable(
        "This node has " + MAX_OPEN + " open queries, its limit. Try another.");
  }

  private static WireWriter message(int type, long id, int capacity) {
    return MessageTopic.QUERY.message(capacity).int8(type).int64(id);
  }
}
