package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.host.Host;
import io.tidemark.host.Network;
import io.tidemark.query.Answer;
import io.tidemark.query.Follow;
import io.tidemark.query.Query;
import io.tidemark.query.QueryCodec;
import io.tidemark.read.QueryTransport;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.Slices;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Other nodes ask the owner on node 1, which keeps every query open. */
class ForwardedAsksTest {
  /** Over 1 MB in memory. */
  private static final Query LARGE =
      new Query.Finals(
          0,
          0,
          Stage.FINAL,
          KeyFilter.only(IntStream.range(0, 6_000).mapToObj("%064d"::formatted).toList()));

  private static final Query SMALL = new Query.Window(0, 0);

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final QueryTransport[] nodes = new QueryTransport[3];
  private final List<String> openTokens = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private Optional<Answer> atOnce = Optional.empty();
  private long backlogBytes;
  private long sentBytes;
  private boolean losesAll;

  ForwardedAsksTest() {
    world.boot(
        host -> {
          QueryTransport queries =
              new QueryTransport(
                  withBacklog(host),
                  other -> false,
                  (query, token, wait, reply) -> {
                    openTokens.add(token);
                    atOnce.ifPresent(reply);
                    return () -> openTokens.remove(token);
                  });
          nodes[host.self()] = queries;
          return (from, message) ->
              queries.receive(from, new WireReader(message, 1, message.length - 1));
        });
    world.runFor(Micros.SECOND);
  }

  @Test
  void anOwnerHoldsOnlySoManyBytesForOneTokenAndLeavesRoomForOthers() {
    List<Cancellable> asks = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      asks.add(ask(i % 2 * 2, "flood", LARGE));
    }
    int held = openTokens.size();
    assertThat(held).isBetween(1, 12);
    assertThat(answers).hasSize(30 - held).hasOnlyElementsOfType(Answer.Unavailable.class);

    Cancellable modest = ask(0, "modest", LARGE);
    assertThat(openTokens).contains("modest");

