package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.owner.state.PartitionState;
import io.tidemark.owner.state.ShardJobs;
import io.tidemark.owner.state.Snapshot;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More windows are open than the memory holds, and no answer shows it. */
@Tag("slow")
class ManyOpenWindowsTest {
  private static final Settings SETTINGS =
      Settings.of(
          Map.of("window", "10ms", "horizon", "1h", "max_uncertainty", "10ms", "partitions", "1"));
  private static final int WINDOWS = 600;
  private static final long END = 7_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void finalsAreTheContractsInAnyOrderAndThroughRestarts(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings settings =
        Settings.of(
            Map.of(
                "window", seed % 2 == 0 ? "10ms" : "70ms",
                "within", seed % 3 == 0 ? "200ms" : "10ms",
                "max_uncertainty", seed % 4 < 2 ? "200ms" : "15ms",
                "horizon", "2s"));
    List<Event> events = EdgeCases.draw(settings, seed, 2, 80);
    OwnerFixture fixture = withRoomFor(1 + random.nextInt(16), seed, settings, events);
    long end = EdgeCases.end(settings, events) + settings.windowMicros();
    for (long stop :
        random.ints(20, 0, events.size()).mapToLong(i -> earliest(events, i)).sorted().toArray()) {
      fixture.feed().deliver(stop, end, 0.5);
      fixture.world.runFor(random.nextLong(100 * Micros.MILLI));
      if (random.nextInt(6) == 0) {
        fixture.machine.crash();
        fixture.machine.start();
      }
    }
    fixture.settle(end);

    assertAgrees(new Oracle(settings, events), fixture.finals(end));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void windowsThatOnlyWideStampsTouchHaveTheContractsFinals(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings settings =
        Settings.of(Map.of("window", "10ms", "max_uncertainty", "1s", "partitions", "1"));
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      long from = random.nextInt(4_000);
      long to = from + random.nextInt(random.nextBoolean() ? 1_000 : 20);
      events.add(
          random.nextBoolean()
              ? EventFixtures.signal("s" + i % 30, from, to)
              : EventFixtures.authorization("a" + i % 30, random.nextInt(-50, 100), from, to));
    }
    OwnerFixture fixture = withRoomFor(seed * 12, seed, settings, events);
    for (long time = 0; time < END; time += random.nextInt(700)) {
      fixture.advanceTo(ms(time));
      if (random.nextInt(6) == 0) {
        fixture.machine.kill();
        fixture.machine.start();
      }
    }
    fixture.settle(ms(END));

    assertAgrees(new Oracle(settings, events), fixture.finals(ms(END)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void windowsThatWaitOutALongWithinHaveTheContractsFinals(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings settings =
        Settings.of(
            Map.of(
                "window", "10ms",
                "within", "600ms",
                "max_uncertainty", "400ms",
                "horizon", seed % 2 == 0 ? "600ms" : "1h",
                "partitions", "1"));
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      long from = random.nextInt(4_000);
      long to = from + random.nextInt(random.nextInt(10) == 0 ? 400 : 5);
      events.add(
          random.nextBoolean()
              ? EventFixtures.signal("s" + i % 200, from, to)
              : EventFixtures.authorization("a" + i % 200, random.nextInt(-50, 100), from, to));
    }
    Oracle oracle = new Oracle(settings, events);
    OwnerFixture fixture = withRoomFor(1 + random.nextInt(32), seed, settings, events);
    for (long time = 0; time < END; time += random.nextInt(400)) {
      fixture.feed().deliver(ms(time), ms(END), 0.2);
      fixture.advanceTo(ms(time));
      long window = settings.windowOf(ms(time - random.nextInt(1_000)));
      if (fixture.ask(new Query.KeyResult(0, KEY, window), 0) instanceof Answer.OneResult one
          && one.result().stage() != Stage.PROVISIONAL) {
        assertThat(one.result().totals()).isEqualTo(oracle.totals(KEY, window));
      }
      if (random.nextInt(12) == 0) {
        fixture.machine.crash();
        fixture.machine.start();
      }
    }
    fixture.settle(ms(END));

    assertAgrees(oracle, fixture.finals(ms(END)));
  }

  private static long earliest(List<Event> events, int index) {
    return events.get(index).savedStamp().earliest();
  }

  @Test
  void aSpilledEventIsFoundAndIsInItsProvisionalResult() {
    OwnerFixture fixture = withAllAhead();
    assertThat(
            fixture
                .ask(
                    new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, "a500", null),
                    Answer.Found.class)
                .pairs()
                .certain())
        .isEqualTo(3);
    fixture.ask(
        new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, "never", null), Answer.NotFound.class);
    assertThat(fixture.result(KEY, ms(5_000)).totals().count()).isOne();
  }

