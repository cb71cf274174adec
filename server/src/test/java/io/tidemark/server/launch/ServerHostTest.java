package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MemoryBudget;
import io.tidemark.server.runtime.SetupException;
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

  @Test
  void whatPartitionsTakeWithoutAnyEventIsNotInTheBudget() {
    assertThat(ServerHost.heapBesidePartitions(mostPartitions(3), 256 << 20, 1))
        .isEqualTo(128 << 20);
    assertThat(ServerHost.heapBesidePartitions(mostPartitions(3), 1024 << 20, 3))
        .isEqualTo(640 << 20);
  }

  @Test
  void theBudgetShrinksWhenANodeGetsMorePartitions() {
    MemoryBudget memory = ServerHost.memory(Settings.DEFAULTS, 256 << 20, 1);

    ServerHost.fitToPartitions(memory, mostPartitions(3), 256 << 20, 1);

    assertThat(memory.totalBytes()).isEqualTo(60 << 20);
  }

  @Test
  void aHeapThatItsPartitionsWouldFillIsRefused() {
    assertThatThrownBy(() -> ServerHost.requireHeap(mostPartitions(1), 128 << 20, 1))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("128 MB", "4096 partitions", "-Xmx512m");
    // The serial collector reports 247 MB of -Xmx256m.
    ServerHost.requireHeap(mostPartitions(1), 247 << 20, 1);
    ServerHost.requireHeap(mostPartitions(48), 96 << 20, 1);
  }

  private static Layout mostPartitions(int nodes) {
    return new Layout(Cluster.standard(nodes, Settings.of(Map.of("partitions", "4096"))));
  }

  private static long budgetMb(String memoryMb) {
    return ServerHost.memory(Settings.of(Map.of("memory_mb", memoryMb)), 8L << 30, 2)
            .ceilingBytes(MemoryBudget.Use.STATE)
        >> 20;
  }
}
