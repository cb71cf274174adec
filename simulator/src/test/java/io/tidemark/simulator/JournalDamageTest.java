package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.store.QuarantinedSegments;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.Stage;
import io.tidemark.testkit.StoredIds;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes whose journals are harmed, though each saved event is still sound on some disk. */
@Tag("slow")
class JournalDamageTest {
  private static final long SECOND = Micros.SECOND;
  private static final String LOG = "lanes/0000000001.log";
  private static final String KEY = "shop";

  private final World world =
      new World(Long.getLong("seed", 1), Cluster.standard(3, Settings.DEFAULTS));
  private final Node[] nodes = new Node[3];

  JournalDamageTest() {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(15 * SECOND);
    awaitWhole();
  }

  @Test
  void aNodeIsNotWholeUntilItsDamagedJournalHasBeenWrittenAnew() throws IOException {
    Runnable goOn = disk(0).stall("chunks");
    rot(0, 2);
    world.runFor(3 * SECOND);
    assertThat(nodes[0].status().copies().missing()).anyMatch(line -> line.contains(LOG));
    goOn.run();
    awaitWhole();

    long window = saveWithoutNodeTwoAndCutPower();
    disk(1).wipe();
    startAll();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  /** No read has found the damage. Only the third holder has what it took, but not the event. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastReceiptOutlivesAnEarlierBadSector(boolean otherDiskIsEmptied) throws IOException {
    long window = saveWithoutNodeTwoAndCutPower();
    rot(0, 2);
    if (otherDiskIsEmptied) {
      disk(1).wipe();
    } else {
      rot(1, 2);
    }
    startAll();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  /** The power fails at each step of the start that gives the sector up. */
  @Test
  void theLastReceiptOutlivesAnUnreadableSectorWhereverThePowerFails() throws IOException {
    long window = saveWithoutNodeTwoAndCutPower();
    SimulatedDisk before = disk(0).snapshot();
    int half = journal(0).replaceAll("\0+$", "").length() / 2;
    world.onHalt((node, reason, cause) -> {});
    boolean hasBothNames = false;
    for (int change = 1; !hasBothNames; change++) {
      cutPower();
      disk(0).rollBackTo(before);
      disk(0).spoilSectors(LOG, half, half + 1);
      world.machine(0).start();
      disk(0).cutPowerAtChange(change);
      world.machine(0).start();
      disk(0).repair();
      hasBothNames = disk(0).paths().containsAll(List.of(LOG, LOG + ".bad"));
      world.machine(0).start();
      assertThat(world.machine(0).isUp()).as("change %d", change).isTrue();
      assertThat(QuarantinedSegments.lastSyncedEntries(disk(0))).isNotEmpty();
    }
    disk(1).wipe();
    startAll();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  /** For a while the disks take writes, but refuse to read all files or all of the journal. */
  @ParameterizedTest
  @ValueSource(strings = {"", LOG})
  void aReadErrorThatPassesAfterSomeStartsOfAllNodesLosesNothing(String prefix) {
    long window = saveWithoutNodeTwoAndCutPower();
    world.runFor(5 * SECOND);
    List<Runnable> cures = new ArrayList<>();
    for (int node = 0; node < nodes.length; node++) {
      for (String path : disk(node).paths()) {
        if (path.startsWith(prefix) && !path.equals("lanes/cluster")) {
          cures.add(disk(node).spoilSectors(path, 0, Long.MAX_VALUE));
        }
      }
    }
    world.onHalt((node, reason, cause) -> {});
    for (int start = 1; start <= 3; start++) {
      startAll();
      world.runFor(SECOND);
      world.machines().forEach(SimulatedMachine::kill);
    }
    cures.forEach(Runnable::run);

    startAll();
    world.runFor(20 * SECOND);
    assertThat(finalSum(window)).isEqualTo(1_200);
    awaitWhole();
  }

  /** The first error has passed by then, so that original has all that the journal had. */
  @Test
  void aSecondBadSectorDoesNotReplaceTheOriginalThatWasKept() throws IOException {
    world.machine(0).kill();
    world.onHalt((node, reason, cause) -> {});
    String original = journal(0);
    for (int time = 1; time <= 2; time++) {
      Runnable cure = disk(0).spoilSectors(LOG, 0, 1);
      world.machine(0).start();
      world.machine(0).start();
      world.machine(0).kill();
      cure.run();
    }

    assertThat(text(0, LOG + ".bad").equals(original)).isTrue();
    assertThat(disk(0).paths()).contains(LOG + ".2.bad");
  }

  /** With no mark either, only the lack of a salt tells this from a first write that was torn. */
  @Test
  void aJournalWhoseSaltIsLostInBothPlacesIsSetAsideAndNotCutOff() throws IOException {
    world.machine(0).kill();
    disk(0).lose("lanes/s");
    disk(0).corrupt(LOG, 5);
    String original = journal(0);
    world.machine(0).start();

    assertThat(disk(0).paths()).contains(LOG + ".damaged");
    assertThat(text(0, LOG + ".damaged").equals(original)).isTrue();
    awaitWhole();
  }

  /** The two holders that lack the event are a majority, and neither is blank. */
  @Test
  void theLastReceiptOutlivesABadSectorAndARestoredBackup() throws IOException {
    SimulatedDisk backup = disk(1).snapshot();
    long window = saveWithoutNodeTwoAndCutPower();
    rot(0, 2);
    disk(1).rollBackTo(backup);
    startAll();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  @Test
  void theLastReceiptOutlivesASecondStartOfTheDamagedNode() throws IOException {
    long window = saveWithoutNodeTwoAndCutPower();
    rot(0, 2);
    disk(1).wipe();
    startAll();
    world.runFor(SECOND * 3 / 10);
    world.machine(0).kill();
    world.machine(0).start();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  /** It has just reported that nothing is set aside any more, and has not been elected yet. */
  @Test
  void theLastReceiptOutlivesItsHolderBeingCutOffOnceItHasTakenItBack() throws IOException {
    long window = saveWithoutNodeTwoAndCutPower();
    rot(0, 2);
    disk(1).wipe();
    startAll();
    String lane = world.layout().cluster().name(0) + "'s lane, and no other holder has given it";
    for (int step = 0; step < 1_000 && lacks(lane); step++) {
      world.runFor(SECOND / 200);
    }
    world.runFor(SECOND * 8 / 100);
    world.network().isolate(0);
    world.runFor(3 * SECOND);
    world.network().heal();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  private boolean lacks(String what) {
    return nodes[0].status().copies().missing().stream().anyMatch(line -> line.contains(what));
  }

  @Test
  void badSectorsInOtherPlacesOnEveryHolderLoseNothing() throws IOException {
    long window = saveWithoutNodeTwoAndCutPower();
    for (int node = 0; node < nodes.length; node++) {
      rot(node, 2 + node);
    }
    startAll();
    awaitWhole();
    assertThat(sumOfFinals(window)).isEqualTo(1_200);
  }

  /** Node 2 has yet to copy what it skipped, and leads before the others have mended their logs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soundEntriesAreTakenBackThoughTheLeaderHasSkippedThem(boolean restartsOnceSkipped)
      throws IOException {
    world.machine(2).kill();
    disk(2).wipe();
    long[] windows = {savedWindow(submit("first")), savedWindow(submit("second"))};
    drop(MessageTopic.HISTORY);
    world.machine(2).start();
    world.runFor(3 * SECOND);
    cutPower();
    disk(1).corrupt(LOG, journal(1).indexOf(StoredIds.spelling("first")));
    disk(0).corrupt(LOG, journal(0).indexOf(StoredIds.spelling("second")));
    startAll();
    drop(MessageTopic.LANE_TAIL);
    world.runFor(2 * SECOND);
    world.network().heal();
    if (restartsOnceSkipped) {
      cutPower();
      startAll();
    }
    awaitWhole();
    assertThat(sumOfFinals(windows)).isEqualTo(2 * 1_200);
  }

  private void drop(MessageTopic topic) {
    world.network().drop((from, to, message) -> message[0] == topic.code());
  }

  /** The power cut takes the marks too, so that both writes look torn. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageToTwoDifferentEntriesOfTheLastWriteLosesNeither(boolean powerFailsAgain)
      throws IOException {
    long[] windows = saveInTheLastWrite("first", "second");
    cutPower();
    disk(0).corrupt(LOG, journal(0).indexOf(StoredIds.spelling("first")));
    disk(1).corrupt(LOG, journal(1).indexOf(StoredIds.spelling("second")));
    startAll();
    if (powerFailsAgain) {
      cutPower();
      startAll();
    }
    awaitWhole();
    assertThat(sumOfFinals(windows)).isEqualTo(2 * 1_200);
  }

  enum LastWrite {
    ENTRY_DAMAGED,
    CUT_OFF,
    DAMAGED_ON_ONE_AND_THE_OTHER_EMPTIED
  }

  @ParameterizedTest
  @EnumSource
  void finalsWaitIfTheLastWriteBeforeAKillIsLostOnAllThatHadIt(LastWrite loss) throws IOException {
    long[] windows = saveInTheLastWrite("paid");
    world.machines().forEach(SimulatedMachine::kill);
    for (int node = 0; node < 2; node++) {
      int at = journal(node).indexOf(StoredIds.spelling("paid"));
      if (loss == LastWrite.CUT_OFF) {
        disk(node).open(LOG).truncate(at - 200);
      } else {
        disk(node).corrupt(LOG, at);
      }
    }
    if (loss == LastWrite.DAMAGED_ON_ONE_AND_THE_OTHER_EMPTIED) {
      disk(1).wipe();
    }
    for (int start = 1; start <= 2; start++) {
      startAll();
      world.runFor(10 * SECOND);
      assertThat(finalSum(windows[0])).as("a final after start %d", start).isNull();
      assertThat(nodes[0].status().copies().missing())
          .anyMatch(line -> line.contains("journal has lost entry"));
      cutPower();
    }
  }

  /** Only the mark tells this from a tear. */
  @Test
  void theLastWriteBeforeAPowerCutIsNotSilentlyLostIfDamagedOnAllThatHadIt() throws IOException {
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    // No gossip that tells of the entry is left on its way.
    world.runFor(5 * SECOND);
    for (int node = 0; node < 2; node++) {
      disk(node).corrupt(LOG, journal(node).indexOf(StoredIds.spelling("paid")));
    }
    assertFinalsWait(window, 0);
  }

  /** With zeros there, the journal is just what it was before that write. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 85", "1, 0"})
  void finalsWaitIfThePowerFailsAndTheLastSectorAndTheOtherDiskAreLost(int damaged, byte filler)
      throws IOException {
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    world.runFor(5 * SECOND);
    int from = (journal(damaged).indexOf(StoredIds.spelling("paid")) - 150) / 512 * 512;
    byte[] sectors = new byte[journal(damaged).length() - from];
    Arrays.fill(sectors, filler);
    disk(damaged).open(LOG).write(from, sectors, 0, sectors.length);
    disk(damaged).open(LOG).sync();
    disk(1 - damaged).wipe();

    assertFinalsWait(window, damaged);
  }

  /** The backup has all that the third holder has, so the two agree that there was no more. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finalsWaitIfAnEventRotsOnOneHolderAndTheOtherIsRestored(int damaged) throws IOException {
    SimulatedDisk backup = disk(1 - damaged).snapshot();
    world.runFor(2 * SECOND);
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    world.runFor(5 * SECOND);
    disk(damaged).corrupt(LOG, journal(damaged).indexOf(StoredIds.spelling("paid")));
    disk(1 - damaged).rollBackTo(backup);

    assertFinalsWait(window, damaged);
  }

  /** The bytes are those of an entry that never left its leader, and then rotted there. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventThatRotsIsNotSilentlyLostToABackupFromTheMomentBeforeIt(boolean isBlockSnapshot)
      throws IOException {
    if (isBlockSnapshot) {
      disk(1).addMarkDevice();
      world.machine(1).kill();
      startAll();
      world.runFor(15 * SECOND);
    }
    SimulatedDisk backup = disk(1).snapshot();
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    world.runFor(5 * SECOND);
    disk(0).corrupt(LOG, journal(0).indexOf(StoredIds.spelling("paid")));
    if (isBlockSnapshot) {
      disk(1).rollBackTo(backup);
    } else {
      disk(1).restoreFiles(backup);
    }

    assertFinalsWait(window, 0);
    assertIncompleteOnceRestored(window);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true"})
  void norToSuchASnapshotWithoutMarkDir(int damaged, boolean losesItsHeader) throws IOException {
    SimulatedDisk backup = disk(1 - damaged).snapshot();
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    world.runFor(5 * SECOND);
    int at = journal(damaged).indexOf(StoredIds.spelling("paid"));
    IntStream.rangeClosed(losesItsHeader ? at - 150 : at, at)
        .forEach(one -> disk(damaged).corrupt(LOG, one));
    disk(1 - damaged).rollBackTo(backup);

    assertFinalsWait(window, damaged);
    assertIncompleteOnceRestored(window);
  }

  @Test
  void finalsWaitIfTheLastWriteAndItsMarkAreLostOnAllThatHadThem() throws IOException {
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    world.runFor(5 * SECOND);
    for (int node = 0; node < 2; node++) {
      disk(node).corrupt(LOG, journal(node).indexOf(StoredIds.spelling("paid")));
      disk(node).lose("lanes/synced");
    }
    startAll();
    world.runFor(20 * SECOND);

    assertThat(finalSum(window)).isNull();
    assertThat(nodes[0].status().notReady())
        .anyMatch(why -> why.contains("mark of what was synced"));
    assertIncompleteOnceRestored(window);
  }

  /** Gives the word that {@code recover backup} gives, and waits until windows are final again. */
  private void assertIncompleteOnceRestored(long window) {
    startAll();
    for (int turn = 0; turn < 10; turn++) {
      world.runFor(SECOND);
      for (Node node : nodes) {
        node.considerGone(Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      }
    }
    world.runFor(world.layout().settings().recomputeMicros());
    awaitWhole();
    assertThat(nodes[0].lossRecords().incomplete().anywhere().totals().contains(window)).isTrue();
    assertThat(finalSum(window)).isNull();
    assertThat(sumOfFinals(savedWindow(submit("later")))).isEqualTo(1_200);
  }

  /** The disk that is gone may have had the entry, so only an operator can give it up. */
  @Test
  void takingAwayTheFileOfADamagedEntryGivesNoFinalWithoutIt() throws IOException {
    long window = saveInTheLastWrite("paid")[0];
    cutPower();
    world.runFor(5 * SECOND);
    disk(0).corrupt(LOG, journal(0).indexOf(StoredIds.spelling("paid")));
    world.network().heal();
    for (int start = 1; start <= 2; start++) {
      for (int node : List.of(0, 2)) {
        disk(node).respond();
        world.machine(node).start();
      }
      for (int turn = 0; turn < 10; turn++) {
        world.runFor(SECOND);
        for (int node : List.of(0, 2)) {
          nodes[node].considerGone(
              Set.of(1), DiskLoss.Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
        }
      }
      if (start == 1) {
        assertThat(finalSum(window)).isNull();
        assertThat(lacks("journal has lost entry")).isTrue();
        world.machines().forEach(SimulatedMachine::kill);
        disk(0).lose(LOG + ".damaged");
      }
    }
    assertThat(finalSum(window)).isNull();
  }

  /** Starts all nodes, twice. The damaged one must say why finals wait, and so must its folder. */
  private void assertFinalsWait(long window, int damaged) throws IOException {
    for (int start = 1; start <= 2; start++) {
      startAll();
      world.runFor(10 * SECOND);
      assertThat(finalSum(window)).as("a final after start %d", start).isNull();
      assertThat(nodes[damaged].status().copies().missing())
          .anyMatch(line -> line.contains("journal has lost entry"));
      cutPower();
      assertThat(QuarantinedSegments.lastSyncedEntries(disk(damaged)))
          .anyMatch(entry -> entry.lane() == 0);
    }
  }

  /** Harms one sector, at that fraction of the records: 2 is a half. */
  private void rot(int node, int part) throws IOException {
    int sector = journal(node).replaceAll("\0+$", "").length() / part / 512 * 512;
    LongStream.range(sector, sector + 512).forEach(at -> disk(node).corrupt(LOG, at));
  }

  private long saveWithoutNodeTwoAndCutPower() {
    world.network().isolate(2);
    long window = savedWindow(submit("paid"));
    cutPower();
    return window;
  }

  /** The disks of nodes 0 and 1 are busy for a moment, so that the entries share one write. */
  private long[] saveInTheLastWrite(String... ids) {
    world.network().isolate(2);
    List<SimulatedDisk> disks = List.of(disk(0), disk(1));
    disks.forEach(disk -> disk.hang(SimulatedDisk.Hang.INSIDE_JOBS));
    world.runFor(SECOND / 5);
    List<List<Receipt>> receipts = new ArrayList<>();
    for (String id : ids) {
      receipts.add(submit(id));
      world.runFor(SECOND / 50);
    }
    world.runFor(SECOND / 10);
    byte[] last = StoredIds.spelling(ids[ids.length - 1]).getBytes(StandardCharsets.ISO_8859_1);
    for (SimulatedDisk disk : disks) {
      disk.respond();
      hangOnceSynced(disk, last);
    }
    return receipts.stream().mapToLong(this::savedWindow).toArray();
  }

  private void hangOnceSynced(SimulatedDisk disk, byte[] bytes) {
    if (disk.hasSyncedLately(bytes, 8 << 10)) {
      disk.hang(SimulatedDisk.Hang.BEFORE_JOBS);
    } else {
      world.loop().schedule(10, () -> hangOnceSynced(disk, bytes));
    }
  }

  private void awaitWhole() {
    for (int step = 0; step < 300 && !isWhole(); step++) {
      world.runFor(SECOND / 10);
    }
    assertThat(nodes).allSatisfy(node -> assertThat(node.status().copies().missing()).isEmpty());
    assertThat(isWhole()).isTrue();
  }

  private boolean isWhole() {
    return Arrays.stream(nodes).allMatch(node -> node.status().whole());
  }

  private List<Receipt> submit(String id) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization(id, KEY, 1_200).withSent(world.nowMicros()));
    List<Receipt> receipts = new ArrayList<>();
    onLoop(() -> nodes[0].submit(events.batch(), all -> receipts.add(all.get(0))));
    return receipts;
  }

  private long savedWindow(List<Receipt> receipts) {
    world.runUntil(() -> !receipts.isEmpty(), 5 * SECOND);
    return ((Receipt.Saved) receipts.get(0)).stamp().window(SECOND);
  }

  private long sumOfFinals(long... windows) {
    world.runFor(5 * SECOND);
    return LongStream.of(windows).distinct().map(this::finalSum).sum();
  }

  /** Null unless node 0 gives a final for the window. */
  private Long finalSum(long window) {
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window);
    onLoop(() -> nodes[0].querySender().ask(0, query, 0, answers::add));
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3 * SECOND)).isTrue();
    return answers.get(0) instanceof Answer.OneResult one
            && one.result().stage() != Stage.PROVISIONAL
        ? Long.valueOf(one.result().totals().sum())
        : null;
  }

  private String journal(int node) throws IOException {
    return text(node, LOG);
  }

  private String text(int node, String path) throws IOException {
    byte[] bytes = new byte[(int) disk(node).size(path)];
    disk(node).open(path).read(0, bytes, 0, bytes.length);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  /** Every write that was not synced is lost. */
  private void cutPower() {
    for (SimulatedMachine machine : world.machines()) {
      SimulatedDisk synced = machine.disk().snapshot();
      machine.crash();
      machine.disk().rollBackTo(synced);
    }
  }

  private void startAll() {
    world.network().heal();
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().respond();
      machine.start();
    }
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }

  private void onLoop(Runnable task) {
    world.machine(0).host().loop().execute(task);
  }
}
