package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an accepted loss does to lanes that are closed, or have never run. */
@Tag("slow")
class LanesWithoutEventsTest {
  private static final String KEY = "m";

  private BareCluster cluster;
  private World world;

  @Test
  void newWindowsBecomeFinalAfterAClosedLaneWasEnded() {
    boot(Map.of("window", "40s"), 0, 1, 2, 3);
    world.runFor(41 * SECOND - world.nowMicros() % (40 * SECOND));
    save(3, "old");
    cluster.agree(new MemberChange.Leave(List.of(3)));
    cluster.await("the removal", () -> world.layout().state(3) == MemberState.REMOVED);
    world.machine(3).kill();
    world.machine(2).crash();
    cluster.empty(Set.of(0, 1));
    world.machine(2).start();
    world.runFor(5 * SECOND);

    acceptLoss(Set.of(0, 1));
    assertThat(cluster.node(2).lanes().get(3).generation()).isOne();
    cluster.awaitEndOfLoss();
    long window = save(2, "new");
    world.runFor(50 * SECOND);

    assertThatAllOwnersCountOneEvent(window);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJoinerWhoseLaneWasNeverFoundedCostsNoEarlierWindow(boolean started) {
    boot(Map.of("horizon", "2s"), 0, 1, 2, 3, 4, 5);
    long window = save(0, "old");
    world.runFor(20 * SECOND);
    cluster.agree(BareCluster.join(0));
    world.runFor(4 * SECOND);
    Set<Integer> lost = new HashSet<>();
    IntStream.of(owners()).forEach(lost::add);
    assertThat(world.layout().holders(6)).containsAnyOf(owners());
    lost.forEach(node -> world.machine(node).crash());
    if (started) {
      world.machine(6).start();
    } else {
      lost.add(6);
    }
    world.runFor(5 * SECOND);

    assertThat(cluster.tellAll(lost, Declaration.DRY_RUN))
        .flatMap(DiskLoss::tails)
        .isNotEmpty()
        .allMatch(tail -> tail.fromMicros() > window + 20 * SECOND);
    acceptLoss(lost);
    cluster.empty(lost);
    cluster.await("the join", () -> world.layout().state(6) == MemberState.ACTIVE);
    cluster.awaitWhole();
    world.runFor(20 * SECOND);

    assertThatAllOwnersCountOneEvent(window);
  }

  /** The lost nodes can't be removed until the joiners are active, and never answer them. */
  @Test
  void joinersWhoseHoldersAreLostJoinAndCostNoEarlierWindow() {
    boot(Map.of("horizon", "2s"), 0, 1, 2);
    long old = save(0, "old");
    world.runFor(20 * SECOND);
    cluster.agree(BareCluster.join(1, 2));
    world.runFor(4 * SECOND);
    Set<Integer> lost = Set.of(1, 2);
    List<Integer> joiners = List.of(3, 4);
    lost.forEach(node -> world.machine(node).crash());
    joiners.forEach(node -> world.machine(node).start());
    world.runFor(12 * SECOND);

    acceptLoss(lost);
    cluster.await("the joins", () -> world.layout().nodes(MemberState.JOINING).length == 0);
    cluster.agree(new MemberChange.Leave(List.of(1, 2)));
    cluster.await("the removal", () -> world.layout().members().length == 3);
    cluster.awaitWhole();
    cluster.awaitEndOfLoss();
    long window = save(3, "new");
    world.runFor(20 * SECOND);

    assertThat(cluster.node(3).lossRecords().lostEntries()).isEmpty();
    assertThatAllOwnersCountOneEvent(old);
    assertThatAllOwnersCountOneEvent(window);
  }

  /** To the others it looks the same as if they had been emptied, and its disk had been lost. */
  @Test
  void lanesThatWaitForAFounderAreNamedBeforeTheyAreEnded() {
    boot(Map.of("horizon", "2s"), 0, 1, 2, 3);
    world.machines().forEach(machine -> machine.crash());
    world.runFor(5 * SECOND);
    // A new cluster is founded, and node 3 dies before any lane has begun.
    world.machines().forEach(machine -> machine.disk().wipe());
    world.found();
    List.of(0, 1, 2).forEach(node -> world.machine(node).start());
    world.runFor(8 * SECOND);

    List<DiskLoss> answers = cluster.tellAll(Set.of(3), Declaration.DRY_RUN);
    assertThat(answers).anyMatch(loss -> !loss.allows(Declaration.GONE));
    List<DiskLoss.Tail> named =
        answers.stream().flatMap(loss -> loss.tails().stream()).distinct().toList();
    acceptLoss(Set.of(3));

    assertThat(named)
        .containsExactlyInAnyOrderElementsOf(
            cluster.running().stream()
                .flatMap(node -> cluster.node(node).lanes().all().stream())
                .filter(lane -> lane.generation() > 0)
                .map(lane -> new DiskLoss.Tail(lane.id(), Micros.BEGINNING))
                .distinct()
                .toList());
    world.runFor(20 * SECOND);
    long window = save(0, "new");
    cluster.agree(new MemberChange.Leave(List.of(3)));
    cluster.await("the removal", () -> world.layout().state(3) == MemberState.REMOVED);
    assertThatAllOwnersCountOneEvent(window);
  }

  private void boot(Map<String, String> settings, int... regions) {
    cluster = new BareCluster(Settings.of(settings), regions);
    world = cluster.world;
  }

  /** As the command does, it goes on until no lane is at risk and finals flow. */
  private void acceptLoss(Set<Integer> lost) {
    for (int round = 0; round < 10; round++) {
      cluster.tellAll(lost, Declaration.ACCEPT_LOSS);
      world.runFor(SECOND);
    }
    cluster.await("finals", cluster::finalsFlow);
    assertThat(cluster.tellAll(lost, Declaration.DRY_RUN)).flatMap(DiskLoss::tails).isEmpty();
  }

  /** Returns the window of the event. */
  private long save(int through, String id) {
    var events = new EventWriter(64);
    events.add(Event.authorization(id, KEY, 5).withSent(world.nowMicros()));
    List<Receipts> receipts = new ArrayList<>();
    cluster.on(through, node -> node.submit(events.batch(), receipts::add));
    cluster.await("a receipt", () -> !receipts.isEmpty());
    var saved = (Receipt.Saved) receipts.get(0).get(0);
    return world.layout().settings().windowOf(saved.stamp().midpoint());
  }

  private int[] owners() {
    return world.layout().owners(world.layout().partitionOf(KEY));
  }

  private void assertThatAllOwnersCountOneEvent(long window) {
    var query = new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window);
    for (int owner : owners()) {
      List<Answer> answers = new ArrayList<>();
      cluster.on(owner, node -> node.querySender().ask(owner, query, 0, answers::add));
      cluster.await("an answer", () -> !answers.isEmpty());
      assertThat(answers.get(0))
          .isInstanceOfSatisfying(
              Answer.OneResult.class,
              one -> {
                assertThat(one.result().stage()).isEqualTo(Stage.FINAL);
                assertThat(one.result().totals().sum()).isEqualTo(5);
              });
    }
  }
}
