package io.tidemark.lane.fenced;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.host.Timing;
import io.tidemark.lane.fenced.MembershipPolls.Poll;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What a node knows of the membership of every lane, those that it does not hold included.
 *
 * <p>A node that is restored from a backup believes an old configuration, and asks that
 * configuration's voters whether it is still the newest. They may have left the lane long ago, and
 * lost their own disks since. So after each start a node learns every lane's membership again, from
 * a quorum of that lane's voters, and saves it. It is not whole before that.
 *
 * <p>In the same exchange it fences off the node's earlier processes. One that was replaced while
 * it was a learner could otherwise become a voter later, with a disk that the cluster has written
 * off.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged membership is the same object.
final class LaneDirectory {
  private static final StateFile<SortedMap<Integer, LaneMembership>> FILE =
      new StateFile<>(
          "members/lanes", Format.LANES_FILE, LaneDirectory::read, LaneDirectory::write);

  /** So many lanes are asked about in each period, until {@link #LANES_AT_FULL_PACE} are learnt. */
  private static final int LANES_PER_PERIOD = 16;

  /**
   * Each lane costs about one connection, which stays open for some seconds. So a large cluster's
   * other lanes are asked about more slowly, or a start would connect to nearly all nodes at once.
   */
  private static final int LANES_AT_FULL_PACE = 48;

  private static final int LATER_LANES_PER_PERIOD = 4;

  private final Host host;
  private final MembershipPolls polls;
  private final Availability available;
  private final FencedLanes lanes;
  private final StateSaver<SortedMap<Integer, LaneMembership>> saver;
  private final Map<Integer, Poll> pollsByLane = new HashMap<>();
  private final SortedMap<Integer, LaneMembership> known;
  private final BitSet learnt = new BitSet();
  private final boolean wasDamaged;
  private boolean unsaved;
  private int nextLane;

  /** Reads the disk. A file that is missing or damaged counts as empty. */
  LaneDirectory(Host host, MembershipPolls polls, Availability available, FencedLanes lanes)
      throws IOException {
    this.host = host;
    this.polls = polls;
    this.available = available;
    this.lanes = lanes;
    saver = new StateSaver<>(host, FILE);
    var saved = FILE.read(host.disk());
    wasDamaged = saved.isEmpty() && host.disk().exists(FILE.path());
    known = saved.orElseGet(TreeMap::new);
    nextLane = host.self();
    host.loop().every(Timing.ROUND_TRIP_MICROS + Timing.TICK_MICROS, this::askAboutNextLanes);
  }

  LaneMembership get(int lane) {
    return known.getOrDefault(lane, LaneMembership.NONE);
  }

  /** The lanes that it knows this node to vote in. */
  IntStream lanesWithThisVoter() {
    return known.keySet().stream()
        .mapToInt(lane -> lane)
        .filter(lane -> get(lane).configuration().hasVoter(host.self()));
  }

  /**
   * The lanes that it has not learnt since the node started. A joining node's lane is asked about,
   * but counts only once it is known to have run, and while it is not deserted.
   */
  IntStream unlearnt() {
    Layout layout = host.layout();
    return IntStream.range(0, layout.cluster().size())
        .filter(lane -> !learnt.get(lane) && layout.holders(lane).length > 0)
        .filter(
            lane ->
                layout.state(lane) != MemberState.JOINING
                    || (get(lane).configuration().hasRun()
                        && !get(lane).configuration().isDeserted(layout)));
  }

  /** Whether this node had once learnt every lane, but could not read that at its start. */
  boolean wasDamaged() {
    return wasDamaged;
  }

  boolean isSaved() {
    return !unsaved && saver.isSaved();
  }

