package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.binary.Welcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.BusyKeys;
import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against three sockets, on which the test plays nodes that refuse one key. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BusyKeysTest {
  private static final String HOT = "Café \"24/7\"";
  private static final Cluster CLUSTER = Cluster.standard(3, Settings.DEFAULTS);
  private static final Receipt SAVED = new Receipt.Saved(new Stamp(1, 2));
  private static final Receipt BUSY =
      new Receipt.Refused(
          Refusal.OVERLOADED, "Busy.", new BusyKeys(new Layout(CLUSTER).partitionOf(HOT), HOT));

  private static final String SECOND_HOT = "second";
  private static final Receipt SECOND_BUSY =
      new Receipt.Refused(
          Refusal.OVERLOADED,
          "Busy.",
          new BusyKeys(new Layout(CLUSTER).partitionOf(SECOND_HOT), SECOND_HOT));

  /** Only node 0 has a hold for this key's events. */
  private static final String HELD = "held";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<ServerSocket> nodes = new ArrayList<>();
  private final Set<Integer> offeredHot = ConcurrentHashMap.newKeySet();
  private final List<String> saved = new CopyOnWriteArrayList<>();
  private volatile boolean isBusy = true;
  private volatile int silentNode = -1;
  private volatile int unavailableNode = -1;
  private TidemarkClient client;

  @BeforeEach
  void start() throws IOException {
    for (int node = 0; node < CLUSTER.size(); node++) {
      nodes.add(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
    }
    IntStream.range(0, nodes.size()).forEach(node -> threads.execute(() -> accept(node)));
    client =
        TidemarkClient.connect(
            new ClientConfig(addresses().subList(0, 1)).maxBytesInFlight(16 << 10));
  }

  @AfterEach
  void stop() throws IOException {
    isBusy = false;
    client.close();
    for (ServerSocket node : nodes) {
      node.close();
    }
    threads.shutdown();
  }

  @Test
  void otherKeysAreSavedWhileABusyOneWaitsForItsOwnNode() {
    List<CompletableFuture<Receipt>> hot = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      hot.add(client.send(0, Event.authorization("hot" + i, HOT, 1)));
      assertThat(client.send(0, Event.authorization("other" + i, "other", 1)).join())
          .isEqualTo(SAVED);
    }
    assertThat(hot).noneMatch(CompletableFuture::isDone);

    isBusy = false;

    assertThat(hot).allMatch(receipt -> receipt.join().equals(SAVED));
    assertThat(offeredHot).containsExactly(0);
    assertThat(saved).hasSize(100).doesNotHaveDuplicates();
  }

  @Test
  void aBusyKeyLeavesHalfOfTheRoomToOthersAndItsExcessIsRefusedByName() {
    client.send(0, Event.authorization("hot", HOT, 1));
    client.send(0, Event.authorization("other", "other", 1)).join();
    CompletableFuture<Receipts> outcome;
    int batch = 0;
    do {
      EventWriter run = new EventWriter(1024);
      for (int i = 0; i < 20; i++) {
        run.add(Event.authorization(batch + "-" + i, i == 7 ? "other" : HOT, 1).withSent(1));
      }
      outcome = new CompletableFuture<>();
      assertThat(client.trySend(0, run.toBytes(), run.count(), outcome::complete)).isTrue();
      // It follows that batch on the connection.
      client.send(0, Event.authorization("after" + batch++, "other", 1)).join();
    } while (!outcome.isDone());

    assertThat(outcome.join().get(7)).isEqualTo(SAVED);
    assertThat(List.of(0, 6, 8, 19)).map(outcome.join()::get).containsOnly(BUSY);
  }

  @Test
  void aBusyKeyGoesToAnotherNodeWhenItsOwnFails() throws IOException {
    CompletableFuture<Receipt> hot = client.send(1, Event.authorization("hot", HOT, 1));
    client.send(1, Event.authorization("other", "other", 1)).join();

    nodes.get(1).close();
    isBusy = false;

    assertThat(hot.join()).isEqualTo(SAVED);
  }

  @Test
  void aBusyKeyLeavesANodeThatFallsSilentBeforeItsDeadline() throws IOException {
    reconnect(Duration.ofSeconds(10));
    CompletableFuture<Receipt> first = client.send(1, Event.authorization("hot", HOT, 1));
    client.send(1, Event.authorization("other", "other", 1)).join();

    silentNode = 1;
    isBusy = false;
    String[] keys = Collections.nCopies(2_000, HOT).toArray(String[]::new);
    var batches = List.of(trySend(1, "a", keys), trySend(1, "b", keys), trySend(1, "c", keys));

    assertThat(first.join()).isEqualTo(SAVED);
    assertThat(batches).map(CompletableFuture::join).containsOnly(new Receipts(SAVED, Map.of()));
  }

  @Test
  void anEventThatRunsOutOfTimeIsNeverRefusedInAnotherKeysName() throws IOException {
    reconnect(Duration.ofSeconds(3));
    String[] keys = new String[400];
    Arrays.setAll(keys, i -> i % 2 == 0 ? HOT : SECOND_HOT);
    // They leave before the first refusal, and so are not split.
    var batches = IntStream.range(0, 40).mapToObj(i -> trySend(0, i + "-", keys)).toList();

    assertThat(batches)
        .allSatisfy(
            batch ->
                assertThat(List.of(0, 1))
                    .map(batch.join()::get)
                    .containsExactly(BUSY, SECOND_BUSY));
  }

  @Test
  void aHeldEventReturnsToItsNodeFromOneThatRefusedABusyKeyOfItsBatch() throws IOException {
    reconnect(Duration.ofSeconds(10));
    unavailableNode = 0;
    CompletableFuture<Receipts> batch = trySend(0, "a", HOT, HELD);
    while (offeredHot.isEmpty()) {
      Thread.onSpinWait();
    }
    client.send(offeredHot.iterator().next(), Event.authorization("other", "other", 1)).join();

    isBusy = false;
    unavailableNode = -1;

    assertThat(List.of(0, 1)).map(batch.join()::get).containsOnly(SAVED);
  }

  @Test
  void closingWaitsUntilTheLastReceiptsHaveBeenGiven() throws InterruptedException {
    EventWriter run = new EventWriter(1024);
    run.add(Event.authorization("last", "other", 1).withSent(1));
    Thread closer = new Thread(client::close);
    CompletableFuture<Thread.State> closerMeanwhile = new CompletableFuture<>();
    BatchListener listener =
        outcome -> {
          closer.start();
          while (closer.getState() == Thread.State.RUNNABLE) {
            Thread.onSpinWait();
          }
          closerMeanwhile.complete(closer.getState());
        };

    assertThat(client.trySend(0, run.toBytes(), 1, listener)).isTrue();

    assertThat(closerMeanwhile.join()).isNotEqualTo(Thread.State.TERMINATED);
    closer.join();
  }

  private void reconnect(Duration deadline) throws IOException {
    client.close();
    client = TidemarkClient.connect(new ClientConfig(addresses().subList(0, 1)).deadline(deadline));
  }

  private CompletableFuture<Receipts> trySend(int node, String idPrefix, String... keys) {
    EventWriter run = new EventWriter(1024);
    for (String key : keys) {
      run.add(Event.authorization(idPrefix + run.count(), key, 1).withSent(1));
    }
    CompletableFuture<Receipts> outcome = new CompletableFuture<>();
    assertThat(client.trySend(node, run.toBytes(), run.count(), outcome::complete)).isTrue();
    return outcome;
  }

  private List<String> addresses() {
    return nodes.stream().map(node -> "http://127.0.0.1:" + node.getLocalPort()).toList();
  }

  private void accept(int node) {
    try {
      while (true) {
        Socket socket = nodes.get(node).accept();
        threads.execute(() -> serve(node, socket));
      }
    } catch (IOException closed) {
      // The node has been stopped.
    }
  }

  private void serve(int node, Socket socket) {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      in.readInt();
      while (true) {
        byte[] length = in.readNBytes(4);
        if (length.length < 4 || nodes.get(node).isClosed()) {
          return;
        }
        var frame = new WireReader(in.readNBytes(new WireReader(length).int32()));
        Frame type = Frame.values()[frame.int8()];
        long call = frame.varint();
        WireWriter body = new WireWriter();
        switch (type) {
          case HELLO ->
              reply(
                  socket, Frame.WELCOME, call, new Welcome(node, 7, true, true, true).write(body));
          case DESCRIBE ->
              reply(
                  socket,
                  Frame.DIRECTORY,
                  call,
                  new ClusterDirectory(CLUSTER, List.of(), addresses()).write(body));
          case SUBMIT -> {
            if (node != silentNode) {
              Receipts receipts = judge(node, EventBatch.read(frame, frame.remaining()));
              reply(socket, Frame.RECEIPTS, call, ReceiptCodec.write(body, receipts));
            }
          }
          default -> {}
        }
      }
    } catch (IOException closed) {
      // The client has hung up.
    }
  }

  private static void reply(Socket socket, Frame type, long call, WireWriter body)
      throws IOException {
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(type.header(call, body.size()));
    socket.getOutputStream().write(body.toBytes());
  }

  private Receipts judge(int node, EventBatch events) {
    if (node == unavailableNode) {
      return new Receipts(new Receipt.Refused(Refusal.UNAVAILABLE, "Not now."), Map.of());
    }
    Map<Integer, Receipt> refused = new HashMap<>();
    EventCursor cursor = events.cursor();
    for (int position = 0; cursor.next(); position++) {
      Event event = cursor.toEvent();
      if (event.key().equals(HOT)) {
        offeredHot.add(node);
      }
      if (event.key().equals(HOT) && isBusy) {
        refused.put(position, BUSY);
      } else if (event.key().equals(SECOND_HOT) && isBusy) {
        refused.put(position, SECOND_BUSY);
      } else if (event.key().equals(HELD) && node != 0) {
        refused.put(position, new Receipt.Refused(Refusal.FRONTIER_PASSED, "Too late."));
      } else {
        saved.add(event.id());
      }
    }
    return new Receipts(SAVED, refused);
  }
}
