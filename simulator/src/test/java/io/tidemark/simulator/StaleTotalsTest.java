package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedScorer;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a scorer is refused recent totals, and when it is not. */
@Tag("slow")
class StaleTotalsTest {
  private static final String KEY = "shop";

  private World world;
  private SimulatedCluster nodes;

  @Test
  void anOwnerThatIsCutOffGivesNoZerosUnlessTheyAreAllowed() {
    boot(Map.of());
    int owner = world.layout().owners(world.layout().partitionOf(KEY))[0];
    TotalsReader inside = readerWithin(owner);
    TotalsReader reachingAll = SimulatedScorer.readerBeside(nodes, owner);
    Cancellable cut = world.network().isolate(owner);
    world.runFor(3 * SECOND);

    assertThat(read(inside, totals()).failure())
        .isInstanceOfSatisfying(
            Answer.Unavailable.class,
            answer -> assertThat(answer.detail()).contains("out of its reach"));
    assertThat(read(inside, totals().allowStale()).results().get(0).completeBeforeMicros())
        .isLessThan(world.nowMicros() - 2 * SECOND);
    assertThat(read(reachingAll, totals()).results().get(0).owner()).isNotEqualTo(owner);

    cut.cancel();
    world.runFor(3 * SECOND);
    assertThat(read(inside, totals()).failure()).isNull();
  }

  @Test
  void neitherGraceNorAStalledLaneWhoseHomeIsInReachIsAReason() {
    boot(Map.of("grace", "10s"));
    int[] stopped = holdersWhoseOwnLanesGoOnWithoutThem();
    int reader =
        IntStream.range(0, 6)
            .filter(node -> node != stopped[0] && node != stopped[1])
            .findFirst()
            .orElseThrow();
    TotalsReader scorer = SimulatedScorer.readerBeside(nodes, reader);
    assertThat(read(scorer, totals()).failure()).isNull();

    IntStream.of(stopped).forEach(node -> world.machine(node).kill());
    world.runFor(10 * SECOND);

    assertThat(read(scorer, totals()).results().get(0).completeBeforeMicros())
        .isLessThan(world.nowMicros() - 19 * SECOND);
  }

  /** Two that hold some other node's lane together, and neither holds the other's. */
  private int[] holdersWhoseOwnLanesGoOnWithoutThem() {
    return IntStream.range(0, 6)
        .mapToObj(lane -> othersHolding(lane).toArray())
        .filter(
            pair ->
                othersHolding(pair[0]).noneMatch(node -> node == pair[1])
                    && othersHolding(pair[1]).noneMatch(node -> node == pair[0]))
        .findFirst()
        .orElseThrow();
  }

  private IntStream othersHolding(int lane) {
    return IntStream.of(world.layout().holders(lane)).filter(node -> node != lane);
  }

  @Test
  void norIsOneNodeAfterAnotherThatHeldTheSameLane() {
    var cluster = new BareCluster(Settings.of(Map.of("grace", "10s")), 0, 1, 2, 3, 4);
    world = cluster.world;
    int[] holders = world.layout().holders(0);
    TotalsReader scorer = scorerAt(cluster, holders[2]);
    for (int node : new int[] {holders[0], holders[1]}) {
      world.machine(node).crash();
      for (int i = 0; i < 60; i++) {
        assertThat(read(scorer, totals()).failure()).isNull();
        world.runFor(SECOND / 4);
      }
    }
  }

  @Test
  void norIsARegionWithItsLanesInALargeCluster() {
    int[] regions = IntStream.range(0, 36).map(node -> node % 6).toArray();
    var cluster = new BareCluster(Settings.of(Map.of("grace", "10s")), regions);
    world = cluster.world;
    TotalsReader scorer = scorerAt(cluster, 0);
    IntStream.of(world.layout().nodesIn(1)).forEach(node -> world.machine(node).crash());

    for (int i = 0; i < 60; i++) {
      assertThat(read(scorer, totals()).failure()).isNull();
      world.runFor(SECOND / 4);
    }
  }

