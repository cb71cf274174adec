package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.query.Interest;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.HeavyLoad;
import io.tidemark.simulator.client.SimulatedSubscriber;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.CostModel;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes pay in simulated time for the views' messages, though not for their computing. */
@Tag("slow")
class ManyViewsTest {
  private static final int NODES = 6;
  private static final int WINDOWS = 8;
  private static final String SQL =
      """
      CREATE VIEW costly%d AS SELECT amount, COUNT(DISTINCT id) AS ids
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '10' MINUTE))
      GROUP BY amount, window_start, window_end HAVING ids > 2;""";

  @Test
  void aHundredViewsMadeAtOnceDelayNoTotals() {
    long withOneMicros = slowestTotalsMicros(1);
    long withAllMicros = slowestTotalsMicros(100);

    KnownBug.expectFailure(
        "costly-views-delay-totals",
        () -> assertThat(withAllMicros).isLessThan(withOneMicros + 25 * MILLI));
  }

  private static long slowestTotalsMicros(int views) {
    World world = new World(1, Cluster.standard(NODES, Settings.DEFAULTS));
    SimulatedCluster nodes = underLoad(world);
    long fromMicros = Settings.DEFAULTS.windowOf(world.nowMicros());
    var interest = new Interest(Stage.TOTALS_FINAL, KeyFilter.ALL, false);
    var totals = new SimulatedSubscriber(nodes, interest, fromMicros, nodes.reads(0, true));
    world.runFor(fromMicros + 3 * SECOND - world.nowMicros());

    String sql = IntStream.range(0, views).mapToObj(SQL::formatted).collect(Collectors.joining());
    var change = SqlChange.compile(sql, Schema.EMPTY, Settings.DEFAULTS, 0).orElseThrow();
    nodes.call(0, node -> node.propose(change, outcome -> {}));
    world.runFor((WINDOWS + 2) * SECOND);

    assertThat(world.machine(0).host().layout().schema().views()).hasSize(views);
    return LongStream.rangeClosed(4, 3 + WINDOWS)
        .map(window -> totals.lagMicros(fromMicros + window * SECOND))
        .max()
        .orElseThrow();
  }

  private static SimulatedCluster underLoad(World world) {
    CostModel costs = new CostModel(20_000 / HeavyLoad.EVENTS_PER_SECOND);
    world.charge(costs);
    SimulatedCluster nodes = new SimulatedCluster(world);
    HeavyLoad load = new HeavyLoad(nodes, new RandomDraws(world.random()));
    for (SimulatedMachine machine : world.machines()) {
      machine.setTuning(costs.tuning());
      machine.setMemoryBudget(costs.scaled(2L << 30));
    }
    world.setWarmingUp(true);
    nodes.bootEmpty(costs.scaled(Scenario.AMPLE));
    nodes.call(0, first -> first.found(requireNonNull(first.status().foundCode()), outcome -> {}));
    new RecoveryCheck(nodes).awaitReady();
    world
        .loop()
        .every(HeavyLoad.PERIOD_MICROS, () -> IntStream.range(0, NODES).forEach(load::sendNext));
    world.runFor(8 * SECOND);
    world.setWarmingUp(false);
    return nodes;
  }
}
