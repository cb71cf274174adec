package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class NettyLoopTest {

  @Test
  void periodsOfWholeTicksEndAtTheSameMomentsWheneverTheyBegin() {
    long tick = Timing.TICK_MICROS;
    long first = NettyLoop.nearestTickMicros(0);

    for (long due = -3 * tick; due < 3 * tick; due += 777) {
      assertThat((NettyLoop.nearestTickMicros(due) - first) % tick).isZero();
      assertThat(NettyLoop.nearestTickMicros(due) - due).isBetween(-tick / 2, tick / 2);
    }
  }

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
