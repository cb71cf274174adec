package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.SavedIdentity;
import io.tidemark.node.NodeStatus;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.folder.CopiedFolder.State;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes whose folders are moved or restored. All times are simulated. */
@Tag("slow")
class CopiedFoldersTest {
  /** The ways of going back. A node notices all but the last by itself. */
  enum Restore {
    FILE_COPY,
    BLOCK_SNAPSHOT_WITH_MARK_DIR,
    SNAPSHOT_ON_A_NEW_VOLUME,
    BARE_SNAPSHOT
  }

  private BareCluster cluster;
  private World world;
  private Restore way;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BARE_SNAPSHOT")
  void oneRestoredNodeCatchesUpByItselfAndCannotBeAdopted(Restore how) {
    boot(4, how);
    Map<Integer, SimulatedDisk> backups = backUp(0);
    long window = save(0, "paid");
    restore(backups);

    assertThat(status(0).notReady()).anyMatch(why -> why.contains("copy"));
    cluster.awaitWhole();
    assertThat(status(0).folder()).isEqualTo(State.CURRENT);
    assertThat(adopt(0, "any")).isPresent();
    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L, 1_200L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void aMovedClusterWaitsAcrossRestartsUntilItIsAdopted(int size) {
    boot(size, Restore.FILE_COPY);
    long window = save(0, "paid");
    world.machines().forEach(SimulatedMachine::crash);
    restore(backUp(world.layout().members()));
    assertWaitsAcrossRestarts(0, "tidemark recover moved");
    assertThat(adopt(0, "0000-0000")).get().asString().contains("code");

    // Slowly, so that the later nodes have caught up in some of their lanes, or in all.
    for (int node = 0; node < size; node++) {
      String code = status(node).adoptCode();
      if (code != null) {
        assertThat(adopt(node, code)).isEmpty();
        assertThat(adopt(node, code)).isPresent();
        world.machine(node).crash();
        world.machine(node).start();
      }
      world.runFor(4 * SECOND);
    }

    assertFinalsFlow();
    assertThat(finals("paid", window)).hasSize(Math.min(size, 3)).containsOnly(1_200L);
  }

  @Test
  void twoMovedNodesAreAdoptedThoughTheyHaveCaughtUpInTheLanesThatTheyDoNotShare() {
    boot(6, Restore.FILE_COPY);
    long window = save(0, "paid");
    IntStream.of(0, 1).forEach(node -> world.machine(node).crash());
    restore(backUp(0, 1));
    world.runFor(10 * SECOND);

    assertThat(adopt(0, requireNonNull(status(0).adoptCode()))).isEmpty();

    assertFinalsFlow();
    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L, 1_200L);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "3, 2", "6, 6"})
  void adoptedNodesThatStartOnTheirOriginalsGiveNoFinalZeros(int size, int moved) {
    boot(size, Restore.FILE_COPY);
    world.machines().forEach(machine -> machine.disk().addNoteDevice());
    int[] nodes = IntStream.range(0, moved).toArray();
    IntStream.of(nodes).forEach(node -> world.machine(node).crash());
    Map<Integer, SimulatedDisk> originals = backUp(nodes);
    restore(originals);
    world.runFor(3 * SECOND);
    for (int node : nodes) {
      Optional.ofNullable(status(node).adoptCode()).ifPresent(code -> adopt(node, code));
    }
    assertFinalsFlow();
    long window = save(0, "paid");
    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L, 1_200L);
    world.machines().forEach(SimulatedMachine::crash);
    Map<Integer, SimulatedDisk> adopted = backUp(nodes);

    way = Restore.BARE_SNAPSHOT;
    restore(originals);
    assertWaitsAcrossRestarts(0, "put it back");
    assertThat(finals("paid", window)).isSubsetOf(1_200L);

    restore(adopted);
    assertFinalsFlow();
    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L, 1_200L);
  }

  @Test
  void aCopyThatLacksWhatAnotherHolderHasSeenItSyncCannotBeAdopted() {
    boot(3, Restore.FILE_COPY);
    Map<Integer, SimulatedDisk> backups = backUp(0, 1);
    world.runFor(2 * SECOND);
    restore(backups);
    String code = requireNonNull(status(0).adoptCode());
    world.runFor(3 * SECOND);

    assertThat(adopt(0, code)).get().asString().contains("not only moved");
    assertWaitsAcrossRestarts(0, "old copy");
    assertThat(cluster.diagnose(0).toString()).doesNotContain("recover moved");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BARE_SNAPSHOT")
  void aClusterThatIsRestoredGivesNoFinalZeros(Restore how) {
    boot(6, how);
    long before = save(0, "before");
    Map<Integer, SimulatedDisk> backups = new TreeMap<>();
    for (int node : world.layout().members()) {
      world.runFor(4 * SECOND);
      backups.putAll(backUp(node));
    }
    long window = save(0, "paid");
    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L, 1_200L);

    // The second time, the backups know nothing of the first record either.
    for (int time = 0; time < 2; time++) {
      restore(backups);
      assertWaitsAcrossRestarts(0, "tidemark recover backup");
      assertThat(finals("paid", window)).isEmpty();

      acceptLoss();
      assertIncomplete("paid", window);
      assertThat(finals("before", before)).containsExactly(1_200L, 1_200L, 1_200L);
    }
  }

  /** The third node hears no gossip either, so no process or disk knows of the event. */
  @ParameterizedTest
  @EnumSource
  void noFinalChangesWhenTwoOfThreeNodesGoBackWhileTheThirdIsCutOff(Restore how) {
    boot(3, how);
    world.network().isolate(2);
    world.runFor(5 * SECOND);
    Map<Integer, SimulatedDisk> backups = backUp(0, 1);
    long window = save(0, "paid");
    world.runFor(10 * SECOND);
    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L);
    restore(backups);
    world.network().heal();

    if (how == Restore.BARE_SNAPSHOT) {
      expectWrongFinal(window);
      return;
    }
    assertWaitsAcrossRestarts(0, "tidemark recover backup");
    assertThat(finals("paid", window)).isEmpty();
    acceptLoss();
    assertIncomplete("paid", window);
  }

  @ParameterizedTest
  @EnumSource
  void noFinalIsWrongWhileTheOnlyNodeThatKnowsOfLostEntriesIsAway(Restore how) {
    boot(6, how);
    assertThat(world.layout().holders(2)).containsExactly(2, 3, 0);
    Map<Integer, SimulatedDisk> backups = backUp(2, 3);
    var cuts = IntStream.of(0, 1, 4).mapToObj(world.network()::isolate).toList();
    long window = save(2, "paid");
    world.runFor(2 * SECOND);
    world.network().isolate(5);
    restore(backups);
    cuts.forEach(Cancellable::cancel);

    if (how == Restore.BARE_SNAPSHOT) {
      expectWrongFinal(window);
      return;
    }
    assertWaitsAcrossRestarts(2, "tidemark recover backup");
    assertThat(finals("paid", window)).isEmpty();
    world.network().heal();
    acceptLoss();
    assertIncomplete("paid", window);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_500})
  void theColdStoreShowsThatEveryMachineHasGoneBack(long delayMillis) {
    bootWithAStore();
    Map<Integer, SimulatedDisk> backups = backUp(0, 1, 2);
    world.runFor(2 * SECOND);
    long window = save(0, "paid");
    world.runFor(60 * SECOND);
    var stalls = IntStream.range(0, 3).mapToObj(node -> disk(node).stall("cold-witness")).toList();
    restore(backups);
    world.runFor(delayMillis * MILLI);
    stalls.forEach(Runnable::run);

    assertWaitsAcrossRestarts(0, "gone back");
    assertThat(finals("paid", window)).isSubsetOf(1_200L);
    acceptLoss();
    assertThat(results("paid", window)).extracting(one -> one.totals().sum()).containsOnly(1_200L);
  }

  /** The loss is that of two disks, or that of a first revert to the same snapshots. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theColdStoreShowsARevertToBeforeAnAcceptedLoss(boolean isSecondRevert) {
    bootWithAStore();
    Map<Integer, SimulatedDisk> backups = backUp(0, 1, 2);
    Map<Integer, SimulatedDisk> sameBackups = backUp(0, 1, 2);
    world.runFor(2 * SECOND);
    long window = save(0, "paid");
    world.runFor(60 * SECOND);
    if (isSecondRevert) {
      restore(sameBackups);
    } else {
      for (int node : List.of(1, 2)) {
        world.machine(node).crash();
        disk(node).wipe();
        world.machine(node).start();
      }
    }
    world.runFor(15 * SECOND);
    acceptLoss();
    world.runFor(60 * SECOND);

    restore(backups);
    world.runFor(15 * SECOND);

    assertThat(finals("paid", window)).isSubsetOf(1_200L);
    assertWaitsAcrossRestarts(0, "gone back");
    acceptLoss(2, status(0).identity());
    assertThat(finals("paid", window)).isSubsetOf(1_200L);
  }

  @Test
  void aColdStoreThatIsDownDelaysARestartOnlyAsADeadMemberDoes() {
    bootWithAStore();
    world.runFor(60 * SECOND);
    world.store().suffer(SimulatedStore.Trouble.DOWN);
    restartAll();
    long since = world.nowMicros();

    world.runFor(8 * SECOND);

    assertThat(cluster.running()).allMatch(node -> status(node).frontier() > since);
  }

  private void bootWithAStore() {
    way = Restore.BARE_SNAPSHOT;
    cluster =
        new BareCluster(Settings.of(Map.of("horizon", "2s", "cold", "file:/simulated")), 0, 1, 2);
    world = cluster.world;
  }

  @Test
  void nodesWithoutABackupStartEmptyAndOneThatKeptItsDiskKeepsItsEvents() {
    boot(3, Restore.FILE_COPY);
    Map<Integer, SimulatedDisk> backups = backUp(0);
    backups.put(1, new SimulatedDisk(0));
    long window = save(0, "paid");
    world.runFor(5 * SECOND);
    restore(backups);
    assertWaitsAcrossRestarts(0, "tidemark recover backup");

    acceptLoss();

    assertThat(finals("paid", window)).containsExactly(1_200L, 1_200L, 1_200L);
  }

  private void expectWrongFinal(long window) {
    world.runFor(60 * SECOND);
    List<Long> sums = finals("paid", window);
    KnownBug.expectFailure(
        "reverted-snapshots-give-wrong-finals",
        () -> assertThat(sums).as("no final, or the right one").isSubsetOf(1_200L));
  }

  /** As {@code recover backup} does. It returns when windows are final again. */
  private void acceptLoss() {
    acceptLoss(1);
  }

  private void acceptLoss(long run) {
    acceptLoss(run, SavedIdentity.NONE);
  }

  private void acceptLoss(long run, int identity) {
    for (int turn = 0; turn < 30 && !cluster.finalsFlow(); turn++) {
      var telling = new DiskLoss.Telling(turn > 0, run, Set.of(), identity);
      for (int node : cluster.running()) {
        cluster.on(
            node,
            engine ->
                engine.considerGone(
                    Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, telling, any -> {}));
      }
      world.runFor(SECOND);
    }
    world.runFor(world.layout().settings().recomputeMicros() + 3 * SECOND);
    assertFinalsFlow();
  }

  private void assertIncomplete(String key, long window) {
    assertThat(results(key, window))
        .extracting(Result::totalsStatus)
        .containsExactly(Status.INCOMPLETE, Status.INCOMPLETE, Status.INCOMPLETE);
  }

  private void boot(int size, Restore how) {
    way = how;
    cluster = new BareCluster(IntStream.range(0, size).toArray());
    world = cluster.world;
    if (how == Restore.BLOCK_SNAPSHOT_WITH_MARK_DIR) {
      world.machines().forEach(machine -> machine.disk().addMarkDevice());
      restartAll();
      assertFinalsFlow();
    } else if (how == Restore.SNAPSHOT_ON_A_NEW_VOLUME) {
      world.machines().forEach(machine -> machine.disk().setDrives("first"));
      restartAll();
      assertFinalsFlow();
    }
  }

  private Map<Integer, SimulatedDisk> backUp(int... nodes) {
    Map<Integer, SimulatedDisk> backups = new TreeMap<>();
    IntStream.of(nodes).forEach(node -> backups.put(node, disk(node).snapshot()));
    return backups;
  }

  /** It pauses, so that no gossip about the newer entries is left on its way. */
  private void restore(Map<Integer, SimulatedDisk> backups) {
    backups.keySet().forEach(node -> world.machine(node).crash());
    world.runFor(3 * SECOND);
    backups.forEach(
        (node, backup) -> {
          switch (way) {
            case FILE_COPY -> disk(node).restoreFiles(backup);
            case BLOCK_SNAPSHOT_WITH_MARK_DIR, BARE_SNAPSHOT -> disk(node).rollBackTo(backup);
            case SNAPSHOT_ON_A_NEW_VOLUME -> {
              disk(node).rollBackTo(backup);
              disk(node).setDrives("made-at-" + world.nowMicros());
            }
          }
        });
    world.machines().forEach(SimulatedMachine::start);
  }

  private void restartAll() {
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
  }

  private void assertWaitsAcrossRestarts(int node, String words) {
    long since = world.nowMicros();
    world.runFor(15 * SECOND);
    restartAll();
    world.runFor(15 * SECOND);
    assertThat(cluster.running()).allMatch(any -> status(any).frontier() < since);
    assertThat(cluster.diagnose(node).toString()).contains(words);
  }

  private void assertFinalsFlow() {
    cluster.await("flowing finals", cluster::finalsFlow);
    cluster.awaitWhole();
    String key = "at-" + world.nowMicros();
    assertThat(finals(key, save(0, key)))
        .hasSize(world.layout().cluster().replicas())
        .containsOnly(1_200L);
  }

  private Optional<String> adopt(int node, String code) {
    List<Optional<String>> refusals = new ArrayList<>();
    cluster.on(node, engine -> engine.adopt(code, refusals::add));
    assertThat(world.runUntil(() -> !refusals.isEmpty(), 5 * SECOND)).isTrue();
    return refusals.get(0);
  }

  /** Saves 1,200 cents under that key and id, and returns their window. */
  private long save(int node, String key) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization(key, key, 1_200).withSent(world.nowMicros()));
    List<Receipt> receipts = new ArrayList<>();
    cluster.on(node, engine -> engine.submit(events.batch(), all -> receipts.add(all.get(0))));
    world.runUntil(() -> !receipts.isEmpty(), 10 * SECOND);
    assertThat(receipts).singleElement().isInstanceOf(Receipt.Saved.class);
    return ((Receipt.Saved) receipts.get(0)).stamp().window(SECOND);
  }

  /** The sums that the key's owners call final. */
  private List<Long> finals(String key, long window) {
    return results(key, window).stream()
        .filter(result -> result.totalsStatus() == Status.FINAL)
        .map(result -> result.totals().sum())
        .toList();
  }

  private List<Result> results(String key, long window) {
    var query = new Query.KeyResult(world.layout().partitionOf(key), key, window);
    world.runFor(Math.max(0, window + 3 * SECOND - world.nowMicros()));
    List<Result> results = new ArrayList<>();
    for (int owner : world.layout().owners(query.partition())) {
      List<Answer> answers = new ArrayList<>();
      cluster.on(owner, engine -> engine.querySender().ask(owner, query, 0, answers::add));
      assertThat(world.runUntil(() -> !answers.isEmpty(), 10 * SECOND)).isTrue();
      if (answers.get(0) instanceof Answer.OneResult one) {
        results.add(one.result());
      }
    }
    return results;
  }

  private NodeStatus status(int node) {
    return cluster.node(node).status();
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }
}
