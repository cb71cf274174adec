package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.diagnosis.Diagnosis;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.Tuning;
import io.tidemark.node.KeyOutcome;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.result.Status;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore, or a loss that too few nodes have survived, goes on under a new identity. */
@Tag("slow")
class NewIdentityTest extends LossStories {
  /** So small that a short story closes files, and packs pages. */
  private static final Tuning SMALL =
      size ->
          switch (size) {
            case RECENT_HISTORY_MARGIN_SECONDS -> 1;
            case ARCHIVE_SEGMENT_BYTES -> 256;
            case COLD_PAGE_REFS -> 2;
            default -> size.usual();
          };

  /** One cluster's machines. All worlds share the store, and the time. */
  private record Site(World world, Node[] nodes) {}

  private final SimulatedStore store = new SimulatedStore(1);
  private int runs;

  @Test
  void aRehearsalChangesNothingOfAStoppedClusterNorOfItsNextRestore() {
    found(Map.of());
    long before = save(0, "before", 100);
    uploadAll();
    int parent = identity();
    Site live = stop();
    Map<String, ByteBuffer> objects = objectsOf(parent);

    restore(parent, Map.of("keep", "20s"));
    int drill = identity();
    assertThat(drill).isNotEqualTo(parent);
    assertThat(finalSum(before)).isEqualTo(100);
    pay(60);
    long rehearsed = save(0, "rehearsed", 777);
    uploadAll();
    assertThat(result(before)).isInstanceOf(Answer.Removed.class);
    stop();
    assertThat(objectsOf(parent)).isEqualTo(objects);

    turnTo(live);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    long real = save(0, "real", 1200);
    assertThatUploadsGoOn();
    stop();

    startEmpty(parent, Map.of());
    assertThat(refusalOf(0)).contains("%08x".formatted(parent), "%08x".formatted(drill));
    assertThat(records().list()).isEmpty();
    runTheCommand(Set.of(), ++runs, parent);
    awaitWhole();
    assertThat(finalSum(before)).isEqualTo(100);
    assertThat(finalSum(rehearsed)).isZero();
    assertThat(finalSum(real)).isEqualTo(1200);
  }

  @Test
  void aRehearsalBesideTheRunningClusterSeesNothingOfItsLaterHistory() {
    found(Map.of());
    long before = save(0, "before", 7);
    uploadAll();
    Site live = site();
    restore(identity(), Map.of());
    Site drill = site();

    turnTo(live);
    long later = save(0, "later", 5);
    assertThatUploadsGoOn();
    turnTo(drill);
    assertThatUploadsGoOn();
    assertThat(finalSum(before)).isEqualTo(7);
    assertThat(finalSum(later)).isZero();
    turnTo(live);
    assertThatUploadsGoOn();
    assertThat(finalSum(later)).isEqualTo(5);
  }

  @Test
  void aRestoreThatCanNotWriteReadsItsParentAndUploadsOnceItCan() {
    found(Map.of());
    long before = save(0, "before", 7);
    uploadAll();
    int parent = identity();
    stop();
    store.suffer(SimulatedStore.Trouble.FULL);
    restore(parent, Map.of());
    IntStream.range(0, nodes.length).forEach(this::restart);
    awaitWhole();
    assertThat(finalSum(before)).isEqualTo(7);

    store.suffer(SimulatedStore.Trouble.NONE);
    world.runFor(20 * SECOND);
    assertThatUploadsGoOn();
  }

  @Test
  void eachGenerationReadsAllBeforeItAndCopiesNone() {
    found(Map.of());
    List<Long> windows = new ArrayList<>();
    for (int generation = 0; generation < 3; generation++) {
      windows.add(save(0, "of-" + generation, 7));
      pay(30);
      uploadAll();
      int parent = identity();
      stop();
      Map<String, ByteBuffer> objects = objectsOf(parent);
      restore(parent, Map.of());
      uploadAll();
      assertThat(objectsOf(parent)).isEqualTo(objects);
      assertThat(dataBytesOf(identity())).isLessThan(dataBytesOf(parent));
    }
    assertThat(windows).map(this::finalSum).containsExactly(7L, 7L, 7L);
    assertThat(records().forks()).hasSize(3).allMatch(Fork::isRestore);
  }

