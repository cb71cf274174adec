package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.history.Boundary;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.lane.store.Journal;
import io.tidemark.loss.LossRecords;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.node.DiskLoss;
import io.tidemark.node.DiskLoss.Declaration;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.Grade;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What whole nodes make of an operator's word that disks are lost. All times are simulated. */
@Tag("slow")
class GoneDisksTest {
  private static final String KEY = "m";

  /** The kind of {@code HISTORY} message that brings entries. */
  private static final int EXCERPT = 3;

  private World world;
  private Node[] nodes;

  /** The latest answer to {@link #acceptTheLossOf}. */
  private DiskLoss told;

  @BeforeEach
  void bootThree() {
    boot(3);
  }

  private void boot(int size) {
    boot(size, Journal.SEGMENT_BYTES, SizeLimit::usual);
  }

  private void boot(int size, long segmentBytes, Tuning tuning) {
    boot(size, segmentBytes, tuning, Map.of("horizon", "2s"));
  }

  private void boot(int size, long segmentBytes, Tuning tuning, Map<String, String> settings) {
    world = new World(1, Cluster.standard(size, Settings.of(settings)));
    nodes = new Node[size];
    world.machines().forEach(machine -> machine.setTuning(tuning));
    world.boot(host -> (nodes[host.self()] = Node.open(host, segmentBytes))::receive);
    awaitWhole();
  }

  @Test
  void aNodeThatAnswersAndHasItsDataIsRefusedEvenIfALossIsAccepted() {
    for (Declaration word : List.of(Declaration.GONE, Declaration.ACCEPT_LOSS)) {
      for (int node = 0; node < 3; node++) {
        DiskLoss loss = consider(node, Set.of(0), word);
        assertThat(loss.intact()).containsExactly(0);
        assertThat(loss.allows(word)).isFalse();
      }
    }
  }

  /** The word is true: the disk that it names is lost, and the node is back with a new one. */
  @Test
  void aRepeatedWordSparesANodeThatHasComeBackAndIsCutOffForAMoment() {
    world.machine(0).crash();
    world.runFor(3 * SECOND);
    assertThat(consider(1, Set.of(0), Declaration.GONE).allows(Declaration.GONE)).isTrue();
    empty(0);
    awaitWhole();
    world.runFor(5 * SECOND);
    List<String> halts = new ArrayList<>();
    world.onHalt((node, reason, cause) -> halts.add(node + ": " + reason));

    world.network().isolate(0);
    world.runFor(2 * SECOND);
    consider(1, Set.of(0), Declaration.GONE, true);
    world.network().heal();
    world.runFor(10 * SECOND);

    assertThat(halts).isEmpty();
    awaitWhole();
  }

  /** The holder that is told has restarted, and has never heard the new process. */
  @Test
  void aWordSparesANodeThatTheCommandHasSeenComeBack() {
    empty(0);
    awaitWhole();
    List<String> halts = new ArrayList<>();
    world.onHalt((node, reason, cause) -> halts.add(node + ": " + reason));
    world.network().isolate(0);
    world.machine(1).kill();
    world.machine(1).start();
    world.runFor(3 * SECOND);

    List<DiskLoss> told = new ArrayList<>();
    nodes[1].considerGone(
        Set.of(0), Declaration.GONE, new DiskLoss.Telling(true, 7, Set.of(0)), told::add);
    world.runFor(3 * SECOND);
    world.network().heal();
    world.runFor(10 * SECOND);

    assertThat(told).singleElement().matches(loss -> loss.allows(Declaration.GONE));
    assertThat(halts).isEmpty();
    awaitWhole();
  }

  @Test
  void onlyANewWordNamesANodeThatCameBackAndWasLostAgain() {
    world.machine(0).crash();
    world.runFor(3 * SECOND);
    tellThatTheFirstIsGone(1);
    empty(0);
    awaitWhole();
    world.machine(0).crash();
    world.runFor(3 * SECOND);

    tellThatTheFirstIsGone(1);
    world.machine(2).kill();
    world.machine(2).start();
    world.runFor(10 * SECOND);
    assertThat(nodes[2].status().ready()).isFalse();

    tellThatTheFirstIsGone(2);
    world.runFor(10 * SECOND);
    assertThat(nodes[2].status().ready()).isTrue();
  }

  /** The word is true. What the new disks then save is no part of the loss that it accepts. */
  @Test
  void aRepeatedWordGivesUpNothingThatWasSavedOnTheNewDisks() {
    boot(5);
    int[] holders = world.layout().holders(0);
    Set<Integer> named = Set.of(holders[0], holders[1]);
    named.forEach(this::empty);
    world.runFor(3 * SECOND);
    acceptTheLossOf(named, 7, Set.of());
    awaitWhole();
    world.runFor(10 * SECOND);

    world.network().isolate(holders[0], holders[1]);
    long window = save(0, "new", 9);
    world.runFor(2 * SECOND);
    acceptTheLossOf(named, 7, named);
    world.runFor(10 * SECOND);
    world.network().heal();
    awaitWhole();

    assertThat(finalSum(window)).isEqualTo(9);
    assertThat(copiesOfFirstLane(holders[2])).extracting(StoredLane::generation).containsOnly(1);
  }

  /** The command has not seen them, and the process that did is gone. There are spares. */
  @Test
  void aNodeThatRestartsKnowsThatTheNamedParticipantsHaveComeBack() {
    boot(5);
    int[] holders = world.layout().holders(0);
    Set<Integer> named = Set.of(holders[0], holders[1]);
    named.forEach(this::empty);
    world.runFor(3 * SECOND);
    acceptTheLossOf(named, 7, Set.of());
    awaitWhole();
    world.runFor(10 * SECOND);

    world.network().isolate(holders[0], holders[1]);
    long window = save(0, "new", 9);
    world.machine(holders[2]).kill();
    world.machine(holders[2]).start();
    world.runFor(2 * SECOND);
    acceptTheLossOf(named, 7, Set.of());
    world.runFor(10 * SECOND);

    assertThat(copiesOfFirstLane(holders[2])).extracting(StoredLane::generation).containsOnly(1);
    world.network().heal();
    awaitWhole();
    assertThatAllOwnersCount(window, 9);
  }

  /** The second loss is a new one, which the first word did not name. */
  @Test
  void onlyANewWordEndsALaneWhoseNewDisksAreLostThoughTheSurvivorRestarts() {
    Set<Integer> named = Set.of(0, 1);
    named.forEach(this::empty);
    world.runFor(3 * SECOND);
    acceptTheLossOf(named, 7, Set.of());
    awaitWhole();
    named.forEach(this::empty);
    world.machine(2).kill();
    world.machine(2).start();
    world.runFor(3 * SECOND);

    assertThatOnlyANewWordEndsItAgain(named);
  }

  private void assertThatOnlyANewWordEndsItAgain(Set<Integer> named) {
    acceptTheLossOf(named, 7, named);
    world.runFor(10 * SECOND);
    assertThat(copiesOfFirstLane(2)).extracting(StoredLane::generation).containsOnly(1);
    assertThat(told.blocker()).get().asString().contains("Run it again");

    acceptTheLossOf(named, 8, Set.of());
    awaitWhole();
    assertThat(copiesOfFirstLane(2)).extracting(StoredLane::generation).containsOnly(2);
  }

