package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.client.Held;
import io.tidemark.client.TidemarkClient;
import io.tidemark.connect.RefusalNotes.Note;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Stamp;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tasks on a real cluster with tokens. The test plays the worker, and so chooses each poll. */
@Tag("slow")
@Timeout(180)
class TasksTest {
  private static final Map<String, String> HOLD = Map.of("tidemark.hold.ms", "500");

  @TempDir Path dir;
  private LocalCluster cluster;
  private final List<Runnable> stops = new ArrayList<>();
  private final List<String> deadLetters = new ArrayList<>();
  private final Map<TopicPartition, OffsetAndMetadata> delivered = new HashMap<>();
  private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
  private long offset;
  private long position;

  /** The partitions that have a record waiting. The task has read all others to their ends. */
  private final Set<TopicPartition> unread = new HashSet<>();

  /** Whether the task that is being called has been thrown out of its consumer group. */
  private boolean isThrownOut;

  private boolean hasUnassignedPartition;

  /** The consumer has them, whether or not the worker has told the task. */
  private Set<TopicPartition> owned = Set.of();

  /** Where the task has asked the worker to seek to. */
  private final Map<Object, Object> seeks = new HashMap<>();

  private CompletableFuture<Void> letterWritten = CompletableFuture.completedFuture(null);

  private TopicId topicOfFirstPartition = new TopicId("kafka", "first");

  /** Runs once, when Kafka has taken a commit and before its answer comes. */
  private Runnable afterNextCommit = () -> {};

  private final KafkaOffsets offsets =
      new KafkaOffsets() {
        @Override
        public String clusterId() {
          return "kafka";
        }

        @Override
        public CompletableFuture<Map<TopicPartition, End>> ends(Set<TopicPartition> partitions) {
          if (hasUnassignedPartition) {
            return CompletableFuture.failedFuture(new IllegalStateException("No task reads it."));
          }
          Map<TopicPartition, End> ends = new HashMap<>();
          partitions.forEach(each -> ends.put(each, new End(unread.contains(each) ? 1 : 0, 0)));
          return CompletableFuture.completedFuture(ends);
        }

        @Override
        public CompletableFuture<Map<TopicPartition, Integer>> latestLeaderEpochs(
            Set<TopicPartition> partitions) {
          Map<TopicPartition, Integer> epochs = new HashMap<>();
          partitions.forEach(each -> epochs.put(each, 0));
          return CompletableFuture.completedFuture(epochs);
        }

        @Override
        public long endOffset(TopicPartition partition) {
          return offset;
        }

        @Override
        public long position(TopicPartition partition) {
          return position;
        }

        @Override
        public Set<TopicPartition> owned(Set<TopicPartition> polled) {
          return owned;
        }

        @Override
        public TopicId topicId(TopicPartition partition) {
          return partition.partition() == 0 ? topicOfFirstPartition : null;
        }

        @Override
        public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
          return Map.copyOf(committed);
        }

