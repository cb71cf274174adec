package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.client.TidemarkClient;
import io.tidemark.connect.RefusalNotes.Note;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Stamp;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The tasks on a real cluster with tokens. The test plays the worker, and so chooses each poll.
 * Unless it says otherwise, sinks file by arrival, so that it can mix records that nodes stamp with
 * stamped ones.
 */
@Timeout(180)
abstract class TaskFixture {
  static final Map<String, String> HOLD = Map.of("tidemark.hold.ms", "500");

  @TempDir Path dir;
  LocalCluster cluster;
  final List<Runnable> stops = new ArrayList<>();
  final List<String> deadLetters = new ArrayList<>();
  final Map<TopicPartition, OffsetAndMetadata> delivered = new HashMap<>();
  final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
  long offset;
  long position;

  /** The partitions that have a record waiting. The task has read all others to their ends. */
  final Set<TopicPartition> unread = new HashSet<>();

  /** Whether the task that is being called has been thrown out of its consumer group. */
  boolean isThrownOut;

  boolean hasUnassignedPartition;
  boolean isStopping;

  /** The partitions of all tasks, for a test that has one without a hold. */
  volatile Set<TopicPartition> subscribed = Set.of();

  /** The broker that is asked says that these don't exist. */
  Set<TopicPartition> unknownToTheBroker = Set.of();

  /** The consumer has them, whether or not the worker has told the task. */
  Set<TopicPartition> owned = Set.of();

  /** Where the task has asked the worker to seek to. */
  final Map<Object, Object> seeks = new HashMap<>();

  CompletableFuture<Void> letterWritten = CompletableFuture.completedFuture(null);

  TopicId topicOfFirstPartition = new TopicId("kafka", "first");

  /** Runs once, when Kafka has taken a commit and before its answer comes. */
  Runnable afterNextCommit = () -> {};

  /** While it is set, commits go here and not to Kafka. */
  private Map<TopicPartition, OffsetAndMetadata> intercepted;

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
        public long position(TopicPartition partition) {
          return position;
        }

        @Override
        public Set<TopicPartition> subscribed() {
          return subscribed;
        }

        @Override
        public Set<TopicPartition> owned() {
          return owned;
        }

