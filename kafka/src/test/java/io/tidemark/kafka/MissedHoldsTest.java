package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.connector.Task;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes that miss what a task does with its holds, and a task that has yet to place any. */
@Tag("slow")
class MissedHoldsTest extends TaskFixture {
  @Test
  void aTaskMovesTheHoldsOfANodeThatDidNotAnswerAsItStarted() throws Exception {
    startCluster(spec(4).perProcess(1));
    TidemarkClient client = client();
    List<Integer> holders = IntStream.of(client.layout().holders(0)).boxed().toList();
    int paused = cluster.nodes().stream().filter(n -> !holders.contains(n)).findAny().orElseThrow();
    var earlier = new MovingHold(client, "kafka/test");
    String name = earlier.nameOf(partition(0));
    for (int node : List.of(0, paused)) {
      client.holdAsFarAs(node, name, 0).get();
      client.holdAsFarAs(node, earlier.sharedName(), 0).get();
    }

    cluster.pause(paused);
    Task sink = sink(holdNear(0), 0);
    pollUntilTheHoldMoves(sink);
    cluster.resume(paused);
    cluster.awaitReady();

    // Twice, since the lane may pass the first time before the node has it back.
    for (int round = 0; round < 2; round++) {
      long later = now() + SECOND;
      while (find(client, paused, name).orElse(0) < later) {
        Thread.sleep(100);
        put(sink);
      }
    }
  }

  @Test
  void aNodeThatMissesTheLiftOfADeletedTopicsHoldIsToldAgain() throws Exception {
    startCluster(spec(3).perProcess(1));
    Task sink = sink(holdNear(0), 0);
    beginABacklog(sink);
    TidemarkClient client = client();
    String name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    // A hold that was saved when it had been set only once would soon lapse.
    pollForAWhile(sink);

    // With most nodes down no frontier passes the hold, so the node keeps it as it starts.
    cluster.kill(1);
    cluster.kill(2);
    unknownToTheBroker = Set.of(partition(0));
    committed.clear();
    sink.close(List.of(partition(0)));
    cluster.startNode(1);
    cluster.startNode(2);
    cluster.awaitReady();

    while (find(client, 1, name).isPresent() || find(client, 2, name).isPresent()) {
      Thread.sleep(100);
      put(sink);
    }
  }

  @Test
  void aDeletedTopicsHoldIsLiftedThoughItsOffsetsGoOnlyAfterTheRebalance() throws Exception {
    startCluster(1);
    Task sink = sink(HOLD, 0);
    beginABacklog(sink);
    TidemarkClient client = client();
    String name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    unknownToTheBroker = Set.of(partition(0));
    sink.close(List.of(partition(0)));
    pollForAWhile(sink);
    assertThat(client.findHold(0, name).get()).isPresent();

    committed.clear();
    pollForAWhile(sink);

    assertThat(client.findHold(0, name).get()).isEmpty();
  }

  @Test
  void aPartitionWhoseTaskWaitsForANodeIsCoveredByTheOtherTasks() throws Exception {
    startCluster(1);
    subscribed = Set.of(partition(0), partition(1));
    Task healthy = sink(HOLD, 0);
    put(healthy);
    long start = now();
    for (int i = 0; i < 3; i++) {
      pollForAWhile(healthy);
    }

    Task late = sink(HOLD, 1);
    put(late, stamped(1, start));

    assertThat(deadLettersOnceCommitted(late)).isEmpty();
    TidemarkClient client = client();
    String shared = new MovingHold(client, "kafka/test").sharedName();
    while (find(client, 0, shared).orElse(0) < start + 5 * SECOND) {
      Thread.sleep(100);
      put(healthy);
      put(late);
    }
  }

  /** The second process knows of a new topic, and has not been given its partition yet. */
  @Test
  void aProcessOfTheSameNameWithOtherTopicsLeavesANewTopicCovered() throws Exception {
    assertThat(frontierPastANewTopicMicros(false)).isNotPositive();
  }

  @Test
  void aProcessThatHasStoppedInOrderLeavesANewTopicCovered() throws Exception {
    assertThat(frontierPastANewTopicMicros(true)).isNotPositive();
  }

  @Test
  void aTaskLearnsWhatAStoppedOneHasLeftThoughItsOwnNodeLacksThat() throws Exception {
    startCluster(3);
    TidemarkClient client = client();
    var hold = new MovingHold(client, "kafka/test");
    leaveOn(client, (hold.node() + 1) % 3, new LeftTopics.Note("kafka/1-topics", "new"));
    kafka.existing = Set.of(new TopicPartition("new", 0));

    Throwable thrown;
    do {
      Thread.sleep(100);
      hold.moveTo(0, MovingHold.monotonicMicros());
      thrown = catchThrowable(() -> hold.requireFor(Set.of(), kafka).join());
    } while (thrown == null);

    assertThat(thrown).hasMessageContaining("No task has a hold for [new-0]");
  }

