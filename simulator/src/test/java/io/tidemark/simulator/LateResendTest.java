package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A producer sends an event again, and gives it the present as its {@code sent}. */
@Tag("slow")
class LateResendTest extends LossStories {
  @Test
  void itCountsOnceWithinTwoHorizons() {
    assertThat(sumAfterAResend(3 * SECOND)).isEqualTo(1200);
  }

  @Test
  void itCountsOnceLaterToo() {
    long sum = sumAfterAResend(6 * SECOND);

    KnownBug.expectFailure("resend-with-new-sent", () -> assertThat(sum).isEqualTo(1200));
  }

  private long sumAfterAResend(long afterMicros) {
    long first = save(0, "payment", 1200);
    world.runFor(afterMicros);
    long second = save(1, "payment", 1200);
    return finalSum(first) + finalSum(second);
  }
}
