package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ServerHostTest {
  @Test
  void ownersSpillBeforeTheHeapIsFullWhateverMemoryMbSays() {
    assertThat(budgetMb("0")).isEqualTo(256);
    assertThat(budgetMb("1")).isEqualTo(1);
    assertThat(budgetMb("999999999")).isEqualTo(256);
  }

  @Test
  void aSmallHeapKeepsMoreThanHalfForTheRestOfTheNode() {
    assertThat(LongStream.of(64, 96, 128, 160, 256, 384, 800))
        .map(heapMb -> ServerHost.memoryBudget(Settings.DEFAULTS, heapMb << 20, 1) >> 20)
        .containsExactly(16L, 24L, 32L, 44L, 97L, 168L, 400L);
  }

  private static long budgetMb(String memoryMb) {
    return ServerHost.memoryBudget(Settings.of(Map.of("memory_mb", memoryMb)), 1L << 30, 2) >> 20;
  }
}
