package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.store.EntryPlace;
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
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes whose logs are damaged beyond repair. Their stored finals are lost too. */
@Tag("slow")
class UnreadableLogsTest {
  private static final long SECOND = Micros.SECOND;
  private static final String LOG = "lanes/0000000001.log";
  private static final String KEY = "shop";

  enum Damage {
    FIRST_HEADER,
    /** Before the event, and after the lanes were founded. */
    MIDDLE,
    EVERY_BYTE,
    /** Every byte, and also the file that says how far the log was synced. */
    EVERY_BYTE_AND_THE_MARK
  }

  private World world;
  private Node[] nodes;
  private long window;

  @ParameterizedTest
  @EnumSource
  void finalsWaitThroughEveryRestartIfNoHolderCanReadALane(Damage damage) {
    saveAnEventAndStop(3);
    world.machines().forEach(machine -> inflict(damage, machine.disk()));
    assertFinalsWaitThroughEveryRestart();
  }

  /** Nothing is left to show that the entry had no events. */
  @Test
  void soTheyDoIfAShortRunOfDamageTakesOneEntryFromEveryHolder() throws IOException {
    saveAnEventAndStop(3);
    EntryPlace early = entryAtAQuarter();
    for (int node = 0; node < nodes.length; node++) {
      damageShortRun(node, placeOn(node, early).from());
    }
    assertFinalsWaitThroughEveryRestart();
  }

  private void assertFinalsWaitThroughEveryRestart() {
    for (int start = 1; start <= 3; start++) {
      world.machines().forEach(SimulatedMachine::start);
      world.runFor(20 * SECOND);
      for (int node = 0; node < nodes.length; node++) {
        assertThat(nodes[node].status().ready()).as("ready after start %d", start).isFalse();
        assertThat(finalSum(node)).as("a final after start %d", start).isNull();
      }
      world.machines().forEach(SimulatedMachine::crash);
    }
  }

