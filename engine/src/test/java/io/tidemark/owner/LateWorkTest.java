package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Resends and readers that come after a window would usually have left the memory. */
class LateWorkTest {
  private static final Settings SETTINGS = Settings.of(Map.of("partitions", "1"));
  private static final long ROOMY = 64 << 20;
  private static final int KEYS = 300;
  private static final int SECONDS = 20;
  private static final Comparator<Result> ORDER =
      Comparator.comparingLong(Result::window).thenComparing(Result::key);

  @Test
  void pagesStayWhileManyResendsComeLateAndNoLonger() {
    OwnerFixture calm = fedSecondBySecond(ROOMY, 0);
    OwnerFixture stray = fedSecondBySecond(ROOMY, 5);
    OwnerFixture storm = fedSecondBySecond(ROOMY, KEYS);

    assertThat(windowsInMemory(stray)).isEqualTo(windowsInMemory(calm)).isLessThan(5);
    assertThat(windowsInMemory(storm)).isGreaterThan(6);
    assertThat(allFinals(storm)).isEqualTo(allFinals(calm));

    for (int second = 0; second < 45; second += 2) {
      storm.settle(ms(1000L * SECONDS));
    }
    assertThat(windowsInMemory(storm)).isLessThan(5);
  }

  @Test
  void theyGoBeforeAnythingIsSpilled() {
    OwnerFixture roomy = fedSecondBySecond(ROOMY, KEYS);
    long budget = roomy.heldBytes() * 3 / 4;
    OwnerFixture cramped = fedSecondBySecond(budget, KEYS);

    assertThat(cramped.heldBytes()).isLessThan(budget);
    assertThat(cramped.spillFiles()).isEmpty();
    assertThat(allFinals(cramped)).isEqualTo(allFinals(roomy));
  }

  @Test
  void anAnswerIsLimitedByTheKeysThatItHas() {
    OwnerFixture fixture = stored();
    List<Result> inShares = new ArrayList<>();
    for (int share = 0; share < 16; share++) {
      Answer.Blocks answer = finalsFrom(fixture, 0, new KeyFilter(share, 16, List.of()));
      assertThat(answer.nextMicros()).isGreaterThanOrEqualTo(ms(1000L * SECONDS));
      answer.blocks().forEach(block -> inShares.addAll(block.toList()));
    }

    assertThat(finalsFrom(fixture, 0, KeyFilter.ALL).blocks()).hasSizeLessThan(SECONDS / 2);
    assertThat(inShares.stream().sorted(ORDER).toList())
        .hasSize(KEYS * SECONDS)
        .isEqualTo(allFinals(fixture));
  }

  @Test
  void whatHasJustBeenReadIsNotServedOnceKeepHasRemovedIt() {
    OwnerFixture fixture = stored();
    finalsFrom(fixture, 0, KeyFilter.ALL);
    fixture.owner.removeBefore(ms(10_000));

    fixture.ask(new Query.Finals(0, ms(1_000), Stage.FINAL, KeyFilter.ALL), Answer.Removed.class);
    fixture.ask(new Query.KeyResult(0, "m1", ms(1_000)), Answer.Removed.class);
  }

  @Test
  void whatHasBeenReadIsChargedUntilNobodyReadsIt() {
    OwnerFixture fixture = stored();
    long before = fixture.heldBytes();
    finalsFrom(fixture, 0, KeyFilter.ALL);
    assertThat(fixture.heldBytes()).isGreaterThan(before + 10 * KEYS);

    for (int second = 0; second < 20; second += 2) {
      fixture.settle(ms(200_000));
    }
    assertThat(fixture.heldBytes()).isLessThanOrEqualTo(before);
  }

  private static OwnerFixture stored() {
    OwnerFixture fixture = new OwnerFixture(1, SETTINGS, ROOMY, events(0));
    fixture.machine.setTuning(size -> size == SizeLimit.ANSWER_BYTES ? 20_000 : size.usual());
    fixture.settle(ms(200_000));
    fixture.settle(ms(200_000));
    return fixture;
  }

  private static OwnerFixture fedSecondBySecond(long budget, int resentKeys) {
    OwnerFixture fixture = new OwnerFixture(1, SETTINGS, budget, events(resentKeys));
    for (int second = 1; second <= SECONDS; second++) {
      fixture.feed().deliver(ms(1000L * second), ms(1000L * second), 1);
      fixture.world.runFor(Micros.SECOND);
    }
    return fixture;
  }

  /** How many of the newest final windows are answered without the archive. */
  private static int windowsInMemory(OwnerFixture fixture) {
    long before = fixture.heldBytes();
    int second = SECONDS - 2;
    // Only a read of the archive leaves something in the cache.
    while (fixture.result("m1", ms(1000L * second)).totals().count() == 1
        && fixture.heldBytes() <= before
        && second > 0) {
      second--;
    }
    return SECONDS - 1 - second;
  }

  /** Each key has an event in each second, and the first keys' come again 6 s later. */
  private static List<Event> events(int resentKeys) {
    List<Event> events = new ArrayList<>();
    for (int second = 0; second < SECONDS; second++) {
      for (int key = 0; key < KEYS; key++) {
        Event event = Event.authorization("a" + second, "m" + key, 1);
        long at = ms(1000L * second + 500);
        events.add(event.withStamp(new Stamp(at, at)));
        if (key < resentKeys && second + 6 < SECONDS) {
          events.add(event.withStamp(new Stamp(at + 6 * Micros.SECOND, at + 6 * Micros.SECOND)));
        }
      }
    }
    return events;
  }

  private static List<Result> allFinals(OwnerFixture fixture) {
    return fixture.finals(ms(1000L * SECONDS)).stream().sorted(ORDER).toList();
  }

  private static Answer.Blocks finalsFrom(OwnerFixture fixture, long millis, KeyFilter keys) {
    return fixture.ask(new Query.Finals(0, ms(millis), Stage.FINAL, keys), Answer.Blocks.class);
  }
}
