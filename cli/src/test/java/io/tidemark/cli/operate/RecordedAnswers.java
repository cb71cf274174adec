package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.JSON;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.formats.RecordedCluster;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks a node all that an earlier release was asked, and compares the answers. */
final class RecordedAnswers {
  /** Two of the recorded clusters' horizons, and the windows next to those. */
  private static final long LOSS_MARGIN_MICROS = 11 * Micros.SECOND;

  /** Words for people, and which of the equal owners answered. */
  private static final Set<String> FREE_TO_DIFFER = Set.of("detail", "computed_by");

  private static final Pattern LOST_TIME =
      Pattern.compile("(?<!beginning )(?:from|until) (\\d[-:.T\\d]+Z)");

  private final OperatorCalls calls = new OperatorCalls(null, null);
  private final JsonNode facts;
  private final List<JsonNode> answers;

  RecordedAnswers(RecordedCluster recorded) throws IOException {
    facts = recorded.facts();
    answers = recorded.answers();
  }

  static boolean isNearLoss(JsonNode facts, long window) {
    return facts
        .get("lost")
        .valueStream()
        .anyMatch(
            lost ->
                lost.get("from").asLong() - LOSS_MARGIN_MICROS <= window
                    && window <= lost.get("until").asLong() + LOSS_MARGIN_MICROS);
  }

  /** Whether a lane lost its newest entries. Archives stand for older ones, so finals stay. */
  static boolean hasLostATail(JsonNode facts) {
    return LOST_TIME.matcher(facts.path("accept_loss_said").toString()).find();
  }

  static List<JsonNode> parseLines(String text) throws IOException {
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
  }

  /** Those of every window that the earlier release listed. */
  List<String> finalTotals() {
    return answers.stream()
        .filter(old -> old.path("get").asText().matches("/v1/windows/\\d+\\?.*"))
        .flatMap(old -> old.get("body").valueStream())
        .filter(result -> result.at("/totals/status").asText().equals("final"))
        .map(RecordedAnswers::totalsOf)
        .toList();
  }

  static String totalsOf(JsonNode result) {
    return Stream.of(
            "key",
            "window",
            "totals/count",
            "totals/sum",
            "totals/sum_low",
            "totals/sum_high",
            "totals/signals")
        .map(member -> result.requiredAt("/" + member).asText())
        .toList()
        .toString();
  }

  void assertGivenBy(String node) throws Exception {
    for (JsonNode old : answers) {
      if (old.has("get")) {
        compareCall(node, old);
      } else if (old.has("stream")) {
        compareStream(node, old);
      } else if (old.has("command")) {
        List<String> words = new ArrayList<>(texts(old.get("command")));
        words.add("--url=" + node);
        OperatorCalls.Outcome outcome = OperatorCalls.tidemark(words.toArray());
        assertThat(outcome.exit()).as(outcome.err()).isZero();
        compareBody(old, outcome.out());
      } else if (old.has("members_of")) {
        assertThat(calls.get(node + old.get("members_of").asText()).fieldNames())
            .toIterable()
            .containsAll(texts(old.get("names")));
      } else {
        assertThat(calls.call("GET", node + "/metrics", "").body())
            .contains(
                texts(old.get("metrics")).stream().map(name -> "TYPE " + name + " ").toList());
      }
    }
  }

  /** The last window that the earlier release called removed. */
  private long lastRemovedWindow() {
    return windowCalls()
        .filter(old -> old.get("status").asInt() == 410)
        .mapToLong(old -> old.get("window").asLong())
        .max()
        .orElseThrow();
  }

  /** Each window up to the last that was removed is removed, and each later one is as it was. */
  void assertKeptWindowsAreGivenBy(String node) throws Exception {
    long lastRemoved = lastRemovedWindow();
    assertThat(windowCalls()).anyMatch(old -> old.get("window").asLong() > lastRemoved);
    for (JsonNode old : windowCalls().toList()) {
      long window = old.get("window").asLong();
      if (window > lastRemoved) {
        compareCall(node, old);
      } else {
        assertThat(calls.call("GET", node + old.get("get").asText(), "").statusCode())
            .as("%s", old)
            .isEqualTo(410);
      }
    }
  }

  private Stream<JsonNode> windowCalls() {
    return answers.stream()
        .filter(old -> old.path("get").asText().matches("/v1/windows/\\d+(/keys/\\w+)?\\?.*"));
  }

