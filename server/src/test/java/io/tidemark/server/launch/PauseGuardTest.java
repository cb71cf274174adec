package io.tidemark.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class PauseGuardTest {
  private static final long HORIZON = 30 * Micros.SECOND;

  private long now;
  private final PauseGuard guard = new PauseGuard(() -> now, HORIZON);

  @Test
  void aShorterPauseLosesNothing() {
    var open = new EmbeddedChannel(guard.watch());
    now += HORIZON;

    assertThat(reads(open)).isTrue();
  }

  @Test
  void whatLayInSocketsThroughALongerPauseIsNeverRead() {
    var readFirst = new EmbeddedChannel(guard.watch());
    var readLater = new EmbeddedChannel(guard.watch());
    now += HORIZON + 1;

    assertThat(reads(readFirst)).isFalse();
    guard.beat();
    var fromTheBacklog = new EmbeddedChannel(guard.watch());
    now += Micros.SECOND;

    assertThat(reads(readLater)).isFalse();
    assertThat(reads(fromTheBacklog)).isFalse();
    assertThat(readFirst.isOpen()).isFalse();
    assertThat(reads(new EmbeddedChannel(guard.watch()))).isTrue();
  }

  @Test
  void theShortestHorizonNeitherKeepsTheLoopBusyNorShutsClientsOut() {
    PauseGuard strict = new PauseGuard(() -> now, 1);
    var open = new EmbeddedChannel(strict.watch());
    now += 20 * Micros.MILLI;

    assertThat(reads(open)).isTrue();
    assertThat(strict.beatMicros()).isGreaterThan(100 * Micros.MILLI);
  }

  private static boolean reads(EmbeddedChannel channel) {
    return channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {1}));
  }
}
