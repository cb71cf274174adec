package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SuspendedSenderTest {
  /** This seed suspends four of 13 machines. A change to the draws may call for another. */
  @Test
  void allNodesTakeWorkAgainAfterOthersWereSuspended() {
    var violation = SeedRun.run(77_500_030, 0).violation();

    assertThat(violation).isNull();
  }
}
