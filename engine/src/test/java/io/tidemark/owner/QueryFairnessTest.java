package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Host;
import io.tidemark.host.Network;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.Query;
import io.tidemark.read.QueryTransport;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One token floods an owner with queries, and another asks once. */
class QueryFairnessTest {
  private static final long WINDOW = 1_800_000_000 * Micros.SECOND;

  private final OwnerFixture fixture =
      new OwnerFixture(
          List.of(Event.authorization("a", "k", 5).withStamp(new Stamp(WINDOW, WINDOW))));
  private final int partition = fixture.partitionOf("k");
  private final List<String> answered = new ArrayList<>();

  @Test
  void aQueryWaitsBehindOnlyAFewOfAnotherTokensJobs() {
    fixture.settle(WINDOW + 2 * Micros.SECOND);
    Query costly = new Query.Window(partition, WINDOW);

    for (int i = 0; i < 1_000; i++) {
      ask("flood", costly, 0);
    }
    ask("modest", costly, 0);
    ask(
        "flood",
        new Query.Finals(partition, WINDOW + 9 * Micros.SECOND, Stage.FINAL, KeyFilter.ALL),
        0);
    fixture.world.runFor(60 * Micros.SECOND);

    assertThat(answered).hasSize(1_002).allMatch(each -> !each.endsWith("Unavailable"));
    assertThat(answered.indexOf("modest Window Blocks"))
        .isBetween(0, SizeLimit.QUERY_JOBS_BY_TOKEN.usual() + 1);
    assertThat(answered.get(0))
        .as("a live stream waits for no job")
        .isEqualTo("flood Finals Blocks");
  }

  @Test
  void anOwnerMakesOnlyAFewLargeAnswersAheadOfTheLoopThatSendsThem() {
    Stamp stamp = new Stamp(WINDOW, WINDOW);
    OwnerFixture busy =
        new OwnerFixture(
            IntStream.range(0, 20_000)
                .mapToObj(n -> Event.signal("s", "%064d".formatted(n)).withStamp(stamp))
                .toList());
    busy.feed().deliver(WINDOW, WINDOW + Micros.SECOND, 1);
    busy.world.runFor(Micros.SECOND);
    Query finals = new Query.Finals(0, WINDOW, Stage.TOTALS_FINAL, KeyFilter.ALL);
    long[] bytes = {0};
    long[] bytesAtFirstTurn = {0};

    for (int i = 0; i < 200; i++) {
      busy.owner.ask(
          finals,
          "flood",
          60 * Micros.SECOND,
          answer -> {
            if (bytes[0] == 0) {
              // This runs after all answers that are already on their way.
              busy.machine.host().loop().execute(() -> bytesAtFirstTurn[0] = bytes[0]);
            }
            bytes[0] += AnswerCodec.capacityFor(answer);
          });
    }
    busy.world.runFor(Micros.SECOND);
    busy.feed().deliver(WINDOW + Micros.SECOND, WINDOW + Micros.SECOND, 1);
    busy.world.runFor(10 * Micros.SECOND);

    assertThat(bytes[0]).isGreaterThan(20 << 20);
    assertThat(bytesAtFirstTurn[0]).isBetween(1L, 6L << 20);
  }

  @Test
  void longPollsThatFillAnOwnerShutOutOnlyTheirOwnToken() {
    fixture.settle(WINDOW + 2 * Micros.SECOND);
    Query later = new Query.KeyResult(partition, "k", WINDOW + 99 * Micros.SECOND);

    for (int i = 0; i < 20_001; i++) {
      ask("flood", later, 60 * Micros.SECOND);
    }
    ask("modest", new Query.KeyResult(partition, "k", WINDOW), 0);
    fixture.world.runFor(5 * Micros.SECOND);

    assertThat(answered)
        .containsExactly("flood KeyResult Unavailable", "modest KeyResult OneResult");
  }

  @Test
  void aForwardedQueryKeepsItsTokenAndLargeAnswersLeaveRoomOnTheLink() {
    var large =
        new Answer.Blocks(
            1, List.of(new ResultBlock(0, 0, Stage.FINAL, true, new byte[1 << 20])), 1);
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    QueryTransport[] nodes = new QueryTransport[3];
    List<String> tokens = new ArrayList<>();
    long[] backlog = {0};
    world.boot(
        host -> {
          QueryTransport queries =
              new QueryTransport(
                  withBacklog(host, backlog),
                  other -> false,
                  (query, token, wait, reply) -> {
                    tokens.add(token);
                    reply.accept(large);
                    return Cancellable.NOTHING;
                  });
          nodes[host.self()] = queries;
          return (from, message) ->
              queries.receive(from, new WireReader(message, 1, message.length - 1));
        });
    world.runFor(Micros.SECOND);

    for (long bytes : List.of(0L, 20L << 20)) {
      backlog[0] = bytes;
      nodes[0]
          .forToken("reader")
          .ask(1, new Query.Window(0, 0), 0, answer -> answered.add(nameOf(answer)));
      world.runFor(5 * Micros.SECOND);
    }

    assertThat(tokens).containsExactly("reader", "reader");
    assertThat(answered).containsExactly("Blocks", "Unavailable");
  }

  private void ask(String token, Query query, long waitMicros) {
    fixture.owner.ask(
        query,
        token,
        waitMicros,
        answer -> answered.add(token + " " + nameOf(query) + " " + nameOf(answer)));
  }

  private static String nameOf(Object value) {
    return value.getClass().getSimpleName();
  }

  private static Host withBacklog(Host real, long[] backlog) {
    Network network =
        new Network() {
          @Override
          public void send(int to, Slices message, int payloadBytes) {
            real.network().send(to, message, payloadBytes);
          }

          @Override
          public long backlogBytes(int to) {
            return backlog[0];
          }
        };
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (self, method, args) ->
                method.getName().equals("network") ? network : method.invoke(real, args));
  }
}
