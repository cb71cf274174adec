package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TinyMemoryWithColdStoreTest {
  /**
   * Each of these seeds draws a few KB of memory, or tiny objects, and each has shown the bug. The
   * later ones run only if a change of timing lets the earlier ones pass.
   */
  @Test
  void allFinalsAreStoredAndGivenWithinHalfAMinuteOfTheLastFault() {
    Optional<String> violation =
        Stream.of(77_200_064, 77_200_184, 77_200_564, 77_200_406)
            .map(seed -> Objects.toString(SeedRun.runWithColdStore(seed, 0, false).violation(), ""))
            .filter(text -> !text.isEmpty())
            .findFirst();

    violation.ifPresent(
        text ->
            assertThat(text)
                .contains("RECOVERY")
                .containsAnyOf("to give all its finals", "the cold store to have all"));
    KnownBug.expectFailure("reading-finals-seed-92008", () -> assertThat(violation).isEmpty());
  }
}