  /**
   * Unlike {@code MIDDLE}, this leaves just enough to repair the logs from. Two holders lose the
   * same entries, and the third's damage begins right after its copies of those.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aShortRunOfDamageOnEveryHolderLosesNothing(int third) throws IOException {
    saveAnEventAndStop(3);
    EntryPlace early = entryAtAQuarter();
    List<EntryPlace> left = new ArrayList<>();
    for (int node : List.of((third + 1) % 3, (third + 2) % 3)) {
      damageShortRun(node, placeOn(node, early).from());
      left.addAll(entriesOn(node));
    }
    long middle = world.machine(third).disk().size(LOG) / 2;
    List<EntryPlace> lastCopies =
        entriesOn(third).stream()
            .filter(entry -> entry.from() < middle && !entry.isAmong(left))
            .toList();
    damageShortRun(third, lastCopies.get(lastCopies.size() - 1).until());
    for (int start = 1; start <= 3; start++) {
      world.machines().forEach(SimulatedMachine::start);
      world.runFor(20 * SECOND);
      for (int node = 0; node < nodes.length; node++) {
        assertThat(nodes[node].status().whole()).as("whole after start %d", start).isTrue();
        assertThat(finalSum(node)).as("the final after start %d", start).isEqualTo(1_200);
      }
      world.machines().forEach(SimulatedMachine::crash);
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneHoldersUnreadableLogIsFetchedAgain(Damage damage) {
    saveAnEventAndStop(3);
    inflict(damage, world.machine(0).disk());
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    assertThat(nodes).allMatch(node -> node.status().whole());
    assertThat(finalSum(0)).isEqualTo(1_200);
  }

  @ParameterizedTest
  @EnumSource
  void aClusterOfOneRefusesEveryStartAndChangesNothing(Damage damage) {
    saveAnEventAndStop(1);
    SimulatedDisk disk = world.machine(0).disk();
    inflict(damage, disk);
    List<SimulatedDisk.FileVersion> before = disk.syncedVersions(path -> true);
    for (int start = 1; start <= 3; start++) {
      assertThatThrownBy(world.machine(0)::start)
          .cause()
          .isInstanceOf(UnusableFolderException.class);
      assertThat(disk.syncedVersions(path -> true)).isEqualTo(before);
    }
  }

  @Test
  void aFolderInWhichNothingCanBeReadIsRefusedUntouched() {
    saveAnEventAndStop(3);
    SimulatedDisk disk = world.machine(0).disk();
    assertThat(disk.paths()).anyMatch(path -> path.startsWith("history/archive-"));
    for (String path : disk.paths()) {
      LongStream.range(0, disk.size(path)).forEach(at -> disk.corrupt(path, at));
    }
    List<SimulatedDisk.FileVersion> before = disk.syncedVersions(path -> true);
    for (int start = 1; start <= 2; start++) {
      assertThatThrownBy(world.machine(0)::start)
          .cause()
          .isInstanceOf(UnusableFolderException.class)
          .hasMessageContaining("Nothing was changed");
      assertThat(disk.syncedVersions(path -> true)).isEqualTo(before);
    }
  }

  @Test
  void oneSoundRecordShowsTheFormatSoThatDamageElsewhereNeedsNoOperator() {
    saveAnEventAndStop(3);
    inflict(Damage.FIRST_HEADER, world.machine(0).disk());
    world.machine(0).disk().corrupt("lanes/cluster", 5);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    assertThat(nodes).allMatch(node -> node.status().whole());
    assertThat(finalSum(0)).isEqualTo(1_200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheOperatorsWordAcceptsTheLossOfTheLogsEnds(boolean takesAwayWhatWasSetAside) {
    saveAnEventAndStop(3);
    world.machines().forEach(machine -> inflict(Damage.MIDDLE, machine.disk()));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(10 * SECOND);
    if (takesAwayWhatWasSetAside) {
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(machine -> machine.disk().lose(LOG + ".damaged"));
      world.machines().forEach(SimulatedMachine::start);
      world.runFor(10 * SECOND);
      for (Node node : nodes) {
        assertThat(node.status().notReady())
            .anyMatch(why -> why.contains("*.damaged") && why.contains("finals wait"));
      }
    }
    assertThat(nodes).noneMatch(node -> node.status().ready());
    nodes[0].considerGone(Set.of(0, 1, 2), DiskLoss.Declaration.ACCEPT_LOSS, false, loss -> {});
    world.runFor(10 * SECOND);
    assertThat(nodes).noneMatch(node -> node.lossRecords().incomplete().isEmpty());
    assertThat(nodes).allMatch(node -> node.status().whole());
  }

  /** No chunk has these entries yet. The lanes are those of the first two events and the third. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "2, 1"})
  void aPowerCutAndAnotherDamagedEntryOnEachHolderLoseNothing(int lane, int otherLane)
      throws IOException {
    boot(3);
    List<Long> windows =
        List.of(save(lane, "first"), save(lane, "second"), save(otherLane, "third"));
    world.runFor(SECOND / 2);
    world.machines().forEach(SimulatedMachine::crash);
    damageEntryOf(0, "first");
    damageEntryOf(1, "second");
    damageEntryOf(2, "third");

    // The power fails again before they have written anew what came after the damage.
    world.machines().forEach(SimulatedMachine::start);
    world.machines().forEach(SimulatedMachine::crash);
    // A holder that starts alone can fetch nothing, and must still know what to do next time.
    world.machine(1).start();
    world.runFor(SECOND);
    world.machine(1).crash();
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    assertThat(nodes).allMatch(node -> node.status().whole());
    assertThat(sumOfFinals(windows)).isEqualTo(3 * 1_200);
  }

  /** No journal says that the last event was committed, and the third holder never had it. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void theLastReceiptOutlivesDamageToItAndToAnEarlierEntry(int one, int other) throws IOException {
    boot(3);
    world.network().isolate(2);
    List<Long> windows = List.of(save(0, "first"), save(0, "second"));
    world.machines().forEach(SimulatedMachine::crash);
    world.network().heal();
    damageEntryOf(one, "first");
    damageEntryOf(other, "second");

    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    assertThat(nodes).allMatch(node -> node.status().whole());
    assertThat(sumOfFinals(windows)).isEqualTo(2 * 1_200);
  }

  /** What shows that the other holders' disks have not gone back. */
  enum Proof {
    THEY_RAN_ON,
    MARK_DIR,
    NO_BOOT,
    OPERATOR
  }

  /** The others back no log that is shorter than the damaged one, so its holder must not wait. */
  @ParameterizedTest
  @EnumSource
  void aDamagedEntryThatNoOtherHolderEverHadIsGivenUp(Proof proof) throws IOException {
    boot(3);
    world.machines().forEach(SimulatedMachine::crash);
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().addNoteDevice();
      machine.disk().addMemoryForNotes();
      if (proof == Proof.MARK_DIR) {
        machine.disk().addMarkDevice();
      }
      machine.start();
    }
    world.runFor(15 * SECOND);
    world.network().isolate(0);
    for (String id : List.of("first", "second", "third")) {
      submit(0, id);
      world.runFor(SECOND / 20);
    }
    List<SimulatedMachine> stopped =
        proof == Proof.THEY_RAN_ON ? List.of(world.machine(0)) : world.machines();
    stopped.forEach(proof == Proof.NO_BOOT ? SimulatedMachine::kill : SimulatedMachine::crash);
    world.network().heal();
    damageEntryOf(0, "second");

