package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.owner.state.ShardMemoryUsage;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What was saved is finalized within the budget, whatever its shape. */
class OwnerMemoryTest {
  private static final long BUDGET = 512 << 10;

  @Test
  void wideStampsOfManyKeysInShortWindowsStayWithinTheBudget() {
    Settings settings = Settings.of(Map.of("window", "10ms", "partitions", "1"));
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      String key = "m" + i % 1_500;
      String id = "e" + random.nextInt(2);
      long earliest = ms(random.nextInt(20));
      Event event =
          random.nextBoolean()
              ? Event.signal(id, key)
              : Event.authorization(id, key, random.nextInt(-50, 100));
      events.add(event.withStamp(new Stamp(earliest, earliest + 200 * Micros.MILLI)));
    }
    Oracle oracle = new Oracle(settings, events);
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET, events);

    fixture.settle(ms(0), ms(1_000));
    assertThat(heldBy(fixture.feed())).isLessThan(2 * BUDGET);

    // The frontier has passed this window, but not yet all that pairs with it.
    fixture.settle(ms(150));
    for (int key = 0; key < 1_500; key += 100) {
      assertThat(fixture.result("m" + key, ms(100)).totals())
          .isEqualTo(oracle.totals("m" + key, ms(100)));
    }
    Query.Finals early = new Query.Finals(0, ms(100), Stage.TOTALS_FINAL, KeyFilter.ALL);
    assertThat(fixture.ask(early, Answer.Blocks.class).blocks())
        .allSatisfy(block -> assertThat(block.toList()).hasSize(1_500));

    fixture.settle(ms(1_000));
    assertAgrees(oracle, fixture.finals(ms(1_000)));
  }

  @Test
  void thePagesThatManyOpenWindowsAreFillingSpillToo() {
    Settings settings = Settings.of(Map.of("window", "10ms", "partitions", "1"));
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET, steady(1, 20_000));

    for (int round = 0; round < 3; round++) {
      fixture.settle(ms(0), ms(1_000));
    }
    assertThat(heldBy(fixture.feed())).isLessThan(4 * BUDGET);

    fixture.settle(ms(2_000));
    assertThat(fixture.finals(ms(2_000)))
        .hasSize(100)
        .allMatch(result -> result.totals().count() == 200);
  }

  @Test
  void aPreviewSpillsAWindowThatItCannotGiveUp() {
    Settings settings = Settings.of(Map.of("window", "10m", "partitions", "1"));
    long window = settings.windowOf(ms(0)) + settings.windowMicros();
    List<Event> events =
        IntStream.range(0, 30_000)
            .mapToObj(
                i -> Event.authorization("a" + i, KEY, 1).withStamp(new Stamp(window, window)))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET / 2, events);
    fixture.passed = window + 60 * Micros.SECOND;
    for (int round = 0; round < 3; round++) {
      fixture.settle(window, window + 1);
    }

    OwnerFixture.Feed preview = fixture.feeds.get(1);
    for (int round = 0; round < 3; round++) {
      preview.deliver(window, window + 1, 1);
      fixture.world.runFor(Micros.SECOND);
    }

    assertThat(heldBy(preview)).isLessThan(BUDGET / 2);
    assertThat(fixture.result(KEY, window).totals().count()).isEqualTo(30_000);
  }

  @Test
  void resendsWaitAsBytesWhileTheDiskIsBehindWithChecks() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 30_000; i++) {
      events.add(authorization("a" + i, 1, 0, 0));
      events.add(authorization("a" + i, 1, 9_000, 9_000));
    }
    OwnerFixture fixture = new OwnerFixture(events);
    fixture.settle(ms(8_000));
    fixture.settle(ms(8_000));

    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    fixture.settle(ms(11_000));
    assertThat(fixture.feed().sink.backlogBytes()).isLessThan(30_000 * 256 * 2 / 3);

    fixture.machine.disk().respond();
    fixture.world.runFor(Micros.SECOND);
    assertThat(fixture.finals(ms(11_000))).extracting(Result::window).containsExactly(ms(0));
  }

  @Test
  @Tag("slow")
  void eventsWaitAsBytesWhileTheDiskIsBehindWithSpilling() {
    OwnerFixture fixture = new OwnerFixture(1, Settings.DEFAULTS, BUDGET, List.of());
    fixture.settle(ms(0));
    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    for (int batch = 0; batch < 60; batch++) {
      EventWriter run = new EventWriter(1 << 16);
      for (int i = 0; i < 10_000; i++) {
        run.add(authorization("a" + (10_000 * batch + i), 1, 0, 0));
      }
      fixture.feed().sink.events(fixture.partitionOf(KEY), run.array(), 0, run.size());
    }
    for (int round = 0; round < 20; round++) {
      fixture.settle(ms(0));
    }
    assertThat(heldBy(fixture.feed())).isLessThan(30 << 20);

    fixture.machine.disk().respond();
    fixture.settle(ms(0));
    assertThat(fixture.result(KEY, ms(0)).totals().count()).isEqualTo(600_000);
  }

  private static long heldBy(OwnerFixture.Feed feed) {
    ShardMemoryUsage usage = ((ShardGroup) feed.sink).usage();
    return usage.idBytes() + usage.windowBytes();
  }

  private static void assertAgrees(Oracle oracle, List<Result> finals) {
    assertThat(finals)
        .hasSize(
            oracle.keysByWindow(Micros.BEGINNING, Micros.NEVER).values().stream()
                .mapToInt(Set::size)
                .sum());
    for (Result result : finals) {
      assertThat(result.totals()).isEqualTo(oracle.totals(result.key(), result.window()));
      assertThat(result.pairs())
          .isEqualTo(
              Oracle.tally(oracle.pairs(result.key(), result.window()), result.pairs().digest()));
    }
  }
}
