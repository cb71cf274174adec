package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A short {@code keep} has removed a window's finals on every owner, but not yet its events. */
@Tag("slow")
class RemovedFinalsTest extends LossStories {
  @Test
  void theyAreComputedAgainOnceKeepIsRaised() {
    assertThat(finalSum(removeAndRestartWithoutKeep(Map.of("horizon", "1s")))).isEqualTo(7);
  }

  @Test
  void soTheyAreWithAColdStore() {
    long window =
        removeAndRestartWithoutKeep(
            Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0"));
    Answer answer = result(window);

    KnownBug.expectFailure(
        "raised-keep-leaves-finals-removed",
        () -> assertThat(answer).isInstanceOf(Answer.OneResult.class));
    assertThat(answer).isInstanceOf(Answer.Removed.class);
  }

  private long removeAndRestartWithoutKeep(Map<String, String> settings) {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, settings);
    long window = save(0, "removed", 7);
    world.runFor(100 * SECOND);
    save(0, "kept", 1);
    world.runFor(100 * SECOND);
    for (int owner : ownersOfKey()) {
      nodes[owner].owner().removeBefore(world.nowMicros() - 20 * SECOND);
    }
    world.runFor(60 * SECOND);
    assertThat(result(window)).isInstanceOf(Answer.Removed.class);

    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    return window;
  }
}
