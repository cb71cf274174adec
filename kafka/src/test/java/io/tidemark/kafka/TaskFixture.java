package io.tidemark.kafka;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Layout;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Stamp;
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
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The tasks on a real cluster with tokens. The test plays the consumer, and so chooses each poll.
 * Unless it says otherwise, sinks file by arrival, so that it can mix records that nodes stamp with
 * stamped ones.
 */
@Timeout(180)
abstract class TaskFixture {
  static final Map<String, String> HOLD = Map.of("tidemark.hold.ms", "500");

  @TempDir Path dir;
  LocalCluster cluster;
  final List<Runnable> stops = new ArrayList<>();
  final Map<TopicPartition, Long> delivered = new HashMap<>();
  long offset;

  /** The partitions that have a record waiting. The task has read all others to their ends. */
  final Set<TopicPartition> unread = new HashSet<>();

  /** Whether the task that is being called has been thrown out of its consumer group. */
  boolean isThrownOut;

  boolean hasUnassignedPartition;
  boolean hasNoDisk;

  /** The partitions of all tasks, for a test that has one without a hold. */
  volatile Set<TopicPartition> subscribed = Set.of();

  /** The broker that is asked says that these don't exist. */
  Set<TopicPartition> unknownToTheBroker = Set.of();

  /** Runs once, when Kafka has taken a commit and before its answer comes. */
  Runnable afterNextCommit = () -> {};

  /** They run before Kafka takes a transaction, and before its answer comes. */
  Runnable beforeLetters = () -> {};

  Runnable afterLetters = () -> {};

  final FakeOffsets kafka =
      new FakeOffsets() {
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
        public long position(TopicPartition partition) {
          return 0;
        }

        @Override
        public Set<TopicPartition> subscribed() {
          return subscribed;
        }

        @Override
        public Set<TopicPartition> deletedAmong(Set<TopicPartition> partitions) {
          return unknownToTheBroker;
        }

        @Override
        public void commit(Map<TopicPartition, OffsetAndMetadata> next) {
          requireMember();
          super.commit(next);
          Runnable once = afterNextCommit;
          afterNextCommit = () -> {};
          once.run();
        }

        @Override
        void commitWithLetters(
            Map<TopicPartition, OffsetAndMetadata> next, List<DeadLetter> written) {
          requireMember();
          beforeLetters.run();
          super.commitWithLetters(next, written);
          afterLetters.run();
        }

        private void requireMember() {
          if (isThrownOut) {
            throw new CommitFailedException();
          }
        }
      };

  final List<String> deadLetters = kafka.letters;
  final Map<TopicPartition, OffsetAndMetadata> committed = kafka.committed;

  /** A task, with the part of its consumer. It commits only when the test says, or with letters. */
  final class Task {
    private final IntakeTask task;
    private List<ConsumerRecord<byte[], byte[]>> retried = List.of();

    private Task(IntakeTask task) {
      this.task = task;
    }

    /** Those that the last call has failed to deal with are not polled again. */
    void put(List<ConsumerRecord<byte[], byte[]>> records) {
      task.openAssigned();
      if (!records.equals(retried)) {
        records.stream().collect(Collectors.groupingBy(IntakeTask::partitionOf)).forEach(task::add);
      }
      retried = records;
      do {
        task.work();
      } while (task.hasRecordsLeft());
      retried = List.of();
      records.forEach(one -> delivered.put(IntakeTask.partitionOf(one), one.offset() + 1));
    }

    /** Only what the task does before it polls again. */
    void step(List<ConsumerRecord<byte[], byte[]>> records) {
      records.stream().collect(Collectors.groupingBy(IntakeTask::partitionOf)).forEach(task::add);
      task.work();
    }

    void open(List<TopicPartition> partitions) {
      task.assigned(partitions);
      task.openAssigned();
    }

    /** As when it finds that it was thrown out. */
    void close(List<TopicPartition> partitions) {
      task.revoked(partitions);
    }

    void handOver(List<TopicPartition> partitions) {
      task.handOver(partitions);
      task.revoked(partitions);
    }

    Set<TopicPartition> wanted() {
      return task.wanted();
    }

    long stuckSinceMicros() {
      return task.stuckSinceMicros();
    }

    void commit() {
      task.commit();
    }
  }

  @AfterEach
  void stop() {
    stops.forEach(Runnable::run);
    cluster.close();
  }