    modest.cancel();
    asks.forEach(Cancellable::cancel);
    world.runFor(Micros.SECOND);
    IntStream.range(0, held).forEach(i -> ask(0, "flood", LARGE));
    assertThat(openTokens).as("all was given back").hasSize(held);
  }

  @Test
  void asksLeaveRoomOnALinkThatIsBackedUp() {
    backlogBytes = 20 << 20;
    ask(0, "large", LARGE);
    ask(0, "small", SMALL);
    backlogBytes = 28 << 20;
    ask(0, "late", SMALL);

    assertThat(openTokens).containsExactly("small");
    assertThat(answers).hasSize(2).hasOnlyElementsOfType(Answer.Unavailable.class);
  }

  @Test
  void oneTokensAsksPutLittleAheadOfALanesMessagesHoweverFastTheyCome() {
    Query medium =
        new Query.Finals(
            0,
            0,
            Stage.FINAL,
            KeyFilter.only(IntStream.range(0, 20).mapToObj("%0250d"::formatted).toList()));
    for (Query query : List.of(LARGE, medium)) {
      sentBytes = 0;
      for (int i = 0; i < 1_000; i++) {
        nodes[0].forToken("flood").ask(1, query, 0, answers::add).cancel();
      }
      assertThat(sentBytes).isBetween(1L << 19, 2L << 20);

      Cancellable modest = ask(0, "modest", LARGE);
      Cancellable later = ask(0, "flood", LARGE);
      assertThat(openTokens).containsExactly("modest", "flood");
      modest.cancel();
      later.cancel();
      world.runFor(Micros.SECOND);
    }
  }

  @Test
  void asksThatWereLostDoNotShutOutLaterOnes() {
    losesAll = true;
    IntStream.range(0, 5).forEach(i -> ask(0, "reader", LARGE));
    losesAll = false;

    ask(0, "reader", SMALL);
    ask(0, "reader", SMALL);

    assertThat(openTokens).isNotEmpty();
  }

  @Test
  void anAskForAKeyOfAnotherPartitionIsInvalid() {
    int wrong = (world.layout().partitionOf("k") + 1) % world.layout().partitions();

    for (int node = 0; node < 2; node++) {
      ask(node, "reader", new Query.KeyResult(wrong, "k", 0));
      ask(node, "reader", new Query.Pairs(wrong, "k", 0, Grade.LIKELY, null, null, 1));
      ask(node, "reader", new Query.FindEvent(wrong, "k", Kind.SIGNAL, "s", null));
      ask(node, "reader", new Query.Events(wrong, "k", 0, 1));
    }

    assertThat(answers).hasSize(8).hasOnlyElementsOfType(Answer.Invalid.class);
  }

  @Test
  void noMalformedQueryReachesAnOwnerFromAClientOrFromAPeer() {
    List<Query> malformed = malformedQueries();
    for (Query query : malformed) {
      ask(0, "forwarded", query);
      ask(1, "local", query);
    }
    assertThat(answers).hasSize(2 * malformed.size()).hasOnlyElementsOfType(Answer.Invalid.class);

    for (Query query : malformed) {
      WireWriter ask = new WireWriter().int8(0).int64(malformed.indexOf(query)).string("peer");
      nodes[1].receive(0, new WireReader(QueryCodec.write(ask.varint(0), query).toBytes()));
    }
    world.runFor(Micros.SECOND);
    assertThat(openTokens).isEmpty();
  }

  @Test
  void aFollowWithABadKeyEndsBeforeItIsSharedWithOthers() {
    for (String key : List.of("good", "")) {
      var query = new Query.Finals(0, 0, Stage.FINAL, KeyFilter.only(List.of(key)));
      nodes[0].follow(0, new Follow(1, query, true), push -> answers.add(push.answer()));
    }
    world.runFor(Micros.SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Invalid.class);
    assertThat(openTokens).hasSize(1);
  }

  @Test
  void anOpenWindowThatFitsNoMessageIsLargeAndItsQueryIsNotInvalid() {
    var block = new ResultBlock(0, 0, Stage.PROVISIONAL, true, new byte[Network.MAX_MESSAGE_BYTES]);
    atOnce = Optional.of(new Answer.Blocks(1, List.of(block), Micros.SECOND));

    ask(0, "reader", SMALL);

    assertThat(answers).containsExactly(new Answer.Large(0));
  }

  private List<Query> malformedQueries() {
    String tooLong = "k".repeat(6_000);
    int its = world.layout().partitionOf(tooLong);
    int good = world.layout().partitionOf("k");
    KeyFilter bad = KeyFilter.only(List.of(tooLong));
    return List.of(
        new Query.FindEvent(its, tooLong, Kind.SIGNAL, "s", 0L),
        new Query.FindEvent(good, "k", Kind.SIGNAL, tooLong, 0L),
        new Query.FindEvent(good, "k", Kind.SIGNAL, "s", world.nowMicros() / Micros.MILLI),
        new Query.KeyResult(its, tooLong, 0),
        new Query.KeyResult(good, "k", 1),
        new Query.Pairs(good, "k", 0, Grade.LIKELY, tooLong, null, 1),
        new Query.Events(its, tooLong, 0, 1),
        new Query.Events(good, "k", Long.MIN_VALUE, 1),
        new Query.RecentTotals(its, List.of(tooLong), Query.RecentTotals.OPEN, 1),
        new Query.RecentTotals(good, List.of("k"), 1, 1),
        new Query.Finals(0, 0, Stage.FINAL, bad),
        new Query.Finals(0, 0, Stage.FINAL, new KeyFilter(4, 4, List.of())),
        new Query.Changes(0, 0, bad, false),
        new Query.Page(0, 0, KeyFilter.ALL, tooLong),
        new Query.Window(0, Micros.NEVER),
        new Query.Busiest(0, 1_000_000),
        new Query.Locate(world.layout().partitions()));
  }

  private Cancellable ask(int through, String token, Query query) {
    Cancellable asking =
        nodes[through].forToken(token).ask(1, query, 60 * Micros.SECOND, answers::add);
    world.runFor(Micros.SECOND);
    return asking;
  }

  private Host withBacklog(Host real) {
    Network network =
        new Network() {
          @Override
          public void send(int to, Slices message, int payloadBytes) {
            sentBytes += message.sizeBytes();
            if (!losesAll) {
              real.network().send(to, message, payloadBytes);
            }
          }

          @Override
          public long backlogBytes(int to) {
            return backlogBytes;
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