  @Test
  void keepDeletesAParentsObjectsOnlyForItsHeirAndOthersSeeARemoval() {
    found(Map.of());
    long old = save(0, "old", 7);
    pay(30);
    uploadAll();
    int parent = identity();
    stop();
    restore(parent, Map.of());
    Site patient = site();
    restore(parent, Map.of("keep", "20s"));
    Site heir = site();
    int heirs = identity();
    restore(parent, Map.of("keep", "20s"));
    long bytes = dataBytesOf(parent);

    assertThat(ClusterDescription.storeOf(store, parent).end(heirs)).isEqualTo(heirs);
    pay(90);
    assertThat(result(old)).isInstanceOf(Answer.Removed.class);
    assertThat(dataBytesOf(parent)).isEqualTo(bytes);
    stop();

    turnTo(heir);
    pay(60);
    assertThat(dataBytesOf(parent)).isZero();
    assertThatUploadsGoOn();
    turnTo(patient);
    assertThatItHasLostNothing(old);
  }

  @Test
  void uploadsGoOnIfAnEndedParentIsDeletedOnceKeepHasPassedTheRestore() {
    found(Map.of());
    pay(10);
    uploadAll();
    int parent = identity();
    stop();
    restore(parent, Map.of("keep", "20s"));
    ClusterDescription.storeOf(store, parent).end(identity());
    long own = save(0, "own", 3);
    for (int second = 0; second < 90 && !(result(own) instanceof Answer.Removed); second += 3) {
      pay(1);
    }
    assertThat(result(own)).isInstanceOf(Answer.Removed.class);

    objectsOf(parent).keySet().forEach(store::delete);
    pay(30);

    assertThatUploadsGoOn();
    IntStream.range(0, nodes.length).forEach(this::restart);
    awaitWhole();
    assertThatItHasLostNothing(own);
    long last = save(0, "last", 5);
    uploadAll();
    int heir = identity();
    stop();
    restore(heir, Map.of());
    assertThat(finalSum(last)).isEqualTo(5);
  }

  @Test
  void whatALiveParentsKeepRemovesIsRemovedAndTheRestStays() {
    found(Map.of("keep", "200s"));
    long old = save(0, "old", 7);
    pay(150);
    long recent = save(0, "recent", 5);
    pay(10);
    uploadAll();
    Site live = site();
    restore(identity(), Map.of());
    assertThat(finalSum(old)).isEqualTo(7);
    long own = save(0, "own", 3);
    uploadAll();
    Site drill = site();

    turnTo(live);
    pay(60);
    turnTo(drill);
    assertThatItHasLostNothing(old);
    assertThat(finalSum(recent)).isEqualTo(5);

    turnTo(live);
    pay(240);
    turnTo(drill);
    assertThatItHasLostNothing(recent);
    assertThat(finalSum(own)).isEqualTo(3);
  }

  @Test
  void eachRestoreKnowsTheFilesOfItsAncestorsButNoneThatTheySentLater() {
    found(Map.of());
    noteFile(1);
    pay(20);
    uploadAll();
    Site founder = site();
    restore(identity(), Map.of());
    assertThat(filesKnown(0)).containsExactly(1L);
    noteFile(2);
    pay(20);
    uploadAll();
    int child = identity();
    stop();
    turnTo(founder);
    noteFile(3);
    uploadAll();

    restore(child, Map.of());

    assertThat(List.of(0, 1, 2)).map(this::filesKnown).containsOnly(List.of(1L, 2L));
  }

  @Test
  void aRestoredNodeCanNotTellWhetherAFileWasSentUntilTheStoreHasAnswered() {
    found(Map.of());
    noteFile(1);
    pay(20);
    uploadAll();
    int parent = identity();
    stop();
    startEmpty(parent, Map.of());
    var keysFail = new AtomicBoolean(true);
    hostOf = host -> new HostWithStore(host, Optional.of(failingForKeys(keysFail)));
    runTheCommand(Set.of(), ++runs, parent);
    awaitWhole();
    world.runFor(20 * SECOND);
    IntStream.range(0, nodes.length).forEach(this::restart);
    awaitWhole();

    assertThat(readFile(0)).isInstanceOf(KeyOutcome.Refused.class);
    keysFail.set(false);
    assertThat(filesKnown(0)).containsExactly(1L);
  }