    stopped.forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    if (proof == Proof.OPERATOR) {
      // The notes that they have made since the boot prove nothing.
      stopped.forEach(SimulatedMachine::kill);
      stopped.forEach(SimulatedMachine::start);
      world.runFor(20 * SECOND);
      assertThat(nodes[0].status().copies().missing())
          .anyMatch(line -> line.contains("journal has lost entry"));
      nodes[0].considerGone(Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, false, loss -> {});
      world.runFor(10 * SECOND);
    }
    assertThat(nodes).allMatch(node -> node.status().whole());
  }

  private long sumOfFinals(List<Long> windows) {
    long sum = 0;
    for (long each : Set.copyOf(windows)) {
      window = each;
      sum += Objects.requireNonNullElse(finalSum(0), 0L);
    }
    return sum;
  }

  private List<EntryPlace> entriesOn(int node) throws IOException {
    return EntryPlace.inSegment(world.machine(node).disk(), 1);
  }

  private EntryPlace entryAtAQuarter() throws IOException {
    long quarter = world.machine(0).disk().size(LOG) / 4;
    return entriesOn(0).stream().filter(entry -> entry.until() > quarter).findFirst().orElseThrow();
  }

  private EntryPlace placeOn(int node, EntryPlace entry) throws IOException {
    return entriesOn(node).stream()
        .filter(own -> own.isAmong(List.of(entry)))
        .findFirst()
        .orElseThrow();
  }

  private void damageShortRun(int node, long from) {
    SimulatedDisk disk = world.machine(node).disk();
    LongStream.range(from, from + 500).forEach(at -> disk.corrupt(LOG, at));
    disk.lose("history/archive-");
  }

  private void damageEntryOf(int node, String id) throws IOException {
    SimulatedDisk disk = world.machine(node).disk();
    byte[] log = new byte[(int) disk.size(LOG)];
    disk.open(LOG).read(0, log, 0, log.length);
    disk.corrupt(LOG, new String(log, StandardCharsets.ISO_8859_1).indexOf(StoredIds.spelling(id)));
    disk.lose("history/archive-");
  }

  private void boot(int size) {
    world = new World(1, Cluster.standard(size, Settings.DEFAULTS));
    nodes = new Node[size];
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(15 * SECOND);
  }

  private List<Receipt> submit(int node, String id) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization(id, KEY, 1_200).withSent(world.nowMicros()));
    List<Receipt> receipts = new ArrayList<>();
    onLoop(node, () -> nodes[node].submit(events.batch(), all -> receipts.add(all.get(0))));
    return receipts;
  }

  /** Returns the event's window, as soon as it has its receipt. */
  private long save(int node, String id) {
    List<Receipt> receipts = submit(node, id);
    world.runUntil(() -> !receipts.isEmpty(), 3 * SECOND);
    return ((Receipt.Saved) receipts.get(0)).stamp().window(SECOND);
  }

  private void saveAnEventAndStop(int size) {
    boot(size);
    long end = world.nowMicros() + 3 * SECOND;
    window = save(0, "paid");
    world.runFor(end - world.nowMicros());
    assertThat(finalSum(0)).isEqualTo(1_200);
    world.machines().forEach(SimulatedMachine::crash);
  }

  private static void inflict(Damage damage, SimulatedDisk disk) {
    long size = disk.size(LOG);
    LongStream places =
        switch (damage) {
          case FIRST_HEADER -> LongStream.of(5);
          case MIDDLE -> LongStream.range(size / 4, size / 2);
          case EVERY_BYTE, EVERY_BYTE_AND_THE_MARK -> LongStream.range(0, size);
        };
    places.forEach(at -> disk.corrupt(LOG, at));
    if (damage == Damage.EVERY_BYTE_AND_THE_MARK) {
      disk.corrupt("lanes/synced", 3);
    }
    disk.lose("history/archive-");
  }

  /** Null unless the node gives a final for the event's window. */
  private Long finalSum(int node) {
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window);
    onLoop(node, () -> nodes[node].querySender().ask(node, query, 0, answers::add));
    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    return answers.get(0) instanceof Answer.OneResult one
            && one.result().stage() != Stage.PROVISIONAL
        ? one.result().totals().sum()
        : null;
  }

  private void onLoop(int node, Runnable task) {
    world.machine(node).host().loop().execute(task);
  }
}
