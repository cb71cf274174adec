package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class BusyLinesTest {
  @Test
  void aKeyIsBusyNoLongerOnceItsRefusalsHaveEndedThoughItsEventsNeverPause() {
    var loop = new InFlightLimiterTest.ManualLoop();
    BusyLines lines = new BusyLines(loop, () -> 4, 100);
    BusyKeys busy = new BusyKeys(0, "hot");
    BusyLines.Line line = lines.learn(new Receipt.Refused(Refusal.OVERLOADED, "Busy.", busy), busy);
    line.hold(100);

    loop.runFor(4 * Micros.SECOND);
    assertThat(lines.any()).isTrue();
    loop.runFor(2 * Micros.SECOND);
    assertThat(lines.any()).isFalse();
    assertThat(lines.lineOf(KeyHash.hash("hot"))).isNull();

    assertThat(lines.isFull()).isTrue();
    line.hold(-100);
    assertThat(lines.isFull()).isFalse();
  }
}
