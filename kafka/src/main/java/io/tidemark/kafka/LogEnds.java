package io.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.admin.internals.AdminApiFuture;
import org.apache.kafka.clients.admin.internals.AdminApiHandler;
import org.apache.kafka.clients.admin.internals.AdminApiLookupStrategy;
import org.apache.kafka.clients.admin.internals.StaticBrokerStrategy;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * Asks a leader where its logs end, with the records that are not replicated yet. That is its
 * answer to OffsetForLeaderEpoch for its own epoch, which any consumer may ask. The admin client
 * has no public call for it, and a consumer logs each answer. See journal/intake-keeps-counting.md.
 */
final class LogEnds {
  private final Method invokeDriver;

  /** It throws if Kafka's client lacks what this takes. */
  LogEnds() {
    try {
      invokeDriver =
          KafkaAdminClient.class.getDeclaredMethod(
              "invokeDriver", AdminApiHandler.class, AdminApiFuture.class, Integer.class);
      invokeDriver.setAccessible(true);
      var any = new TopicPartition("any", 0);
      var unused = new Question(0, Map.of(any, 0)).buildRequest(0, Set.of(any));
    } catch (ReflectiveOperationException | LinkageError e) {
      throw unsupported(e);
    }
  }

  /** It fails unless that broker leads each partition in the epoch that is given for it. */
  CompletableFuture<Map<TopicPartition, Long>> find(
      Admin admin, int broker, Map<TopicPartition, Integer> leaderEpochs) {
    var answers = AdminApiFuture.<TopicPartition, Long>forKeys(leaderEpochs.keySet());
    try {
      invokeDriver.invoke(admin, new Question(broker, leaderEpochs), answers, null);
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
    Map<TopicPartition, Long> ends = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            leaderEpochs.keySet().stream()
                .map(
                    each ->
                        KafkaAdmin.plain(answers.get(each)).thenAccept(end -> ends.put(each, end)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(all -> ends);
  }

  private static ConnectException unsupported(Throwable cause) {
    return new ConnectException(
        "This version of Kafka's client can't ask where a log ends, so records could be lost. Use workers from Kafka 3.7 to Kafka 4.4.0, or the command 'tidemark kafka'. The brokers need not change.",
        cause);
  }

  private record Question(
      Map<TopicPartition, Integer> leaderEpochs,
      AdminApiLookupStrategy<TopicPartition> lookupStrategy)
      implements AdminApiHandler<TopicPartition, Long> {
    Question(int broker, Map<TopicPartition, Integer> leaderEpochs) {
      this(leaderEpochs, new StaticBrokerStrategy<>(broker));
    }

    @Override
    public String apiName() {
      return "offsetForLeaderEpoch";
    }

    @Override
    public Collection<RequestAndKeys<TopicPartition>> buildRequest(
        int to, Set<TopicPartition> asked) {
      Map<String, OffsetForLeaderTopic> byName = new HashMap<>();
      for (TopicPartition partition : asked) {
        OffsetForLeaderTopic topic =
            byName.computeIfAbsent(
                partition.topic(), name -> new OffsetForLeaderTopic().setTopic(name));
        int epoch = requireNonNull(leaderEpochs.get(partition));
        topic
            .partitions()
            .add(
                new OffsetForLeaderPartition()
                    .setPartition(partition.partition())
                    .setLeaderEpoch(epoch)
                    .setCurrentLeaderEpoch(epoch));
      }
      // Its add() names a class that is in another package in older clients.
      var topics = new OffsetForLeaderTopicCollection(byName.values().iterator());
      return List.of(
          new RequestAndKeys<>(OffsetsForLeaderEpochRequest.Builder.forConsumer(topics), asked));
    }

    @Override
    public ApiResult<TopicPartition, Long> handleResponse(
        Node from, Set<TopicPartition> asked, AbstractResponse response) {
      Map<TopicPartition, Long> ends = new HashMap<>();
      Map<TopicPartition, Throwable> failures = new HashMap<>();
      for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
        for (var end : topic.partitions()) {
          var partition = new TopicPartition(topic.topic(), end.partition());
          if (end.errorCode() == Errors.NONE.code()) {
            ends.put(partition, end.endOffset());
          } else {
            failures.put(partition, Errors.forCode(end.errorCode()).exception());
          }
        }
      }
      return new ApiResult<>(ends, failures, List.of());
    }
  }
}
