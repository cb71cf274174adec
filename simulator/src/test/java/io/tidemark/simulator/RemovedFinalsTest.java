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

/** A short {@code keep} has removed a window's finals on every owner, but not yet its events. */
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
  void theyAreComputedAgainOnceKeepIsRaised() {
    assertThat(finalSum(removeAndRestartWithoutKeep(Map.of("horizon", "1s")))).isEqualTo(7);
  }

  @Test
  void soTheyAreWithAColdStore() {
    assertThat(finalSum(removeAndRestartWithoutKeep(WITH_STORE))).isEqualTo(7);
  }

  /** Only the store remembers either removal, and the restore must end all the same. */
  @ParameterizedTest
  @EnumSource
  void soTheyAreAfterTheLossOfEveryDisk(Besides besides) {
    int founders = besides == Besides.CLOSED_LANE ? 4 : 3;
    var settings = new HashMap<>(WITH_STORE);
    settings.put("partitions", "1");
    boot(founders, 4 << 10, SizeLimit::usual, settings);
    long withoutEvents = save(0, "gone", 5);
    saveOthersFor(60);
    long lanesKeptFrom = world.nowMicros();
    saveOthersFor(10);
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
    for (Node node : nodes) {
      node.lanes().removeBefore(lanesKeptFrom);
      node.owner().removeBefore(world.nowMicros() - 10 * SECOND);
    }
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
    switch (besides) {
      case ENTRIES_LOST_BEFORE -> assertThat(result(withEvents)).isInstanceOf(Answer.Removed.class);
      case ENTRIES_LOST_SINCE -> assertIncomplete(withEvents, 0);
      default -> assertThat(finalSum(withEvents)).isEqualTo(7);
    }
    for (long window = withoutEvents; window < kept; window += SECOND) {
      assertThat(result(window)).isInstanceOfAny(Answer.Removed.class, Answer.OneResult.class);
    }
    assertThatUploadsGoOn();
  }

  @Test
  void aBackupThatEndsBeforeTheStoreBeginsIsRestoredWithAllThatItHas() {
    boot(3, 4 << 10, SizeLimit::usual, Map.of("horizon", "1s", "cold", "file:/simulated"));
    long inBackup = save(0, "old", 5);
    saveOthersFor(30);
    var backups = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    saveOthersFor(20);
    long removed = save(0, "removed", 7);
    saveOthersFor(100);
    uploadAll();
    for (Node node : nodes) {
      node.lanes().removeBefore(world.nowMicros() - 30 * SECOND);
      node.owner().removeBefore(world.nowMicros() - 30 * SECOND);
    }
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

    assertThat(finalSum(inBackup)).isEqualTo(5);
    assertThat(result(removed)).isInstanceOf(Answer.Removed.class);
    assertThat(finalSum(kept)).isEqualTo(1);
    for (long window = inBackup; window < kept; window += SECOND) {
      assertThat(result(window)).isInstanceOfAny(Answer.Removed.class, Answer.OneResult.class);
    }
    assertThatUploadsGoOn();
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
