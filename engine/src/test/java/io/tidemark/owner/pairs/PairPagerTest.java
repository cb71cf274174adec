package io.tidemark.owner.pairs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.join.PairList;
import io.tidemark.join.PairListPosition;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A window with an authorization and a signal every 100 µs, all stamped 100 ms wide, in pages of 10
 * ms. Only the pages that a test names can be read at all.
 */
class PairPagerTest {
  private static final long STEP = 100;
  private static final long WIDTH = 100 * Micros.MILLI;
  private static final int STEPS_PER_PAGE = 100;

  @Test
  void aPageInTheMiddleReadsOnlyItsAuthorizationAndItsFirstSignals() throws DamagedException {
    // The authorization at 500 ms reaches back to the signal at 390 ms.
    PairList.Entry after = new PairList.Entry(place("a", 5_000), place("s", 3_900), Grade.POSSIBLE);

    assertThat(pager(Grade.POSSIBLE, 39, 50).list(after, 2))
        .containsExactly(
            new PairList.Entry(place("a", 5_000), place("s", 3_901), Grade.POSSIBLE),
            new PairList.Entry(place("a", 5_000), place("s", 3_902), Grade.POSSIBLE));
  }

  @Test
  void aPageGoesOnFromOneAuthorizationToTheNext() throws DamagedException {
    PairList.Entry after = new PairList.Entry(place("a", 5_000), place("s", 5_099), Grade.LIKELY);

    assertThat(pager(Grade.LIKELY, 49, 50, 51).list(after, 2))
        .containsExactly(
            new PairList.Entry(place("a", 5_000), place("s", 5_100), Grade.LIKELY),
            new PairList.Entry(place("a", 5_001), place("s", 4_901), Grade.LIKELY));
  }

  @Test
  void stampsTooWideForACertainPairAreNotReadAtAll() throws DamagedException {
    assertThat(pager(Grade.CERTAIN).list(null, 1_000)).isEmpty();
  }

  private static PairPager pager(Grade grade, int... readable) {
    List<PageView> views =
        IntStream.range(0, 100)
            .mapToObj(number -> view(number, IntStream.of(readable).anyMatch(n -> n == number)))
            .toList();
    Query.Pairs query = new Query.Pairs(0, "m", 0, grade, null, null, 0);
    Archive noDisk = Archive.none(TableHash.UNSEEDED);
    return new PairPager(Settings.DEFAULTS, noDisk, query, views, views, Long.MAX_VALUE);
  }

  private static PageView view(int number, boolean readable) {
    int first = number * STEPS_PER_PAGE;
    int last = first + STEPS_PER_PAGE - 1;
    List<Event> events = new ArrayList<>();
    for (int step = first; step <= last; step++) {
      Stamp stamp = new Stamp(step * STEP, step * STEP + WIDTH);
      events.add(Event.authorization("a" + step, "m", 1).withStamp(stamp));
      events.add(Event.signal("s" + step, "m").withStamp(stamp));
    }
    int count = events.size();
    EventPage page = readable ? EventPage.of(events) : null;
    return new PageView(
        0,
        number,
        count,
        first * STEP,
        last * STEP + WIDTH,
        last * STEP,
        WIDTH,
        new CopyFlags(count),
        page,
        null);
  }

  private static PairListPosition place(String kind, int step) {
    return new PairListPosition(step * STEP, step * STEP + WIDTH, kind + step);
  }
}
