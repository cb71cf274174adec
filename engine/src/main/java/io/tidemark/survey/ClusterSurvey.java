package io.tidemark.survey;

import io.tidemark.clock.ClockReadingCodec;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node how it is, for the web page, for operators and to finish changes to the members.
 * A survey of all goes by way of two nodes in each row, over connections that feeds keep open
 * anyway. Nodes that are in no row yet, and those that have not been heard of that way, are asked
 * directly.
 */
public final class ClusterSurvey {
  private static final int ASK_ROW = 0;
  private static final int ASK_NODE = 1;
  private static final int ANSWER = 2;
  private static final long ASK_DIRECTLY_AFTER_MICROS = 2 * Timing.ROUND_TRIP_MICROS;
  private static final long CLUSTER_WAIT_MICROS = 4 * Timing.ROUND_TRIP_MICROS;

  /** Answers so far. Until they are sent on, their clocks are relative to this node's loop time. */
  private record Poll(
      long askedAtMicros,
      int expected,
      Map<Integer, PeerStatus> seen,
      Consumer<Collection<PeerStatus>> done) {}

  private final Host host;
  private final Supplier<PeerStatus> self;
  private final LongSupplier estimateMicros;
  private final BooleanSupplier hasCluster;
  private final Map<Long, Poll> polls = new HashMap<>();

  /**
   * {@code self} gives this node's clock as it reads, not relative to anything. {@code
   * estimateMicros} gives its best idea of the true time.
   */
  public ClusterSurvey(
      Host host,
      Supplier<PeerStatus> self,
      LongSupplier estimateMicros,
      BooleanSupplier hasCluster) {
    this.host = host;
    this.hasCluster = hasCluster;
    this.self = self;
    this.estimateMicros = estimateMicros;
  }

  public void all(Consumer<List<PeerStatus>> done) {
    Predicate<PeerStatus> counts = whoCounts();
    allThatRun(seen -> done.accept(seen.stream().filter(counts).toList()));
  }

  /** Nodes that belong to no cluster answer each other, but nothing may be decided by that. */
  private Predicate<PeerStatus> whoCounts() {
    return hasCluster.getAsBoolean() ? any -> true : one -> one.node() == host.self();
  }

  /** For operators, who also want to know which nodes wait for a cluster to be founded. */
  public void allThatRun(Consumer<List<PeerStatus>> done) {
    Layout layout = host.layout();
    int column = layout.columnOf(host.self());
    int[] contacts =
        IntStream.range(0, layout.rows())
            .mapToObj(layout::row)
            .filter(row -> row.length > 0)
            .flatMapToInt(
                row -> IntStream.of(row[column % row.length], row[(column + 1) % row.length]))
            .distinct()
            .toArray();
    long id =
        poll(
            ASK_ROW,
            contacts,
            layout.members().length,
            CLUSTER_WAIT_MICROS,
            seen -> done.accept(relativeToBelief(seen)));
    askDirectly(id, layout.nodes(MemberState.JOINING));
    host.loop().schedule(ASK_DIRECTLY_AFTER_MICROS, () -> askDirectly(id, layout.members()));
  }

  /** Asks just those nodes, directly. It calls back when all have answered, or after the wait. */
  public void ask(int[] nodes, long waitMicros, Consumer<Collection<PeerStatus>> done) {
    Predicate<PeerStatus> counts = whoCounts();
    askEach(nodes, waitMicros, seen -> done.accept(seen.stream().filter(counts).toList()));
  }

  private void askEach(int[] nodes, long waitMicros, Consumer<Collection<PeerStatus>> done) {
    poll(ASK_NODE, nodes, nodes.length, waitMicros, done);
  }

  /** If most clocks are wrong, the median of all would make the right ones look wrong. */
  private List<PeerStatus> relativeToBelief(Collection<PeerStatus> seen) {
    long ours = estimateMicros.getAsLong();
    long fallback =
        ours == Micros.BEGINNING ? medianMicros(seen).orElse(0) : ours - host.loop().nowMicros();
    long believed =
        medianMicros(seen.stream().filter(PeerStatus::clockTrusted).toList()).orElse(fallback);
    return seen.stream().map(one -> shifted(one, -believed)).toList();
  }

  private static OptionalLong medianMicros(Collection<PeerStatus> seen) {
    long[] midpoints =
        seen.stream()
            .map(one -> one.clockTrusted() ? one.narrowed() : one.clock())
            .filter(Objects::nonNull)
            .mapToLong(Stamp::midpoint)
            .sorted()
            .toArray();
    return midpoints.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(midpoints[midpoints.length / 2]);
  }

