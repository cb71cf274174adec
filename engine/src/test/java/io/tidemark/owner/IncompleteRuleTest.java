package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Holds {@link Windows#affectedBy} to {@code reference/incomplete.py}. */
class IncompleteRuleTest {
  private static final Ranges LOST = Ranges.of(ms(10_200), ms(11_600) + 1);
  private static final String DRIVER =
      """
      import json, sys, incomplete
      records = [json.loads(line) for line in sys.stdin]
      lost = [r for r in records if %d <= r["earliest"] < %d]
      for row in incomplete.changed([r for r in records if r not in lost], lost):
          for part in row["incomplete"]:
              print(part, row["window"])
      """
          .formatted(LOST.firstFrom(Micros.BEGINNING), LOST.end());

  @Test
  void lostEventsChangeNoResultOutsideTheWindowsThatAreNamed() throws Exception {
    List<Event> events = randomEvents();
    // As early as an authorization can be, and still pair with a lost signal.
    events.addAll(
        List.of(authorization("early", 1, 9_690, 10_190), signal("first", 10_200, 10_200)));
    // As late as a repeat of a lost copy can be, and what pairs with that.
    events.addAll(
        List.of(
            signal("last", 11_600, 11_600),
            signal("last", 71_600, 72_100),
            authorization("late", 1, 72_110, 72_610)));
    Windows named = Windows.affectedBy(LOST, Settings.DEFAULTS);

    List<String> changed = ReferenceResults.run(DRIVER, events, false);

    assertThat(changed)
        .contains("pairs " + ms(9_000), "totals " + ms(71_000), "pairs " + ms(72_000));
    for (String line : changed) {
      Ranges windows = line.startsWith("totals") ? named.totals() : named.pairs();
      assertThat(windows.contains(Long.parseLong(line.substring(line.indexOf(' ') + 1))))
          .as(line)
          .isTrue();
    }
  }

  private static List<Event> randomEvents() {
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      long at = random.nextLong(8_000, 14_000) + (random.nextBoolean() ? 60_000 : 0);
      long latest = at + random.nextLong(501);
      String id = "e" + random.nextInt(100);
      events.add(
          random.nextBoolean() ? signal(id, at, latest) : authorization(id, 1 + i, at, latest));
    }
    return events;
  }
}
