package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class NettyLoopTest {

  @Test
  void aStoppedLoopLeavesNoTimerOnItsThread() {
    var channel = new EmbeddedChannel();
    var loop = new NettyLoop(channel.eventLoop(), (reason, cause) -> {});
    loop.schedule(600 * Micros.SECOND, () -> {});
    assertThat(channel.runScheduledPendingTasks()).isPositive();

    loop.stop();
    channel.runPendingTasks();
    loop.schedule(600 * Micros.SECOND, () -> {});

    assertThat(channel.runScheduledPendingTasks()).isEqualTo(-1);
  }
}
