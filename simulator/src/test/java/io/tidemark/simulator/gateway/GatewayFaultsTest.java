package io.tidemark.simulator.gateway;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.gateway.GatewayStatus;
import io.tidemark.host.Counter;
import io.tidemark.ingest.GatewayFrontiers;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.check.SimulatedGateway;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.fault.GatewayFault;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Thirty busy gateways in Virginia, before two nodes in each of three regions. The nodes' clocks
 * declare 100 ms either way. The simulation checks every stamp and receipt as it comes.
 */
@Tag("slow")
class GatewayFaultsTest {
  private static final int GATEWAYS = 30;
  private static final long WINDOW_MICROS = 250 * MILLI;

  /** Timers and messages are a little late, by chance. */
  private static final long JITTER_MICROS = 2 * MILLI;

  private final List<Receipt> receipts = new ArrayList<>();
  private World world;
  private SimulatedCluster nodes;
  private List<SimulatedGateway> gateways;
  private int lastId;

  private void boot(Map<String, String> settings) {
    List<Member> members =
        IntStream.range(0, 6).mapToObj(node -> new Member("n" + node, node % 3)).toList();
    world = new World(1, new Cluster(members, Regions.STANDARD, Settings.of(settings)));
    world.machines().forEach(machine -> machine.setClock(0, 100 * MILLI, 0));
    nodes = new SimulatedCluster(world);
    nodes.boot(64 << 20);
    for (int i = 0; i < GATEWAYS; i++) {
      SimulatedGateway gateway = nodes.addGateway(0, world.random().split());
      gateway.machine().setClock(0, 2 * MILLI, 0);
      gateway.machine().start();
    }
    gateways = nodes.gateways();
    world.runFor(6 * SECOND);
    world.loop().every(1_700, () -> send(gateways.get(lastId % GATEWAYS)));
    world.runFor(SECOND);
    receipts.clear();
  }

  private void boot() {
    boot(Map.of("window", "250ms"));
  }

  private void send(SimulatedGateway gateway) {
    Event event = Event.signal("e" + ++lastId, "m" + lastId % 500).withSent(world.nowMicros());
    gateway.submit(List.of(event), given -> receipts.add(given.get(0)));
  }

  @Test
  void inCalmNothingIsStampedAgainAndStampsAreNarrow() {
    boot();
    long before = restamped();
    world.runFor(5 * SECOND);

    assertThat(restamped() - before).isZero();
    assertThat(receipts)
        .hasSizeGreaterThan(2_500)
        .allMatch(
            one -> one instanceof Receipt.Saved saved && saved.stamp().uncertainty() < 12 * MILLI);
    nodes.checkResults();
  }

  /** A tenth of them lie, and a third suffer any other fault. */
  @ParameterizedTest
  @EnumSource(GatewayFault.class)
  void aFaultOfGatewaysAddsAtMostTheNodesPatienceToAFinal(GatewayFault fault) {
    boot();
    // The other regions have no gateways, and would otherwise hide what happens in this one.
    world.machines().forEach(machine -> machine.setClock(0, MILLI, 0));
    world.runFor(SECOND);
    Interest totals = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    var subscriber =
        new SimulatedSubscriber(nodes, totals, world.nowMicros(), nodes.reads(1, true));
    world.runFor(2 * SECOND);
    long calm = slowestWindow(subscriber, SECOND);

    RandomDraws draws = new RandomDraws(world.random());
    List<Runnable> repairs =
        gateways.stream()
            .limit(GATEWAYS / (fault.isLie() ? 10 : 3))
            .map(gateway -> fault.begin(world, gateway, draws))
            .toList();
    world.runFor(3 * SECOND + 7 * MILLI);
    repairs.forEach(Runnable::run);
    world.runFor(3 * SECOND);

    assertThat(slowestWindow(subscriber, 6 * SECOND))
        .isLessThanOrEqualTo(calm + GatewayFrontiers.PATIENCE_MICROS + JITTER_MICROS);
    assertThat(gateways).allMatch(gateway -> gateway.status().node().isPresent());
    subscriber.close();
    nodes.checkResults();
  }

  @Test
  void pausedGatewaysAreWaitedForOnlyOnce() {
    aFaultOfGatewaysAddsAtMostTheNodesPatienceToAFinal(GatewayFault.PAUSE);

    assertThat(IntStream.of(0, 3).mapToObj(nodes::gatewaysOf).flatMap(List::stream))
        .filteredOn(gateway -> gateway.timesPassedOver() > 0)
        .hasSize(GATEWAYS / 3)
        .allMatch(gateway -> gateway.timesPassedOver() == 1 && gateway.awaited());
  }