  /** A poll of its own, so that the answers' journeys are timed from this question. */
  private void askDirectly(long mainId, int[] nodes) {
    Poll main = polls.get(mainId);
    int[] unseen =
        IntStream.of(nodes)
            .filter(node -> main != null && !main.seen().containsKey(node))
            .toArray();
    if (unseen.length > 0) {
      long waitMicros = CLUSTER_WAIT_MICROS - ASK_DIRECTLY_AFTER_MICROS - Micros.MILLI;
      askEach(unseen, waitMicros, seen -> record(mainId, seen));
    }
  }

  private void record(long id, Collection<PeerStatus> peerStatuses) {
    Poll poll = polls.get(id);
    if (poll != null) {
      // The sender may know of a node that has joined, or not know of one that has left.
      peerStatuses.stream()
          .filter(one -> host.layout().isMember(one.node()))
          .forEach(one -> poll.seen().putIfAbsent(one.node(), one));
      if (poll.seen().size() >= poll.expected()) {
        finish(id);
      }
    }
  }

  public void receive(int from, WireReader in) {
    int type = in.below(ANSWER + 1);
    long id = in.int64();
    long now = host.loop().nowMicros();
    if (type == ASK_NODE) {
      PeerStatus own = self.get();
      answer(from, id, now, List.of(shifted(own, -host.loop().nowMicros())));
    } else if (type == ASK_ROW) {
      int own = host.layout().rowOf(host.self());
      int[] row = own < 0 ? new int[] {host.self()} : host.layout().row(own);
      askEach(row, Timing.ROUND_TRIP_MICROS, seen -> answer(from, id, now, seen));
    } else if (polls.containsKey(id)) {
      Poll poll = polls.get(id);
      long bothWaysMicros = now - poll.askedAtMicros() - in.varint();
      List<PeerStatus> seen = in.list(ClusterSurvey::read);
      long answeredAt = now - wayBackMicros(from, bothWaysMicros, seen);
      record(id, seen.stream().map(one -> shifted(one, -answeredAt)).toList());
    }
  }

  /**
   * Only the distance is the same both ways. Any further time may have gone by on either, as when
   * the question waited for a connection's handshakes. The clocks must then tell on which.
   */
  private long wayBackMicros(int from, long bothWaysMicros, List<PeerStatus> answer) {
    long ours = estimateMicros.getAsLong();
    OptionalLong theirs = medianMicros(answer);
    if (ours == Micros.BEGINNING || theirs.isEmpty()) {
      return bothWaysMicros / 2;
    }
    long distance = host.layout().cluster().roundTripMicros(host.self(), from);
    long least = Math.min(distance, bothWaysMicros) / 2;
    return Math.max(least, Math.min(bothWaysMicros - least, ours - theirs.getAsLong()));
  }

  private static PeerStatus read(WireReader in) {
    return new PeerStatus(
        in.natural(),
        in.varint(),
        ClockReadingCodec.read(in),
        ClockReadingCodec.read(in),
        in.varint(),
        in.varint(),
        ReplicaStatus.read(in),
        in.list(WireReader::natural));
  }

  private long poll(
      int type, int[] nodes, int expected, long waitMicros, Consumer<Collection<PeerStatus>> done) {
    long id = host.random().nextLong();
    polls.put(id, new Poll(host.loop().nowMicros(), expected, new TreeMap<>(), done));
    for (int node : nodes) {
      host.network().send(node, MessageTopic.SURVEY.message().varint(type).int64(id));
    }
    host.loop().schedule(waitMicros, () -> finish(id));
    return id;
  }

  private void finish(long id) {
    Poll poll = polls.remove(id);
    if (poll != null) {
      poll.done().accept(poll.seen().values());
    }
  }

  /** Sends the clocks as they read now, and how long the question was held, to time the journey. */
  private void answer(int to, long id, long askedAtMicros, Collection<PeerStatus> seen) {
    long now = host.loop().nowMicros();
    WireWriter out = MessageTopic.SURVEY.message().varint(ANSWER).int64(id);
    out.varint(now - askedAtMicros).list(seen, (list, one) -> write(shifted(one, now), list));
    host.network().send(to, out);
  }

  private static void write(PeerStatus one, WireWriter out) {
    ClockReadingCodec.write(out.varint(one.node()).varint(one.uptimeMicros()), one.clock());
    ClockReadingCodec.write(out, one.narrowed()).varint(one.saved()).varint(one.refused());
    one.copies().writeTo(out).list(one.gone(), (list, node) -> list.varint(node));
  }

  private static @Nullable Stamp shifted(@Nullable Stamp clock, long byMicros) {
    return clock == null ? null : new Stamp(clock.earliest() + byMicros, clock.latest() + byMicros);
  }

  private static PeerStatus shifted(PeerStatus one, long byMicros) {
    return new PeerStatus(
        one.node(),
        one.uptimeMicros(),
        shifted(one.clock(), byMicros),
        shifted(one.narrowed(), byMicros),
        one.saved(),
        one.refused(),
        one.copies(),
        one.gone());
  }
}
