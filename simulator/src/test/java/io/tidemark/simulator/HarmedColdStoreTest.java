package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.diagnosis.Incident;
import io.tidemark.history.Catalog;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.cold.SeriesSnapshot;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes that leave their history to the cold store as soon as they may. */
@Tag("slow")
class HarmedColdStoreTest extends LossStories {
  private void bootWithAStore(int size) {
    boot(
        size,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0"));
  }

  private SeriesId archive() {
    return SeriesId.archive(world.layout().partitionOf(KEY));
  }

  private Ranges leftToStore(int node) throws IOException {
    return Catalog.open(world.machine(node).disk().snapshot(), archive()).coverage().cold();
  }

  private long saveAndWait(String id) {
    long window = save(0, id, 7);
    world.runFor(100 * SECOND);
    return window;
  }

  @Test
  void finalsThatOnlyTheStoreHadAreComputedAndUploadedAgain() throws IOException {
    bootWithAStore(4);
    long window = saveAndWait("lost");
    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isTrue();
    }
    world
        .store()
        .objects()
        .keySet()
        .removeIf(name -> name.contains(archive() + "/data/") && name.contains(".part"));
    world.runFor(60 * SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();

    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isTrue();
      assertThat(finalSum(window, owner)).isEqualTo(7);
      assertThat(nodes[owner].status().cold().orElseThrow().problems()).isEmpty();
    }
  }

