package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.Gossip;
import io.tidemark.host.Host;
import io.tidemark.lane.Lane;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LostHistory;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Takes an operator's word that disks are lost, and notes what each lane has lost by it. */
final class LossHandling {
  private final Host host;
  private final ChangeLog changes;
  private final Gossip gossip;
  private final ClusterProgress progress;
  private final FencedLanes lanes;
  private final LostHistory lostHistory;
  private final UnseenWindows unseenWindows;
  private Word lastWord = new Word(Set.of(), 0);

  /** What tells one word of an operator, that disks are lost, from another. */
  private record Word(Set<Integer> nodes, long run) {}

  LossHandling(
      Host host, ChangeLog changes, Gossip gossip, ClusterProgress progress, FencedLanes lanes) {
    this.host = host;
    this.changes = changes;
    this.gossip = gossip;
    this.progress = progress;
    this.lanes = lanes;
    lostHistory = changes.lostHistory();
    unseenWindows = new UnseenWindows(host);
    lanes.takeUnseenWindows(unseenWindows::windows);
    lanes.forceOnlyAfter(
        (nodes, withinMicros) ->
            unseenWindows.unheard().isEmpty()
                ? changes.notSharingProposals(nodes, withinMicros)
                : unseenWindows.unheard());
  }

  /** Says what giving up these disks would lose, and gives them up if the word allows that. */
  DiskLoss considerGone(
      Set<Integer> nodes,
      DiskLoss.Declaration word,
      DiskLoss.Telling telling,
      List<PeerStatus> seen) {
    Layout layout = host.layout();
    Set<Integer> held = DiskLoss.lanesWithAVotersCopy(seen);
    List<Integer> withoutMajority =
        lanes.atRiskWithout(nodes, held).stream().map(layout.cluster()::numberOf).toList();
    DiskLoss loss =
        DiskLoss.of(layout, seen, nodes, telling.repeated(), withoutMajority, lostHistory);
    if (loss.allows(word)) {
      Word given = new Word(Set.copyOf(nodes), telling.run());
      if (!telling.repeated() || !given.equals(lastWord)) {
        lastWord = given;
        lanes.beginWord(telling.run());
        unseenWindows.beginWord();
      }
      unseenWindows.take(seen, nodes, loss.unheard());
      declareGone(nodes, word == DiskLoss.Declaration.ACCEPT_LOSS, held, telling.back());
      // A node that did not answer may have the entries, so they are not given up yet.
      boolean heardAllBack =
          nodes.stream()
              .filter(n -> telling.back().contains(n) || lanes.hasHeardSinceWord(n))
              .allMatch(n -> seen.stream().anyMatch(one -> one.node() == n));
      if (loss.unheard().isEmpty() && heardAllBack && !loss.history().isEmpty()) {
        List<Integer> others =
            IntStream.of(layout.members()).filter(n -> !nodes.contains(n)).boxed().toList();
        changes.afterPooling(others, () -> lostHistory.addAll(loss.history()));
      }
    }
    return loss;
  }

  List<String> declareGone(Set<Integer> nodes, boolean acceptLoss) {
    lanes.beginWord(0);
    unseenWindows.beginWord();
    return declareGone(nodes, acceptLoss, Set.of(), Set.of());
  }

  private List<String> declareGone(
      Set<Integer> nodes, boolean acceptLoss, Set<Integer> held, Set<Integer> back) {
    gossip.declareGone(nodes);
    changes.forgetListsOf(nodes);
    return lanes.declareGone(nodes, acceptLoss, held, back);
  }

  /**
   * A forced lane has no gap to show what it has lost, so that is noted here. The past of one that
   * began again ends where the stored windows do: later ones must still become final.
   */
  List<MissingEntries> lostEntries(int lane) {
    Lane.Loss loss = loss(lane);
    if (loss.count() > 0
        && loss.keptEntries() == 0
        && !loss.windows().isEmpty()
        && lostHistory.entries(lane, loss.count()).stream().noneMatch(lost -> lost.upTo() == 0)) {
      long stored = progress.storedBeforeMicros();
      long untilMicros =
          stored == Micros.BEGINNING
              ? loss.resumeAtMicros()
              : Math.min(loss.resumeAtMicros(), stored - 1);
      var past = new MissingEntries(0, 0, Micros.BEGINNING, untilMicros);
      lostHistory.addAll(List.of(new LostHistory.Item(lane, loss.count(), past)));
    }
    for (MissingEntries tail : loss.windows().asTails(loss.keptEntries())) {
      lostHistory.addAll(List.of(new LostHistory.Item(lane, loss.count(), tail)));
    }
    return lostHistory.entries(lane, loss.count());
  }

  Lane.Loss loss(int lane) {
    Lane copy = lanes.get(lane);
    return copy == null ? Lane.Loss.NONE : copy.loss();
  }
}
