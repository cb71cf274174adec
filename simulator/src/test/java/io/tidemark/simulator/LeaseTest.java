package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Refusal;
import io.tidemark.history.Ranges;
import io.tidemark.membership.Lease;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No receipt lies in a window that is final without it, and no lease ends without need. */
@Tag("slow")
class LeaseTest {
  private static final int[] SIX = {0, 1, 2, 3, 4, 5};

  private BareCluster cluster;
  private World world;

  /** The holders of node 0's lane, and the other members. */
  private List<Integer> far;

  private List<Integer> near;
  private final List<Receipt> receipts = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1s, 0s", "5s, 0s", "5s, 5s", "30s, 0s"})
  void nodesThatAreGivenUpInACutConfirmNothingInAFinalWindow(String horizon, String grace) {
    boot(Map.of("horizon", horizon, "grace", grace), SIX);
    cutOff(far);
    keepSendingTo(0);

    giveUpTheFarSide();

    assertThatAllReceiptsAreInIncompleteWindows();
  }

  @Test
  void norAfterAPauseThatOutlastsTheIncompleteWindows() {
    boot(Map.of("horizon", "5s"), SIX);
    cutOff(far);
    keepSendingTo(0);
    world.runFor(SECOND);
    far.forEach(node -> world.machine(node).pause());

    giveUpTheFarSide();
    far.forEach(node -> world.machine(node).resume());

    assertThatAllReceiptsAreInIncompleteWindows();
  }

  @Test
  void norAfterRestarts() {
    boot(Map.of("horizon", "5s"), 0, 1, 2, 0, 1, 2);
    cutOff(far);
    keepSendingTo(0);

    giveUpTheFarSide();
    restart(far);

    assertThatAllReceiptsAreInIncompleteWindows();
  }

  /** They have all regions, so they believe their own clocks. */
  @ParameterizedTest
  @ValueSource(ints = {-4, 4})
  void norIfAllTheirClocksJump(int seconds) {
    boot(Map.of("horizon", "5s"), 0, 1, 2, 0, 1, 2);
    cutOff(far);
    keepSendingTo(0);
    world.runFor(SECOND);
    far.forEach(node -> world.machine(node).setClock(seconds * SECOND, MILLI, 0));

    giveUpTheFarSide();

    assertThatAllReceiptsAreInIncompleteWindows();
  }

  @Test
  void norUnderAHoldWithStampsOfTheirOwn() {
    boot(Map.of("horizon", "5s"), SIX);
    keepHolding(0, 3 * SECOND);
    world.runFor(5 * SECOND);
    cutOff(far);
    world
        .loop()
        .every(
            50 * MILLI,
            () -> {
              long earliest = world.nowMicros() - 2 * SECOND;
              send(0, event(0).withStamp(new Stamp(earliest, earliest + 500 * MILLI)));
            });

    giveUpTheFarSide();

    assertThatAllReceiptsAreInIncompleteWindows();
  }

