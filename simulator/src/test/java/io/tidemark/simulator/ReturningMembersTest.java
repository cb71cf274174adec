package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Proposal;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.testkit.world.World;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that was given up comes back, with a change to the members that no survivor knew. */
@Tag("slow")
class ReturningMembersTest {
  private static final int SURVIVOR = 1;
  private static final Set<Integer> LOST = Set.of(0, 2, 3);

  private final BareCluster cluster = new BareCluster(0, 1, 2, 3);
  private final World world = cluster.world;

  static List<MemberChange> changes() {
    return List.of(BareCluster.join(5), new MemberChange.Leave(List.of(3)));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aChangeThatWasLostStaysLost(MemberChange change) {
    world.machine(SURVIVOR).crash();
    world.runFor(SECOND);
    cluster.agree(change);
    world.runFor(SECOND / 4);
    world.machine(0).crash();
    var givenUp = world.machine(0).disk().snapshot();
    cluster.empty(LOST);
    world.machine(SURVIVOR).start();
    world.runFor(5 * SECOND);
    for (int round = 0; round < 30 && !cluster.finalsFlow(); round++) {
      cluster.tellAll(LOST, Declaration.ACCEPT_LOSS);
      world.runFor(SECOND);
    }
    cluster.awaitWhole();
    assertThat(cluster.node(SURVIVOR).lossRecords().list()).hasSize(1);
    assertThat(survivorsChanges()).isEmpty();

    world.machine(0).crash();
    world.machine(0).disk().rollBackTo(givenUp);
    world.machine(0).start();
    world.runFor(10 * SECOND);

    assertThat(survivorsChanges()).isEmpty();
    assertThat(cluster.node(SURVIVOR).status().frontier())
        .isGreaterThan(world.nowMicros() - 2 * SECOND);
    assertThat(cluster.node(0).status().notReady().get(0)).contains("start it empty");
    cluster.empty(Set.of(0));
    cluster.awaitWhole();
    assertThat(cluster.node(0).lossRecords().list()).hasSize(1);
  }

  /** Seeds have one list of members, which can't go back like this. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJoinerThatARestoreHasForgottenChangesNothing(boolean hasRun) {
    List<Integer> founders = cluster.running();
    int joiner = founders.size();
    var backups = founders.stream().map(node -> world.machine(node).disk().snapshot()).toList();
    cluster.agree(BareCluster.join(5));
    if (hasRun) {
      world.machine(joiner).start();
      cluster.await("the join", () -> world.layout().state(joiner) == MemberState.ACTIVE);
      world.runFor(5 * SECOND);
    }
    long restoredAtMicros = world.nowMicros();
    cluster.running().forEach(node -> world.machine(node).crash());
    world.runFor(3 * SECOND);
    for (int node : founders) {
      world.machine(node).disk().restoreFiles(backups.get(node));
      world.machine(node).start();
    }
    world.runFor(5 * SECOND);
    for (int round = 0; round < 30 && !cluster.finalsFlow(); round++) {
      cluster.tellAll(Set.of(), Declaration.ACCEPT_LOSS);
      world.runFor(SECOND);
    }
    cluster.awaitWhole();

    world.machine(joiner).start();
    world.runFor(20 * SECOND);

    assertThat(survivorsChanges()).isEmpty();
    assertThat(founders)
        .map(node -> cluster.node(node).status())
        .allMatch(status -> status.whole() && status.frontier() > world.nowMicros() - 2 * SECOND);
    assertThat(
            cluster
                .node(SURVIVOR)
                .lossRecords()
                .incomplete()
                .anywhere()
                .totals()
                .contains(restoredAtMicros))
        .isTrue();
    assertThat(cluster.node(joiner).status().notReady()).isNotEmpty();
  }

  private List<Proposal> survivorsChanges() {
    return world.machine(SURVIVOR).host().layout().history();
  }
}
