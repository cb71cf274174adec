package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.netty.util.internal.PlatformDependent;
import io.tidemark.cli.Main;
import io.tidemark.client.AlertStream;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.ViewLookUp;
import io.tidemark.client.ViewReader;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.OnCluster;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The commands and the Java client read one view of a real cluster. */
@OnCluster
@Tag("slow")
class ViewReadersTest {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final String ESCAPE = "a/\u001b[2J";
  private static final String SQL =
      """
      CREATE VIEW %s AS SELECT till, amount, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
      GROUP BY till, amount, window_start, window_end HAVING n >= 2
      """;

  private static long end;

  private record Run(int exit, String out, String err) {}

  @BeforeAll
  static void send() {
    HttpTestClient node = SharedClusters.node(0);
    sql("ALTER TABLE events ADD till STRING;" + SQL.formatted("twice"));
    long start = SavedEventsFixture.holdFreshWindow(node, "twice");
    end = start + Micros.SECOND;
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int shop = 0; shop < 2; shop++) {
      SavedEventsFixture.add(events, "shop" + shop, "a1", start, 100, 104)
          .put("amount", 7)
          .put("till", "");
      SavedEventsFixture.add(events, "shop" + shop, "a2", start, 700, 900 + 200 * shop)
          .put("amount", -5)
          .put("till", ESCAPE);
    }
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/twice", "");
  }

  @Test
  void theCommandsListReadAndFollow() {
    String at = "--window-end=" + end;

    assertThat(run("list").out()).containsPattern("twice .* 1s +2s +till, amount +n");
    assertThat(run("get", "twice", ESCAPE, "-5", at, "--wait=60s").out())
        .contains("a/\\u001b[2J, -5", "likely", "n=2 (1 to 2)");
    assertThat(run("get", "TWICE", "", "7", at, "--wait=60s", "--json"))
        .matches(get -> get.exit() == 0 && get.out().contains("\"grade\":\"certain\""));
    assertThat(
            run(
                    "get",
                    "twice",
                    "",
                    "7",
                    "--wait=0",
                    "--window-end=" + (end + 3_600 * Micros.SECOND))
                .exit())
        .isEqualTo(ExitCodes.NO);
    assertThat(
            run("alerts", "twice", "--from=0", "--to=" + (end + 4 * Micros.SECOND), "--json").out())
        .hasLineCount(5);
    assertThat(run("alerts", "twice", "--from=0", "--count=2").out()).hasLineCount(3);
    assertThat(run("get", "twice", "x").err()).contains("{till}/{amount}");
    assertThat(run("alerts", "absent"))
        .matches(alerts -> alerts.exit() == 1 && alerts.err().contains("no view 'absent'"));
  }

  @Test
  void aPaymentsAlertReachesTheCommandAndTheClientAndItsViewHasNoKeys() throws IOException {
    HttpTestClient node = SharedClusters.node(0);
    sql(
        """
    CREATE VIEW second_try AS SELECT * FROM (
      SELECT till, COUNT(*) OVER (PARTITION BY till ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING) AS n
      FROM events WHERE device = 'second_try')
    WHERE n >= 2""");
    long start = SavedEventsFixture.holdFreshWindow(node, "second_try");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    for (int shop = 0; shop < 2; shop++) {
      SavedEventsFixture.add(
              events, "try" + shop, "a" + shop, start, 100 + 20 * shop, 160 + 20 * shop)
          .put("amount", 900 + shop)
          .put("till", ESCAPE)
          .put("device", "second_try");
    }
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/second_try", "");

    assertThat(run("alerts", "second_try", "--from=0", "--count=2").out())
        .containsPattern("LATEST .* KEY, ID")
        .containsPattern(
            "try1, a1 +likely +final, partial +till=a/\\\\u001b\\[2J  n=2 \\(1 to 2\\)");
    assertThat(run("list").out()).containsPattern("second_try .* event +1m +till +till, n");
    assertThat(run("get", "second_try", "x").err()).contains("has no keys to read");
    try (TidemarkClient client = connect()) {
      ViewReader view = client.view("second_try");
      OneAlert first = new OneAlert(view, AlertPosition.before(0));
      assertThat(first.alert.join().grade()).isEqualTo(AlertGrade.POSSIBLE);
      ViewResult second =
          new OneAlert(view, AlertPosition.parse(first.stream.join().position().format()))
              .alert.join();
      assertThat(second.event())
          .isEqualTo(
              new JudgedEvent(
                  "a1",
                  "try1",
                  "authorization",
                  new Stamp(start + 120_000, start + 180_000),
                  Map.of("till", ESCAPE)));
      assertThat(second.named()).isEqualTo(Map.of("n", Bounds.of(2, 1, 2)));
      assertThatThrownBy(() -> view.fresh(List.of("x")))
          .hasMessageContaining("has no keys to read");
    }
    sql("DROP VIEW second_try");
  }

  @Test
  void theClientReadsAKey() throws IOException {
    try (TidemarkClient client = connect()) {
      ViewReader view = client.view("Twice");

      assertThat(client.views().join()).contains(view.outline());
      ViewResult result = view.result(List.of(ESCAPE, -5), end, WAIT).join();
      assertThat(view.outline().named(result)).isEqualTo(Map.of("n", Bounds.of(2, 1, 2)));
      assertThat(view.result(List.of("idle", 1L), WAIT).join().status()).isEqualTo(Status.FINAL);
      assertThatThrownBy(() -> view.result(List.of("", 7), end + 1, WAIT).join())
          .hasMessageContaining("No window of the view ends at");
      assertThatThrownBy(() -> view.result(List.of("", "7"), WAIT).join())
          .hasMessageContaining("'amount' must be");
      assertThatThrownBy(() -> view.result(List.of(""), WAIT).join())
          .hasMessageContaining("[till, amount]");
      assertThatThrownBy(() -> client.view("absent")).isInstanceOf(TidemarkException.class);
    }
  }

  @Test
  void aScorerCountsEachPaymentOnceAndFollowsANewVersion() throws IOException {
    String sql =
        """
        CREATE OR REPLACE VIEW scored AS SELECT device, COUNT(*) AS %s
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
        GROUP BY device, window_start, window_end""";
    sql(sql.formatted("n"));
    try (TidemarkClient client = connect()) {
      ViewReader view = client.view("scored");
      List<ViewLookUp> keys = List.of(view.key("scored"), view.key("unused"));
      for (long count = 1; count <= 4; count++) {
        Event payment = Event.authorization("p" + count, "scored" + count, 5).withDevice("scored");
        CompletableFuture<Receipt> receipt = client.send(payment);
        assertThat(client.fresh(keys, payment).join())
            .extracting(one -> one.value("n").value().longValue())
            .containsExactly(count, 0L);
        assertThat(receipt.join()).isInstanceOf(Receipt.Saved.class);
        long saved = count;
        SharedClusters.await(
            () -> view.fresh(List.of("scored")).join().value("n").value().longValue() == saved);
      }
      assertThatThrownBy(() -> client.fresh(List.of(view.key(7))))
          .hasMessageContaining("'device' must be");

      sql(sql.formatted("renamed"));
      assertThat(client.fresh(keys).join().get(0).result().named()).containsOnlyKeys("renamed");
      assertThat(run("raised", "scored")).isEqualTo(new Run(0, "", "No key is raised.\n"));
      sql("DROP VIEW scored");
      assertThatThrownBy(() -> client.fresh(keys).join())
          .hasMessageContaining("replaced or dropped");
    }
  }

  @Test
  void aStreamGoesOnFromTheMiddleOfAWindowInAnotherClient() throws IOException {
    List<String> alerts = new ArrayList<>();
    String stored = AlertPosition.before(0).format();
    while (alerts.size() < 5) {
      try (TidemarkClient client = connect()) {
        OneAlert one = new OneAlert(client.view("twice"), AlertPosition.parse(stored));
        ViewResult alert = one.alert.join();
        alerts.add(
            (alert.endMicros() - end) / Micros.SECOND
                + " "
                + alert.key().values().get(1)
                + " "
                + alert.grade().code());
        stored = one.stream.join().position().format();
      }
    }

    assertThat(alerts)
        .containsExactly("0 7 certain", "0 -5 likely", "1 -5 certain", "2 7 none", "2 -5 none");
  }

  @Test
  void aListenerThatThrowsEndsItsStreamBeforeThatAlert() throws IOException {
    assertEndsBeforeTheAlertThatThrows(new IllegalStateException("A listener's own bug."));
  }

  @Test
  void soDoesOneThatThrowsACheckedException() throws IOException {
    assertEndsBeforeTheAlertThatThrows(new IOException("A Kotlin listener's own bug."));
  }

  private void assertEndsBeforeTheAlertThatThrows(Exception thrown) throws IOException {
    List<ViewResult> given = new ArrayList<>();
    CompletableFuture<Answer> ended = new CompletableFuture<>();
    var failsAtTheSecond =
        new AlertStream.Listener() {
          @Override
          public void onAlert(ViewResult alert) {
            given.add(alert);
            if (given.size() == 2) {
              PlatformDependent.throwException(thrown);
            }
          }

          @Override
          public void onEnd(Answer why) {
            ended.complete(why);
          }
        };
    try (TidemarkClient client = connect()) {
      ViewReader view = client.view("twice");
      AlertStream stream = view.subscribe(AlertPosition.before(0), failsAtTheSecond);

      assertThat(ended).succeedsWithin(WAIT).asString().contains("Invalid", "own bug");
      assertThat(new OneAlert(view, stream.position()).alert.join()).isEqualTo(given.get(1));
      assertThat(given).hasSize(2);
    }
  }

  @Test
  void aPositionAndTheCommandLeadThroughAReplacedViewAndItsSuccessor() throws IOException {
    var change =
        SavedEventsFixture.replaceViewWithinAStep(SharedClusters.node(0), "passed", at -> {});
    long last = change.endMicros();
    List<String> alerts = new ArrayList<>();
    AlertPosition stored = AlertPosition.before(0);
    try (TidemarkClient client = connect()) {
      while (alerts.size() < 4) {
        ViewReader view = client.view("passed", stored);
        OneAlert one = new OneAlert(view, stored);
        ViewResult alert = one.alert.join();
        assertThat(view.result(alert.key().values(), alert.endMicros(), WAIT).join())
            .isEqualTo(alert);
        assertThat(one.view.valueNames()).containsExactlyElementsOf(alert.named().keySet());
        alerts.add(
            one.view.valueNames().get(0)
                + alert.key().values().get(0)
                + " "
                + alert.grade().code());
        stored = AlertPosition.parse(one.stream.join().position().format());
      }
    }

    assertThat(alerts)
        .containsExactly("former2 certain", "former3 certain", "latter1 certain", "latter3 none");
    for (long from : List.of(last, 0L, last + 1)) {
      Run byTime =
          run(
              "alerts",
              "passed",
              "--from=" + from,
              "--to=" + (last + change.stepMicros() + 1),
              "--json");
      assertThat(byTime.out().lines())
          .map(line -> line.contains("former") ? "former" : "latter")
          .isEqualTo(
              List.of("former", "former", "latter", "latter").subList(from > last ? 2 : 0, 4));
    }
    assertThat(run("alerts", "passed", "--from=" + (last + 1), "--to=" + (last + 2)))
        .matches(after -> after.exit() == 0 && after.out().isEmpty());
    sql("DROP VIEW passed");
  }

  @Test
  void aReaderAndItsStreamGoOnWhenADayGivesWayToASecond() throws IOException {
    String sql =
        """
        CREATE OR REPLACE VIEW cut AS SELECT id, COUNT(*) AS n
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' %s, INTERVAL '1' DAY))
        WHERE key = 'cut' GROUP BY id, window_start, window_end HAVING n > 0""";
    long day = 86_400 * Micros.SECOND;
    SharedClusters.await(() -> SharedClusters.now() % day < day - 30 * Micros.SECOND);
    try (TidemarkClient client = connect()) {
      sql(sql.formatted("DAY"));
      ViewReader daily = client.view("cut");
      OneAlert open = new OneAlert(daily, AlertPosition.before(0));
      pay("a-before");
      sql(sql.formatted("SECOND"));
      long cut = client.view("cut").outline().sinceMicros();
      long after = pay("a-after");
      long late = pay("a-late");

      assertThat(open.alert.join()).isEqualTo(daily.result(List.of("a-before"), cut, WAIT).join());
      assertThat(run("alerts", "cut", "--from=" + cut, "--to=" + (cut + 1), "--json").out())
          .hasLineCount(1)
          .contains("a-before", "\"window_start\":" + cut / day * day, "\"window_end\":" + cut);
      assertThat(firstKey(client, AlertPosition.before(cut))).isEqualTo("a-before");
      assertThat(daily.result(List.of("a-after"), after, WAIT).join().version()).isEqualTo(2);
      assertThat(daily.result(List.of("a-after"), WAIT).join().version()).isEqualTo(2);
      assertThat(run("alerts", "cut", "--from=0", "--to=" + (late + 1), "--json").out())
          .hasLineCount(4);
      assertThat(firstKey(client, AlertPosition.before(after + 1))).isEqualTo("a-late");
    }
    sql("DROP VIEW cut");
  }

  @Test
  void aSpanIsNotOverJustBecauseItsNextViewHasALongStep() throws IOException {
    sql(SQL.formatted("longer"));
    try (TidemarkClient client = connect()) {
      long formerId = client.view("longer").outline().id();
      sql(SQL.formatted("longer").replace("CREATE", "CREATE OR REPLACE").replace("SECOND", "HOUR"));
      long since = client.view("longer").outline().sinceMicros();
      String span = "/v1/views/longer/alerts?to=" + (since + 3 * Micros.SECOND);
      String id = AlertPosition.before(since + 1).in(formerId).format();

      assertThat(SharedClusters.node(0).get(span, "Last-Event-ID", id).body())
          .contains("event: end");
    }
    sql("DROP VIEW longer");
  }

  /** Returns the end of its window, once that has passed. */
  private static long pay(String id) {
    HttpTestClient node = SharedClusters.node(0);
    long start = SavedEventsFixture.holdFreshWindow(node, "cut");
    ArrayNode events = HttpTestClient.JSON.createArrayNode();
    SavedEventsFixture.add(events, "cut", id, start, 100, 104).put("amount", 1);
    SavedEventsFixture.save(node, events);
    node.call("DELETE", "/v1/holds/cut", "");
    SharedClusters.await(() -> SharedClusters.now() > start + Micros.SECOND);
    return start + Micros.SECOND;
  }

  private static Object firstKey(TidemarkClient client, AlertPosition from) {
    return new OneAlert(client.view("cut", from), from).alert.join().key().values().get(0);
  }

  @Test
  void aStreamEndsWhenItsViewIsDropped() throws IOException {
    try (TidemarkClient client = connect()) {
      sql(SQL.formatted("brief"));
      OneAlert one = new OneAlert(client.view("brief"), AlertPosition.before(0));
      sql("DROP VIEW brief");

      assertThatThrownBy(one.alert::join).hasMessageContaining("dropped");
    }
  }

  @Test
  void anIdOrAPositionFromBeforeADropGoesOnInTheViewThatHasTheNameAgain() throws IOException {
    try (TidemarkClient client = connect()) {
      AlertPosition stored = positionBeforeMakingAgain(client, "again");
      ViewOutline again = client.view("again").outline();
      String span = "/v1/views/again/alerts?to=" + (again.firstEndMicros() + 1);

      assertThat(SharedClusters.node(0).get(span, "Last-Event-ID", stored.format()).body())
          .contains("event: end");
      OneAlert resumed = new OneAlert(client.view("again", stored), stored);
      SharedClusters.await(() -> again.equals(resumed.view));
    }
    sql("DROP VIEW again");
  }

  private static AlertPosition positionBeforeMakingAgain(TidemarkClient client, String name) {
    sql(SQL.formatted(name));
    AlertPosition position =
        new OneAlert(client.view(name), AlertPosition.before(0)).stream.join().position();
    SharedClusters.await(() -> SharedClusters.now() > position.endMicros() + Micros.SECOND);
    sql("DROP VIEW " + name);
    sql(SQL.formatted(name));
    return position;
  }

  /** Pauses its stream at the first alert. */
  private static final class OneAlert implements AlertStream.Listener {
    final CompletableFuture<AlertStream> stream = new CompletableFuture<>();
    final CompletableFuture<ViewResult> alert =
        new CompletableFuture<ViewResult>().orTimeout(60, TimeUnit.SECONDS);

    volatile ViewOutline view;

    OneAlert(ViewReader view, AlertPosition from) {
      stream.complete(view.subscribe(from, this));
    }

    @Override
    public void onView(ViewOutline next) {
      view = next;
    }

    @Override
    public void onAlert(ViewResult first) {
      stream.join().pause();
      alert.complete(first);
    }

    @Override
    public void onEnd(Answer why) {
      alert.completeExceptionally(new AssertionError(why));
    }
  }

  private static void sql(String text) {
    SavedEventsFixture.runSql(SharedClusters.node(0), text);
  }

  private static TidemarkClient connect() throws IOException {
    return TidemarkClient.connect(new ClientConfig(SharedClusters.plain().addresses()));
  }

  private static Run run(String... arguments) {
    List<String> all = new ArrayList<>(List.of("views"));
    all.addAll(List.of(arguments));
    all.add("--dir=" + SharedClusters.plain().dir());
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(all.toArray(String[]::new));
    return new Run(exit, out.toString(), err.toString());
  }
}