  /** With its promise, they would be four of six. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWithASurvivorThatHasForgottenTheLoss(boolean isBackup) {
    boot(Map.of("horizon", "5s"), SIX);
    int forgetful = near.get(0);
    var backup = world.machine(forgetful).disk().snapshot();
    Cancellable cut = cutOff(far);
    keepSendingTo(0);
    giveUpTheFarSide();

    world.machine(forgetful).crash();
    if (isBackup) {
      world.machine(forgetful).disk().restoreFiles(backup);
    } else {
      world.machine(forgetful).disk().wipe();
    }
    cutOff(near.subList(1, near.size()));
    cut.cancel();
    world.runFor(SECOND);
    world.machine(forgetful).start();
    world.runFor(20 * SECOND);
    restart(List.of(forgetful));

    assertThatAllReceiptsAreInIncompleteWindows();
  }

  @Test
  void halvesThatGiveEachOtherUpGoOnUnderDifferentIdentities() {
    boot(Map.of("horizon", "5s"), 0, 1, 2, 0, 1, 2);
    cutOff(far);
    giveUpTheFarSide();
    List<Integer> first = near;
    near = far;
    far = first;
    giveUpTheFarSide();

    assertThat(((Receipt.Saved) receiptFrom(near.get(0))).identity())
        .isNotEqualTo(((Receipt.Saved) receiptFrom(far.get(0))).identity());
  }

  @Test
  void clocksThatAreAsWideAsTheHorizonGetALease() {
    boot(Map.of("horizon", "5s", "max_uncertainty", "5s"), 0, 1, 2);
    world.machines().forEach(machine -> machine.setClock(0, 2_400 * MILLI, 0));
    world.runFor(10 * SECOND);

    assertThatAllAreSavedBy(0);
  }

  @Test
  void aMinoritySaysWhyItRefusesAndTakesEventsAgainOnceTheCutHeals() {
    boot(Map.of("horizon", "5s"), 0, 1, 2, 3, 4, 5, 0);
    Cancellable cut = cutOff(far);
    world.runFor(6 * SECOND);

    assertThat(receiptFrom(0))
        .isInstanceOfSatisfying(
            Receipt.Refused.class,
            refused -> {
              assertThat(refused.refusal()).isEqualTo(Refusal.UNAVAILABLE);
              assertThat(refused.detail()).contains("no lease", "node-" + near.get(0));
              assertThat(cluster.node(0).status().notReady()).contains(refused.detail());
            });

    cut.cancel();
    world.runFor(SECOND);
    assertThat(receiptFrom(0)).isInstanceOf(Receipt.Saved.class);
  }

  @Test
  void mostMembersKeepTheirLeaseInAStallAndGetAnotherAfterARestart() {
    boot(Map.of("horizon", "1s"), 0, 1, 2, 3, 4, 5, 0, 1, 2);
    int stalled =
        IntStream.range(0, 9)
            .filter(
                lane ->
                    IntStream.of(world.layout().holders(lane)).filter(near::contains).count() > 1)
            .findFirst()
            .orElseThrow();
    IntStream.of(world.layout().holders(stalled))
        .filter(near::contains)
        .forEach(node -> world.machine(node).crash());

    assertThatAllAreSavedBy(0);
    assertThat(cluster.finalsFlow()).isFalse();

    restart(cluster.running());
    world.runFor(5 * SECOND);
    assertThatAllAreSavedBy(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0s", "2s"})
  void twoNodesKeepTheirLeaseWithoutARegionOfFive(String grace) {
    boot(Map.of("horizon", "2s", "grace", grace), 0, 1, 2, 2, 2, 2, 2);
    IntStream.range(2, 7).forEach(node -> world.machine(node).crash());

    assertThatAllAreSavedBy(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void soDoAFewThatOutliveTheOthersInTurn(int heldSeconds) {
    boot(Map.of("horizon", "5s"), 0, 1, 2, 0, 1, 2, 0);
    for (int node = 3; node < 7; node++) {
      world.machine(node).crash();
      world.runFor(20 * SECOND);
    }
    keepHolding(0, heldSeconds * SECOND);

    assertThatAllAreSavedBy(0);
  }

  @Test
  void nodesThatWereAddedAndNeverStartedEndNoLease() {
    boot(Map.of("horizon", "5s", "grace", "5s"), 0, 1, 2);
    cluster.agree(BareCluster.join(0, 1, 2, 3));
    IntStream.range(3, 7).forEach(node -> world.machine(node).crash());

    assertThatAllAreSavedBy(0);
  }

  /** The clocks' check and the lane's election take about as long. */
  @Test
  void aStartHardlyWaitsForItsLease() {
    boot(Map.of("horizon", "2s"), IntStream.range(0, 24).map(node -> node % 6).toArray());

    assertThat(microsWithoutLeaseAfterAStartOf(List.of(0))).isZero();
    assertThat(microsWithoutLeaseAfterAStartOf(cluster.running())).isLessThan(500 * MILLI);
  }

