package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node is removed, so that its lane gets a new holder. Then the three earlier holders go back to
 * snapshots from before some payments. All times are simulated.
 */
@Tag("slow")
class RevertedRemovalTest {
  private static final String KEY = "shop";

  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "5m")), 0, 1, 2, 3);
  private final World world = cluster.world;
  private final List<Integer> reverted = IntStream.of(world.layout().holders(0)).boxed().toList();
  private final int newHolder = IntStream.range(0, 4).filter(n -> !reverted.contains(n)).sum();
  private final List<Long> windows = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void nothingIsLostIfTheNewHolderStartsWithTheOthers(int secondsAfterClosing) {
    revertAfterRemoval(secondsAfterClosing * SECOND);

    world.machines().forEach(SimulatedMachine::start);
    world.runFor(15 * SECOND);

    assertThat(cluster.tellAll(Set.copyOf(reverted), DiskLoss.Declaration.DRY_RUN))
        .allMatch(loss -> loss.tails().isEmpty());
    cluster.awaitWhole();
    for (int owner : world.layout().owners(world.layout().partitionOf(KEY))) {
      assertThat(windows).map(window -> read(owner, window)).containsOnly("FINAL 1200");
    }
  }

  /** A snapshot has an entry that the lane had dropped, and that the reverted holders commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdersWhoseLastSoundTermEndsDifferentlyBecomeWhole(boolean runsTwice) {
    revertAfterRemoval(3 * SECOND);
    runWithoutNewHolder(15 * SECOND);
    if (runsTwice) {
      runWithoutNewHolder(60 * SECOND);
    }
    startNewHolder();

    acceptLoss();

    cluster.await("finals", cluster::finalsFlow);
    cluster.awaitWhole();
    assertThat(windows).map(window -> read(newHolder, window)).containsOnly("INCOMPLETE 1200");
  }

  private void revertAfterRemoval(long afterClosingMicros) {
    world.runFor(20 * SECOND);
    var snapshots = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    for (int turn = 0; turn < 4; turn++) {
      world.network().isolate(0);
      world.runFor(2 * SECOND);
      world.network().heal();
      world.runFor(6 * SECOND);
      windows.add(save("p" + turn));
    }
    cluster.agreeAt(newHolder, new MemberChange.Leave(List.of(0)));
    cluster.await(
        "a closed lane",
        () ->
            cluster.node(newHolder).lanes().evidence(0).stream()
                .anyMatch(entry -> entry.frontierMicros() == Micros.NEVER));
    world.runFor(afterClosingMicros);
    crashAll();
    // Gossip that is still on its way would give the lane away.
    world.runFor(2 * SECOND);
    reverted.forEach(node -> world.machine(node).disk().rollBackTo(snapshots.get(node)));
  }

  private void runWithoutNewHolder(long forMicros) {
    crashAll();
    reverted.forEach(node -> world.machine(node).start());
    world.runFor(forMicros);
  }

  private void startNewHolder() {
    world.machine(newHolder).start();
    world.runFor(15 * SECOND);
  }

  private void crashAll() {
    world.machines().stream().filter(SimulatedMachine::isUp).forEach(SimulatedMachine::crash);
  }

  private void acceptLoss() {
    cluster.tellAll(Set.copyOf(reverted), DiskLoss.Declaration.ACCEPT_LOSS);
    cluster.await("a record", () -> !cluster.node(1).lossRecords().agreed().isEmpty());
  }

  /** Returns the payment's window. */
  private long save(String id) {
    var events = new EventWriter(256);
    events.add(Event.authorization(id, KEY, 1200).withSent(world.nowMicros()));
    List<Receipt> got = new ArrayList<>();
    cluster.on(0, node -> node.submit(events.batch(), receipts -> got.add(receipts.get(0))));
    assertThat(world.runUntil(() -> !got.isEmpty(), 5 * SECOND)).isTrue();
    return ((Receipt.Saved) got.get(0)).stamp().window(SECOND);
  }

  private String read(int owner, long window) {
    var query = new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window);
    List<Answer> got = new ArrayList<>();
    cluster.on(owner, node -> node.querySender().ask(owner, query, SECOND, got::add));
    assertThat(world.runUntil(() -> !got.isEmpty(), 3 * SECOND)).isTrue();
    return got.get(0) instanceof Answer.OneResult one
        ? one.result().totalsStatus() + " " + one.result().totals().sum()
        : got.get(0).toString();
  }
}