        @Override
        public void commit(Map<TopicPartition, OffsetAndMetadata> next) {
          if (isThrownOut) {
            throw new CommitFailedException();
          }
          committed.putAll(next);
          Runnable once = afterNextCommit;
          afterNextCommit = () -> {};
          once.run();
        }
      };

  @AfterEach
  void stop() {
    stops.forEach(Runnable::run);
    cluster.close();
  }

  @Test
  void aPartitionThatWaitsForItsTurnInABacklogKeepsItsHold() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, HOLD, 0, 1);
    put(sink, plain(0, now()), plain(1, now()));
    long start = now();
    unread.add(partition(1));
    Thread.sleep(2_000);

    for (long time = start; time < start + 4 * SECOND; time += 100 * MILLI) {
      put(sink, stamped(0, time));
      Thread.sleep(100);
    }
    put(sink, stamped(1, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void recordsFromAFastClockDoNotMoveTheHoldPastABacklog() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    long start = now();
    Thread.sleep(2_000);

    for (SinkRecord fast :
        List.of(plain(0, now() + 20 * SECOND), stamped(0, now() + 3_600 * SECOND))) {
      put(sink, stamped(0, start), fast);
      Thread.sleep(1_000);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("in-the-future");
  }

  @Test
  void aFastClockAmongRefusedRecordsDoesNotMoveTheHold() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    long start = now();
    long tooOld = start - 60 * SECOND;
    Thread.sleep(2_000);

    for (int poll = 0; poll < 2; poll++) {
      put(sink, stamped(0, tooOld), plain(0, now()), stamped(0, tooOld));
      Thread.sleep(1_000);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(4)
        .allMatch(letter -> letter.startsWith("frontier-passed"));
  }

  @Test
  void aPartitionWhoseRecordsComeTooLateIsNotSilent() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    long start = now();
    long tooOld = start - 60 * SECOND;

    for (int poll = 0; poll < 30; poll++) {
      put(sink, record(0, now(), Map.of("kind", "signal", "earliest", tooOld, "latest", tooOld)));
      Thread.sleep(100);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(30)
        .allMatch(letter -> letter.startsWith("frontier-passed"));
  }

  @Test
  void aPartitionTakesItsHoldToATaskThatWouldHaveChosenAnotherNode() throws Exception {
    startCluster(3);
    EventsTask first = sink(0, holdNear(0), 0);
    EventsTask second = sink(1, holdNear(1), 1);
    put(first, plain(0, now()));
    long start = now();
    first.close(List.of(partition(0)));
    first.open(List.of(partition(2)));
    for (int poll = 0; poll < 20; poll++) {
      put(first, plain(2, now()));
      put(second, plain(1, now()));
      Thread.sleep(100);
    }

    second.open(List.of(partition(0)));
    put(second, stamped(0, start));

    // Only the first task's worker has delivered that one.
    delivered.remove(partition(2));
    assertThat(deadLettersOnceCommitted(second)).isEmpty();
  }

  @Test
  void aTaskWithoutPartitionsLetsFinalsComeAndStillCoversItsFirst() throws Exception {
    startCluster(1);
    EventsTask idle = sink(0, HOLD);
    pollForAWhile(idle);
    TidemarkClient client = client();
    long window = client.layout().settings().windowOf(now());
    while (client.result("m42", window, Duration.ZERO).get().stage() != Stage.FINAL) {
      Thread.sleep(100);
      put(idle);
    }

    hasUnassignedPartition = true;
    long start = now();
    pollForAWhile(idle);
    idle.open(List.of(partition(0)));
    hasUnassignedPartition = false;
    put(idle, stamped(0, start));

    assertThat(deadLettersOnceCommitted(idle)).isEmpty();
  }

  @Test
  void aConnectorThatIsGivenOtherNodesFindsItsHolds() throws Exception {
    startCluster(3);
    EventsTask before = sink(0, holdNear(0), 0);
    put(before, plain(0, now()));
    long start = now();
    Thread.sleep(2_000);

    EventsTask after = sink(0, holdNear(1), 0);
    put(after, stamped(0, start));

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  @Test
  void aBacklogOutlivesTheNodeThatItWasBeingSentTo() throws Exception {
    startCluster(spec(3).perProcess(1));
    EventsTask sink = sink(0, holdNear(0), 0);
    long start = beginABacklog(sink);

    cluster.kill(0);
    Thread.sleep(2_000);
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** The seventh node shares the first one's region, and so holds no copy of its lane. */
  @Test
  void aBacklogOutlivesANodeThatTakesHoldsButNoRecords() throws Exception {
    startCluster(7);
    EventsTask sink = sink(0, holdNear(0), 0);
    unread.add(partition(0));
    put(sink, plain(0, now()));
    TidemarkClient client = client();
    var name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    int[] near = client.layout().nodesIn(client.layout().cluster().region(0));
    int home = client.findHold(near[0], name).get().isPresent() ? near[0] : near[1];
    for (int holder : client.layout().holders(home)) {
      while (client.findHold(holder, name).get().isEmpty()) {
        Thread.sleep(100);
        put(sink);
      }
    }
    long start = now();

    cluster.faults().jumpClock(home, 3_600_000);
    Thread.sleep(3_000);
    int retries = 0;
    for (int poll = 0; poll < 10; poll++) {
      try {
        sink.put(List.of(stamped(0, start)));
      } catch (RetriableException again) {
        retries++;
      }
      Thread.sleep(300);
    }

    assertThat(retries).isLessThan(5);
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void aBacklogOutlivesANodeThatHasLostItsHoldsUnnoticed() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, holdNear(0), 0);
    long start = beginABacklog(sink);

    var hold = new MovingHold(client(), "kafka/test");
    assertThat(client().liftHold(0, hold.nameOf(partition(0))).get()).isTrue();
    assertThat(client().liftHold(0, hold.sharedName()).get()).isTrue();
    Thread.sleep(2_000);
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void whatIsStampedWhileAllNodesAreDownCounts() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, HOLD, 0);
    beginABacklog(sink);
    while (!cluster.nodes().stream()
        .allMatch(node -> Files.exists(cluster.dataFolder(node).resolve("holds/placed")))) {
      Thread.sleep(100);
    }
    // A hold that was saved when it had been set only once would lapse sooner.
    for (var node : cluster.nodes()) {
      Path holds = cluster.dataFolder(node).resolve("holds/placed");
      byte[] first = Files.readAllBytes(holds);
      while (Arrays.equals(first, Files.readAllBytes(holds))) {
        put(sink);
        Thread.sleep(100);
      }
    }

    cluster.kill(0);
    long outage = now();
    cluster.startNode(0);
    cluster.awaitReady();
    put(sink, stamped(0, outage));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** Returns a time that the holds cover on every node. They stay where they are from then on. */
  private long beginABacklog(EventsTask sink) throws Exception {
    unread.add(partition(0));
    put(sink, plain(0, now()));
    var name = new MovingHold(client(), "kafka/test").nameOf(partition(0));
    for (int node : cluster.nodes()) {
      while (client().findHold(node, name).get().isEmpty()) {
        Thread.sleep(100);
        put(sink);
      }
    }
    return now();
  }

  /** For some seconds after a task's start, nothing at all moves its hold. */
  private void pollUntilTheHoldMoves(EventsTask sink) throws Exception {
    TidemarkClient client = client();
    var name = new MovingHold(client, "kafka/test").nameOf(partition(0));
    while (client.findHold(0, name).get().isEmpty()) {
      Thread.sleep(100);
      put(sink);
    }
    long first = client.findHold(0, name).get().orElseThrow();
    while (client.findHold(0, name).get().orElseThrow() < first + SECOND) {
      Thread.sleep(100);
      put(sink);
    }
  }

  private TidemarkClient client() {
    var client = new ConnectorOptions(ConnectorOptions.SINK, settings(HOLD)).tryToConnect();
    stops.add(client::close);
    return client;
  }

  @Test
  void emptyPollsOfAConsumerThatDoesNotFetchAreNoSilence() throws Exception {
    startCluster(3);
    EventsTask sink = sink(0, HOLD, 0);
    pollUntilTheHoldMoves(sink);
    put(sink, plain(0, now()));
    put(sink);
    long start = now();
    unread.add(partition(0));

    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void anIdlePartitionsHoldFollowsTheNodesClockAndNotAFastWorkers() throws Exception {
    long behind = 60 * SECOND;
    startCluster(spec(1).clocks(List.of(new ClockSpec(-behind, MILLI, 0, behind))));
    EventsTask sink = sink(0, HOLD, 0);
    put(sink, plain(0, now() - behind));
    pollUntilTheHoldMoves(sink);
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
    long start = now() - behind;
    Thread.sleep(1_000);

    put(sink, stamped(0, start));

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void theDocumentedTokenGetsPastALateRecordAndAWeakerOneIsRefusedAtTheStart() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);

    put(sink, plain(0, now() - 600 * SECOND), plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("past-horizon");
    assertThatThrownBy(() -> sink(0, Map.of("tidemark.token", token(Permission.SEND))))
        .hasMessageContainingAll("read", "hold.token");
  }

  @Test
  void aDeadLetterFromTheFutureDoesNotCountWhenItIsDeliveredAgainInItsTime() throws Exception {
    startCluster(1);
    EventsTask crashed = sink(0, HOLD, 0);
    put(crashed, plain(0, now()));
    unread.add(partition(0));
    long soon = now() + 150 * SECOND;
    // The note covers the second too, which the node stamps and saves.
    SinkRecord[] poll = {stamped(0, soon), plain(0, soon), stamped(0, soon + MILLI)};
    put(crashed, poll);
    awaitDeadLetters(crashed, 2);
    assertThat(deadLetters).hasSize(2).allMatch(letter -> letter.startsWith("in-the-future"));
    assertThat(committed.getOrDefault(partition(0), new OffsetAndMetadata(0)).offset()).isZero();

    // A task that commits before it has had those records must keep the note.
    committed.putAll(sink(0, HOLD, 0).preCommit(Map.of(partition(0), new OffsetAndMetadata(1))));
    stepTheClockOnTo(soon + MILLI);
    deadLetters.clear();
    EventsTask next = sink(0, HOLD, 0);
    put(next, poll);
    // The letters wait until the hold has passed their stamps.
    unread.clear();

    assertThat(deadLettersOnceCommitted(next)).hasSize(2);
    Event first = EventRecords.toEvent(poll[0], client().layout().settings(), List.of());
    assertThat(isSaved(first)).isFalse();
  }

  @Test
  void deadLettersDoNotCountWhenTheyAreDeliveredAgainWithMoreFieldsIgnored() throws Exception {
    startCluster(1);
    EventsTask before = sink(0, Map.of(), 0);
    SinkRecord[] poll = {withTill(), stampedOffBy(-600 * SECOND), stampedOffBy(600 * SECOND)};
    put(before, poll);
    awaitDeadLetters(before, poll.length);

    List<String> ignored = List.of("till", "earliest", "latest");
    put(sink(0, Map.of("tidemark.ignore", String.join(",", ignored)), 0), poll);

    for (SinkRecord record : poll) {
      assertThat(isSaved(EventRecords.toEvent(record, client().layout().settings(), ignored)))
          .isFalse();
    }
  }

  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItsUnknownFieldIsNoLongerIgnored() throws Exception {
    startClusterWithAShortHorizon();
    SinkRecord record = withTill();
    put(sink(0, Map.of("tidemark.ignore", "till"), 0), record);

    EventsTask after = sink(0, Map.of(), 0);
    put(after, record, withTill());

    assertThat(deadLettersOnceCommitted(after))
        .singleElement()
        .asString()
        .startsWith("malformed: An event has no member 'till'.");
  }

  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItsStampIsNoLongerIgnored() throws Exception {
    startCluster(1);
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "earliest", "noon"));
    put(sink(0, Map.of("tidemark.ignore", "earliest"), 0), record);

    EventsTask after = sink(0, Map.of(), 0);
    put(after, record);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  /** They are malformed, too late, too early or too uncertain by the fields that are read again. */
  @Test
  void recordsThatCountAreNoDeadLettersWhateverTheyAreNowRefusedFor() throws Exception {
    startCluster(1);
    SinkRecord[] poll = {
      record(0, now(), Map.of("kind", "signal", "amount", 5)),
      record(0, now(), Map.of("kind", "signal", "device", "caf\u00e9")),
      record(0, now(), Map.of("kind", "signal", "sent", now() - 900 * SECOND)),
      record(0, now(), Map.of("kind", "signal", "earliest", now(), "latest", now() + 9 * SECOND)),
      stampedOffBy(-900 * SECOND),
      stampedOffBy(900 * SECOND)
    };
    put(sink(0, Map.of("tidemark.ignore", "amount,device,sent,earliest,latest"), 0), poll);

    EventsTask after = sink(0, Map.of(), 0);
    put(after, poll);
    assertThat(deadLettersOnceCommitted(after)).isEmpty();

    // Resetting the offsets removes what the tasks have noted.
    committed.clear();
    EventsTask afterReset = sink(0, Map.of(), 0);
    put(afterReset, poll);
    assertThat(deadLettersOnceCommitted(afterReset)).isEmpty();
  }

  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItsOnlyGoodTimeIsIgnored() throws Exception {
    startCluster(1);
    SinkRecord record = record(0, now() - 900 * SECOND, Map.of("kind", "signal", "sent", now()));
    put(sink(0, Map.of(), 0), record);

    EventsTask after = sink(0, Map.of("tidemark.ignore", "sent"), 0);
    put(after, record);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  @Test
  void aRecordIsNoDeadLetterIfACopyWithoutItsFieldArrivesAfterItsLookUp() throws Exception {
    startCluster(1);
    SinkRecord record = withTill();
    dieJustBeforeSending(sink(0, Map.of("tidemark.ignore", "till"), 0), record);
    // A further restart must not forget the earlier list.
    dieJustBeforeSending(sink(0, Map.of(), 0), record);
    EventsTask after = sink(0, Map.of(), 0);
    put(after, record);
    pollForAWhile(after);

    Event copy = EventRecords.toEvent(record, client().layout().settings(), List.of("till"));
    assertThat(client().send(copy).get()).isInstanceOf(Receipt.Saved.class);

    assertThat(deadLettersOnceCommitted(after)).isEmpty();
  }

  @Test
  void aRecordDoesNotCountAgainByALaterTimeThatWasIgnored() throws Exception {
    assertThat(countsAgainByALaterTimeAfter(() -> {})).isFalse();
  }

  @Test
  void aRecordDoesNotCountAgainByALaterTimeWhenTheOffsetsAreResetToo() throws Exception {
    assertThat(countsAgainByALaterTimeAfter(committed::clear)).isFalse();
  }

  private boolean countsAgainByALaterTimeAfter(Runnable meanwhile) throws Exception {
    startCluster(1);
    EventsTask before = sink(0, Map.of("tidemark.ignore", "sent"), 0);
    put(before, plain(0, now()));
    long ahead = now() + 900 * SECOND;
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "sent", ahead));
    put(before, record);
    skipSeconds(700);
    meanwhile.run();

    EventsTask after = sink(0, Map.of(), 0);
    SinkRecord unsent = record(0, ahead - 900 * SECOND, Map.of("kind", "signal", "sent", ahead));
    put(after, record, unsent);

    var settings = client().layout().settings();
    assertThat(isSaved(EventRecords.toEvent(record, settings, List.of("sent")))).isTrue();
    assertThat(isSaved(EventRecords.toEvent(unsent, settings, List.of()))).isTrue();
    assertThat(deadLettersOnceCommitted(after)).isEmpty();
    return isSaved(EventRecords.toEvent(record, settings, List.of()));
  }

  @Test
  void aRecordDoesNotCountAgainByALaterTimeOnceTheEarlierIsNoLongerKept() throws Exception {
    cluster =
        LocalCluster.start(spec(1).settings(Map.of("horizon", "5m", "keep", "5s"))).awaitReady();
    var settings = client().layout().settings();
    SinkRecord record = record(0, now(), Map.of("kind", "signal", "sent", now() + 1_500 * SECOND));
    EventsTask before = sink(0, Map.of("tidemark.ignore", "sent"), 0);
    put(before, record);
    assertThat(deadLettersOnceCommitted(before)).isEmpty();
    skipSeconds(1_300);
    Event first = EventRecords.toEvent(record, settings, List.of("sent"));
    while (!(answerFor(first) instanceof Answer.Removed)) {
      Thread.sleep(500);
    }

    put(sink(0, Map.of(), 0), record);

    Answer second = answerFor(EventRecords.toEvent(record, settings, List.of()));
    KnownBug.expectFailure(
        "sink-counts-twice-by-another-time",
        () -> assertThat(second).isInstanceOf(Answer.NotFound.class));
  }

  /** Another's hold lets the record's own stamp count, and its Kafka timestamp is fast. */
  @Test
  void aRecordDoesNotCountAgainByACopyWithAnotherTimeThatWasHeldUp() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long time = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
    stepTheClockOnTo(time + 150 * SECOND);
    SinkRecord record =
        record(0, time + 440 * SECOND, Map.of("kind", "signal", "earliest", time, "latest", time));
    dieJustBeforeSending(sink(0, Map.of("tidemark.ignore", "earliest,latest"), 0), record);
    put(sink(0, Map.of(), 0), record);

    var settings = client.layout().settings();
    Event heldUp = EventRecords.toEvent(record, settings, List.of("earliest", "latest"));
    skipSeconds(460);
    assertThat(client.send(0, heldUp).get()).isInstanceOf(Receipt.Saved.class);

    // A look-up of a repeat gives the copy that counts in its place.
    List<Stamp> counted =
        Stream.of(heldUp, EventRecords.toEvent(record, settings, List.of()))
            .map(this::answerFor)
            .filter(Answer.Found.class::isInstance)
            .map(answer -> ((Answer.Found) answer).event().savedStamp())
            .distinct()
            .toList();
    assertThat(counted).isNotEmpty();
    KnownBug.expectFailure(
        "sink-counts-twice-by-another-time", () -> assertThat(counted).hasSize(1));
  }

  /** Moves the only node's clock on, and returns once the node stamps events by it. */
  private void skipSeconds(long seconds) throws Exception {
    TidemarkClient client = client();
    long timeMicros = readLatest(client) + seconds * SECOND;
    Event probe = Event.signal("probe" + timeMicros, "other").withSent(timeMicros);
    cluster.faults().jumpClock(0, seconds * 1_000);
    do {
      Thread.sleep(100);
      call("POST", "/v1/clock/accept");
    } while (!(client.send(0, probe).get() instanceof Receipt.Saved));
  }

  /** To Kafka and the nodes, that is the same as a task whose copy is held up on its way. */
  private void dieJustBeforeSending(EventsTask sink, SinkRecord record) {
    afterNextCommit =
        () -> {
          throw new IllegalStateException("Killed.");
        };
    assertThatThrownBy(() -> put(sink, record)).hasMessage("Killed.");
  }

  private void pollForAWhile(EventsTask sink) throws InterruptedException {
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
  }

  @Test
  void aRecordThatStoppedTheTaskCountsOnceItsFieldIsIgnored() throws Exception {
    startCluster(1);
    String topic = "errors.deadletterqueue.topic.name";
    EventsTask stopped = sink(0, Map.of(topic, ""), 0);
    SinkRecord record = withTill();
    put(stopped, record);
    assertThatThrownBy(() -> deadLettersOnceCommitted(stopped)).hasMessageContaining(topic);

    put(sink(0, Map.of(topic, "", "tidemark.ignore", "till"), 0), record);

    assertThat(isSaved(EventRecords.toEvent(record, client().layout().settings(), List.of("till"))))
        .isTrue();
  }

  /** The worker drops the records, but after the next poll it takes them for delivered. */
  @Test
  void noOffsetIsCommittedPastRecordsThatWereBeingRetriedAtARebalance() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    SinkRecord refused = stampedOffBy(3_600 * SECOND);
    put(sink, refused);
    SinkRecord retried = plain(0, now() + 3_600 * SECOND);
    isThrownOut = true;
    putUntilKafkaRefuses(sink, retried);
    isThrownOut = false;

    sink.close(List.of(partition(0), partition(1)));
    sink.open(List.of(partition(0), partition(1)));
    put(sink);
    put(sink, plain(1, now()));
    delivered.put(partition(0), new OffsetAndMetadata(2));

    Map<TopicPartition, OffsetAndMetadata> next = sink.preCommit(new HashMap<>(delivered));
    assertThat(next.get(partition(0)).offset()).isZero();
    assertThat(Note.of(next.get(partition(0))).covers(refused)).isTrue();
    assertThat(next.get(partition(1)).offset()).isEqualTo(3);

    put(sink, refused, retried);
    assertThat(deadLettersOnceCommitted(sink)).hasSizeGreaterThanOrEqualTo(2);
  }

  /** Going back would have dead letters delivered again whose notes are gone. */
  @Test
  void theOffsetOfARetryDoesNotUndoWhatAnotherTaskHasCommittedMeanwhile() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    isThrownOut = true;
    putUntilKafkaRefuses(sink, plain(0, now()));
    isThrownOut = false;
    sink.close(List.of(partition(0)));

    position = offset = 5;
    committed.put(partition(0), new OffsetAndMetadata(5));
    sink.open(List.of(partition(0)));
    put(sink);

    assertThat(sink.preCommit(Map.of(partition(0), new OffsetAndMetadata(1)))).isEmpty();
    put(sink, plain(0, now()));
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  @Test
  void theCommitThatFencesATaskKeepsTheNote() throws Exception {
    startCluster(1);
    put(sink(0, Map.of(), 0), withTill());
    OffsetAndMetadata noted = committed.get(partition(0));
    assertThat(Note.of(noted)).isNotEqualTo(Note.NONE);
    List<OffsetAndMetadata> fences = new ArrayList<>();
    afterNextCommit = () -> fences.add(committed.get(partition(0)));

    put(sink(0, Map.of("tidemark.ignore", "till"), 0), plain(0, now()));

    assertThat(fences).map(Note::of).containsExactly(Note.of(noted));
    assertThat(fences).map(OffsetAndMetadata::offset).containsExactly(noted.offset());
  }

  private SinkRecord stampedOffBy(long micros) {
    long time = now() + micros;
    return record(0, now(), Map.of("kind", "signal", "earliest", time, "latest", time));
  }

  private SinkRecord withTill() {
    return record(0, now(), Map.of("kind", "signal", "till", 7));
  }

  private Answer answerFor(Event event) {
    Answer answer;
    do {
      answer = lookUp(event);
    } while (answer instanceof Answer.Unavailable);
    return answer;
  }

  private boolean isSaved(Event event) {
    Answer answer = answerFor(event);
    assertThat(answer).isInstanceOfAny(Answer.Found.class, Answer.NotFound.class);
    return answer instanceof Answer.Found;
  }

  @Test
  void aNoteOfARefusalDoesNotOutliveItsTopic() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    long ahead = now() + 240 * SECOND;
    put(sink, stamped(0, ahead));
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);

    // Kafka deletes a topic's committed offsets with it, and there need be no rebalance.
    committed.clear();
    offset = 0;
    SinkRecord first = plain(0, ahead);
    put(sink, first);

    Event event = EventRecords.toEvent(first, client().layout().settings(), List.of());
    Answer answer;
    do {
      answer = lookUp(event);
    } while (answer instanceof Answer.Unavailable);
    assertThat(answer).isInstanceOf(Answer.Found.class);
  }

  @Test
  void noOffsetIsCommittedPastTheStartOfANewTopicUntilItIsReadFromThere() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    offset = 300;
    put(sink, plain(0, now()));

    // The consumer has read on at its old position.
    topicOfFirstPartition = new TopicId("kafka", "second");
    position = 302;
    put(sink, plain(0, now()), plain(1, now()));

    Map<TopicPartition, OffsetAndMetadata> next = sink.preCommit(new HashMap<>(delivered));
    assertThat(next.get(partition(0)).offset()).isZero();
    assertThat(TopicId.of(next.get(partition(0)))).isEqualTo(topicOfFirstPartition);
    assertThat(next.get(partition(1)).offset()).isEqualTo(303);

    offset = 0;
    put(sink, plain(0, now()));
    assertThat(committed.get(partition(0)).offset()).isZero();
    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** A worker that is paused as it gives up a partition still commits that one when it stops. */
  @Test
  void noOffsetIsCommittedForAPartitionThatTheTaskHasGivenUp() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0, 1);
    put(sink, plain(0, now()), plain(1, now()));
    OffsetAndMetadata before = committed.get(partition(1));
    sink.close(List.of(partition(1)));
    // The worker has dropped records that it was retrying, and gives them as delivered.
    delivered.put(partition(1), new OffsetAndMetadata(22));

    // It would fill in any offset that is left out.
    assertThat(sink.preCommit(new HashMap<>(delivered))).isEmpty();
    assertThat(committed.get(partition(1))).isEqualTo(before);
    assertThat(committed.get(partition(0)).offset()).isEqualTo(1);
  }

  /** An assignment makes the worker poll again if it has no record left to retry. */
  @Test
  void recordsThatArePolledAfterASeekAndBeforeAPutReturnsAreNotSkipped() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    offset = 300;
    put(sink, plain(0, now()));
    topicOfFirstPartition = new TopicId("kafka", "second");
    position = 301;
    assertThatThrownBy(() -> sink.put(List.of())).isInstanceOf(RetriableException.class);
    assertThat(seeks.remove(partition(0))).isEqualTo(0L);

    offset = 0;
    position = 1;
    SinkRecord first = plain(0, now());
    put(sink, first);
    if (seeks.remove(partition(0), 0L)) {
      put(sink, first);
    }

    assertThat(seeks).isEmpty();
    assertThat(sink.preCommit(delivered).get(partition(0)).offset()).isEqualTo(1);
    Event event = EventRecords.toEvent(first, client().layout().settings(), List.of());
    while (!isSaved(event)) {
      Thread.sleep(100);
    }
  }

  @Test
  void aNoteThatIsWrittenOntoANewTopicCoversNoneOfItsRecords() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    long ahead = now() + 240 * SECOND;
    // These were fetched before the topic was made again.
    put(sink, plain(0, now()), stamped(0, ahead), stamped(0, ahead + 3_600 * SECOND));
    awaitDeadLetters(sink, 2);
    assertThat(Note.of(committed.get(partition(0)))).isNotEqualTo(Note.NONE);

    offset = 0;
    SinkRecord[] poll = {plain(0, ahead), plain(0, ahead + MILLI), plain(0, ahead + SECOND)};
    put(sink, poll);

    for (SinkRecord record : poll) {
      Event event = EventRecords.toEvent(record, client().layout().settings(), List.of());
      Answer answer;
      do {
        answer = lookUp(event);
      } while (answer instanceof Answer.Unavailable);
      assertThat(answer).isInstanceOf(Answer.Found.class);
    }
  }

  @Test
  void aDeadLetterFromTheFutureDoesNotCountWhenATaskThatLostItsPartitionWakes() throws Exception {
    startCluster(1);
    EventsTask paused = sink(0, HOLD, 0);
    beginABacklog(paused);
    EventsTask next = sink(1, HOLD, 0);
    put(next, plain(0, now()));
    long soon = now() + 150 * SECOND;
    SinkRecord record = stamped(0, soon);
    put(next, record);
    awaitDeadLetters(next, 1);
    assertThat(deadLetters).singleElement().asString().startsWith("in-the-future");

    stepTheClockOnTo(soon);
    isThrownOut = true;
    // The worker may try again before it learns of it.
    for (int attempt = 0; attempt < 3; attempt++) {
      putUntilKafkaRefuses(paused, record);
    }

    assertThat(isSaved(EventRecords.toEvent(record, client().layout().settings(), List.of())))
        .isFalse();
  }

  private void putUntilKafkaRefuses(EventsTask sink, SinkRecord record) {
    Throwable thrown;
    do {
      thrown = catchThrowable(() -> sink.put(List.of(record)));
      assertThat(thrown).isInstanceOf(RetriableException.class);
    } while (!(thrown.getCause() instanceof CommitFailedException));
  }

  /** Returns once the node saves what is stamped with that time, which is up to 150 s ahead. */
  private void stepTheClockOnTo(long timeMicros) {
    TidemarkClient client = client();
    Event probe = Event.signal("probe", "other").withStamp(new Stamp(timeMicros, timeMicros));
    cluster.faults().jumpClock(0, 150_000);
    while (!(client.send(0, probe.withSent(timeMicros)).join() instanceof Receipt.Saved)) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  /** It may be thrown out during that pause, so it must not use a reading from after it. */
  @Test
  void aTaskThatStandsStillJustAfterACommitSendsNothingThatWasThenInTheFuture() throws Exception {
    startCluster(1);
    EventsTask paused = sink(0, HOLD, 0);
    beginABacklog(paused);
    long soon = now() + 150 * SECOND;
    SinkRecord record = stamped(0, soon);
    afterNextCommit =
        () -> {
          stepTheClockOnTo(soon);
          isThrownOut = true;
        };

    while (!isThrownOut) {
      assertThatThrownBy(() -> paused.put(List.of(record))).isInstanceOf(RetriableException.class);
    }

    assertThat(deadLetters).isEmpty();
    assertThat(isSaved(EventRecords.toEvent(record, client().layout().settings(), List.of())))
        .isFalse();
  }

  /**
   * The hold would otherwise stand for the whole horizon, which is longer than this test may take.
   */
  @Test
  void aTaskThatKeepsTooManyLateRecordsDoesNotWaitForItsOwnHold() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, HOLD, 0);
    long sent = beginABacklog(sink) - client().layout().settings().horizonMicros();
    // They are past the horizon, but can't be ruled out while the frontier stands.
    Thread.sleep(1_000);

    for (int count = 0; count <= LateRecords.ALWAYS_KEPT; count += 2_000) {
      put(sink, Stream.generate(() -> plain(0, sent)).limit(2_000).toArray(SinkRecord[]::new));
    }

    assertThat(deadLetters).isNotEmpty().allMatch(letter -> letter.startsWith("past-horizon"));
  }

  /** Another's hold stands for longer than this test may take, and the task has no room. */
  @Test
  void aTaskCatchesUpAfterAnOutageHoweverSmallItsHeap() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long horizon = client.layout().settings().horizonMicros();
    long sent = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from() - horizon;
    var beforeTheOutage = SendLimit.first(List.of(), sent - 2 * horizon, 0);
    committed.put(partition(0), beforeTheOutage.addedTo(new OffsetAndMetadata(0)));
    EventsTask sink = sink(0, Map.of(), 0);
    Thread.sleep(1_000);

    int backlog = LateRecords.ALWAYS_KEPT + 4_000;
    for (int count = 0; count < backlog; count += 2_000) {
      put(sink, Stream.generate(() -> plain(0, sent)).limit(2_000).toArray(SinkRecord[]::new));
    }
    put(sink, plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(backlog)
        .allMatch(letter -> letter.startsWith("past-horizon"));
  }

  /** Its copy may be on its way to a node whose clock is slower. */
  @Test
  void aRecordPastTheHorizonWaitsForTheFrontierIfAnEarlierTaskMayHaveSentIt() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long horizon = client.layout().settings().horizonMicros();
    SinkRecord record =
        plain(0, ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from() - horizon);
    dieJustBeforeSending(sink(0, Map.of(), 0), record);
    Thread.sleep(1_000);
    EventsTask sink = sink(0, Map.of(), 0);

    put(sink, record);
    pollForAWhile(sink);
    assertThat(deadLetters).isEmpty();

    assertThat(client.liftHold(0, "other").get()).isTrue();
    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
  }

  private Answer lookUp(Event event) {
    TidemarkClient client = client();
    int partition = client.layout().partitionOf(event.key());
    var query = new Query.FindEvent(partition, event.key(), event.kind(), event.id(), event.sent());
    return client.ask(query, Duration.ZERO).join();
  }

  /** Another's hold keeps a node open for the copy that an earlier attempt has left on its way. */
  @Test
  void aLateRecordIsNoDeadLetterIfAnEarlierCopyArrivesAfterItsLookUp() throws Exception {
    startCluster(3);
    TidemarkClient earlier = client();
    SinkRecord record = stamped(0, ((Held.At) earlier.holdAsFarAs(1, "other", 0).get()).from());
    EventsTask sink = sink(0, Map.of("tidemark.nodes", cluster.address(0)), 0);
    Thread.sleep(2_000);
    put(sink, record);
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }

    Event copy = EventRecords.toEvent(record, earlier.layout().settings(), List.of());
    assertThat(earlier.send(1, copy).get()).isInstanceOf(Receipt.Saved.class);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** Any copy that is sent may be held up, and reach a node when it is no longer in the future. */
  @Test
  void aDeadLetterFromTheFutureHasNeverBeenSent() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    long far = now() + 3_600 * SECOND;

    put(sink, stamped(0, far), plain(0, far), plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .hasSize(2)
        .allMatch(letter -> letter.startsWith("in-the-future"));
    assertThat(call("GET", "/metrics").lines().filter(line -> line.contains("in-the-future")))
        .singleElement()
        .asString()
        .endsWith(" 0.0");
  }

  @Test
  void aRecordThatIsJustAheadIsADeadLetterOnlyOnceTheFrontierHasPassedIt() throws Exception {
    cluster = LocalCluster.start(spec(1).settings(Map.of("max_uncertainty", "10s"))).awaitReady();
    EventsTask sink = sink(0, Map.of(), 0);
    put(sink, plain(0, now()));
    long soon = now() + 8 * SECOND;

    put(sink, stamped(0, soon));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("in-the-future");
    assertThat(now()).isGreaterThan(soon);
  }

  /** The node has given no task the time before, as if it had been restarted. */
  @Test
  void aRecordThatCountsIsNoDeadLetterWhenItIsDeliveredAgainAfterTheClockSteppedBack()
      throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long time = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
    SinkRecord record = stamped(0, time);
    Event event = EventRecords.toEvent(record, client.layout().settings(), List.of());
    assertThat(client.send(0, event).get()).isInstanceOf(Receipt.Saved.class);
    stepTheClockBackFrom(client, time);
    EventsTask sink = sink(0, Map.of(), 0);

    put(sink, record);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** As above, but the earlier attempt's copy is held up until the clock is right again. */
  @Test
  void aDeadLetterDoesNotCountWhenACopyFromBeforeTheClockSteppedBackFollowsIt() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long time = ((Held.At) client.holdAsFarAs(0, "other", 0).get()).from();
    SinkRecord record = stamped(0, time);
    Event copy = EventRecords.toEvent(record, client.layout().settings(), List.of());
    dieJustBeforeSending(sink(0, Map.of(), 0), record);
    // The node forgets the time that it gave that task, but not the hold.
    Path holds = cluster.dataFolder(0).resolve("holds/placed");
    while (!Files.exists(holds)) {
      Thread.sleep(100);
    }
    cluster.kill(0);
    cluster.startNode(0);
    cluster.awaitReady();
    client = client();
    assertThat(client.holdAsFarAs(0, "other", 0).get()).isEqualTo(new Held.At(time));
    stepTheClockBackFrom(client, time);
    EventsTask sink = sink(0, Map.of(), 0);
    put(sink, record);
    pollForAWhile(sink);

    cluster.faults().jumpClock(0, 200_000);
    while (!(client.send(0, copy).get() instanceof Receipt.Saved)) {
      Thread.sleep(100);
    }

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
  }

  /** A copy that was sent by the earlier reading may still be on its way. */
  @Test
  void aNodeGivesNoEarlierTimeAfterItsClockSteppedBack() throws Exception {
    startCluster(1);
    TidemarkClient client = client();
    long before = readLatest(client);

    stepTheClockBackFrom(client, before);

    assertThat(readLatest(client)).isGreaterThanOrEqualTo(before);
  }

  private void stepTheClockBackFrom(TidemarkClient client, long timeMicros) throws Exception {
    cluster.faults().jumpClock(0, -200_000);
    while (client.readClock(0).get().orElse(timeMicros) > timeMicros - 100 * SECOND) {
      Thread.sleep(100);
    }
  }

  private static long readLatest(TidemarkClient client) throws Exception {
    OptionalLong latest;
    while ((latest = client.readLatest(0).get()).isEmpty()) {
      Thread.sleep(100);
    }
    return latest.getAsLong();
  }

  private String call(String method, String path) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.address(0) + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + cluster.token())
            .build();
    var http = HttpClient.newBuilder().sslContext(cluster.sslContext()).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  @Test
  void aRefusalThatWouldOnlyBeLoggedStopsTheTask() {
    startCluster(1);
    EventsTask sink = sink(0, Map.of("errors.deadletterqueue.topic.name", ""), 0);

    assertThatThrownBy(
            () -> {
              put(sink, stamped(0, now() + 3_600 * SECOND));
              deadLettersOnceCommitted(sink);
            })
        .hasMessageContaining("errors.deadletterqueue.topic.name");
  }

  @Test
  void aDeadLetterThatKafkaDoesNotTakeStopsTheTaskAtItsRecord() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);
    letterWritten = new CompletableFuture<>();
    put(sink, plain(0, now()), record(0, now(), Map.of("kind", "neither")), plain(0, now()));
    awaitDeadLetters(sink, 1);
    assertThat(sink.preCommit(delivered).get(partition(0)).offset()).isEqualTo(1);

    letterWritten.completeExceptionally(new IllegalStateException("too large"));

    assertThatThrownBy(() -> put(sink)).hasMessageContaining("offset 1 of events-0");
    assertThat(sink.preCommit(delivered).get(partition(0)).offset()).isEqualTo(1);
  }

  @Test
  void aPartitionThatTheWorkerNeverOpenedIsReadAgainWithItsNotes() throws Exception {
    startCluster(1);
    offset = 5;
    SinkRecord refused = plain(0, now());
    committed.put(partition(0), Note.of(List.of(refused)).at(5, 1));
    EventsTask sink = sink(0, Map.of());
    owned = Set.of(partition(0));
    position = 6;

    put(sink, refused);

    assertThat(seeks).containsExactly(Map.entry(partition(0), 5L));
    OffsetAndMetadata next = sink.preCommit(delivered).get(partition(0));
    assertThat(next.offset()).isEqualTo(5);
    assertThat(Note.of(next).covers(refused)).isTrue();
    // Nor was it sent: it would be found now, and its offset would be free.
    put(sink, refused);
    for (int round = 0; round < 10; round++) {
      Thread.sleep(50);
      put(sink);
      assertThat(sink.preCommit(delivered).get(partition(0)).offset()).isEqualTo(5);
    }
  }

  @Test
  void anIdlePartitionThatTheWorkerNeverOpenedIsOpenedOnceItHasAPosition() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of());
    owned = Set.of(partition(0));
    position = -1;
    assertThatThrownBy(() -> sink.put(List.of())).isInstanceOf(RetriableException.class);
    assertThat(seeks).isEmpty();

    position = 0;
    assertThatThrownBy(() -> sink.put(List.of())).isInstanceOf(RetriableException.class);
    put(sink, plain(0, now()));

    assertThat(seeks).containsExactly(Map.entry(partition(0), 0L));
    assertThat(mayCommit(sink, delivered)).isTrue();
  }

  @Test
  void wrongSettingsFailATaskForGood() throws Exception {
    startCluster(1);
    Path stranger = new Credentials(dir.resolve("other")).create(null, List.of()).authority();
    for (var wrong :
        List.of(
            Map.of("tidemark.token", "guess"),
            Map.of("tidemark.region", "atlantis"),
            Map.of("tidemark.nodes", "http://127.0.0.1:1"),
            Map.of("tidemark.authority", stranger.toString()))) {
      assertThatThrownBy(() -> sink(0, wrong))
          .as("%s", wrong)
          .isInstanceOf(ConnectException.class)
          .isNotInstanceOf(RetriableException.class);
    }
  }

  @Test
  void tasksThatStartBeforeTheClusterWaitForIt() throws Exception {
    startCluster(1);
    cluster.kill(0);

    EventsTask sink = sink(0, Map.of(), 0);
    FinalsTask source = source();
    sink.put(List.of());
    assertThatThrownBy(() -> sink.put(List.of(plain(0, now()))))
        .isInstanceOf(RetriableException.class);
    assertThat(source.poll()).isNull();
    cluster.startNode(0);
    put(sink, plain(0, now()));

    List<SourceRecord> finals;
    do {
      finals = source.poll();
    } while (finals == null);
    assertThat(finals.get(0).key()).isEqualTo("m42");
  }

  /** In one process, so that no stall lets another node take the lane that has the hold. */
  private LocalSpec spec(int nodes) {
    return new LocalSpec(dir.resolve("cluster")).nodes(nodes).perProcess(nodes).secure(true);
  }

  private void startCluster(int nodes) {
    startCluster(spec(nodes));
  }

  /** For a dead letter that must wait until the frontier is a horizon past its record. */
  private void startClusterWithAShortHorizon() {
    cluster = LocalCluster.start(spec(1).settings(Map.of("horizon", "60s"))).awaitReady();
  }

  private void startCluster(LocalSpec spec) {
    cluster = LocalCluster.start(spec.settings(Map.of("horizon", "5m"))).awaitReady();
  }

  /** Each node is in a region of its own, and a task starts in that of its first address. */
  private Map<String, String> holdNear(int node) {
    return Map.of("tidemark.hold.ms", "500", "tidemark.nodes", cluster.address(node));
  }

  private Map<String, String> settings(Map<String, String> more) {
    Map<String, String> values = new HashMap<>();
    values.put("name", "test");
    values.put("tidemark.nodes", String.join(",", cluster.addresses()));
    values.put("tidemark.token", token(Permission.HOLD));
    values.put("tidemark.authority", cluster.file().security().authority().toString());
    values.put("errors.deadletterqueue.topic.name", "dead");
    values.put("consumer.override.isolation.level", "read_committed");
    values.putAll(more);
    return values;
  }

  private EventsTask sink(int number, Map<String, String> more, int... partitions) {
    ErrantRecordReporter reporter =
        (record, why) -> {
          deadLetters.add(why.getMessage());
          return letterWritten;
        };
    var connector = new TidemarkSinkConnector();
    connector.start(settings(more));
    EventsTask task = new EventsTask((context, options) -> offsets, 0);
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (self, method, arguments) -> {
                  if (method.getName().equals("offset")) {
                    seeks.put(arguments[0], arguments[1]);
                  }
                  return method.getName().equals("errantRecordReporter") ? reporter : null;
                }));
    stops.add(task::stop);
    task.start(connector.taskConfigs(number + 1).get(number));
    task.open(Arrays.stream(partitions).mapToObj(TasksTest::partition).toList());
    return task;
  }

  private FinalsTask source() {
    FinalsTask task = new FinalsTask();
    task.initialize(
        stub(
            SourceTaskContext.class,
            "offsetStorageReader",
            stub(OffsetStorageReader.class, "", null)));
    stops.add(task::stop);
    task.start(settings(Map.of("topic", "finals", "tidemark.token", token(Permission.READ))));
    return task;
  }

  /** All other methods give null. */
  private static <T> T stub(Class<T> type, String name, Object value) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> method.getName().equals(name) ? value : null));
  }

  private void put(EventsTask sink, SinkRecord... records) throws InterruptedException {
    while (true) {
      try {
        sink.put(List.of(records));
        break;
      } catch (RetriableException again) {
        Thread.sleep(100);
      }
    }
    for (SinkRecord record : records) {
      delivered.put(
          partition(record.kafkaPartition()), new OffsetAndMetadata(record.kafkaOffset() + 1));
    }
  }

  private List<String> deadLettersOnceCommitted(EventsTask sink) throws InterruptedException {
    while (!mayCommit(sink, delivered)) {
      Thread.sleep(100);
      put(sink);
    }
    return deadLetters;
  }

  private static boolean mayCommit(EventsTask sink, Map<TopicPartition, OffsetAndMetadata> all) {
    Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>(sink.preCommit(new HashMap<>(all)));
    boolean hasNoNotes = next.values().stream().map(Note::of).allMatch(Note.NONE::equals);
    next.replaceAll((partition, noted) -> new OffsetAndMetadata(noted.offset()));
    return hasNoNotes && next.equals(all);
  }

  private void awaitDeadLetters(EventsTask sink, int count) throws InterruptedException {
    while (deadLetters.size() < count) {
      Thread.sleep(100);
      put(sink);
    }
  }

  private SinkRecord plain(int partition, long timeMicros) {
    return record(partition, timeMicros, Map.of("kind", "signal", "sent", timeMicros));
  }

  private SinkRecord stamped(int partition, long timeMicros) {
    return record(
        partition,
        timeMicros,
        Map.of("kind", "signal", "earliest", timeMicros, "latest", timeMicros));
  }

  private SinkRecord record(int partition, long timeMicros, Map<String, Object> value) {
    return new SinkRecord(
        "events",
        partition,
        null,
        "m42",
        null,
        value,
        offset++,
        timeMicros / MILLI,
        TimestampType.CREATE_TIME);
  }

  private static TopicPartition partition(int number) {
    return new TopicPartition("events", number);
  }

  private String token(Permission permission) {
    return new Credentials(cluster.dir()).token(permission);
  }

  private static long now() {
    return System.currentTimeMillis() * MILLI;
  }
}
