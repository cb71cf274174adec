package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One merchant sends twice what its owners take. The bar is that of bench/overload.py. */
@Tag("slow")
class BusyMerchantTest {
  private static final int NODES = 12;

  private final Burst burst = new Burst(1, NODES, false);
  private int probes;

  @Test
  void theReceiptsOfOtherPartitionsTakeAtMostFiftyMillisecondsLonger() {
    burst.offer(300_000, 4);
    long calmMicros = p99OfReceiptsMicros(4);

    burst.offerHotKey(2_600_000);
    long besideMicros = p99OfReceiptsMicros(8);

    KnownBug.expectFailure(
        "flood-saves-less-than-capacity",
        () -> assertThat(besideMicros).isLessThanOrEqualTo(calmMicros + 50 * MILLI));
  }

  private long p99OfReceiptsMicros(int seconds) {
    List<Long> waits = new ArrayList<>();
    Cancellable probing = burst.world.loop().every(10 * MILLI, () -> probe(waits));
    burst.offer(300_000, seconds);
    probing.cancel();
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }

  private void probe(List<Long> waits) {
    Layout layout = burst.world.layout();
    String key = "other" + ++probes;
    long sentMicros = burst.world.nowMicros();
    if (layout.partitionOf(key) != layout.partitionOf(Burst.HOT_KEY)) {
      burst.send(probes % NODES, key, receipt -> waits.add(burst.world.nowMicros() - sentMicros));
    }
  }
}
