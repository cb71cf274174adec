package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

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
import org.junit.jupiter.api.Test;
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

  @Test
  void aTermNeverFalls() {
    replicas[0].fence(2);

    assertThatIllegalStateException()
        .isThrownBy(() -> replicas[0].fence(1))
        .withMessage("Lane 0 would go back from term 0.2 to 0.1.");
  }

  @Test
  void aLeaderTakesBackNeitherItsFrontierNorItsReach() {
    append(10, 20);
    append(10, 20);

    assertThatIllegalStateException()
        .isThrownBy(() -> append(9, 20))
        .withMessage(
            "Entry 3 would take lane 0 back from the frontier 10 and the reach 20, to 9 and 20.");
    assertThatIllegalStateException()
        .isThrownBy(() -> append(11, 19))
        .withMessageEndingWith("to 11 and 19.");
    assertThat(replicas[0].log.last()).isEqualTo(2);
  }

  @Test
  void aLeaderCommitsInheritedEntriesOnlyWithOneOfItsOwn() {
    LaneReplica leader = replicas[0];
    append(1, 0);
    leader.fence(3);
    append(2, 0);

    assertThatIllegalStateException()
        .isThrownBy(() -> leader.commitOwn(1))
        .withMessage(
            "Lane 0's leader in term 0.3 would commit entry 1, of term 0.0, by counting its copies.");
    assertThat(leader.log.committed()).isZero();
    leader.commitOwn(2);
    assertThat(leader.log.committed()).isEqualTo(2);
  }

  @Test
  void noCommittedEntryIsDropped() {
    append(1, 0);
    append(2, 0);
    replicas[0].commitOwn(2);

    assertThatIllegalStateException()
        .isThrownBy(() -> replicas[0].log.truncateAfter(1))
        .withMessage("Lane 0 would drop its committed entries after 1, up to 2.");
  }

  private void append(long frontier, long reachMicros) {
    replicas[0].append(new LaneEntry(LaneEntry.header(frontier, reachMicros, 0).toBytes()), 0);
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