  @Test
  void theLargerSideRefusesWhileTheSmallerHasAHomeAndMostOfItsHolders() {
    var cluster = new BareCluster(0, 1, 2, 3, 4);
    world = cluster.world;
    int[] holders = world.layout().holders(0);
    TotalsReader scorer = scorerAt(cluster, holders[2]);
    Cancellable cut = world.network().isolate(holders[0], holders[1]);
    world.runFor(5 * SECOND / 2);

    for (int i = 0; i < 30; i++) {
      assertThat(read(scorer, totals()).failure()).isInstanceOf(Answer.Unavailable.class);
      world.runFor(SECOND);
    }
    assertThat(read(scorer, totals().allowStale()).failure()).isNull();
    cut.cancel();
    cluster.awaitWhole();
    assertThat(read(scorer, totals()).failure()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "5, true"})
  void itGoesOnRefusingUntilWhatWasSavedInTheCutHasArrived(int graceSeconds, boolean homeReturns) {
    var cluster = new BareCluster(Settings.of(Map.of("grace", graceSeconds + "s")), 0, 1, 2, 3, 4);
    world = cluster.world;
    int[] holders = world.layout().holders(0);
    TotalsReader scorer = scorerAt(cluster, holders[2]);
    Cancellable cut = world.network().isolate(holders[0], holders[1]);
    world.runFor(15 * SECOND);
    if (!homeReturns) {
      world.network().isolate(0);
    }
    cut.cancel();
    long endMicros = world.nowMicros();
    List<TotalsRead> reads = new ArrayList<>();

    while (world.nowMicros() < endMicros + 8 * SECOND) {
      reads.add(totals());
      scorer.start(reads.get(reads.size() - 1), () -> {});
      world.runFor(SECOND / 50);
    }
    world.runFor(5 * SECOND);

    assertThat(reads.get(reads.size() - 1).failure()).isNull();
    assertThat(reads)
        .filteredOn(read -> read.failure() == null)
        .allSatisfy(
            read ->
                assertThat(read.results().get(0).completeBeforeMicros())
                    .isGreaterThan(endMicros - (graceSeconds + 3) * SECOND));
  }

  @Test
  void alsoIfOneOfThoseIsAStandInForANodeThatHasJustReturned() {
    var cluster = new BareCluster(0, 1, 2, 3, 4);
    world = cluster.world;
    int[] usual = world.layout().holders(0);
    int standIn =
        world.layout().holders(0, Availability.of(node -> node != usual[1], any -> true))[1];
    Cancellable away = world.network().isolate(usual[1]);
    world.runFor(20 * SECOND);
    world.network().isolate(0, standIn);
    away.cancel();
    world.runFor(6 * SECOND);

    assertThat(read(scorerAt(cluster, usual[2]), totals()).failure())
        .isInstanceOf(Answer.Unavailable.class);
  }

  @Test
  void aNodeThatWakesFromASuspensionGivesNoOldWindowAsTheOpenOne() {
    var cluster = new BareCluster(0, 1, 2);
    world = cluster.world;
    TotalsReader scorer = scorerAt(cluster, 0);
    Cancellable cut = world.network().isolate(0);
    world.machine(0).suspend();
    world.runFor(8 * SECOND);
    world.machine(0).resume();

    assertThat(askAlone(cluster, false)).isInstanceOf(Answer.Unavailable.class);
    assertThat(askAlone(cluster, true)).isInstanceOf(Answer.Unavailable.class);
    cut.cancel();
    cluster.awaitWhole();
    assertThat(read(scorer, totals()).results().get(0).window())
        .isGreaterThan(world.nowMicros() - 2 * SECOND);
  }

  @Test
  void oneWhoseClockHasOnlyJumpedAnswersOnceItsPeersHaveSaidSo() {
    var cluster = new BareCluster(0, 1, 2);
    world = cluster.world;
    world.machine(0).clock().jump(8 * SECOND);
    world.runFor(SECOND);

    assertThat(askAlone(cluster, false))
        .isInstanceOfSatisfying(
            Answer.Blocks.class,
            open -> assertThat(open.nextMicros()).isCloseTo(world.nowMicros(), within(SECOND)));
  }

