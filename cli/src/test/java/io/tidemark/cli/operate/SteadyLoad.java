package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.BatchListener;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.MemberState;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * One client that sends to every active node in turn, and remembers what was saved. The cluster
 * needs {@link #SETTINGS}.
 */
final class SteadyLoad implements AutoCloseable {
  /** Time enough for an event with its own stamp to go round a node that refuses it. */
  static final Map<String, String> SETTINGS = Map.of("grace", "5s");

  private static final int KEYS = 40;

  private final TidemarkClient client;
  private final Thread thread = new Thread(this::send);
  private final Map<Long, Map<String, Long>> sumsByWindow = new ConcurrentHashMap<>();
  private final Map<Integer, Long> savedByNode = new ConcurrentHashMap<>();
  private final List<Receipt> unsaved = new CopyOnWriteArrayList<>();
  private volatile boolean stopped;

  /** It is given one address, and must find the others by itself. */
  SteadyLoad(LocalCluster local) throws IOException {
    client =
        TidemarkClient.connect(
            new ClientConfig(local.addresses().subList(0, 1))
                .token(local.token())
                .tls(local.sslContext()));
    thread.start();
  }

  /** Returns once that node has saved some more. */
  void awaitSavedAt(int node) throws Exception {
    long before = savedByNode.getOrDefault(node, 0L);
    OperatorCalls.until(() -> savedByNode.getOrDefault(node, 0L) > before + 20);
  }

  void assertEveryNodeCountsWhatWasSaved(LocalCluster local) throws Exception {
    assertThat(unsaved).isEmpty();
    OperatorCalls calls = new OperatorCalls(local.sslContext(), local.token());
    for (String node : local.addresses()) {
      for (Map.Entry<Long, Map<String, Long>> window : sumsByWindow.entrySet()) {
        HttpResponse<String> response =
            calls.call("GET", node + "/v1/windows/" + window.getKey() + "?wait=60s", "");
        assertThat(response.statusCode()).as("%s at %s", response.body(), node).isEqualTo(200);
        Map<String, Long> sums = new HashMap<>();
        for (String line : response.body().lines().toList()) {
          JsonNode result = OperatorCalls.JSON.readTree(line);
          assertThat(result.at("/totals/status").asText()).isEqualTo("final");
          sums.put(result.get("key").asText(), result.at("/totals/sum").asLong());
        }
        sums.values().removeIf(sum -> sum == 0);
        assertThat(sums).as("window %d at %s", window.getKey(), node).isEqualTo(window.getValue());
      }
    }
  }

  /** Events bring their own stamps, so that every copy of one is filed in the same window. */
  private void send() {
    for (int serial = 1; !stopped; serial++) {
      int[] active = client.layout().nodes(MemberState.ACTIVE);
      long now = (System.currentTimeMillis() - 300) * Micros.MILLI;
      Event event =
          Event.authorization("a" + serial, "m" + serial % KEYS, serial)
              .withStamp(new Stamp(now, now));
      EventWriter run = new EventWriter(64);
      run.add(event.withSent(now));
      if (!client.trySend(active[serial % active.length], run.toBytes(), 1, listenerFor(event))) {
        unsaved.add(new Receipt.Unknown("The client had no room."));
      }
      LockSupport.parkNanos(3_000_000);
    }
  }

  private BatchListener listenerFor(Event event) {
    return new BatchListener() {
      @Override
      public void onAttempt(int node, int[] positions, Receipts receipts) {
        if (receipts != null && receipts.get(0) instanceof Receipt.Saved) {
          savedByNode.merge(node, 1L, Long::sum);
        }
      }

      @Override
      public void onSettled(Receipts outcome) {
        if (outcome.get(0) instanceof Receipt.Saved saved) {
          sumsByWindow
              .computeIfAbsent(
                  saved.stamp().window(Micros.SECOND), window -> new ConcurrentHashMap<>())
              .merge(event.key(), event.amount(), Long::sum);
        } else {
          unsaved.add(outcome.get(0));
        }
      }
    };
  }

  @Override
  public void close() throws InterruptedException {
    stopped = true;
    thread.join();
    client.close();
  }
}