  private void assertThatAllOwnersCount(long window, long sum) {
    world.runFor(5 * SECOND);
    assertThat(IntStream.of(world.layout().owners(world.layout().partitionOf(KEY))))
        .extracting(owner -> ((Answer.OneResult) result(owner, window)).result().totals().sum())
        .containsOnly(sum);
  }

  @Test
  void onlyANewWordEndsALaneWithoutNodesThatCameBackAndWereLostAgain() {
    boot(5);
    int[] holders = world.layout().holders(0);
    Set<Integer> named = Set.of(holders[0], holders[1]);
    world.runFor(10 * SECOND);
    named.forEach(node -> world.machine(node).crash());
    world.runFor(3 * SECOND);

    acceptTheLossOf(named, 7, named);
    world.runFor(10 * SECOND);
    assertThat(copiesOfFirstLane(holders[2])).extracting(StoredLane::generation).containsOnly(0);
    assertThat(told.blocker()).get().asString().contains("run the command again");

    acceptTheLossOf(named, 8, Set.of());
    world.runFor(10 * SECOND);
    assertThat(copiesOfFirstLane(holders[2])).extracting(StoredLane::generation).containsOnly(1);
  }

  @Test
  void noHistoryIsGivenUpWhileANodeThatCameBackIsSilent() {
    world.runFor(5 * SECOND);
    loseTheOnlyCopiesOfEntriesUpTo(Long.MAX_VALUE);

    acceptTheLossOf(Set.of(0), 7, Set.of(0));
    world.runFor(5 * SECOND);
    assertThat(consider(1, Set.of(0), Declaration.DRY_RUN).history()).isNotEmpty();

    acceptTheLossOf(Set.of(0), 8, Set.of());
    world.runFor(5 * SECOND);
    assertThat(consider(1, Set.of(0), Declaration.DRY_RUN).history()).isEmpty();
  }

  /** All others are told, as by one run of the command. */
  private void acceptTheLossOf(Set<Integer> named, int run, Set<Integer> back) {
    var telling = new DiskLoss.Telling(true, run, back);
    IntStream.range(0, nodes.length)
        .filter(node -> !named.contains(node))
        .forEach(
            node ->
                nodes[node].considerGone(
                    named, Declaration.ACCEPT_LOSS, telling, answer -> told = answer));
  }

  private void tellThatTheFirstIsGone(int run) {
    var telling = new DiskLoss.Telling(true, run, Set.of());
    List.of(1, 2)
        .forEach(
            node -> nodes[node].considerGone(Set.of(0), Declaration.GONE, telling, loss -> {}));
    world.runFor(3 * SECOND);
  }

  /** The learner has taken entries that no other node has, and its disk has not caught up. */
  @Test
  void whatOnlyABlankLearnerHasIsNotAtRisk() {
    boot(4);
    int[] holders = world.layout().holders(0);
    int learner = 6 - IntStream.of(holders).sum();
    world.runFor(12 * SECOND);
    world.network().isolate(holders[2]);
    assertThat(world.runUntil(() -> !copiesOfFirstLane(learner).isEmpty(), 20 * SECOND)).isTrue();
    world.machine(learner).disk().setDelay(60 * SECOND);
    world.runFor(SECOND);
    world.machine(holders[0]).crash();
    world.machine(holders[1]).crash();
    world.network().heal();
    world.runFor(2 * SECOND);
    long survivedMicros = copiesOfFirstLane(learner).get(0).frontierMicros();

    DiskLoss loss = consider(holders[2], Set.of(holders[0], holders[1]), Declaration.DRY_RUN);

    assertThat(loss.unheard()).isEmpty();
    assertThat(loss.tails()).contains(new DiskLoss.Tail(0, survivedMicros));

    long survived = copiesOfFirstLane(learner).get(0).committed();
    assertThat(survived).isGreaterThan(copiesOfFirstLane(holders[2]).get(0).committed());
    world.machine(learner).disk().setDelay(0);
    world.runFor(60 * SECOND);
    acceptTheLossOf(Set.of(holders[0], holders[1]), 7, Set.of());
    world.runFor(10 * SECOND);
    assertThat(told.blocker()).get().asString().contains("needs 3 holders");
    empty(holders[0]);
    world.runFor(5 * SECOND);
    acceptTheLossOf(Set.of(holders[0], holders[1]), 7, Set.of());
    world.runFor(10 * SECOND);
    assertThat(nodes[learner].lossRecords().list()).hasSize(1);
  }

  private List<StoredLane> copiesOfFirstLane(int node) {
    return nodes[node].status().copies().stored().stream().filter(c -> c.lane() == 0).toList();
  }

  @Test
  void oneLostDiskAmongWholeNodesRisksNothing() {
    world.machine(0).crash();
    world.runFor(3 * SECOND);

    DiskLoss loss = consider(1, Set.of(0), Declaration.GONE);
    assertThat(List.of(loss.intact(), loss.unheard(), loss.tails(), loss.history()))
        .allMatch(List::isEmpty);
    assertThat(loss.allows(Declaration.GONE)).isTrue();
    assertThat(consider(1, Set.of(2), Declaration.DRY_RUN).unheard()).containsExactly(0);
  }

  @Test
  void emptiedNodesMayBeNamedAndTheRiskBeginsAtTheSurvivorsFrontier() {
    long kept = save(0, "kept", 7);
    world.runFor(5 * SECOND);
    world.network().isolate(2);
    long lost = save(0, "lost", 9);
    empty(0);
    empty(1);
    world.network().heal();
    world.runFor(5 * SECOND);

    DiskLoss loss = consider(2, Set.of(0, 1), Declaration.GONE);

    assertThat(loss.intact()).isEmpty();
    assertThat(loss.allows(Declaration.GONE)).isFalse();
    assertThat(loss.tails()).extracting(DiskLoss.Tail::lane).containsExactly(0, 1, 2);
    assertThat(loss.tails().get(0).fromMicros()).isBetween(kept + SECOND, lost + SECOND);
  }

  @Test
  void olderHistoryOnTheLostDiskAloneIsNamedAndOnceGivenUpIsNeitherAwaitedNorFinal() {
    // Small chunks that come one at a time, so that the network can lose just the old ones.
    boot(3, 16 << 10, size -> size == SizeLimit.HISTORY_REPLY_BYTES ? 1 : size.usual());
    long old = save(0, "old", 7);
    world.runFor(150 * SECOND);
    long recent = save(0, "recent", 8);
    world.runFor(5 * SECOND);
    loseTheOnlyCopiesOfEntriesUpTo(200);

    DiskLoss refused = consider(1, Set.of(0), Declaration.GONE);
    assertThat(refused.tails()).isEmpty();
    assertThat(refused.allows(Declaration.GONE)).isFalse();
    assertThat(refused.history())
        .filteredOn(item -> item.lane() == 0)
        .singleElement()
        .satisfies(
            item -> {
              assertThat(item.entries().fromMicros()).isLessThan(old);
              assertThat(item.entries().untilMicros()).isBetween(old, recent);
            });
    world.machine(0).start();
    for (int node : List.of(1, 2)) {
      world.runFor(10 * SECOND);
      loseStoredFinals(node);
    }
    world.runFor(10 * SECOND);
    world.network().heal();
    world.runFor(20 * SECOND);
    assertThat(nodes).noneMatch(node -> node.status().whole());

    // One node is told, and the others learn of it from that one.
    consider(1, Set.of(0), Declaration.ACCEPT_LOSS);
    awaitWhole();
    assertIncomplete(old, 0);
    assertThat(finalSum(recent)).isEqualTo(8);

    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    assertIncomplete(old, 0);
    assertThatNewEventsBecomeFinal(0);
  }

