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
import io.tidemark.lane.Frontier;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Finals are stuck at 5 s, the exact shard has the first 30 s, and a preview begins at 47 s. */
class PreviewRepeatsTest {
  private OwnerFixture fixture;
  private OwnerFixture.Feed preview;

  private void stall(Event... saved) {
    List<Event> events = new ArrayList<>(steady(30, 100));
    events.addAll(List.of(saved));
    stall(512 << 10, events);
  }

  private void stall(long budgetBytes, List<Event> events) {
    fixture = new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), budgetBytes, events);
    fixture.settle(ms(5_000), ms(30_000));
    fixture.passed = ms(50_000);
    fixture.world.runFor(3 * Micros.SECOND);
    preview = fixture.feeds.get(1);
  }

  private static List<Event> copies(String prefix, int count, long millis) {
    return IntStream.range(0, count)
        .mapToObj(i -> authorization(prefix + i, 1, millis, millis))
        .toList();
  }

  /** The present moves on to these events, and only the preview gets them. */
  private void feed(List<Event> events) {
    fixture.passed = Math.max(fixture.passed, events.get(0).stamp().latest());
    EventWriter run = new EventWriter(1 << 10);
    events.forEach(run::add);
    preview.sink.events(0, SavedBatch.ofRows(run.batch()));
    for (int step = 0; step < 4; step++) {
      preview.sink.frontier(new Frontier(ms(5_000)));
      fixture.world.runFor(Micros.SECOND / 4);
    }
  }

  private void load(int fromSecond, int untilSecond) {
    for (int second = fromSecond; second < untilSecond; second++) {
      feed(copies(second + "-", 1_000, second * 1_000L));
    }
  }

  private static void give(OwnerFixture.Feed feed, Event event) {
    EventWriter run = new EventWriter(64);
    run.add(event);
    feed.sink.events(0, SavedBatch.ofRows(run.batch()));
  }

  private List<Answer> readsOf(long millis) {
    return Stream.of(
            new Query.KeyResult(0, KEY, ms(millis)),
            new Query.Window(0, ms(millis)),
            new Query.Events(0, KEY, ms(millis), 10),
            new Query.Pairs(0, KEY, ms(millis), Grade.POSSIBLE, null, null, 10))
        .map(query -> fixture.ask(query, 0))
        .toList();
  }

  private long count(long millis) {
    return fixture.result(KEY, ms(millis)).totals().count();
  }

  @Test
  void aResendOfWhatTheExactShardHasDoesNotCountThoughItsLaneCannotBeRead() {
    stall();
    assertThat(fixture.result(KEY, ms(0)).stage()).isEqualTo(Stage.FINAL);

    feed(copies("a", 3_007, 50_000));

    assertThat(count(50_000)).isEqualTo(7);
  }

  @Test
  void aResendOfWhatWaitsInTheLanesDoesNotCount() {
    stall(
        authorization("waits", 1, 35_000, 35_000),
        authorization("waits", 1, 50_000, 50_000),
        authorization("new", 1, 50_000, 50_000));

    preview.deliver(ms(5_000), ms(51_000), 1);
    fixture.settle(ms(40_000));

    assertThat(count(35_000)).isOne();
    assertThat(count(50_000)).isOne();
  }

  @Test
  void aWindowThatIsGivenUpAsItIsReadIsNotZeros() {
    stall();
    long oldest = 50;
    for (int second = 50; second < 80; second++) {
      fixture.passed = ms(second * 1_000L);
      for (Event event : copies(second + "-", 1_000, second * 1_000L)) {
        give(preview, event);
      }
      for (int step = 0; step < 4; step++) {
        fixture.world.runFor(Micros.SECOND / 4);
        // The read passes this on, and with it the word to give a window up.
        give(preview, authorization("50-0", 1, second * 1_000L, second * 1_000L));
        Answer answer = fixture.ask(new Query.KeyResult(0, KEY, ms(oldest * 1_000)), 0);
        if (answer instanceof Answer.OneResult one) {
          assertThat(one.result().totals().count()).isEqualTo(1_000);
        } else {
          oldest++;
        }
      }
    }
    assertThat(oldest).as("some were given up").isGreaterThan(60);
  }

  @Test
  void aResendOfWhatWasGivenUpDoesNotCountForTwoHorizons() {
    stall();
    load(50, 110);
    assertThat(readsOf(50_000)).as("given up").hasOnlyElementsOfType(Answer.Unavailable.class);

    feed(copies("50-", 1_007, 110_000));
    assertThat(count(110_000)).isEqualTo(7);

    load(111, 125);
    feed(copies("51-", 1_000, 125_000));
    assertThat(count(125_000)).as("an id counts again in the end").isEqualTo(1_000);
  }

  @Test
  @Tag("slow")
  void theIdsOfWhatWasGivenUpSpill() {
    long budgetBytes = 4 << 20;
    stall(budgetBytes, steady(30, 400));

    // On the heap, these ids would take over three times the budget.
    for (int second = 50; second < 110; second++) {
      feed(copies(second + "-", 10_000, second * 1_000L));
      assertThat(((ShardGroup) preview.sink).usage().totalBytes()).isLessThan(budgetBytes);
    }
    feed(copies("50-", 10_007, 110_000));

    assertThat(count(110_000)).isEqualTo(7);
  }

  @Test
  void aFirstCopyThatComesAfterItsResendTakesThatOutAgain() {
    stall();
    // So many that some are in memory, and some on the disk.
    feed(copies("late", 10_007, 50_000));
    assertThat(count(50_000)).isEqualTo(10_007);

    feed(copies("late", 10_000, 35_000));

    assertThat(count(50_000)).isEqualTo(7);
  }

  @Test
  void aCopyThatTheExactShardHasTooStillCounts() {
    stall(authorization("both", 1, 50_000, 50_000));
    fixture.settle(ms(5_000), ms(51_000));

    feed(
        List.of(authorization("both", 1, 50_000, 50_000), authorization("new", 1, 50_000, 50_000)));

    assertThat(count(50_000)).isEqualTo(2);
  }

  @Test
  void aResendThatTheExactShardHasWithoutItsFirstCopyDoesNotCountOnceItsWindowIsGivenUp() {
    stall();
    Event resend = authorization("resent", 1, 50_000, 50_000);
    give(fixture.feed(), resend);
    feed(List.of(authorization("resent", 1, 49_000, 49_000), resend));
    assertThat(count(49_000)).isOne();
    assertThat(count(50_000)).isZero();

    load(51, 70);

    assertThat(readsOf(50_000)).hasOnlyElementsOfType(Answer.Unavailable.class);

    give(fixture.feed(), authorization("resent", 1, 49_000, 49_000));
    fixture.settle(ms(52_000));
    assertThat(count(49_000)).isOne();
    assertThat(count(50_000)).isZero();
  }

  @Test
  void aResendThatTheExactShardHasAloneDoesNotCountBeforeAPreviewAnswers() {
    fixture =
        new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 512 << 10, steady(30, 100));
    fixture.settle(ms(5_000), ms(30_000));
    give(fixture.feed(), authorization("resent", 1, 50_000, 50_000));
    fixture.passed = ms(50_000);
    Query changes = new Query.Changes(0, 0, KeyFilter.ALL, false);

    assertThat(readsOf(50_000)).hasOnlyElementsOfType(Answer.Unavailable.class);
    assertThat(fixture.ask(changes, 0)).isInstanceOf(Answer.Unavailable.class);
    assertThat(fixture.feeds).as("no preview yet").hasSize(1);

    fixture.world.runUntil(() -> fixture.feeds.size() == 2, 3 * Micros.SECOND);
    fixture.feeds.get(1).lags = true;
    assertThat(readsOf(50_000)).hasOnlyElementsOfType(Answer.Unavailable.class);
    assertThat(fixture.ask(changes, 0)).isInstanceOf(Answer.Unavailable.class);
    assertThat(fixture.result(KEY, ms(0)).stage()).isEqualTo(Stage.FINAL);
  }

  @Test
  void aPreviewEndsWithTheExactShardsWhoseIdsItNeeds() {
    stall();

    OwnerFixture.Feed exact = fixture.feed();
    fixture.progress.columnStored(0, ms(3_600_000));
    fixture.world.runFor(2 * Micros.SECOND);

    assertThat(fixture.feeds).doesNotContain(exact, preview);
  }
}
