package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The time to final while nodes are slow or starved, under load and with every answer checked. */
@Tag("slow")
class ImpairedFinalsTest {
  private static final int WINDOWS = 15;

  @ParameterizedTest
  @CsvSource({"SLOW_QUORUM, replicas, 3", "STARVED, survive, two-nodes"})
  void finalsAreSoonBackAtTheirHealthyTime(MeasuredFault fault, String setting, String value) {
    assertNearHealthy(runAndAssertReplaced(fault, Map.of(setting, value)), fault, 20);
  }

  @Test
  void finalsAreSoonBackThoughOneNodesLinkIsSlow() {
    Map<String, Double> figures = run(6, Settings.DEFAULTS, MeasuredFault.SLOW);
    assertThat(figures).containsKeys("slow_lasts.totals_ms", "before_ms");

    assertNearHealthy(figures, MeasuredFault.SLOW, 100);
  }

  static Map<String, Double> runAndAssertReplaced(
      MeasuredFault fault, Map<String, String> settings) {
    Map<String, Double> figures = run(12, Settings.of(settings), fault);

    String name = fault.name().toLowerCase(Locale.ROOT);
    assertThat(figures.get(name + ".holder_changes")).isPositive();
    assertThat(figures.get(name + "_ends.holder_changes")).as("as they return").isPositive();
    assertThat(figures.get(name + "_ends.over_1s")).isZero();
    return figures;
  }

  static void assertNearHealthy(
      Map<String, Double> figures, MeasuredFault fault, double nearMillis) {
    assertThat(figures.get(fault.name().toLowerCase(Locale.ROOT) + "_lasts.totals_ms"))
        .isLessThan(figures.get("before_ms") + nearMillis);
  }

  @ParameterizedTest
  @CsvSource({"ALL_DISKS_SLOW", "ALL_STARVED"})
  void troubleThatAllNodesShareMovesNoLane(MeasuredFault fault) {
    Map<String, Double> figures = run(6, Settings.DEFAULTS, fault);

    String name = fault.name().toLowerCase(Locale.ROOT);
    assertThat(figures.get(name + "_lasts.totals_ms")).isGreaterThan(figures.get("before_ms"));
    for (String phase : List.of(name, name + "_lasts", name + "_ends")) {
      assertThat(figures.get(phase + ".holder_changes")).as(phase).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("otherSeeds")
  void norDoesStarvingAllNodesWithAnyOtherSeed(long seed) {
    assertThat(starvingAllMovesALane(seed)).isFalse();
  }

  static LongStream otherSeeds() {
    return LongStream.rangeClosed(2, 30);
  }

  private static boolean starvingAllMovesALane(long seed) {
    return run(seed, 6, Settings.DEFAULTS, MeasuredFault.ALL_STARVED).entrySet().stream()
        .anyMatch(figure -> figure.getKey().endsWith(".holder_changes") && figure.getValue() > 0);
  }

  private static Map<String, Double> run(int nodes, Settings settings, MeasuredFault fault) {
    return run(1, nodes, settings, fault);
  }

  private static Map<String, Double> run(
      long seed, int nodes, Settings settings, MeasuredFault fault) {
    var plan =
        new MeasuredRun.Plan(
            Cluster.standard(nodes, settings),
            MeasuredRun.Clocks.EVERYDAY,
            0,
            List.of(fault),
            WINDOWS,
            false,
            Absence.NOTHING,
            Micros.NEVER);
    SeedResult outcome = MeasuredRun.run(seed, plan, System.out::println);
    assertThat(outcome.violation()).isNull();
    return outcome.figures();
  }
}
