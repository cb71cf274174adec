package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.BatchListener;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalGateways;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.AtomicFile;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real gateways in front of three real nodes, with TLS. Gateway 0 and 3 are in node 0's region. */
@Tag("slow")
@Timeout(240)
class GatewaysTest {
  @TempDir static Path dir;
  private static LocalCluster local;
  private static LocalGateways gateways;
  private static OperatorCalls calls;
  private static String door;

  @BeforeAll
  static void start() throws Exception {
    local = LocalCluster.start(new LocalSpec(dir).nodes(3).gateways(4).secure(true)).awaitReady();
    gateways = local.gateways();
    calls = new OperatorCalls(local.sslContext(), local.token());
    door = gateways.address(0);
    // Tests look for first copies up to five windows back, and a young cluster has no such window.
    long oldEnoughMicros = now() + 7 * Micros.SECOND;
    until(() -> now() > oldEnoughMicros);
  }

  @AfterAll
  static void stop() {
    local.close();
  }

  @AfterEach
  void mend() {
    gateways.start(gateways.stopped());
    local.awaitReady();
  }

  @Test
  void oneAddressTakesStatementsEventsAndReads() throws Exception {
    assertThat(
            calls
                .call("POST", door + "/v1/sql", "ALTER TABLE events ADD COLUMN card STRING")
                .statusCode())
        .isEqualTo(200);
    String event =
        "{\"id\": \"%s\", \"key\": \"http\", \"kind\": \"signal\", \"sent\": "
            + now()
            + ", \"%s\": \"c1\"}";
    String body =
        "["
            + event.formatted("with-card", "card")
            + ","
            + event.formatted("misspelt", "crad")
            + "]";
    until(() -> !calls.call("POST", door + "/v1/events", body).body().contains("unavailable"));

    JsonNode receipts =
        OperatorCalls.JSON.readTree(calls.call("POST", door + "/v1/events", body).body());

    assertThat(receipts.at("/0/status").asText()).isEqualTo("saved");
    assertThat(receipts.at("/1/code").asText()).isEqualTo("malformed");
    assertThat(calls.get(door + "/v1/keys/http/events/with-card?kind=signal&wait=60s").toString())
        .contains("\"card\":\"c1\"");
    assertThat(calls.call("GET", door + "/v1/nothing", "").statusCode()).isEqualTo(404);
    assertThat(calls.call("GET", door + "/", "").body()).contains("<title>Tidemark</title>");
    assertThat(calls.call("GET", door + "/metrics", "").body())
        .contains("tidemark_gateway_ready 1");
  }

  @Test
  void callsThatConcernOneNodeAreNotPassedToAnyNode() throws Exception {
    for (String call :
        List.of("PUT /v1/holds/h", "POST /v1/clock/accept", "GET /v1/history", "GET /wholez")) {
      HttpResponse<String> reply =
          calls.call(call.split(" ", 2)[0], door + call.split(" ", 2)[1], "");
      assertThat(reply.statusCode()).as(call).isEqualTo(421);
      assertThat(reply.body()).contains("not-a-node");
    }
  }

  @Test
  void aNodeAndAGatewayReadTheSameBytesOfAnAddress() throws Exception {
    String event =
        "[{\"id\": \"c\", \"key\": \"Café\", \"kind\": \"authorization\", \"amount\": 1200, \"sent\": "
            + now()
            + "}]";
    until(() -> calls.call("POST", door + "/v1/events", event).body().contains("saved"));
    long window =
        calls
            .get(door + "/v1/keys/Caf%C3%A9/events/c?kind=authorization&wait=60s")
            .get("window")
            .asLong();
    String target = "/v1/windows/" + window + "/keys/Café?wait=60s";

    for (String address : List.of(local.address(0), door)) {
      assertThat(rawGet(address, target.getBytes(UTF_8)))
          .contains("200 OK", "\"Café\"", "\"sum\":1200");
      assertThat(rawGet(address, target.getBytes(ISO_8859_1))).startsWith("HTTP/1.1 400");
      assertThat(rawGet(address, "http://x?/v1/status".getBytes(UTF_8))).startsWith("HTTP/1.1 404");
    }
  }

