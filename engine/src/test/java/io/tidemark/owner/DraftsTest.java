package io.tidemark.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.result.Result;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Windows are counted while the frontier is stuck, and some of their events come only later. */
@Tag("slow")
class DraftsTest {
  private static final int END_MILLIS = 20_000;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void finalsAreTheContractsWhateverComesAfterTheCount(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings settings =
        Settings.of(
            Map.of(
                "window", seed % 2 == 0 ? "100ms" : "1s",
                "within", seed % 3 == 0 ? "300ms" : "20ms",
                "max_uncertainty", "400ms",
                "horizon", seed % 4 < 2 ? "1s" : "30s",
                "partitions", "1"));
    List<Event> events = draw(random);
    OwnerFixture fixture =
        new OwnerFixture(seed, settings, (48 + random.nextInt(200)) << 10, events);

    for (int millis = 0; millis <= END_MILLIS; millis += 500) {
      deliverSoFar(fixture, millis);
      fixture.world.runFor(500 * Micros.MILLI);
    }
    fixture.world.runFor(2 * Micros.SECOND);
    long end = EventFixtures.ms(END_MILLIS + 2_000);
    fixture.settle(end);

    Oracle oracle = new Oracle(settings, events);
    List<Result> finals = fixture.finals(EventFixtures.ms(END_MILLIS + 1_000));
    assertThat(finals).hasSize(oracle.keysByWindow(Micros.BEGINNING, Micros.NEVER).size());
    for (Result result : finals) {
      assertThat(result.totals()).isEqualTo(oracle.totals(result.key(), result.window()));
      assertThat(result.pairs())
          .isEqualTo(
              Oracle.tally(oracle.pairs(result.key(), result.window()), result.pairs().digest()));
    }
  }

  /** One event in a hundred comes only when the stall ends. */
  private void deliverSoFar(OwnerFixture fixture, int millis) {
    fixture
        .feed()
        .deliverOnly(
            EventFixtures.ms(0),
            event ->
                event.savedStamp().earliest() < EventFixtures.ms(millis)
                    && Math.floorMod(event.savedStamp().earliest() / Micros.MILLI, 101) != 0);
  }

  /** A tenth are repeats, and a tenth have wide stamps. */
  private static List<Event> draw(SplittableRandom random) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      long from = random.nextInt(END_MILLIS);
      long to = from + random.nextInt(random.nextInt(10) == 0 ? 400 : 5);
      int id = random.nextInt(10) == 0 ? random.nextInt(i + 1) : i;
      events.add(
          id % 2 == 0
              ? EventFixtures.signal("s" + id, from, to)
              : EventFixtures.authorization("a" + id, id, from, to));
    }
    return events;
  }
}