  /** Returns an incomplete window with a sum of 7, whose event only the store's archive has. */
  private long saveAndLoseTheEntry() throws IOException {
    bootWithAStore(4);
    int lane = laneOnOwnersOfKey();
    loseAndAccept(ownersOfKey());
    long window = save(lane, "only in the archive", 7);
    uploadAll();
    assertIncomplete(window, 7);
    loseLaneFromStoreAndDisks(lane);
    assertIncomplete(window, 7);
    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isTrue();
    }
    return window;
  }

  private void loseLaneFromStoreAndDisks(int lane) {
    world.machines().forEach(SimulatedMachine::crash);
    world.store().objects().keySet().removeIf(name -> name.contains("/lane-" + lane + "/"));
    world.machine(strangerToKey()).start();
    loseAndAccept(ownersOfKey());
    world.runFor(60 * SECOND);
  }

  private void restartAndKeepReading(long window) {
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    for (int ask = 0; ask < 10; ask++) {
      world.runFor(3 * SECOND);
      result(window);
    }
  }

  /** Computed again, the window would be as incomplete as before, but without the event. */
  @Test
  void garbledReadsDoNotReplaceAnIncompleteWindowWhoseEntriesAreLost() throws IOException {
    long window = saveAndLoseTheEntry();

    world.store().garbleReadsOf(name -> name.contains(archive() + "/data/"));
    restartAndKeepReading(window);
    world.store().garbleReadsOf(name -> false);
    awaitWhole();

    assertIncomplete(window, 7);
    assertThatUploadsGoOn();
    assertIncomplete(window, 7);
  }

  private Map<String, byte[]> takeArchiveAway() {
    var away = new TreeMap<>(world.store().objects());
    away.keySet().removeIf(name -> !name.contains(archive() + "/data/"));
    assertThat(world.store().objects().keySet().removeAll(away.keySet())).isTrue();
    return away;
  }

  @Test
  void anIncompleteWindowKeepsItsEventsOnceItsObjectsAreBack() throws IOException {
    long window = saveAndLoseTheEntry();
    var away = takeArchiveAway();
    restartAndKeepReading(window);
    assertThat(result(window)).isInstanceOf(Answer.Missing.class);
    assertThat(nodes[ownersOfKey()[0]].status().whole()).isFalse();

    world.store().objects().putAll(away);
    awaitWhole();
    assertThatUploadsGoOn();

    assertIncomplete(window, 7);
  }

  @Test
  void itIsComputedFromWhatIsLeftOnceThatLossIsAcceptedToo() throws IOException {
    long window = saveAndLoseTheEntry();
    takeArchiveAway();
    restartAndKeepReading(window);

    runTheCommand(Set.of(), 7);
    awaitWhole();

    assertIncomplete(window, 0);
    assertThatUploadsGoOn();
    assertThat(consider(0, Set.of(), Declaration.DRY_RUN).needsRecord()).isFalse();
  }

  @Test
  void anOwnerIsNotWholeWithoutAFinalThatOnlyTheStoreHad() {
    bootWithAStore(4);
    int lane = laneOnOwnersOfKey();
    long window = save(lane, "only in the archive", 7);
    world.runFor(100 * SECOND);
    loseLaneFromStoreAndDisks(lane);
    assertThat(finalSum(window)).isEqualTo(7);

    var away = takeArchiveAway();
    restartAndKeepReading(window);

    assertThat(result(window)).isInstanceOf(Answer.Missing.class);
    assertThat(nodes[ownersOfKey()[0]].status().whole()).isFalse();
    world.store().objects().putAll(away);
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
  }

  @Test
  void aRestartedOwnerGivesStoredFinalsAsSoonAsItIsWhole() throws IOException {
    bootWithAStore(3);
    long window = saveAndWait("stored");

    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isTrue();
      Node before = nodes[owner];
      world.machine(owner).kill();
      world.machine(owner).start();
      assertThat(
              world.runUntil(
                  () -> !nodes[owner].equals(before) && nodes[owner].status().whole(), 30 * SECOND))
          .isTrue();

      assertThat(resultOn(owner, window).totals().sum()).isEqualTo(7);
    }
  }

  @Test
  void whatOnlyTheStoreHadIsNamedAsMissingOnceItIsLost() {
    var settings =
        Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0", "partitions", "1");
    boot(3, 4 << 10, SizeLimit::usual, settings);
    long window = save(0, "lost", 7);
    for (int second = 0; second < 90; second++) {
      world.runFor(SECOND);
      save(second % nodes.length, "later-" + second, 1);
    }
    world.store().objects().keySet().removeIf(name -> name.contains("/data/"));
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    result(window);
    world.runFor(20 * SECOND);
    Answer answer = result(window);

    assertThat(answer)
        .isInstanceOfAny(Answer.Missing.class, Answer.Unavailable.class, Answer.Lost.class);
    assertThat(nodes).noneMatch(node -> node.status().whole());
  }

  /** The first record gives up entries of one lane. More of them, or their finals, go later. */
  @ParameterizedTest
  @ValueSource(strings = {"lane-1", "archive-0"})
  void aRunThatHasMadeItsRecordEndsWhenTheStoreHasLostMore(String series) {
    var settings =
        Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0", "partitions", "1");
    boot(3, 4 << 10, SizeLimit::usual, settings);
    Set<String> early = Set.of();
    for (int second = 0; second < 90; second++) {
      save(second % nodes.length, "event-" + second, 1);
      world.runFor(SECOND);
      early = second == 20 ? Set.copyOf(world.store().objects().keySet()) : early;
    }
    losePieces(early, "lane-0");
    runTheCommand(Set.of(), 7);
    awaitWhole();
    assertThat(refusalOfRun(7)).isEmpty();

    losePieces(early, series);
    assertThat(refusalOfRun(7)).get().asString().contains("has lost more", "again");
    assertThat(records().list()).hasSize(1);

    runTheCommand(Set.of(), 8);
    awaitWhole();
    assertThat(refusalOfRun(8)).isEmpty();
    assertThat(told.needsRecord()).isFalse();
    assertThat(records().list()).hasSize(2);
  }

  private void losePieces(Set<String> among, String series) {
    among.stream()
        .filter(name -> name.contains(series + "/data/") && name.contains(".part"))
        .forEach(world.store().objects()::remove);
    world.runFor(30 * SECOND);
  }

  private Optional<String> refusalOfRun(int run) {
    acceptTheLossOf(Set.of(), run, Set.of());
    world.runFor(2 * SECOND);
    return told.refusal();
  }

  /** No file is due for a day, so nothing but the request makes a node look for the objects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestedUploadEndsOnlyOnceLostObjectsAreReplaced(boolean onNewDisks) {
    var settings = Map.of("horizon", "1s", "cold", "file:/simulated", "partitions", "1");
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, settings);
    long window = save(0, "kept", 7);
    world.runFor(30 * SECOND);
    assertThat(storedBeforeMicros()).isGreaterThan(window + SECOND);
    assertThat(world.store().objects().keySet().removeIf(name -> name.contains(".part"))).isTrue();
    for (int node = 0; onNewDisks && node < nodes.length; node++) {
      empty(node);
      awaitWhole();
    }

    int requests = 0;
    do {
      assertThat(requests++).isLessThan(300);
      world.runFor(SECOND / 10);
      Arrays.stream(nodes).forEach(Node::hurryUploads);
    } while (storedBeforeMicros() <= window + SECOND);

    for (SeriesId series : List.of(SeriesId.lane(0), archive())) {
      assertThat(lostByStore(series)).isEqualTo(Ranges.NONE);
    }
  }

  private Ranges lostByStore(SeriesId series) {
    var store = ClusterDescription.storeOf(world.store(), nodes[0].identity());
    var cluster = new ClusterDescription("", world.layout(), records());
    return SeriesSnapshot.of(store, cluster, series)
        .without(Ranges.of(Range.ALL))
        .coverage()
        .gaps();
  }

  private long storedBeforeMicros() {
    return Arrays.stream(nodes)
        .mapToLong(node -> node.status().cold().orElseThrow().storedBeforeMicros())
        .min()
        .orElseThrow();
  }

  @Test
  void statusDoesNotCallAStoreHarmlessThatLacksTheOnlyCopy() {
    bootWithAStore(3);
    saveAndWait("lost");
    world.store().objects().keySet().removeIf(name -> name.contains("/manifests/"));
    world.runFor(20 * SECOND);

    assertThat(BareCluster.diagnose(world, 0, nodes[0], Set.of(0, 1, 2)).incidents())
        .filteredOn(incident -> incident.code().equals("cold-store"))
        .map(Incident::risk)
        .containsExactly(Incident.Risk.UNKNOWN);
  }

  /** They are most of their partition's nodes, and share a store that all have once signed. */
  @Test
  void ownersThatAllStayOnAMovedStoreLeaveNothingToIt() throws IOException {
    bootWithAStore(7);
    world.runFor(20 * SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    SimulatedStore old = world.store().asWritten();
    for (int owner : ownersOfKey()) {
      world.machine(owner).setStore(old);
    }
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    long window = saveAndWait("after the move");

    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isFalse();
      assertThat(nodes[owner].status().cold().orElseThrow().problems())
          .anyMatch(problem -> problem.contains("Most nodes"));
    }
  }
}
