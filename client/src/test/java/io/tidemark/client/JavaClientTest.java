package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.internal.PlatformDependent;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against real processes, with TLS and tokens. */
@Timeout(180)
@Tag("slow")
class JavaClientTest {
  private static final int VICTIM = 0;
  private static final Duration WAIT = Duration.ofSeconds(60);

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster =
        LocalCluster.start(
            new LocalSpec(dir).nodes(3).perProcess(2).alone(Set.of(VICTIM)).secure(true));
  }

  @BeforeEach
  void repair() {
    if (!cluster.running(VICTIM)) {
      cluster.startNode(VICTIM);
    }
    cluster.awaitReady();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckedExceptionSkipsNoFinalEvenIfItsListenerHasClosedTheStream(boolean closes)
      throws Exception {
    try (TidemarkClient client = connect(cluster.token() + "\n")) {
      String key = "checked-" + closes;
      var saved = (Receipt.Saved) client.send(Event.signal(key, key)).get();
      long window = client.layout().settings().windowOf(saved.stamp().midpoint());
      CompletableFuture<ResultStream> stream = new CompletableFuture<>();
      CompletableFuture<ResultBlock> given = new CompletableFuture<>();
      stream.complete(
          client.subscribe(
              Interest.ALL_FINALS.withKeys(KeyFilter.only(List.of(key))),
              Position.at(window),
              new Subscription.Listener() {
                @Override
                public void onFinal(ResultBlock block, int owner) {
                  if (closes) {
                    stream.join().close();
                  }
                  given.complete(block);
                  PlatformDependent.throwException(new IOException("As in Kotlin."));
                }

                @Override
                public void onEnd(Answer why) {}
              }));
      assertThat(given).succeedsWithin(WAIT);
      // Its receipt comes on the listener's thread, and so after the throw.
      client.send(Event.signal("later", "later-" + key)).get();

      ResultBlock failed = given.join();
      Position last = stream.join().position().get();
      assertThat(last.next(failed.partition())).isEqualTo(failed.window());
    }
  }

  @Test
  void aListenerThatThrowsEndsItsStreamBeforeThatFinal() throws Exception {
    try (TidemarkClient client = connect(cluster.token() + "\n")) {
      var saved = (Receipt.Saved) client.send(Event.signal("s", "thrower")).get();
      long window = client.layout().settings().windowOf(saved.stamp().midpoint());
      Position from = Position.at(window);
      List<ResultBlock> given = new ArrayList<>();

      for (int attempt = 0; attempt < 2; attempt++) {
        CompletableFuture<Answer> end = new CompletableFuture<>();
        ResultStream stream =
            client.subscribe(
                Interest.ALL_FINALS.withKeys(KeyFilter.only(List.of("thrower"))),
                from,
                new Subscription.Listener() {
                  @Override
                  public void onFinal(ResultBlock block, int owner) {
                    given.add(block);
                    throw new IllegalStateException("A listener's own bug.");
                  }

                  @Override
                  public void onEnd(Answer why) {
                    end.complete(why);
                  }
                });
        assertThat(end).succeedsWithin(WAIT).asString().contains("Invalid", "own bug");
        from = stream.position().get();
      }

      assertThat(given).map(ResultBlock::window).containsExactly(window, window);
    }
  }

  @Test
  void callsForTotalsThatShareQueriesEachGetTheirOwnKeys() throws Exception {
    try (TidemarkClient client = connect(cluster.token())) {
      List<String> keys = IntStream.range(0, 50).mapToObj(n -> "scored" + n).toList();
      keys.stream()
          .map(key -> client.send(Event.authorization("a", key, 1 + keys.indexOf(key))))
          .toList()
          .forEach(CompletableFuture::join);
      while (client.totals(keys, 30).get().stream().mapToLong(one -> one.totals().count()).sum()
          < keys.size()) {
        Thread.sleep(10);
      }

      var calls =
          IntStream.range(0, 2_000)
              .mapToObj(n -> client.totals(List.of("idle" + n, keys.get(n % 50)), 30))
              .toList();

      for (int n = 0; n < calls.size(); n++) {
        assertThat(calls.get(n).get())
            .hasSize(60)
            .filteredOn(one -> one.totals().count() > 0)
            .map(one -> one.key() + " " + one.totals().sum())
            .containsExactly(keys.get(n % 50) + " " + (1 + n % 50));
      }
      assertThatThrownBy(() -> client.totals(keys, 31)).hasMessageContaining("give 1 to 30");
    }
  }

  @Test
  void aStreamWithAnEndFinishesAndItsEventsCanBeListed() throws Exception {
    try (TidemarkClient client = connect(cluster.token())) {
      var saved = (Receipt.Saved) client.send(Event.signal("s", "bounded")).get();
      Answer.Found found =
          client
              .findEvent("bounded", Kind.SIGNAL, "s", saved.stamp().earliest(), WAIT)
              .get()
              .orElseThrow();
      long window = found.event().savedStamp().window(Micros.SECOND);
      List<Long> windows = new ArrayList<>();
      CompletableFuture<List<Long>> finished = new CompletableFuture<>();
      ResultStream stream =
          client.subscribe(
              Interest.ALL_FINALS.withKeys(KeyFilter.only(List.of("bounded"))).to(window + 1),
              Position.at(window),
              new Subscription.Listener() {
                @Override
                public void onFinal(ResultBlock block, int owner) {
                  windows.add(block.window());
                }

                @Override
                public void onFinished() {
                  finished.complete(windows);
                }

                @Override
                public void onEnd(Answer why) {
                  finished.completeExceptionally(new AssertionError(why));
                }
              });

      assertThat(finished).succeedsWithin(WAIT).isEqualTo(List.of(window));
      assertThat(stream.position().get()).isEqualTo(Position.at(window + Micros.SECOND));
      assertThat(client.events("bounded", window, null, 1, WAIT).get())
          .isEqualTo(new Answer.Events(true, List.of(found.event())));
      assertThat(client.events("bounded", window, null, Integer.MAX_VALUE, WAIT).get())
          .isEqualTo(new Answer.Events(true, List.of(found.event())));
      assertThatThrownBy(() -> client.events("bounded", window, null, 0, WAIT))
          .hasMessageContaining("at least 1");
      assertThat(
              client
                  .result("bounded", window + 3_600 * Micros.SECOND, Duration.ZERO)
                  .get()
                  .completeBeforeMicros())
          .isBetween(window, now());
    }
  }

  @Test
  void aStreamKeepsItsLastPositionOnceItsClientIsClosed() throws Exception {
    Finals finals = new Finals();
    long start = now();
    ResultStream stream;
    Thread thread;
    try (TidemarkClient client = connect(cluster.token())) {
      stream = client.subscribe(Interest.ALL_FINALS, Position.at(start), finals);
      finals.awaitCompleteAfter(start);
      thread = finals.thread;
    }
    Position atOnce = stream.position().get(WAIT.toSeconds(), TimeUnit.SECONDS);
    thread.join();

    assertThat(atOnce.window()).isGreaterThan(start);
    assertThat(stream.position()).isCompletedWithValue(atOnce);
  }

  @Test
  void everySendThatRacesCloseIsAnsweredOrTurnedDown() throws Exception {
    for (int round = 0; round < 3; round++) {
      TidemarkClient client =
          TidemarkClient.connect(config(cluster.token()).maxBytesInFlight(1 << 11));
      List<CompletableFuture<Receipt>> receipts = new CopyOnWriteArrayList<>();
      // With so little room, most of the senders are waiting for some when the client closes.
      List<Thread> senders =
          Stream.generate(() -> new Thread(() -> sendUntilClosed(client, receipts)))
              .limit(8)
              .toList();
      senders.forEach(Thread::start);
      client.send(Event.signal("s", "racer")).get();
      client.close();
      for (Thread sender : senders) {
        sender.join();
      }
      assertThat(CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new)))
          .succeedsWithin(WAIT);
    }
  }

  private static void sendUntilClosed(
      TidemarkClient client, List<CompletableFuture<Receipt>> receipts) {
    assertThatThrownBy(
            () -> {
              while (true) {
                receipts.add(client.send(Event.signal("s", "racer")));
              }
            })
        .hasMessage("The client is closed.");
  }

  @Test
  void nothingIsMissedOrRepeatedWhenTheNearestNodeIsKilledAndTheSubscriberStartsAgain()
      throws Exception {
    Finals finals = new Finals();
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    Position position;
    try (TidemarkClient client = connect(cluster.token())) {
      ResultStream stream =
          client.subscribe(Interest.ALL_FINALS, Position.at(now() - Micros.SECOND), finals);
      sendSome(client, receipts);
      finals.awaitCompleteAfter(now());
      sendSome(client, receipts);
      cluster.kill(VICTIM);
      sendSome(client, receipts);
      finals.awaitCompleteAfter(now());
      sendSome(client, receipts);
      stream.pause();
      position = stream.position().get();
    }
    try (TidemarkClient client = connect(cluster.token())) {
      client.subscribe(Interest.ALL_FINALS, position, finals);
      finals.awaitCompleteAfter(now() + Micros.SECOND);
    }

    assertThat(receipts).allMatch(receipt -> receipt.join() instanceof Receipt.Saved);
    List<Result> results =
        finals.results.stream().filter(result -> result.key().startsWith("kill-")).toList();
    assertThat(results)
        .extracting(result -> result.key() + "@" + result.window())
        .doesNotHaveDuplicates();
    assertThat(results.stream().mapToLong(result -> result.totals().count()).sum())
        .isEqualTo(receipts.size());
  }

  @Test
  void aBatchForAPausedNodeIsSavedElsewhereAndEveryAttemptIsReported() throws Exception {
    long sent = now();
    EventWriter run = new EventWriter(64);
    run.add(Event.authorization("a1", "paused", 700).withSent(sent));
    run.add(Event.authorization("a2", "", 1).withSent(sent));
    Attempts attempts = new Attempts();
    try (TidemarkClient client = connect(cluster.token())) {
      client.warmUp().get();
      cluster.pause(VICTIM);
      try {
        assertThat(client.trySend(VICTIM, run.toBytes(), run.count(), attempts)).isTrue();
        assertThat(attempts.outcome.get().get(0)).isInstanceOf(Receipt.Saved.class);
        assertThat(attempts.outcome.get().get(1))
            .hasFieldOrPropertyWithValue("refusal", Refusal.MALFORMED);
        assertThat(attempts.nodes).doesNotContain(VICTIM);
      } finally {
        cluster.resume(VICTIM);
      }
      attempts.done.get();
      assertThat(attempts.nodes).containsOnlyOnce(VICTIM);

      Answer.Found found =
          client.findEvent("paused", Kind.AUTHORIZATION, "a1", sent, WAIT).get().orElseThrow();
      assertThat(
              client
                  .result("paused", found.event().stamp().window(Micros.SECOND), WAIT)
                  .get()
                  .totals()
                  .sum())
          .isEqualTo(700);
    }
  }

  @Test
  void anotherNodesFrontierDoesNotRefuseAnEventForTheChosenNode() throws Exception {
    long past = now() - 10 * Micros.SECOND;
    Event event = Event.signal("s", "chosen").withStamp(new Stamp(past, past));
    ClientConfig config =
        config(cluster.token()).region(regionOf(VICTIM + 1)).deadline(Duration.ofSeconds(5));
    try (TidemarkClient client = TidemarkClient.connect(config)) {
      client.warmUp().get();
      cluster.kill(VICTIM);
      while (!isRefusedForGood(client.send(event).get())) {
        Thread.sleep(100);
      }

      assertThat(client.send(VICTIM, event).get()).matches(receipt -> !isRefusedForGood(receipt));
    }
  }

  private static boolean isRefusedForGood(Receipt receipt) {
    return receipt instanceof Receipt.Refused refused && !refused.refusal().tryAnotherNode();
  }

  @Test
  void aHoldKeepsAWindowOpenForEventsWithTheirOwnStamps() throws Exception {
    // A node that stalls for 400 ms loses its lane, and its holds with it. This one shares its
    // process with a majority, so nobody can take the lane meanwhile.
    ClientConfig steady = config(cluster.token()).region(regionOf(VICTIM + 1));
    try (TidemarkClient client = TidemarkClient.connect(steady)) {
      client.warmUp().get();
      long past = now() - 10 * Micros.SECOND;
      Held refused = client.hold(client.homeNode(), "late", past).get();
      assertThat(((Held.Not) refused).why().refusal()).isEqualTo(Refusal.FRONTIER_PASSED);
      assertThatThrownBy(() -> client.holdAsFarAs(client.homeNode(), "late", past / Micros.MILLI))
          .isInstanceOf(IllegalArgumentException.class);
      long stopped = ((Held.At) client.holdAsFarAs(client.homeNode(), "late", past).get()).from();
      assertThat(stopped).isGreaterThan(past);
      long time = stopped + Micros.MILLI;
      assertThat(client.hold(client.homeNode(), "late", time).get()).isEqualTo(new Held.At(time));
      Stamp stamp = new Stamp(time, time + 1);
      long window = stamp.window(Micros.SECOND);
      assertThat(client.result("held", window, Duration.ofSeconds(3)).get().stage())
          .isEqualTo(Stage.PROVISIONAL);

      var authorization = client.send(Event.authorization("a", "held", 5).withStamp(stamp));
      var signal = client.send(Event.signal("s", "held").withStamp(stamp));
      int identity = ((Receipt.Saved) signal.get()).identity();
      assertThat(identity).isNotZero();
      assertThat(((Receipt.Saved) authorization.get()).identity()).isEqualTo(identity);
      assertThat(List.of(authorization.get(), signal.get())).containsOnly(new Receipt.Saved(stamp));
      client.send(Event.authorization("b", "lonely", 7).withStamp(stamp)).get();
      assertThat(client.liftHold(client.homeNode(), "late").get()).isTrue();

      var waited = client.pairs("held", window, Grade.POSSIBLE, null, 10, WAIT);
      assertThat(client.result("held", window, WAIT).get().stage()).isEqualTo(Stage.FINAL);
      assertThat(waited.get().isFinal()).isTrue();
      assertThat(client.pairs("held", window, Grade.POSSIBLE, null, 10).get().pairs())
          .containsExactly(new Pair("a", "s", Grade.CERTAIN));
      assertThat(
              client.pairsWithEvents("held", window, Grade.CERTAIN, null, 10, WAIT).get().pairs())
          .map(pair -> pair.authorizationEvent().id() + pair.signalEvent().id())
          .containsExactly("as");
      assertThat(client.unpaired("held", window, Grade.POSSIBLE, null, 10, WAIT).get().pairs())
          .isEmpty();
      assertThat(client.unpaired("lonely", window, Grade.CERTAIN, null, 10, WAIT).get().pairs())
          .singleElement()
          .matches(pair -> pair.signal() == null && pair.authorizationEvent().amount() == 7);
    }
  }

  @Test
  void halfASurrogatePairIsMalformedRatherThanAQuestionMark() throws Exception {
    String cut = "a" + Character.highSurrogate(0x1F600);
    try (TidemarkClient client = connect(cluster.token())) {
      for (Event event :
          List.of(
              Event.signal(cut, "cut"),
              Event.signal("s", cut),
              Event.signal("s", "cut").withDevice(cut))) {
        assertThat(client.send(event.withSent(now())).get())
            .hasFieldOrPropertyWithValue("refusal", Refusal.MALFORMED);
      }
      client.send(Event.signal("a?", "cut").withSent(now())).get();
      assertThatThrownBy(() -> client.findEvent("cut", Kind.SIGNAL, cut, null, Duration.ZERO).get())
          .hasMessageContaining("printable ASCII");
    }
  }

  @Test
  void aReadWithATimeInMillisecondsIsRefusedByName() throws Exception {
    long millis = System.currentTimeMillis();
    try (TidemarkClient client = connect(cluster.token())) {
      assertThatThrownBy(() -> client.findEvent("k", Kind.SIGNAL, "s", millis, WAIT).get())
          .hasMessageContaining("looks like milliseconds");
      assertThatThrownBy(
              () -> client.subscribe(Interest.ALL_FINALS.to(millis), Position.at(0), null))
          .hasMessageContaining("looks like milliseconds");
    }
  }

  @Test
  void halfASurrogatePairIsMalformedInARunAndInAHoldsNameToo() throws Exception {
    String cut = "a" + Character.highSurrogate(0x1F600);
    EventWriter run = new EventWriter(64);
    run.add(Event.signal(cut, "cut").withSent(now()));
    run.add(Event.signal("s", cut).withSent(now()));
    run.add(Event.signal("s", "cut").withDevice(cut).withSent(now()));
    try (TidemarkClient client = connect(cluster.token())) {
      CompletableFuture<Receipts> receipts = new CompletableFuture<>();
      client.trySend(1, run.toBytes(), run.count(), receipts::complete);

      for (int position = 0; position < run.count(); position++) {
        assertThat(receipts.get().get(position))
            .hasFieldOrPropertyWithValue("refusal", Refusal.MALFORMED);
      }
      assertThat(client.holdAsFarAs(1, cut, now()).get())
          .hasFieldOrPropertyWithValue("why.refusal", Refusal.MALFORMED);
    }
  }

  @Test
  void aSignalsAmountIsRefusedRatherThanDropped() throws Exception {
    Event signal = new Event("s", "amount", Kind.SIGNAL, 4200, null, now(), null);
    try (TidemarkClient client = connect(cluster.token())) {
      assertThat(client.send(signal).get())
          .hasFieldOrPropertyWithValue("refusal", Refusal.MALFORMED);
    }
    EventWriter run = new EventWriter(64);
    byte[] name = {'s'};
    assertThatThrownBy(() -> run.add(signal)).hasMessageContaining("no amount");
    assertThatThrownBy(() -> run.add(Kind.SIGNAL, name, name, null, 4200, now()))
        .hasMessageContaining("no amount");
    assertThat(run.size()).isZero();
  }

  @Test
  void aStrangerIsToldWhyItIsNotLetIn() throws Exception {
    assertThatThrownBy(() -> connect("guess"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("token is missing or unknown");
    assertThatThrownBy(
            () ->
                TidemarkClient.connect(
                    new ClientConfig(cluster.addresses()).token(cluster.token())))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("certification path");
    try (TidemarkClient reader = connect(token(Permission.READ))) {
      assertThatThrownBy(() -> reader.send(Event.signal("s", "m")))
          .isInstanceOf(TidemarkException.class)
          .hasMessageContaining("right to send");
    }
  }

  @Test
  void aHoldNeedsItsOwnRightAndAProperName() throws Exception {
    try (TidemarkClient sender = connect(token(Permission.SEND));
        TidemarkClient holder = connect(token(Permission.HOLD))) {
      assertThat(sender.mayHold()).isFalse();
      assertThatThrownBy(() -> sender.hold(sender.homeNode(), "h", now()).get())
          .hasMessageContaining("right to hold");
      assertThatThrownBy(() -> sender.liftHold(sender.homeNode(), "h").get())
          .hasMessageContaining("right to hold");

      assertThat(holder.mayHold()).isTrue();
      Held held = holder.hold(holder.homeNode(), "h".repeat(1 << 20), Micros.NEVER).get();
      assertThat(((Held.Not) held).why().refusal()).isEqualTo(Refusal.MALFORMED);
    }
  }

  private static void sendSome(TidemarkClient client, List<CompletableFuture<Receipt>> receipts) {
    for (int i = 0; i < 5_000; i++) {
      receipts.add(client.send(Event.authorization("a" + receipts.size(), "kill-" + i % 100, i)));
    }
  }

  private static TidemarkClient connect(String token) throws IOException {
    return TidemarkClient.connect(config(token));
  }

  private static ClientConfig config(String token) {
    return new ClientConfig(cluster.addresses())
        .region(regionOf(VICTIM))
        .token(token)
        .tls(cluster.sslContext());
  }

  private static String regionOf(int node) {
    return cluster.cluster().regions().names().get(cluster.cluster().region(node));
  }

  private static String token(Permission permission) {
    return new Credentials(cluster.dir()).token(permission);
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }

  private static final class Finals implements Subscription.Listener {
    final List<Result> results = new CopyOnWriteArrayList<>();
    final BlockingQueue<Long> completeBefore = new LinkedBlockingQueue<>();
    volatile Thread thread;

    void awaitCompleteAfter(long time) throws InterruptedException {
      while (completeBefore.take() <= time) {}
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {
      results.addAll(block.toList());
    }

    @Override
    public void onCompleteBefore(long window) {
      thread = Thread.currentThread();
      completeBefore.add(window);
    }

    @Override
    public void onEnd(Answer why) {
      completeBefore.add(Micros.NEVER);
    }
  }

  private static final class Attempts implements BatchListener {
    final List<Integer> nodes = new CopyOnWriteArrayList<>();
    final CompletableFuture<Receipts> outcome = new CompletableFuture<>();
    final CompletableFuture<Void> done = new CompletableFuture<>();

    @Override
    public void onAttempt(int node, int[] positions, Receipts receipts) {
      nodes.add(node);
    }

    @Override
    public void onSettled(Receipts receipts) {
      outcome.complete(receipts);
    }

    @Override
    public void onDone() {
      done.complete(null);
    }
  }
}