  private static String rawGet(String address, byte[] target) throws IOException {
    URI server = URI.create(address);
    try (Socket socket =
        local.sslContext().getSocketFactory().createSocket(server.getHost(), server.getPort())) {
      socket.getOutputStream().write("GET ".getBytes(UTF_8));
      socket.getOutputStream().write(target);
      String rest =
          " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n";
      socket.getOutputStream().write(rest.formatted(local.token()).getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aGatewayJudgesTokensItselfAndTakesAFreshReadToAnotherNode() throws Exception {
    until(
        () -> calls.get(door + "/v1/status").path("node").asText().equals(local.cluster().name(0)));
    var stranger = new OperatorCalls(local.sslContext(), null);
    String read = "{\"keys\": []}";
    int usual = calls.call("POST", door + "/v1/views/read", read).statusCode();

    local.pause(0);
    try {
      var refused = CompletableFuture.supplyAsync(() -> statusOf(stranger, "/v1/sql", ""));
      assertThat(statusOf(calls, "/v1/views/read", read)).isEqualTo(usual).isNotEqualTo(503);
      assertThat(refused.get()).isEqualTo(401);
    } finally {
      local.resume(0);
    }
    statusOf(calls, "/v1/sql", "a logged statement");
    assertThat(Files.readString(gateways.log(0)))
        .contains("Denied")
        .containsPattern("at \\S*127.0.0.1\\S* calls \"POST /v1/sql a logged statement");
  }

  private static int statusOf(OperatorCalls caller, String path, String body) {
    try {
      return caller.call("POST", door + path, body).statusCode();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void aTokenCountsOnlyWhileNodesHaveIt() throws Exception {
    var credentials = new Credentials(dir);
    var sender = new OperatorCalls(local.sslContext(), credentials.token(Permission.SEND));
    var reader = new OperatorCalls(local.sslContext(), credentials.token(Permission.READ));
    assertThat(sender.call("GET", door + "/v1/status", "").statusCode()).isEqualTo(403);
    assertThat(reader.call("POST", door + "/v1/events", "[]").statusCode()).isEqualTo(403);
    assertThat(
            new OperatorCalls(local.sslContext(), null)
                .call("GET", door + "/v1/status", "")
                .statusCode())
        .isEqualTo(401);
    until(() -> sender.send(door, "before", 1).path("status").asText().equals("saved"));

    Path file = dir.resolve(ClusterFile.NAME);
    String whole = Files.readString(file);
    String hash =
        local.file().security().tokens().stream()
            .filter(token -> token.name().equals("send"))
            .findFirst()
            .orElseThrow()
            .sha256();
    AtomicFile.write(file, whole.replace(hash, "0".repeat(64)));
    until(() -> sender.call("POST", door + "/v1/events", "[]").statusCode() == 401);

    AtomicFile.write(file, whole);
    until(() -> sender.send(door, "after", 1).path("status").asText().equals("saved"));
  }

  @Test
  void aNodesCertificateRunsNoGateway() throws Exception {
    SecurityConfig security = local.file().security();
    String subject = SecurityConfig.subjectOfGateway(gateways.entries().get(1).name());
    gateways.kill(List.of(1));
    Files.copy(
        security.certificate(local.cluster().name(1)),
        security.certificate(subject),
        StandardCopyOption.REPLACE_EXISTING);
    Files.copy(
        security.key(local.cluster().name(1)),
        security.key(subject),
        StandardCopyOption.REPLACE_EXISTING);
    gateways.start(List.of(1));

    until(
        () ->
            calls
                .call("GET", gateways.address(1) + "/readyz", "")
                .body()
                .contains("not that of a gateway"));
    assertThat(calls.send(gateways.address(1), "never", 1).path("code").asText())
        .isEqualTo("unavailable");

    succeed("init", "--dir", dir, "--renew", subject);
    calls.save(gateways.address(1), "renewed", 1);
  }

  @Test
  void theJavaClientSendsReadsAndHoldsWhileOneOfItsGatewaysDies() throws Exception {
    try (TidemarkClient client = connect(door, gateways.address(3))) {
      assertThat(client.isBehindGateways()).isTrue();
      client.warmUp().get();
      List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
      for (int victim : List.of(0, 3)) {
        for (int i = 0; i < 100; i++) {
          receipts.add(client.send(Event.authorization(victim + "-" + i, "java", 3)));
          if (i == 50) {
            gateways.kill(List.of(victim));
          }
        }
        CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new)).get();
        mend();
      }

      assertThat(receipts).allMatch(receipt -> receipt.join() instanceof Receipt.Saved);
      LongSummaryStatistics windows =
          receipts.stream()
              .mapToLong(receipt -> ((Receipt.Saved) receipt.join()).stamp().window(Micros.SECOND))
              .summaryStatistics();
      long sum = 0;
      for (long window = windows.getMin() - 5 * Micros.SECOND;
          window <= windows.getMax();
          window += Micros.SECOND) {
        sum += client.result("java", window, Duration.ofSeconds(60)).get().totals().sum();
      }
      assertThat(sum).isEqualTo(600);
      client.holdAsFarAs(1, "through", now()).get();
      assertThat(calls.get(local.address(1) + "/v1/status").get("holds").has("through")).isTrue();
      assertThat(client.liftHold(1, "through").get()).isTrue();
    }
  }

  @Test
  void aStreamBreaksOffWhenItsNodeFallsSilentAndAnotherNodeServesTheNext() throws Exception {
    until(
        () -> calls.get(door + "/v1/status").path("node").asText().equals(local.cluster().name(0)));
    HttpResponse<Stream<String>> stream =
        HttpClient.newBuilder()
            .sslContext(local.sslContext())
            .build()
            .send(
                HttpRequest.newBuilder(URI.create(door + "/v1/results?key=m"))
                    .header("Authorization", "Bearer " + local.token())
                    .build(),
                HttpResponse.BodyHandlers.ofLines());
    Iterator<String> lines = stream.body().iterator();
    assertThat(stream.headers().firstValue("Content-Type")).contains("text/event-stream");
    while (!lines.next().contains("\"key\":\"m\"")) {
      calls.save(door, "streamed-" + now(), 1);
    }

    local.pause(0);
    try {
      assertThatThrownBy(() -> lines.forEachRemaining(line -> {}))
          .isInstanceOf(UncheckedIOException.class);
      String result = calls.save(door, "elsewhere", 1);
      until(
          () ->
              calls.get(door + result + "?wait=5s").at("/totals/status").asText().equals("final"));
    } finally {
      local.resume(0);
    }
  }

  @Test
  void aStoppingGatewayGivesTheReceiptsThatItOwes() throws Exception {
    try (TidemarkClient client = connect(gateways.address(2))) {
      assertThat(client.send(Event.signal("first", "stop")).get())
          .isInstanceOf(Receipt.Saved.class);
      var run = new EventWriter(64);
      run.add(Event.signal("owed", "stop").withSent(now()));
      var firstAttempt = new CompletableFuture<Optional<Receipts>>();
      double batches = batchesOf(2);
      local.pause(0);
      local.pause(1);
      CompletableFuture<Void> stopped;
      try {
        client.trySendToGateway(
            0,
            run.toBytes(),
            1,
            new BatchListener() {
              @Override
              public void onAttempt(int gateway, int[] positions, Receipts receipts) {
                if (gateway == 0) {
                  firstAttempt.complete(Optional.ofNullable(receipts));
                }
              }

              @Override
              public void onSettled(Receipts outcome) {}
            });
        until(() -> batchesOf(2) > batches);
        stopped = CompletableFuture.runAsync(() -> gateways.terminate(List.of(2)));
        until(this::hasClosedItsPort);
      } finally {
        local.resume(0);
        local.resume(1);
      }
      stopped.get();

      assertThat(firstAttempt.get()).as("a reply, and not the connection's end").isPresent();
      assertThat(gateways.log(2)).content().contains("Stopped, as asked.");
      mend();
    }
  }

  @Test
  void commandsWorkThroughAGatewayAndStatusCountsThem(@TempDir Path folder) throws Exception {
    Path file =
        Files.writeString(
            folder.resolve("one.ndjson"),
            "{\"id\": \"f\", \"key\": \"file\", \"kind\": \"signal\"}\n");
    Object[] access = {
      "--url", door, "--ca", local.file().security().authority(), "--token", local.token()
    };

    succeed(Stream.concat(Stream.of("send", file), Stream.of(access)).toArray());

    until(
        () ->
            tidemark(Stream.concat(Stream.of("status"), Stream.of(access)).toArray())
                .out()
                .contains("Gateways     4 connected"));
    assertThat(calls.get(door + "/v1/gateways").at("/regions/virginia/connected").asInt())
        .isEqualTo(2);
  }

  @Test
  void statusSaysThatAllGatewaysHaveGone() throws Exception {
    gateways.kill(List.of(0, 1, 2, 3));

    until(() -> tidemark("status", "--dir", dir).out().contains("Gateways     0 connected"));
  }

  @Test
  void initListsGatewaysBesideARunningClustersFile(@TempDir Path folder) throws Exception {
    succeed(
        "init", "--dir", folder, "--hosts", "a.example@london", "--gateways", "a.example@london");
    String cluster = Files.readString(folder.resolve(ClusterFile.NAME));
    succeed(
        "init",
        "--dir",
        folder,
        "--gateways",
        "b.example@london",
        "--gateway-alias",
        "ingest.example");

    assertThat(tidemark("init", "--dir", folder, "--gateways", "c.example@mars").err())
        .contains("HOST@REGION");
    assertThat(folder.resolve(ClusterFile.NAME)).hasContent(cluster);
    assertThat(GatewaysFile.read(folder.resolve(ClusterFile.NAME)))
        .map(one -> one.name() + " " + one.client() + " " + one.aliases())
        .containsExactly(
            "london-g0 a.example:7402 []", "london-g1 b.example:7400 [ingest.example]");
    assertThat(folder.resolve("tls/gateways/london-g1.key")).exists();
  }

  private boolean hasClosedItsPort() {
    try {
      new Socket("127.0.0.1", gateways.entries().get(2).client().port()).close();
      return false;
    } catch (IOException refused) {
      return true;
    }
  }

  private static double batchesOf(int gateway) throws Exception {
    return calls
        .call("GET", gateways.address(gateway) + "/metrics", "")
        .body()
        .lines()
        .filter(line -> line.startsWith("tidemark_gateway_batches_total "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  private static TidemarkClient connect(String... seeds) throws IOException {
    return TidemarkClient.connect(
        new ClientConfig(List.of(seeds)).token(local.token()).tls(local.sslContext()));
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
