package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an earlier loss, all members are restored from before a node was added, which runs on. */
@Tag("slow")
class JoinerInRestoreTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
  private static final int JOINER = 3;

  /** The simulation must foresee the outcome, since its world can't lose a member. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStaysAMemberOnlyIfItHasHeardOfThatLoss(boolean hasHeard) {
    var story = new LossStory(3, "1s");
    World world = story.world;
    story.empty(List.of(0, 1));
    story.acceptLoss(List.of(0, 1));
    story.awaitWhole();
    world.runFor(5 * SECOND);
    List<SimulatedDisk> backups = story.backUp();
    // Without either kind of message it stays joining.
    MessageTopic withheld = hasHeard ? MessageTopic.LANE : MessageTopic.LOSS_RECORDS;
    world.network().drop((from, to, message) -> to == JOINER && message[0] == withheld.code());
    story.nodes.call(0, node -> node.propose(BareCluster.join(3), outcome -> {}));
    assertThat(world.runUntil(() -> world.layout().isMember(JOINER), 5 * SECOND)).isTrue();
    world.machine(JOINER).start();
    world.runFor(SECOND);

    assertThat(story.nodes.changes().isUnheardJoiner(JOINER)).isEqualTo(!hasHeard);
    story.stop(FOUNDERS);
    world.runFor(SECOND);
    world.network().heal();
    story.harm(FOUNDERS, (node, disk) -> disk.restoreFiles(backups.get(node)));
    FOUNDERS.forEach(story.nodes.allowances()::copied);
    world.runFor(10 * SECOND);

    assertThat(FOUNDERS)
        .map(node -> world.machine(node).host().layout().isMember(JOINER))
        .containsOnly(hasHeard);
    assertThat(story.nodes.notReady(JOINER)).isNotEmpty();

    story.beginToAccept(FOUNDERS);
    world.runFor(20 * SECOND);

    long window = story.save(0, "payment", "shop", 7);
    int owner = world.machine(0).host().layout().owners(world.layout().partitionOf("shop"))[0];
    assertThat(story.read(owner, "shop", window)).isEqualTo("FINAL 7");
    assertThat(story.nodes.notReady(JOINER).isEmpty()).isEqualTo(hasHeard);
  }
}
