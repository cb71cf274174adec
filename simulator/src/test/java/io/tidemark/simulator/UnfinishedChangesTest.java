package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes that have not come yet, or have gone, don't change how the others work. */
@Tag("slow")
class UnfinishedChangesTest {
  @Test
  void ownersMayFailOneAfterAnotherWhileNewMachinesAreAwaited() {
    var cluster = new BareCluster(0, 0, 1, 1, 2, 2);
    cluster.agree(BareCluster.join(3, 4, 5));
    cluster.world.runFor(10 * SECOND);
    assertThat(cluster.node(0).whyBehind(cluster.world.nowMicros(), 4 * SECOND)).isNull();

    for (int owner : cluster.world.layout().owners(0)) {
      cluster.world.machine(owner).crash();
      cluster.world.runFor(30 * SECOND);
    }

    assertThat(cluster.running())
        .anyMatch(node -> cluster.node(node).owner().partitions().contains(0));
  }

  @Test
  void nodesAreWholeAndARemovalEndsThoughAJoinerHasNotBeenStarted() {
    var cluster = new BareCluster(0, 2, 5, 3);
    World world = cluster.world;
    cluster.agree(BareCluster.join(5));
    world.runFor(5 * SECOND);
    cluster.awaitWhole();

    int dead =
        world.layout().holders(4)[2] == 0
            ? world.layout().holders(4)[1]
            : world.layout().holders(4)[2];
    world.machine(dead).crash();
    cluster.agree(new MemberChange.Leave(List.of(dead)));
    cluster.await("the removal", () -> world.layout().state(dead) == MemberState.REMOVED);
    cluster.awaitWhole();

    world.machine(4).start();
    cluster.await("the joiner", () -> world.layout().state(4) == MemberState.ACTIVE);
    cluster.awaitWhole();
  }

  @Test
  void aNodeThatFallsBehindEndsItsStreamsThoughARowHasClosed() {
    var cluster = new BareCluster(0, 1, 2, 3, 4, 5);
    World world = cluster.world;
    cluster.agree(new MemberChange.Leave(List.of(1)));
    cluster.await("the removal", () -> world.layout().state(1) == MemberState.REMOVED);
    world.machine(1).kill();
    world.runFor(5 * SECOND);
    long window = world.layout().settings().windowOf(world.nowMicros());

    Set<Integer> unheard =
        Set.of(MessageTopic.ROUTE.code(), MessageTopic.ARCHIVE.code(), MessageTopic.QUERY.code());
    world.network().drop((from, to, message) -> to == 0 && unheard.contains((int) message[0]));
    world.runFor(20 * SECOND);

    assertThat(cluster.node(0).whyBehind(window + SECOND, 18 * SECOND)).contains("can't get");
  }
}
