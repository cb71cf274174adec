package io.tidemark.cli.members;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The command, against a server that plays the cluster. */
class RemoveGoneMembersTest {
  private static final String BUSY = "{\"code\": \"unavailable\"}";

  private final AtomicInteger looksAtTheFrontier = new AtomicInteger();
  private final AtomicInteger removals = new AtomicInteger();

  private final List<JsonNode> words = new CopyOnWriteArrayList<>();
  private final StringWriter said = new StringWriter();

  @Test
  void aNodeThatCameBackEmptyIsNotRemovedForMissingTheLastSurvey() throws IOException {
    JsonNode outcome = declare(false, answer -> answer);

    assertThat(removals).hasValue(0);
    assertThat(MembersResponse.texts(outcome.get("stay_members"))).containsExactly("c");
    assertThat(words).hasSizeGreaterThan(1).containsOnly(words.get(0));
    assertThat(words.get(0).has("run")).isTrue();
    assertThat(MembersResponse.texts(words.get(0).get("back"))).containsExactly("c");
  }

  @Test
  void aStallThatNeedsNoRecordIsNamed() throws IOException {
    String stalls = "\"stalls\": [\"The lane of a has no majority.\"]";
    declare(
        true,
        answer -> said.toString().isEmpty() ? answer.replace("\"stalls\": []", stalls) : answer);

    assertThat(said.toString()).contains("has no majority");
  }

  @Test
  void entriesThatTheNextSurveyFindsAreNoLoss() throws IOException {
    AtomicInteger answers = new AtomicInteger();
    declare(
        false,
        answer ->
            answer.contains("at_risk") && answers.incrementAndGet() <= 3
                ? withRisk(answer)
                : answer);

    assertThat(said.toString()).contains("Finals flow").doesNotContain("saved events");
  }

  @Test
  void entriesThatStayMissingNeedTheOperatorsWord() {
    assertThatThrownBy(() -> declare(false, RemoveGoneMembersTest::withRisk))
        .hasMessageContaining("recover lost c");
    assertThat(words).isEmpty();
  }

  @Test
  void aSurveyThatNoNodeAnswersClearsNothing() {
    AtomicInteger answers = new AtomicInteger();
    UnaryOperator<String> failSecondSurvey =
        answer ->
            answer.contains("at_risk") && answers.getAndIncrement() / 3 == 1
                ? BUSY
                : withRisk(answer);

    assertThatThrownBy(() -> run(false, failSecondSurvey, RemoveGoneMembers::dryRun))
        .hasMessageContaining("recover lost c");
  }

  @Test
  void aClusterThatHasAnsweredIsAskedAgainWhileItsEnginesRestart() throws IOException {
    AtomicInteger refusals = new AtomicInteger();
    JsonNode outcome =
        declare(
            true,
            answer ->
                said.toString().contains("Finals flow") && refusals.incrementAndGet() <= 2
                    ? BUSY
                    : answer);

    assertThat(refusals).hasValueGreaterThan(2);
    assertThat(MembersResponse.texts(outcome.get("stay_members"))).containsExactly("c");
  }

  private static String withRisk(String answer) {
    return answer.replace(
        "\"at_risk\": []", "\"at_risk\": [{\"lane\": \"a\", \"from\": 1, \"until\": 2}]");
  }

  private JsonNode declare(boolean acceptLoss, UnaryOperator<String> change) throws IOException {
    return run(acceptLoss, change, RemoveGoneMembers::declare);
  }

  private JsonNode run(
      boolean acceptLoss,
      UnaryOperator<String> change,
      Function<RemoveGoneMembers, JsonNode> command)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    server.createContext(
        "/",
        call -> {
          JsonNode request = MembersClient.JSON.readTree(call.getRequestBody().readAllBytes());
          if (request.has("run")) {
            words.add(request);
          }
          String answer = change.apply(answer(call.getRequestURI().getPath(), url));
          byte[] body = answer.getBytes(UTF_8);
          call.sendResponseHeaders(answer.equals(BUSY) ? 503 : 200, body.length);
          call.getResponseBody().write(body);
          call.close();
        });
    server.start();
    try {
      var client = new MembersClient(List.of(url), null, null);
      return command.apply(
          new RemoveGoneMembers(
              client, List.of("c"), acceptLoss, new RetryLoop(new PrintWriter(said))));
    } finally {
      server.stop(0);
    }
  }

  /** Node c answers until the command has seen the frontier move. */
  private String answer(String path, String url) {
    String row = "{\"name\": \"%s\", \"http\": \"%s\", \"state\": \"active\", \"answered\": %b}";
    return switch (path) {
      case "/v1/status" -> "{\"frontier\": %d}".formatted(looksAtTheFrontier.incrementAndGet());
      case "/v1/members/gone" -> "{\"unheard\": [], \"at_risk\": []}";
      case "/v1/members/remove" -> "{\"calls\": %d}".formatted(removals.incrementAndGet());
      default ->
          "{\"version\": 0, \"holders\": 3, \"stalls\": [], \"removed\": [%s], \"nodes\": [%s, %s, %s]}"
              .formatted(
                  removals.get() > 0 ? "\"c\"" : "",
                  row.formatted("a", url, true),
                  row.formatted("b", url, true),
                  row.formatted("c", url, looksAtTheFrontier.get() < 2));
    };
  }
}
