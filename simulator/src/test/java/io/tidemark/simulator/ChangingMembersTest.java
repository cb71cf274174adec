package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ClusterSize;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.QueryClient;
import io.tidemark.simulator.client.SimulatedProducer;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes join and leave under load. Each story ends by holding every answer against the logs. */
@Tag("slow")
class ChangingMembersTest {
  private static final long SECOND = Micros.SECOND;

  private World world;
  private SimulatedCluster simulatedCluster;
  private EventGenerator generator;
  private SimulatedProducer producer;
  private SimulatedSubscriber subscriber;
  private long start;

  @Test
  void noWindowWaitsWhileNodesJoinAndLeaveAndThePastOutlivesTheRemovedDisks() {
    boot(6);
    int first = addAndAwait(0);
    addAndAwait(4);
    assertThat(world.layout().partitionsOf(first)).isNotEmpty();
    world.runFor(5 * SECOND);

    assertThat(decide(2, new MemberChange.Leave(List.of(0, 4))))
        .isInstanceOf(ChangeOutcome.Accepted.class);
    for (int node : List.of(0, 4)) {
      await(node, MemberState.REMOVED);
      world.machine(node).crash();
      world.machine(node).disk().wipe();
    }
    world.runFor(3 * SECOND);

    for (long end = start + SECOND; end < world.nowMicros() - SECOND; end += SECOND) {
      assertThat(subscriber.lagMicros(end))
          .as("the window ending at %d", end - start)
          .isLessThan(SECOND);
    }
    checkResults();
  }

  @Test
  void aLeavingNodePassesMessagesOnBetweenTheLastThreeHolders() {
    boot(5);
    assertThat(decide(0, new MemberChange.Leave(List.of(1, 4))))
        .isInstanceOf(ChangeOutcome.Accepted.class);
    world.runUntil(
        () -> IntStream.of(simulatedCluster.replication().holders(0)).allMatch(this::stays),
        9 * SECOND);
    assertThat(simulatedCluster.replication().holders(0)).containsExactlyInAnyOrder(0, 2, 3);
    assertThat(world.layout().nodes(MemberState.LEAVING)).containsExactly(1, 4);

    // A node that starts must hear from node 3, which now only the leaving nodes can reach.
    List<Cancellable> cuts = new ArrayList<>();
    for (int node : List.of(0, 2)) {
      cuts.add(world.network().cutOneWay(node, 3));
      cuts.add(world.network().cutOneWay(3, node));
      world.machine(node).crash();
      world.machine(node).start();
    }
    long after = world.nowMicros() + SECOND;
    world.runUntil(() -> simulatedCluster.status(0).frontier() > after, 15 * SECOND);
    assertThat(simulatedCluster.status(0).frontier()).isGreaterThan(after);

    cuts.forEach(Cancellable::cancel);
    await(1, MemberState.REMOVED);
    await(4, MemberState.REMOVED);
    checkResults();
  }

  private boolean stays(int node) {
    return world.layout().state(node) == MemberState.ACTIVE;
  }

  @Test
  void aJoinerToWhichAllMembersAreAwayGoesOnOnceTheyAreBack() {
    boot(3);
    var hubs = new MemberChange.Configure(Map.of("owner_regions", "us-west,london,virginia"));
    assertThat(decide(1, hubs)).isInstanceOf(ChangeOutcome.Accepted.class);
    world.runFor(10 * SECOND);
    assertThat(decide(1, join(1))).isInstanceOf(ChangeOutcome.Accepted.class);
    world.machine(3).start();
    world.runFor(500 * Micros.MILLI);
    assertThat(world.layout().state(3)).isEqualTo(MemberState.JOINING);

    // It becomes its own relay when the last of these, its neighbour, stops.
    List<SimulatedMachine> founders = IntStream.of(0, 2, 1).mapToObj(world::machine).toList();
    for (SimulatedMachine founder : founders) {
      world.loop().schedule(2 * SECOND, simulatedCluster.shutDown(founder));
      world.runFor(200 * Micros.MILLI);
    }
    world.runFor(3 * SECOND);
    founders.forEach(SimulatedMachine::start);

    await(3, MemberState.ACTIVE);
    checkResults();
  }

