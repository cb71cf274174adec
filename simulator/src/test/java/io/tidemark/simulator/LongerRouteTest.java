package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Routes between nodes get longer for good, but stay within what counts as healthy. */
@Tag("slow")
class LongerRouteTest {
  private static final long RATE = 200_000;

  @Test
  void refusalsEndWithinHalfAMinuteOfASurge() {
    Burst burst = new Burst(1, 3, false);
    burst.offer(RATE, 5);
    IntStream.range(0, 3).forEach(node -> burst.world.network().slowSending(node, 145 * MILLI));
    assertThat(burst.offer(RATE, 5).refused()).isZero();
    assertThat(burst.offer(15 * RATE, 3).refused()).isPositive();

    burst.offer(RATE, 30);
    Burst.Outcome later = burst.offer(RATE, 10);

    assertThat(later.refused()).isZero();
  }

  @Test
  void aNodeBehindALongerRouteGetsItsLaneBack() {
    Burst burst = new Burst(1, 6, false);
    burst.world.network().slow(2, 150 * MILLI);
    burst.world.machine(2).pause();
    burst.offer(RATE, 3);
    burst.world.machine(2).resume();

    burst.offer(RATE, 30);

    assertThat(burst.offer(RATE, 5).refused()).isZero();
  }
}