        @Override
        public Set<TopicPartition> deletedAmong(Set<TopicPartition> partitions) {
          return unknownToTheBroker;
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
          if (intercepted != null) {
            intercepted.putAll(next);
            return;
          }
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

  /** Returns a time that the holds cover on every node. They stay where they are from then on. */
  long beginABacklog(EventsTask sink) throws Exception {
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
  void pollUntilTheHoldMoves(EventsTask sink) throws Exception {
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

  TidemarkClient client() {
    var client = new ConnectorOptions(ConnectorOptions.SINK, settings(HOLD)).tryToConnect();
    stops.add(client::close);
    return client;
  }

  /** To Kafka and the nodes, that is the same as a task whose copy is held up on its way. */
  void dieJustBeforeSending(EventsTask sink, SinkRecord record) {
    afterNextCommit =
        () -> {
          throw new IllegalStateException("Killed.");
        };
    assertThatThrownBy(() -> put(sink, record)).hasMessage("Killed.");
  }

  void pollForAWhile(EventsTask sink) throws InterruptedException {
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
  }

  SinkRecord stampedOffBy(long micros) {
    long time = now() + micros;
    return record(0, now(), Map.of("kind", "signal", "earliest", time, "latest", time));
  }

  SinkRecord withTill() {
    return record(0, now(), Map.of("kind", "signal", "till", 7));
  }

  Answer answerFor(Event event) {
    Answer answer;
    do {
      answer = lookUp(event);
    } while (answer instanceof Answer.Unavailable);
    return answer;
  }

  boolean isSaved(Event event) {
    Answer answer = answerFor(event);
    assertThat(answer).isInstanceOfAny(Answer.Found.class, Answer.NotFound.class);
    return answer instanceof Answer.Found;
  }

  void putUntilKafkaRefuses(EventsTask sink, SinkRecord record) {
    Throwable thrown;
    do {
      thrown = catchThrowable(() -> sink.put(List.of(record)));
      assertThat(thrown).isInstanceOf(RetriableException.class);
    } while (!(thrown.getCause() instanceof CommitFailedException));
  }

  /** Returns once the node saves what is stamped with that time, which is up to 150 s ahead. */
  void stepTheClockOnTo(long timeMicros) {
    TidemarkClient client = client();
    Event probe = Event.signal("probe", "other").withStamp(new Stamp(timeMicros, timeMicros));
    cluster.faults().jumpClock(0, 150_000);
    while (!(client.send(0, probe.withSent(timeMicros)).join() instanceof Receipt.Saved)) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  Answer lookUp(Event event) {
    TidemarkClient client = client();
    int partition = client.layout().partitionOf(event.key());
    var query = new Query.FindEvent(partition, event.key(), event.kind(), event.id(), event.sent());
    return client.ask(query, Duration.ZERO).join();
  }

  static long readLatest(TidemarkClient client) throws Exception {
    OptionalLong latest;
    while ((latest = client.readLatest(0).get()).isEmpty()) {
      Thread.sleep(100);
    }
    return latest.getAsLong();
  }

  String call(String method, String path) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.address(0) + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + cluster.token())
            .build();
    var http = HttpClient.newBuilder().sslContext(cluster.sslContext()).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  /** In one process, so that no stall lets another node take the lane that has the hold. */
  LocalSpec spec(int nodes) {
    return new LocalSpec(dir.resolve("cluster")).nodes(nodes).perProcess(nodes).secure(true);
  }

  void startCluster(int nodes) {
    startCluster(spec(nodes));
  }

  void startCluster(LocalSpec spec) {
    cluster = LocalCluster.start(spec.settings(Map.of("horizon", "5m"))).awaitReady();
  }

  /** Each node is in a region of its own, and a task starts in that of its first address. */
  Map<String, String> holdNear(int node) {
    return Map.of("tidemark.hold.ms", "500", "tidemark.nodes", cluster.address(node));
  }

  Map<String, String> settings(Map<String, String> more) {
    Map<String, String> values = new HashMap<>();
    values.put("name", "test");
    values.put("tidemark.nodes", String.join(",", cluster.addresses()));
    values.put("tidemark.token", token(Permission.HOLD));
    values.put("tidemark.authority", cluster.file().security().authority().toString());
    values.put("errors.deadletterqueue.topic.name", "dead");
    values.put("consumer.override.isolation.level", "read_committed");
    values.put("consumer.override.session.timeout.ms", "10000");
    values.put("consumer.override.default.api.timeout.ms", "10000");
    values.put("tidemark.max.pause.ms", "10000");
    values.put("tidemark.time", "arrival");
    values.putAll(more);
    return values;
  }

  EventsTask sink(int number, Map<String, String> more, int... partitions) {
    ErrantRecordReporter reporter =
        (record, why) -> {
          deadLetters.add(why.getMessage());
          return letterWritten;
        };
    var connector = new TidemarkSinkConnector();
    connector.start(settings(more));
    EventsTask task = FakeWorker.sink(offsets, () -> isStopping);
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (self, method, arguments) -> {
                  if (method.getName().equals("offset")) {
                    seeks.put(arguments[0], arguments[1]);
                  }
                  return method.getName().equals("errantRecordReporter")
                      ? FakeWorker.watchable(reporter)
                      : null;
                }));
    stops.add(task::stop);
    task.start(connector.taskConfigs(number + 1).get(number));
    task.open(Arrays.stream(partitions).mapToObj(TaskFixture::partition).toList());
    return task;
  }

  void put(EventsTask sink, SinkRecord... records) throws InterruptedException {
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

  List<String> deadLettersOnceCommitted(EventsTask sink) throws InterruptedException {
    while (!mayCommit(sink, delivered)) {
      Thread.sleep(100);
      put(sink);
    }
    return deadLetters;
  }

  /** What the task commits when the worker asks. Kafka does not get it, as in a crash. */
  Map<TopicPartition, OffsetAndMetadata> wouldCommit(
      EventsTask sink, Map<TopicPartition, OffsetAndMetadata> all) {
    Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
    intercepted = next;
    assertThat(sink.preCommit(all)).isEmpty();
    intercepted = null;
    return next;
  }

  Event eventOf(SinkRecord record, List<String> ignored) {
    return EventRecords.toEvent(
        record,
        client().layout().settings(),
        client().layout().schema(),
        ignored,
        FilingTime.ARRIVAL);
  }

  boolean mayCommit(EventsTask sink, Map<TopicPartition, OffsetAndMetadata> all) {
    Map<TopicPartition, OffsetAndMetadata> next =
        new HashMap<>(wouldCommit(sink, new HashMap<>(all)));
    boolean hasNoNotes = next.values().stream().map(Note::of).allMatch(Note.NONE::equals);
    next.replaceAll((partition, noted) -> new OffsetAndMetadata(noted.offset()));
    return hasNoNotes && next.equals(all);
  }

  void awaitDeadLetters(EventsTask sink, int count) throws InterruptedException {
    while (deadLetters.size() < count) {
      Thread.sleep(100);
      put(sink);
    }
  }

  SinkRecord plain(int partition, long timeMicros) {
    return record(partition, timeMicros, Map.of("kind", "signal", "sent", timeMicros));
  }

  SinkRecord stamped(int partition, long timeMicros) {
    return record(
        partition,
        timeMicros,
        Map.of("kind", "signal", "earliest", timeMicros, "latest", timeMicros));
  }

  SinkRecord record(int partition, long timeMicros, Map<String, Object> value) {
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

  static TopicPartition partition(int number) {
    return new TopicPartition("events", number);
  }

  String token(Permission permission) {
    return new Credentials(cluster.dir()).token(permission);
  }

  static long now() {
    return System.currentTimeMillis() * MILLI;
  }
}
