package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.diagnosis.Incident;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.result.Grade;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which windows an accepted loss leaves final, and which incomplete. */
@Tag("slow")
class WindowsAfterLossTest extends LossStories {
  /** A second loss takes the lane's entries, and one owner's archive still has their events. */
  @Test
  void anIncompleteWindowIsNotComputedWhileItsOnlyArchiveIsOutOfReach() {
    boot(4);
    int[] holders = world.layout().holders(strangerToKey());
    loseAndAccept(holders);
    long window = save(strangerToKey(), "only in an archive", 7);
    world.runFor(60 * SECOND);
    assertIncomplete(window, 7);

    Cancellable silence = world.network().drop((from, to, message) -> isAboutArchives(message));
    loseAndTell(holders);
    world.runFor(60 * SECOND);
    silence.cancel();
    awaitWhole();

    assertIncomplete(window, 7);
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

  @Test
  void statusSaysThatWaitingDoesNotBringBackHistoryThatAllHoldersHaveLost() {
    boot(3, 16 << 10, SizeLimit::usual);
    long old = save(0, "old", 7);
    world.runFor(400 * SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(machine -> machine.disk().lose("history/lane-0/0/0/0_"));
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(30 * SECOND);

    assertThat(incidents())
        .singleElement()
        .satisfies(
            incident -> {
              assertThat(incident.code()).isEqualTo("lost-history");
              assertThat(incident.risk()).isEqualTo(Incident.Risk.AT_RISK);
              assertThat(incident.steps())
                  .map(Incident.Step::command)
                  .contains("tidemark recover backup --url URL");
            });

    runTheCommand(Set.of(), 7);
    awaitWhole();
    assertThat(incidents()).isEmpty();
    assertThat(finalSum(old)).isEqualTo(7);
  }

  private List<Incident> incidents() {
    return BareCluster.diagnose(world, 0, nodes[0], Set.of()).incidents();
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

  /** The lane has lost its past, and the only archive that is left ends between the two events. */
  @Test
  void norAreTheyIfThatSignalWasOnlyInArchivesThatAreLostToo() {
    boot(
        5,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("window", "10s", "within", "2s", "horizon", "2s", "away_after", "10m"));
    int lane = IntStream.range(0, 5).filter(n -> ownersOutside(n).length == 1).min().orElseThrow();
    int survivor = ownersOutside(lane)[0];
    world.runFor(29 * SECOND - world.nowMicros() % (10 * SECOND));
    long window = save(lane, "paired", 6);
    world.runFor(3 * SECOND / 2);
    long next = save(lane, Event.signal("lost", KEY).withSent(world.nowMicros()));
    save(lane, "unfinished", 1);
    world.runFor(window + 18 * SECOND - world.nowMicros());
    world.machine(survivor).kill();
    world.runFor(100 * SECOND);
    int partition = world.layout().partitionOf(KEY);
    Query list = new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 10);

    IntStream.of(world.layout().holders(lane)).forEach(node -> world.machine(node).crash());
    world.machine(survivor).start();
    loseAndAccept(world.layout().holders(lane));

    assertIncomplete(next, 0);
    for (int owner : ownersOfKey()) {
      assertThat(statusOf(ask(owner, list)))
          .as("%s of %s", ask(owner, list), resultOn(owner, window))
          .isEqualTo(Status.INCOMPLETE);
    }
    assertThatOnlyThePairsAreIncomplete(window, 6);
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
}
