package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.MessageTopic;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss ends, and leaves all nodes with the same members. */
@Tag("slow")
class MembersAfterLossTest {
  /** The kind of {@code LANE} message without which no holder is admitted or elected. */
  private static final int REPORT = 0;

  @Test
  void aChangeInTheLostTailIsTakenByAllNodes() {
    var cluster = new BareCluster(0, 1, 2, 3, 4, 5);
    World world = cluster.world;
    assertThat(world.layout().holders(0)).containsExactlyInAnyOrder(0, 1, 2);
    // A hold keeps finals back, so changes are saved but not yet judged.
    cluster.on(4, node -> node.hold("producer", node.promisedMicros(), "token"));
    world.runFor(SECOND / 2);
    Cancellable cut = world.network().isolate(2);
    cluster.on(0, node -> node.propose(BareCluster.join(5), outcome -> {}));
    world.runFor(3 * SECOND / 2);
    for (int lost : List.of(0, 1)) {
      world.machine(lost).crash();
      world.machine(lost).disk().wipe();
    }
    cut.cancel();
    world.runFor(3 * SECOND);
    cluster.on(3, node -> node.propose(new MemberChange.Leave(List.of(0)), outcome -> {}));
    world.runFor(5 * SECOND);
    world.machine(1).start();

    acceptLoss(cluster, Set.of(0, 1));
    world.runFor(20 * SECOND);

    assertThat(world.layout().history().get(0).change()).isInstanceOf(MemberChange.Join.class);
    assertThat(world.layout().state(0)).isNotEqualTo(MemberState.ACTIVE);
    for (int node : cluster.running()) {
      assertThat(world.machine(node).host().layout().history()).isEqualTo(world.layout().history());
    }
  }

