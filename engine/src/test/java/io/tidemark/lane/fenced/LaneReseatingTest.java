package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.CommitPoint;
import io.tidemark.testkit.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A joining node's lane has had a leader, and most of its holders are then removed. */
@Tag("slow")
class LaneReseatingTest extends JoinerFixture {
  @Test
  void aLeaderThatSleptThroughTheLossOfBothStopsNoFinalAndJoins() {
    lose(cutOff(pauseItAtItsFirstCommit()));

    world.machine(JOINER).resume();

    for (int second = 0; second < 20; second++) {
      world.runFor(SECOND);
      assertThat(nodes[world.layout().members()[0]].status().frontier())
          .isGreaterThan(world.nowMicros() - 5 * SECOND);
    }
    awaitJoinWithoutLoss();
  }

  @Test
  void itWaitsForEveryMemberAndIsNotActivatedMeanwhile() {
    lose(cutOff(pauseItAtItsFirstCommit()));
    int silent = world.layout().members()[0];
    world.machine(silent).pause();

    world.machine(JOINER).resume();
    world.runFor(20 * SECOND);

    assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.JOINING);
    assertThat(nodes[JOINER].status().toString())
        .contains("what it has of it. Start " + world.layout().cluster().name(silent));
    world.machine(silent).resume();
    awaitJoinWithoutLoss();
  }

  @Test
  void itGoesOnFromALearnerThatHasMoreThanItsHome() {
    List<Integer> holders = pauseItAtItsFirstCommit();
    int learner = awaitLearner(holders);
    cutOff(holders);
    long committed = copyOn(learner).committed();
    long term = copyOn(learner).last().term();
    lose(holders);
    assertThat(copyOn(JOINER).last().number()).isLessThan(committed);

    world.machine(JOINER).resume();

    awaitJoinWithoutLoss();
    assertThat(requireNonNull(nodes[JOINER].lanes().get(JOINER)).termAt(committed)).isEqualTo(term);
  }

  @Test
  void aLearnerThatWasDeclaredGoneComesBackWithNoEntryThatTheLaneLacks() {
    List<Integer> holders = pauseItAtItsFirstCommit();
    int learner = awaitLearner(holders);
    cutOff(holders);
    long committed = copyOn(learner).committed();
    long term = copyOn(learner).last().term();
    lose(holders);
    world.machine(learner).kill();
    world.runFor(10 * SECOND);
    IntStream.of(world.layout().members())
        .filter(node -> node != learner && node != JOINER)
        .forEach(node -> nodes[node].declareGone(Set.of(learner)));
    world.machine(JOINER).resume();
    world.runFor(2 * SECOND);
    nodes[JOINER].declareGone(Set.of(learner));
    world.runFor(30 * SECOND);

    world.machine(learner).start();

    awaitJoinWithoutLoss();
    assertThat(requireNonNull(nodes[JOINER].lanes().get(JOINER)).termAt(committed)).isEqualTo(term);
  }

  @Test
  void aRemovedLeadersWordOfAnEntryThatNoMemberHasStopsNothing() {
    List<Integer> holders = cutOff(pauseItAtItsFirstCommit());
    StoredLane copy = copyOn(JOINER);
    var entry = new CommitPoint(0, 30, copy.term(), copy.frontierMicros() + 3 * SECOND);
    lose(holders);

    world.machine(JOINER).resume();
    world.machine(JOINER).host().loop().execute(() -> nodes[JOINER].lanes().check(JOINER, entry));

    awaitJoinWithoutLoss();
  }

  /** Release 0.4.0 made such a node active, and all finals then stood still. */
  @Test
  void aClusterThatHasActivatedItComesBackAtItsNextStart() {
    lose(cutOff(pauseItAtItsFirstCommit()));
    propose(new MemberChange.Activate(List.of(JOINER)));
    await(() -> world.layout().state(JOINER) == MemberState.ACTIVE);
    world.runFor(20 * SECOND);
    assertThat(nodes[world.layout().members()[0]].status().frontier())
        .isLessThan(world.nowMicros() - 10 * SECOND);

    IntStream.of(world.layout().members()).forEach(node -> world.machine(node).crash());
    IntStream.of(world.layout().members()).forEach(node -> world.machine(node).start());

    awaitJoinWithoutLoss();
  }

  @Test
  void aLearnerIsLeftWithNoGapThatOnlyTheRemovedHoldersCouldFill() {
    List<Integer> holders = pauseItAtItsFirstCommit();
    world
        .network()
        .drop(
            (from, to, message) ->
                holders.contains(from) && message[0] == MessageTopic.HISTORY.code());
    awaitLearner(holders);
    lose(cutOff(holders));

    world.machine(JOINER).resume();

    awaitJoinWithoutLoss();
  }

  @Test
  void aMemberThatVotesInTheDeadLaneDoesNotHoldUpTheRemoval() {
    List<Integer> holders = pauseItAtItsFirstCommit();
    int learner = awaitLearner(holders);
    awaitClosely(() -> copyOn(learner).membership().configuration().hasVoter(learner));
    lose(cutOff(holders));

    world.machine(JOINER).resume();

    awaitJoinWithoutLoss();
  }

  @Test
  void aNodeThatHasLostItsOwnCopyTooSaysSo() {
    List<Integer> holders = pauseItAtItsFirstCommit();
    int learner = awaitLearner(holders);
    lose(cutOff(holders));
    for (int node : List.of(learner, JOINER)) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
      world.machine(node).start();
      world.runFor(30 * SECOND);
    }

    assertThat(nodes[JOINER].status().toString()).contains("Remove this node, and add another.");
    KnownBug.expectFailure(
        "joiner-loses-most-holders",
        () -> assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.ACTIVE));
  }

  /** The node that the other holders have invited to take the paused one's seat. */
  private int awaitLearner(List<Integer> holders) {
    IntPredicate learns = node -> !holders.contains(node) && copyOn(node).committed() > 0;
    awaitClosely(() -> IntStream.range(0, JOINER).anyMatch(learns));
    return IntStream.range(0, JOINER).filter(learns).findFirst().orElseThrow();
  }
}
