package io.tidemark.connect;

import io.tidemark.connect.KafkaOffsets.Brokers;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.MetadataRequest;

/** Asks every broker for a sign of life, since the controller lists a silent one for a while. */
final class BrokerRollCall {
  private final BrokerCalls calls;

  /** Brokers before Kafka 4.0 don't. */
  private volatile boolean listsFenced = true;

  BrokerRollCall(BrokerCalls calls) {
    this.calls = calls;
  }

  /** It fails unless all answer that are not fenced. */
  CompletableFuture<Brokers> take(Admin admin) {
    return list(admin, listsFenced).thenCompose(listed -> askAll(admin, listed));
  }

  private CompletableFuture<Collection<Node>> list(Admin admin, boolean withFenced) {
    var options =
        new DescribeClusterOptions()
            .includeFencedBrokers(withFenced)
            .timeoutMs(BrokerCalls.TIMEOUT_MS);
    return admin
        .describeCluster(options)
        .nodes()
        .toCompletionStage()
        .toCompletableFuture()
        .exceptionallyCompose(
            failure -> {
              if (withFenced
                  && (failure instanceof UnsupportedVersionException
                      || failure.getCause() instanceof UnsupportedVersionException)) {
                listsFenced = false;
                return list(admin, false);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Brokers> askAll(Admin admin, Collection<Node> listed) {
    Set<Integer> asked = new HashSet<>();
    Set<Integer> fenced = new HashSet<>();
    listed.forEach(broker -> (broker.isFenced() ? fenced : asked).add(broker.id()));
    return CompletableFuture.allOf(
            asked.stream()
                .map(id -> calls.send(admin, id, new MetadataRequest.Builder(List.of(), false)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> new Brokers(asked, fenced));
  }
}
