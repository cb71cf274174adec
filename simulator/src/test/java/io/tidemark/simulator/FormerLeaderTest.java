package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class FormerLeaderTest {
  /** The answers that it had when it began to lead are no longer those of most members. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aStandInThatHasGivenItsLaneBackIsWholeInALargerCluster(int home) {
    var story = new LossStory(4, "1s");
    World world = story.world;
    List<Integer> holders = story.holders(home);
    List<Integer> others = List.of(0, 1, 2, 3).stream().filter(node -> node != home).toList();
    story.stop(List.of(home));
    world.runFor(10 * SECOND);
    story.harm(others, (node, disk) -> {});
    world.runFor(10 * SECOND);
    world.machine(home).start();
    world.runFor(10 * SECOND);
    story.awaitWhole();
    story.nodes.call(0, node -> node.propose(BareCluster.join(4, 5), outcome -> {}));
    assertThat(world.runUntil(() -> world.layout().isMember(5), 5 * SECOND)).isTrue();
    List.of(4, 5).forEach(node -> world.machine(node).start());
    world.runFor(10 * SECOND);

    story.harm(holders, (node, disk) -> {});
    world.runFor(10 * SECOND);

    story.end();
  }
}
