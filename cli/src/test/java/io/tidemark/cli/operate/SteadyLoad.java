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
import io.tidemark.event.Refusal;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One client that sends to every active node in turn, and remembers what was saved. The cluster
 * needs {@link #SETTINGS}.
 */
final class SteadyLoad implements AutoCloseable {
  /** Time enough for an event with its own stamp to go round a node that refuses it. */
  static final Map<String, String> SETTINGS = Map.of("grace", "5s");

  private static final int KEYS = 40;

  /** A pause this long uses up the {@code grace} of an event whose stamp was 300 ms old. */
  private static final long FATAL_PAUSE_MILLIS = 4_700;

  /** By the wall clock, which alone goes on while a virtual machine is suspended. */
  private record Span(long fromMillis, long untilMillis) {
    long millisWithin(Span other) {
      return Math.min(untilMillis, other.untilMillis) - Math.max(fromMillis, other.fromMillis);
    }
  }

  private record Unsaved(String story, boolean refusedAsLate, Span flight) {}

  private final TidemarkClient client;
  private final Thread thread = new Thread(this::send);
  private final Thread watcher = new Thread(this::watchForPauses);
  private final Map<Long, Map<String, Long>> sumsByWindow = new ConcurrentHashMap<>();
  private final Map<Integer, Long> savedByNode = new ConcurrentHashMap<>();
  private final List<Unsaved> unsaved = new CopyOnWriteArrayList<>();
  private final List<Span> pauses = new CopyOnWriteArrayList<>();
  private volatile boolean stopped;
  private volatile boolean closed;

  /** It is given one address, and must find the others by itself. */
  SteadyLoad(LocalCluster local) throws IOException {
    client =
        TidemarkClient.connect(
            new ClientConfig(local.addresses().subList(0, 1))
                .token(local.token())
                .tls(local.sslContext()));
    watcher.start();
    thread.start();
  }

  /** Returns once that node has saved some more. */
  void awaitSavedAt(int node) throws Exception {
    long before = savedByNode.getOrDefault(node, 0L);
    OperatorCalls.until(() -> savedByNode.getOrDefault(node, 0L) > before + 20);
  }

  void assertEveryNodeCountsWhatWasSaved(LocalCluster local) throws Exception {
    assertCountedAt(local, local.nodes());
  }

  void assertCountedAt(LocalCluster local, List<Integer> nodes) throws Exception {
    assertThat(unsaved)
        .filteredOn(event -> !wasAgedByAPause(event))
        .as("unsaved events; the test's own process paused at %s", pauses)
        .isEmpty();
    OperatorCalls calls = new OperatorCalls(local.sslContext(), local.token());
    for (String node : nodes.stream().map(local::address).toList()) {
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
      long madeMillis = System.currentTimeMillis();
      long now = (madeMillis - 300) * Micros.MILLI;
      Event event =
          Event.authorization("a" + serial, "m" + serial % KEYS, serial)
              .withStamp(new Stamp(now, now));
      EventWriter run = new EventWriter(64);
      run.add(event.withSent(now));
      int chosen = active[serial % active.length];
      if (!client.trySend(chosen, run.toBytes(), 1, listenerFor(event, chosen, madeMillis))) {
        unsaved.add(new Unsaved("The client had no room.", false, new Span(0, 0)));
      }
      LockSupport.parkNanos(3_000_000);
    }
  }

  /** A pause of this process, or of the machine, ages events through no fault of the cluster. */
  private void watchForPauses() {
    long seenMillis = System.currentTimeMillis();
    while (!closed) {
      LockSupport.parkNanos(10_000_000);
      long nowMillis = System.currentTimeMillis();
      if (nowMillis - seenMillis > 500) {
        pauses.add(new Span(seenMillis, nowMillis));
      }
      seenMillis = nowMillis;
    }
  }

  /** Its refusal is then right. It must still be missing from every final. */
  private boolean wasAgedByAPause(Unsaved event) {
    return event.refusedAsLate()
        && pauses.stream().anyMatch(one -> one.millisWithin(event.flight()) >= FATAL_PAUSE_MILLIS);
  }

  /** Every window that is asked for here is compared with the finals, even if it stays empty. */
  private Map<String, Long> sumsAt(Stamp stamp) {
    return sumsByWindow.computeIfAbsent(
        stamp.window(Micros.SECOND), window -> new ConcurrentHashMap<>());
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  private BatchListener listenerFor(Event event, int chosen, long madeMillis) {
    long sentNanos = System.nanoTime();
    List<String> attempts = new ArrayList<>();
    return new BatchListener() {
      @Override
      public void onAttempt(int node, int[] positions, Receipts receipts) {
        if (receipts != null && receipts.get(0) instanceof Receipt.Saved) {
          savedByNode.merge(node, 1L, Long::sum);
        } else {
          Object answer = receipts == null ? "lost" : receipts.get(0);
          attempts.add(
              "node %d after %d ms: %s"
                  .formatted(
                      node,
                      millisSince(sentNanos),
                      answer instanceof Receipt.Refused refused ? refused.refusal() : answer));
        }
      }

      @Override
      public void onSettled(Receipts outcome) {
        if (outcome.get(0) instanceof Receipt.Saved saved) {
          sumsAt(saved.stamp()).merge(event.key(), event.amount(), Long::sum);
        } else {
          sumsAt(event.savedStamp());
          unsaved.add(
              new Unsaved(
                  "%s for node %d: %s, from %s"
                      .formatted(event.id(), chosen, outcome.get(0), attempts),
                  outcome.get(0) instanceof Receipt.Refused refused
                      && refused.refusal() == Refusal.FRONTIER_PASSED,
                  new Span(madeMillis, System.currentTimeMillis())));
        }
      }
    };
  }

  @Override
  public void close() throws InterruptedException {
    stopped = true;
    thread.join();
    client.close();
    closed = true;
    watcher.join();
  }
}
