package io.tidemark.cli.use;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.Main;
import io.tidemark.event.Event;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.SavedEventsFixture;
import io.tidemark.server.http.SharedClusters;
import io.tidemark.server.http.ingest.FileProgress;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a file is repeated, each of its events counts once, unless the user says otherwise. */
@Tag("slow")
class RepeatedFileTest {
  private record Run(int exit, String said) {}

  private static final long HORIZON_MICROS = 4 * SECOND;
  private static final int ROWS = 100;

  @TempDir static Path dir;
  private static LocalCluster cluster;

  private final HttpTestClient node = new HttpTestClient(cluster.address(0), cluster.sslContext());
  private final String[] auth = {"Authorization", "Bearer " + cluster.token()};
  private final long beganMicros = SharedClusters.now();

  @BeforeAll
  static void start() throws Exception {
    var spec =
        new LocalSpec(dir.resolve("cluster"))
            .nodes(3)
            .secure(true)
            .settings(Map.of("horizon", "4s"));
    cluster = LocalCluster.start(spec).awaitReady();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aLateRepeatCountsNothingAndAgainCountsAllThoughItComesAtOnce() throws IOException {
    Path file = write("late", ROWS);
    sendWhole(file);
    outwaitTwoHorizons();

    assertThat(sendWhole(file)).contains("was sent at");
    assertThat(counted("late")).isEqualTo(ROWS);

    sendWhole(file, "--again");
    assertThat(sendWhole(file, "--again")).contains("would count as repeats until");
    assertThat(counted("late")).isEqualTo(3 * ROWS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterruptedFileIsFinished(boolean isLate) throws IOException {
    String key = "cut-" + isLate;
    Path file = write(key, ROWS);
    saveEveryOtherRow(file, key);
    if (isLate) {
      outwaitTwoHorizons();
    }

    assertThat(sendWhole(file)).contains("was begun at");
    assertThat(counted(key)).isEqualTo(ROWS);
    assertThat(sendWhole(file)).contains("was sent at");
  }

  @Test
  void twoRunsAtOnceCountAFileOfSeveralPartsOnce() throws Exception {
    Path file = write("both", 12_000);
    var other = new FutureTask<>(() -> sendWhole(file));
    new Thread(other).start();

    sendWhole(file);
    other.get();

    assertThat(counted("both")).isEqualTo(12_000);
  }

  @Test
  void aSentFarAheadDoesNotBlockTheFile() throws IOException {
    Path file = write("ahead", ROWS);

    assertThat(send(file, "--sent=" + (beganMicros + 3_600 * SECOND)).exit()).isEqualTo(3);
    sendWhole(file);

    assertThat(counted("ahead")).isEqualTo(ROWS);
  }

  @Test
  void anotherTokensFalseWordSkipsNothingAndItsTrueOneCountsNothingTwice() throws IOException {
    Path file = write("lied", ROWS);
    SentFile known = fingerprint(file, "lied");
    long longAgo = beganMicros - 3 * HORIZON_MICROS;
    table(Permission.SEND)
        .add(known, new FileProgress(known.events(), known.ids(), 0, 0, ROWS, longAgo, ROWS, 0));

    assertThat(sendWhole(file)).doesNotContain("is not sent now");
    assertThat(counted("lied")).isEqualTo(ROWS);

    outwaitTwoHorizons();
    Run rotated = send(file, "--token=" + token(Permission.HOLD));

    assertThat(rotated.exit()).as(rotated.said()).isZero();
    assertThat(rotated.said()).contains("Looking them up");
    assertThat(counted("lied")).isEqualTo(ROWS);
    assertThat(send(file, "--token=" + token(Permission.HOLD)).said()).contains("is not sent now");
  }

  private static String token(Permission permission) {
    return new Credentials(cluster.dir()).token(permission);
  }

  private static FileTable table(Permission permission) {
    var access = new ClusterAccess(cluster.addresses(), token(permission), cluster.sslContext());
    return new FileTable.OverHttp(new NodeHttp(access));
  }

  private static SentFile fingerprint(Path file, String key) throws IOException {
    var print = new FileFingerprint(key);
    try (InputStream in = print.watch(Files.newInputStream(file))) {
      assertThat(in.readAllBytes()).isNotEmpty();
    }
    events(key, ROWS).forEach(print::add);
    return print.finish(ROWS);
  }

  private static List<Event> events(String key, int count) {
    return IntStream.range(0, count).mapToObj(i -> Event.authorization("p" + i, key, 7)).toList();
  }

  private static Path write(String key, int count) throws IOException {
    Stream<String> rows =
        events(key, count).stream().map(one -> one.id() + "," + key + ",authorization,7");
    return Files.write(
        dir.resolve(key), Stream.concat(Stream.of("id,key,kind,amount"), rows).toList());
  }

  /** Leaves what a run would that was killed with some of its batches on their way. */
  private void saveEveryOtherRow(Path file, String key) throws IOException {
    SentFile known = fingerprint(file, key);
    long sent = SharedClusters.now();
    table(Permission.ADMINISTER)
        .add(known, new FileProgress(known.events(), known.ids(), 0, 0, ROWS, sent, 0, 0));
    var half = HttpTestClient.JSON.createArrayNode();
    for (int i = 0; i < ROWS; i += 2) {
      half.addObject()
          .put("id", "p" + i)
          .put("key", key)
          .put("kind", "authorization")
          .put("amount", 7)
          .put("sent", sent);
    }
    SavedEventsFixture.save(node, half, auth);
  }

  private static void outwaitTwoHorizons() {
    long untilMicros = SharedClusters.now() + 2 * HORIZON_MICROS + SECOND;
    SharedClusters.await(() -> SharedClusters.now() > untilMicros);
  }

  private long counted(String key) {
    long count = 0;
    long endMicros = SharedClusters.now() + SECOND;
    for (long window = (beganMicros / SECOND - 1) * SECOND; window < endMicros; window += SECOND) {
      var answer = node.get("/v1/windows/" + window + "/keys/" + key + "?wait=60s", auth);
      if (answer.status() != 404) {
        JsonNode totals = answer.json().get("totals");
        assertThat(totals.get("status").asText()).isEqualTo("final");
        count += totals.get("count").asLong();
      }
    }
    return count;
  }

  /** A starved machine may miss the short horizon. It then does what {@code send} says. */
  private static String sendWhole(Path file, String... options) {
    Run first = send(file, options);
    if (first.exit() != 0) {
      SharedClusters.await(() -> send(file).exit() == 0);
    }
    return first.said();
  }

  private static Run send(Path file, String... options) {
    var said = new StringWriter();
    String[] arguments =
        Stream.concat(
                Stream.of("send", "--dir=" + cluster.dir(), file.toString()), Stream.of(options))
            .toArray(String[]::new);
    var out = new PrintWriter(said);
    return new Run(Main.commandLine().setOut(out).setErr(out).execute(arguments), said.toString());
  }
}
