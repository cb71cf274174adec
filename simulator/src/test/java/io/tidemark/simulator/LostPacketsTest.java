package io.tidemark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It fails if a hop on a final's way does not call {@code Network.expedite}. */
@Tag("slow")
class LostPacketsTest {
  /** Each takes minutes, so the next is run only if the bug has not shown yet. */
  private static final long[] SEEDS = {1, 3, 5};

  private static final int LIMIT_MILLIS = 30;
  private static final int WINDOWS = 20;
  private static final Pattern WINDOW =
      Pattern.compile("packet_loss(?:_lasts)?, window [^:]+: totals (\\d+), pairs (\\d+).*");

  private record Run(Map<String, Double> figures, List<MatchResult> windows) {
    static Run of(long seed) {
      var plan =
          new MeasuredRun.Plan(
              Cluster.standard(48, Settings.DEFAULTS),
              MeasuredRun.Clocks.EVERYDAY,
              0,
              List.of(MeasuredFault.PACKET_LOSS),
              WINDOWS,
              false,
              Absence.NOTHING,
              0);
      StringBuilder report = new StringBuilder();
      SeedResult outcome = MeasuredRun.run(seed, plan, report::append);
      assertThat(outcome.violation()).isNull();
      return new Run(outcome.figures(), WINDOW.matcher(report).results().toList());
    }

    List<String> lateWindows() {
      return windows.stream()
          .filter(
              window ->
                  isLate(window.group(1), "totals_ms_max")
                      || isLate(window.group(2), "pairs_ms_max"))
          .map(MatchResult::group)
          .toList();
    }

    /** The report rounds down. */
    private boolean isLate(String millis, String figure) {
      return Integer.parseInt(millis) + 1 > calm(figure) + LIMIT_MILLIS;
    }

    private double calm(String figure) {
      return requireNonNull(figures.get("calm." + figure));
    }

    void assertNoWindowIsDelayedBy(int millis) {
      for (String phase : List.of("packet_loss.", "packet_loss_lasts.")) {
        for (String figure : List.of("totals_ms_max", "pairs_ms_max")) {
          assertThat(figures.get(phase + figure))
              .as(phase + figure)
              .isLessThan(calm(figure) + millis);
        }
      }
    }
  }

  @Test
  void lostPacketsDelayNoWindowByMoreThan30Milliseconds() {
    Run run = guardedRun(SEEDS[0]);
    for (int i = 1; i < SEEDS.length && run.lateWindows().isEmpty(); i++) {
      run = guardedRun(SEEDS[i]);
    }

    Run last = run;
    KnownBug.expectFailure(
        "lost-copy-delays-a-window", () -> last.assertNoWindowIsDelayedBy(LIMIT_MILLIS));
  }

  /** A packet and a copy are seldom both lost, and that costs only the way from the next hub. */
  private static Run guardedRun(long seed) {
    Run run = Run.of(seed);
    assertThat(run.windows()).hasSize(WINDOWS);
    assertThat(run.lateWindows()).as("late windows of seed " + seed).hasSizeLessThan(2);
    run.assertNoWindowIsDelayedBy(45);
    return run;
  }
}
