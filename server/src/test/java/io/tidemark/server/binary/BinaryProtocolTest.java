package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Frame;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Schema;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames that are written by hand, against real processes with TLS and tokens. */
@Timeout(180)
class BinaryProtocolTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster =
        LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(2).alone(Set.of(0)).secure(true));
  }

  @BeforeEach
  void awaitReady() {
    cluster.awaitReady();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aClientFromBeforeVersion3IsToldToUpgradeAndGetsNothingElse(int version) throws Exception {
    try (RawClient client = new RawClient(cluster)) {
      client.write(Frame.HELLO, 0, new WireWriter().varint(version).optional(null));
      assertThat(client.readError(0))
          .startsWith("UNSUPPORTED_VERSION")
          .contains("Upgrade the client");
      assertThat(client.isClosedByNode()).isTrue();
    }
  }

  @Test
  void aBadFrameEndsItsConnectionWithAReason() throws Exception {
    try (RawClient client = new RawClient(cluster)) {
      client.write(Frame.HELLO, 0, new WireWriter().varint(99));
      assertThat(client.readError(0)).startsWith("UNSUPPORTED_VERSION").contains("99");
      assertThat(client.isClosedByNode()).isTrue();
    }
    try (RawClient client = new RawClient(cluster)) {
      client.write(Frame.SUBMIT, 1, new WireWriter());
      assertThat(client.readError(0)).startsWith("MALFORMED").contains("HELLO");
    }
    try (RawClient client = new RawClient(cluster).greet(cluster.token())) {
      client.write(new WireWriter().int32(-1).toBytes());
      assertThat(client.readError(0)).startsWith("TOO_LARGE").contains("4294967295", "8388608");
    }
  }

  @Test
  void aBadCallFailsAloneAndAnAskIsForwardedToItsOwner() throws Exception {
    try (RawClient client = new RawClient(cluster).greet(token(Permission.READ))) {
      client.write(Frame.SUBMIT, 1, new WireWriter());
      assertThat(client.readError(1)).startsWith("FORBIDDEN");
      client.write(Frame.HOLD, 2, new WireWriter().string("name").int64(now()).bool(false));
      assertThat(client.readError(2)).startsWith("FORBIDDEN");
      client.write(Frame.ASK, 3, new WireWriter().varint(77));
      assertThat(client.readError(3)).startsWith("MALFORMED");

      var query =
          new Query.KeyResult(
              new Layout(cluster.cluster()).partitionOf("idle"),
              "idle",
              cluster.cluster().settings().windowOf(now()));
      client.write(
          Frame.ASK,
          4,
          QueryCodec.write(new WireWriter().varint(2).varint(10 * Micros.SECOND), query));
      assertThat(AnswerCodec.read(client.read(Frame.ANSWER, 4)))
          .hasFieldOrPropertyWithValue("owner", 2);
    }
    try (RawClient client = new RawClient(cluster).greet(token(Permission.SEND))) {
      client.write(Frame.ASK, 1, new WireWriter());
      assertThat(client.readError(1)).startsWith("FORBIDDEN");
      client.write(Frame.SUBMIT, 2, new WireWriter().int8(0).varint(50));
      assertThat(client.readError(2)).startsWith("MALFORMED");
    }
  }

  @Test
  @Tag("slow")
  void onlyATokenThatMayReadIsToldOfViews() throws Exception {
    String sql =
        "ALTER TABLE events ADD card STRING; CREATE VIEW v AS SELECT COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY card, window_start, window_end";
    HttpClient http = HttpClient.newBuilder().sslContext(cluster.sslContext()).build();
    HttpRequest statements =
        HttpRequest.newBuilder(URI.create(cluster.addresses().get(0) + "/v1/sql"))
            .header("Authorization", "Bearer " + token(Permission.ADMINISTER))
            .header("Idempotency-Key", "once")
            .POST(HttpRequest.BodyPublishers.ofString(sql))
            .build();
    HttpResponse<String> answer;
    do {
      answer = http.send(statements, HttpResponse.BodyHandlers.ofString());
    } while (answer.statusCode() == 503);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    for (Permission right : List.of(Permission.SEND, Permission.READ)) {
      try (RawClient client = new RawClient(cluster).greet(token(right))) {

        client.write(Frame.DESCRIBE, 1, new WireWriter());
        Schema schema = ClusterDirectory.read(client.read(Frame.DIRECTORY, 1)).layout().schema();
        assertThat(schema.fields()).hasSize(1);
        assertThat(schema.views()).hasSize(right == Permission.READ ? 1 : 0);
      }
    }
  }

  @Test
  void anAskForANodeThatMayHaveJustJoinedIsWorthAskingElsewhere() throws Exception {
    try (RawClient client = new RawClient(cluster).greet(token(Permission.READ))) {
      WireWriter unknownNode = new WireWriter().varint(cluster.cluster().size()).varint(0);
      client.write(Frame.ASK, 1, QueryCodec.write(unknownNode, new Query.Locate(0)));
      assertThat(AnswerCodec.read(client.read(Frame.ANSWER, 1)))
          .isInstanceOf(Answer.Unavailable.class);
    }
  }

  @Test
  void aFrameWithTooManyEventsIsRefusedWhole() throws Exception {
    EventWriter run = new EventWriter(1 << 20);
    for (int i = 0; i <= Frame.MAX_SUBMIT_EVENTS; i++) {
      run.add(Event.signal("", ""));
    }
    try (RawClient client = new RawClient(cluster).greet(token(Permission.SEND))) {
      client.write(Frame.SUBMIT, 1, new WireWriter().raw(run.toBytes()));
      assertThat(client.readError(1)).startsWith("MALFORMED").contains("65537 events");
    }
  }

  private static String token(Permission permission) {
    return new Credentials(cluster.dir()).token(permission);
  }

  private static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
