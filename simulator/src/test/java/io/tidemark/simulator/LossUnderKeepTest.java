package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LossUnderKeepTest extends LossStories {

  /** An archive file expires every 10 s, and the survivor stages entries only every 12 s. */
  @Test
  void aSlowSalvageIsRecordedThoughKeepRemovesOldWindowsMeanwhile() {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "1s", "max_uncertainty", "1s", "window", "100ms", "keep", "40s"));
    for (int second = 0; second < 50; second++) {
      save(0, "old-" + second, 1);
      world.runFor(SECOND);
    }
    empty(0);
    empty(1);
    world.runFor(3 * SECOND);

    acceptTheLossOf(Set.of(0, 1), 7, Set.of(0, 1));
    for (int turn = 0; turn < 2; turn++) {
      Runnable resume = world.machine(2).disk().stall("salvage");
      world.runFor(12 * SECOND);
      resume.run();
      world.runFor(SECOND / 4);
    }
    world.runFor(SECOND / 4);

    assertThat(records().list()).hasSize(1);
  }
}
