package io.tidemark.node;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.membership.LostHistory;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finishes the changes that operators begin. It activates a joining node once its lane runs, and
 * retires a leaving node once its lane is closed and no copy depends on it any more. It also passes
 * on the {@link LostHistory}.
 *
 * <p>To save messages, only the first active node that is up asks the others how far they are, and
 * a few more join in if that takes long, since it may not get every answer. It is not in charge: if
 * two do so at once, the change log rejects the second proposal.
 */
final class MemberChangeDriver {

  /** Each activation makes feeds follow new rows, so joiners that are ready wait for the rest. */
  private static final int ROUNDS_TO_WAIT_FOR_JOINERS = 3;

  private static final int ROUNDS_BEFORE_ANOTHER_ASKS = 4;
  private static final int MAX_ASKERS = 5;

  private static final int ASK = 0;
  private static final int ANSWER = 1;
  private static final int LOST_HISTORY = 2;

  private record PeerReport(boolean ownLaneRuns, boolean whole) {}

  private final Host host;
  private final FailureDetector failureDetector;
  private final FencedLanes lanes;
  private final LostHistory lostHistory;
  private final BooleanSupplier whole;
  private final BiConsumer<MemberChange, Consumer<ChangeOutcome>> proposer;
  private final Map<Integer, PeerReport> reports = new HashMap<>();
  private final Map<Integer, Long> closedReach = new HashMap<>();
  private long round;
  private int askedAtVersion;
  private int joinersRunning;
  private int roundsWithoutNewJoiner;
  private boolean proposing;
  private long roundsUnfinished;

  /** {@code whole} is whether this node has all that the newest layout gives it. */
  MemberChangeDriver(
      Host host,
      FailureDetector failureDetector,
      FencedLanes lanes,
      LostHistory lostHistory,
      BooleanSupplier whole,
      BiConsumer<MemberChange, Consumer<ChangeOutcome>> proposer) {
    this.host = host;
    this.failureDetector = failureDetector;
    this.lanes = lanes;
    this.lostHistory = lostHistory;
    this.whole = whole;
    this.proposer = proposer;
    host.loop().every(host.layout().settings().paced(Timing.REFRESH_MICROS), this::step);
  }

  void receive(int from, WireReader in) {
    int type = in.below(LOST_HISTORY + 1);
    long itsRound = in.int64();
    if (type == ASK) {
      answer(from, itsRound);
    } else if (type == LOST_HISTORY) {
      lostHistory.addAll(LostHistory.read(in));
    } else if (itsRound == round && in.natural() == askedAtVersion) {
      reports.put(from, new PeerReport(in.bool(), in.bool()));
      for (int left = in.count(); left > 0; left--) {
        closedReach.put(in.natural(), in.int64());
      }
    }
  }

  private void answer(int to, long itsRound) {
    Layout layout = host.layout();
    Lane own = lanes.get(host.self());
    List<Lane> closed =
        lanes.all().stream()
            .filter(lane -> layout.state(lane.id()) == MemberState.LEAVING)
            .filter(lane -> lane.newest().frontier() == Micros.NEVER)
            .toList();
    WireWriter out = message(ANSWER, itsRound).varint(layout.version());
    out.bool(own != null && own.leads() && own.newest().frontier() > Micros.BEGINNING);
    out.bool(whole.getAsBoolean());
    out.list(closed, (list, lane) -> list.varint(lane.id()).int64(lane.newest().reachMicros()));
    host.network().send(to, out);
  }

  private void step() {
    Layout layout = host.layout();
    int[] joining = layout.nodes(MemberState.JOINING);
    int[] leaving = layout.nodes(MemberState.LEAVING);
    roundsUnfinished = joining.length + leaving.length > 0 ? roundsUnfinished + 1 : 0;
    if (roundsUnfinished > 0 && isAmongFirstUp(layout) && !proposing) {
      if (askedAtVersion == layout.version()) {
        activate(joining);
        retire(layout, leaving);
      }
      round = host.random().nextLong();
      askedAtVersion = layout.version();
      for (int node : leaving.length > 0 ? layout.members() : joining) {
        host.network().send(node, message(ASK, round));
      }
    }
    reports.clear();
    closedReach.clear();
    spreadLostHistory(layout);
  }

  /** Tells one other node in each round, so that new and emptied nodes learn of it too. */
  private void spreadLostHistory(Layout layout) {
    if (!lostHistory.isEmpty()) {
      int[] members = layout.members();
      int node = members[host.random().nextInt(members.length)];
      host.network().send(node, lostHistory.writeTo(message(LOST_HISTORY, 0)));
    }
  }

  private boolean isAmongFirstUp(Layout layout) {
    return IntStream.of(layout.nodes(MemberState.ACTIVE))
        .filter(failureDetector::isAvailable)
        .limit(Math.min(MAX_ASKERS, 1 + roundsUnfinished / ROUNDS_BEFORE_ANOTHER_ASKS))
        .anyMatch(node -> node == host.self());
  }

  private void activate(int[] joining) {
    List<Integer> running =
        IntStream.of(joining)
            .filter(node -> reports.containsKey(node) && reports.get(node).ownLaneRuns())
            .boxed()
            .toList();
    roundsWithoutNewJoiner = running.size() > joinersRunning ? 0 : roundsWithoutNewJoiner + 1;
    joinersRunning = running.size();
    if (!running.isEmpty()
        && (running.size() == joining.length
            || roundsWithoutNewJoiner >= ROUNDS_TO_WAIT_FOR_JOINERS)) {
      propose(new MemberChange.Activate(running));
    }
  }

  /**
   * Every active node that is up must be whole. So that a node which is down does not block a
   * removal for ever, it is enough that most copies of each lane and partition are on those.
   */
  private void retire(Layout layout, int[] leaving) {
    IntPredicate isWhole = node -> reports.containsKey(node) && reports.get(node).whole();
    boolean safe =
        IntStream.of(layout.nodes(MemberState.ACTIVE))
                .allMatch(node -> isWhole.test(node) || failureDetector.isAway(node))
            && IntStream.range(0, layout.cluster().size())
                .filter(lane -> layout.countedFrom(lane) != Micros.NEVER)
                .allMatch(lane -> isMajority(layout.holders(lane), isWhole))
            && IntStream.range(0, layout.partitions())
                .allMatch(partition -> isMajority(layout.owners(partition), isWhole));
    List<MemberChange.ClosedLane> closed =
        IntStream.of(leaving)
            .filter(closedReach::containsKey)
            .mapToObj(
                lane -> new MemberChange.ClosedLane(lane, requireNonNull(closedReach.get(lane))))
            .toList();
    if (safe && !closed.isEmpty()) {
      propose(new MemberChange.Retire(closed));
    }
  }

  private static boolean isMajority(int[] nodes, IntPredicate test) {
    return 2 * IntStream.of(nodes).filter(test).count() > nodes.length;
  }

  private void propose(MemberChange change) {
    proposing = true;
    proposer.accept(change, outcome -> proposing = false);
  }

  private WireWriter message(int type, long round) {
    return MessageTopic.MEMBER_STEPS.message().varint(type).int64(round);
  }
}
