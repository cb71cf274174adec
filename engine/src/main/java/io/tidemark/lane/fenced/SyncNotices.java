package io.tidemark.lane.fenced;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.lane.FrontierSteps;
import io.tidemark.lane.LaneEntry;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Decides which followers a holder tells at once that it has synced an entry, so that they can
 * commit it without waiting for the leader's count. Safety does not depend on anything here.
 *
 * <p>Feeds move only at {@linkplain FrontierSteps steps}, so only an entry that reaches one is
 * worth a notice, and only to a follower that feeds relays. That follower needs the leader's, and
 * of five holders one more: from the follower by which the news comes soonest. If finals wait for
 * the entry, the followers that feed stand-ins are told too, and each gets one notice to spare.
 */
final class SyncNotices {
  /** An entry that came this long after the last is likely to be left alone for as long. */
  private static final long IDLE_GAP_MICROS = Timing.HEARTBEAT_MICROS / 2;

  /** A holder that has been silent for this long is not relied on to give notice. */
  private static final long SILENT_MICROS = HolderReporter.CALM_PERIOD_MICROS + Timing.TICK_MICROS;

  private record Due(long number, boolean finalsWait, boolean expedited) {}

  private final Host host;
  private final AwakeClock clock;
  private final LaneHolders holders;
  private final Deque<Due> due = new ArrayDeque<>();
  private long grewAtMicros;

  SyncNotices(Host host, AwakeClock clock, LaneHolders holders) {
    this.host = host;
    this.clock = clock;
    this.holders = holders;
  }

  /** The log has grown up to that entry, from one with that frontier. */
  EntryUrgency noteEntries(long number, long fromMicros, LaneEntry entry) {
    Layout layout = host.layout();
    boolean quiet = FrontierSteps.isQuiet(layout, fromMicros, entry);
    long idleMicros = quiet ? Timing.HEARTBEAT_MICROS - Timing.BATCH_MICROS : IDLE_GAP_MICROS;
    boolean feedsWait =
        FrontierSteps.endsBatch(layout, fromMicros, entry)
            || clock.nowMicros() - grewAtMicros > idleMicros;
    boolean finalsWait =
        feedsWait && FrontierSteps.nextAwaitedMicros(layout, fromMicros) <= entry.frontier();
    if (feedsWait) {
      due.add(
          new Due(
              number, finalsWait, FrontierSteps.isExpedited(layout, fromMicros, entry.frontier())));
    }
    grewAtMicros = clock.nowMicros();
    return new EntryUrgency(feedsWait, finalsWait, quiet);
  }

  void clear() {
    due.clear();
  }

  /** The followers to tell now that this holder has come as far as that entry. */
  List<LanePeer> takeReceivers(long number) {
    if (due.isEmpty() || due.peek().number() > number) {
      return List.of();
    }
    boolean finalsWait = false;
    boolean expedited = false;
    while (!due.isEmpty() && due.peek().number() <= number) {
      expedited |= due.peek().expedited();
      finalsWait |= due.poll().finalsWait();
    }
    if (expedited) {
      expedite();
    }
    return receivers(finalsWait);
  }

  /**
   * Guards the quickest way to each commit against a lost packet: the leader's entries and notices,
   * the notices that feeding followers need, and the acknowledgements that the leader needs.
   */
  private void expedite() {
    int leader = holders.ownerOf(holders.replica.log.term());
    for (LanePeer to : holders.otherVoters()) {
      if (leader == holders.self
          || ((to.node == leader || to.current().is(HolderReport.FEEDS))
              && isNeeded(leader, to.node, 0))) {
        host.network().expedite(to.node);
      }
    }
  }

  private List<LanePeer> receivers(boolean finalsWait) {
    int leader = holders.ownerOf(holders.replica.log.term());
    return holders.otherVoters().stream()
        .filter(to -> to.node != leader && (finalsWait || to.current().is(HolderReport.FEEDS)))
        .filter(to -> leader == holders.self || isNeeded(leader, to.node, finalsWait ? 1 : 0))
        .toList();
  }

  /** Whether that follower lacks a quorum of quicker notices, if so many of those fail to come. */
  private boolean isNeeded(int leader, int to, int failing) {
    LaneConfiguration configuration = holders.configuration();
    if (!holders.isVoter() || configuration.isQuorum(node -> node == leader || node == to)) {
      return false;
    }
    Cluster cluster = host.layout().cluster();
    Comparator<Integer> quickest =
        Comparator.<Integer>comparingLong(
                via -> cluster.roundTripMicros(leader, via) + cluster.roundTripMicros(via, to))
            .thenComparing(via -> via);
    List<Integer> quicker =
        holders.otherVoters().stream()
            .filter(peer -> peer.sinceHeardMicros() < SILENT_MICROS && peer.current().isCaughtUp())
            .map(peer -> peer.node)
            .filter(via -> via != leader && via != to && quickest.compare(via, holders.self) < 0)
            .skip(failing)
            .toList();
    return !configuration.isQuorum(node -> node == leader || node == to || quicker.contains(node));
  }
}
