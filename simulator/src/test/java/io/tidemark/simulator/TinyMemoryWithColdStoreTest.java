package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TinyMemoryWithColdStoreTest {
  /** This seed draws a few KB of memory. A change to the draws may call for another. */
  @Test
  void allFinalsAreGivenWithinHalfAMinuteOfTheLastFault() {
    var violation = SeedRun.runWithColdStore(77_200_064, 0, false).violation();

    if (violation != null) {
      assertThat(violation.toString()).contains("RECOVERY", "to give all its finals");
    }
    KnownBug.expectFailure("reading-finals-seed-92008", () -> assertThat(violation).isNull());
  }
}
