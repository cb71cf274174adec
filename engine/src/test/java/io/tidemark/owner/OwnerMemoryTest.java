package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.SizeLimit;
import io.tidemark.owner.answers.PendingQuery;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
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
  private static final Settings ONE_PARTITION = Settings.of(Map.of("partitions", "1"));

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
    assertThat(fixture.heldBytes()).isLessThan(2 * BUDGET);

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
    assertThat(fixture.heldBytes()).isLessThan(4 * BUDGET);

    fixture.settle(ms(2_000));
    assertThat(fixture.finals(ms(2_000)))
        .hasSize(100)
        .allMatch(result -> result.totals().count() == 200);
  }

  @Test
  void oneLongWindowSpills() {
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

    assertThat(fixture.heldBytes()).isLessThan(BUDGET / 2);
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
  void queriesThatAreWithdrawnDoNotWaitBehindAShardThatHasPaused() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 15_000; i++) {
      events.add(authorization("a" + i, 1, 0, 0));
      events.add(authorization("a" + i, 1, 9_000, 9_000));
    }
    OwnerFixture fixture = new OwnerFixture(events);
    fixture.settle(ms(8_000));
    fixture.settle(ms(8_000));
    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    fixture.settle(ms(11_000));

    Query query = new Query.KeyResult(fixture.partitionOf(KEY), KEY, ms(0));
    List<Answer> unwanted = new ArrayList<>();
    fixture.owner.ask(query, "reader", 0, unwanted::add).cancel();
    List<Answer> wanted = fixture.askLater(query, 0);
    fixture.owner.ask(query, "reader", 0, unwanted::add).cancel();
    fixture.world.runFor(Micros.SECOND);
    ShardHandle shard = ((ShardGroup) fixture.feed().sink).shard(query.partition());
    assertThat(ReachableBytes.sum(shard, each -> each instanceof PendingQuery ? 1 : 0)).isOne();

    fixture.machine.disk().respond();
    fixture.world.runFor(Micros.SECOND);
    assertThat(wanted).singleElement().isInstanceOf(Answer.OneResult.class);
    assertThat(unwanted).isEmpty();
  }

  @Test
  void listsOfAnOpenWindowHaveTheKeysForWhichItsTotalsHadNoRoom() {
    List<Event> events = oneForEachKey(5_000);
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, BUDGET / 4, events);
    fixture.settle(ms(0), ms(1_000));
    Oracle oracle = new Oracle(ONE_PARTITION, events);
    List<String> some = IntStream.range(0, 50).mapToObj(i -> events.get(100 * i).key()).toList();

    Answer.Blocks window = fixture.ask(new Query.Window(0, ms(0)), Answer.Blocks.class);
    assertThat(window.blocks().get(0).toList())
        .hasSize(5_000)
        .allMatch(result -> result.stage() == Stage.PROVISIONAL && result.totals().count() == 1);
    for (boolean withPairs : new boolean[] {false, true}) {
      Query all = new Query.Changes(0, 0, KeyFilter.ALL, withPairs);
      assertThat(fixture.ask(all, Answer.Changes.class).blocks().get(0).toList()).hasSize(5_000);
      Query named = new Query.Changes(0, 0, KeyFilter.only(some), withPairs);
      assertThat(fixture.ask(named, Answer.Changes.class).blocks().get(0).toList())
          .hasSize(50)
          .allMatch(result -> result.totals().equals(oracle.totals(result.key(), ms(0))));
    }
  }

  @Test
  @Tag("slow")
  void aListOfAnOpenWindowThatWouldNotFitIsRefused() {
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, 8 << 20, oneForEachKey(70_000));
    fixture.settle(ms(0), ms(1_000));

    Answer answer = fixture.ask(new Query.Window(0, ms(0)), 0);

    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Unavailable.class, no -> assertThat(no.detail()).contains("memory_mb"));
  }

  @Test
  void theFinalsOfOneWindowAreNeverOnTheHeapAllAtOnce() {
    List<Event> events = oneForEachKey(5_000);
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, BUDGET / 4, events);
    fixture.machine.setTuning(
        size ->
            size == SizeLimit.FINALS_PART_BYTES || size == SizeLimit.RESULT_PAGE_BYTES
                ? (int) BUDGET / 32
                : size.usual());
    fixture.settle(ms(0), ms(1));
    long heldBytes = fixture.heldBytes();

    // Its finals have three times the budget.
    fixture.feed().deliver(ms(1_500), ms(1_500), 1);
    for (int step = 0; step < 200; step++) {
      fixture.world.runFor(10 * Micros.MILLI);
      assertThat(fixture.heldBytes()).isLessThan(heldBytes + BUDGET / 4);
    }

    Query first = new Query.Finals(0, ms(0), Stage.FINAL, KeyFilter.ALL);
    assertThat(fixture.ask(first, 0)).isEqualTo(new Answer.Large(ms(0)));
    List<Result> finals = new ArrayList<>();
    for (String after = ""; after != null; ) {
      Answer.Page page =
          fixture.ask(new Query.Page(0, ms(0), KeyFilter.ALL, after), Answer.Page.class);
      assertThat((long) page.block().bytes().length).isLessThan(BUDGET / 4);
      finals.addAll(page.block().toList());
      after = page.next();
    }
    assertAgrees(new Oracle(ONE_PARTITION, events), finals);
  }

  @Test
  void manyOpenWindowsStayWithinTheBudget() {
    Settings settings =
        Settings.of(Map.of("window", "10ms", "horizon", "1h", "grace", "1h", "partitions", "1"));
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET, steady(30, 100));
    for (int round = 0; round < 3; round++) {
      fixture.settle(ms(0), ms(30_000));
    }
    long heldBytes = fixture.heldBytes();

    assertThat(heldBytes).isLessThan(4 * BUDGET);
  }

  @Test
  void theWindowsThatOneStampTouchesStayWithinTheBudget() {
    Settings settings =
        Settings.of(
            Map.of(
                "window", "10ms", "horizon", "1h", "max_uncertainty", "100s", "partitions", "1"));
    OwnerFixture fixture =
        new OwnerFixture(1, settings, BUDGET, List.of(authorization("a", 1, 0, 100_000)));
    fixture.settle(ms(0), ms(1));
    assertThat(fixture.heldBytes()).isLessThan(BUDGET);
    assertThat(fixture.result(KEY, ms(70_000)).totals()).isEqualTo(new Totals(0, 0, 0, 1, 0));
  }

  @Test
  void theWindowsOfALongWithinStayWithinTheBudget() {
    Settings settings =
        Settings.of(Map.of("window", "10ms", "horizon", "1h", "within", "100s", "partitions", "1"));
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET, steady(30, 100));
    for (int round = 0; round < 3; round++) {
      fixture.settle(ms(0), ms(30_000));
    }
    long heldBytes = fixture.heldBytes();

    assertThat(heldBytes).isLessThan(4 * BUDGET);
  }

  @Test
  @Tag("slow")
  void aLongWithinIsFinalizedWithinTheBudget() {
    Settings settings =
        Settings.of(Map.of("window", "10ms", "horizon", "1m", "within", "20s", "partitions", "1"));
    List<Event> events = new ArrayList<>(steady(25, 100));
    for (int i = 0; i < 25; i++) {
      events.add(EventFixtures.signal("s" + i, 1_000 * i, 1_000 * i));
    }
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET, events);

    for (long time = 0; time <= 46_000; time += 1_000) {
      fixture.settle(ms(time));
      assertThat(fixture.heldBytes()).isLessThan(4 * BUDGET);
    }

    assertAgrees(new Oracle(settings, events), fixture.finals(ms(25_000)));
  }

  @Test
  void theWindowsInWhichWideStampsAreFiledStayWithinTheBudget() {
    Settings settings =
        Settings.of(
            Map.of(
                "window", "10ms", "horizon", "1h", "max_uncertainty", "100s", "partitions", "1"));
    List<Event> events =
        IntStream.range(0, 4_000)
            .mapToObj(i -> authorization("a" + i, 1, 0, 20_000 + 20 * i))
            .toList();
    OwnerFixture fixture = new OwnerFixture(1, settings, BUDGET, events);
    fixture.settle(ms(0), ms(1));

    assertThat(fixture.heldBytes()).isLessThan(2 * BUDGET);
  }

  private static List<Event> oneForEachKey(int keys) {
    return IntStream.range(0, keys)
        .mapToObj(i -> Event.authorization("a", "%064d".formatted(i), i))
        .map(event -> event.withStamp(new Stamp(ms(0), ms(0))))
        .toList();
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
      fixture.feed().sink.events(fixture.partitionOf(KEY), SavedBatch.ofRows(run.batch()));
    }
    for (int round = 0; round < 20; round++) {
      fixture.settle(ms(0));
    }
    assertThat(fixture.heldBytes()).isLessThan(6 << 20);

    fixture.machine.disk().respond();
    fixture.settle(ms(0));
    assertThat(fixture.result(KEY, ms(0)).totals().count()).isEqualTo(600_000);
  }

  @Test
  @Tag("slow")
  void partitionsWhoseEventsWaitStopGrowingTogether() {
    OwnerFixture fixture = new OwnerFixture(1, Settings.DEFAULTS, 16 << 20, List.of());
    fixture.settle(ms(0));
    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    for (int batch = 0; batch < 400; batch++) {
      String key = "m" + batch % 100;
      EventWriter run = new EventWriter(1 << 16);
      for (int i = 0; i < 5_000; i++) {
        run.add(Event.signal("s" + (5_000 * batch + i), key).withStamp(new Stamp(ms(0), ms(0))));
      }
      fixture.feed().sink.events(fixture.partitionOf(key), SavedBatch.ofRows(run.batch()));
    }

    // The feeds bring nothing more, since so much waits.
    fixture.settle(ms(0));

    // All would be 200 MB.
    assertThat(fixture.heldBytes()).isLessThan(24 << 20);
  }

  @Test
  @Tag("slow")
  void closedWindowsSpillWhileTheyWaitToBeCounted() {
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, BUDGET, List.of());
    fixture.settle(ms(0));
    Runnable countAgain = fixture.machine.disk().stall("owner-count-0");

    // As in a catch-up, each window comes together with a frontier that has passed it.
    for (int second = 0; second < 40; second++) {
      EventWriter run = new EventWriter(1 << 16);
      for (int i = 0; i < 5_000; i++) {
        run.add(authorization("a" + (5_000 * second + i), 1, 1_000 * second, 1_000 * second));
      }
      fixture.feed().sink.events(0, SavedBatch.ofRows(run.batch()));
      fixture.feed().deliver(ms(1_000 * second + 1_000), ms(0), 1);
    }
    fixture.settle(ms(41_000));
    assertThat(fixture.heldBytes()).isLessThan(4 * BUDGET);

    countAgain.run();
    assertThat(fixture.finals(ms(40_000)))
        .hasSize(40)
        .allMatch(result -> result.totals().count() == 5_000);
  }

  @Test
  @Tag("slow")
  void oneLongRunLikeASnapshotsChunkIsTakenOnlyAsFastAsItSpills() {
    OwnerFixture fixture = new OwnerFixture(1, ONE_PARTITION, BUDGET, List.of());
    fixture.settle(ms(0));
    fixture.machine.disk().hang(SimulatedDisk.Hang.BEFORE_JOBS);
    EventWriter run = new EventWriter(1 << 16);
    for (int i = 0; i < 600_000; i++) {
      run.add(authorization("a" + i, 1, 0, 0));
    }

    fixture.feed().sink.events(0, SavedBatch.ofRows(run.batch()));
    fixture.settle(ms(2_000));
    assertThat(fixture.heldBytes()).isLessThan(6 << 20);

    fixture.machine.disk().respond();
    assertThat(fixture.finals(ms(2_000)))
        .singleElement()
        .matches(result -> result.totals().count() == 600_000);
    fixture.settle(ms(2_000));
    assertThat(fixture.feed().sink.backlogBytes()).isZero();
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