  /** Asks for each time that the earlier release named as it gave a lane's tail up. */
  void assertLostTimesAreIncomplete(String node) throws Exception {
    List<MatchResult> times =
        LOST_TIME.matcher(facts.path("accept_loss_said").toString()).results().toList();
    assertThat(times.isEmpty() && !facts.path("accept_loss_said").toString().contains("beginning"))
        .isEqualTo(facts.get("lost").isEmpty());
    for (MatchResult time : times) {
      Instant inside =
          Instant.parse(time.group(1)).minusNanos(time.group().startsWith("until") ? 1 : 0);
      long window = inside.getEpochSecond() * Micros.SECOND;
      JsonNode result = calls.get(node + "/v1/windows/" + window + "/keys/bakery?wait=5s");
      assertThat(result.at("/totals/status").asText()).as("%s", result).isEqualTo("incomplete");
    }
  }

  private void compareCall(String node, JsonNode old) throws Exception {
    HttpResponse<String> reply = calls.call("GET", node + old.get("get").asText(), "");
    boolean wasWithheld = old.get("status").asInt() > 404;
    boolean wasIncomplete = old.get("body").toString().contains(":\"incomplete\"");
    if (wasWithheld || (isIncomplete(reply) && !wasIncomplete && hasLostATail(facts))) {
      assertThat(isIncomplete(reply) && isNearLoss(facts, old.get("window").asLong()))
          .as(
              "only what a loss touches is incomplete, and nothing is withheld: %s gives %s",
              old, reply.body())
          .isTrue();
      return;
    }
    assertThat(reply.statusCode())
        .as("%s gives %s", old, reply.body())
        .isEqualTo(old.get("status").asInt());
    compareBody(old, reply.body());
  }

  private static boolean isIncomplete(HttpResponse<String> reply) {
    return reply.body().contains(":\"incomplete\"")
        || reply.headers().allValues("Tidemark-Pairs-Status").contains("incomplete");
  }

  private void compareStream(String node, JsonNode old) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(node + old.get("stream").asText()));
    if (!old.get("last_id").asText().isEmpty()) {
      request.header("Last-Event-ID", old.get("last_id").asText());
    }
    Map<String, String> fields = new HashMap<>();
    try (Stream<String> stream =
        HttpClient.newHttpClient()
            .send(request.build(), HttpResponse.BodyHandlers.ofLines())
            .body()) {
      for (Iterator<String> lines = stream.iterator(); lines.hasNext(); ) {
        String[] field = lines.next().split(": ?", 2);
        if (field.length == 2) {
          fields.put(field[0], field[1]);
        } else if ("incomplete".equals(fields.get("event")) && hasLostATail(facts)) {
          JsonNode span = JSON.readTree(fields.get("data"));
          assertThat(List.of(span.path("from").asLong(), span.path("until").asLong() - 1))
              .as("%s", span)
              .allMatch(window -> isNearLoss(facts, window) || isPastCheckpoint(window));
          fields.clear();
        } else if ("position".equals(fields.get("event"))) {
          fields.clear();
        } else if (fields.containsKey("data")) {
          break;
        }
      }
    }
    assertThat(fields).containsEntry("id", old.get("id").asText());
    compareBody(old, fields.get("data"));
  }

  /**
   * A restore from the cold store gives up the rest, and with it the pairs of the window before.
   */
  private boolean isPastCheckpoint(long window) {
    String frontier =
        facts.get("checkpoint").asText().replaceFirst("(?s).*frontier (\\d+).*", "$1");
    return window + 2 * Micros.SECOND > Long.parseLong(frontier);
  }

  private static void compareBody(JsonNode old, String body) throws IOException {
    assertThat(includes(JSON.valueToTree(parseLines(body)), old.get("body")))
        .as("%s now gives %s", old, body)
        .isTrue();
  }

  /** An object may have gained members. All else is equal. */
  private static boolean includes(JsonNode now, JsonNode old) {
    if (old.isObject()) {
      return old.propertyStream()
          .filter(member -> !FREE_TO_DIFFER.contains(member.getKey()) || !now.has(member.getKey()))
          .allMatch(member -> includes(now.path(member.getKey()), member.getValue()));
    }
    return old.isArray() && now.size() == old.size()
        ? IntStream.range(0, old.size()).allMatch(i -> includes(now.path(i), old.get(i)))
        : now.equals(old);
  }

  private static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