  /** Owners that start must read the lanes' last two horizons, and here those are lost. */
  @Test
  void finalsResumeThoughTheLostHistoryIsRecent() {
    world.runFor(5 * SECOND);
    long old = save(0, "old", 7);
    loseTheOnlyCopiesOfEntriesUpTo(Long.MAX_VALUE);
    world.machine(0).start();
    List.of(1, 2).forEach(this::loseStoredFinals);
    world.network().heal();
    world.runFor(10 * SECOND);
    assertThat(nodes).noneMatch(node -> node.status().whole());

    IntStream.range(0, 3).forEach(node -> consider(node, Set.of(0), Declaration.ACCEPT_LOSS));

    awaitWhole();
    assertThatNewEventsBecomeFinal(0);
    assertIncomplete(old, 0);
  }

  @Test
  void aLaneThatLostAllItsDisksIsNotTakenForOneThatHadNoEvents() {
    boot(7);
    long old = save(0, "old", 7);
    world.runFor(20 * SECOND);
    List<Integer> holders = IntStream.of(world.layout().holders(0)).boxed().toList();
    holders.forEach(node -> world.machine(node).crash());
    holders.forEach(this::empty);
    world.runFor(5 * SECOND);
    IntStream.range(0, 7)
        .forEach(node -> consider(node, Set.copyOf(holders), Declaration.ACCEPT_LOSS, true));
    awaitWhole();
    world.runFor(20 * SECOND);
    assertThat(finalSum(old)).as("the archives stand for the lane").isEqualTo(7);
    IntStream.of(world.layout().owners(world.layout().partitionOf(KEY)))
        .forEach(this::loseStoredFinals);
    world.runFor(20 * SECOND);
    assertThat(result(old)).isInstanceOf(Answer.Missing.class);
    assertThat(consider(0, Set.of(), Declaration.DRY_RUN).history()).isNotEmpty();

    acceptTheLossOf(Set.of(), 8, Set.of());
    world.runFor(10 * SECOND);
    awaitWhole();
    assertIncomplete(old, 0);
    assertThatNewEventsBecomeFinal(0);
  }

  /** The stand-in has freed its files, but still knows how far the lane had come in its time. */
  @Test
  void aFormerStandInDoesNotVouchForWhatALaneSavedLater() {
    boot(4);
    int[] holders = ownersOfKey();
    world.machine(laneOnOwnersOfKey()).crash();
    world.runFor(10 * SECOND);
    world.machine(laneOnOwnersOfKey()).start();
    awaitWhole();
    world.runFor(30 * SECOND);
    long old = save(laneOnOwnersOfKey(), "old", 7);
    world.runFor(30 * SECOND);
    long recent = save(laneOnOwnersOfKey(), "recent", 8);
    world.runUntil(() -> isFinal(recent), 5 * SECOND);
    world.runFor(SECOND);

    loseAndAccept(holders);

    assertThat(endingOf(laneOnOwnersOfKey()).kept()).isPositive();
    assertIncompleteAndEmpty(old, recent);
  }

  /** Only the lost disks knew how far finals had come. */
  @Test
  void aVoterThatWasDownDoesNotVouchForWhatWasSavedMeanwhile() {
    long before = save(0, "before", 6);
    world.runFor(10 * SECOND);
    world.machine(2).crash();
    world.runFor(10 * SECOND);
    long old = save(0, "old", 7);
    world.runFor(30 * SECOND);
    long recent = save(0, "recent", 8);
    assertThat(finalSum(recent)).isEqualTo(8);
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.runFor(5 * SECOND);
    world.machine(2).start();

    loseAndAccept(0, 1);

    assertIncompleteAndEmpty(old, recent);
    assertThat(finalSum(before)).isEqualTo(6);
  }

