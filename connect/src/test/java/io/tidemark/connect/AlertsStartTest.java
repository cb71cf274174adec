package io.tidemark.connect;

import static io.tidemark.connect.SourceStartTest.finalsIn;
import static io.tidemark.connect.SourceStartTest.now;
import static io.tidemark.connect.SourceStartTest.send;
import static io.tidemark.connect.SourceStartTest.stub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.members.MembersClient;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ViewOutline;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@Timeout(180)
class AlertsStartTest {
  @Test
  void alertsStartWithWhatIsKeptNoticeAGapAndFollowAReplacedView(@TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir).nodes(1).settings(Map.of("horizon", "3s", "keep", "15s"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      long since = client.view("any_event").outline().sinceMicros();
      restartWithout(since + 2 * Micros.SECOND, cluster, client);

      AlertsTask behind =
          alertSource(cluster, Map.of("position", AlertPosition.before(since).format()));
      AlertsTask fresh = alertSource(cluster, null);
      try {
        assertThatThrownBy(() -> awaitAlert(behind, client, "none"))
            .hasMessageContaining("To skip the gap");
        awaitAlert(fresh, client, "first");
        makeView(cluster, "other");
        awaitAlert(fresh, client, "other");
      } finally {
        behind.stop();
        fresh.stop();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alertsNoticeAGapAfterACrashBeforeTheFirstFlush(boolean isReplaced, @TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir).nodes(1).settings(Map.of("horizon", "3s", "keep", "15s"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      Map<Object, Object> offsets = new HashMap<>();
      AlertsTask crashed = alertSourceWith(cluster, offsets);
      try {
        awaitAlert(crashed, client, "first");
      } finally {
        crashed.stop();
      }
      if (isReplaced) {
        makeView(cluster, "other");
      }
      long missed = client.layout().settings().windowOf(now() + 4 * Micros.SECOND);
      restartWithout(missed, cluster, client);

      AlertsTask restarted = alertSourceWith(cluster, offsets);
      try {
        assertThatThrownBy(() -> awaitAlert(restarted, client, isReplaced ? "other" : "first"))
            .hasMessageContaining("To skip the gap");
      } finally {
        restarted.stop();
      }
    }
  }

  @Test
  void aRestartedSourceWritesTheAlertsOfEachViewThatWasReplacedMeanwhile(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      ViewOutline first = client.view("any_event").outline();
      Map<Object, Object> offsets = new HashMap<>();
      offsets.put(
          Map.of("alerts", "any_event"),
          Map.of(
              "view",
              first.id() + " since " + first.sinceMicros(),
              "position",
              first.firstEndMicros() + "-"));
      for (String next : List.of("second", "third")) {
        assertThat(client.send(Event.signal(next, "m42")).get()).isInstanceOf(Receipt.Saved.class);
        makeView(cluster, next);
      }

      AlertsTask source = alertSourceWith(cluster, offsets);
      try {
        assertThat(viewsUpTo("third", source, client)).containsExactly("first", "second", "third");
      } finally {
        source.stop();
      }
    }
  }

  @Test
  void aSourceThatCrashedBeforeItsFirstFlushGoesOnInTheViewThatWasReplacedMeanwhile(
      @TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      Map<Object, Object> offsets = new HashMap<>();
      AlertsTask crashed = alertSourceWith(cluster, offsets);
      try {
        awaitAlert(crashed, client, "first");
      } finally {
        crashed.stop();
      }
      makeView(cluster, "second");

      AlertsTask restarted = alertSourceWith(cluster, offsets);
      try {
        assertThat(viewsUpTo("second", restarted, client)).containsExactly("first", "second");
      } finally {
        restarted.stop();
      }
    }
  }

  @Test
  void aSourceThatStartsAtATimeWritesTheAlertsOfTheViewThatHadTheNameThen(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first");
      long from = client.view("any_event").outline().firstEndMicros();
      assertThat(client.send(Event.signal("early", "m42")).get()).isInstanceOf(Receipt.Saved.class);
      makeView(cluster, "second");

      AlertsTask source = new AlertsTask((reader, at, first) -> {});
      source.initialize(stub(SourceTaskContext.class, stub(OffsetStorageReader.class, null)));
      source.start(
          Map.of(
              "topic",
              "finals",
              "tidemark.view",
              "any_event",
              "tidemark.from",
              String.valueOf(from),
              "tidemark.nodes",
              cluster.address(0)));
      try {
        assertThat(viewsUpTo("second", source, client)).containsExactly("first", "second");
      } finally {
        source.stop();
      }
    }
  }