  /** What node 0 itself says of the open window. */
  private Answer askAlone(BareCluster cluster, boolean allowsStale) {
    int partition = world.layout().partitionOf(KEY);
    var query =
        new Query.RecentTotals(partition, List.of(KEY), Query.RecentTotals.OPEN, 1, allowsStale);
    AtomicReference<Answer> answer = new AtomicReference<>();
    cluster.on(0, node -> node.querySender().ask(0, query, 0, answer::set));
    assertThat(world.runUntil(() -> answer.get() != null, SECOND)).isTrue();
    return answer.get();
  }

  private TotalsReader scorerAt(BareCluster cluster, int node) {
    QuerySender sender = cluster.node(node).querySender();
    return new TotalsReader(HedgedReads.at(node, world::layout, sender, world.loop()));
  }

  @Test
  void norAreMostNodesIfTheirLanesGoOn() {
    var cluster = new BareCluster(Settings.of(Map.of("grace", "10s")), 0, 1, 2, 2, 2, 2, 2);
    world = cluster.world;
    IntStream.range(2, 7).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    TotalsReader scorer = scorerAt(cluster, 0);

    assertThat(read(scorer, totals()).failure()).isNull();
  }

  @Test
  void norAreTheyInALargerClusterWhereNewsOfEachLaneTakesLonger() {
    int[] regions = IntStream.range(0, 36).map(node -> Math.min(node / 4, 4)).toArray();
    var cluster = new BareCluster(Settings.of(Map.of("grace", "10s")), regions);
    world = cluster.world;
    IntStream.range(16, 36).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    TotalsReader scorer = scorerAt(cluster, 0);

    for (int i = 0; i < 20; i++) {
      assertThat(read(scorer, totals()).failure()).isNull();
      world.runFor(SECOND / 4);
    }
  }

  @Test
  void twoOfFiveThatLeadTheLaneOfASilentNodeStillGiveNoZeros() {
    var cluster = new BareCluster(0, 1, 2, 3, 4);
    world = cluster.world;

    assertRefusesOnceCutOff(
        cluster, IntStream.of(world.layout().holders(0)).filter(node -> node != 0).toArray());
  }

  @Test
  void norDoTheyIfTheyLeadMostLanesWhileAnotherGoesOnWithoutThem() {
    var cluster = new BareCluster(0, 1, 2, 3, 4);
    world = cluster.world;
    assertThat(world.layout().holders(4)).doesNotContain(0, 2);

    assertRefusesOnceCutOff(cluster, 2, 0);
  }

  private void assertRefusesOnceCutOff(BareCluster cluster, int... side) {
    world.network().isolate(side);
    world.runFor(10 * SECOND);
    TotalsReader scorer = scorerAt(cluster, side[0]);
    String key =
        IntStream.range(0, 100)
            .mapToObj(number -> KEY + number)
            .filter(
                one ->
                    IntStream.of(world.layout().owners(world.layout().partitionOf(one)))
                        .anyMatch(owner -> owner == side[0]))
            .findFirst()
            .orElseThrow();

    assertThat(read(scorer, new TotalsRead(world.layout(), List.of(key), 1)).failure())
        .isInstanceOfSatisfying(
            Answer.Unavailable.class,
            answer -> assertThat(answer.detail()).contains("out of its reach"));
  }

  private void boot(Map<String, String> settings) {
    world = new World(1, Cluster.standard(6, Settings.of(settings)));
    nodes = new SimulatedCluster(world);
    nodes.boot(1 << 20);
    new RecoveryCheck(nodes).awaitReady();
    world.runFor(3 * SECOND);
  }

  /** As for an HTTP call, which that node makes over its own links. */
  private TotalsReader readerWithin(int number) {
    AtomicReference<QuerySender> sender = new AtomicReference<>();
    nodes.call(number, node -> sender.set(node.querySender()));
    world.runFor(SECOND);
    return new TotalsReader(HedgedReads.at(number, world::layout, sender.get(), world.loop()));
  }

  private TotalsRead totals() {
    return new TotalsRead(world.layout(), List.of(KEY), 1);
  }

  /** A scorer can't wait for the owners that are out of its reach. */
  private TotalsRead read(TotalsReader reader, TotalsRead read) {
    AtomicBoolean done = new AtomicBoolean();
    reader.start(read, () -> done.set(true));
    assertThat(world.runUntil(done::get, 2 * SECOND)).isTrue();
    return read;
  }
}
