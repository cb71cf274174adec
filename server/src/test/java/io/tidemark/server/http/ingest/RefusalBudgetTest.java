package io.tidemark.server.http.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class RefusalBudgetTest {
  private long now;
  private final RefusalBudget budget = new RefusalBudget(() -> now);

  @Test
  void modestRefusalsAllGetTheirReceipts() {
    assertThat(readOf(1_000, 1_500)).isEqualTo(10_000);
  }

  @Test
  void aFloodIsReadOnlyUpToTheBudget() {
    long readBytes = 20_000L * readOf(1_000, 20_000);

    assertThat(readBytes / RefusalBudget.BYTES_PER_SECOND).isBetween(10L, 11L);
  }

  @Test
  void aHugeBodyShutsOthersOutOnlyBriefly() {
    budget.spend(32 << 20);
    assertThat(budget.isSpent()).isTrue();

    now += RefusalBudget.MAX_SHUT_MICROS;
    assertThat(budget.isSpent()).isFalse();
  }

  /** How many calls are read in ten seconds, if all that are read are refused. */
  private int readOf(int callsPerSecond, int bytes) {
    int read = 0;
    for (; now < 10 * Micros.SECOND; now += Micros.SECOND / callsPerSecond) {
      if (!budget.isSpent()) {
        budget.spend(bytes);
        read++;
      }
    }
    return read;
  }
}
