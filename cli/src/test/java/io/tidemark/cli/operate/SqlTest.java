package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.ViewReader;
import io.tidemark.event.AddedField;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.io.PrintWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Statements on real processes, and their fields through each way in and out. */
@Tag("slow")
@Timeout(300)
class SqlTest {
  private static final String SCRIPT =
      """
    ALTER TABLE events ADD COLUMN card STRING;
    ALTER TABLE events ADD COLUMN status BIGINT;
    CREATE VIEW v AS SELECT COUNT(*) AS n
    FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
    GROUP BY card, window_start, window_end""";

  @TempDir private Path dir;
  @TempDir private Path files;
  private final OperatorCalls calls = new OperatorCalls(null, null);
  private List<String> nodes;

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir);
  }

  @Test
  void aScriptIsAnsweredLongBeforeTheNextWindow() throws Exception {
    long hour = 3_600 * Micros.SECOND;
    var settings = Map.of("window", "1h", "horizon", "2h");
    nodes =
        LocalCluster.start(new LocalSpec(dir).nodes(1).settings(settings).detached(true))
            .awaitReady()
            .addresses();
    // The edge must be further off than any call waits.
    while (now() % hour > hour - 90 * Micros.SECOND) {
      Thread.sleep(1_000);
    }

    long before = now();
    JsonNode answer = post(0, "/v1/sql", SCRIPT.replace("MINUTE", "HOUR"));
    assertThat(answer.at("/views/0/since").asLong()).isBetween(before, now());
    assertThat(post(0, "/v1/sql", "ALTER TABLE events ADD till STRING").path("fields")).hasSize(3);
  }

  @Test
  void theCommandSaysWhenCountsStartAgain() throws Exception {
    nodes = LocalCluster.start(new LocalSpec(dir).nodes(1).detached(true)).awaitReady().addresses();
    String view =
        """
        CREATE OR REPLACE VIEW spend AS SELECT key, SUM(amount) AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
        WHERE %s GROUP BY key, window_start, window_end HAVING %s""";
    List<String> said = new ArrayList<>();
    for (String script :
        List.of(
            view.formatted("amount > 0", "total > 1"),
            view.formatted("amount > 0", "total > 2"),
            view.formatted("amount > 0", "COUNT(*) > 2"),
            view.formatted("amount > 1", "COUNT(*) > 2"),
            "ALTER TABLE events ADD till STRING")) {
      said.add(
          tidemark("sql", "--dir", dir, Files.writeString(files.resolve("a.sql"), script)).out());
    }

    assertThat(said)
        .map(text -> text.contains("counts start again"))
        .containsExactly(false, false, false, true, false);
    assertThat(said.get(3)).contains("spend, version 4, since");
    assertThat(said).noneMatch(text -> text.contains("No version grades"));
  }

  @Test
  void onlyADropLeavesAnOpenStepThatNoVersionGradesAndItIsNamed() throws Exception {
    nodes = LocalCluster.start(new LocalSpec(dir).nodes(1).detached(true)).awaitReady().addresses();
    String view =
        """
        CREATE OR REPLACE VIEW spend AS SELECT key, SUM(amount) AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' %s))
        GROUP BY key, window_start, window_end HAVING total > 1""";
    post(0, "/v1/sql", view.formatted("DAY"));
    assertThat(post(0, "/v1/sql", view.formatted("SECOND")).get("ungraded")).isEmpty();
    long since = post(0, "/v1/sql", view.formatted("DAY")).at("/views/0/since").asLong();
    post(0, "/v1/sql", "DROP VIEW spend");
    Path script = Files.writeString(files.resolve("a.sql"), view.formatted("SECOND"));

    assertThat(tidemark("sql", "--dir", dir, script).out())
        .contains("No version grades the events from " + Instant.ofEpochSecond(since / 1_000_000));
  }

  @Test
  void fieldsGoInAndOutEverywhereAndOutlastARestart() throws Exception {
    nodes =
        LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(3).detached(true))
            .awaitReady()
            .addresses();
    try (TidemarkClient client = TidemarkClient.connect(new ClientConfig(nodes))) {
      JsonNode fault = post(0, "/v1/sql", SCRIPT + ";\n  DROP VIEW w");
      assertThat(fault.get("line") + ":" + fault.get("column")).isEqualTo("6:13");
      assertThat(calls.get(nodes.get(0) + "/v1/fields")).isEmpty();
      long before = now();
      succeed("sql", "--dir", dir, Files.writeString(files.resolve("a.sql"), SCRIPT));
      assertThat(sameOnAll("/v1/views").get(0).get("since").asLong()).isBetween(before, now());
      sendByTheClient(client);
    }
    String list = sendAsJson();
    succeed(
        "send",
        "--dir",
        dir,
        Files.writeString(files.resolve("a.csv"), "id,key,kind,Card\nf,file,signal,c9\n"));
    assertThat(
            calls
                .get(nodes.get(2) + "/v1/keys/file/events/f?kind=signal&wait=30s")
                .path("card")
                .asText())
        .isEqualTo("c9");
    runAtAllNodesAtOnce();
    JsonNode views = sameOnAll("/v1/views");
    JsonNode events = sameOnAll(list);
    assertThat(events.at("/events/0/card").asText()).isEqualTo("aa");

    succeed("down", "--dir", dir);
    Folders.delete(LocalCluster.open(dir).dataFolder(0));
    succeed("up", "--dir", dir, "--detach");
    until(() -> calls.get(nodes.get(0) + "/v1/members").path("whole").asBoolean());
    assertThat(sameOnAll("/v1/views")).isEqualTo(views);
    assertThat(sameOnAll(list + "&local=true")).isEqualTo(events);
  }

  @Test
  void booleansNullsAndDecimalsGoInAndOutEverywhere() throws Exception {
    nodes = LocalCluster.start(new LocalSpec(dir).nodes(1).detached(true)).awaitReady().addresses();
    post(
        0,
        "/v1/sql",
        """
        ALTER TABLE events ADD COLUMN vpn BOOLEAN;
        CREATE VIEW v AS SELECT vpn, AVG(amount) / 30000 AS mean, SUM(amount) FILTER (WHERE NOT vpn) AS plain
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))
        GROUP BY vpn, window_start, window_end HAVING COUNT(*) >= 3 AND mean < 1""");
    String json =
        "[{\"id\":\"h\",\"key\":\"m\",\"kind\":\"authorization\",\"amount\":1,\"vpn\":%s,\"sent\":%d}]";
    for (String wrong : List.of("1", "\"true\"")) {
      assertThat(post(0, "/v1/events", json.formatted(wrong, now())).toString())
          .contains("true or false");
    }
    post(0, "/v1/events", json.formatted("true", now()));
    String csv = "id,key,kind,amount,vpn\nf,m,authorization,2,TRUE\ng,m,authorization,9,f\n";
    succeed("send", "--dir", dir, Files.writeString(files.resolve("a.csv"), csv));
    assertThat(
            calls.get(nodes.get(0) + "/v1/keys/m/events/g?kind=authorization&wait=30s").get("vpn"))
        .isEqualTo(BooleanNode.FALSE);
    Duration wait = Duration.ofSeconds(30);
    try (TidemarkClient client = TidemarkClient.connect(new ClientConfig(nodes))) {
      AddedField vpn = client.field("vpn");
      client.send(Event.authorization("j", "m", 4).with(vpn, true)).join();
      assertThat(
              client
                  .findEvent("m", Kind.AUTHORIZATION, "h", null, wait)
                  .join()
                  .orElseThrow()
                  .event()
                  .get(vpn))
          .isEqualTo(true);

      ViewReader view = client.view("v");
      until(() -> view.result(List.of("true"), wait).join().grade() == AlertGrade.CERTAIN);
      BigDecimal mean = new BigDecimal("0.000078");
      assertThat(view.result(List.of("true"), wait).join().values())
          .containsExactly(new Bounds(mean, mean, mean), Bounds.NULL);
    }
    assertThat(tidemark("views", "get", "--dir", dir, "v", "true").out())
        .contains("mean=0.000078  plain=null");
    String alert =
        tidemark("views", "alerts", "--dir", dir, "v", "--from", 0, "--count", 1, "--json").out();
    assertThat(alert).contains("\"plain\":{\"value\":null,\"low\":null,\"high\":null}");

    succeed("down", "--dir", dir);
    succeed(
        "audit",
        "--dir",
        dir,
        "--check-alerts",
        Files.writeString(files.resolve("alerts"), alert),
        "--records",
        files.resolve("records"));
    assertThat(Files.readString(files.resolve("records")))
        .contains("\"vpn\": true", "\"vpn\": false");
    succeed("export", "--dir", dir, "--out", files.resolve("parquet"));
  }

  private void sendByTheClient(TidemarkClient client) {
    AddedField card = client.field("card");
    Event event = Event.signal("j", "java");
    assertThatThrownBy(() -> client.field("crad")).hasMessageContaining("no field 'crad'");
    assertThat(client.send(event.with(card, 5)).join().toString())
        .contains("'card' must be a string");
    assertThat(client.send(event.with(card, "")).join()).isInstanceOf(Receipt.Saved.class);
    assertThat(
            client
                .findEvent("java", Kind.SIGNAL, "j", null, Duration.ofSeconds(30))
                .join()
                .orElseThrow()
                .event()
                .get(card))
        .isEqualTo("");
  }

  /** Returns the path of the list that has the event. */
  private String sendAsJson() throws Exception {
    List<String> events =
        List.of(
                "'card':'b'",
                "'status':3,'card':'aa'",
                "'card':'aa','status':-7",
                "'status':'3'",
                "'crad':'b'")
            .stream()
            .map(
                fields ->
                    "{'id':'e','key':'m','kind':'signal','sent':%d,%s}"
                        .formatted(now(), fields)
                        .replace('\'', '"'))
            .toList();
    JsonNode receipts = post(1, "/v1/events", events.toString());
    assertThat(receipts)
        .map(one -> one.path("code").asText())
        .containsExactly("", "", "", "malformed", "malformed");
    JsonNode found = calls.get(nodes.get(2) + "/v1/keys/m/events/e?kind=signal&wait=30s");
    assertThat(List.of("/card", "/status", "/fields/status"))
        .map(path -> found.at(path).asText())
        .containsExactly("aa", "final", "-7");
    return "/v1/windows/" + found.get("window") + "/keys/m/events?wait=30s";
  }

  private void runAtAllNodesAtOnce() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Callable<JsonNode>> scripts =
        IntStream.range(0, 6)
            .<Callable<JsonNode>>mapToObj(
                i ->
                    i < 3
                        ? () -> post(i, "/v1/sql", "ALTER TABLE events ADD own" + i + " TEXT")
                        : () ->
                            new MembersClient(List.of(nodes.get(i - 3)), null, null)
                                .runSql(
                                    "ALTER TABLE events ADD once TEXT".getBytes(UTF_8),
                                    "one key",
                                    new PrintWriter(Writer.nullWriter())))
            .toList();
    for (var answer : threads.invokeAll(scripts)) {
      assertThat(answer.get().path("views")).as("%s", answer.get()).hasSize(1);
    }
    threads.shutdown();
    assertThat(sameOnAll("/v1/fields").findValuesAsText("name"))
        .containsExactlyInAnyOrder("card", "status", "own0", "own1", "own2", "once");
  }

  private JsonNode sameOnAll(String path) throws Exception {
    JsonNode first = calls.get(nodes.get(0) + path);
    for (String node : nodes) {
      assertThat(calls.get(node + path)).isEqualTo(first);
    }
    return first;
  }

  private JsonNode post(int node, String path, String body) throws Exception {
    return JSON.readTree(calls.call("POST", nodes.get(node) + path, body).body());
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
