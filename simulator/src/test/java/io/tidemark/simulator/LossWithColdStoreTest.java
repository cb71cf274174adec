package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.history.Boundary;
import io.tidemark.history.Catalogs;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.Counters;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.node.Node;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.LossRecord;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An accepted loss counts the cold store as one more disk that has survived. */
@Tag("slow")
class LossWithColdStoreTest extends LossStories {
  private static final Map<String, String> SETTINGS =
      Map.of("horizon", "2s", "cold", "file:/simulated", "keep_local", "1h");

  @BeforeEach
  void bootWithAStore() {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, SETTINGS);
  }

  @Test
  void storedWindowsStayFinalAndStoredEntriesStayThoughAllTheirDisksAreLost() throws IOException {
    int lane = laneOnOwnersOfKey();
    long window = save(lane, "stored", 7);
    uploadAll();
    Boundary stored = storedEnd(SeriesId.lane(lane));

    loseAndAccept(ownersOfKey());

    assertFinalOnAllOwners(window, 7);
    assertThat(endingOf(lane).kept()).isGreaterThanOrEqualTo(stored.position());
    assertThatNewEventsBecomeFinal(lane);
    assertThatUploadsGoOn();
  }

  /** Lanes and archives reach the store at different moments, and so do two archives. */
  @Test
  void aStoredWindowStaysFinalThoughTheStoreHasNeitherItsEntriesNorTheOtherPartitions() {
    uploadAll();
    Map<String, byte[]> earlier = new TreeMap<>(world.store().objects());
    world.runFor(2 * SECOND);
    long window = save(laneOnOwnersOfKey(), "stored", 7);
    uploadAll();
    world.machines().forEach(SimulatedMachine::crash);
    String archive = "/" + SeriesId.archive(world.layout().partitionOf(KEY)) + "/";
    world.store().objects().keySet().removeIf(name -> !name.contains(archive));
    world.store().objects().putAll(earlier);
    world.machine(strangerToKey()).start();

    loseAndAccept(ownersOfKey());

    assertFinalOnAllOwners(window, 7);
    assertThatNewEventsBecomeFinal(0);
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).needsRecord()).isFalse();
  }

  /** An archive keeps an event with the window in which its stamp begins. */
  @Test
  void anEventOfTheLastStoredWindowThatCountsInTheNextIsSalvaged() throws IOException {
    uploadAll();
    Map<String, byte[]> earlier = new TreeMap<>(world.store().objects());
    for (int i = 0; i < 8; i++) {
      world.runFor((1_900_000 - world.nowMicros() % SECOND) % SECOND);
      var stamp = new Stamp(world.nowMicros(), world.nowMicros() + 400_000);
      save(laneOnOwnersOfKey(), Event.authorization("e" + i, KEY, 7).withStamp(stamp));
      Arrays.stream(nodes).forEach(Node::hurryUploads);
    }
    world.machines().forEach(SimulatedMachine::crash);
    world.store().objects().keySet().removeIf(name -> name.contains("/lane-"));
    world.store().objects().putAll(earlier);
    long next = storedEnd(SeriesId.archive(world.layout().partitionOf(KEY))).position();
    world.machine(strangerToKey()).start();

    loseAndAccept(ownersOfKey());

    assertIncomplete(next, 7);
    assertThatOnlyThePairsAreIncomplete(next - SECOND, 7);
  }

  @Test
  void theRecordWaitsForAStoreThatIsDownAndSaysSo() {
    long window = save(laneOnOwnersOfKey(), "stored", 7);
    uploadAll();
    world.store().suffer(Trouble.DOWN);

    loseAndTell(ownersOfKey());
    world.runFor(20 * SECOND);

    assertThat(records().list()).isEmpty();
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).blocker())
        .get()
        .asString()
        .contains("The simulated store does not answer");
    world.store().suffer(Trouble.FULL);
    world.runFor(15 * SECOND);
    awaitWhole();
    assertFinalOnAllOwners(window, 7);
  }

  @Test
  void backupsGoOnFromTheEndOfTheStoreAndLearnOfTheLossesSince() {
    world.runFor(2 * SECOND);
    List<SimulatedDisk> backups =
        world.machines().stream().map(one -> one.disk().snapshot()).toList();
    int[] lost = ownersOfKey();
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    IntStream.of(lost).forEach(this::empty);
    world.runFor(5 * SECOND);
    // Only a word that names its run is held to one record.
    runTheCommand(setOf(lost), 8);
    awaitWhole();
    LossRecord first = records().list().get(0);
    awaitEndOfLoss();
    long window = save(0, "after the backups", 7);
    uploadAll();
    int identity = nodes[0].identity();

    world.machines().forEach(SimulatedMachine::crash);
    for (int node = 0; node < nodes.length; node++) {
      world.machine(node).disk().restoreFiles(backups.get(node));
    }
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 9, identity);
    awaitWhole();

    assertThat(records().list()).hasSize(2).startsWith(first);
    assertFinalOnAllOwners(window, 7);
    assertThatNewEventsBecomeFinal(0);
    assertThatUploadsGoOn();
  }

  /** The store takes a manifest of a lost node only after the record was made without it. */
  @Test
  void anUploadThatEndsAfterTheRecordIsSuperseded() throws IOException {
    uploadAll();
    SeriesId archive = SeriesId.archive(world.layout().partitionOf(KEY));
    Boundary counted = storedEnd(archive);
    Map<String, byte[]> earlier = new TreeMap<>(world.store().objects());
    world.runFor(2 * SECOND);
    long window = save(laneOnOwnersOfKey(), "late", 7);
    uploadAll();
    Map<String, byte[]> later = new TreeMap<>(world.store().objects());
    world.machines().forEach(SimulatedMachine::crash);
    world.store().objects().clear();
    world.store().objects().putAll(earlier);
    world.store().suffer(Trouble.FULL);
    world.machine(strangerToKey()).start();

    loseAndAccept(ownersOfKey());
    world.store().objects().putAll(later);
    world.store().suffer(Trouble.NONE);

    assertThat(storedEnd(archive).position()).isBetween(counted.position(), window);
    assertIncomplete(window, 0);
    assertThatUploadsGoOn();
  }

  /**
   * Uploads come every 12 s, each series at its own moment. The second loss follows the first
   * closely.
   */
  @ParameterizedTest
  @CsvSource({"17, 3", "26, 15", "33, 28"})
  void emptyNodesGoOnFromAStoreWhoseSeriesEndAtDifferentTimes(int first, int second)
      throws IOException {
    Map<Long, Long> sums = new TreeMap<>();
    for (int seconds : List.of(first, second)) {
      for (int i = 1; i <= seconds; i++) {
        sums.merge(save(i % nodes.length, seconds + "-" + i, i), (long) i, Long::sum);
        world.runFor(SECOND);
      }
      Ranges incomplete = incomplete().totals();
      long storedBefore = storedEnd(SeriesId.archive(world.layout().partitionOf(KEY))).position();
      int identity = nodes[0].identity();
      IntStream.range(0, nodes.length).forEach(this::empty);
      world.runFor(3 * SECOND);

      nodes[1].foundAgain(
          nodes[2].status().foundCode(), NamedStore.anyWith(identity), outcome -> {});
      world.runFor(3 * SECOND);
      runTheCommand(Set.of(), seconds, identity);
      awaitWhole();

      assertThat(sums.keySet()).anyMatch(window -> window < storedBefore);
      sums.forEach(
          (window, sum) -> {
            Result result = resultOn(ownersOfKey()[0], window);
            assertThat(IntStream.of(ownersOfKey()))
                .allMatch(owner -> resultOn(owner, window).totals().equals(result.totals()));
            if (result.totalsStatus() != Status.INCOMPLETE
                || (window < storedBefore && !incomplete.contains(window))) {
              assertThat(result.totalsStatus()).isEqualTo(Status.FINAL);
              assertThat(result.totals().sum()).isEqualTo(sum);
            }
          });
    }
    assertThatNewEventsBecomeFinal(0);
    assertThatUploadsGoOn();
  }

  /** Messages that are still under way show the nodes that their lanes have gone back. */
  @Test
  void aLaneThatHasGoneBackGetsItsEventsFromTheStoreAgain() {
    long window = saveAndRevertAllDisks();
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);

    runTheCommand(Set.of(), 9);
    awaitWhole();

    assertIncomplete(window, 7);
    assertThat(endingOf(0).start().boundary().reachMicros()).isGreaterThan(window - SECOND);
    assertThatUploadsGoOn();
  }

  /**
   * Reverted snapshots look like current disks, and the store is down when they start. So the lanes
   * go on with other entries than it has.
   */
  @Test
  void aStoreWithOtherEntriesThanTheDisksDoesNotLengthenTheirLanes() throws IOException {
    saveAndRevertAllDisks();
    long storedEntries = storedEnd(SeriesId.lane(0)).position();
    world.runFor(3 * SECOND);
    world.store().suffer(SimulatedStore.Trouble.DOWN);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(6 * SECOND);
    world.store().suffer(SimulatedStore.Trouble.NONE);
    awaitWhole();
    long later = save(0, "second life", 8);
    assertThat(finalSum(later)).isEqualTo(8);

    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(one -> one.disk().restoreFiles(one.disk().snapshot()));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 9);
    awaitWhole();

    assertThat(endingOf(0).kept()).isLessThan(storedEntries);
    assertThatAllOwnersCount(later, 8);
    assertThatUploadsGoOn();
  }

  /** Returns the window of an event that only the store has then. The machines stay off. */
  private long saveAndRevertAllDisks() {
    uploadAll();
    List<SimulatedDisk> snapshots =
        world.machines().stream().map(one -> one.disk().snapshot()).toList();
    world.runFor(60 * SECOND);
    long window = save(0, "first life", 7);
    uploadAll();
    world.machines().forEach(SimulatedMachine::crash);
    for (int node = 0; node < nodes.length; node++) {
      world.machine(node).disk().rollBackTo(snapshots.get(node));
    }
    return window;
  }

  private Boundary storedEnd(SeriesId series) throws IOException {
    var store = new ColdStore(world.store(), new Counters(), 0).enter(nodes[0].identity());
    var cluster = new ClusterDescription("", world.layout(), records());
    return Catalogs.in(store, cluster).open(series).coverage().end();
  }

  private void assertFinalOnAllOwners(long window, long sum) {
    for (int owner : ownersOfKey()) {
      assertThat(finalSum(window, owner)).isEqualTo(sum);
    }
  }
}