  @Test
  void aSnapshotAndItsDigestHaveThem() {
    OwnerFixture fixture = withAllAhead();
    OwnerFixture roomy = new OwnerFixture(1, SETTINGS, 64 << 20, steady(6, 100));
    roomy.settle(ms(0), ms(END));
    List<Optional<SnapshotChunk>> chunks = new ArrayList<>();
    shard(fixture)
        .readSnapshot(
            ShardJobs.Line.SNAPSHOT,
            Snapshot.Extent.from(ms(0)),
            1 << 20,
            (snapshot, archive) ->
                snapshot.chunk(archive, SnapshotCursor.at(ms(0)), Micros.NEVER, false, 1 << 20),
            chunks::add);
    fixture.world.runFor(Micros.SECOND);

    assertThat(new HashSet<>(chunks.get(0).orElseThrow().events().toEvents()))
        .isEqualTo(new HashSet<>(steady(6, 100)));
    assertThat(digestOf(fixture)).isPresent().isEqualTo(digestOf(roomy));
  }

  private static Optional<?> digestOf(OwnerFixture fixture) {
    List<Optional<?>> digests = new ArrayList<>();
    shard(fixture)
        .readDigest(
            ms(0),
            Micros.NEVER,
            (snapshot, archive) -> snapshot.digestOfAll(archive, ms(0), ms(3_000), 7),
            digests::add);
    fixture.world.runFor(5 * Micros.SECOND);
    return digests.get(0);
  }

  @Test
  void aLostWriteOfThemLosesNoEvent() throws IOException {
    OwnerFixture fixture = withAllAhead();
    fixture.loseSpills();
    fixture.settle(ms(END));
    assertThat(fixture.feedsOpened).isEqualTo(2);
    fixture.settle(ms(END));

    assertAgrees(new Oracle(SETTINGS, steady(6, 100)), fixture.finals(ms(END)));
  }

  @Test
  void memoryStaysWithinTheBudgetWhileTheFrontierCatchesUp() {
    OwnerFixture fixture = withAllAhead();
    for (long time = 0; time <= END; time += 1_000) {
      fixture.settle(ms(time));
      assertThat(fixture.heldBytes()).isLessThanOrEqualTo(16 * 2_560);
    }
    assertAgrees(new Oracle(SETTINGS, steady(6, 100)), fixture.finals(ms(END)));
  }

  @Test
  void aCatchUpReadsNoNeighboursBackFromTheArchive() {
    Settings settings = Settings.of(Map.of("window", "10ms", "partitions", "1"));
    OwnerFixture fixture = new OwnerFixture(1, settings, 64 << 20, steady(12, 100));
    fixture.settle(ms(6_000), ms(12_000));
    Runnable countAgain = fixture.machine.disk().stall("owner-count-0");
    fixture.settle(ms(20_000));
    fixture.machine.disk().failReads(1);

    countAgain.run();
    fixture.world.runFor(10 * Micros.SECOND);

    assertThat(fixture.owner.workedBeforeMicros(0)).isEqualTo(ms(20_000));
  }

  /** Each window takes jobs of its own, so the time follows their number and not their events. */
  @Test
  void theSameEventsAreMadeUpAboutAsSoonInShortWindowsAsInLongOnes() {
    long inLongOnes = microsToMakeUp("1s");
    long inShortOnes = microsToMakeUp("10ms");

    KnownBug.expectFailure(
        "short-windows-catch-up-slowly", () -> assertThat(inShortOnes).isLessThan(10 * inLongOnes));
  }

  private static long microsToMakeUp(String window) {
    Settings settings = Settings.of(Map.of("window", window, "partitions", "1"));
    OwnerFixture fixture = new OwnerFixture(1, settings, 64 << 20, steady(12, 100));
    fixture.settle(ms(0), ms(12_000));
    long startMicros = fixture.world.nowMicros();
    fixture.feed().deliver(ms(20_000), ms(20_000), 1);
    while (fixture.owner.workedBeforeMicros(0) < ms(20_000)) {
      fixture.world.runFor(Micros.MILLI);
      assertThat(fixture.world.nowMicros() - startMicros).isLessThan(60 * Micros.SECOND);
    }
    return fixture.world.nowMicros() - startMicros;
  }

  @Test
  void windowsGetRunningTotalsAgainOnceAllFit() {
    OwnerFixture fixture = withRoomFor(512, 1, SETTINGS, steady(12, 100));
    fixture.settle(ms(0), ms(8_000));
    assertThat(lacksTotals(fixture, 0, 8_000)).isTrue();
    for (long time = 7_000; time <= 10_000; time += 250) {
      fixture.settle(ms(time), ms(time + 500));
    }
    assertThat(lacksTotals(fixture, 10_000, 12_000)).isFalse();
  }

