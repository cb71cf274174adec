package io.tidemark.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.lane.Frontier;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.route.Feeds;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Look-ups for an absent event arrive while the partition's feeds are stalled. */
class WaitingLookUpsTest {
  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final List<Answer> answers = new ArrayList<>();
  private LinearizableLookUps lookUps;
  private long raisedBarrier;
  private long passedBarrier;
  private long frontier;
  private int feedReads;

  WaitingLookUpsTest() {
    Feeds feeds =
        fake(
            Feeds.class,
            method -> {
              feedReads++;
              return method.equals("frontier") ? new Frontier(frontier) : passedBarrier;
            });
    world.boot(
        host -> {
          lookUps =
              new LinearizableLookUps(
                  host,
                  (query, token, wait, reply) ->
                      host.loop().schedule(0, () -> reply.accept(new Answer.NotFound(0, 0, false))),
                  partition -> Optional.of(feeds),
                  partition -> feeds.passedBarrier(),
                  () -> ++raisedBarrier);
          return (from, message) -> {};
        });
    world.runFor(Micros.SECOND);
  }

  @Test
  void theFeedsArePolledOnceForAllOfThem() {
    for (int i = 0; i < 1_000; i++) {
      ask(null);
    }
    world.runFor(100 * Micros.MILLI);
    feedReads = 0;
    world.runFor(Micros.SECOND);

    assertThat(feedReads).isBetween(1, 200);
    assertThat(answers).isEmpty();

    passedBarrier = raisedBarrier;
    world.runFor(100 * Micros.MILLI);
    assertThat(answers).hasSize(1_000).containsOnly(new Answer.NotFound(0, 0, false));
  }

  @Test
  void oneForAnOldEventNeedsOnlyTheFrontierAndTheOthersGiveUp() {
    ask(0L);
    ask(Long.MAX_VALUE);
    Cancellable withdrawn = ask(0L);
    frontier = Settings.DEFAULTS.horizonMicros();
    world.runFor(100 * Micros.MILLI);
    assertThat(answers).isEmpty();

    withdrawn.cancel();
    frontier++;
    world.runFor(100 * Micros.MILLI);
    assertThat(answers).containsExactly(new Answer.NotFound(0, 0, false));

    world.runFor(Query.FindEvent.CONFIRMATION_MICROS);
    assertThat(answers).hasSize(2).last().isInstanceOf(Answer.Unavailable.class);
  }

  @Test
  void aBarrierThatWasRaisedBeforeALookUpArrivedDoesNotServeIt() {
    ask(null);
    world.runFor(100 * Micros.MILLI);
    passedBarrier = raisedBarrier;
    ask(null);
    world.runFor(100 * Micros.MILLI);

    assertThat(answers).hasSize(1);
  }

  private Cancellable ask(Long sent) {
    return lookUps.ask(new Query.FindEvent(0, "k", Kind.SIGNAL, "s", sent), "t", 0, answers::add);
  }

  private static <T> T fake(Class<T> type, Function<String, Object> byMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, args) -> byMethodName.apply(method.getName())));
  }
}
