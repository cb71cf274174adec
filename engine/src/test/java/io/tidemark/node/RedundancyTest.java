package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survival;
import io.tidemark.lane.fenced.LaneMembership;
import io.tidemark.lane.fenced.LogPosition;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.survey.Holdings;
import io.tidemark.survey.PartitionTimes;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RedundancyTest {
  private Layout layout = new Layout(Cluster.standard(12, Settings.of(Map.of("replicas", "3"))));

  @Test
  void aClusterWithAllItsCopiesHasNoSinglePointOfFailure() {
    Redundancy all = without();

    assertThat(all.missingCopies()).isEmpty();
    assertThat(all.stalls()).isEmpty();
    assertThat(all.singlePointsOfFailure()).isEmpty();
  }

  @Test
  void whatFiveHoldersSurviveFallsWithEachThatIsDown() {
    layout = new Layout(Cluster.standard(12, Settings.DEFAULTS));
    int[] holders = layout.holders(0);

    assertThat(without().survival()).isEqualTo(new Survival(2, 1));
    assertThat(without(holders[0]).survival().nodes()).isEqualTo(1);
    assertThat(without(holders[0]).singlePointsOfFailure()).isEmpty();
    assertThat(without(holders[0], holders[1]).survival()).isEqualTo(new Survival(0, 0));
    assertThat(without(holders[0], holders[1]).stalls()).isEmpty();
  }

  /** The claim is checked against what the failure of each further node really leaves. */
  @Test
  void theNodesThatAreNamedAreExactlyThoseWhoseFailureWouldStall() {
    for (int down = 0; down < 12; down++) {
      int first = down;
      List<Integer> fatal =
          IntStream.range(0, 12)
              .filter(second -> second != first && shareALane(first, second))
              .boxed()
              .toList();

      assertThat(without(first).singlePointsOfFailure().keySet()).containsExactlyElementsOf(fatal);
      assertThat(without(first).stalls()).isEmpty();
      assertThat(without(first, fatal.get(0)).stalls())
          .anyMatch(why -> why.contains("has no majority"));
    }
  }

  @Test
  void aLaneThatHasReplacedAHolderIsSafeAgain() {
    int[] usual = layout.holders(0);
    IntPredicate up = node -> node != usual[1];
    List<PeerStatus> seen =
        IntStream.range(0, 12).filter(up).mapToObj(node -> peerStatus(node, up::test)).toList();

    var replaced = new Redundancy(layout, seen);
    assertThat(replaced.singlePointsOfFailure()).isEmpty();
    assertThat(replaced.missingCopies()).singleElement().asString().contains("does not answer");
  }

  private boolean shareALane(int one, int other) {
    return IntStream.of(layout.lanesHeldBy(one)).anyMatch(lane -> has(layout.holders(lane), other));
  }

  @Test
  void theClocksNeedNoNodeThatAllOthersKnowToBeGone() {
    String stall = "Only 3 of 6 regions are there to agree on the time.";
    List<Integer> gone = List.of(3, 4, 5, 9, 10, 11);

    assertThat(firstThreeKnowingGone(List.of(gone, gone, List.of())).stalls()).contains(stall);
    assertThat(firstThreeKnowingGone(List.of(gone, gone, gone)).stalls())
        .noneMatch(why -> why.contains("time"));
  }

  @Test
  void nodesThatRunNeedNoMajorityOfClocks() {
    for (int regions : List.of(3, 4)) {
      IntPredicate up = node -> node % 6 < regions;
      var left =
          new Redundancy(
              layout,
              IntStream.range(0, 12).filter(up).mapToObj(n -> peerStatus(n, up::test)).toList());

      assertThat(left.stalls()).isEmpty();
      assertThat(left.warnings().toString().contains("restarts now")).isEqualTo(regions == 3);
    }
  }

  @Test
  void aCopyThatDoesNotVoteYetIsStillACopy() {
    int[] holders = layout.holders(0);
    var waiting =
        new ReplicaStatus(
            0,
            0,
            List.of(
                new ReplicaStatus.HeldLane(
                    0, false, false, IntStream.of(holders).boxed().toList(), 9, 0, 0)),
            List.of(),
            List.of(),
            List.of(),
            true,
            new Holdings(
                false,
                List.of(
                    new StoredLane(
                        0,
                        LaneMembership.NONE,
                        false,
                        false,
                        0,
                        0,
                        9,
                        0,
                        new LogPosition(0, 9),
                        new LogPosition(0, 0),
                        List.of())),
                PartitionTimes.NONE));
    var seen =
        IntStream.of(holders[0], holders[1])
            .mapToObj(node -> new PeerStatus(node, 0, null, null, 0, 0, waiting, List.of()))
            .toList();

    assertThat(new Redundancy(layout, seen).missingCopies().get(0))
        .contains("has 2 of 3 copies, and none on " + layout.cluster().name(holders[2]) + ".")
        .contains("not vote yet");
  }

  @Test
  void finalsWaitForALeavingNodesLaneUntilItIsClosed() {
    Layout leaving = layout.after(new Proposal(1, 1, new MemberChange.Leave(List.of(0))));
    List<Integer> holders = IntStream.of(layout.holders(0)).boxed().toList();
    String stall = "The lane of " + layout.cluster().name(0) + " has no majority.";
    for (long frontier : List.of(9L, Micros.NEVER)) {
      var copy = new ReplicaStatus.HeldLane(0, true, false, holders, 9, frontier, 0);
      var copies =
          new ReplicaStatus(
              1, 1, List.of(copy), List.of(), List.of(), List.of(), true, Holdings.NONE);
      var last = new PeerStatus(holders.get(1), 0, null, null, 0, 0, copies, List.of());

      assertThat(new Redundancy(leaving, List.of(last)).stalls().contains(stall))
          .isEqualTo(frontier != Micros.NEVER);
    }
  }

  private Redundancy firstThreeKnowingGone(List<List<Integer>> gone) {
    return new Redundancy(
        layout,
        IntStream.range(0, 3)
            .mapToObj(
                node ->
                    new PeerStatus(
                        node,
                        0,
                        null,
                        null,
                        0,
                        0,
                        peerStatus(node, any -> true).copies(),
                        gone.get(node)))
            .toList());
  }

  private Redundancy without(int... down) {
    return new Redundancy(
        layout,
        IntStream.range(0, 12)
            .filter(node -> !has(down, node))
            .mapToObj(node -> peerStatus(node, any -> true))
            .toList());
  }

  private PeerStatus peerStatus(int node, Availability available) {
    List<ReplicaStatus.HeldLane> lanes =
        IntStream.range(0, 12)
            .filter(lane -> has(layout.holders(lane, available), node))
            .mapToObj(
                lane ->
                    new ReplicaStatus.HeldLane(
                        lane,
                        true,
                        false,
                        IntStream.of(layout.holders(lane, available)).boxed().toList(),
                        0,
                        0,
                        0))
            .toList();
    List<Integer> partitions =
        IntStream.range(0, layout.partitions())
            .filter(partition -> has(layout.owners(partition, available), node))
            .boxed()
            .toList();
    return new PeerStatus(
        node,
        0,
        null,
        new Stamp(0, 0),
        0,
        0,
        new ReplicaStatus(0, 0, lanes, partitions, List.of(), List.of(), true, Holdings.NONE),
        List.of());
  }

  private static boolean has(int[] nodes, int node) {
    return IntStream.of(nodes).anyMatch(one -> one == node);
  }
}
