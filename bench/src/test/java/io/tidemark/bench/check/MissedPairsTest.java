package io.tidemark.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.WorkloadFixtures;
import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.GeneratedBatch;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class MissedPairsTest {
  private static final long HALF_WIDTH_MICROS = 2 * Micros.MILLI;

  @Test
  void noneIsMissedIfEveryBatchArrivesOnTime() {
    MissedPairs found = count(node -> 0);

    assertThat(found.arose()).isGreaterThan(500);
    assertThat(found.missed()).isZero();
  }

  @Test
  void theyAreMissedIfOneNodeOfTheTwoTakesItsEventsLate() {
    MissedPairs found = count(node -> node < 6 ? 0 : 50 * Micros.MILLI);

    assertThat((double) found.missed() / found.arose()).isBetween(0.4, 0.6);
  }

  /** Each region has two nodes. */
  private static MissedPairs count(IntToLongFunction delayMicros) {
    Observations seen = Observations.empty(WorkloadFixtures.traffic("'nodes': 12", Map.of()));
    for (GeneratedBatch batch : WorkloadFixtures.batches(seen.traffic())) {
      if (batch.sharingStamp() > 0) {
        long arrival = seen.plan().dueMicros(batch.tick()) + delayMicros.applyAsLong(batch.node());
        Stamp stamp = new Stamp(arrival - HALF_WIDTH_MICROS, arrival + HALF_WIDTH_MICROS);
        seen.receiptLog()
            .savedBatch(batch.node(), batch.tick(), new CopyStamp(stamp, batch.node()));
      }
    }
    return MissedPairs.count(seen);
  }
}
