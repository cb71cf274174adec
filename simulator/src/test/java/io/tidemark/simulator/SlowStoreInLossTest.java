package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two of three disks are lost, and the record of that takes hundreds of calls to the store. */
@Tag("slow")
class SlowStoreInLossTest extends LossStories {
  private static final Map<String, String> SETTINGS =
      Map.of("horizon", "2s", "cold", "file:/simulated", "keep_local", "1h", "partitions", "64");

  @Test
  void theNodesGoOnWithinHalfAMinuteThoughEachCallTakesUpToTwoSeconds() {
    assertThat(microsToRecordALoss(Trouble.NONE)).isLessThan(10 * SECOND);

    assertThat(microsToRecordALoss(Trouble.SLOW)).isLessThan(30 * SECOND);
  }

  private long microsToRecordALoss(Trouble trouble) {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, SETTINGS);
    long window = save(0, "stored", 7);
    uploadAll();
    world.store().suffer(trouble);
    loseAndTell(0, 1);
    long toldAtMicros = world.nowMicros();
    while (records().list().isEmpty() && world.nowMicros() < toldAtMicros + 300 * SECOND) {
      tell(true, 0, 1);
    }
    long tookMicros = world.nowMicros() - toldAtMicros;

    assertThat(records().list()).isNotEmpty();
    world.store().suffer(Trouble.NONE);
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
    return tookMicros;
  }
}