  /** Each stamp reaches from windows that lack totals into one that no event has touched yet. */
  @Test
  void theyAlsoDoIfStampsAreSeveralWindowsWide() {
    Settings settings = Settings.of(Map.of("window", "10ms", "partitions", "1"));
    List<Event> events =
        LongStream.range(0, 300)
            .mapToObj(n -> EventFixtures.authorization("a" + n, 1, 10 * n, 10 * n + 50))
            .toList();
    OwnerFixture fixture = withRoomFor(1, 1, settings, events);
    fixture.settle(ms(0), ms(1_000));
    assertThat(lacksTotals(fixture, 1_000, 1_050)).isTrue();

    fixture.machine.setMemoryBudget(64 << 20);
    for (long time = 1_000; time <= 2_000; time += 10) {
      fixture.feed().deliver(ms(time - 100), ms(time), 1);
      fixture.world.runFor(10 * Micros.MILLI);
    }
    assertThat(lacksTotals(fixture, 2_000, 3_000)).isFalse();
    fixture.settle(ms(END));
    assertAgrees(new Oracle(settings, events), fixture.finals(ms(END)));
  }

  @Test
  void theLongestKeysAreListedAndFollowedWithoutTotals() {
    String key = "k".repeat(Event.MAX_KEY_BYTES);
    Event event = Event.authorization("a", key, 1).withStamp(new Stamp(ms(0), ms(0)));
    OwnerFixture fixture = new OwnerFixture(1, SETTINGS, 64 << 20, List.of(event));
    fixture.settle(ms(0), ms(1));
    fixture.machine.setMemoryBudget(1);
    fixture.settle(ms(0));
    fixture.machine.setMemoryBudget(64 << 20);
    assertThat(lacksTotals(fixture, 0, 10)).isTrue();

    Query changes = new Query.Changes(0, 0, KeyFilter.only(List.of(key)), true);
    assertThat(fixture.ask(changes, Answer.Changes.class).blocks())
        .flatExtracting(ResultBlock::toList)
        .extracting(Result::key)
        .containsExactly(key);
  }

  private static boolean lacksTotals(OwnerFixture fixture, long fromMillis, long untilMillis) {
    return 0
        < ReachableBytes.sum(
            shard(fixture),
            each ->
                each instanceof PartitionState state
                        && LongStream.range(fromMillis / 10, untilMillis / 10)
                            .anyMatch(n -> state.lacksTotals(ms(10 * n)))
                    ? 1
                    : 0);
  }

  @Test
  void finalsAreStillReadWhileEventsWaitForAFullDisk() {
    OwnerFixture fixture = withRoomFor(16, 1, SETTINGS, steady(6, 100));
    fixture.settle(ms(1_000));
    fixture.machine.disk().fill(0);
    // Repeats of one event, which fill the memory and change no result.
    fixture
        .feed()
        .sink
        .events(
            0,
            SavedBatch.of(
                IntStream.range(0, 100_000)
                    .mapToObj(n -> EventFixtures.authorization("a150", 2 + n, 1_501, 1_501))
                    .toList()));
    fixture.settle(ms(1_000), ms(END));
    Event unread = steady(6, 100).get(WINDOWS - 1);
    List<Answer> lookUp =
        fixture.askLater(new Query.FindEvent(0, KEY, unread.kind(), unread.id(), null), 0);

    assertThat(fixture.result(KEY, ms(500)).stage()).isEqualTo(Stage.FINAL);
    assertThat(fixture.finals(ms(500))).hasSizeGreaterThanOrEqualTo(50);
    Query old = new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, "never", ms(-3_600_000));
    assertThat(fixture.ask(old, 0)).isInstanceOf(Answer.NotFound.class);
    assertThat(lookUp).isEmpty();

    fixture.machine.disk().fill(1L << 40);
    fixture.settle(ms(END));
    assertAgrees(new Oracle(SETTINGS, steady(6, 100)), fixture.finals(ms(END)));
  }

  private static OwnerFixture withAllAhead() {
    OwnerFixture fixture = withRoomFor(16, 1, SETTINGS, steady(6, 100));
    fixture.settle(ms(0), ms(END));
    return fixture;
  }

  private static OwnerFixture withRoomFor(
      int windows, long seed, Settings settings, List<Event> events) {
    return new OwnerFixture(seed, settings, 2_560L * windows, events);
  }

  private static ShardHandle shard(OwnerFixture fixture) {
    return ((ShardGroup) fixture.feed().sink).shard(0);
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