  @Test
  void aNodeThatMissedATasksStopIsRidOfItsHoldByAnother() throws Exception {
    startCluster(3);
    TidemarkClient client = client();
    var note = new LeftTopics.Note("kafka/1-topics", "new");
    while (!(client.holdAsFarAs(1, note.hold(), 0).get() instanceof Held.At)) {
      Thread.sleep(100);
    }
    leaveOn(client, 2, note);

    Task sink = sink(holdNear(0), 0);

    while (find(client, 1, note.hold()).isPresent()) {
      Thread.sleep(100);
      put(sink);
    }
  }

  private static void leaveOn(TidemarkClient client, int node, LeftTopics.Note note)
      throws Exception {
    String shared = new MovingHold(client, "kafka/test").sharedName();
    while (LeftTopics.read(shared + "~", client.listHolds(node, shared + "~").get()).isEmpty()) {
      new LeftTopics(client, shared).leave(new int[] {node}, note);
      Thread.sleep(100);
    }
  }

  @Test
  void aPatternThatWasGivenUpDelaysNothingWhileNoNewTopicMatchesIt() throws Exception {
    startCluster(1);
    kafka.existing = Set.of(partition(0), new TopicPartition("unrelated", 0));
    var ofAPattern = Map.of("tidemark.hold.ms", "500", "topics", "", "topics.regex", "ev.*");
    var old = new IntakeTask(Records.options(settings(ofAPattern)), kafka, 0, scratch());
    stopOnceReady(old);
    long stopped = now();
    Task sink = sink(HOLD, 0);

    TidemarkClient client = client();
    String shared = new MovingHold(client, "kafka/test").sharedName();
    while (((Held.At) client.holdAsFarAs(0, "probe", 0).get()).from() <= stopped) {
      client.liftHold(0, "probe").get();
      Thread.sleep(100);
      put(sink);
    }
    assertThat(LeftTopics.read(shared + "~", client.listHolds(0, shared + "~").get()))
        .as("it has not lapsed")
        .hasSize(1);
  }

  private static void stopOnceReady(IntakeTask task) throws InterruptedException {
    for (task.start(); !task.isReady(); task.work()) {
      Thread.sleep(100);
    }
    task.close();
  }

  private long frontierPastANewTopicMicros(boolean secondStops) throws Exception {
    startCluster(1);
    Task first = sink(HOLD, 0);
    var ofTheNewTopic =
        new FakeOffsets() {
          @Override
          public Set<TopicPartition> subscribed() {
            return Set.of(partition(1));
          }
        };
    var otherTopics =
        Records.options(settings(Map.of("tidemark.hold.ms", "500", "topics", "events,new")));
    var second = new IntakeTask(otherTopics, ofTheNewTopic, 0, scratch());
    if (secondStops) {
      stopOnceReady(second);
    } else {
      second.start();
      stops.add(second::close);
    }
    long written = now();
    kafka.existing = Set.of(partition(0), new TopicPartition("new", 0));

    TidemarkClient client = client();
    String name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    // The first either moves on, or has found the new topic for longer than it takes to begin to.
    while (client.findHold(0, name).get().orElse(0) < written + 3 * SECOND
        && kafka.searches.get() < 100) {
      Thread.sleep(100);
      if (!secondStops) {
        second.work();
      }
      put(first);
      // The frontier follows whichever has moved the hold last.
      Thread.sleep(100);
    }
    return ((Held.At) client.holdAsFarAs(0, "probe", 0).get()).from() - written;
  }

  @Test
  void aListHasAHoldOnlyWhileATopicHasNoneAndItsTaskRuns() throws Exception {
    startCluster(1);
    subscribed = Set.of(partition(0));
    Task sink = sink(HOLD, 0);
    awaitHoldOfTopics(sink, false);

    subscribed = Set.of();
    awaitHoldOfTopics(sink, true);
    subscribed = Set.of(partition(0));
    awaitHoldOfTopics(sink, false);

    var ofAPattern = Map.of("tidemark.hold.ms", "500", "topics", "", "topics.regex", "ev.*");
    var other = new IntakeTask(Records.options(settings(ofAPattern)), kafka, 0, scratch());
    other.start();
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      other.work();
    }
    awaitHoldOfTopics(sink, true);
    other.close();
    awaitHoldOfTopics(sink, false);
  }

  /** A node that does not answer yet is taken to have a hold at the beginning of time. */
  private static OptionalLong find(TidemarkClient client, int node, String name) {
    return client
        .findHold(node, name)
        .orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(noAnswer -> OptionalLong.of(0))
        .join();
  }
}
