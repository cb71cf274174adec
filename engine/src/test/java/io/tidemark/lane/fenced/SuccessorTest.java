package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.store.JournalFixture;
import io.tidemark.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Whom node 0 chooses to lead lane 0, if its log is as long as that of node 1, and node 2 is
 * silent.
 */
class SuccessorTest {
  private static final LaneConfiguration FOUNDED = LaneConfiguration.founding(List.of(0, 1, 2));
  private static final HolderReport SHORT = leaderless(10);

  private LaneHolders holders;

  SuccessorTest() {
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    world.boot(
        host -> {
          JournalFixture store = JournalFixture.open(host, 16 << 10);
          if (host.self() == 0) {
            AwakeClock clock = new AwakeClock(host.loop());
            LaneReplica replica = new LaneReplica(store.journal(), 0, clock, () -> {});
            holders = new LaneHolders(host, clock, replica, 0);
          }
          return store::receive;
        });
    world.runFor(SECOND);
  }

  @Test
  void aQuorumChoosesAmongItself() {
    holders.adopt(FOUNDED);
    hear(1, SHORT);

    assertThat(holders.successor(SHORT, SECOND)).contains(0);
  }

  private void hear(int node, HolderReport report) {
    LanePeer peer = holders.peer(node);
    peer.open(new SessionHeader(Incarnation.NONE, 1, holders.own(), 1, LaneMembership.NONE));
    peer.take(report);
  }

  private static HolderReport leaderless(long entries) {
    int flags = HolderReport.VOTES | HolderReport.LEADERLESS;
    return new HolderReport(0, flags, new LogPosition(0, entries), LogPosition.START, 0, 0, 0);
  }
}
