package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gossip.Trouble;
import io.tidemark.host.Counter;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Slow nodes and slow links in four regions of three nodes. */
@Tag("slow")
class SmallRegionsTest {
  private static final int VICTIM = 9;
  private static final int NEIGHBOUR = 5;
  private static final int JUDGE = 2;
  private static final long VERDICT_MICROS = 28 * SECOND;

  private final BareCluster cluster =
      new BareCluster(IntStream.range(0, 12).map(node -> node % 4).toArray());
  private final World world = cluster.world;

  @BeforeEach
  void warmUp() {
    world.runFor(16 * SECOND);
  }

  @Test
  void aSluggishNodeIsSparedAndKeepsItsOwnLane() {
    Cancellable cure = spareVictim();
    assertThat(lanesOf(VICTIM)).containsExactly(VICTIM);
    assertThat(cluster.node(VICTIM).status().copies().notReady()).isEmpty();

    cure.cancel();
    world.runFor(50 * SECOND);
    assertThat(impaired()).hasSize(1);
    cluster.awaitWhole();
    assertThat(impairments()).isOne();
  }

  @Test
  void itsNeighboursDoNotComputeItsPartitions() {
    spareVictim();

    assertThat(world.layout().partitionsOf(VICTIM)).isNotEmpty();
    for (int node : cluster.running()) {
      assertThat(cluster.node(node).status().copies().partitions())
          .containsExactlyInAnyOrderElementsOf(
              IntStream.of(world.layout().partitionsOf(node)).boxed().toList());
    }
  }

  @Test
  void aNodeThatIsStarvedAgainGetsOnlyItsOwnLaneBackAtFirst() {
    for (int spell = 0; spell < 2; spell++) {
      assertThat(impaired()).isEmpty();
      Cancellable cure = world.machine(VICTIM).starve(200 * MILLI, 20 * MILLI);
      world.runFor(10 * SECOND);
      cure.cancel();
      world.runFor(25 * SECOND);
    }

    assertThat(lanesOf(VICTIM)).containsExactly(VICTIM);
    assertThat(cluster.node(VICTIM).status().copies().notReady()).isEmpty();
  }

  @Test
  void aNodeThatWasMissedIsSparedAgainAfterTwoMinutes() {
    spareVictim();
    Cancellable cure = world.machine(NEIGHBOUR).starve(83 * MILLI, 5 * MILLI);
    world.runFor(8 * SECOND);
    assertThat(impaired()).doesNotContainKey("node-" + VICTIM);

    cure.cancel();
    world.runFor(130 * SECOND);
    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.SLUGGISH));
  }

  @Test
  void itReturnsWhenANeighbourDies() {
    spareVictim();
    world.machine(NEIGHBOUR).kill();
    world.runFor(8 * SECOND);

    assertThat(impaired()).isEmpty();
  }

  @Test
  void itReturnsWhenANeighbourIsWorseOffAndDoesNotGoAgain() {
    spareVictim();
    Cancellable cure = world.machine(NEIGHBOUR).starve(83 * MILLI, 5 * MILLI);
    world.runFor(8 * SECOND);
    assertThat(impaired()).doesNotContainKey("node-" + VICTIM);

    cure.cancel();
    world.runFor(3 * VERDICT_MICROS);
    assertThat(world.machine(VICTIM).host().counters().get(Counter.IMPAIRMENTS)).isOne();
  }

  @Test
  void nobodyIsSparedWhenTwoOfARegionOrAllNodesAreSluggish() {
    List.of(VICTIM, NEIGHBOUR).forEach(this::slowDown);
    world.runFor(2 * VERDICT_MICROS);
    assertThat(impairments()).isZero();

    IntStream.range(0, 12)
        .filter(node -> node != VICTIM && node != NEIGHBOUR)
        .forEach(this::slowDown);
    world.runFor(2 * VERDICT_MICROS);
    assertThat(impairments()).isZero();
  }

  @Test
  void aNodeBehindASlowLinkStaysOutUntilThatIsMended() {
    world.network().slowSending(VICTIM, 200 * MILLI);
    world.runFor(60 * SECOND);
    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.SLOW_LINK));
    assertThat(lanesOf(VICTIM)).isEmpty();

    world.network().heal();
    world.runFor(20 * SECOND);
    assertThat(impaired()).isEmpty();
    assertThat(lanesOf(VICTIM)).contains(VICTIM);
    assertThat(impairments()).isOne();
  }

  @Test
  void soDoesOneThatStartsBehindIt() {
    world.machine(VICTIM).kill();
    world.network().slowSending(VICTIM, 200 * MILLI);
    world.machine(VICTIM).start();
    world.runFor(30 * SECOND);

    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.SLOW_LINK));
  }

  @Test
  void nobodyStepsAsideWhenAllLinksAreSlow() {
    IntStream.range(0, 12).forEach(node -> world.network().slowSending(node, 200 * MILLI));
    world.runFor(30 * SECOND);
    world.network().heal();
    world.runFor(10 * SECOND);

    assertThat(impairments()).isZero();
  }

  private Cancellable spareVictim() {
    Cancellable cure = slowDown(VICTIM);
    world.runFor(VERDICT_MICROS);
    assertThat(impaired()).isEqualTo(Map.of("node-" + VICTIM, Trouble.SLUGGISH));
    return cure;
  }

  /** Each has its own period, or they would always wake together. */
  private Cancellable slowDown(int node) {
    return world.machine(node).starve(34 * MILLI + node * MILLI / 3, 3 * MILLI);
  }

  private Map<String, Trouble> impaired() {
    return cluster.node(JUDGE).status().impaired();
  }

  private List<Integer> lanesOf(int node) {
    return cluster.node(node).status().copies().lanes().stream()
        .filter(ReplicaStatus.HeldLane::votes)
        .map(ReplicaStatus.HeldLane::lane)
        .toList();
  }

  private long impairments() {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.IMPAIRMENTS))
        .sum();
  }
}
