package io.tidemark.server.http.read;

import static io.tidemark.time.Micros.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.query.QuerySender;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultWriter;
import io.tidemark.result.Stage;
import io.tidemark.server.http.HttpTestClient;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Problem;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Calls against an owner that gives what a real one gives only slowly, or by chance. */
class ScriptedOwnerTest {
  private static final long START = 1_800_000_000L * SECOND;

  private final FakeNode node = new FakeNode();

  @Test
  void aLocalReadWaitsOnThoughAnOwnerWaitsForAMinuteAtMost() {
    long finalAtMicros = 70 * SECOND;
    QuerySender owner =
        (self, query, wait, reply) ->
            node.schedule(
                Math.min(Math.min(wait, 60 * SECOND), finalAtMicros - node.nowMicros()),
                () ->
                    reply.accept(new Answer.Events(node.nowMicros() >= finalAtMicros, List.of())));
    HttpCall call = FakeNode.call(Map.of("local", List.of("true"), "wait", List.of("100s")));

    Answer answer =
        node.await(node.gateway(1, owner).ask(call, new Query.Events(0, "k", START, 1)));

    assertThat(((Answer.Events) answer).isFinal()).isTrue();
  }

  @Test
  void aLookUpWithoutSentWhoseFirstCopyWasLostSaysSo() {
    QuerySender owner =
        (self, query, wait, reply) ->
            node.schedule(0, () -> reply.accept(new Answer.Lost(START, START + SECOND)));
    HttpCall call = FakeNode.call(Map.of("key", "k", "id", "a"), Map.of());

    assertThatThrownBy(() -> node.await(new ReadCalls(node.gateway(1, owner)).event(call)))
        .cause()
        .isInstanceOfSatisfying(Problem.class, lost -> assertThat(lost.status()).isEqualTo(404));
  }

  @Test
  void aStreamTakesBackTheProvisionalResultsThatNoFinalReplaces() {
    QuerySender owner =
        (self, query, wait, reply) ->
            node.schedule(
                query instanceof Query.Changes changes && changes.token() == 0 ? 0 : SECOND,
                () -> reply.accept(withKeysThatMoveAway(query)));
    HttpCall call =
        FakeNode.call(
            Map.of(
                "provisional", List.of("true"),
                "from", List.of("" + START),
                "to", List.of("" + (START + 2 * SECOND))));
    HttpReply.Chunks chunks =
        node.await(ResultEventStream.open(node.gateway(1, owner), call)).chunks();

    StringBuilder text = new StringBuilder();
    for (byte[] chunk; (chunk = node.await(chunks.next())) != null; ) {
      text.append(new String(chunk, UTF_8));
    }

    assertThat(text.toString().lines().filter(line -> line.startsWith("data: ")))
        .map(line -> HttpTestClient.parse(line.substring("data: ".length())))
        .map(
            row ->
                row.get("key").asText()
                    + " "
                    + row.at("/totals/status").asText()
                    + " "
                    + row.at("/totals/sum"))
        .containsExactly(
            "moves provisional 1200",
            "stays provisional 1200",
            "alone provisional 1200",
            "moves provisional 0",
            "stays final 1200",
            "alone provisional 0");
  }

  private static Answer withKeysThatMoveAway(Query query) {
    if (query instanceof Query.Changes changes) {
      List<ResultBlock> all =
          List.of(
              block(START, Stage.PROVISIONAL, "moves", "stays"),
              block(START + SECOND, Stage.PROVISIONAL, "alone"));
      return new Answer.Changes(0, changes.token() == 0 ? all : List.of(), 1);
    }
    return new Answer.Blocks(0, List.of(block(START, Stage.FINAL, "stays")), START + 2 * SECOND);
  }

  private static ResultBlock block(long window, Stage stage, String... keys) {
    ResultWriter out = new ResultWriter(64);
    for (String key : keys) {
      out.totals(key.getBytes(UTF_8), 0, key.length(), 1, 1200, 1200, 1200, 0);
      out.pairs(0, 0, 0, 0);
    }
    return new ResultBlock(0, window, stage, true, out.toBytes());
  }
}
