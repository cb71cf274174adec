package io.tidemark.connect;

import io.tidemark.connect.KafkaOffsets.Brokers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private final Map<Integer, BrokerLink> links = new HashMap<>();
  private boolean isClosed;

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
    linkTo(listed);
    List<CompletableFuture<?>> steps = new ArrayList<>();
    asked.forEach(
        id -> steps.add(calls.send(admin, id, new MetadataRequest.Builder(List.of(), false))));
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> new Brokers(asked, fenced));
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
