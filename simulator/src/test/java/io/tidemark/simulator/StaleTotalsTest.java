package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.QuerySender;
import io.tidemark.query.TotalsRead;
import io.tidemark.query.TotalsReader;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.SimulatedScorer;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
            Answer.Unavailable.class, answer -> assertThat(answer.detail()).contains("most lanes"));
    assertThat(read(inside, totals().allowStale()).results().get(0).completeBeforeMicros())
        .isLessThan(world.nowMicros() - 2 * SECOND);
    assertThat(read(reachingAll, totals()).results().get(0).owner()).isNotEqualTo(owner);

    cut.cancel();
    world.runFor(3 * SECOND);
    assertThat(read(inside, totals()).failure()).isNull();
  }

  @Test
  void neitherGraceNorAStalledLaneIsAReason() {
    boot(Map.of("grace", "10s"));
    int[] stopped = IntStream.of(world.layout().holders(0)).limit(2).toArray();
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

  @Test
  void norAreMostNodesIfTheirLanesGoOn() {
    var cluster = new BareCluster(Settings.of(Map.of("grace", "10s")), 0, 1, 2, 2, 2, 2, 2);
    world = cluster.world;
    IntStream.range(2, 7).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    QuerySender sender = cluster.node(0).querySender();
    var scorer = new TotalsReader(HedgedReads.at(0, world::layout, sender, world.loop()));

    assertThat(read(scorer, totals()).failure()).isNull();
  }

  @Test
  void norAreTheyInALargerClusterWhereNewsOfEachLaneTakesLonger() {
    int[] regions = IntStream.range(0, 36).map(node -> Math.min(node / 4, 4)).toArray();
    var cluster = new BareCluster(Settings.of(Map.of("grace", "10s")), regions);
    world = cluster.world;
    IntStream.range(16, 36).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    QuerySender sender = cluster.node(0).querySender();
    var scorer = new TotalsReader(HedgedReads.at(0, world::layout, sender, world.loop()));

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
    QuerySender sender = cluster.node(side[0]).querySender();
    var scorer = new TotalsReader(HedgedReads.at(side[0], world::layout, sender, world.loop()));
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
            Answer.Unavailable.class, answer -> assertThat(answer.detail()).contains("most lanes"));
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