  @Test
  void aClusterOfOneNodeRefusesToGrowAndRestartsAlone() {
    boot(1);
    assertThat(decide(0, join(1)))
        .isEqualTo(new ChangeOutcome.Rejected(ClusterSize.ONE_NODE_CANNOT_GROW));
    world.machine(0).crash();
    world.machine(0).start();
    world.runFor(5 * SECOND);

    assertThat(world.layout().version()).isZero();
    assertThat(simulatedCluster.status(0).ready()).isTrue();
    checkResults();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aFounderReturnsWithAnEmptyDiskOrOneFromBeforeTheClusterGrew(boolean empty, boolean cutOff) {
    boot(3);
    SimulatedDisk old = world.machine(0).disk().snapshot();
    addAndAwait(0);
    addAndAwait(1);
    world.runFor(15 * SECOND);
    for (int node = 0; node < 5; node++) {
      assertThat(simulatedCluster.status(node).whole()).isTrue();
    }

    world.machine(0).crash();
    simulatedCluster.allowances().damaged(0);
    if (empty) {
      world.machine(0).disk().wipe();
    } else {
      world.machine(0).disk().rollBackTo(old);
    }
    Cancellable cut = cutOff ? world.network().isolate(0) : Cancellable.NOTHING;
    world.machine(0).start();
    world.runFor(5 * SECOND);
    cut.cancel();
    world.runFor(5 * SECOND);
    checkResults();
  }

  @Test
  void ofTwoOperatorsWhoTogetherWouldRemoveTooManyExactlyOneSucceeds() {
    boot(4);
    List<ChangeOutcome> outcomes = new ArrayList<>();
    simulatedCluster.call(
        0, node -> node.propose(new MemberChange.Leave(List.of(2)), outcomes::add));
    simulatedCluster.call(
        1, node -> node.propose(new MemberChange.Leave(List.of(3)), outcomes::add));
    world.runUntil(() -> outcomes.size() == 2, 5 * SECOND);

    assertThat(outcomes.stream().map(outcome -> outcome.getClass().getSimpleName()))
        .containsExactlyInAnyOrder("Accepted", "Rejected");
    assertThat(world.layout().nodes(MemberState.ACTIVE)).hasSize(3);
    checkResults();
  }

  @Test
  void aChangeThatWasSavedButNotYetJudgedOutlivesAPowerCutOfAll() {
    boot(3);
    simulatedCluster.call(1, node -> node.hold("slow", node.promisedMicros(), "token"));
    world.runFor(SECOND / 4);
    simulatedCluster.call(0, node -> node.propose(join(3), outcome -> {}));
    world.runFor(SECOND);
    assertThat(world.layout().version()).isZero();

    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    assertThat(world.runUntil(() -> world.layout().version() == 1, 10 * SECOND)).isTrue();
    world.machine(3).start();
    await(3, MemberState.ACTIVE);
    checkResults();
  }

  /**
   * The owners' finals are ahead of what their disks know of the members, so the lanes must say.
   */
  @Test
  void nodesWhoseRecordOfTheMembersIsLostFindTheChangesInTheLanes() throws Exception {
    boot(3);
    int joiner = addAndAwait(3);
    world.runFor(15 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    for (int founder = 0; founder < joiner; founder++) {
      world.machine(founder).disk().delete("members/layout");
    }
    world.machine(joiner).disk().delete("members/layout");
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    checkResults();
  }

  /** No lane waits for an unknown holder here, so the owners' feeds run from the first moment. */
  @Test
  void nodesWhoseRecordOfTheMembersIsOldFindTheLaterChangesInTheLanes() throws Exception {
    boot(3);
    assertThat(decide(1, join(3))).isInstanceOf(ChangeOutcome.Accepted.class);
    world.runFor(SECOND);
    byte[] old = new byte[(int) world.machine(0).disk().size("members/layout")];
    try (Disk.File file = world.machine(0).disk().open("members/layout")) {
      file.read(0, old, 0, old.length);
    }
    world.machine(3).start();
    await(3, MemberState.ACTIVE);
    world.runFor(15 * SECOND);

    world.machines().forEach(SimulatedMachine::crash);
    for (SimulatedMachine machine : world.machines()) {
      try (Disk.File file = machine.disk().open("members/layout")) {
        file.truncate(0);
        file.write(0, old, 0, old.length);
        file.sync();
      }
    }
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    checkResults();
  }

  /** While they are alone, each fences its earlier process in the other's lane. */
  @Test
  void twoLeavingNodesThatVoteInEachOthersLanesGoOnAfterAPowerCut() {
    boot(6);
    List<Integer> leaving = List.of(2, 3);
    assertThat(world.layout().holders(2)).contains(3);
    assertThat(world.layout().holders(3)).contains(2);
    cutPowerOnceAllHaveSaved(new MemberChange.Leave(leaving));

    leaving.forEach(node -> world.machine(node).start());
    world.runFor(2 * SECOND);
    world.machines().forEach(SimulatedMachine::start);

    leaving.forEach(node -> await(node, MemberState.REMOVED));
    checkResults();
  }

  /**
   * Half of the partitions get three new owners, none of which has an archive or can ask for one.
   */
  @Test
  void aPowerCutDuringAChangeDoesNotMakeNewOwnersReplayAllHistory() {
    boot(6);
    world.runFor(200 * SECOND);
    long allHistory = computedBytes();
    Layout before = world.layout();
    cutPowerOnceAllHaveSaved(new MemberChange.Leave(List.of(1, 3, 4)));
    assertThat(world.layout().owners(7)).doesNotContain(before.owners(7));

    long cutAt = world.nowMicros();

    world.machines().forEach(SimulatedMachine::start);
    assertThat(world.runUntil(() -> subscriber.completeBeforeMicros() > cutAt, 15 * SECOND))
        .isTrue();

    assertThat(computedBytes()).isLessThan(allHistory / 4);
    checkResults();
  }

  /** What the running processes have computed since they started. */
  private long computedBytes() {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.EVENT_BYTES_COMPUTED))
        .sum();
  }

