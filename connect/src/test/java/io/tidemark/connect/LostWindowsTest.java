package io.tidemark.connect;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.Main;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.IncompleteException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.result.Stage;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Both tasks on a real cluster that was down, lost two of its three disks, and went on. */
@Tag("slow")
@Timeout(180)
class LostWindowsTest {
  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static long outageMicros;

  @BeforeAll
  @Timeout(300)
  static void loseTwoDisks(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(3).perProcess(3).settings(Map.of("horizon", "5s"));
    cluster = LocalCluster.start(spec).awaitReady();
    try (var first = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      long window = save(first, "before");
      // Later finals show that the survivor's lanes are well past it.
      awaitSettled(first, window + first.layout().settings().horizonMicros());
    }
    cluster.wipe(0);
    cluster.wipe(1);
    outageMicros = now();
    // The outage is to cover that whole window.
    Thread.sleep(2_000);
    cluster.startNode(0);
    while (!acceptLoss(dir, name(0) + "," + name(1))) {
      Thread.sleep(500);
    }
    cluster.awaitReady();
    client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
    long after = save(client, "after");
    // The outage is then past the horizon, and new windows are final again.
    awaitSettled(client, after + 3 * client.layout().settings().horizonMicros());
    save(client, "last");
  }

  @AfterAll
  static void stop() {
    if (client != null) {
      client.close();
    }
    cluster.close();
  }

  @Test
  void aRecordOfTheLostTimeIsADeadLetterThatSaysItMayHaveCounted(@TempDir Path dir)
      throws Exception {
    List<String> deadLetters = new ArrayList<>();
    try (var kafka = new KafkaFixture(dir);
        var ledger = new Ledger(kafka, cluster)) {
      kafka.createTopic("events", 1);
      ledger.write(
          "events", 0, "m42", "{'id': 's', 'kind': 'signal', 'sent': " + outageMicros + "}");
      try (var intake = new InProcessIntake(kafka, cluster, Map.of("topics", "events"))) {
        ledger.awaitCommitted("in", 1);
      }
      ledger.letters().forEach(one -> deadLetters.add(Ledger.header(one, "exception.message")));
    }

    assertThat(deadLetters)
        .singleElement()
        .asString()
        .startsWith("past-horizon")
        .contains("may have counted", "lost");
  }

  @Test
  void aLookUpOfTheLostTimeSaysSoAndDeniesNothing() throws Exception {
    var uri = URI.create(cluster.address(2) + "/v1/keys/m42/events/a?sent=" + outageMicros);
    HttpClient http = HttpClient.newHttpClient();
    HttpResponse<String> reply;
    do {
      Thread.sleep(100);
      reply = http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    } while (reply.statusCode() == 503);

    assertThat(reply.statusCode()).isEqualTo(404);
    assertThat(reply.body()).contains("\"code\":\"incomplete\"", "\"final\":false");
    assertThatThrownBy(client.findEvent("m42", Kind.SIGNAL, "s", outageMicros, Duration.ZERO)::join)
        .hasCauseInstanceOf(IncompleteException.class);
  }

  @Test
  void theSourceNamesTheIncompleteWindowsAndGoesOnThroughThem() throws Exception {
    List<SourceRecord> records = readUntilTheLastKey();

    List<Struct> spans =
        records.stream()
            .filter(record -> record.topic().equals("finals-progress"))
            .map(record -> ((Struct) record.value()).getStruct("incomplete"))
            .filter(span -> span.getString("totals_status").equals("incomplete"))
            .toList();
    LongPredicate isNamed =
        time ->
            spans.stream()
                .anyMatch(span -> span.getInt64("from") <= time && time < span.getInt64("until"));
    assertThat(isNamed).accepts(outageMicros);
    assertThat(records)
        .filteredOn(record -> record.topic().equals("finals"))
        .map(record -> (Struct) record.value())
        .allSatisfy(
            result ->
                assertThat(result.getStruct("totals").getString("status"))
                    .isEqualTo(isNamed.test(result.getInt64("window")) ? "incomplete" : "final"))
        .map(
            result -> result.getString("key") + " " + result.getStruct("pairs").getString("status"))
        .containsSubsequence("before final", "after incomplete", "last final");
    assertThat(records).map(record -> (Long) record.sourceOffset().get("window")).isSorted();
  }

  private static List<SourceRecord> readUntilTheLastKey() throws Exception {
    FinalsTask source = new FinalsTask();
    source.initialize(stub(SourceTaskContext.class, stub(OffsetStorageReader.class, null)));
    source.start(settings(Map.of("topic", "finals")));
    List<SourceRecord> records = new ArrayList<>();
    try {
      while (records.stream().noneMatch(record -> record.key().equals("last"))) {
        records.addAll(Objects.requireNonNullElse(source.poll(), List.of()));
      }
      return records;
    } finally {
      source.stop();
    }
  }

  /** Returns the window in which it was saved. */
  private static long save(TidemarkClient through, String key) throws Exception {
    while (true) {
      if (through.send(Event.signal("s" + now(), key)).get() instanceof Receipt.Saved saved) {
        return saved.stamp().window(through.layout().settings().windowMicros());
      }
    }
  }

  private static void awaitSettled(TidemarkClient through, long window) throws Exception {
    while (!through
        .result("m42", window, Duration.ofSeconds(1))
        .handle(
            (result, failure) ->
                failure == null
                    ? result.stage() == Stage.FINAL
                    : failure.getCause() instanceof IncompleteException)
        .get()) {
      Thread.sleep(100);
    }
  }

  private static Map<String, String> settings(Map<String, String> more) {
    Map<String, String> values = new HashMap<>(more);
    values.put("name", "test");
    values.put("tidemark.nodes", String.join(",", cluster.addresses()));
    return values;
  }

  private static String name(int node) {
    return cluster.cluster().name(node);
  }

  /** Every method that can give {@code value} does, and the others give null. */
  private static <T> T stub(Class<T> type, Object value) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> method.getReturnType().isInstance(value) ? value : null));
  }

  private static long now() {
    return System.currentTimeMillis() * MILLI;
  }

  private static boolean acceptLoss(Path dir, String nodes) {
    var shown = new StringWriter();
    Main.commandLine()
        .setOut(new PrintWriter(shown))
        .execute("recover", "lost", nodes, "--dir=" + dir);
    String code = shown.toString().replaceFirst("(?s).*--accept (\\S+).*", "$1");
    return Main.commandLine().execute("recover", "lost", nodes, "--dir=" + dir, "--accept", code)
        == 0;
  }
}
