package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.SizeLimit;
import io.tidemark.node.Node;
import io.tidemark.node.NodeStatus;
import io.tidemark.query.Interest;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.SimulatedProducer;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * When no owner of a partition has its state, the new owners replay the lanes. They must find the
 * entries for that, and get through them. All times are simulated, and every answer is checked.
 */
@Tag("slow")
class ReplayStallsTest {
  /**
   * The busy lane has a hundredth of 2.2 MB/s, and history is copied at a hundredth of the speed.
   */
  private static final Map<SizeLimit, Integer> SCALED =
      Map.of(
          SizeLimit.LANE_COPY_BYTES_PER_SECOND, SizeLimit.LANE_COPY_BYTES_PER_SECOND.usual() / 100,
          SizeLimit.HISTORY_REPLY_BYTES, SizeLimit.HISTORY_REPLY_BYTES.usual() / 100);

  private static final Map<SizeLimit, Integer> SLOW_COPIES =
      Map.of(SizeLimit.LANE_COPY_BYTES_PER_SECOND, 2_000, SizeLimit.HISTORY_REPLY_BYTES, 4_000);

  private static final int LANE = 8;

  private final RandomDraws draws = new RandomDraws(new SplittableRandom(1));
  private World world;
  private SimulatedCluster nodes;
  private EventGenerator generator;
  private SimulatedProducer producer;
  private int sent;

  @Test
  void theRecentEntriesOfABusyLaneOutliveThreeCrashesSevenSecondsApart() {
    boot(nineInThreeRegions(Map.of()), SCALED);
    loadTheLaneFor(75 * SECOND);
    int[] crashed = crashTheLanesHolders(7 * SECOND);

    long lostAt = loseAllArchives();

    assertFinalsPass(lostAt, 30 * SECOND);
    assertThat(statuses()).allMatch(status -> status.unavailableEntries().isEmpty());
    checkResultsWith(crashed);
  }

  @Test
  void aStandInCopiesAllThatAnOwnerOfLongWindowsReplays() {
    boot(nineInThreeRegions(Map.of("window", "60s", "horizon", "2s")), Map.of());
    world.runFor(245 * SECOND);
    int[] crashed = crashTheLanesHolders(12 * SECOND);

    long lostAt = loseAllArchives();

    assertFinalsPass(lostAt, 60 * SECOND);
    checkResultsWith(crashed);
  }

  @Test
  void theHoldersSayWhichEntriesTheFinalsWaitForAndWhoHasThem() {
    boot(nineInThreeRegions(Map.of()), SLOW_COPIES);
    loadTheLaneFor(40 * SECOND);
    int[] crashed = crashTheLanesHolders(7 * SECOND);
    long lostAt = loseAllArchives();

    world.runFor(40 * SECOND);

    assertThat(statuses().stream().filter(ReplayStallsTest::holdsTheLane))
        .hasSize(3)
        .allSatisfy(
            status -> {
              assertThat(status.ready()).isFalse();
              assertThat(status.notReady())
                  .anyMatch(
                      reason ->
                          reason.matches(
                              "Some finals wait for entries 1 to \\d+ of london-2's lane, with events from the lane's start to 2027-01-15T08:00:.*Z, which no running node has\\. Start one of \\[london-2, virginia-2, us-west-2\\].*"));
              assertThat(status.unavailableEntries()).anyMatch(entries -> entries.lane() == LANE);
            });

    world.machines().forEach(machine -> machine.setTuning(SizeLimit::usual));
    IntStream.of(crashed).forEach(node -> world.machine(node).start());
    assertFinalsPass(lostAt, 30 * SECOND);
    checkResultsWith();
  }

  @Test
  void statusNamesEveryLaneWhoseEntriesTheFinalsWaitFor() {
    boot(nineInThreeRegions(Map.of()), SLOW_COPIES);
    int[] lanes = world.layout().holders(LANE);
    for (int round = 0; round < 2_000; round++) {
      IntStream.of(lanes).forEach(lane -> nodes.submit(lane, signals(5), receipts -> {}));
      world.runFor(20 * MILLI);
    }
    crashTheLanesHolders(7 * SECOND);
    loseAllArchives();
    world.runFor(40 * SECOND);

    String[] awaited =
        statuses().stream()
            .flatMap(status -> status.unavailableEntries().stream())
            .map(entries -> world.layout().cluster().name(entries.lane()) + "'s lane")
            .distinct()
            .toArray(String[]::new);
    assertThat(awaited).hasSizeGreaterThan(1);
    Node[] asked = new Node[1];
    nodes.call(0, node -> asked[0] = node);
    world.runFor(SECOND);
    assertThat(BareCluster.diagnose(world, 0, asked[0], Set.of()).incidents())
        .filteredOn(incident -> incident.code().equals("entries-unavailable"))
        .singleElement()
        .satisfies(incident -> assertThat(incident.cause()).contains(awaited));
  }

