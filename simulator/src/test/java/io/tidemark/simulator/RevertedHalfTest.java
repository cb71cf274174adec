package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of the machines go back to snapshots unnoticed, and start long before the witnesses. */
@Tag("slow")
class RevertedHalfTest {
  /** They hold each other's lanes, and own the key. */
  private static final List<Integer> REVERTED = List.of(0, 1, 2);

  private static final List<Integer> WITNESSES = List.of(3, 4, 5);

  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "5s")), 0, 1, 2, 0, 1, 2);
  private final World world = cluster.world;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyGiveNoFinalWithoutWhatTheyHadSaved(boolean holdAllLanesInSnapshots) {
    List<Integer> away = holdAllLanesInSnapshots ? WITNESSES : List.of();
    for (int node : away) {
      world.machine(node).crash();
      world.runFor(15 * SECOND);
    }
    var snapshots = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    away.forEach(node -> world.machine(node).start());
    cluster.awaitWhole();
    long window = world.layout().settings().windowOf(world.nowMicros()) + 5 * SECOND;
    world.runFor(window + 500 * MILLI - world.nowMicros());
    EventWriter batch = new EventWriter(64);
    batch.add(Event.authorization("paid", "k", 1200).withSent(world.nowMicros()));
    cluster.on(0, node -> node.submit(batch.batch(), receipts -> {}));
    world.runFor(3 * SECOND);
    assertThat(finalSums(window)).containsExactly(1200L, 1200L, 1200L);

    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(2 * SECOND);
    for (int node : REVERTED) {
      world.machine(node).disk().rollBackTo(snapshots.get(node));
      world.machine(node).start();
    }
    world.runFor(30 * SECOND);
    for (int node : WITNESSES) {
      assertThat(finalSums(window)).isSubsetOf(1200L);
      world.machine(node).start();
      world.runFor(10 * SECOND);
    }

    assertThat(finalSums(window)).isSubsetOf(1200L);
    assertThat(cluster.tellAll(Set.copyOf(REVERTED), Declaration.DRY_RUN).get(0).tails())
        .anyMatch(tail -> tail.lane() == 0 && tail.fromMicros() <= window);
  }

  private List<Long> finalSums(long window) {
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf("k"), "k", window);
    for (int owner : REVERTED) {
      cluster.on(owner, node -> node.querySender().ask(owner, query, 0, answers::add));
    }
    cluster.await("all answers", () -> answers.size() == REVERTED.size());
    return answers.stream()
        .filter(Answer.OneResult.class::isInstance)
        .map(answer -> ((Answer.OneResult) answer).result())
        .filter(result -> result.totalsStatus() == Status.FINAL)
        .map(result -> result.totals().sum())
        .toList();
  }
}
