package io.tidemark.kafka;

import static io.tidemark.kafka.KafkaAdmin.plain;

import io.tidemark.kafka.KafkaOffsets.Brokers;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Asks every broker for a sign of life, since the controller lists a silent one for a while. */
final class BrokerRollCall {
  private final Map<Integer, BrokerLink> links = new HashMap<>();
  private boolean isClosed;

  /** Brokers and clients before Kafka 4.0 don't. */
  private volatile boolean listsFenced = true;

  /** It fails unless all answer that are not fenced. */
  CompletableFuture<Brokers> take(Admin admin) {
    return list(admin)
        .thenCombine(
            askAll(admin),
            (listed, answering) -> {
              linkTo(listed);
              Set<Integer> fenced = new HashSet<>();
              if (listsFenced) {
                listed.stream().filter(Node::isFenced).map(Node::id).forEach(fenced::add);
              }
              answering.removeAll(fenced);
              return new Brokers(answering, fenced);
            });
  }

  private CompletableFuture<Collection<Node>> list(Admin admin) {
    var options = new DescribeClusterOptions();
    boolean withFenced = listsFenced;
    try {
      if (withFenced) {
        options.includeFencedBrokers(true);
      }
    } catch (NoSuchMethodError oldWorker) {
      listsFenced = false;
    }
    return plain(admin.describeCluster(options).nodes())
        .exceptionallyCompose(
            failure -> {
              if (withFenced && isUnsupported(failure)) {
                listsFenced = false;
                return list(admin);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** This question goes to every broker, and needs no right. No producer has that id. */
  private static CompletableFuture<Set<Integer>> askAll(Admin admin) {
    var none = new ListTransactionsOptions().filterProducerIds(List.of(Long.MAX_VALUE));
    return plain(admin.listTransactions(none).byBrokerId())
        .thenCompose(
            asked ->
                CompletableFuture.allOf(
                        asked.values().stream()
                            .map(BrokerRollCall::signOfLife)
                            .toArray(CompletableFuture<?>[]::new))
                    .thenApply(answered -> new HashSet<>(asked.keySet())));
  }

  private static CompletableFuture<Boolean> signOfLife(KafkaFuture<?> answer) {
    return plain(answer)
        .handle(
            (any, failure) -> {
              if (failure != null && !isUnsupported(failure)) {
                throw new CompletionException(failure);
              }
              return true;
            });
  }

  private static boolean isUnsupported(Throwable failure) {
    return failure instanceof UnsupportedVersionException
        || failure.getCause() instanceof UnsupportedVersionException;
  }

  /**
   * One that is no longer listed keeps its link, since Kafka before 4.0 lists no stopped broker.
   */
  private synchronized void linkTo(Collection<Node> listed) {
    for (Node broker : listed) {
      BrokerLink old = links.get(broker.id());
      if (!isClosed && (old == null || !old.leadsTo(broker.host(), broker.port()))) {
        if (old != null) {
          old.close();
        }
        links.put(broker.id(), BrokerLink.open(broker.host(), broker.port()));
      }
    }
  }

  /** See {@link KafkaOffsets#stoppedBrokers}. */
  synchronized Set<Integer> stopped(Set<Integer> back, long withinMicros) {
    Set<Integer> stopped = new HashSet<>();
    links.forEach(
        (id, link) -> {
          if (back.contains(id) ? link.wasStoppedWithin(withinMicros) : link.isStopped()) {
            stopped.add(id);
          }
        });
    return stopped;
  }

  synchronized void close() {
    isClosed = true;
    links.values().forEach(BrokerLink::close);
  }
}
