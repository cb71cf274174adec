package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.history.SeriesId;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A short {@code keep} has removed some history, and is then turned off. */
@Tag("slow")
class RemovedFinalsTest extends LossStories {
  private static final Map<String, String> WITH_STORE =
      Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0");

  enum Besides {
    NOTHING,
    CLOSED_LANE,
    ENTRIES_LOST_BEFORE,
    ENTRIES_LOST_SINCE
  }

  @Test
  void finalsThatOwnersRemovedWithoutTheClustersWordAreComputedAgain() {
    assertThat(finalSum(removeAndRestartWithoutKeep(Map.of("horizon", "1s")))).isEqualTo(7);
  }

  @Test
  void soTheyAreWithAColdStore() {
    assertThat(finalSum(removeAndRestartWithoutKeep(WITH_STORE))).isEqualTo(7);
  }

  /** Only the store remembers the removal, and the restore must end all the same. */
  @ParameterizedTest
  @EnumSource
  void aRemovalOutlastsTheLossOfEveryDisk(Besides besides) {
    int founders = besides == Besides.CLOSED_LANE ? 4 : 3;
    var settings = new HashMap<>(WITH_STORE);
    settings.put("partitions", "1");
    boot(founders, 4 << 10, SizeLimit::usual, settings);
    long withoutEvents = save(0, "gone", 5);
    saveOthersFor(70);
    long withEvents = save(nodes.length - 1, "removed", 7);
    if (besides == Besides.CLOSED_LANE) {
      nodes[3].propose(new MemberChange.Leave(List.of(3)), outcome -> {});
      world.runUntil(() -> world.layout().state(3) == MemberState.REMOVED, 120 * SECOND);
      assertThat(world.layout().state(3)).isEqualTo(MemberState.REMOVED);
      stopTheRemovedNode();
    }
    saveOthersFor(60);
    if (besides == Besides.ENTRIES_LOST_BEFORE) {
      loseEntriesOfTheThirdLane(Set.copyOf(world.store().objects().keySet()));
      world.runFor(40 * SECOND);
      runTheCommand(Set.of(), 8);
      awaitWhole();
      assertThat(records().lostEntries(2)).isNotEmpty();
      assertThat(finalSum(withEvents)).isEqualTo(7);
    }
    removeAllButTheLast("10s");
    Set<String> early = Set.copyOf(world.store().objects().keySet());
    saveOthersFor(60);
    long kept = save(0, "kept", 1);
    uploadAll();
    assertThat(result(withEvents)).isInstanceOf(Answer.Removed.class);

    IntStream.range(0, 3).forEach(node -> world.machine(node).crash());
    if (besides == Besides.ENTRIES_LOST_SINCE) {
      loseEntriesOfTheThirdLane(early);
    }
    int identity = nodes[0].identity();
    nodes = new Node[founders];
    IntStream.range(0, founders).forEach(this::empty);
    world.runFor(3 * SECOND);
    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    world.runFor(3 * SECOND);
    runTheCommand(Set.of(), 9);
    if (besides == Besides.CLOSED_LANE) {
      stopTheRemovedNode();
    } else if (besides == Besides.ENTRIES_LOST_SINCE) {
      // The nodes find that loss only now.
      world.runFor(15 * SECOND);
      runTheCommand(Set.of(), 10);
    }
    awaitWhole();

    assertThat(finalSum(kept)).isEqualTo(1);
    assertThat(result(withoutEvents)).isInstanceOf(Answer.Removed.class);
    assertThat(result(withEvents)).isInstanceOf(Answer.Removed.class);
    for (long window = withoutEvents; window < kept; window += SECOND) {
      assertThat(result(window)).isInstanceOfAny(Answer.Removed.class, Answer.OneResult.class);
    }
    assertThatUploadsGoOn();
  }

  @Test
  void aBackupThatEndsBeforeTheStoreBeginsIsRestoredAndItsFilesAreSetAside() {
    boot(3, 4 << 10, SizeLimit::usual, Map.of("horizon", "1s", "cold", "file:/simulated"));
    long inBackup = save(0, "old", 5);
    saveOthersFor(30);
    var backups = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    saveOthersFor(20);
    long removed = save(0, "removed", 7);
    saveOthersFor(100);
    uploadAll();
    removeAllButTheLast("30s");
    saveOthersFor(30);
    long kept = save(0, "kept", 1);
    uploadAll();

    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(machine -> machine.disk().restoreFiles(backups.get(machine.node())));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 9);
    world.runFor(20 * SECOND);
    assertThat(nodes).allSatisfy(node -> assertThat(node.status().copies().missing()).isEmpty());
    awaitWhole();

    assertThat(result(inBackup)).isInstanceOf(Answer.Removed.class);
    assertThat(world.machine(0).disk().paths()).anyMatch(path -> path.contains("lane-0/0/0/0_"));
    assertThat(result(removed)).isInstanceOf(Answer.Removed.class);
    assertThat(finalSum(kept)).isEqualTo(1);
    for (long window = inBackup; window < kept; window += SECOND) {
      assertThat(result(window)).isInstanceOfAny(Answer.Removed.class, Answer.OneResult.class);
    }
    assertThatUploadsGoOn();
  }

  private void removeAllButTheLast(String keep) {
    for (String value : List.of(keep, "0")) {
      nodes[0].propose(new MemberChange.Configure(Map.of("keep", value)), outcome -> {});
      saveOthersFor(20);
      assertThat(world.layout().settings().keepMicros()).isEqualTo(Micros.parse(value));
    }
  }

  private void loseEntriesOfTheThirdLane(Set<String> among) {
    Predicate<String> isLost = name -> name.contains(SeriesId.lane(2) + "/data/");
    assertThat(world.store().objects().keySet().removeIf(isLost.and(among::contains))).isTrue();
  }

  private void stopTheRemovedNode() {
    world.machine(3).kill();
    nodes = Arrays.copyOf(nodes, 3);
  }

  private void saveOthersFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long now = world.nowMicros();
      save(second % 3, Event.authorization("at " + now, "other", 1).withSent(now));
      world.runFor(SECOND);
    }
  }

  private long removeAndRestartWithoutKeep(Map<String, String> settings) {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, settings);
    long window = save(0, "removed", 7);
    world.runFor(100 * SECOND);
    save(0, "kept", 1);
    world.runFor(100 * SECOND);
    for (int owner : ownersOfKey()) {
      nodes[owner].owner().removeBefore(world.nowMicros() - 20 * SECOND);
    }
    world.runFor(60 * SECOND);
    assertThat(result(window)).isInstanceOf(Answer.Removed.class);

    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    return window;
  }
}