  /** To node 2 it looks as if the others had stopped at the cut. */
  @ParameterizedTest
  @ValueSource(strings = {"0s", "5s"})
  void aVoterThatWasCutOffDoesNotVouchForWhatWasSavedMeanwhile(String grace) {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "10s", "grace", grace));
    long before = save(0, "before", 6);
    world.runFor(SECOND / 2);
    world.network().isolate(2);
    world.runFor(10 * SECOND);
    long old = save(0, "old", 7);
    world.runFor(30 * SECOND);
    long recent = save(0, "recent", 8);
    world.runFor(5 * SECOND);
    assertThat(finalSum(recent, 0)).isEqualTo(8);

    loseHealAndAccept(0, 1);

    assertThatAllOwnersCount(before, 6);
    assertIncomplete(old, 0);
    assertIncomplete(recent, 0);
    assertThatNewEventsBecomeFinal(0);
  }

  /** Stand-ins take their seats, which no node's directory shows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoTwoThatWereCutOffInTurn(boolean oneAnswersLate) {
    boot(5);
    int[] lost = ownersOfKey();
    int[] survivors = IntStream.range(0, 5).filter(node -> !setOf(lost).contains(node)).toArray();
    for (int node : survivors) {
      world.network().isolate(node);
      world.runFor(20 * SECOND);
    }
    long window = save(lost[0], "lost", 7);
    assertThat(finalSum(window)).isEqualTo(7);

    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    world.network().heal();
    if (oneAnswersLate) {
      world.network().isolate(survivors[1]);
    }
    loseAndTell(lost);
    world.network().heal();
    world.runFor(10 * SECOND);
    tell(true, lost);
    awaitWhole();

    assertIncompleteAndEmpty(window);
  }

  /** The other lanes go on saving events while one waits for the operator. */
  @Test
  void whatALaneWithAMajoritySavesInTheStallStillCounts() {
    boot(5);
    int[] lost = Arrays.copyOf(world.layout().holders(0), 2);
    int home =
        IntStream.range(0, 5)
            .filter(lane -> !setOf(lost).contains(lane))
            .filter(lane -> !setOf(world.layout().holders(lane)).containsAll(setOf(lost)))
            .findFirst()
            .orElseThrow();
    IntStream.of(lost).forEach(this::empty);
    world.runFor(10 * SECOND);
    long window = save(home, "meanwhile", 7);

    loseAndAccept(lost);
    assertIncomplete(window, 7);
  }

  @Test
  void theWindowOfTheCutIsIncompleteIfNoSurvivingEventLiesInIt() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("window", "10s"));
    world.runFor(18 * SECOND - world.nowMicros() % (10 * SECOND));
    long before = save(0, "kept", 6);
    world.runFor(4 * SECOND);
    world.network().isolate(2);
    world.runFor(3 * SECOND);
    long window = save(0, "lost", 7);
    world.runFor(5 * SECOND);
    assertThat(finalSum(window, 0)).isEqualTo(7);

    loseHealAndAccept(0, 1);

    assertThat(finalSum(before)).isEqualTo(6);
    assertIncomplete(window, 0);
  }

  /** Its midpoint, and so its window, lies 5 s after its {@code earliest}. */
  @Test
  void aSurvivingEventWithAWideStampStillCounts() {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("max_uncertainty", "10s", "grace", "1s"));
    long now = world.nowMicros();
    long window =
        save(2, Event.authorization("wide", KEY, 6).withStamp(new Stamp(now, now + 10 * SECOND)));
    world.runFor(2 * SECOND);
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);

    loseAndAccept(0, 1);

    assertThatAllOwnersCount(window, 6);
  }

  /** Node 2 has the entry, which lies a grace ahead of every frontier that it knows. */
  @Test
  void soDoesOneThatTheSurvivorDidNotKnowToBeSaved() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("grace", "5s"));
    world.runFor(10 * SECOND);
    var copy = nodes[2].lanes().get(0);
    Cancellable deaf =
        world
            .network()
            .drop((from, to, message) -> to == 2 && copy.reachMicros() > Micros.BEGINNING);
    long window = save(0, "last", 6);
    assertThat(world.runUntil(() -> copy.reachMicros() > Micros.BEGINNING, SECOND)).isTrue();
    world.network().isolate(2);
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    assertThat(copy.newest().reachMicros()).isLessThan(copy.reachMicros());
    deaf.cancel();

    loseHealAndAccept(0, 1);

    assertThatAllOwnersCount(window, 6);
  }

  @Test
  void theWindowOfTheCutIsIncompleteWithWhatSurvives() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("window", "10s"));
    world.runFor(12 * SECOND - world.nowMicros() % (10 * SECOND));
    long window = save(0, "kept", 6);
    world.runFor(SECOND);
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    assertThat(save(0, "lost", 7)).isEqualTo(window);
    world.runFor(10 * SECOND);
    assertThat(finalSum(window, 0)).isEqualTo(13);

    loseHealAndAccept(0, 1);
    world.runFor(10 * SECOND);

    assertIncomplete(window, 6);
  }

  @Test
  void soIsAKeyThatHasNoSurvivingEventInThatWindow() {
    long window = loseOneOfTwoKeysInAWindow();

    assertThatNoAnswerIsFinal(window);
    int partition = world.layout().partitionOf("other");
    assertThat(ask(0, new Query.KeyResult(partition, "other", window)))
        .isInstanceOfSatisfying(
            Answer.OneResult.class, one -> assertThat(one.result().totals().sum()).isEqualTo(6));
  }

  private long loseOneOfTwoKeysInAWindow() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("window", "10s"));
    world.runFor(12 * SECOND - world.nowMicros() % (10 * SECOND));
    long window = save(0, Event.authorization("kept", "other", 6).withSent(world.nowMicros()));
    world.runFor(SECOND);
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    assertThat(save(0, "lost", 7)).isEqualTo(window);
    world.runFor(10 * SECOND);
    assertThat(finalSum(window, 0)).isEqualTo(7);

    loseHealAndAccept(0, 1);
    return window;
  }

  @Test
  void aSubscriberGetsTheSurvivingKeyAndIsToldThatAnotherMayBeLost() {
    long window = loseOneOfTwoKeysInAWindow();

    Subscriber subscriber = subscribe(window);

    assertThat(subscriber.windows).isEmpty();
    assertThat(subscriber.incompleteWindows).containsExactly(window);
    assertThat(subscriber.named.contains(window)).isTrue();
  }

  /** The grace lets the others save an event that lies 5 s before the survivor's only one. */
  @Test
  void soIsAWindowBetweenTheSurvivorsFrontierAndItsNewestEvent() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("grace", "15s"));
    world.runFor(20 * SECOND);
    long earlier = world.nowMicros() - 5 * SECOND;
    long newest = save(0, "kept", 6);
    world.runFor(SECOND);
    world.network().isolate(2);
    long window =
        save(0, Event.authorization("lost", KEY, 7).withStamp(new Stamp(earlier, earlier)));
    assertThat(window).isLessThan(newest);
    world.runFor(20 * SECOND);
    assertThat(finalSum(window, 0)).isEqualTo(7);

    loseHealAndAccept(0, 1);

    assertIncomplete(newest, 6);
    assertThatNoAnswerIsFinal(window);
  }

  /** Other lanes keep their majorities. A power cut takes the finals that the survivors had. */
  @Test
  void soIsAWindowThatNoSurvivorKnowsToHaveBeenFinal() {
    boot(5);
    world.runFor(10 * SECOND);
    int[] lost = Arrays.copyOf(world.layout().holders(0), 2);
    Cancellable lagging =
        world
            .network()
            .drop(
                (from, to, message) ->
                    setOf(lost).contains(from) != setOf(lost).contains(to)
                        && message[0] == MessageTopic.LANE.code()
                        && message[1] == 0);
    long window = save(0, "lost", 7);
    assertThat(world.runUntil(() -> isFinal(window), 10 * SECOND)).isTrue();
    assertThat(((Answer.OneResult) result(window)).result().totals().sum()).isEqualTo(7);
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(SECOND);
    lagging.cancel();
    IntStream.range(0, 5).filter(n -> !setOf(lost).contains(n)).forEach(this::loseStoredFinals);

    loseAndAccept(lost);

    assertThat(copiesOfAllLanes()).anyMatch(copy -> copy.generation() == 0);
    assertThatNoAnswerIsFinal(window);
  }

  /** The wide stamp's window has not even begun when the disks are replaced. */
  @Test
  void aKeyWhoseEventIsLostIsNoFinalZeroInAWindowThatWasStillOpen() {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("window", "20s", "max_uncertainty", "20s"));
    world.runFor(50 * SECOND - world.nowMicros() % (20 * SECOND));
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    long open = save(0, "lost", 7);
    long now = world.nowMicros();
    long next =
        save(0, Event.authorization("wide", KEY, 7).withStamp(new Stamp(now, now + 20 * SECOND)));
    assertThat(next).isGreaterThan(open).isGreaterThan(world.nowMicros() + 5 * SECOND);

    loseHealAndAccept(0, 1);
    world.runFor(40 * SECOND);

    assertThatNoAnswerIsFinal(open);
    assertThatNoAnswerIsFinal(next);
  }

  private List<StoredLane> copiesOfAllLanes() {
    return Arrays.stream(nodes).flatMap(node -> node.status().copies().stored().stream()).toList();
  }

  /** Nor after a restart of all. */
  private void assertThatNoAnswerIsFinal(long window) {
    int partition = world.layout().partitionOf(KEY);
    List<Query> queries =
        List.of(
            new Query.KeyResult(partition, KEY, window),
            new Query.Events(partition, KEY, window, 10),
            new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 10));
    for (int start = 0; start < 2; start++) {
      world.runFor(20 * SECOND);
      for (int owner : ownersOfKey()) {
        assertThat(queries)
            .map(query -> statusOf(ask(owner, query)))
            .containsOnly(Status.INCOMPLETE);
      }
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
      awaitWhole();
    }
  }

  /** Node 2 has all of the window's events, and any that could pair with them, but no final. */
  @Test
  void aWindowThatEndsBeforeTheNamedTimesIsStillServed() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("max_uncertainty", "5s"));
    world.runFor(10 * SECOND);
    long window = save(0, "kept", 6);
    assertThat(finalSum(window)).isEqualTo(6);
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(5 * SECOND);
    loseStoredFinals(2);
    List.of(0, 1).forEach(this::empty);
    world.runFor(5 * SECOND);
    DiskLoss named = consider(2, Set.of(0, 1), Declaration.DRY_RUN);
    assertThat(named.history()).isEmpty();
    assertThat(named.tails()).hasSize(3).allMatch(tail -> tail.fromMicros() > window + 3 * SECOND);

    tell(false, 0, 1);
    awaitWhole();
    world.runFor(30 * SECOND);

    assertThatAllOwnersCount(window, 6);
  }

  /** The wide stamp reaches past the survivor's frontier, and its neighbours' stamps do not. */
  @Test
  void pairsThatHadALostSignalAreIncomplete() {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("max_uncertainty", "10s", "grace", "1s"));
    world.runFor(20 * SECOND);
    long before = save(0, "before", 5);
    world.runFor(2 * SECOND);
    long now = world.nowMicros();
    long wide =
        save(0, Event.authorization("wide", KEY, 6).withStamp(new Stamp(now, now + 10 * SECOND)));
    world.runFor(6 * SECOND);
    long after = save(0, "after", 7);
    world.runFor(3 * SECOND);
    world.network().isolate(2);
    save(0, Event.signal("lost", KEY).withSent(world.nowMicros()));
    world.runFor(10 * SECOND);
    assertThat(((Answer.OneResult) result(0, wide)).result().pairs()).isNotEqualTo(PairCounts.ZERO);
    world.machines().forEach(SimulatedMachine::crash);
    world.network().heal();
    loseStoredFinals(2);

    loseAndAccept(0, 1);

    assertThat(List.of(before, wide, after)).isSorted().doesNotHaveDuplicates();
    assertThatOnlyThePairsAreIncomplete(wide, 6);
    assertThatAllOwnersCount(before, 5);
    assertThatAllOwnersCount(after, 7);
  }

  /** Node 2 is not restarted, so it knows of no final after its frontier. */
  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void soTheyAreIfTheSurvivorWasOnlyCutOff(int windowSeconds) {
    boot(
        3,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("within", "10s", "window", windowSeconds + "s"));
    long before = save(0, "before", 5);
    world.runFor(177 * SECOND - world.nowMicros() % (60 * SECOND));
    long window = save(0, "paired", 6);
    world.runFor(5 * SECOND);
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    save(0, Event.signal("lost", KEY).withSent(world.nowMicros()));
    world.runFor(10 * SECOND);
    var given = ((Answer.OneResult) result(0, window)).result();
    assertThat(given.stage()).isEqualTo(Stage.FINAL);
    assertThat(given.pairs()).isNotEqualTo(PairCounts.ZERO);

    loseHealAndAccept(0, 1);

    world.runFor(60 * SECOND);
    for (int start = 0; start < 2; start++) {
      assertThatAllOwnersCount(before, 5);
      assertThatOnlyThePairsAreIncomplete(window, 6);
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
      awaitWhole();
    }
  }

  /** An owner has stored the window, but the signal lay in the next, which was still open. */
  @Test
  void aStoredWindowsPairsAreNotListedAsFinalWithoutTheirLostSignal() {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("window", "20s", "within", "5s"));
    world.runFor(58 * SECOND - world.nowMicros() % (20 * SECOND));
    int[] lost = Arrays.copyOf(world.layout().holders(0), 2);
    long sent = world.nowMicros();
    long window = save(0, "paired", 6);
    int partition = world.layout().partitionOf(KEY);
    String other =
        IntStream.range(0, 1000)
            .mapToObj(number -> "other" + number)
            .filter(key -> world.layout().partitionOf(key) == partition)
            .findFirst()
            .orElseThrow();
    save(0, Event.authorization("whole", other, 5).withSent(sent));
    List.of(KEY, other).forEach(key -> save(0, Event.signal("kept", key).withSent(sent)));
    world.runFor(3 * SECOND);
    Cancellable lagging =
        world
            .network()
            .drop(
                (from, to, message) ->
                    setOf(lost).contains(from) != setOf(lost).contains(to)
                        && message[0] == MessageTopic.LANE.code()
                        && message[1] == 0);
    save(0, Event.signal("lost", KEY).withSent(world.nowMicros()));
    world.runFor(6 * SECOND);
    Query list = new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 10);
    var given = (Answer.PairPage) ask(ownersOfKey()[0], list);
    assertThat(given.isFinal()).isTrue();
    assertThat(given.pairs()).hasSize(2);
    world.machines().forEach(SimulatedMachine::kill);
    world.runFor(SECOND);
    lagging.cancel();
    IntStream.range(0, 5)
        .filter(node -> !setOf(lost).contains(node))
        .forEach(node -> world.machine(node).start());

    loseAndAccept(lost);

    for (int start = 0; start < 2; start++) {
      world.runFor(90 * SECOND);
      for (int owner : ownersOfKey()) {
        assertThat(resultOn(owner, window).pairsStatus()).isEqualTo(Status.INCOMPLETE);
        assertThat(statusOf(ask(owner, list))).isEqualTo(Status.INCOMPLETE);
        assertThat(((Answer.Found) lookUp(owner, "paired", sent)).status())
            .isEqualTo(Status.INCOMPLETE);
        assertThat(
                ask(
                    owner,
                    new Query.Pairs(partition, other, window, Grade.POSSIBLE, null, null, 10)))
            .isInstanceOfSatisfying(
                Answer.PairPage.class, page -> assertThat(page.pairs()).hasSize(1));
        assertThat(
                ask(
                    owner,
                    new Query.FindEvent(partition, other, Kind.AUTHORIZATION, "whole", sent)))
            .isInstanceOf(Answer.Found.class);
      }
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
      awaitWhole();
    }
  }

  @Test
  void theTotalsOfAWindowWhosePairsAreInDoubtAreStillServed() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("within", "10s"));
    world.runFor(20 * SECOND);
    long window = save(0, "unpaired", 6);
    world.runFor(5 * SECOND);
    world.network().isolate(2);

    loseHealAndAccept(0, 1);

    world.runFor(60 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    assertThatOnlyThePairsAreIncomplete(window, 6);
  }

  /** Node 2 gets no entries and no finals, but hears how far the others have come. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatLagsDoesNotVouchForWindowsThatWereFinal(boolean lostAgain) {
    long before = save(0, "before", 6);
    world.runFor(10 * SECOND);
    Cancellable cut =
        world
            .network()
            .drop((from, to, message) -> to == 2 && message[0] != MessageTopic.GOSSIP.code());
    world.runFor(3 * SECOND);
    long lost = save(0, "lost", 7);
    assertThat(finalSum(lost)).isEqualTo(7);
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    cut.cancel();

    loseAndAccept(0, 1);
    if (lostAgain) {
      loseAndAccept(1, 2);
    }

    assertIncompleteAndEmpty(lost);
    assertThat(finalSum(before)).isEqualTo(6);
  }

  /** Earlier windows still wait for their pairs. */
  @Test
  void anOwnerThatStartsFromASnapshotCallsTheLostWindowsIncomplete() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "45s", "within", "45s"));
    save(0, "before", 6);
    world.runFor(5 * SECOND);
    world.machine(2).crash();
    world.runFor(5 * SECOND);
    long lost = save(0, "lost", 7);
    assertThat(world.runUntil(() -> isFinal(lost), 10 * SECOND)).isTrue();
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.runFor(5 * SECOND);
    world.machine(2).start();
    loseAndTell(0, 1);

    for (int node : List.of(2, 0, 1)) {
      world.machine(node).kill();
      world.machine(node).start();
      world.runFor(4 * SECOND);
      assertThat(world.machine(node).host().counters().get(Counter.SNAPSHOTS_INSTALLED))
          .isPositive();
    }
    world.runFor(55 * SECOND);

    assertIncomplete(lost, 0);
    awaitWhole();
  }

  @Test
  void aSubscriptionPassesThroughIncompleteWindowsAndNamesThem() {
    long before = save(0, "before", 6);
    world.runFor(10 * SECOND);
    world.machine(2).crash();
    world.runFor(10 * SECOND);
    long lost = save(0, "lost", 7);
    world.runFor(10 * SECOND);
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.machine(2).start();
    loseAndAccept(0, 1);
    awaitEndOfLoss();
    long after = save(0, "after", 9);

    Subscriber subscriber = subscribe(before);
    assertThat(subscriber.windows).containsExactly(before, after);
    assertThat(subscriber.named).isEqualTo(incomplete().pairs());
    assertThat(subscriber.named.contains(lost)).isTrue();
    assertThat(subscriber.end).isNull();
  }

  private Subscriber subscribe(long fromMicros) {
    var reads =
        new HedgedReads(world::layout, 0, nodes[2].querySender(), world.machine(2).host().loop());
    var subscriber = new Subscriber();
    var interest = new Interest(Stage.FINAL, KeyFilter.ALL, false).withIncomplete();
    var subscription = new Subscription(reads, interest, Position.at(fromMicros), subscriber);
    world.runFor(15 * SECOND);
    subscription.cancel();
    return subscriber;
  }

  private static final class Subscriber implements Subscription.Listener {
    final List<Long> windows = new ArrayList<>();
    final List<Long> incompleteWindows = new ArrayList<>();
    Ranges named = Ranges.NONE;
    Answer end;

    @Override
    public void onFinal(ResultBlock block, int owner) {
      // An event near the edge of its window also shows in the bounds of the next.
      if (block.toList().stream().anyMatch(result -> result.totals().count() > 0)) {
        windows.add(block.window());
      }
    }

    @Override
    public void onIncompleteWindows(int partition, IncompleteSpan span) {
      named = named.with(span.fromMicros(), span.untilMicros());
    }

    @Override
    public void onIncomplete(ResultBlock block, int owner) {
      if (block.toList().stream().anyMatch(result -> result.totals().count() > 0)) {
        incompleteWindows.add(block.window());
      }
    }

    @Override
    public void onEnd(Answer why) {
      end = why;
    }
  }

  /** The lost windows are within a horizon of both events, so they could hold any other. */
  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void lookUpsFindEventsBesideLostWindowsAndDenyNone(int secondsLater) {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "15s"));
    long sentBefore = world.nowMicros();
    save(0, "before", 6);
    world.runFor(10 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(3 * SECOND);
    world.machine(2).start();
    loseAndAccept(0, 1);
    long sentAfter = world.nowMicros();
    save(0, "after", 7);
    world.runFor(secondsLater * SECOND);

    for (int owner : ownersOfKey()) {
      assertThat(lookUp(owner, "before", sentBefore)).isInstanceOf(Answer.Found.class);
      assertThat(lookUp(owner, "after", sentAfter)).isInstanceOf(Answer.Found.class);
      assertThat(lookUp(owner, "other", sentBefore)).isInstanceOf(Answer.Lost.class);
      // For a horizon, a copy may still come and be found.
      assertThat(lookUp(owner, "other", sentAfter))
          .matches(
              answer ->
                  secondsLater < 15
                      ? answer instanceof Answer.NotFound absent && absent.mayBeLost()
                      : answer instanceof Answer.Lost);
    }
  }

  /** The way back from a resend leads over the first copy's window, and on to the lost ones. */
  @Test
  void anEventWhoseWindowIsStillToBeCopiedIsNotCalledLost() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "40s", "window", "200ms"));
    save(0, "before", 6);
    world.runFor(3 * SECOND);
    world.machine(2).crash();
    world.runFor(20 * SECOND);
    List.of(0, 1).forEach(node -> world.machine(node).crash());
    world.machine(2).start();
    loseAndAccept(0, 1);
    save(0, "resent", 7);
    world.runFor(65 * SECOND);
    long sent = world.nowMicros();
    save(0, "resent", 7);
    world.runFor(100 * SECOND);

    empty(0);
    List<Answer> answers = new ArrayList<>();
    for (long end = world.nowMicros() + 60 * SECOND; !nodes[0].status().whole(); ) {
      assertThat(world.nowMicros()).isLessThan(end);
      answers.add(lookUp(0, "resent", sent));
      world.runFor(SECOND / 100);
    }

    assertThat(answers)
        .noneMatch(Answer.Lost.class::isInstance)
        .anyMatch(Answer.Missing.class::isInstance);
    assertThat(lookUp(0, "resent", sent)).isInstanceOf(Answer.Found.class);
  }

  /** Of four nodes, the one whose lane loses an event. It does not own the key. */
  private int strangerToKey() {
    return IntStream.range(0, 4).filter(n -> !setOf(ownersOfKey()).contains(n)).sum();
  }

  private int[] otherHolders(int lane) {
    return IntStream.of(world.layout().holders(lane)).filter(node -> node != lane).toArray();
  }

  /** The owner of the key that does not hold that lane. */
  private int fedOwner() {
    Set<Integer> holders = setOf(world.layout().holders(strangerToKey()));
    return IntStream.of(ownersOfKey()).filter(node -> !holders.contains(node)).sum();
  }

  /** The lane's survivor is cut off. One owner is fed the event, and stores its window. */
  private long saveAndLose(Event event) {
    int lane = strangerToKey();
    world.network().isolate(otherHolders(lane)[1]);
    world.runFor(3 * SECOND);
    long window = save(lane, event);
    world.runFor(5 * SECOND);
    List<Integer> lost = List.of(lane, otherHolders(lane)[0]);
    lost.forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    world.network().heal();
    lost.forEach(this::empty);
    world.runFor(8 * SECOND);
    return window;
  }

  @ParameterizedTest
  @ValueSource(strings = {"later", "after a restart", "after a refill"})
  void allOwnersGiveTheSamePairsWithinReachOfASalvagedSignal(String when) {
    boot(
        4,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "40s", "within", "40s", "away_after", "15s"));
    saveAndLose(Event.signal("gone", KEY).withSent(world.nowMicros()));
    tell(false, strangerToKey(), otherHolders(strangerToKey())[0]);
    world.runFor(5 * SECOND);
    if (when.equals("after a restart")) {
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
    } else if (when.equals("after a refill")) {
      empty(otherHolders(strangerToKey())[1]);
    }
    world.runFor(5 * SECOND);
    long window = save(fedOwner(), "later", 7);
    world.runFor(45 * SECOND);

    var pairs =
        IntStream.of(ownersOfKey())
            .mapToObj(owner -> ((Answer.OneResult) result(owner, window)).result())
            .distinct()
            .toList();
    assertThat(pairs).allMatch(one -> one.settled() == Stage.FINAL);
    assertThat(pairs).hasSize(1);
    assertThat(pairs.get(0).pairs().possible()).isOne();

    int partition = world.layout().partitionOf(KEY);
    Query list = new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 10);
    for (int seconds : List.of(0, 60)) {
      world.runFor(seconds * SECOND);
      for (int owner : ownersOfKey()) {
        assertThat(ask(owner, list))
            .as("node %d, %d s later", owner, seconds)
            .matches(answer -> answer instanceof Answer.PairPage page && page.pairs().size() == 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"later", "before the word", "after a restart", "after a refill"})
  void noOwnerCountsAResendWhoseFirstCopyWasSalvaged(String when) {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "60s", "away_after", "15s"));
    int fed = fedOwner();
    int[] others = otherHolders(strangerToKey());
    int[] lost = {strangerToKey(), others[0]};
    Event gone = Event.authorization("gone", KEY, 1200).withSent(world.nowMicros());
    long first = saveAndLose(gone);
    boolean early = when.equals("before the word");
    long resent = early ? save(fed, gone) : 0;
    tell(false, lost);
    awaitWhole();
    world.runFor(5 * SECOND);
    if (when.equals("after a restart")) {
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
    } else if (when.equals("after a refill")) {
      empty(others[1]);
    }
    awaitWhole();

    resent = early ? resent : save(fed, gone);
    world.runFor(5 * SECOND);
    long third = save(fed, gone);

    for (int owner : ownersOfKey()) {
      assertThat(settledSum(resent, owner)).as("node %d", owner).isZero();
      assertThat(settledSum(third, owner)).as("node %d", owner).isZero();
      assertThat(settledSum(first, owner)).as("node %d", owner).isEqualTo(1200);
    }
  }

  /** The loss is accepted so soon that a relay still has the lost entry when the lanes are read. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void allOwnersCountOnceThoughARelayHadTheLostCopy(int survivor) {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "60s", "away_after", "15s"));
    int lane = strangerToKey();
    int[] lost = {lane, otherHolders(lane)[1 - survivor]};
    world.network().isolate(otherHolders(lane)[survivor]);
    world.runFor(3 * SECOND);
    Event gone = Event.authorization("gone", KEY, 1200).withSent(world.nowMicros());
    long first = save(lane, gone);
    world.runFor(SECOND / 2);
    IntStream.of(lost).forEach(this::empty);
    world.network().heal();
    world.runFor(SECOND / 2);
    tell(false, lost);

    long resent = save(fedOwner(), gone);

    awaitWhole();
    long inFirst = settledSum(first, fedOwner());
    assertThatAllOwnersCount(first, inFirst);
    assertThatAllOwnersCount(resent, 1200 - inFirst);
  }

  @Test
  void aResendAfterALaneHasLostAllItsEntriesCostsNoLaterFinal() {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "100s"));
    int survivor = fedOwner();
    Event old = Event.authorization("old", KEY, 1200).withSent(world.nowMicros());
    save(survivor, old);
    world.runFor(5 * SECOND);
    loseAndAccept(world.layout().holders(strangerToKey()));
    world.runFor(10 * SECOND);

    long resent = save(survivor, old);
    world.runFor(5 * SECOND);
    long window = save(survivor, "new", 7);
    world.runFor(5 * SECOND);

    assertIncomplete(resent, 0);
    assertIncomplete(window, 7);
    assertThatNewEventsBecomeFinal(survivor);
  }

  /** One of the two surviving owners is cut off while the other is fed the lane's last entry. */
  @Test
  void twoOwnersAgreeOnAResendAfterALaneHasLostAllItsEntries() {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "100s"));
    int lane =
        IntStream.range(0, 5)
            .filter(one -> ownersOutside(one).length == 2)
            .findFirst()
            .orElseThrow();
    int[] owners = ownersOutside(lane);
    int fed = owners[0];
    int cutOff = owners[1];
    world.network().isolate(cutOff);
    world.runFor(3 * SECOND);
    Event gone = Event.authorization("gone", KEY, 1200).withSent(world.nowMicros());
    long first = save(lane, gone);
    assertThat(finalSum(first, fed)).isEqualTo(1200);
    loseHealAndAccept(world.layout().holders(lane));
    world.runFor(10 * SECOND);

    long resent = save(fed, gone);

    assertIncomplete(resent, 0);
    assertThatAllOwnersCount(first, 1200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aSignalFromBeforeALaneLostAllItsHoldersCostsNoLaterResult(int lane) {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "100s", "within", "20s"));
    int survivor = ownersOutside(lane)[0];
    save(survivor, Event.signal("before", KEY).withSent(world.nowMicros()));
    world.runFor(SECOND);
    loseAndTell(world.layout().holders(lane));
    world.runFor(30 * SECOND);

    long window = save(survivor, "new", 7);
    world.runFor(25 * SECOND);

    assertThat(settledSum(window, survivor)).isEqualTo(7);
  }

  /** Nodes 3 and 4 have read lane 1 since it was ended, but have never held it. */
  @Test
  void oneRunOfTheCommandIsEnoughForAnEndedLaneThatLosesAllItsHolders() {
    boot(5);
    assertThat(world.layout().holders(1)).containsExactlyInAnyOrder(0, 1, 2);
    List.of(0, 2).forEach(this::empty);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(0, 2), 7);
    awaitWhole();
    List.of(0, 1, 2).forEach(this::empty);
    world.runFor(5 * SECOND);

    runTheCommand(Set.of(0, 1, 2), 8);

    List<String> reasons =
        Arrays.stream(nodes).flatMap(node -> node.status().notReady().stream()).toList();
    assertThat(reasons).noneMatch(reason -> reason.contains("has gone back"));
    awaitWhole();
    assertThatNewEventsBecomeFinal(1);
  }

  /** Tells all nodes for 15 s. Unlike {@link #tell}, it makes at most one record. */
  private void runTheCommand(Set<Integer> named, int run) {
    for (int turn = 0; turn < 15; turn++) {
      var telling = new DiskLoss.Telling(turn > 0, run, named);
      for (Node node : nodes) {
        node.considerGone(named, Declaration.ACCEPT_LOSS, telling, loss -> {});
      }
      world.runFor(SECOND);
    }
  }

  private int[] ownersOutside(int lane) {
    Set<Integer> holders = setOf(world.layout().holders(lane));
    return IntStream.of(ownersOfKey()).filter(node -> !holders.contains(node)).toArray();
  }

  @Test
  void aResendOfAnEventThatSurvivesInTheLostTimesIsStillARepeat() {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "60s"));
    int[] lost = Arrays.copyOf(world.layout().holders(0), 2);
    int home =
        IntStream.range(0, 5)
            .filter(lane -> !setOf(lost).contains(lane))
            .filter(lane -> !setOf(world.layout().holders(lane)).containsAll(setOf(lost)))
            .findFirst()
            .orElseThrow();
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    Event kept = Event.authorization("kept", KEY, 7).withSent(world.nowMicros());
    long first = save(home, kept);
    loseAndAccept(lost);
    world.runFor(5 * SECOND);

    long resent = save(home, kept);

    assertIncomplete(resent, 0);
    assertIncomplete(first, 7);
  }

  private int[] ownersOfKey() {
    return world.layout().owners(world.layout().partitionOf(KEY));
  }

  private int laneOnOwnersOfKey() {
    return IntStream.range(0, nodes.length)
        .filter(lane -> setOf(world.layout().holders(lane)).equals(setOf(ownersOfKey())))
        .findFirst()
        .orElseThrow();
  }

  private static Set<Integer> setOf(int... some) {
    return Set.copyOf(IntStream.of(some).boxed().toList());
  }

  private boolean isFinal(long window) {
    return result(window) instanceof Answer.OneResult one
        && one.result().stage() != Stage.PROVISIONAL;
  }

  private void loseAndAccept(int... lost) {
    loseAndTell(lost);
    awaitWhole();
  }

  private void loseHealAndAccept(int... lost) {
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    world.network().heal();
    loseAndAccept(lost);
  }

  private void loseAndTell(int... lost) {
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    IntStream.of(lost).forEach(this::empty);
    world.runFor(5 * SECOND);
    tell(false, lost);
  }

  private void tell(boolean repeated, int... lost) {
    for (int turn = 0; turn < 3; turn++) {
      for (int node = 0; node < nodes.length; node++) {
        consider(node, setOf(lost), Declaration.ACCEPT_LOSS, repeated || turn > 0);
      }
      world.runFor(SECOND);
    }
  }

  /** Nor after a restart of all, and new events count. */
  private void assertIncompleteAndEmpty(long... windows) {
    for (String id : List.of("new", "newer")) {
      awaitEndOfLoss();
      assertThat(finalSum(save(0, id, 9))).isEqualTo(9);
      world.runFor(20 * SECOND);
      for (long window : windows) {
        assertIncomplete(window, 0);
      }
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
      awaitWhole();
    }
  }

  /** Nodes 1 and 2 are emptied in turn and vote again. Node 0 is lost before they copy its past. */
  private void loseTheOnlyCopiesOfEntriesUpTo(long number) {
    world
        .network()
        .drop((from, to, message) -> isAboutArchives(message) || bringsEntryUpTo(message, number));
    for (int node : List.of(1, 2)) {
      empty(node);
      world.runFor(10 * SECOND);
    }
    world.machine(0).crash();
    world.machine(0).disk().wipe();
    world.runFor(SECOND);
  }

  /** An emptied node soon computes finals again, from other nodes' copies of the lanes. */
  private void loseStoredFinals(int node) {
    world.machine(node).crash();
    world.machine(node).disk().lose("history/archive-");
    world.machine(node).start();
  }

  private static boolean isAboutArchives(byte[] message) {
    return message[0] == MessageTopic.ARCHIVE.code()
        || message[0] == MessageTopic.HISTORY.code() && message[1] == SeriesKind.ARCHIVE.ordinal();
  }

  private static boolean bringsEntryUpTo(byte[] message, long number) {
    WireReader in = new WireReader(message);
    if (in.int8() != MessageTopic.HISTORY.code() || in.natural() != SeriesKind.LANE.ordinal()) {
      return false;
    }
    in.natural(); // The lane.
    if (in.natural() != EXCERPT) {
      return false;
    }
    in.skip(2 * Long.BYTES); // The request's id, and the revision.
    return in.count() > 0 && Boundary.read(in).position() < number;
  }

  private void empty(int node) {
    world.machine(node).crash();
    world.machine(node).disk().wipe();
    world.machine(node).start();
  }

  private void awaitWhole() {
    world.runFor(SECOND);
    world.runUntil(() -> List.of(nodes).stream().allMatch(n -> n.status().whole()), 60 * SECOND);
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.status().whole()).as("%s", node.status()).isTrue());
  }

  private DiskLoss consider(int node, Set<Integer> gone, Declaration word) {
    return consider(node, gone, word, false);
  }

  private DiskLoss consider(int node, Set<Integer> gone, Declaration word, boolean repeated) {
    List<DiskLoss> outcome = new ArrayList<>();
    // A call is not answered if its engine restarts.
    for (Node asked = null; outcome.isEmpty() && !nodes[node].equals(asked); ) {
      asked = nodes[node];
      asked.considerGone(gone, word, repeated, outcome::add);
      world.runUntil(() -> !outcome.isEmpty(), 2 * SECOND);
    }
    return outcome.get(0);
  }

  /** Returns the window of the event. */
  private long save(int node, String id, long amount) {
    return save(node, Event.authorization(id, KEY, amount).withSent(world.nowMicros()));
  }

  private long save(int node, Event event) {
    var events = new EventWriter(64);
    events.add(event);
    List<Receipts> receipts = new ArrayList<>();
    nodes[node].submit(events.batch(), receipts::add);
    world.runUntil(() -> !receipts.isEmpty(), 10 * SECOND);
    var saved = (Receipt.Saved) receipts.get(0).get(0);
    return world.layout().settings().windowOf(saved.stamp().midpoint());
  }

  private long finalSum(long window) {
    return finalSum(window, ownersOfKey()[0]);
  }

  private long finalSum(long window, int owner) {
    world.runFor(5 * SECOND);
    var result = ((Answer.OneResult) result(owner, window)).result();
    assertThat(result.stage()).isEqualTo(Stage.FINAL);
    return result.totals().sum();
  }

  private Answer result(long window) {
    return result(world.layout().owners(world.layout().partitionOf(KEY))[0], window);
  }

  private Answer result(int owner, long window) {
    return ask(owner, new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window));
  }

  private Answer lookUp(int owner, String id, long sent) {
    int partition = world.layout().partitionOf(KEY);
    return ask(owner, new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, id, sent));
  }

  private Answer ask(int owner, Query query) {
    List<Answer> answers = new ArrayList<>();
    nodes[owner].querySender().ask(owner, query, 0, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
    return answers.get(0);
  }

  private Result resultOn(int owner, long window) {
    Answer answer = result(owner, window);
    assertThat(answer).as("node %d", owner).isInstanceOf(Answer.OneResult.class);
    return ((Answer.OneResult) answer).result();
  }

  /** Whether it is final or incomplete. */
  private long settledSum(long window, int owner) {
    world.runFor(5 * SECOND);
    Result result = resultOn(owner, window);
    assertThat(result.totalsStatus()).isNotEqualTo(Status.PROVISIONAL);
    return result.totals().sum();
  }

  private void assertIncomplete(long window, long sum) {
    assertThatAllOwnersCount(window, sum);
    for (int owner : ownersOfKey()) {
      assertThat(resultOn(owner, window).totalsStatus()).isEqualTo(Status.INCOMPLETE);
    }
  }

  private void assertThatOnlyThePairsAreIncomplete(long window, long sum) {
    assertThatAllOwnersCount(window, sum);
    for (int owner : ownersOfKey()) {
      assertThat(resultOn(owner, window).totalsStatus()).isEqualTo(Status.FINAL);
      assertThat(resultOn(owner, window).pairsStatus()).isEqualTo(Status.INCOMPLETE);
    }
  }

  private static Status statusOf(Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      return one.result().totalsStatus();
    }
    return answer instanceof Answer.Events list
        ? list.status()
        : ((Answer.PairPage) answer).status();
  }

  private void assertThatNewEventsBecomeFinal(int node) {
    awaitEndOfLoss();
    long window = save(node, "after the loss", 9);
    world.runFor(world.layout().settings().graceMicros());
    assertThat(finalSum(window)).isEqualTo(9);
  }

  private void awaitEndOfLoss() {
    world.runFor(Math.max(0, incomplete().pairs().end() + SECOND - world.nowMicros()));
  }

  private LossRecords records() {
    return Arrays.stream(nodes).map(Node::lossRecords).reduce(LossRecords::merge).orElseThrow();
  }

  private IncompleteWindows.Windows incomplete() {
    return records().incomplete().anywhere();
  }

  private LaneEnding endingOf(int lane) {
    return records().list().stream()
        .flatMap(record -> record.endings().stream())
        .filter(ending -> ending.lane() == lane)
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }
}
