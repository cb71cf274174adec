package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream that keeps up waits for no other read, even at a window that only a job can read. */
class LiveStreamTurnsTest {
  private static final int KEYS = 5_000;
  private static final int SMALL_PART_BYTES = 100_000;
  private static final Query FINALS = new Query.Finals(0, ms(0), Stage.FINAL, KeyFilter.ALL);

  /** After 8 s the window has left the memory. */
  @ParameterizedTest
  @CsvSource({"1500, 100000", "8000, 100000", "8000, 8000000"})
  void itPassesItsTokensReadsThatHoldEveryTurnAndAllTheirMemory(int frontierMillis, int partBytes) {
    OwnerFixture fixture = withALargeWindow(partBytes, frontierMillis);
    fixture.machine.disk().stall("owner-long_query-0");
    List<Answer> others = askThirtyTimes(fixture, new Query.Window(0, ms(0)));
    fixture.machine.disk().stall("owner-query-0");
    askThirtyTimes(fixture, new Query.Pairs(0, key(0), ms(0), Grade.POSSIBLE, null, null, 3));

    assertThat(fixture.ask(FINALS, Answer.Blocks.class).blocks().get(0).toList()).hasSize(KEYS);
    assertThat(page(fixture, new Query.Page(0, ms(0), KeyFilter.ALL, "")).toList()).hasSize(KEYS);
    assertThat(page(fixture, new Query.Vanished(0, ms(0), ms(1_000), KeyFilter.ALL, "")).toList())
        .isEmpty();
    assertThat(others).isEmpty();
  }

  @Test
  void streamsThatAreFarBehindTakeNoneOfItsTurns() {
    OwnerFixture fixture = withALargeWindow(SMALL_PART_BYTES, 60_000);
    fixture.machine.disk().stall("owner-live-0");

    assertThat(askThirtyTimes(fixture, FINALS)).hasSize(30);
  }

  @Test
  void manyOfThemClaimMemoryForOneAnswerAtATime() {
    OwnerFixture fixture = withALargeWindow(SMALL_PART_BYTES, 1_500);
    MemoryBudget memory = fixture.machine.host().memory();
    List<Long> heldBytes = new ArrayList<>();

    for (int i = 0; i < 12; i++) {
      fixture.owner.ask(
          FINALS,
          "token" + i % 3,
          0,
          answer -> heldBytes.add(memory.heldBytes(MemoryBudget.Use.WORK)));
    }
    fixture.world.runFor(5 * Micros.SECOND);

    assertThat(heldBytes)
        .hasSize(12)
        .allSatisfy(bytes -> assertThat(bytes).isBetween(2L << 20, 4L << 20));
    assertThat(memory.heldBytes(MemoryBudget.Use.WORK)).isZero();
  }

  @Test
  void itIsAnsweredBeforeTheEventsThatWaitForItsPartition() {
    assertThat(windowsAnsweredBehindABacklog(6)).hasSize(6).containsOnly(1L);
  }

  @Test
  void finalsThatExistAreReadAheadOfABacklogThatCameBeforeTheQuestion() {
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 64 << 20, List.of());
    fixture.settle(ms(0));
    fixture.settle(ms(2_000));
    for (int second = 2; second < 40; second++) {
      String id = "s" + second;
      Random random = new Random(second);
      Stamp stamp = new Stamp(ms(1_000 * second), ms(1_000 * second));
      fixture
          .feed()
          .sink
          .events(
              0,
              SavedBatch.of(
                  IntStream.range(0, 200)
                      .mapToObj(
                          n ->
                              Event.signal(id, new BigInteger(960, random).toString(32))
                                  .withStamp(stamp))
                      .toList()));
      fixture.feed().deliverOnly(ms(1_000 * second), event -> false);
    }

    Answer answer =
        fixture.ask(
            new Query.Finals(0, ms(0), Stage.TOTALS_FINAL, KeyFilter.only(List.of("m"))), 0);

    assertThat(((Answer.Blocks) answer).nextMicros()).isBetween(ms(2_000), ms(20_000));
  }

  @Test
  void aCrowdOfThemDoesNotHoldThoseEventsUp() {
    List<Long> windows = windowsAnsweredBehindABacklog(1_000);

    assertThat(windows).hasSize(1_000);
    assertThat(windows.stream().filter(count -> count < 5)).hasSizeBetween(6, 200);
  }

  /** Five windows' events wait at once. Returns how many windows each reader's answer has. */
  private static List<Long> windowsAnsweredBehindABacklog(int readers) {
    List<Event> events =
        IntStream.range(0, 5)
            .mapToObj(
                n -> Event.signal("s" + n, "m").withStamp(new Stamp(ms(1_000 * n), ms(1_000 * n))))
            .toList();
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 64 << 20, events);
    fixture.settle(ms(0));
    List<Long> windows = new ArrayList<>();
    for (int i = 0; i < readers; i++) {
      fixture.owner.ask(
          new Query.Finals(0, ms(0), Stage.TOTALS_FINAL, KeyFilter.ALL),
          "reader",
          10 * Micros.SECOND,
          answer -> windows.add((((Answer.Blocks) answer).nextMicros() - ms(0)) / Micros.SECOND));
    }
    fixture.world.runFor(2 * Micros.SECOND);

    for (int second = 1; second <= 5; second++) {
      fixture.feed().deliver(ms(1_000 * second), ms(1_000 * second), 1);
    }
    fixture.world.runFor(Micros.SECOND);
    return windows;
  }

  private static OwnerFixture withALargeWindow(int partBytes, int frontierMillis) {
    List<Event> events =
        IntStream.range(0, KEYS)
            .mapToObj(n -> Event.signal("s", key(n)).withStamp(new Stamp(ms(1), ms(1))))
            .toList();
    OwnerFixture fixture =
        new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 8 << 20, events);
    fixture.machine.setTuning(
        size -> size == SizeLimit.FINALS_PART_BYTES ? partBytes : size.usual());
    fixture.settle(ms(frontierMillis));
    fixture.settle(ms(frontierMillis));
    return fixture;
  }

  private static List<Answer> askThirtyTimes(OwnerFixture fixture, Query query) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      fixture.owner.ask(query, "reader", 0, answers::add);
    }
    fixture.world.runFor(5 * Micros.SECOND);
    return answers;
  }

  private static ResultBlock page(OwnerFixture fixture, Query query) {
    return fixture.ask(query, Answer.Page.class).block();
  }

  private static String key(int number) {
    return number + "m".repeat(200);
  }
}
