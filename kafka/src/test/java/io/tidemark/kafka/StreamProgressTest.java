package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.kafka.KafkaOffsets.Brokers;
import io.tidemark.testkit.KnownBug;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A task with two partitions, which polls ten times a second. Its watch is the real one. */
class StreamProgressTest {
  private static final TopicPartition A = new TopicPartition("events", 0);
  private static final TopicPartition B = new TopicPartition("events", 1);
  private static final long POLL = SECOND / 10;

  private final StreamProgress<TopicPartition> progress = new StreamProgress<>(2 * SECOND);
  private final Map<TopicPartition, Long> ends = new HashMap<>(Map.of(A, 0L, B, 0L));
  private final Map<TopicPartition, Long> positions = new HashMap<>(ends);
  private final Map<TopicPartition, Integer> epochs = new HashMap<>(Map.of(A, 0, B, 0));
  private final Set<TopicPartition> assigned = new HashSet<>(ends.keySet());
  private CompletableFuture<Void> brokers = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> holds = CompletableFuture.completedFuture(null);
  private CompletableFuture<Brokers> rollCall = answerOf(Set.of(0, 1), Set.of());
  private boolean lacksReplica;
  private Set<Integer> stopped = Set.of();
  private long now = 90 * SECOND;

  private final EndOffsetWatch watch =
      new EndOffsetWatch(
          new FakeOffsets() {
            @Override
            public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> asked) {
              return brokers.thenApply(
                  answered -> {
                    Map<TopicPartition, End> told = new HashMap<>();
                    ends.forEach((each, end) -> told.put(each, new End(end, epochs.get(each))));
                    return told;
                  });
            }

            @Override
            public CompletableFuture<Brokers> brokers() {
              return rollCall;
            }

            @Override
            public Set<Integer> stoppedBrokers(Set<Integer> back, long withinMicros) {
              return stopped;
            }

            @Override
            public Replicas replicas(TopicPartition partition) {
              return new Replicas(Set.of(0, 1), lacksReplica ? Set.of(1) : Set.of());
            }

            @Override
            public long position(TopicPartition partition) {
              return positions.get(partition);
            }
          },
          progress,
          all -> holds);

  StreamProgressTest() {
    assigned.forEach(progress::assigned);
  }

  @Test
  void theSlowestPartitionDecidesUntilItFallsSilent() {
    now = 86 * SECOND;
    pollUntil(91, time -> pass(A, time));
    assertThat(lowWater()).isNegative();

    pass(B, 80 * SECOND);
    pollUntil(92, time -> pass(A, time));
    assertThat(lowWater()).isEqualTo(78 * SECOND);

    pollUntil(94, time -> pass(A, time - SECOND));
    assertThat(lowWater()).isEqualTo(91 * SECOND);
    pollUntil(100, time -> {});
    assertThat(lowWater()).isEqualTo(98 * SECOND - POLL);
  }

  @Test
  void aWorkerThatStoodStillTakesNoPartitionForSilent() {
    pollUntil(100, time -> {});
    append(B, 1);

    now = 120 * SECOND;
    pollUntil(130, time -> {});
    assertThat(lowWater()).isEqualTo(98 * SECOND - POLL);
  }

  @Test
  void aSilentPartitionStopsWhereItIsWhileItsRecordsWaitForTheirTurn() {
    pollUntil(100, time -> {});

    append(B, 1);
    pollUntil(115, time -> pass(A, time));
    assertThat(lowWater()).isEqualTo(98 * SECOND);

    read(B, 100 * SECOND);
    pollUntil(120, time -> {});
    assertThat(lowWater()).isEqualTo(118 * SECOND - POLL);
  }

  @Test
  void aTaskThatIsAlwaysBehindStillMovesItsHold() {
    append(A, 200);

    pollUntil(
        200,
        time -> {
          append(A, 1);
          read(A, time - 20 * SECOND);
        });

    assertThat(lowWater()).isBetween(160 * SECOND, 178 * SECOND);
  }

  @Test
  void aFewSlowClocksDoNotKeepASilentPartitionFromCatchingUp() {
    pollUntil(110, time -> pass(A, time % SECOND == SECOND / 2 ? 0 : time));

    assertThat(lowWater()).isEqualTo(108 * SECOND - POLL);
  }

  @Test
  void aFastClocksRecordThatIsAloneInItsPollIsNoProgress() {
    pollUntil(100, time -> pass(A, 80 * SECOND));

    pass(A, 100 * SECOND);

    assertThat(lowWater()).isEqualTo(78 * SECOND);
  }

  @Test
  void noNumberOfPollsWithFastClocksMovesTheHoldPastABacklog() {
    pollUntil(100, time -> {});
    append(A, 1_000);
    append(B, 1_000);

    pollUntil(110, time -> assigned.forEach(partition -> read(partition, time)));

    assertThat(lowWater()).isEqualTo(98 * SECOND);
  }

  /** The other broker answers, so the polls are fresh. */
  @Test
  void aPartitionWhoseBrokerIsUnreachableIsNotTakenAsCaughtUp() {
    pollUntil(100, time -> assigned.forEach(partition -> pass(partition, time)));

    brokers = new CompletableFuture<>();
    pollUntil(105, time -> pass(A, time));
    brokers.completeExceptionally(new IllegalStateException("No leader."));
    pollUntil(110, time -> pass(A, time));
    assertThat(lowWater()).as("the hold covers the backlog").isEqualTo(98 * SECOND);

    brokers = CompletableFuture.completedFuture(null);
    pollUntil(115, time -> pass(A, time));
    assertThat(lowWater()).as("and what producers have kept").isEqualTo(98 * SECOND);
    pollUntil(120, time -> pass(A, time));
    assertThat(lowWater()).isEqualTo(118 * SECOND - POLL);
  }

  @Test
  void theFirstProducerThatIsBackDoesNotMoveTheHoldPastWhatOthersHaveKept() {
    pollUntil(100, this::passOnBoth);
    brokers = new CompletableFuture<>();
    pollUntil(110, time -> {});

    brokers.complete(null);

    assertThatProducersGetFourSecondsToDeliverFrom(100);
  }

  @Test
  void producersGetTheirTimeAfterAnElectionThatDelayedNoAnswer() {
    pollUntil(100, this::passOnBoth);

    epochs.put(B, 1);

    assertThatProducersGetFourSecondsToDeliverFrom(100);
  }

  @Test
  void producersGetTheirTimeAfterAnOutageThatTheTaskMayHaveMissed() {
    pollUntil(100, this::passOnBoth);

    now = 110 * SECOND;

    assertThatProducersGetFourSecondsToDeliverFrom(100);
  }

  @Test
  void producersGetTheirTimeWhenATaskStarts() {
    assertThatProducersGetFourSecondsToDeliverFrom(0);
  }

  @Test
  void producersGetTheirRequestTimeoutForAsLongAsTheyMayStillSendToASilentLeader() {
    pollUntil(100, this::passOnBoth);
    brokers = new CompletableFuture<>();
    pollUntil(110, time -> {});
    epochs.put(B, 1);
    lacksReplica = true;
    brokers.complete(null);

    pollUntil(131, this::passOnBoth);
    assertThat(lowWater()).as("a producer that was sending").isLessThan(100 * SECOND);
    pollUntil(431, this::passOnBoth);
    assertThat(lowWater()).as("one that was idle").isBetween(390 * SECOND, 400 * SECOND);
    pollUntil(450, this::passOnBoth);
    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  @Test
  void aTaskThatStartsWhileAReplicaIsMissingTakesItForALostLeader() {
    lacksReplica = true;

    pollUntil(120, this::passOnBoth);

    assertThat(lowWater()).isBetween(80 * SECOND, 89 * SECOND);
  }

  /** It may coordinate their transactions. */
  @Test
  void producersGetTheirRequestTimeoutForASilentBrokerThatHasNoneOfThePartitions() {
    pollUntil(100, this::passOnBoth);
    rollCall = new CompletableFuture<>();
    pollUntil(110, time -> {});
    assertThat(lowWater()).as("until it is fenced").isLessThan(100 * SECOND);
    rollCall.complete(new Brokers(Set.of(0), Set.of(1)));

    pollUntil(131, time -> {});
    assertThat(lowWater()).as("a producer that was sending").isLessThan(100 * SECOND);
    pollUntil(231, this::passOnBoth);
    assertThat(lowWater()).as("one that was idle").isBetween(190 * SECOND, 200 * SECOND);

    rollCall = answerOf(Set.of(0, 1), Set.of());
    pollUntil(267, this::passOnBoth);
    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  @Test
  void aTaskThatStartsWhileABrokerIsAbsentTakesItForLostButNotForEver() {
    rollCall = answerOf(Set.of(0), Set.of(1));

    pollUntil(220, this::passOnBoth);
    assertThat(lowWater()).isBetween(180 * SECOND, 189 * SECOND);
    pollUntil(426, this::passOnBoth);
    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  @Test
  void aBrokerThatLeavesWithoutASilenceDelaysNothing() {
    pollUntil(100, this::passOnBoth);

    rollCall = answerOf(Set.of(0), Set.of(1));
    pollUntil(101, this::passOnBoth);

    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  @Test
  void aLeaderThatHasStoppedDelaysNothingThoughAQuestionWentUnanswered() {
    pollUntil(100, this::passOnBoth);
    rollCall = new CompletableFuture<>();
    pollUntil(105, time -> {});
    epochs.put(B, 1);
    lacksReplica = true;
    stopped = Set.of(1);
    rollCall.completeExceptionally(new IllegalStateException("Timed out."));
    rollCall = answerOf(Set.of(0), Set.of(1));

    pollUntil(111, this::passOnBoth);

    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  @Test
  void aTaskThatStartsBesideAStoppedBrokerDelaysNothing() {
    rollCall = answerOf(Set.of(0), Set.of(1));
    lacksReplica = true;
    stopped = Set.of(1);

    pollUntil(100, this::passOnBoth);

    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  /** Its machine is gone, or it had stopped before the worker started. */
  @Test
  void aBrokerThatWasNotSeenToStopDelaysNothing() {
    rollCall = answerOf(Set.of(0), Set.of(1));

    pollUntil(220, this::passOnBoth);
    KnownBug.expectFailure(
        "stopped-broker-delays-finals",
        () -> assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL));

    pollUntil(90 + 336, this::passOnBoth);
    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  @Test
  void aStoppedBrokerDoesNotExcuseASilentOne() {
    rollCall = answerOf(Set.of(0), Set.of(1, 2));
    stopped = Set.of(1);

    pollUntil(220, this::passOnBoth);

    assertThat(lowWater()).isBetween(180 * SECOND, 189 * SECOND);
  }

  /** A producer that is 20 s behind with its work writes the same records at the same moments. */
  @Test
  void aSlowClockWithAPartitionToItselfDelaysNoFinals() {
    pollUntil(150, time -> pass(A, time - 20 * SECOND));

    assertThat(lowWater()).as("if it is behind").isBetween(120 * SECOND, 130 * SECOND);
    KnownBug.expectFailure(
        "sink-slow-clock-stalls-finals", () -> assertThat(lowWater()).isGreaterThan(145 * SECOND));
  }

  private static CompletableFuture<Brokers> answerOf(Set<Integer> answering, Set<Integer> absent) {
    return CompletableFuture.completedFuture(new Brokers(answering, absent));
  }

  @Test
  void nothingMovesWhileSomePartitionHasNoHold() {
    pollUntil(100, this::passOnBoth);

    holds = CompletableFuture.failedFuture(new IllegalStateException("No task has a hold."));
    pollUntil(110, this::passOnBoth);

    assertThat(lowWater()).isLessThan(99 * SECOND);
  }

  private void assertThatProducersGetFourSecondsToDeliverFrom(int second) {
    int back = (int) (now / SECOND);
    pollUntil(back + 4, this::passOnBoth);
    assertThat(lowWater()).isLessThanOrEqualTo((second - 2) * SECOND);

    pollUntil(back + 5, this::passOnBoth);
    assertThat(lowWater()).isEqualTo(now - 2 * SECOND - POLL);
  }

  private void passOnBoth(long timeMicros) {
    assigned.forEach(partition -> pass(partition, timeMicros));
  }

  /** It still answers the task, but other brokers name its successor, to which producers write. */
  @Test
  void aLeaderThatDoesNotKnowThatItIsDeposedHidesNoBacklog() {
    pollUntil(100, time -> {});

    brokers = CompletableFuture.failedFuture(new IllegalStateException("Another leader."));
    epochs.put(B, 1);
    append(B, 1);
    pollUntil(110, time -> {});

    assertThat(lowWater()).isLessThanOrEqualTo(100 * SECOND);

    brokers = CompletableFuture.completedFuture(null);
    read(B, 100 * SECOND);
    pollUntil(120, time -> {});
    assertThat(lowWater()).as("others may still wait for it").isEqualTo(83 * SECOND - POLL);
    pollUntil(146, time -> {});
    assertThat(lowWater()).isEqualTo(144 * SECOND - POLL);
  }

  @Test
  void anEndThatIsNeverReachedSinceTheLogWasCutBackHoldsNothingUp() {
    pollUntil(100, time -> {});
    append(A, 1_000);
    pollUntil(110, time -> {});

    append(A, -1_000);
    pollUntil(111, time -> {});

    assertThat(lowWater()).isEqualTo(109 * SECOND - POLL);
  }

  private void pollUntil(int second, LongConsumer poll) {
    while (now < second * SECOND) {
      now += POLL;
      poll.accept(now);
      watch.advance(assigned, now);
    }
  }

  private void append(TopicPartition partition, long records) {
    ends.merge(partition, records, Long::sum);
  }

  private void read(TopicPartition partition, long timeMicros) {
    positions.merge(partition, 1L, Long::sum);
    progress.settled(partition, timeMicros, now);
  }

  /** A record is read as soon as it is appended. */
  private void pass(TopicPartition partition, long timeMicros) {
    append(partition, 1);
    read(partition, timeMicros);
  }

  private long lowWater() {
    return progress.lowWaterMicros(now);
  }
}