  private void askAboutNextLanes() {
    int count = host.layout().cluster().size();
    if (learnt.cardinality() < count && isKnownAtHome()) {
      int most =
          learnt.cardinality() < LANES_AT_FULL_PACE ? LANES_PER_PERIOD : LATER_LANES_PER_PERIOD;
      int asked = 0;
      for (int seen = 0; seen < count && asked < most; seen++) {
        int lane = nextLane % count;
        nextLane = lane + 1;
        if (!learnt.get(lane) && host.layout().holders(lane).length > 0) {
          pollsByLane.computeIfAbsent(lane, key -> polls.open(lane, () -> review(lane, false)));
          review(lane, true);
          asked++;
        }
      }
    }
    saveIfComplete();
  }

  /**
   * Once the voters of the node's own lane know of this process, no earlier one can be admitted as
   * a learner, so the directory will find all that were. A node that is leaving may have left its
   * own lane already, and becomes a learner nowhere.
   */
  private boolean isKnownAtHome() {
    return lanes.open(host.self()).recovery.admitted()
        || host.layout().state(host.self()) == MemberState.LEAVING;
  }

  /** An answer may name new voters, who are asked at once. The rest wait for their lane's turn. */
  private void review(int lane, boolean laneHasItsTurn) {
    Poll poll = requireNonNull(pollsByLane.get(lane));
    LaneMembership before = get(lane);
    LaneMembership now = withEarlierProcessesFenced(lane, before.merge(poll.membership()));
    if (now != before) {
      known.put(lane, now);
      unsaved = true;
      // This is how a stand-in whose disk was emptied finds out that a lane misses it.
      if (lanes.find(lane).isPresent() || now.configuration().hasVoter(host.self())) {
        lanes.open(lane).inbox.learn(now);
      }
    }
    IntPredicate told =
        node -> poll.hasAnswer(node) && counts(lane, node, poll.answer(node).membership());
    LaneConfiguration configuration = now.configuration().orFounding(host.layout().holders(lane));
    // To catch up as a voter, this process has heard from more than a quorum.
    if (configuration.isQuorum(told) || lanes.find(lane).filter(FencedLane::caughtUp).isPresent()) {
      pollsByLane.remove(lane).close();
      learnt.set(lane);
      saveIfComplete();
    } else if (laneHasItsTurn || now.configuration() != before.configuration()) {
      // Those that have answered are asked again at each turn, since the lane may have moved.
      IntStream.concat(
              configuration.voters().stream().mapToInt(node -> node),
              IntStream.of(host.layout().holders(lane, available)))
          .filter(node -> laneHasItsTurn || !told.test(node))
          .forEach(node -> poll.ask(node, now, lanes.seenBeforeStart(lane)));
    }
  }

  /** This process's own claim fences them too, where it has made one. */
  private LaneMembership withEarlierProcessesFenced(int lane, LaneMembership membership) {
    Incarnation newest = membership.incarnationOf(host.self());
    Incarnation own = lanes.find(lane).map(open -> open.holders.own()).orElse(Incarnation.NONE);
    return membership.with(host.self(), newest.number() > own.number() ? newest.fenced() : own);
  }

  /**
   * An answer counts if its sender knows that the lane has run, is not a replaced process, and has
   * saved what silences this node's earlier ones. The lane of a joining node may not have been
   * founded yet.
   */
  private boolean counts(int lane, int sender, LaneMembership answer) {
    Incarnation needed = get(lane).incarnationOf(host.self());
    return (answer.configuration().hasRun() || host.layout().state(lane) == MemberState.JOINING)
        && answer.incarnationOf(sender).number() == get(lane).incarnationOf(sender).number()
        && !needed.supersedes(answer.incarnationOf(host.self()));
  }

  private void saveIfComplete() {
    if (unsaved && unlearnt().findAny().isEmpty()) {
      unsaved = false;
      saver.save(known);
    }
  }

  private static void write(SortedMap<Integer, LaneMembership> memberships, WireWriter out) {
    out.varint(memberships.size());
    memberships.forEach((lane, membership) -> membership.writeTo(out.varint(lane)));
  }

  private static SortedMap<Integer, LaneMembership> read(WireReader in) {
    SortedMap<Integer, LaneMembership> memberships = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      memberships.put(in.natural(), LaneMembership.read(in));
    }
    return memberships;
  }
}
