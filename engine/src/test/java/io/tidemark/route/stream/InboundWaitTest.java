package io.tidemark.route.stream;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.Timing;
import org.junit.jupiter.api.Test;

class InboundWaitTest {
  private final InboundWait wait = new InboundWait();

  @Test
  void aPauseIsNoQueue() {
    receive(SECOND, 0);
    wait.arrived(5 * SECOND);
    wait.tick(5 * SECOND);
    assertThat(wait.micros()).isZero();
  }

  @Test
  void aSlowPeerBesideAQuickOneIsNoQueue() {
    receive(SECOND, SECOND, 0, SECOND);
    assertThat(wait.micros()).isZero();
  }

  @Test
  void aWaitThatAllMessagesShareIsAQueueForAsLongAsItLasts() {
    receive(60 * SECOND, 300 * MILLI);
    assertThat(wait.micros()).isGreaterThan(Timing.QUEUE_MICROS);

    receive(Timing.TICK_MICROS, 0);
    assertThat(wait.micros()).isZero();
  }

  /** Each tick brings a message with each of these waits. */
  private void receive(long forMicros, long... waitsMicros) {
    for (long left = forMicros; left > 0; left -= Timing.TICK_MICROS) {
      for (long micros : waitsMicros) {
        wait.arrived(micros);
      }
      wait.tick(0);
    }
  }
}
