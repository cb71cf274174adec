package io.tidemark.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a commit is held to once a joining node has been removed, and disks are destroyed. */
class AbandonedLaneTest {
  private static final int JOINER = 3;

  private final World world = new World(1, Cluster.standard(3, Settings.of(Map.of())));
  private final SimulatedCluster nodes = new SimulatedCluster(world);
  private LaneEntry ofJoiner;
  private LaneEntry ofFounder;

  @BeforeEach
  void removeAJoiningNodeWhoseLaneRuns() throws IOException {
    nodes.boot(1 << 20);
    world.runFor(2 * Micros.SECOND);
    // The first joiner is not activated at once, since the second never starts.
    propose(new MemberChange.Join(List.of(joiner("first"), joiner("second")), List.of()));
    world.runUntil(() -> world.layout().version() > 0, 5 * Micros.SECOND);
    world.machine(JOINER).start();
    world.runFor(Micros.SECOND);
    assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.JOINING);
    ofJoiner = firstEntry(JOINER);
    ofFounder = firstEntry(0);
    propose(new MemberChange.Leave(List.of(JOINER)));
    world.runUntil(() -> !world.layout().isMember(JOINER), 5 * Micros.SECOND);

    for (int node = 0; node <= JOINER; node++) {
      nodes.allowances().destroying(node, world.machine(node).disk());
      world.machine(node).crash();
      world.machine(node).disk().wipe();
    }
  }

  @Test
  void inItsLaneADestroyedDiskCountsWithWhatItHadSynced() {
    assertThatCode(() -> nodes.replication().requireSynced(JOINER, 1, ofJoiner))
        .doesNotThrowAnyException();
  }

  @Test
  void itDoesNotCountForWhatItHadNotSynced() {
    byte[] other = ofJoiner.bytes().clone();
    other[other.length - 1] ^= 0x55;

    assertThatThrownBy(() -> nodes.replication().requireSynced(JOINER, 1, new LaneEntry(other)))
        .hasMessageStartingWith("SAVED_IS_SYNCED");
  }

  @Test
  void inAnyOtherLaneItDoesNotCountAtAll() {
    assertThatThrownBy(() -> nodes.replication().requireSynced(0, 1, ofFounder))
        .hasMessageStartingWith("SAVED_IS_SYNCED");
  }

  private static MemberChange.Joiner joiner(String name) {
    return new MemberChange.Joiner(name, 0, Map.of());
  }

  private void propose(MemberChange change) {
    nodes.call(0, service -> service.propose(change, outcome -> {}));
  }

  private LaneEntry firstEntry(int lane) throws IOException {
    JournalReader home = JournalReader.open(world.machine(lane).disk().snapshot());
    return home.lane(lane).entry(1).orElseThrow().entry();
  }
}
