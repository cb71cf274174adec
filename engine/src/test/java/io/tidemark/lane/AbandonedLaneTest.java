package io.tidemark.lane;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lane of a node that is removed while it is joining. All times are simulated. */
@Tag("slow")
class AbandonedLaneTest {
  private static final int JOINER = 3;

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final Node[] nodes = new Node[JOINER + 1];

  @ParameterizedTest
  @ValueSource(longs = {0, 1_500})
  void aLossThatWasAcceptedForItStopsNoNode(long pauseMillis) {
    addJoiner();
    for (int node = 0; node < JOINER; node++) {
      nodes[node].considerGone(Set.of(JOINER), DiskLoss.Declaration.ACCEPT_LOSS, false, loss -> {});
    }
    world.runFor(pauseMillis * MILLI);
    change(new MemberChange.Leave(List.of(JOINER)), MemberState.REMOVED);
    world.runFor(5 * SECOND);

    for (int node = 0; node < JOINER; node++) {
      assertThat(nodes[node].status().notReady()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itIsNotAtRiskWhenOneDiskIsLostLater(int lost) {
    addJoiner();
    // Without surveys it founds its lane, but never becomes active.
    world.network().drop((from, to, message) -> message[0] == MessageTopic.SURVEY.code());
    world.machine(JOINER).start();
    world.runFor(5 * SECOND);
    world.machine(JOINER).kill();
    change(new MemberChange.Leave(List.of(JOINER)), MemberState.REMOVED);
    world.machine(lost).kill();
    world.runFor(5 * SECOND);

    for (int node = 0; node < JOINER; node++) {
      if (node != lost) {
        List<DiskLoss> judged = new ArrayList<>();
        nodes[node].considerGone(Set.of(lost), DiskLoss.Declaration.GONE, false, judged::add);
        world.runUntil(() -> !judged.isEmpty(), 5 * SECOND);
        assertThat(judged.get(0).tails()).isEmpty();
      }
    }
  }

  private void addJoiner() {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(3 * SECOND);
    var joiner = new MemberChange.Joiner("late", 0, Map.of());
    change(new MemberChange.Join(List.of(joiner)), MemberState.JOINING);
  }

  private void change(MemberChange change, MemberState wanted) {
    boolean[] agreed = {false};
    nodes[0].propose(change, outcome -> agreed[0] = true);
    assertThat(world.runUntil(() -> agreed[0], 10 * SECOND)).isTrue();
    world.runFor(SECOND / 2);
    assertThat(world.layout().state(JOINER)).isEqualTo(wanted);
  }
}