  @Test
  void aSourceHasAnOffsetBeforeItsFirstWindowEnds(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      makeView(cluster, "first", "DAY");
      Map<Object, Object> direct = new HashMap<>();
      AlertsTask young = alertSourceWith(cluster, direct);
      try {
        while (direct.isEmpty()) {
          young.poll();
        }
        assertThat(young.poll()).as("a start that the cluster may no longer keep").isNull();
      } finally {
        young.stop();
      }
      makeView(cluster, "second");
      assertThat(client.send(Event.signal("early", "m42")).get()).isInstanceOf(Receipt.Saved.class);
      Thread.sleep(1_000);
      makeView(cluster, "third");

      AlertsTask restarted = alertSourceWith(cluster, direct);
      try {
        assertThat(viewsUpTo("third", restarted, client)).containsExactly("second", "third");
      } finally {
        restarted.stop();
      }
    }
  }

  @Test
  void aSourceResumesAtEveryOffsetAcrossViewsOfWindowsAndOfEvents(@TempDir Path dir)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      String single =
          """
          CREATE OR REPLACE VIEW any_event AS SELECT device, COUNT(*) OVER (PARTITION BY kind
            ORDER BY event_time RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM events
          """;
      makeView(cluster, "first");
      sendAndSettle(client, "early");
      runSql(cluster, single, "single");
      sendAndSettle(client, "a", "b/c", "d");
      makeView(cluster, "third");
      sendAndSettle(client, "last");

      List<SourceRecord> all = alertsUpToLast(cluster, null);

      assertThat(all)
          .filteredOn(alert -> alert.valueSchema().name().equals("io.tidemark.EventAlert"))
          .map(SourceRecord::key)
          .containsExactlyInAnyOrder("m42/signal/a", "m42/signal/b%2Fc", "m42/signal/d");
      for (int taken = 1; taken < all.size(); taken++) {
        assertThat(alertsUpToLast(cluster, all.get(taken - 1).sourceOffset()))
            .map(SourceRecord::value)
            .isEqualTo(all.stream().skip(taken).map(SourceRecord::value).toList());
      }
    }
  }

  /** Returns once their windows are final, so that no later statement takes them. */
  private static void sendAndSettle(TidemarkClient client, String... ids) throws Exception {
    for (String id : ids) {
      assertThat(client.send(Event.signal(id, "m42")).get()).isInstanceOf(Receipt.Saved.class);
    }
    long window = client.layout().settings().windowOf(now() + Micros.SECOND);
    client.result("m42", window, Duration.ofSeconds(30)).get();
  }

  private static List<SourceRecord> alertsUpToLast(LocalCluster cluster, Map<String, ?> offset)
      throws InterruptedException {
    AlertsTask source = alertSource(cluster, offset);
    try {
      List<SourceRecord> alerts = new ArrayList<>();
      while (true) {
        for (SourceRecord alert : finalsIn(source.poll())) {
          alerts.add(alert);
          if (alert.key().equals("last")) {
            return alerts;
          }
        }
      }
    } finally {
      source.stop();
    }
  }

  private static Set<String> viewsUpTo(String last, AlertsTask source, TidemarkClient client)
      throws InterruptedException {
    Set<String> written = new LinkedHashSet<>();
    while (!written.contains(last)) {
      send(client);
      finalsIn(source.poll())
          .forEach(
              alert ->
                  written.add(alert.valueSchema().field("values").schema().fields().get(0).name()));
    }
    return written;
  }

  /**
   * A running owner would still have the alerts in its scratch file. One that starts may serve what
   * it had only just removed, until it next applies {@code keep}.
   */
  static void restartWithout(long window, LocalCluster cluster, TidemarkClient client)
      throws Exception {
    awaitRemoved(window, client);
    cluster.kill(0);
    cluster.startNode(0);
    cluster.awaitReady();
    awaitRemoved(window, client);
  }

  private static void awaitRemoved(long window, TidemarkClient client) throws Exception {
    var read = new Query.KeyResult(client.layout().partitionOf("m42"), "m42", window);
    while (!(client.ask(read, Duration.ZERO).get() instanceof Answer.Removed)) {
      send(client);
      Thread.sleep(200);
    }
  }

  static void makeView(LocalCluster cluster, String aggregate) {
    makeView(cluster, aggregate, "SECOND");
  }

  static void makeView(LocalCluster cluster, String aggregate, String step) {
    String sql =
        """
        CREATE OR REPLACE VIEW any_event AS SELECT id, COUNT(*) AS `%s`
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' %s))
        GROUP BY id, window_start, window_end HAVING COUNT(*) > 0
        """
            .formatted(aggregate, step);
    runSql(cluster, sql, aggregate);
  }

  static void runSql(LocalCluster cluster, String sql, String request) {
    new MembersClient(cluster.addresses(), cluster.token(), cluster.sslContext())
        .runSql(sql.getBytes(StandardCharsets.UTF_8), request, new PrintWriter(new StringWriter()));
  }

  private static AlertsTask alertSource(LocalCluster cluster, Map<String, ?> offset) {
    return alertSource(cluster, stub(OffsetStorageReader.class, offset), (reader, at, first) -> {});
  }

  /** Its worker keeps offsets there, by their partitions, and never flushes any. */
  static AlertsTask alertSourceWith(LocalCluster cluster, Map<Object, Object> offsets) {
    var stored =
        Proxy.newProxyInstance(
            OffsetStorageReader.class.getClassLoader(),
            new Class<?>[] {OffsetStorageReader.class},
            (self, method, arguments) -> offsets.get(arguments[0]));
    return alertSource(
        cluster, (OffsetStorageReader) stored, (reader, at, first) -> offsets.put(at, first));
  }

  private static AlertsTask alertSource(
      LocalCluster cluster, OffsetStorageReader stored, FirstOffset.Store first) {
    AlertsTask source = new AlertsTask(first);
    source.initialize(stub(SourceTaskContext.class, stored));
    Map<String, String> values =
        new HashMap<>(
            Map.of(
                "topic",
                "finals",
                "tidemark.view",
                "any_event",
                "tidemark.nodes",
                cluster.address(0)));
    if (cluster.token() != null) {
      values.put("tidemark.token", new Credentials(cluster.dir()).token(Permission.READ));
      values.put("tidemark.authority", cluster.file().security().authority().toString());
    }
    source.start(values);
    return source;
  }

  static void awaitAlert(AlertsTask source, TidemarkClient client, String aggregate)
      throws InterruptedException {
    collectUntilAlertOf(aggregate, source, client, new ArrayList<>());
  }

  static void collectUntilAlertOf(
      String aggregate, AlertsTask source, TidemarkClient client, List<Object> keys)
      throws InterruptedException {
    List<SourceRecord> alerts;
    do {
      send(client);
      alerts = finalsIn(source.poll());
      alerts.forEach(alert -> keys.add(alert.key()));
    } while (alerts.stream()
        .allMatch(alert -> alert.valueSchema().field("values").schema().field(aggregate) == null));
  }
}
