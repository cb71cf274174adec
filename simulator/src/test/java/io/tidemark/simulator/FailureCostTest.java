package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * What a lost region makes the cluster read and send must grow with what its nodes held, and not
 * with the cluster. Each node holds the same at any size, so two sizes are compared by lost node.
 */
@Tag("slow")
class FailureCostTest {
  private static final int EVENTS_PER_NODE_SECOND = 5_000;

  /** The larger cluster is three times the smaller, and a replay of all lanes grows as much. */
  private static final double MAX_GROWTH = 1.3;

  private static final double SLOWEST_WINDOW_MILLIS = 1_000;

  @Test
  void aLostNodeCostsTheSameInAClusterOfThreeTimesTheSize() {
    Map<String, String> settings = Map.of("partitions", "2", "horizon", "4s", "away_after", "1s");

    for (SeedResult outcome : compare(6, 18, settings, 4, 141)) {
      assertThat(outcome.figures().get("calm.scrubbed_mb_per_node")).isLessThan(11.5);
    }
  }

  @Test
  void andSoItDoesWithManyRowsAndColumns() {
    compare(24, 72, Map.of("horizon", "10s"), 14, 543);
  }

  /** A joining node owns no partition, and follows the feeds only for their frontier. */
  @Test
  void nodesThatJoinHaveNoOldEntriesReadForThem() {
    Settings settings = Settings.of(Map.of("partitions", "2", "horizon", "4s"));
    SeedResult outcome = run(12, settings, MeasuredFault.ADD_NODES, 6);

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.figures().get("add_nodes.lanes_read_mb"))
        .as("beyond what is read in calm")
        .isLessThan(outcome.figures().get("calm.lanes_read_mb"));
  }

  private static SeedResult run(int nodes, Settings settings, MeasuredFault fault, int windows) {
    MeasuredRun.Plan plan =
        new MeasuredRun.Plan(
            Cluster.standard(nodes, settings),
            MeasuredRun.Clocks.EVERYDAY,
            EVENTS_PER_NODE_SECOND,
            List.of(fault),
            windows,
            false,
            Absence.NOTHING,
            Micros.NEVER);
    return MeasuredRun.run(0, plan, System.out::println);
  }

  /** {@code mostMegabytes} is for each lost node of the larger cluster, with all scrubbing. */
  private static List<SeedResult> compare(
      int small, int large, Map<String, String> settings, int windows, double mostMegabytes) {
    SeedResult ofSmall = loseARegion(small, Settings.of(settings), windows);
    SeedResult ofLarge = loseARegion(large, Settings.of(settings), windows);
    double few = megabytesPerLostNode(ofSmall, small);
    double many = megabytesPerLostNode(ofLarge, large);

    assertThat(few).isPositive();
    assertThat(many).as("against %.0f MB at %d nodes", few, small).isLessThan(MAX_GROWTH * few);
    assertThat(sum(ofLarge, "scrubbed_mb_per_node"))
        .as("what each node scrubs meanwhile")
        .isPositive()
        .isLessThan(MAX_GROWTH * sum(ofSmall, "scrubbed_mb_per_node"));
    double withScrubbing = many + sum(ofLarge, "scrubbed_mb_per_node") * large / lostOf(large);
    System.out.printf("With scrubbing, a lost node of %d costs %.1f MB.%n", large, withScrubbing);
    assertThat(withScrubbing).isLessThan(mostMegabytes);
    return List.of(ofSmall, ofLarge);
  }

  private static SeedResult loseARegion(int nodes, Settings settings, int windows) {
    SeedResult outcome = run(nodes, settings, MeasuredFault.REGION_KILL, windows);

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.figures().get("during_ms")).isLessThan(SLOWEST_WINDOW_MILLIS);
    assertThat(outcome.figures().get("after_ms")).isLessThan(SLOWEST_WINDOW_MILLIS);
    return outcome;
  }

  private static double megabytesPerLostNode(SeedResult outcome, int nodes) {
    return sum(outcome, "_mb") / lostOf(nodes);
  }

  private static int lostOf(int nodes) {
    return nodes / Regions.STANDARD.names().size();
  }

  /** From the kill until its nodes have been back for as long as they were away. */
  private static double sum(SeedResult outcome, String suffix) {
    return outcome.figures().entrySet().stream()
        .filter(figure -> figure.getKey().matches("region_kill.*" + suffix))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }
}
