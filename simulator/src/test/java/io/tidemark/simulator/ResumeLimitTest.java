package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.lane.UnavailableEntries;
import io.tidemark.node.NodeService;
import io.tidemark.simulator.check.Violation;
import io.tidemark.simulator.fault.GoneCommand;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The time that seeds give finals after an accepted loss, when only the cold store has a lane. */
@Tag("slow")
class ResumeLimitTest {
  private final LossStory story =
      new LossStory(4, Map.of("horizon", "2s", "cold", "file:/simulated", "keep_local", "1h"));
  private final World world = story.world;

  @Test
  void theTimeInWhichTheStoreIsDownDoesNotCount() {
    GoneCommand command = recordALoss();
    world.store().suffer(Trouble.DOWN);
    long backAtMicros = world.nowMicros() + 40 * SECOND;
    world.loop().schedule(40 * SECOND, () -> world.store().suffer(Trouble.NONE));

    story.finish(command);

    assertThat(world.nowMicros()).isBetween(backAtMicros, backAtMicros + 10 * SECOND);
    story.end();
  }

  @Test
  void allOtherTimeCounts() {
    GoneCommand command = recordALoss();
    world.store().garbleReadsOf(name -> true);
    world.store().suffer(Trouble.DOWN);
    long limitMicros = world.nowMicros() + (5 + 30) * SECOND;
    world.loop().schedule(5 * SECOND, () -> world.store().suffer(Trouble.NONE));

    assertThatThrownBy(command::awaitFinals)
        .isInstanceOf(Violation.class)
        .hasMessageContaining(UnavailableEntries.NOWHERE);
    assertThat(world.nowMicros()).isBetween(limitMicros, limitMicros + SECOND);
  }

  @Test
  void aStoreThatStaysDownFailsTheCheck() {
    GoneCommand command = recordALoss();
    world.store().suffer(Trouble.DOWN);
    long limitMicros = world.nowMicros() + (60 + 30) * SECOND;

    assertThatThrownBy(command::awaitFinals).isInstanceOf(Violation.class);
    assertThat(world.nowMicros()).isBetween(limitMicros, limitMicros + SECOND);
  }

  /** Returns as soon as the record is in force. */
  private GoneCommand recordALoss() {
    List<Integer> lost = story.holders(0);
    story.save(0, "stored", "key", 7);
    for (int turn = 0; turn < 3; turn++) {
      lost.forEach(node -> story.nodes.call(node, NodeService::hurryUploads));
      world.runFor(SECOND);
    }
    story.empty(lost);
    GoneCommand command = story.beginToAccept(lost);
    boolean[] isRecorded = {false};
    for (int step = 0; step < 1_000 && !isRecorded[0]; step++) {
      story.nodes.call(0, node -> isRecorded[0] = !node.lossRecords().agreed().isEmpty());
      world.runFor(20 * MILLI);
    }
    assertThat(isRecorded[0]).isTrue();
    return command;
  }
}
