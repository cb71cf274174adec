package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.SizeLimit;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.lane.store.Journal;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator's word that disks are lost covers, and what it does not. */
@Tag("slow")
class GoneDisksTest extends LossStories {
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

  /** A second run begins just as the first has made its record, with the new disks still bare. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100, 300, 1_000})
  void norDoesANewWordThatIsGivenWhileTheyCatchUp(long afterMillis) {
    Set<Integer> named = Set.of(0, 1);
    named.forEach(this::empty);
    world.runFor(3 * SECOND);
    acceptTheLossOf(named, 7, Set.of());
    assertThat(world.runUntil(() -> !nodes[2].lossRecords().list().isEmpty(), 10 * SECOND))
        .isTrue();
    world.runFor(afterMillis * 1_000);

    acceptTheLossOf(named, 8, Set.of());
    awaitWhole();
    awaitEndOfLoss();
    world.network().isolate(0, 1);
    world.runFor(SECOND);
    acceptTheLossOf(named, 8, named);
    long window = save(0, "new", 9);
    world.runFor(5 * SECOND);
    world.network().heal();
    awaitWhole();

    assertThat(IntStream.of(ownersOfKey())).map(owner -> finalSum(window, owner)).containsOnly(9L);
    assertThat(records().list()).hasSize(1);
  }

  /** A former holder comes back with the longest log, all of which the first record gave up. */
  @Test
  void aSecondRecordDoesNotGoByADiskThatMissedTheFirst() {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "2s", "away_after", "5m"));
    int second = world.layout().holders(0)[1];
    int third = world.layout().holders(0)[2];
    world.network().isolate(third);
    world.runFor(60 * SECOND);
    long stale = copiesOfFirstLane(second).get(0).committed();
    List.of(0, second).forEach(node -> world.machine(node).crash());
    world.network().heal();
    world.runFor(5 * SECOND);
    acceptTheLossOf(Set.of(0, second), 7, Set.of());
    world.runFor(10 * SECOND);
    awaitEndOfLoss();
    long window = save(third, "between", 9);
    world.runFor(3 * SECOND);

    int[] spares = IntStream.range(1, 5).filter(node -> node != second && node != third).toArray();
    IntStream.of(spares).forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    long survived = copiesOfFirstLane(third).get(0).committed();
    assertThat(stale).isGreaterThan(survived);
    empty(0);
    world.machine(second).start();
    world.runFor(5 * SECOND);
    for (int turn = 0; turn < 15; turn++) {
      acceptTheLossOf(setOf(spares), 8, Set.of());
      world.runFor(SECOND);
    }

    assertThat(endingOf(0).generation()).isEqualTo(2);
    assertThat(endingOf(0).kept()).isEqualTo(survived);
    IntStream.of(spares).forEach(this::empty);
    awaitWhole();
    assertThatAllOwnersCount(window, 9);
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
    assertThat(endingOf(0).kept()).isGreaterThanOrEqualTo(survived);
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
}
