package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.host.MemoryBudget;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ServerHostTest {
  @Test
  void ownersSpillBeforeTheHeapIsFullWhateverMemoryMbSays() {
    assertThat(budgetMb("0")).isEqualTo(2048);
    assertThat(budgetMb("1")).isEqualTo(1);
    assertThat(budgetMb("999999999")).isEqualTo(2048);
  }

  @Test
  void aSmallHeapKeepsMoreThanAThirdOutsideTheBudget() {
    assertThat(LongStream.of(64, 96, 128, 160, 256, 384, 800))
        .map(heapMb -> ServerHost.memory(Settings.DEFAULTS, heapMb << 20, 1).totalBytes() >> 20)
        .containsExactly(21L, 36L, 60L, 84L, 156L, 252L, 533L);
  }

  private static long budgetMb(String memoryMb) {
    return ServerHost.memory(Settings.of(Map.of("memory_mb", memoryMb)), 8L << 30, 2)
            .ceilingBytes(MemoryBudget.Use.STATE)
        >> 20;
  }
}
