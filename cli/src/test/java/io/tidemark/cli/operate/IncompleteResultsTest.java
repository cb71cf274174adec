package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.formats.RecordedCluster;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.IncompleteException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Kind;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.Grade;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Status;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each way to read, on real nodes whose folders have an accepted loss and windows that nobody
 * stored.
 */
@Tag("slow")
@Timeout(120)
class IncompleteResultsTest {
  private static final OperatorCalls CALLS = new OperatorCalls(null, null);

  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static String node;

  /** As status gives them: first a span with final totals, and then one without. */
  private static JsonNode spans;

  private static long pairsFrom;
  private static long totalsFrom;
  private static long until;

  @BeforeAll
  @Timeout(300)
  static void start(@TempDir Path dir) throws Exception {
    new RecordedCluster("926ea8bf/accepted-loss").moveTo(dir);
    cluster = LocalCluster.start(new LocalSpec(dir).port(Ports.findFree(20))).awaitReady();
    node = cluster.address(0);
    OperatorCalls.until(() -> CALLS.get(node + "/v1/members").get("whole").asBoolean());
    client = TidemarkClient.connect(new ClientConfig(cluster.addresses()));
    spans = CALLS.get(node + "/v1/status").get("incomplete");
    assertThat(spans)
        .extracting(span -> span.at("/totals/status").asText())
        .containsExactly("final", "incomplete");
    pairsFrom = spans.at("/0/from").asLong();
    totalsFrom = spans.at("/1/from").asLong();
    until = spans.at("/1/until").asLong();
  }

  @AfterAll
  static void stop() {
    if (client != null) {
      client.close();
    }
    cluster.close();
  }

  @Test
  void httpSaysIncompleteOfAKeyAndAWindowWithoutEvents() throws Exception {
    String window = node + "/v1/windows/" + totalsFrom;
    for (String path : List.of("/keys/idle", "/keys/idle/pairs", "/keys/idle/events")) {
      assertThat(CALLS.get(window + path + "?wait=60s").findValuesAsText("status"))
          .containsOnly("incomplete");
    }
    assertThat(headersOf(totalsFrom)).containsExactly("incomplete", "incomplete");
    assertThat(headersOf(pairsFrom)).containsExactly("final", "incomplete");
    assertThat(headersOf(until)).containsExactly("final", "final");
    assertThat(CALLS.call("GET", node + "/metrics", "").body())
        .contains("tidemark_incomplete_until_timestamp_seconds " + until / 1e6);
  }

  @Test
  void aLookUpDoesNotSayNever() throws Exception {
    HttpResponse<String> reply =
        CALLS.call("GET", node + "/v1/keys/m42/events/a?sent=" + totalsFrom, "");

    assertThat(reply.statusCode()).isEqualTo(404);
    assertThat(reply.body())
        .contains("\"code\":\"incomplete\"", "\"final\":false", "\"retry\":false");
  }

