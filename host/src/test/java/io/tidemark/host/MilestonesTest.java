package io.tidemark.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import org.junit.jupiter.api.Test;

class MilestonesTest {
  @Test
  void aRoleThatTheNodeHadOnlyLongAgoHasNoUsualDelay() {
    Milestones milestones = new Milestones();
    milestones.reached(Milestone.RELAYED, 0, 900);
    for (long end = 0; end < 60 * Micros.SECOND; end += Micros.SECOND) {
      milestones.reached(Milestone.PROMISED, end, end + 10);
    }

    assertThat(milestones.usualDelay(Milestone.PROMISED, 0)).hasValue(10);
    assertThat(milestones.usualDelay(Milestone.RELAYED, 0)).isEmpty();
  }
}
