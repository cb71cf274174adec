package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Host;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedCountsTest {
  private static final Settings SETTINGS = Settings.of(Map.of("partitions", "1"));
  private static final int KEYS = 20;

  private final List<Event> events = events();
  private final Oracle oracle = new Oracle(SETTINGS, events);
  private final OwnerFixture fixture =
      new OwnerFixture(1, SETTINGS, 64 << 20, events, this::countingJobs);
  private final List<Result> results = new ArrayList<>();
  private int jobs;

  @Test
  void aThousandReadsTakeAFewCounts() {
    fixture.settle(ms(900), ms(2_000));
    IntStream.range(0, 1_000).forEach(n -> ask(n % KEYS, 0));
    fixture.world.runFor(Micros.SECOND);

    assertThat(jobs).isBetween(1, 5);
    assertRight(1_000);
    assertThat(results).map(Result::completeBeforeMicros).containsOnly(ms(900));
  }

  @Test
  void eachKeyOfACountIsFinalByItsOwnLastAuthorization() {
    fixture.settle(ms(900), ms(2_000));
    IntStream.range(0, KEYS).forEach(n -> ask(n, 10 * Micros.SECOND));

    fixture.settle(ms(1_055), ms(2_000));
    assertThat(results).map(Result::key).containsExactlyInAnyOrder("k0", "k1", "k2", "k3", "k4");

    fixture.settle(ms(2_000));
    assertRight(KEYS);
    assertThat(results).map(Result::stage).containsOnly(Stage.FINAL);
  }

  @Test
  void theOthersGoOnWhenTheReadThatCountsIsWithdrawn() {
    fixture.settle(ms(900), ms(2_000));
    Cancellable first = ask(0, 0);
    IntStream.range(1, KEYS).forEach(n -> ask(n, 0));
    assertThat(fixture.world.runUntil(() -> jobs == 1, Micros.SECOND)).isTrue();

    first.cancel();
    fixture.world.runFor(Micros.SECOND);

    assertRight(KEYS - 1);
  }

  private Cancellable ask(int key, long waitMicros) {
    return fixture.owner.ask(
        new Query.KeyResult(0, "k" + key, ms(0)),
        "reader",
        waitMicros,
        answer -> results.add(((Answer.OneResult) answer).result()));
  }

  private void assertRight(int count) {
    assertThat(results).hasSize(count);
    for (Result result : Set.copyOf(results)) {
      assertThat(result.totals()).isEqualTo(oracle.totals(result.key(), ms(0)));
      assertThat(result.pairs())
          .isEqualTo(Oracle.tally(oracle.pairs(result.key(), ms(0)), result.pairs().digest()));
    }
  }

  private Host countingJobs(Host real) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (proxy, method, arguments) -> {
              jobs += method.getName().equals("beginRead") ? 1 : 0;
              return method.invoke(real, arguments);
            });
  }

  /** Key n has n + 1 signals, and an authorization that ends 10 n ms after the window. */
  private static List<Event> events() {
    List<Event> events = new ArrayList<>();
    for (int n = 0; n < KEYS; n++) {
      events.add(
          Event.authorization("a", "k" + n, 100 + n)
              .withStamp(new Stamp(ms(750), ms(1_000 + 10L * n))));
      for (int signal = 0; signal <= n; signal++) {
        events.add(Event.signal("s" + signal, "k" + n).withStamp(new Stamp(ms(800), ms(810))));
      }
    }
    return events;
  }
}
