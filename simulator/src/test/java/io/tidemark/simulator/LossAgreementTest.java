package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.event.Event;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.store.Journal;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.recovery.loss.LossStore;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Cancellable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures while the members agree on the record of a loss. */
@Tag("slow")
class LossAgreementTest extends LossStories {
  /** The kinds of {@code LOSS} message that stand for the three steps. */
  private static final int FREEZE = 2;

  private static final int READ_OWNER = 4;
  private static final int SAVE = 6;

  private Set<Integer> named;

  @Test
  void oneCallToOneNodeIsEnough() {
    long window = loseAnEventThatOneOwnerHas();
    tellOnce(fedOwner(), named, 7);
    assertOneRecordAndTheEventIn(window);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "2, 3", "4, 0", "4, 1", "4, 2", "4, 3", "6, 0", "6, 1", "6, 2", "6, 3"})
  void anyNodeMayRestartInAnyStepThoughTheCommandHasEnded(int step, int node) {
    long window = loseAnEventThatOneOwnerHas();
    Cancellable held = stopAt(step);
    world.machine(node).kill();
    world.machine(node).start();
    held.cancel();
    assertOneRecordAndTheEventIn(window);
  }

  @Test
  void noNodeActsOrTakesEventsUntilAllHaveSavedTheRecord() {
    long window = loseAnEventThatOneOwnerHas();
    Cancellable held = world.network().drop((from, to, message) -> to == 3 && is(SAVE, message));
    tellOnce(fedOwner(), named, 7);
    world.runFor(20 * SECOND);

    assertThat(records().list()).isEmpty();
    assertThat(nodes)
        .allMatch(node -> node.status().notReady().toString().contains("stands still"));
    assertThat(consider(0, named, Declaration.GONE, true).unfinished()).isTrue();
    held.cancel();
    assertOneRecordAndTheEventIn(window);
  }

  /** Lane 0 keeps a quorum, but can hold no election before the word, so none has compared it. */
  @Test
  void theOneRecordAlsoEndsALaneThatLacksAnEntryWhichANodeHasSeen() {
    boot(6);
    assertThat(world.layout().holders(0)).containsExactly(0, 1, 2);
    var snapshots = List.of(world.machine(1).disk().snapshot(), world.machine(2).disk().snapshot());
    world.runFor(2 * SECOND);
    List.of(0, 1, 2, 3).forEach(node -> world.machine(node).crash());
    for (int node = 1; node <= 2; node++) {
      world.machine(node).disk().rollBackTo(snapshots.get(node - 1));
      world.machine(node).start();
    }
    world.runFor(5 * SECOND);
    assertThat(nodes[1].lanes().get(0).stranded()).isFalse();
    long sinceMicros = world.nowMicros();

    for (int turn = 0; turn < 10; turn++) {
      acceptTheLossOf(Set.of(0, 3), 7, Set.of());
      world.runFor(2 * SECOND);
    }

    assertThat(nodes[1].lossRecords().list()).hasSize(1);
    assertThat(nodes[1].status().frontier()).isGreaterThan(sinceMicros);
  }

  @Test
  void twoCommandsAtOnceMakeOneRecord() {
    long window = loseAnEventThatOneOwnerHas();
    for (int turn = 0; turn < 40; turn++) {
      tellOnce(turn % 4, named, 7);
      tellOnce(3 - turn % 4, Set.of(strangerToKey()), 8);
      world.runFor(SECOND / 4);
    }
    assertOneRecordAndTheEventIn(window);
  }

  @ParameterizedTest
  @ValueSource(ints = {FREEZE, READ_OWNER, SAVE})
  void aNewWordFinishesTheWorkOfACoordinatorThatIsLost(int step) {
    loseAnEventThatOneOwnerHas();
    Cancellable held = world.network().drop((from, to, message) -> to == 3 && is(step, message));
    tellOnce(fedOwner(), named, 7);
    world.runFor(5 * SECOND);
    world.machine(0).crash();
    held.cancel();
    world.runFor(3 * SECOND);

    // The record that is adopted may give the lost node a seat, which the next word takes away.
    for (int run = 8; run < 11; run++) {
      acceptTheLossOf(Set.of(0), run, Set.of());
      world.runFor(8 * SECOND);
    }
    empty(0);
    awaitWhole();
    assertThat(nodes).extracting(Node::lossRecords).containsOnly(records());
    assertThatNewEventsBecomeFinal(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 15, 22, 29, 36, 43, 50, 57, 64, 71, 78, 85, 92, 99, 106, 113, 120})
  void thePowerMayFailAtAnyWriteOfTheNodeThatHasTheSalvage(int change) {
    long window = loseAnEventThatOneOwnerHas();
    Cancellable held = stopAt(SAVE);
    SimulatedMachine source = world.machine(otherHolders(strangerToKey())[1]);
    source.disk().cutPowerAtChange(change);
    held.cancel();
    assertThat(world.runUntil(() -> !source.isUp(), 20 * SECOND)).isTrue();
    source.disk().repair();
    source.start();
    assertOneRecordAndTheEventIn(window);
  }

  @Test
  void theLossOfTheOnlyCopyOfTheSalvageTakesASecondRecord() {
    long window = loseAnEventThatOneOwnerHas();
    Cancellable uncopied =
        world.network().drop((from, to, message) -> message[0] == MessageTopic.HISTORY.code());
    tellOnce(fedOwner(), named, 7);
    world.runFor(10 * SECOND);
    int source = endingOf(strangerToKey()).holders().get(0);
    empty(source);
    uncopied.cancel();
    world.runFor(10 * SECOND);

    assertThat(consider(fedOwner(), Set.of(source), Declaration.GONE).history()).isNotEmpty();
    tellOnce(fedOwner(), Set.of(source), 8);
    world.runFor(10 * SECOND);
    awaitWhole();
    assertThat(records().list()).hasSize(2);
    assertThatAllOwnersCount(window, 1200);
  }

  /** The record in the backups would call the time since final. */
  @ParameterizedTest
  @ValueSource(ints = {READ_OWNER, SAVE})
  void backupsFromTheMiddleOfTheStepsPutNoRecordInForce(int step) {
    loseAnEventThatOneOwnerHas();
    Cancellable held =
        world
            .network()
            .drop((from, to, message) -> (step == READ_OWNER || to == 3) && is(step, message));
    tellOnce(fedOwner(), named, 7);
    world.runFor(5 * SECOND);
    List<SimulatedDisk> backups = backUpAll();
    held.cancel();
    world.runFor(10 * SECOND);
    awaitWhole();
    awaitEndOfLoss();
    long window = save(0, "later", 9);
    assertThat(finalSum(window)).isEqualTo(9);
    int epoch = records().epoch();

    restoreAll(backups);
    assertThat(records().list()).isEmpty();

    tellOnce(0, Set.of(), 8);
    world.runFor(10 * SECOND);
    awaitWhole();
    assertIncomplete(window, 0);
    assertThat(records().epoch()).isNotEqualTo(epoch);
  }

  /** They save that record a second time, but it was not made from their new disks. */
  @Test
  void holdersThatAreEmptiedWhileANodeStillWaitsForTheRecordGetNoSeatFromIt() {
    List.of(0, 1).forEach(this::empty);
    world.runFor(5 * SECOND);
    world
        .network()
        .drop((from, to, message) -> to == 2 && message[0] == MessageTopic.LOSS_RECORDS.code());
    tellOnce(2, Set.of(0, 1), 7);
    assertThat(world.runUntil(() -> !records().list().isEmpty(), 10 * SECOND)).isTrue();
    world.machine(2).kill();
    awaitEndOfLoss();
    for (int turn = 0; turn < 10; turn++) {
      List.of(0, 1).forEach(node -> nodes[node].declareGone(Set.of(2)));
      world.runFor(SECOND);
    }
    long window = save(0, "later", 9);

    List.of(0, 1).forEach(this::empty);
    world.network().heal();
    world.machine(2).start();
    world.runFor(20 * SECOND);

    assertThat(isFinal(window)).as("%s", result(window)).isFalse();
    runTheCommand(Set.of(0, 1), 8);
    awaitWhole();
    assertIncomplete(window, 0);
  }

  @Test
  void aFolderWithOtherRecordsSaysSoAndLeavesTheRestReady() {
    awaitWhole();
    List<SimulatedDisk> backups = backUpAll();
    List<SimulatedDisk> before = backups;
    for (int run = 7; run <= 8; run++) {
      before = backUpAll();
      restoreAll(backups);
      tellOnce(0, Set.of(), run);
      world.runFor(10 * SECOND);
      awaitWhole();
    }

    world.machine(2).crash();
    world.machine(2).disk().restoreFiles(before.get(2));
    world.machine(2).start();
    world.runFor(20 * SECOND);

    assertThat(nodes[2].status().notReady().get(0)).contains("has accepted other losses than");
    assertThat(nodes[0].status().notReady()).isEmpty();
    empty(2);
    awaitWhole();
  }

  @Test
  void aNodeThatLosesItsFileOfRecordsCutsNothingASecondTime() {
    loseAnEventThatOneOwnerHas();
    tellOnce(fedOwner(), named, 7);
    world.runFor(10 * SECOND);
    awaitWhole();
    awaitEndOfLoss();
    long window = save(strangerToKey(), "later", 9);
    assertThat(finalSum(window)).isEqualTo(9);

    world.network().drop((from, to, message) -> message[0] == MessageTopic.HISTORY.code());
    for (SimulatedMachine machine : world.machines()) {
      machine.kill();
      machine.disk().lose("losses/records");
      machine.start();
      awaitWhole();
    }
    assertThat(nodes).allMatch(node -> node.lossRecords().list().size() == 1);
    assertThatAllOwnersCount(window, 9);
  }

  @Test
  void aLoneNodeDoesNotStartWithoutItsRecords() throws IOException {
    boot(1);
    SimulatedMachine machine = world.machine(0);
    SimulatedDisk backup = machine.disk().snapshot();
    world.runFor(5 * SECOND);
    long window = save(0, "after the backup", 9);
    machine.crash();
    machine.disk().restoreFiles(backup);
    machine.start();
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 7);
    assertIncomplete(window, 0);

    Host host = machine.host();
    try (Disk.File file = host.disk().open("losses/records")) {
      file.truncate(file.sizeBytes() - 1);
    }

    assertThatThrownBy(() -> new LossStore(host))
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("losses/records");
  }

  @Test
  void aDiskThatComesBackBeforeTheRecordSparesItsLanes() {
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.runFor(2 * SECOND);
    assertThat(consider(2, Set.of(0, 1), Declaration.ACCEPT_LOSS).blocker())
        .get()
        .asString()
        .contains("empty disks");
    world.runFor(5 * SECOND);
    world.machine(1).start();
    world.runFor(5 * SECOND);
    empty(0);
    tell(true, 0, 1);
    awaitWhole();
    assertThat(records().list()).isEmpty();
  }

  /** That backup shows both other holders as gone. */
  @Test
  void aSurvivorThatIsRestoredFromBeforeTheRecordWaitsForTheOnlyOtherCopyOfWhatItConfirmed() {
    List.of(1, 2).forEach(node -> world.machine(node).crash());
    world.runFor(2 * SECOND);
    consider(0, Set.of(1, 2), Declaration.ACCEPT_LOSS);
    world.runFor(SECOND);
    SimulatedDisk backup = world.machine(0).disk().snapshot();
    loseAndAccept(1, 2);
    for (int restart = 0; restart < 2; restart++) {
      world.machine(0).kill();
      world.machine(0).start();
      awaitWhole();
    }
    awaitEndOfLoss();
    Cancellable cut = world.network().isolate(2);
    long window = save(0, "confirmed", 9);
    world.machine(0).crash();
    cut.cancel();
    cut = world.network().isolate(1);
    world.machine(0).disk().rollBackTo(backup);
    world.machine(0).start();

    assertThat(world.runUntil(() -> nodes[0].lanes().get(0).caughtUp(), 10 * SECOND)).isFalse();
    cut.cancel();
    awaitWhole();
    assertThatAllOwnersCount(window, 9);
  }

  @Test
  void processesThatWereGivenUpWhileTheyRanStopWhenTheyHearOfIt() {
    boot(6);
    int[] lost = Arrays.copyOf(world.layout().holders(0), 2);
    List<Integer> halted = new ArrayList<>();
    world.onHalt((node, reason, cause) -> halted.add(node));
    world.network().isolate(lost);
    world.runFor(5 * SECOND);
    acceptTheLossOf(setOf(lost), 7, Set.of());
    world.runFor(20 * SECOND);
    world.network().heal();
    world.runFor(10 * SECOND);
    assertThat(halted).containsExactlyInAnyOrderElementsOf(setOf(lost));

    IntStream.of(lost).forEach(node -> world.machine(node).start());
    awaitWhole();
    assertThatNewEventsBecomeFinal(0);
  }

  /** No surviving copy of its lane has it. Returns its window. */
  private long loseAnEventThatOneOwnerHas() {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "5s", "away_after", "15s"));
    named = Set.of(strangerToKey(), otherHolders(strangerToKey())[0]);
    return saveAndLose(Event.authorization("salvaged", KEY, 1200).withSent(world.nowMicros()));
  }

  private List<SimulatedDisk> backUpAll() {
    return world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
  }

  private void restoreAll(List<SimulatedDisk> backups) {
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(SECOND);
    world.machines().forEach(machine -> machine.disk().restoreFiles(backups.get(machine.node())));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
  }

  /** Gives the word, and holds back the messages of one step once the first is sent. */
  private Cancellable stopAt(int step) {
    boolean[] reached = {false};
    Cancellable held =
        world
            .network()
            .drop(
                (from, to, message) -> {
                  reached[0] |= is(step, message);
                  return to != from && is(step, message);
                });
    tellOnce(fedOwner(), named, 7);
    assertThat(world.runUntil(() -> reached[0], 10 * SECOND)).isTrue();
    world.runFor(SECOND / 4);
    return held;
  }

  private static boolean is(int step, byte[] message) {
    return message[0] == MessageTopic.LOSS.code() && message[1] == step;
  }

  private void tellOnce(int node, Set<Integer> gone, int run) {
    var telling = new DiskLoss.Telling(true, run, gone);
    nodes[node].considerGone(gone, Declaration.ACCEPT_LOSS, telling, loss -> {});
  }

  /** Also once the window has been computed again, from the lanes alone. */
  private void assertOneRecordAndTheEventIn(long window) {
    world.runUntil(() -> !records().list().isEmpty(), 30 * SECOND);
    awaitWhole();
    assertThat(records().list()).hasSize(1);
    assertThat(nodes).extracting(Node::lossRecords).containsOnly(records());
    assertThatAllOwnersCount(window, 1200);
    IntStream.range(0, nodes.length).forEach(this::loseStoredFinals);
    awaitWhole();
    assertThatAllOwnersCount(window, 1200);
  }
}
