package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Finals are stuck at 5 s, and far more events come than the memory holds. */
class StallTest {
  private static final long BUDGET = 512 << 10;
  private static final int PER_SECOND = 1_000;

  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), BUDGET, List.of());

  private static List<Event> copies(int ofSecond, int count, int atSecond) {
    return IntStream.range(0, count)
        .mapToObj(i -> authorization(ofSecond + "-" + i, 1, atSecond * 1_000L, atSecond * 1_000L))
        .toList();
  }

  private void feed(List<Event> events) {
    fixture.passed = Math.max(fixture.passed, events.get(0).stamp().latest());
    fixture.feed().sink.events(0, SavedBatch.of(events));
    fixture.feed().deliver(ms(5_000), ms(5_000), 1);
    fixture.world.runFor(Micros.SECOND);
  }

  private void load(int fromSecond, int untilSecond) {
    for (int second = fromSecond; second < untilSecond; second++) {
      feed(copies(second, PER_SECOND, second));
      assertThat(fixture.heldBytes()).isLessThanOrEqualTo(BUDGET);
    }
  }

  private long count(int second) {
    return fixture.result(KEY, ms(second * 1_000L)).totals().count();
  }

  private static Query find(String id) {
    return new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, id, null);
  }

  @Test
  void everySavedEventIsFoundAndEveryWindowCanBeRead() {
    load(5, 90);
    for (int second = 5; second < 90; second += 7) {
      assertThat(fixture.ask(find(second + "-7"), Answer.Found.class).event())
          .isEqualTo(copies(second, 8, second).get(7));
      assertThat(count(second)).isEqualTo(PER_SECOND);
      assertThat(
              fixture
                  .ask(new Query.Events(0, KEY, ms(second * 1_000L), 10), Answer.Events.class)
                  .events())
          .hasSize(10);
    }
    fixture.ask(find("absent"), Answer.NotFound.class);
    assertThat(fixture.feeds).hasSize(1);
    assertThat(fixture.feed().sink.leadMicros()).isGreaterThan(85 * Micros.SECOND);
  }

  @Test
  void aResendDoesNotCountForTwoHorizonsAndAnIdCountsAgainAfterThem() {
    load(5, 65);
    feed(copies(5, PER_SECOND + 7, 65));
    assertThat(count(65)).isEqualTo(7);
    feed(copies(6, PER_SECOND, 67));
    assertThat(count(67)).isEqualTo(PER_SECOND);
  }

  @Test
  void aFirstCopyThatComesLateTakesItsSpilledResendOutAgain() {
    load(20, 40);
    feed(copies(21, PER_SECOND - 7, 6));
    assertThat(count(21)).isEqualTo(7);
    load(40, 50);
    assertThat(count(21)).isEqualTo(7);

    fixture.settle(ms(51_000));
    assertThat(
            fixture.finals(ms(50_000)).stream().mapToLong(result -> result.totals().count()).sum())
        .isEqualTo(30 * PER_SECOND);
    assertThat(count(21)).isEqualTo(7);
  }

  @Test
  void newEventsShowWhileTheBacklogWaitsToBeCounted() {
    load(5, 40);
    Runnable countAgain = fixture.machine.disk().stall("owner-count-0");
    fixture.settle(ms(40_000));
    load(40, 50);
    Answer.Changes changes =
        fixture.ask(new Query.Changes(0, 0, KeyFilter.ALL, false), Answer.Changes.class);
    assertThat(changes.blocks()).extracting(ResultBlock::window).contains(ms(49_000));
    assertThat(fixture.feed().sink.backlogBytes()).isZero();

    countAgain.run();
    assertThat(fixture.finals(ms(40_000)))
        .hasSize(35)
        .allMatch(result -> result.totals().count() == PER_SECOND);
  }

  @Test
  void aNodeThatHasSpilledHasNoRoomToStandInHoweverMuchThatFreed() {
    load(5, 6);
    assertThat(freeBytes()).isPositive();
    load(6, 40);
    fixture.machine.setMemoryBudget(64 * BUDGET);
    assertThat(freeBytes()).isZero();

    fixture.settle(ms(120_000));

    assertThat(freeBytes()).isPositive();
  }

  private long freeBytes() {
    return ((ShardGroup) fixture.feed().sink).shard(0).context.memory.freeBytes();
  }

  @Test
  void theEndOfTheStallLeavesNothingToCount() {
    load(6, 60);
    fixture.machine.disk().stall("owner-count-0");

    fixture.settle(ms(60_000));

    assertThat(fixture.finals(ms(45_000)))
        .hasSizeGreaterThanOrEqualTo(39)
        .allMatch(result -> result.totals().count() == PER_SECOND);
  }

  @Test
  void aLateSignalPairsInTheWindowBeforeItsOwnThoughThatWasCounted() {
    feed(List.of(authorization("edge", 1, 9_999, 9_999)));
    load(10, 40);
    feed(List.of(EventFixtures.signal("late", 10_005, 10_005)));

    fixture.settle(ms(41_000));

    assertThat(fixture.result(KEY, ms(9_000)).pairs().certain()).isOne();
  }

  @Test
  void theBacklogIsStoredThoughItHasLeftTheDiskOnlyItsReserve() {
    load(5, 30);
    fixture.machine.disk().fill(63 << 20);

    fixture.settle(ms(31_000));
    fixture.settle(ms(31_000));

    assertThat(fixture.machine.disk().paths())
        .anyMatch(
            path ->
                path.startsWith("history/") && fixture.machine.disk().size(path) > 10 * PER_SECOND);
  }

  @Test
  @Tag("slow")
  void onASmallDiskTheBacklogTakesNoMoreRoomThanTimelyWindows() {
    List<Event> events =
        IntStream.range(0, 8_000)
            .mapToObj(
                n ->
                    Event.authorization(
                            "a" + n,
                            UUID.nameUUIDFromBytes(new byte[] {(byte) n, (byte) (n >> 8)})
                                .toString(),
                            n)
                        .withStamp(new Stamp(ms(5L * n), ms(5L * n))))
            .toList();
    OwnerFixture timely = new OwnerFixture(1, fixture.settings, 64 << 20, events);
    OwnerFixture late = new OwnerFixture(1, fixture.settings, BUDGET, events);
    late.machine.disk().fill(1 << 30);
    for (int second = 1; second <= 40; second++) {
      long until = ms(1_000L * second);
      late.feed().deliverOnly(ms(0), event -> event.savedStamp().earliest() < until);
      late.world.runFor(Micros.SECOND);
    }
    assertThat(late.spillFiles()).isNotEmpty();

    for (OwnerFixture each : List.of(timely, late)) {
      each.feed().deliverOnly(ms(120_000), event -> true);
      each.world.runFor(5 * Micros.SECOND);
    }

    assertThat(late.machine.disk().usedBytes())
        .isLessThan(timely.machine.disk().usedBytes() * 5 / 4);
    assertThat(Set.copyOf(late.finals(ms(40_000))).equals(Set.copyOf(timely.finals(ms(40_000)))))
        .isTrue();
    Event one = events.get(4_321);
    assertThat(
            late.ask(new Query.Events(0, one.key(), ms(21_000), 10), Answer.Events.class).events())
        .hasSize(1);
  }

  @Test
  void theDiskGetsItsRoomBackAfterwards() {
    load(5, 30);
    fixture.settle(ms(31_000));
    assertThat(fixture.spillFiles()).isNotEmpty();
    fixture.settle(ms(120_000));
    assertThat(fixture.spillFiles()).isEmpty();
    assertThat(fixture.heldBytes()).isLessThan(8 << 10);
  }
}