  @Test
  void aTenthOfTheWitnessesThatAgreeOnAWrongTimeAreOutvoted() {
    boot();
    gateways.stream().limit(3).forEach(liar -> GatewayFault.misset(world, liar, 40 * MILLI));
    world.runFor(8 * SECOND);

    assertThat(nodes.gatewaysOf(0))
        .filteredOn(GatewayStatus::outvoted)
        .extracting(GatewayStatus::name)
        .containsExactly("gateway-0", "gateway-1", "gateway-2");
    assertThat(receipts)
        .allMatch(
            one -> one instanceof Receipt.Saved saved && saved.stamp().uncertainty() < 12 * MILLI);
    nodes.checkResults();
  }

  /** With a grace, no frontier would catch a stale stamp. */
  @Test
  void aGatewayWhoseStopwatchStoodStillGivesNoStaleStamp() {
    boot(Map.of("grace", "1s"));
    long before = restamped();

    gateways.forEach(gateway -> gateway.machine().suspend());
    world.runFor(200 * MILLI);
    gateways.forEach(gateway -> gateway.machine().resume());
    world.runFor(2 * SECOND);

    assertThat(restamped()).isGreaterThan(before);
    assertThat(receipts).allMatch(Receipt.Saved.class::isInstance);
    nodes.checkResults();
  }

  @Test
  void aGatewayWhoseClocksHaveBothLeaptIsSoonWaitedForAgain() {
    boot();
    // Alone, since the wait for any other gateway would cover for it.
    gateways.stream().skip(1).forEach(other -> other.machine().kill());
    SimulatedGateway gateway = gateways.get(0);
    world.runFor(SECOND);

    gateway.noteLie();
    gateway.machine().clock().jump(850 * MILLI);
    gateway.machine().monotonic().leap(850 * MILLI);
    world.runFor(300 * MILLI);
    long before = restamped();
    world.runFor(3 * SECOND);

    assertThat(restamped() - before).isZero();
    nodes.checkResults();
  }

  @Test
  void aNodeThatWasPausedKeepsTheStampsThatItsGatewaysMadeMeanwhile() {
    boot();
    long before = restamped();

    for (int i = 0; i < 10; i++) {
      world.machine(0).pause();
      world.runFor(60 * MILLI);
      world.machine(0).resume();
      world.runFor(333 * MILLI);
    }

    assertThat(restamped() - before).isZero();
    nodes.checkResults();
  }

  @Test
  void aNodesPlannedStopCostsNoProducerARefusal() {
    boot();

    nodes.shutDown(world.machine(0));
    world.runFor(6 * SECOND);

    assertThat(receipts).allMatch(Receipt.Saved.class::isInstance);
    assertThat(nodesInUse()).containsExactly(3);
    nodes.checkResults();
  }

  @Test
  void gatewaysLeaveASilentNodeWithinHalfASecond() {
    boot();

    world.machine(0).crash();
    world.runFor(SECOND / 2);

    assertThat(nodesInUse()).containsExactly(3);
    world.runFor(2 * SECOND);
    assertThat(receipts).noneMatch(Receipt.Refused.class::isInstance);
    assertThat(receipts).anyMatch(Receipt.Unknown.class::isInstance);
    nodes.checkResults();
  }

  @Test
  void gatewaysUseTheNearestRegionWhileTheirOwnHasNoNodeAndThenComeBack() {
    boot();

    IntStream.of(0, 3).forEach(node -> world.machine(node).kill());
    world.runFor(5 * SECOND);
    receipts.clear();
    world.runFor(SECOND);

    assertThat(nodesInUse()).containsExactly(1, 4);
    assertThat(receipts).hasSizeGreaterThan(500).allMatch(Receipt.Saved.class::isInstance);
    assertThat(nodes.gatewaysOf(1)).isNotEmpty().noneMatch(one -> one.awaited() || one.witness());

    IntStream.of(0, 3).forEach(node -> world.machine(node).start());
    world.runFor(15 * SECOND);

    assertThat(nodesInUse()).containsExactly(0, 3);
    assertThat(nodes.gatewaysOf(1)).isEmpty();
    nodes.checkResults();
  }

  private List<Integer> nodesInUse() {
    return gateways.stream()
        .map(one -> one.status().node().orElse(-1))
        .distinct()
        .sorted()
        .toList();
  }

  /** Of the windows that have ended in so long a time, up to a second ago. */
  private long slowestWindow(SimulatedSubscriber subscriber, long spanMicros) {
    long last = world.layout().settings().windowOf(world.nowMicros() - SECOND);
    return LongStream.range(0, spanMicros / WINDOW_MICROS)
        .map(i -> subscriber.lagMicros(last - i * WINDOW_MICROS))
        .max()
        .orElseThrow();
  }

  private long restamped() {
    return nodes.count(counters -> counters.get(Counter.GATEWAY_EVENTS_RESTAMPED));
  }
}