  /**
   * The lanes' messages are lost from the moment of the change, so that no lane changes its
   * holders.
   */
  private void cutPowerOnceAllHaveSaved(MemberChange change) {
    Cancellable frozen =
        world
            .network()
            .drop(
                (from, to, message) ->
                    world.layout().version() > 0 && message[0] == MessageTopic.LANE.code());
    simulatedCluster.call(0, node -> node.propose(change, outcome -> {}));
    assertThat(world.runUntil(() -> world.layout().version() > 0, 15 * SECOND)).isTrue();
    world.runFor(SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(SECOND);
    frozen.cancel();
  }

  @Test
  void aNodeLeavesThoughNoOtherReachesAllTheRestDirectly() {
    boot(4);
    world.network().cutOneWay(0, 1);
    world.network().cutOneWay(1, 2);
    assertThat(decide(0, new MemberChange.Leave(List.of(3))))
        .isInstanceOf(ChangeOutcome.Accepted.class);
    await(3, MemberState.REMOVED);
  }

  @Test
  void aRowThatHasGainedALaneStillWaitsForItsOldOnes() {
    boot(3);
    addAndAwait(0);
    simulatedCluster.call(0, node -> node.hold("slow", node.promisedMicros(), "token"));
    world.runFor(3 * SECOND);
    checkResults();
  }

  @Test
  void anOwnerThatWasCutOffDuringAJoinCountsTheNewLane() {
    boot(6);
    Cancellable cut = world.network().isolate(5);
    world.runFor(8 * SECOND);
    addAndAwait(0);
    world.runFor(8 * SECOND);
    cut.cancel();
    checkResults();
  }

  private void boot(int nodes) {
    world = new World(7, Cluster.standard(nodes, Settings.of(Map.of("horizon", "2s"))));
    RandomDraws draws = new RandomDraws(world.random());
    simulatedCluster = new SimulatedCluster(world);
    simulatedCluster.allowances().changeAskedFor();
    simulatedCluster.boot(Scenario.AMPLE);
    new RecoveryCheck(simulatedCluster).awaitReady();
    world.runFor(SECOND);
    generator = new EventGenerator(world, 40, draws.split());
    producer = new SimulatedProducer(simulatedCluster, generator, draws.split());
    producer.start(50 * Micros.MILLI, Micros.NEVER);
    start = world.layout().settings().windowOf(world.nowMicros());
    Interest totals = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    subscriber =
        new SimulatedSubscriber(
            simulatedCluster, totals, start, simulatedCluster.reads(Math.min(1, nodes - 1), true));
    world.runFor(3 * SECOND);
  }

  private MemberChange join(int region) {
    String name = "new-" + world.layout().cluster().size();
    return new MemberChange.Join(List.of(new MemberChange.Joiner(name, region, Map.of())));
  }

  private int addAndAwait(int region) {
    int node = world.layout().cluster().size();
    assertThat(decide(1, join(region))).isInstanceOf(ChangeOutcome.Accepted.class);
    world.machine(node).start();
    await(node, MemberState.ACTIVE);
    return node;
  }

  private ChangeOutcome decide(int via, MemberChange change) {
    List<ChangeOutcome> outcome = new ArrayList<>();
    simulatedCluster.call(via, node -> node.propose(change, outcome::add));
    world.runUntil(() -> !outcome.isEmpty(), 15 * SECOND);
    return outcome.get(0);
  }

  private void await(int node, MemberState state) {
    world.runUntil(() -> world.layout().state(node) == state, 30 * SECOND);
    assertThat(world.layout().state(node)).isEqualTo(state);
  }

  private void checkResults() {
    producer.stop();
    QueryClient queryClient =
        new QueryClient(simulatedCluster, generator, new RandomDraws(world.random()));
    new RecoveryCheck(simulatedCluster).require(generator, queryClient, List.of(subscriber));
    subscriber.close();
    simulatedCluster.checkResults();
  }
}