  /** Returns a time that the holds cover on every node. They stay where they are from then on. */
  long beginABacklog(Task sink) throws Exception {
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
  void pollUntilTheHoldMoves(Task sink) throws Exception {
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

  void awaitHoldOfTopics(Task sink, boolean stands) throws Exception {
    do {
      Thread.sleep(100);
      put(sink);
    } while (call("GET", "/v1/status").contains("-topics") != stands);
  }

  TidemarkClient client() {
    var client = Records.options(settings(HOLD)).tryToConnect();
    stops.add(client::close);
    return client;
  }

  /** To Kafka and the nodes, that is the same as a task whose copy is held up on its way. */
  void dieJustBeforeSending(Task sink, ConsumerRecord<byte[], byte[]> record) {
    afterNextCommit =
        () -> {
          throw new IllegalStateException("Killed.");
        };
    assertThatThrownBy(() -> put(sink, record)).hasMessage("Killed.");
  }

  void pollForAWhile(Task sink) throws InterruptedException {
    for (int poll = 0; poll < 30; poll++) {
      Thread.sleep(100);
      put(sink);
    }
  }

  ConsumerRecord<byte[], byte[]> withTill() {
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

  void putUntilKafkaRefuses(Task sink, ConsumerRecord<byte[], byte[]> record) {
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
    values.put("tidemark.max.pause.ms", "10000");
    values.put("tidemark.time", "arrival");
    values.putAll(more);
    return values;
  }

  Task sink(Map<String, String> more, int... partitions) {
    // It has no room for more late records than every task keeps.
    var intake = new IntakeTask(Records.options(settings(more)), kafka, 0, scratch());
    stops.add(intake::close);
    intake.start();
    var task = new Task(intake);
    task.open(Arrays.stream(partitions).mapToObj(TaskFixture::partition).toList());
    return task;
  }

  /** It is missing if the task has no disk. */
  Path scratch() {
    return hasNoDisk ? dir.resolve("missing") : dir;
  }

  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only copied.
  final void put(Task sink, ConsumerRecord<byte[], byte[]>... records) throws InterruptedException {
    put(sink, List.of(records));
  }

  void put(Task sink, List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException {
    while (true) {
      try {
        sink.put(records);
        break;
      } catch (Committer.TopicReplaced forTheConsumer) {
        throw forTheConsumer;
      } catch (RetriableException again) {
        Thread.sleep(100);
      }
    }
  }

  List<String> deadLettersOnceCommitted(Task sink) throws InterruptedException {
    sink.commit();
    while (delivered.entrySet().stream()
        .anyMatch(next -> committedOffset(next.getKey().partition()) < next.getValue())) {
      Thread.sleep(100);
      put(sink);
      sink.commit();
    }
    return deadLetters;
  }

  long committedOffset(int partition) {
    return Bookmark.of(committed.get(partition(partition))).offset();
  }

  Event eventOf(ConsumerRecord<byte[], byte[]> record, List<String> ignored) {
    var options = Records.options(settings(Map.of("tidemark.ignore", String.join(",", ignored))));
    Layout layout = client().layout();
    return new EventRecords(options).toEvent(record, layout.settings(), layout.schema());
  }

  void awaitDeadLetters(Task sink, int count) throws InterruptedException {
    while (deadLetters.size() < count) {
      Thread.sleep(100);
      put(sink);
    }
  }

  ConsumerRecord<byte[], byte[]> plain(int partition, long timeMicros) {
    return record(partition, timeMicros, Map.of("kind", "signal", "sent", timeMicros));
  }

  ConsumerRecord<byte[], byte[]> stamped(int partition, long timeMicros) {
    return record(
        partition,
        timeMicros,
        Map.of("kind", "signal", "earliest", timeMicros, "latest", timeMicros));
  }

  ConsumerRecord<byte[], byte[]> record(int partition, long timeMicros, Map<String, Object> value) {
    String json =
        value.entrySet().stream()
            .map(
                member ->
                    (member.getValue() instanceof String ? "'%s': '%s'" : "'%s': %s")
                        .formatted(member.getKey(), member.getValue())
                        .replace("\t", "\\t"))
            .collect(Collectors.joining(", ", "{", "}"));
    return Records.of(partition, offset++, timeMicros / MILLI, "m42", json);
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
