package io.tidemark.connect;

import static io.tidemark.connect.WorkerFields.field;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters that Kafka has not taken, since the worker would commit past one that failed.
 * Only for the task's thread, which is also the one that converts records. It never waits.
 */
final class PendingLetters {

  private static final String REPORTER = "org.apache.kafka.connect.runtime.errors.ErrorReporter";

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

  private final Deque<Letter> letters = new ArrayDeque<>();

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
    return (proxy, method, arguments) -> {
      Object result;
      try {
        result = method.invoke(reporter, arguments);
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      }
      if (result instanceof Future<?> written
          && arguments[0].getClass().getMethod("original").invoke(arguments[0])
              instanceof ConsumerRecord<?, ?> record) {
        var partition = new TopicPartition(record.topic(), record.partition());
        add(partition, record.offset(), written);
        onLetter.accept(partition, record.offset());
      }
      return result;
    };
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

  /** The same offsets, but none beyond a record whose letter Kafka has not taken. */
  Map<TopicPartition, OffsetAndMetadata> limit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, OffsetAndMetadata> limited = new HashMap<>(offsets);
    for (Letter letter : letters) {
      if (!letter.written().isDone() || letter.failure() != null) {
        limited.computeIfPresent(
            letter.partition(),
            (partition, next) ->
                next.offset() > letter.offset() ? new OffsetAndMetadata(letter.offset()) : next);
      }
    }
    return limited;
  }
}
