package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No record is made from a cold store that only some nodes see, or that a running cluster uses. */
@Tag("slow")
class StoreInLossTest extends LossStories {
  private static final Map<String, String> SETTINGS =
      Map.of("horizon", "2s", "cold", "file:/simulated", "keep_local", "1h");

  private record HostWithStore(Host real, Optional<ObjectStore> coldStore)
      implements ForwardingHost {}

  /** What these nodes get in place of the world's store, from their next start on. */
  private final Map<Integer, Optional<ObjectStore>> otherStores = new HashMap<>();

  @BeforeEach
  void bootWithAStore() {
    hostOf =
        host -> new HostWithStore(host, otherStores.getOrDefault(host.self(), host.coldStore()));
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, SETTINGS);
  }

  @ParameterizedTest
  @CsvSource({
    "0, unmounted, do not see the same cold store",
    "0, older, do not see the same cold store",
    "0, unset, has none",
    "2, unmounted, do not see the same cold store"
  })
  void aRestoreWaitsForANodeThatDoesNotSeeTheStore(int node, String how, String words) {
    uploadAll();
    SimulatedStore wrong = how.equals("older") ? copyOfStore() : new SimulatedStore(1);
    otherStores.put(node, how.equals("unset") ? Optional.empty() : Optional.of(wrong));
    long window = saveAndRestoreEarlierBackups();

    runTheCommand(Set.of(), 9);

    assertThat(records().list()).isEmpty();
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).blocker().orElseThrow())
        .contains(words, world.layout().cluster().name(node));
    otherStores.clear();
    world.machine(node).crash();
    world.machine(node).start();
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
  }

  @Test
  void aRestoreWaitsIfNoNodeSeesTheStore() {
    uploadAll();
    var mountPoint = new SimulatedStore(1);
    IntStream.range(0, nodes.length)
        .forEach(node -> otherStores.put(node, Optional.of(mountPoint)));
    long window = saveAndRestoreEarlierBackups();
    world.runFor(20 * SECOND);

    runTheCommand(Set.of(), 9);

    assertThat(records().list()).isEmpty();
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).blocker().orElseThrow())
        .contains("has nothing of this cluster");
    otherStores.clear();
    restartAll();
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
  }

  /** The lanes' old entries are only in the store too. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatOnlyALostStoreHadIsGivenUpAndANewOneIsFilled(boolean isUnset) {
    var settings = Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0");
    boot(3, 4 << 10, SizeLimit::usual, settings);
    long window = save(0, "stored", 7);
    world.runFor(SECOND);
    for (int second = 0; second < 90; second++) {
      save(second % nodes.length, "later-" + second, 1);
      world.runFor(SECOND);
    }
    Optional<ObjectStore> newStore = Optional.of(new SimulatedStore(1));
    IntStream.range(0, nodes.length)
        .forEach(
            node -> otherStores.put(node, isUnset ? Optional.empty() : Optional.of(world.store())));
    if (!isUnset) {
      world.store().objects().keySet().removeIf(name -> name.contains("/data/"));
    }
    restartAll();
    world.runFor(30 * SECOND);
    result(window);
    world.runFor(30 * SECOND);
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).history()).isNotEmpty();

    runTheCommand(Set.of(), 9);
    awaitWhole();

    assertIncomplete(window, 0);
    assertThatNewEventsBecomeFinal(0);
    if (isUnset) {
      otherStores.replaceAll((node, none) -> newStore);
      restartAll();
      awaitWhole();
    }
    assertThatUploadsGoOn();
  }

  /** A refusal outlasts both clusters' processes, until an operator deletes it. */
  @Test
  void aRestoreThatCanNotAskWritesNothingUntilItHas() {
    long window = save(0, "stored", 7);
    uploadAll();
    World live = world;
    Node[] liveNodes = nodes;
    startEmptyNodesOnTheSameStore();
    live.store().suffer(SimulatedStore.Trouble.FULL);
    tellWhileRunning(live, 9);
    runBeside(live, 20 * SECOND);
    assertThat(records().list()).hasSize(1);
    assertThat(finalSum(window)).isEqualTo(7);
    live.runFor(world.nowMicros() - live.nowMicros());

    live.store().suffer(SimulatedStore.Trouble.NONE);
    long mendedAtMicros = live.nowMicros();
    runBeside(live, 40 * SECOND);

    for (Node node : liveNodes) {
      assertThat(node.status().cold().orElseThrow().problems()).isEmpty();
      assertThat(node.status().cold().orElseThrow().storedBeforeMicros())
          .isGreaterThan(mendedAtMicros);
    }
    live.machines().forEach(SimulatedMachine::crash);
    Set<String> objects = Set.copyOf(live.store().objects().keySet());
    restartAll();
    empty(1);
    world.runFor(60 * SECOND);
    assertThat(live.store().objects().keySet()).isEqualTo(objects);

    String refusal = objects.stream().filter(name -> name.endsWith(".refused")).findAny().get();
    assertThat(nodes[1].status().cold().orElseThrow().problems())
        .anyMatch(problem -> problem.contains(refusal.substring(refusal.indexOf('/'))));
    live.store().objects().remove(refusal);
    world.runFor(15 * SECOND);
    assertThatUploadsGoOn();
    assertThat(finalSum(window)).isEqualTo(7);
  }

  @Test
  void aRestoreNeedsNoRoomInTheStore() {
    uploadAll();
    long window = saveAndRestoreEarlierBackups();
    world.store().suffer(SimulatedStore.Trouble.FULL);

    runTheCommand(Set.of(), 9);

    assertThat(records().list()).isNotEmpty();
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
    world.store().suffer(SimulatedStore.Trouble.NONE);
    world.runFor(20 * SECOND);
    assertThatUploadsGoOn();
  }

  /** To the restore, that is the same as a cluster whose disks are lost. */
  @Test
  void norDoesItHarmAClusterThatIsOnlyStopped() {
    uploadAll();
    World stopped = world;
    Node[] itsNodes = nodes;
    startEmptyNodesOnTheSameStore();
    stopped.machines().forEach(SimulatedMachine::crash);
    runTheCommand(Set.of(), 9);
    uploadAll();

    stopped.runFor(world.nowMicros() - stopped.nowMicros());
    hostOf = host -> host;
    world = stopped;
    nodes = itsNodes;
    restartAll();

    KnownBug.expectFailure("rehearsal-shuts-out-the-live-cluster", this::assertThatUploadsGoOn);
  }

  /**
   * The descriptions are moved out of the store. The cluster has saved an event since, in a window
   * of the rehearsal's.
   */
  @Test
  void aClusterTakesItsStoreBackFromARehearsal() {
    long before = save(0, "before", 7);
    uploadAll();
    World own = world;
    Node[] ownNodes = nodes;
    startEmptyNodesOnTheSameStore();
    own.machines().forEach(SimulatedMachine::crash);
    runTheCommand(Set.of(), 9);
    awaitWhole();
    own.runFor(world.nowMicros() + 10 * SECOND - own.nowMicros());
    world.runFor(40 * SECOND);
    uploadAll();
    hostOf = host -> host;
    world = own;
    nodes = ownNodes;
    restartAll();
    world.runFor(10 * SECOND);
    long since = save(0, "since", 5);
    world.runFor(40 * SECOND);
    assertThat(nodes[0].status().cold().orElseThrow().problems().get(0)).contains("rehearsal");

    world.machines().forEach(SimulatedMachine::crash);
    world.store().objects().keySet().removeIf(name -> name.contains("/cluster/"));
    world.machines().forEach(one -> one.disk().restoreFiles(one.disk().snapshot()));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 10);
    awaitWhole();

    assertThatNewEventsBecomeFinal(0);
    assertThatUploadsGoOn();
    int identity = nodes[0].identity();
    IntStream.range(0, nodes.length).forEach(this::empty);
    world.runFor(3 * SECOND);
    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    world.runFor(3 * SECOND);
    runTheCommand(Set.of(), 11);
    runTheCommand(Set.of(), 11);
    awaitWhole();
    assertThat(finalSum(before)).isEqualTo(7);
    assertThat(finalSum(since)).isEqualTo(5);
  }

  @Test
  void anotherLossWaitsRatherThanContinueARehearsalsHistory() {
    rehearseBesideTheStoppedCluster();
    restartAll();
    world.runFor(10 * SECOND);
    long since = save(0, "since", 5);
    world.runFor(10 * SECOND);
    List.of(1, 2).forEach(this::empty);
    world.runFor(5 * SECOND);

    runTheCommand(Set.of(1, 2), 10);

    assertThat(records().list()).isEmpty();
    assertThat(consider(0, Set.of(1, 2), DiskLoss.Declaration.DRY_RUN).blocker().orElseThrow())
        .contains("two histories", "/given-up/");
    giveUpTheDescriptions();
    awaitWhole();
    assertThat(finalSum(since)).isEqualTo(5);
    assertThatNewEventsBecomeFinal(0);
    takeTheStoreBack();
    assertThat(finalSum(since)).isEqualTo(5);
    assertThatUploadsGoOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {"no claim", "no run since"})
  void soItDoesWithLessEvidence(String lacking) {
    rehearseBesideTheStoppedCluster();
    if (lacking.equals("no claim")) {
      world.store().objects().keySet().removeIf(name -> name.contains("/restores/"));
      restartAll();
      world.runFor(10 * SECOND);
    } else {
      world.machine(0).start();
    }
    List.of(1, 2).forEach(this::empty);
    world.runFor(5 * SECOND);

    runTheCommand(Set.of(1, 2), 10);

    assertThat(records().list()).isEmpty();
    giveUpTheDescriptions();
    awaitWhole();
    assertThatNewEventsBecomeFinal(0);
  }

  /** Its folders then look like backups from before a real restore. */
  @Test
  void aClusterThatHasNotRunSinceTakesItsStoreBackToo() {
    long rehearsed = rehearseBesideTheStoppedCluster();

    takeTheStoreBack();

    assertIncomplete(rehearsed, 0);
    assertThatNewEventsBecomeFinal(0);
    assertThatUploadsGoOn();
  }

  /** Returns the window of an event that the rehearsal has stored. */
  private long rehearseBesideTheStoppedCluster() {
    uploadAll();
    World own = world;
    Node[] ownNodes = nodes;
    startEmptyNodesOnTheSameStore();
    own.machines().forEach(SimulatedMachine::crash);
    runTheCommand(Set.of(), 9);
    awaitWhole();
    awaitEndOfLoss();
    long window = save(0, "rehearsed", 3);
    uploadAll();
    own.runFor(world.nowMicros() - own.nowMicros());
    hostOf = host -> host;
    world = own;
    nodes = ownNodes;
    return window;
  }

  /** The manual's steps. */
  private void takeTheStoreBack() {
    world.machines().forEach(SimulatedMachine::crash);
    giveUpTheDescriptions();
    world.machines().forEach(one -> one.disk().restoreFiles(one.disk().snapshot()));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 11);
    awaitWhole();
  }

  private void giveUpTheDescriptions() {
    Map<String, byte[]> objects = world.store().objects();
    for (String name : List.copyOf(objects.keySet())) {
      objects.put(name.replace("/cluster/", "/given-up/"), objects.remove(name));
    }
  }

  private void restartAll() {
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
  }

  @Test
  void noStoredWindowIsDeniedWhileEmptyNodesWaitToBeRestored() {
    long window = save(0, "stored", 7);
    uploadAll();
    int identity = nodes[0].identity();
    IntStream.range(0, nodes.length).forEach(this::empty);
    world.runFor(3 * SECOND);

    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    world.runFor(10 * SECOND);

    assertThat(result(window)).isInstanceOf(Answer.Unavailable.class);
    runTheCommand(Set.of(), 9);
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThat(result(World.EPOCH_MICROS - 10 * SECOND)).isInstanceOf(Answer.BeforeStart.class);
  }

  @Test
  void aRestoreIsRefusedWhileTheClusterRunsAndOnlyAnotherRunTriesAgain() {
    long window = save(0, "stored", 7);
    uploadAll();
    World live = world;
    Node[] liveNodes = nodes;
    startEmptyNodesOnTheSameStore();

    assertThat(tellWhileRunning(live, 9).refusal().orElseThrow()).contains("still runs");
    assertThat(records().list()).isEmpty();
    long refusedAtMicros = live.nowMicros();
    live.runFor(30 * SECOND);
    for (Node node : liveNodes) {
      assertThat(node.status().cold().orElseThrow().problems()).isEmpty();
      assertThat(node.status().cold().orElseThrow().storedBeforeMicros())
          .isGreaterThan(refusedAtMicros);
    }

    // The rehearsal is forgotten, and outlasts the cluster.
    live.machines().forEach(SimulatedMachine::crash);
    world.runFor(live.nowMicros() - world.nowMicros());
    restartAll();
    world.runFor(30 * SECOND);
    assertThat(records().list()).isEmpty();

    runTheCommand(Set.of(), 10);
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
  }

  /** From here on the story is about another world, which shares only the store and the time. */
  private void startEmptyNodesOnTheSameStore() {
    World live = world;
    int identity = nodes[0].identity();
    hostOf = host -> new HostWithStore(host, Optional.empty());
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, SETTINGS);
    world.runFor(live.nowMicros() - world.nowMicros());
    hostOf = host -> new HostWithStore(host, Optional.of(live.store()));
    IntStream.range(0, nodes.length).forEach(this::empty);
    runBeside(live, 3 * SECOND);
    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    runBeside(live, 3 * SECOND);
  }

  /** Returns the coordinator's last answer. */
  private DiskLoss tellWhileRunning(World live, int run) {
    List<DiskLoss> answers = new ArrayList<>();
    for (int turn = 0; turn < 20; turn++) {
      var telling = new DiskLoss.Telling(turn > 0, run, Set.of());
      nodes[0].considerGone(Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, telling, answers::add);
      runBeside(live, SECOND);
    }
    return answers.get(answers.size() - 1);
  }

  private void runBeside(World live, long micros) {
    for (long done = 0; done < micros; done += 100 * MILLI) {
      live.runFor(100 * MILLI);
      world.runFor(100 * MILLI);
    }
  }

  /** Returns the window of an event that only the store has. */
  private long saveAndRestoreEarlierBackups() {
    List<SimulatedDisk> backups =
        world.machines().stream().map(one -> one.disk().snapshot()).toList();
    long window = save(0, "after the backups", 7);
    uploadAll();
    world.machines().forEach(SimulatedMachine::crash);
    for (int node = 0; node < nodes.length; node++) {
      world.machine(node).disk().restoreFiles(backups.get(node));
    }
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    return window;
  }

  private SimulatedStore copyOfStore() {
    var copy = new SimulatedStore(1);
    copy.objects().putAll(world.store().objects());
    return copy;
  }
}
