package io.tidemark.connect;

import static io.tidemark.connect.EventsTask.partitionOf;
import static io.tidemark.connect.WorkerFields.field;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters that Kafka has not taken, since the worker would commit past one that failed.
 * Only for the task's thread, which is also the one that converts records. It never waits.
 *
 * <p>The worker writes the letter of a record that it can't convert at once. Like any other, that
 * must not precede its {@link RefusalNotes note}, so it is deferred until {@link #writeDeferred}.
 */
final class PendingLetters {

  private static final String REPORTER = "org.apache.kafka.connect.runtime.errors.ErrorReporter";
  private static final String TIMESTAMP_HEADER = "tidemark.timestamp";
  private static final long OLD_MS = TimeUnit.DAYS.toMillis(1);

  private record Letter(TopicPartition partition, long offset, Future<?> written) {
    /** Only once it is done. */
    @Nullable Exception failure() {
      try {
        written.get();
        return null;
      } catch (ExecutionException e) {
        return e;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return e;
      }
    }
  }

  /** {@code record} has only its place and its timestamp. */
  private record Deferred(SinkRecord record, Callable<Object> write) {}

  private final Deque<Letter> letters = new ArrayDeque<>();
  private final List<Deferred> deferred = new ArrayList<>();

  void add(TopicPartition partition, long offset, Future<?> written) {
    letters.add(new Letter(partition, offset, written));
  }

  /**
   * Adds each letter that the worker writes from now on, through its private fields. Nothing else
   * shows those of records that a converter or a transform refuses. And with {@code
   * errors.log.enable}, the future that a task is given hides a failure that comes at once.
   */
  void watch(ErrantRecordReporter worker, ObjLongConsumer<TopicPartition> onLetter) {
    try {
      Object operator = field(worker, "retryWithToleranceOperator");
      Class<?> type = Class.forName(REPORTER, false, operator.getClass().getClassLoader());
      List<Object> watched = new ArrayList<>();
      for (Object reporter : (List<?>) field(operator, "reporters")) {
        watched.add(
            Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, watching(reporter, onLetter)));
      }
      operator.getClass().getMethod("reporters", List.class).invoke(operator, watched);
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw WorkerFields.unsupported("whether Kafka has taken a dead letter", e);
    }
  }

  private InvocationHandler watching(Object reporter, ObjLongConsumer<TopicPartition> onLetter) {
    boolean onlyLogs = reporter.getClass().getSimpleName().equals("LogReporter");
    return (proxy, method, arguments) -> {
      try {
        if (!method.getName().equals("report")
            || !(call(arguments[0], "original") instanceof ConsumerRecord<?, ?> record)) {
          return method.invoke(reporter, arguments);
        }
        var partition = new TopicPartition(record.topic(), record.partition());
        onLetter.accept(partition, record.offset());
        if (onlyLogs || String.valueOf(call(arguments[0], "stage")).equals("TASK_PUT")) {
          var written = (Future<?>) method.invoke(reporter, restampedIfOld(arguments[0], record));
          add(partition, record.offset(), written);
          return written;
        }
        Callable<Object> rewind = stageRestorer(arguments[0]);
        Callable<Object> write =
            () -> {
              rewind.call();
              return method.invoke(reporter, restampedIfOld(arguments[0], record));
            };
        deferred.add(new Deferred(placeOf(record), write));
        return CompletableFuture.completedFuture(null);
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
    };
  }

  /**
   * A letter takes its record's timestamp, by which Kafka's retention may delete it at once.
   * Without one, it gets the present time.
   */
  private static Object restampedIfOld(Object context, ConsumerRecord<?, ?> record)
      throws ReflectiveOperationException {
    if (record.timestamp() < 0 || record.timestamp() > System.currentTimeMillis() - OLD_MS) {
      return context;
    }
    var unstamped =
        new ConsumerRecord<>(
            record.topic(), record.partition(), record.offset(), record.key(), record.value());
    record.headers().forEach(unstamped.headers()::add);
    unstamped.headers().add(TIMESTAMP_HEADER, Long.toString(record.timestamp()).getBytes(UTF_8));
    Class<?> type = context.getClass();
    Object copy = type.getConstructor(Object.class).newInstance(unstamped);
    type.getMethod("error", Throwable.class).invoke(copy, call(context, "error"));
    Object stage = call(context, "stage");
    type.getMethod("currentContext", stage.getClass(), Class.class)
        .invoke(copy, stage, call(context, "executingClass"));
    return copy;
  }

  /** The worker goes on through its later stages, and a letter must name the one that failed. */
  private static Callable<Object> stageRestorer(Object context)
      throws ReflectiveOperationException {
    Object stage = call(context, "stage");
    Object failedIn = call(context, "executingClass");
    Method set = context.getClass().getMethod("currentContext", stage.getClass(), Class.class);
    return () -> set.invoke(context, stage, failedIn);
  }

  private static Object call(Object target, String getter) throws ReflectiveOperationException {
    return target.getClass().getMethod(getter).invoke(target);
  }

  private static SinkRecord placeOf(ConsumerRecord<?, ?> record) {
    Long timestamp = record.timestamp() < 0 ? null : record.timestamp();
    return new SinkRecord(
        record.topic(),
        record.partition(),
        null,
        null,
        null,
        null,
        record.offset(),
        timestamp,
        record.timestampType());
  }

  /** The records whose letters wait for their notes. */
  List<SinkRecord> deferred() {
    return deferred.stream().map(Deferred::record).toList();
  }

  /** Only once Kafka has their notes. */
  void writeDeferred() {
    for (Deferred letter : deferred) {
      Future<?> written;
      try {
        written = (Future<?>) letter.write().call();
      } catch (Exception e) {
        written = CompletableFuture.failedFuture(e);
      }
      add(partitionOf(letter.record()), letter.record().originalKafkaOffset(), written);
    }
    deferred.clear();
  }

  /** No offset has passed their deferred letters, so their next task gets those records again. */
  void revoked(Collection<TopicPartition> partitions) {
    deferred.removeIf(letter -> partitions.contains(partitionOf(letter.record())));
  }

  /** A letter that has failed stays, since the worker commits once more as the task stops. */
  void requireNoFailure() {
    for (; !letters.isEmpty() && letters.element().written().isDone(); letters.remove()) {
      Letter letter = letters.element();
      Exception failure = letter.failure();
      if (failure != null) {
        throw new ConnectException(
            "Kafka has not taken the dead letter for offset %d of %s. Put the cause right, and restart the task."
                .formatted(letter.offset(), letter.partition()),
            failure);
      }
    }
  }

  /** Whether Kafka has all that were written, as of {@link #requireNoFailure}. */
  boolean isEmpty() {
    return letters.isEmpty();
  }

  /** The same offsets, but none beyond a record whose letter Kafka has not taken. */
  Map<TopicPartition, OffsetAndMetadata> limit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, OffsetAndMetadata> limited = new HashMap<>(offsets);
    for (Letter letter : letters) {
      if (!letter.written().isDone() || letter.failure() != null) {
        stopAt(letter.offset(), letter.partition(), limited);
      }
    }
    deferred()
        .forEach(record -> stopAt(record.originalKafkaOffset(), partitionOf(record), limited));
    return limited;
  }

  private static void stopAt(
      long offset, TopicPartition partition, Map<TopicPartition, OffsetAndMetadata> offsets) {
    offsets.computeIfPresent(
        partition, (same, next) -> next.offset() > offset ? new OffsetAndMetadata(offset) : next);
  }
}