  /** How long the lack of a lease was node 0's only reason to refuse. */
  private long microsWithoutLeaseAfterAStartOf(List<Integer> nodes) {
    nodes.forEach(node -> world.machine(node).crash());
    world.runFor(5 * SECOND);
    nodes.forEach(node -> world.machine(node).start());
    receipts.clear();
    Cancellable sending = keepSendingTo(0);
    cluster.await(
        "a saved event", () -> receipts.stream().anyMatch(Receipt.Saved.class::isInstance));
    sending.cancel();
    return 50
        * MILLI
        * receipts.stream().filter(one -> one.toString().contains("no lease")).count();
  }

  private void boot(Map<String, String> settings, int... regions) {
    cluster = new BareCluster(Settings.of(settings), regions);
    world = cluster.world;
    far = IntStream.of(world.layout().holders(0)).boxed().toList();
    near = IntStream.range(0, regions.length).filter(node -> !far.contains(node)).boxed().toList();
  }

  private Cancellable cutOff(List<Integer> side) {
    return world.network().isolate(side.stream().mapToInt(node -> node).toArray());
  }

  private void restart(List<Integer> nodes) {
    nodes.forEach(node -> world.machine(node).crash());
    nodes.forEach(node -> world.machine(node).start());
  }

  /** As soon as the near side can, and until its incomplete windows have passed. */
  private void giveUpTheFarSide() {
    for (int round = 0;
        round < 60 && near.stream().anyMatch(node -> cluster.node(node).lossCount() == 0);
        round++) {
      for (int node : near) {
        cluster.on(
            node,
            one -> one.considerGone(Set.copyOf(far), Declaration.ACCEPT_LOSS, true, loss -> {}));
      }
      world.runFor(250 * MILLI);
    }
    world.runFor(incompleteTotals().end() - world.nowMicros());
  }

  private Ranges incompleteTotals() {
    var records = cluster.node(near.get(near.size() - 1)).lossRecords();
    assertThat(records.list()).isNotEmpty();
    return records.incomplete().anywhere().totals();
  }

  private void assertThatAllReceiptsAreInIncompleteWindows() {
    world.runFor(20 * SECOND);
    long windowMicros = world.layout().settings().windowMicros();
    assertThat(receipts)
        .filteredOn(Receipt.Saved.class::isInstance)
        .map(receipt -> ((Receipt.Saved) receipt).stamp().window(windowMicros))
        .isNotEmpty()
        .allMatch(incompleteTotals()::contains);
    assertThat(receipts.get(receipts.size() - 1).toString()).contains("no lease");
  }

  /** For three times as long as a lease lasts. */
  private void assertThatAllAreSavedBy(int node) {
    receipts.clear();
    Cancellable sending = keepSendingTo(node);
    world.runFor(3 * Lease.lengthMicros(world.layout().settings()));
    sending.cancel();
    assertThat(receipts).isNotEmpty().hasOnlyElementsOfType(Receipt.Saved.class);
  }

  private void keepHolding(int node, long behindMicros) {
    long fromMicros = world.nowMicros() + SECOND;
    world
        .loop()
        .every(
            100 * MILLI,
            () -> {
              long heldMicros = Math.max(fromMicros, world.nowMicros() - behindMicros);
              cluster.on(node, one -> one.hold("backlog", heldMicros, ""));
            });
  }

  private Cancellable keepSendingTo(int node) {
    return world
        .loop()
        .every(50 * MILLI, () -> send(node, event(node).withSent(world.nowMicros())));
  }

  private Receipt receiptFrom(int node) {
    receipts.clear();
    send(node, event(node).withSent(world.nowMicros()));
    cluster.await("a receipt", () -> !receipts.isEmpty());
    return receipts.get(0);
  }

  private Event event(int node) {
    return Event.authorization(node + "-" + world.nowMicros(), "k", 5);
  }

  private void send(int node, Event event) {
    EventWriter batch = new EventWriter(64);
    batch.add(event);
    cluster.on(node, one -> one.submit(batch.batch(), all -> receipts.add(all.get(0))));
  }
}