  /** Each entry then takes a read from the disk, as a large one does with the usual sizes. */
  @Test
  void manyReplaysWithSmallReadsDoNotEachWaitForTheirOwnTurnAtTheDisk() {
    boot(
        Cluster.standard(13, Settings.DEFAULTS),
        Map.of(SizeLimit.LANE_READ_BYTES, 1, SizeLimit.JOURNAL_CACHE_BYTES, 1));
    world.runFor(65 * SECOND);

    assertFinalsPass(loseAllArchives(), 30 * SECOND);
    checkResultsWith();
  }

  /**
   * The lane's last holder has less than other owners saw, so a replay can't get as far as they.
   */
  @Test
  void ownersThatStartInAStallWithLittleMemoryAreReadyThoughOthersGotFurther() {
    boot(nineInThreeRegions(Map.of()), Map.of(SizeLimit.RELAY_OVERSHOOT_BYTES, 1_000));
    world.machines().forEach(machine -> machine.setMemoryBudget(100_000));
    world.runFor(5 * SECOND);
    int[] others = IntStream.of(world.layout().holders(LANE)).filter(n -> n != LANE).toArray();
    Cancellable lag = world.network().drop((from, to, message) -> to == others[1]);
    world.runFor(200 * MILLI);
    lag.cancel();
    world.machine(LANE).crash();
    world.machine(others[0]).crash();
    for (int step = 0; step < 300; step++) {
      world.runFor(100 * MILLI);
      nodes.submit(step % 2, signals(30), receipts -> {});
    }
    long seen = nodes.status(0).frontier();

    int[] owners = world.layout().owners(0);
    for (int node : owners) {
      world.machine(node).kill();
      world.machine(node).start();
    }
    world.runFor(40 * SECOND);

    for (int node : owners) {
      assertThat(nodes.status(node).frontier()).isLessThan(seen);
      assertThat(nodes.status(node).notReady()).isEmpty();
    }
  }

  private static boolean holdsTheLane(NodeStatus status) {
    return status.copies().lanes().stream().anyMatch(copy -> copy.lane() == LANE && copy.votes());
  }

  private static Cluster nineInThreeRegions(Map<String, String> settings) {
    List<Member> members =
        IntStream.range(0, 9)
            .mapToObj(
                node ->
                    new Member(Regions.STANDARD.names().get(node % 3) + "-" + node / 3, node % 3))
            .toList();
    return new Cluster(members, Regions.STANDARD, Settings.of(settings));
  }

  private void boot(Cluster cluster, Map<SizeLimit, Integer> sizes) {
    world = new World(1, cluster);
    for (SimulatedMachine machine : world.machines()) {
      machine.setTuning(
          size ->
              size == SizeLimit.RECENT_HISTORY_MARGIN_SECONDS
                  ? size.least()
                  : sizes.getOrDefault(size, size.usual()));
    }
    nodes = new SimulatedCluster(world);
    nodes.boot(Scenario.AMPLE / 100);
    new RecoveryCheck(nodes).awaitReady();
    generator = new EventGenerator(world, 20, draws.split());
    producer = new SimulatedProducer(nodes, generator, draws.split());
    producer.start(100 * MILLI, Micros.NEVER);
  }

  private void loadTheLaneFor(long micros) {
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; world.runFor(20 * MILLI)) {
      nodes.submit(LANE, signals(5), receipts -> {});
    }
    assertThat(nodes.receipts().savedCopies()).isGreaterThan(sent * 9 / 10);
  }

  private List<Event> signals(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                Event.signal("x".repeat(50) + sent++, "busy-" + sent % 400)
                    .withSent(world.nowMicros()))
        .toList();
  }

  private int[] crashTheLanesHolders(long gapMicros) {
    int[] holders = world.layout().holders(LANE);
    for (int node : holders) {
      world.machine(node).crash();
      world.runFor(gapMicros);
    }
    return holders;
  }

  /** Restarts all running nodes without their archives, and returns the time. */
  private long loseAllArchives() {
    for (SimulatedMachine machine :
        world.machines().stream().filter(SimulatedMachine::isUp).toList()) {
      machine.crash();
      machine.disk().lose("history/archive-");
      machine.start();
    }
    return world.nowMicros();
  }

  private void assertFinalsPass(long time, long timeoutMicros) {
    Layout layout = world.layout();
    SimulatedSubscriber subscriber =
        new SimulatedSubscriber(
            nodes, Interest.ALL_FINALS, layout.settings().windowOf(time), nodes.reads(0, true));
    assertThat(world.runUntil(() -> subscriber.completeBeforeMicros() > time, timeoutMicros))
        .as("all partitions give finals again")
        .isTrue();
    subscriber.close();
  }

  private List<NodeStatus> statuses() {
    return world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .map(machine -> nodes.status(machine.node()))
        .toList();
  }

  private void checkResultsWith(int... crashed) {
    IntStream.of(crashed).forEach(node -> world.machine(node).start());
    producer.stop();
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(2 * SECOND);
    nodes.checkResults();
  }
}
