package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.Journal;
import io.tidemark.lane.store.JournalFixture;
import io.tidemark.lane.store.LogCut;
import io.tidemark.lane.store.SkipPoint;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a lane with no replication above them. */
class LaneReplicaTest {
  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final LaneReplica[] replicas = new LaneReplica[3];

  private List<LogCut> cuts = List.of();

  LaneReplicaTest() {
    world.boot(
        host -> {
          JournalFixture opened =
              JournalFixture.open(host, Journal.SEGMENT_BYTES, node -> false, cuts);
          replicas[host.self()] =
              new LaneReplica(opened.journal(), 0, new AwakeClock(host.loop()), () -> {});
          return opened::receive;
        });
  }

  /** After a rollback, the lane may have other entries with the same numbers and terms. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasSetAsideDoesNotComeBackOnceItsLossIsAccepted(boolean wasCommitted) {
    for (LaneReplica replica : replicas) {
      replica.fence(1);
      for (int number = 1; number <= 5; number++) {
        replica.append(new LaneEntry(LaneEntry.header(number, number, 0).toBytes()), 0);
      }
    }
    world.runFor(SECOND);
    SimulatedMachine machine = world.machine(0);
    machine.kill();
    // That is in the first entry's bytes.
    machine.disk().corrupt("lanes/0000000001.log", 100);
    machine.start();
    world.runFor(2 * SECOND);
    assertThat(replicas[0].log.last()).as("it has taken them back").isEqualTo(5);
    replicas[0].log.committed(wasCommitted ? 5 : 2);

    var ending = new LaneEnding(0, 1, world.nowMicros(), 2, List.of(), SkipPoint.ORIGIN);
    world.runFor(SECOND);
    machine.kill();
    cuts = List.of(ending.cut(2, false, "none", "given-up/1", true));
    machine.start();
    cuts = List.of();
    ending.begin(replicas[0].log, false);

    for (int start = 0; start < 2; start++) {
      world.runFor(2 * SECOND);
      assertThat(replicas[0].log.last()).isEqualTo(2);
      machine.kill();
      machine.start();
    }
  }
}