  @Test
  void aChangeInTheLostTailOutlivesAPowerCutBeforeItIsJudged() {
    var cluster = new BareCluster(0, 1, 2, 3, 4, 5);
    World world = cluster.world;
    cluster.on(4, node -> node.hold("producer", node.promisedMicros(), "token"));
    world.runFor(SECOND / 2);
    Cancellable cut = world.network().isolate(2);
    cluster.on(0, node -> node.propose(BareCluster.join(5), outcome -> {}));
    world.runFor(3 * SECOND / 2);
    for (int lost : List.of(0, 1)) {
      world.machine(lost).crash();
      world.machine(lost).disk().wipe();
    }
    cut.cancel();
    world.runFor(3 * SECOND);
    List.of(0, 1).forEach(lost -> world.machine(lost).start());
    cluster.tellAll(Set.of(0, 1), Declaration.ACCEPT_LOSS);
    cluster.await(
        "the record",
        () ->
            cluster.running().stream()
                .noneMatch(node -> cluster.node(node).lossRecords().list().isEmpty()));
    assertThat(cluster.tellAll(Set.of(0, 1), Declaration.DRY_RUN))
        .flatMap(DiskLoss::tails)
        .isEmpty();
    assertThat(world.layout().history()).isEmpty();

    List<Integer> running = cluster.running();
    running.forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    running.forEach(node -> world.machine(node).start());
    world.runFor(20 * SECOND);

    for (int node : running) {
      assertThat(world.machine(node).host().layout().history())
          .singleElement()
          .matches(accepted -> accepted.change() instanceof MemberChange.Join);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJoinerThatNeverStartedIsAskedForAndMayBeStartedOrNamed(boolean named) {
    var cluster = new BareCluster(0, 1, 2, 3);
    cluster.agree(BareCluster.join(5));
    Set<Integer> lost = Set.of(0, 1);
    cluster.empty(lost);
    cluster.world.runFor(5 * SECOND);
    assertThat(cluster.tellAll(lost, Declaration.ACCEPT_LOSS))
        .allMatch(loss -> loss.unheard().equals(List.of(4)));
    cluster.world.runFor(5 * SECOND);
    assertThat(cluster.tellAll(lost, Declaration.ACCEPT_LOSS))
        .map(loss -> loss.blocker().orElseThrow())
        .anyMatch(why -> why.contains("Start new-5, or name"));

    if (!named) {
      cluster.world.machine(4).start();
    }
    acceptLoss(cluster, named ? Set.of(0, 1, 4) : lost);
    assertThat(cluster.tellAll(named ? Set.of(0, 1, 4) : lost, Declaration.DRY_RUN))
        .flatMap(DiskLoss::tails)
        .isEmpty();
    cluster.awaitWhole();
  }

  @Test
  void nodesWhoseListsDifferGiveNoFinalsAndSaySoUntilOneSideIsEmptied() {
    var cluster = new BareCluster(0, 1, 2, 3);
    World world = cluster.world;
    Layout before = world.layout();
    long partedAtMicros = world.nowMicros();
    for (int node : cluster.running()) {
      Layout own = before.after(new Proposal(partedAtMicros, node / 3, BareCluster.join(5)));
      cluster.on(node, one -> one.learn(own, one.descent()));
    }
    world.runFor(20 * SECOND);

    for (int node : cluster.running()) {
      assertThat(cluster.node(node).status().frontier()).isLessThan(partedAtMicros + 2 * SECOND);
      assertThat(cluster.node(node).status().notReady())
          .anyMatch(why -> why.contains("list of members differs"));
    }

    cluster.empty(Set.of(3));
    cluster.await("finals", cluster::finalsFlow);
  }

  @Test
  void noNodeStopsForARecordWhileTheListsDiffer() {
    var cluster = new BareCluster(0, 1, 2, 3, 4);
    Set<Integer> lost = holdersOfFirstLane(cluster);
    List<Integer> others = cluster.running().stream().filter(one -> !lost.contains(one)).toList();
    Layout before = cluster.world.layout();
    long partedAtMicros = cluster.world.nowMicros();
    for (int node : others) {
      Layout own = before.after(new Proposal(partedAtMicros, node, BareCluster.join(5)));
      cluster.on(node, one -> one.learn(own, one.descent()));
    }
    cluster.empty(lost);
    cluster.world.runFor(20 * SECOND);
    Set<Integer> named = new HashSet<>(lost);
    named.add(5);

    cluster.tellAll(named, Declaration.ACCEPT_LOSS);
    cluster.world.runFor(5 * SECOND);

    assertThat(cluster.tellAll(named, Declaration.ACCEPT_LOSS))
        .noneMatch(DiskLoss::unfinished)
        .allMatch(loss -> loss.blocker().orElseThrow().contains("lists of members differ"));

    cluster.empty(Set.of(others.get(0)));
    named.add(others.get(0));
    cluster.empty(lost);
    acceptLoss(cluster, named);
  }

  @Test
  void aLaneWhoseHoldersAllCameBackEmptyIsNoLongerAtRiskOnceItRuns() {
    var cluster = new BareCluster(0, 1, 2, 3);
    Set<Integer> lost = holdersOfFirstLane(cluster);
    cluster.empty(lost);
    cluster.world.runFor(5 * SECOND);

    acceptLoss(cluster, lost);
    cluster.awaitWhole();
    cluster.world.runFor(20 * SECOND);

    assertThat(cluster.tellAll(lost, Declaration.DRY_RUN)).flatMap(DiskLoss::tails).isEmpty();
  }

  @Test
  void aNodeThatWasRemovedEarlierNeedNotBeNamed() {
    var cluster = new BareCluster(0, 1, 2, 3, 4);
    cluster.agree(new MemberChange.Leave(List.of(1)));
    cluster.await("the removal", () -> cluster.world.layout().state(1) == MemberState.REMOVED);
    cluster.world.machine(1).kill();
    cluster.awaitWhole();
    Set<Integer> lost = holdersOfFirstLane(cluster);
    cluster.empty(lost);
    cluster.world.runFor(5 * SECOND);

    assertThat(cluster.tellAll(lost, Declaration.DRY_RUN))
        .flatMap(DiskLoss::tails)
        .anyMatch(tail -> tail.lane() == 0);
    acceptLoss(cluster, lost);
  }

  /** Finals go on without a closed lane, so they come further than where it resumes. */
  @Test
  void aRemovedNodesLaneThatBeginsAgainHasNotGoneBack() {
    var cluster = new BareCluster(0, 1, 2, 3, 4, 5);
    // A former stand-in is the best survivor, and lacks the entry that closed the lane.
    int[] away = Arrays.copyOf(cluster.world.layout().holders(1), 2);
    for (int node : away) {
      cluster.world.machine(node).kill();
      cluster.world.runFor(10 * SECOND);
    }
    IntStream.of(away).forEach(node -> cluster.world.machine(node).start());
    cluster.world.runFor(20 * SECOND);
    cluster.agree(new MemberChange.Leave(List.of(1)));
    cluster.await("the removal", () -> cluster.world.layout().state(1) == MemberState.REMOVED);
    cluster.world.machine(1).kill();
    cluster.awaitWhole();
    Set<Integer> lost = holdersOf(cluster, 1);
    cluster.empty(lost);
    cluster.world.runFor(5 * SECOND);
    // The closed lane is ended, but elects nobody until finals have resumed.
    Cancellable cut = cluster.world.network().drop((from, to, message) -> isReport(message, 1));
    acceptLoss(cluster, lost);
    cluster.world.runFor(10 * SECOND);
    cut.cancel();

    cluster.awaitWhole();
    for (int holder : lost) {
      assertThat(cluster.node(holder).lanes().get(1).generation()).isOne();
    }
  }

  private static boolean isReport(byte[] message, int lane) {
    return message[0] == MessageTopic.LANE.code() && message[1] == lane && message[2] == REPORT;
  }

  /** A node learns who holds other lanes only once after its start. */
  @Test
  void theFirstAnswersNameALaneThatHasMovedSinceTheOthersStarted() {
    var cluster = new BareCluster(0, 1, 2, 3, 4, 5);
    Set<Integer> before = holdersOf(cluster, 5);
    cluster.agree(BareCluster.join(0, 1, 2));
    List.of(6, 7, 8).forEach(node -> cluster.world.machine(node).start());
    cluster.await("the join", () -> cluster.world.layout().nodes(MemberState.ACTIVE).length == 9);
    cluster.world.runFor(20 * SECOND);
    cluster.awaitWhole();
    Set<Integer> lost = holdersOf(cluster, 5);
    assertThat(lost).isNotEqualTo(before);
    lost.forEach(node -> cluster.world.machine(node).crash());
    cluster.world.runFor(5 * SECOND);

    assertThat(cluster.tellAll(lost, Declaration.DRY_RUN))
        .flatMap(DiskLoss::tails)
        .anyMatch(tail -> tail.lane() == 5);
  }

  private static Set<Integer> holdersOfFirstLane(BareCluster cluster) {
    return holdersOf(cluster, 0);
  }

  private static Set<Integer> holdersOf(BareCluster cluster, int lane) {
    return IntStream.of(cluster.world.layout().holders(lane)).boxed().collect(Collectors.toSet());
  }

  private static void acceptLoss(BareCluster cluster, Set<Integer> lost) {
    for (int round = 0; round < 30 && !cluster.finalsFlow(); round++) {
      cluster.tellAll(lost, Declaration.ACCEPT_LOSS);
      cluster.world.runFor(SECOND);
    }
    cluster.await("finals", cluster::finalsFlow);
  }
}