  @Test
  void theStoreKeepsFewTablesOfKeysAndMendsTheNewest() {
    found(Map.of());
    for (int file = 1; file <= 5; file++) {
      noteFile(file);
      uploadAll();
    }
    int parent = identity();
    List<String> tables =
        store.objects().keySet().stream().filter(n -> n.contains("/keys/")).sorted().toList();
    assertThat(tables).hasSize(3);
    store.objects().get(tables.get(0))[9] ^= 1;
    pay(120);
    stop();

    restore(parent, Map.of());

    assertThat(filesKnown(0)).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedTableOfKeysDeniesNoFileUntilItIsPutBackOrGivenUp(boolean isPutBack) {
    found(Map.of());
    for (int file = 1; file <= 2; file++) {
      noteFile(file);
      pay(20);
      uploadAll();
    }
    int parent = identity();
    stop();
    String newest =
        store.objects().keySet().stream()
            .filter(name -> name.contains("/keys/"))
            .sorted()
            .findFirst()
            .orElseThrow();
    store.objects().get(newest)[9] ^= 1;

    restore(parent, Map.of());
    world.runFor(20 * SECOND);

    assertThat(readFile(0)).isInstanceOf(KeyOutcome.Refused.class);
    assertThat(diagnosis().incidents()).anyMatch(one -> one.cause().contains("refuses files"));
    if (isPutBack) {
      store.objects().get(newest)[9] ^= 1;
    } else {
      store.delete(newest);
      assertThat(readFile(0)).isInstanceOf(KeyOutcome.Refused.class);
      giveUp(newest);
    }
    assertThat(filesKnown(0)).isEqualTo(isPutBack ? List.of(1L, 2L) : List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedTablesOfKeysDenyNoFileUntilTheyArePutBackOrGivenUp(boolean arePutBack) {
    found(Map.of());
    noteFile(1);
    pay(20);
    uploadAll();
    int parent = identity();
    stop();
    Map<String, ByteBuffer> tables = objectsOf(parent);
    tables.keySet().removeIf(name -> !name.contains("/keys/"));
    tables.keySet().forEach(store::delete);

    restore(parent, Map.of());
    pay(20);
    uploadAll();
    int child = identity();
    assertThat(readFile(0)).isInstanceOf(KeyOutcome.Refused.class);
    stop();
    restore(child, Map.of());
    world.runFor(20 * SECOND);
    assertThat(readFile(0)).isInstanceOf(KeyOutcome.Refused.class);

    if (arePutBack) {
      tables.forEach((name, bytes) -> store.create(name, bytes.array(), bytes.remaining()));
    } else {
      tables.keySet().forEach(this::giveUp);
    }
    world.runFor(10 * SECOND);
    empty(1);
    awaitWhole();
    assertThat(List.of(0, 1, 2))
        .map(this::filesKnown)
        .containsOnly(arePutBack ? List.of(1L) : List.of());
  }

  private void giveUp(String table) {
    String countdown = table.substring(table.lastIndexOf('/') + 1, table.lastIndexOf('.'));
    store.create(ColdStore.folderOf(identity()) + "given-up/keys." + countdown, new byte[0], 0);
    world.runFor(10 * SECOND);
  }

  /** The node with the newest backup takes part in the restore, and is then away for a while. */
  @Test
  void withoutAStoreOlderBackupsDenyNoFileThatTheNewestKnows() {
    boot(3, 4 << 10, SMALL, Map.of("horizon", "1s"));
    pay(5);
    List<SimulatedDisk> backups = new ArrayList<>(snapshots());
    noteFile(1);
    pay(5);
    backups.set(2, snapshots().get(2));
    world
        .network()
        .drop((from, to, message) -> from == 2 && message[0] == MessageTopic.CHANGES.code());
    startOnCopiesOf(backups);
    runTheCommand(Set.of(), ++runs);
    awaitWhole();
    world.machine(2).crash();
    world.runFor(20 * SECOND);

    assertThat(readFile(0)).isInstanceOf(KeyOutcome.Refused.class);
    assertThat(diagnosis().incidents()).anyMatch(one -> one.code().equals("files-unknown"));
    List<KeyOutcome> ofAPrefix = new ArrayList<>();
    nodes[0].readKey(MemberChange.Operation.PREFIX, "prefix", ofAPrefix::add);
    world.runUntil(() -> !ofAPrefix.isEmpty(), 10 * SECOND);
    assertThat(ofAPrefix)
        .as("six horizons on")
        .singleElement()
        .isInstanceOf(KeyOutcome.Known.class);
    world.network().heal();
    world.machine(2).start();
    awaitWhole();
    assertThat(List.of(0, 1, 2)).map(this::filesKnown).containsOnly(List.of(1L));
    assertThat(diagnosis().incidents()).noneMatch(one -> one.code().equals("files-unknown"));
  }

  private ObjectStore failingForKeys(AtomicBoolean fails) {
    InvocationHandler calls =
        (proxy, method, arguments) -> {
          if (fails.get() && String.valueOf(arguments[0]).contains("/keys/")) {
            throw new ColdStoreException("No answer.");
          }
          return method.invoke(store, arguments);
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, calls);
  }

  private void noteFile(long value) {
    List<KeyOutcome> outcomes = new ArrayList<>();
    var use = new MemberChange.KeyUse(MemberChange.Operation.FILE, "file", "", List.of(value));
    nodes[0].useKey(use, outcomes::add);
    world.runUntil(() -> !outcomes.isEmpty(), 20 * SECOND);
    assertThat(outcomes).singleElement().isInstanceOf(KeyOutcome.Known.class);
  }

  private KeyOutcome readFile(int node) {
    List<KeyOutcome> outcomes = new ArrayList<>();
    nodes[node].readKey(MemberChange.Operation.FILE, "file", outcomes::add);
    world.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
    return outcomes.get(0);
  }

  private List<Long> filesKnown(int node) {
    return ((KeyOutcome.Known) readFile(node))
        .uses().stream().map(use -> ((MemberChange.KeyUse) use.change()).values().get(0)).toList();
  }

  @Test
  void aRestoreTakesNoRemovalFromItsRunningFounder() {
    long own = outliveTheFoundersKeep();
    int child = identity();
    stop();

    restore(child, Map.of());

    assertThat(finalSum(own)).isEqualTo(3);
  }

  /** The records come late, so the node spends some time under the founding identity. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptiedNodeTakesNoRemovalFromItsRunningFounder(boolean restartsMeanwhile) {
    long own = outliveTheFoundersKeep();
    world.network().drop((from, to, message) -> message[0] == MessageTopic.LOSS_RECORDS.code());
    empty(2);
    world.runFor(10 * SECOND);
    if (restartsMeanwhile) {
      restart(2);
      world.runFor(10 * SECOND);
    }
    Optional<String> doubt = nodes[2].doubtAboutHistory();

    world.network().heal();
    awaitWhole();

    assertThat(finalSum(own)).isEqualTo(3);
    assertThat(doubt).as("it had given an audit nothing as the founder's").isPresent();
  }

  /** Returns a window of a restored cluster, which its founder's {@code keep} has passed. */
  private long outliveTheFoundersKeep() {
    found(Map.of("keep", "20s"));
    uploadAll();
    Site founder = site();
    restore(identity(), Map.of());
    long own = save(0, "own", 3);
    uploadAll();
    Site child = site();
    turnTo(founder);
    pay(240);
    turnTo(child);
    assertThat(finalSum(own)).isEqualTo(3);
    return own;
  }

  @Test
  void backupsGoOnAsTheDescendantThatIsNamed() {
    found(Map.of());
    uploadAll();
    int first = identity();
    List<SimulatedDisk> backups = snapshots();
    loseAndAccept(0, 1);
    awaitEndOfLoss();
    long since = save(0, "since", 900);
    uploadAll();
    int second = identity();
    assertThat(second).isNotEqualTo(first);

    startOnCopiesOf(backups);
    assertThat(refusalOf(0)).contains("several identities");
    assertThat(refusalOf(0x1234)).contains("can't go on as 00001234");
    runTheCommand(Set.of(), ++runs, second);
    awaitWhole();
    assertThat(finalSum(since)).isEqualTo(900);
    assertThat(nodes[0].status().parentIdentity()).isEqualTo(second);
  }

  @Test
  void aRehearsalOnTheSameMachinesLeavesTheirMarksAndNotes() {
    found(Map.of());
    stop();
    world.machines().forEach(machine -> machine.disk().addMarkDevice());
    world.machines().forEach(machine -> machine.disk().addNoteDevice());
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    long before = save(0, "before", 7);
    uploadAll();
    int parent = identity();
    stop();
    List<SimulatedDisk> real = snapshots();

    startOnCopiesOf(real);
    runTheCommand(Set.of(), ++runs);
    awaitWhole();
    assertThatNewEventsBecomeFinal(0);
    IntStream.range(0, nodes.length).forEach(this::restart);
    awaitWhole();

    stop();
    world.machines().forEach(one -> one.disk().rollBackTo(real.get(one.node())));
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    assertThat(identity()).isEqualTo(parent);
    assertThat(finalSum(before)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotFromBeforeAChangeInPlaceIsAnOldCopy(boolean hasMarkDir) {
    List<SimulatedDisk> ofParent = snapshotsOfStoppedCluster(hasMarkDir);
    world.machine(2).start();
    loseAndAccept(0, 1);
    assertThat(records().forks()).singleElement().matches(fork -> !fork.isRestore());

    assertThatARevertHidesNothing(ofParent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotFromBeforeARestoreIsAnOldCopyOnceItsIdentityHasEnded(boolean hasMarkDir) {
    List<SimulatedDisk> ofParent = snapshotsOfStoppedCluster(hasMarkDir);
    int parent = identity();
    startOnCopiesOf(ofParent);
    runTheCommand(Set.of(), ++runs);
    awaitWhole();
    ClusterDescription.storeOf(store, parent).end(identity());
    world.runFor(ColdStore.periodMicros(world.layout().settings()) + SECOND);

    assertThatARevertHidesNothing(ofParent);
  }

  /** These are the steps of a rehearsal on the cluster's own machines, too. */
  @Test
  void aSnapshotFromBeforeARestorePassesForCurrentUntilItsIdentityHasEnded() {
    List<SimulatedDisk> ofParent = snapshotsOfStoppedCluster(true);
    startOnCopiesOf(ofParent);
    runTheCommand(Set.of(), ++runs);
    awaitWhole();

    Answer answer = result(revertAfterAPayment(ofParent));

    KnownBug.expectFailure(
        "mark-misses-a-revert-past-a-restore",
        () -> assertThat(answer).isNotInstanceOf(Answer.OneResult.class));
  }

  private Diagnosis diagnosis() {
    return BareCluster.diagnose(world, 0, nodes[0], Set.of());
  }

  /** The notes go back too, and the parent's part of the store ends before the snapshots. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theStoreShowsARevertToTheLastMomentBeforeAChangeInPlace(boolean goesOnAsTheChild) {
    List<SimulatedDisk> ofParent = snapshotsWithoutNotes();
    int parent = identity();
    world.machine(2).start();
    loseAndAccept(0, 1);
    int child = identity();
    long since = revertAfterAPayment(ofParent);
    assertThat(result(since)).isNotInstanceOf(Answer.OneResult.class);
    assertThat(diagnosis().summary()).contains("has gone on as %08x".formatted(child));
    assertThat(refusalOf(0)).contains("several identities");

    if (goesOnAsTheChild) {
      stop();
      startOnCopiesOf(snapshots());
    }
    runTheCommand(Set.of(), ++runs, goesOnAsTheChild ? child : parent);
    IntStream.range(0, nodes.length).forEach(this::restart);
    awaitWhole();

    assertThatNewEventsBecomeFinal(0);
    if (goesOnAsTheChild) {
      assertThat(finalSum(since)).isEqualTo(900);
    } else {
      assertIncomplete(since, 0);
    }
  }

  /** No node has seen an entry that these folders lack, so no trail shows where to cut. */
  @Test
  void aParentThatIsChosenOverItsHeirKeepsItsPast() {
    found(Map.of());
    long old = save(0, "old", 7);
    pay(30);
    uploadAll();
    stop();
    List<SimulatedDisk> ofParent = snapshots();
    int parent = identity();
    world.machine(2).start();
    loseAndAccept(0, 1);
    long since = revertAfterAPayment(ofParent);

    runTheCommand(Set.of(), ++runs, parent);
    awaitWhole();

    assertThat(resultOn(ownersOfKey()[0], old).totalsStatus()).isEqualTo(Status.FINAL);
    assertThat(finalSum(old)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
    assertIncomplete(since, 0);
  }

  @Test
  void itDoesSoIfTheSurvivorOfThatChangeHasBeenEmptied() {
    List<SimulatedDisk> ofParent = snapshotsWithoutNotes();
    world.machine(2).start();
    loseAndAccept(0, 1);
    long since = payAndStop();

    List.of(0, 1).forEach(node -> putBack(node, ofParent));
    empty(2);
    world.runFor(30 * SECOND);

    assertThat(result(0, since)).isNotInstanceOf(Answer.OneResult.class);
  }

  @Test
  void itShowsARevertToBeforeARestoreOnceTheParentHasEnded() {
    List<SimulatedDisk> ofParent = snapshotsWithoutNotes();
    int parent = identity();
    startOnCopiesOf(ofParent);
    runTheCommand(Set.of(), ++runs);
    awaitWhole();
    ClusterDescription.storeOf(store, parent).end(identity());

    assertThat(result(revertAfterAPayment(ofParent))).isNotInstanceOf(Answer.OneResult.class);
  }

  @Test
  void aParentThatHasRunBesideItsHeirStartsByItself() {
    List<SimulatedDisk> ofParent = snapshotsWithoutNotes();
    world.machine(2).start();
    loseAndAccept(0, 1);
    hostOf = host -> host;
    revertAfterAPayment(ofParent);
    hostOf = host -> new HostWithStore(host, Optional.of(store));

    IntStream.range(0, nodes.length).forEach(this::restart);

    awaitWhole();
    assertThatNewEventsBecomeFinal(0);
  }

  private List<SimulatedDisk> snapshotsWithoutNotes() {
    found(Map.of());
    uploadAll();
    stop();
    return snapshots();
  }

  /** Returns the payment's window. */
  private long revertAfterAPayment(List<SimulatedDisk> ofParent) {
    long since = payAndStop();
    IntStream.range(0, nodes.length).forEach(node -> putBack(node, ofParent));
    world.runFor(30 * SECOND);
    return since;
  }

  private long payAndStop() {
    awaitEndOfLoss();
    long since = save(0, "since", 900);
    uploadAll();
    stop();
    world.runFor(SECOND);
    return since;
  }

  @Test
  void aMachineThatGoesBackToTheParentWithAnEmptyFolderIsCurrentAgain() {
    List<SimulatedDisk> ofParent = snapshotsOfStoppedCluster(true);
    int parent = identity();
    world.machine(2).start();
    loseAndAccept(0, 1);
    assertThat(world.machine(2).disk().addMarkDevice().paths())
        .contains("ended-%08x".formatted(parent));

    stop();
    // These two stand for members on other machines, which have gone on as the parent.
    List.of(0, 1).forEach(node -> world.machine(node).disk().addMarkDevice().lose("ended-"));
    // The store, which would stop them, was out of their reach.
    hostOf = host -> host;
    List.of(0, 1).forEach(node -> putBack(node, ofParent));
    empty(2);
    awaitWhole();
    stop();
    hostOf = host -> new HostWithStore(host, Optional.of(store));
    world.machine(2).start();
    world.runFor(5 * SECOND);
    assertThat(nodes[2].status().notReady()).noneMatch(why -> why.contains("out of date"));
    assertThat(world.machine(2).disk().addMarkDevice().paths())
        .noneMatch(path -> path.startsWith("ended-"));
    List.of(0, 1).forEach(node -> world.machine(node).start());
    awaitWhole();
    assertThat(identity()).isEqualTo(parent);
    assertThat(finalSum(save(2, "later", 5), 2)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptyNodeCarriesNoChangeOfARehearsalToTheRealCluster(boolean hasAddedANode) {
    found(Map.of());
    uploadAll();
    int parent = identity();
    Site live = stop();
    restore(parent, Map.of());
    nodes[0].propose(new MemberChange.Configure(Map.of("keep", "20s")), any -> {});
    world.runFor(5 * SECOND);
    Layout rehearsed = world.layout();
    assertThat(rehearsed.version()).isEqualTo(1);
    if (hasAddedANode) {
      var join = new MemberChange.Join(List.of(new MemberChange.Joiner("new", 0, Map.of())));
      rehearsed = rehearsed.after(new Proposal(world.nowMicros(), 1, join));
    }
    Descent drill = nodes[0].descent();
    stop();

    // One greeting is all that it gets of the rehearsal.
    turnTo(live);
    empty(0);
    world.runFor(SECOND);
    assertThat(nodes[0].takesChangesFrom(drill)).isTrue();
    nodes[0].learn(rehearsed, drill);
    List.of(1, 2).forEach(node -> world.machine(node).start());
    world.runFor(20 * SECOND);
    assertThat(List.of(1, 2)).map(this::versionOn).containsOnly(0);
    if (hasAddedANode) {
      assertThat(nodes[0].lossCount()).as("which no greeting passes").isNegative();
      assertThat(nodes[0].status().notReady()).anyMatch(why -> why.contains("restart this node"));
      restart(0);
    }
    awaitWhole();
    assertThat(List.of(0, 1, 2)).map(this::versionOn).containsOnly(0);
    assertThat(identity()).isEqualTo(parent);
  }

  @Test
  void aMajorityThatWasOnlyCutOffGoesOnAndKeepsWhatItHasConfirmed() {
    boot(9, 4 << 10, SMALL, settings(Map.of()));
    int parent = identity();
    Set<Integer> most = setOf(3, 4, 5, 6, 7, 8);
    List<Integer> few = new ArrayList<>();
    world.network().drop((from, to, message) -> few.contains(from) != few.contains(to));
    // One after another, so that every lane goes on without them.
    for (int node = 0; node < 3; node++) {
      few.add(node);
      world.runFor(15 * SECOND);
    }
    for (int turn = 0; turn < 20; turn++) {
      acceptTheLossOf(most, 9, Set.of());
      world.runFor(SECOND);
    }
    int child = nodes[0].identity();
    assertThat(child).as("%s", told).isNotEqualTo(parent);
    long confirmed = save(3, "of the parent", 1200);

    world.network().heal();
    world.runFor(30 * SECOND);

    assertThat(few).map(node -> nodes[node].identity()).containsOnly(child);
    assertThat(most).map(node -> nodes[node].identity()).containsOnly(parent);
    int owner = IntStream.of(ownersOfKey()).filter(most::contains).findFirst().orElseThrow();
    assertThat(finalSum(confirmed, owner)).isEqualTo(1200);
    assertThat(finalSum(save(3, "later", 5), owner)).isEqualTo(5);
    for (int node : List.of(0, 3)) {
      List<Receipts> receipts = new ArrayList<>();
      var events = new EventWriter(64);
      events.add(Event.signal("last", KEY).withSent(world.nowMicros()));
      nodes[node].submit(events.batch(), receipts::add);
      world.runFor(SECOND);
      assertThat(((Receipt.Saved) receipts.get(0).get(0)).identity())
          .isEqualTo(node == 0 ? child : parent);
    }
  }

  @Test
  void aFolderOfTheParentThatComesBackJoinsAChangeInPlaceButNoRestore() {
    found(Map.of());
    uploadAll();
    int first = identity();
    stop();
    List<SimulatedDisk> originals = snapshots();
    world.machine(2).start();
    loseAndAccept(0, 1);
    int second = identity();
    putBack(0, originals);
    awaitWhole();
    assertThat(identity()).isEqualTo(second).isNotEqualTo(first);

    uploadAll();
    stop();
    originals = snapshots();
    startOnCopiesOf(originals);
    runTheCommand(Set.of(), ++runs);
    awaitWhole();
    putBack(0, originals);
    world.runFor(20 * SECOND);
    assertThat(nodes[0].identity()).isEqualTo(second).isNotEqualTo(nodes[1].identity());
    assertThat(nodes[0].status().notReady()).anyMatch(why -> why.contains("two clusters"));
    empty(0);
    awaitWhole();
    assertThatNewEventsBecomeFinal(0);
  }

  /** The crashes fall on each step, since the whole takes under a second. */
  @ParameterizedTest
  @ValueSource(ints = {20, 60, 120, 200, 300, 400, 550, 700, 900})
  void anInterruptedChangeEndsWithOneIdentityAndAllThatTheSurvivorHad(int afterMillis) {
    found(Map.of());
    world.machines().forEach(machine -> machine.disk().addMarkDevice());
    IntStream.range(0, nodes.length).forEach(this::restart);
    awaitWhole();
    int parent = identity();
    long window = save(0, "saved", 7);
    world.runFor(SECOND);
    List.of(0, 1).forEach(this::empty);
    world.runFor(5 * SECOND);
    var telling = new DiskLoss.Telling(false, 9, Set.of(0, 1));
    nodes[2].considerGone(Set.of(0, 1), DiskLoss.Declaration.ACCEPT_LOSS, telling, any -> {});
    world.runFor(afterMillis * MILLI);
    IntStream.range(0, nodes.length).forEach(this::restart);
    runTheCommand(Set.of(0, 1), 9);
    awaitWhole();

    assertThat(records().forks()).singleElement().matches(fork -> fork.parent() == parent);
    assertThat(identity()).isEqualTo(records().forks().get(0).identity());
    assertThat(settledSum(window, 2)).isEqualTo(7);
    assertThatUploadsGoOn();
  }

  @Test
  void aFolderThatHasLostItsRecordsStaysOutOfItsParentsObjects() {
    found(Map.of());
    uploadAll();
    int parent = identity();
    loseAndAccept(0, 1);
    assertThatNewEventsBecomeFinal(0);
    int child = identity();
    Map<String, ByteBuffer> objects = objectsOf(parent);

    stop();
    for (int node : List.of(0, 1)) {
      world.machine(node).disk().lose("losses/");
      world.machine(node).start();
    }
    world.runFor(30 * SECOND);
    world.machine(2).start();
    awaitWhole();
    assertThat(identity()).isEqualTo(child);
    assertThatUploadsGoOn();
    assertThat(objectsOf(parent)).isEqualTo(objects);
  }

  @Test
  void aLastSurvivorThatHasLostItsRecordsTakesThemFromTheStore() {
    found(Map.of());
    long before = save(0, "before", 7);
    uploadAll();
    loseAndAccept(0, 1);
    assertThatNewEventsBecomeFinal(0);
    uploadAll();
    Fork first = records().forks().get(0);

    stop();
    world.machine(2).disk().lose("losses/");
    world.machine(2).start();
    List.of(0, 1).forEach(this::empty);
    world.runFor(10 * SECOND);
    runTheCommand(Set.of(0, 1), 9);
    awaitWhole();

    assertThat(records().forks()).hasSize(2).startsWith(first);
    assertThat(finalSum(before)).isEqualTo(7);
  }

  private int versionOn(int node) {
    return world.machine(node).host().layout().version();
  }

  /** They are of its very last moment, so that no mark or note is ahead of them. */
  private List<SimulatedDisk> snapshotsOfStoppedCluster(boolean hasMarkDir) {
    found(Map.of());
    stop();
    for (SimulatedMachine machine : world.machines()) {
      if (hasMarkDir) {
        machine.disk().addMarkDevice();
      } else {
        machine.disk().addNoteDevice();
      }
      machine.start();
    }
    awaitWhole();
    save(0, "before", 7);
    uploadAll();
    stop();
    // A start syncs what the crash has left unsynced.
    world.network().drop((from, to, message) -> true);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(SECOND);
    stop();
    world.network().heal();
    return snapshots();
  }

  private void assertThatARevertHidesNothing(List<SimulatedDisk> ofParent) {
    awaitEndOfLoss();
    int child = identity();
    long since = save(0, "since", 900);
    uploadAll();
    stop();
    IntStream.range(0, nodes.length).forEach(node -> putBack(node, ofParent));
    world.runFor(30 * SECOND);
    assertThat(result(since)).isNotInstanceOf(Answer.OneResult.class);

    runTheCommand(Set.of(), ++runs, child);
    awaitWhole();
    assertThat(finalSum(since)).isEqualTo(900);
  }

  private void assertThatItHasLostNothing(long removedWindow) {
    assertThatUploadsGoOn();
    awaitWhole();
    assertThat(result(removedWindow)).isInstanceOf(Answer.Removed.class);
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).history()).isEmpty();
  }

  private static Map<String, String> settings(Map<String, String> more) {
    Map<String, String> all = new HashMap<>(more);
    all.putAll(
        Map.of("horizon", "1s", "partitions", "2", "cold", "file:/simulated", "keep_local", "0"));
    return all;
  }

  private void found(Map<String, String> more) {
    hostOf = host -> new HostWithStore(host, Optional.of(store));
    boot(3, 4 << 10, SMALL, settings(more));
  }

  /** From here on the story is about a new world, whose empty nodes wait for a record. */
  private void startEmpty(int identity, Map<String, String> more) {
    long nowMicros = world.nowMicros();
    hostOf = host -> host;
    seed++;
    boot(3, 4 << 10, SMALL, settings(more));
    stop();
    world.runFor(nowMicros - world.nowMicros());
    hostOf = host -> new HostWithStore(host, Optional.of(store));
    IntStream.range(0, nodes.length).forEach(this::empty);
    world.runFor(3 * SECOND);
    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    world.runFor(3 * SECOND);
  }

  private void restore(int identity, Map<String, String> more) {
    startEmpty(identity, more);
    runTheCommand(Set.of(), ++runs, identity);
    awaitWhole();
    awaitEndOfLoss();
    assertThat(nodes[0].status().parentIdentity()).isEqualTo(identity);
  }

  private void startOnCopiesOf(List<SimulatedDisk> backups) {
    stop();
    world.machines().forEach(one -> one.disk().restoreFiles(backups.get(one.node())));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
  }

  private String refusalOf(int identity) {
    runTheCommand(Set.of(), ++runs, identity);
    List<DiskLoss> answers = new ArrayList<>();
    var telling = new DiskLoss.Telling(true, runs, Set.of(), identity);
    nodes[0].considerGone(Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, telling, answers::add);
    world.runFor(SECOND);
    return answers.get(0).refusal().orElseThrow();
  }

  private void pay(int seconds) {
    for (int second = 0; second < seconds; second++) {
      world.runFor(SECOND);
      save(second % nodes.length, "at-" + world.nowMicros(), 1);
    }
    world.runFor(2 * SECOND);
  }

  private Site site() {
    return new Site(world, nodes);
  }

  private Site stop() {
    world.machines().forEach(SimulatedMachine::crash);
    return site();
  }

  /** Its world catches up with the time. */
  private void turnTo(Site site) {
    long nowMicros = world.nowMicros();
    world = site.world();
    nodes = site.nodes();
    world.runFor(Math.max(0, nowMicros - world.nowMicros()));
  }

  private void putBack(int node, List<SimulatedDisk> disks) {
    world.machine(node).crash();
    world.machine(node).disk().rollBackTo(disks.get(node));
    world.machine(node).start();
  }

  private void restart(int node) {
    world.machine(node).crash();
    world.machine(node).start();
  }

  private List<SimulatedDisk> snapshots() {
    return world.machines().stream().map(one -> one.disk().snapshot()).toList();
  }

  private int identity() {
    assertThat(Arrays.stream(nodes).map(Node::identity).distinct()).hasSize(1);
    return nodes[0].identity();
  }

  private Map<String, ByteBuffer> objectsOf(int identity) {
    Map<String, ByteBuffer> found = new TreeMap<>();
    store.objects().forEach((name, bytes) -> found.put(name, ByteBuffer.wrap(bytes.clone())));
    found.keySet().removeIf(name -> !name.startsWith(ColdStore.folderOf(identity)));
    return found;
  }

  private long dataBytesOf(int identity) {
    return objectsOf(identity).entrySet().stream()
        .filter(object -> object.getKey().contains("/data/"))
        .mapToLong(object -> object.getValue().remaining())
        .sum();
  }
}