  @Test
  void aStreamWithoutResultsNamesTheWindowsBeforeItsIdPassesThem() throws Exception {
    List<String> lines = linesUpToTheEnd("key=idle&from=" + pairsFrom);

    Windows named = Windows.NONE;
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).startsWith("data: ")) {
        assertThat(lines.get(i - 1)).isEqualTo("event: incomplete");
        JsonNode span = JSON.readTree(lines.get(i).substring("data: ".length()));
        boolean totalsToo = span.at("/totals/status").asText().equals("incomplete");
        named =
            named.with(
                new IncompleteSpan(
                    span.get("from").asLong(), span.get("until").asLong(), totalsToo));
      }
    }
    assertNamesAll(named);
  }

  @Test
  void commandsExitWithFiveAndTailGoesOn() {
    String url = "--url=" + node;
    String window = "--window=" + totalsFrom;
    assertThat(
            List.of(
                tidemark("get", url, window),
                tidemark("get", url, window, "m42"),
                tidemark("pairs", url, window, "m42"),
                tidemark("get", url, "m42", "--event=a", "--sent=" + totalsFrom)))
        .allSatisfy(outcome -> assertThat(outcome.exit()).isEqualTo(5))
        .allSatisfy(outcome -> assertThat(outcome.out() + outcome.err()).contains("incomplete"));

    OperatorCalls.Outcome tail = tidemark("tail", url, "m42", "--from=" + totalsFrom, "--count=2");
    assertThat(tail.exit()).isZero();
    assertThat(tail.err()).contains("Incomplete, after an accepted loss: totals and pairs from");
    assertThat(tail.out()).containsSubsequence(" incomplete ", " final ");
    assertThat(tidemark("status", url).out()).contains("Incomplete   pairs from");
  }

  @Test
  void theJavaClientFailsWithWhatIsLeft() {
    Duration wait = Duration.ofHours(1);
    var one = (Answer.OneResult) leftBy(client.result("m42", pairsFrom, wait));
    assertThat(List.of(one.result().totalsStatus(), one.result().pairsStatus()))
        .containsExactly(Status.FINAL, Status.INCOMPLETE);
    var page =
        (Answer.PairPage) leftBy(client.pairs("m42", totalsFrom, Grade.POSSIBLE, null, 9, wait));
    assertThat(page.isFinal()).isFalse();
    assertThat(leftBy(client.findEvent("m42", Kind.SIGNAL, "s", totalsFrom, wait)))
        .isInstanceOf(Answer.Lost.class);
  }

  @Test
  void aRawAskDoesNotWaitAndSaysThatNoFinalWillCome() {
    var query = new Query.KeyResult(client.layout().partitionOf("m42"), "m42", totalsFrom);

    var one = (Answer.OneResult) client.ask(query, Duration.ofHours(1)).join();

    assertThat(one.result().totalsStatus()).isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void aSubscriptionPassesThroughOnlyIfItHasAskedTo() throws Exception {
    Recorder unaware = new Recorder();
    client.subscribe(Interest.ALL_FINALS, Position.at(totalsFrom), unaware);
    assertThat(unaware.end.get()).isEqualTo(new Answer.Lost(totalsFrom, until));

    Recorder aware = new Recorder();
    client.subscribe(
        Interest.ALL_FINALS.withIncomplete(), Position.at(pairsFrom - 5 * SECOND), aware);
    OperatorCalls.until(() -> aware.completeBefore > until + 10 * SECOND);
    assertNamesAll(aware.named);
    assertThat(aware.incomplete).extracting(Result::totalsStatus).containsOnly(Status.INCOMPLETE);
    assertThat(aware.finals)
        .extracting(Result::window)
        .anyMatch(window -> window < pairsFrom)
        .anyMatch(window -> window >= until)
        .noneMatch(aware.named.pairs()::contains);
  }

  private static void assertNamesAll(Windows named) {
    assertThat(named.spans())
        .containsExactly(
            new IncompleteSpan(pairsFrom, totalsFrom, false),
            new IncompleteSpan(totalsFrom, until, true));
  }

  private static Answer leftBy(CompletableFuture<?> read) {
    return ((IncompleteException) catchThrowable(read::join).getCause()).answer();
  }

  private static List<String> headersOf(long window) throws Exception {
    var headers = CALLS.call("GET", node + "/v1/windows/" + window, "").headers();
    return Stream.of("Totals", "Pairs")
        .flatMap(part -> headers.allValues("Tidemark-" + part + "-Status").stream())
        .toList();
  }

  /** All that comes before the first id at or after the end of the incomplete windows. */
  private static List<String> linesUpToTheEnd(String query) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(node + "/v1/results?" + query)).build();
    try (Stream<String> lines =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      return lines
          .takeWhile(
              line ->
                  !line.startsWith("id: ")
                      || Long.parseLong(line.substring("id: ".length(), line.indexOf('-'))) < until)
          .toList();
    }
  }

  private static final class Recorder implements Subscription.Listener {
    final List<Result> finals = new CopyOnWriteArrayList<>();
    final List<Result> incomplete = new CopyOnWriteArrayList<>();
    final CompletableFuture<Answer> end = new CompletableFuture<>();
    Windows named = Windows.NONE;
    volatile long completeBefore;

    @Override
    public void onFinal(ResultBlock block, int owner) {
      finals.addAll(block.toList());
    }

    @Override
    public void onIncomplete(ResultBlock block, int owner) {
      incomplete.addAll(block.toList());
    }

    @Override
    public void onIncompleteWindows(int partition, IncompleteSpan windows) {
      named = named.with(windows);
    }

    @Override
    public void onCompleteBefore(long window) {
      completeBefore = window;
    }

    @Override
    public void onEnd(Answer why) {
      end.complete(why);
    }
  }
}
