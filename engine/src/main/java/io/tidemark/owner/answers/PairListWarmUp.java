package io.tidemark.owner.answers;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.join.PairCursor;
import io.tidemark.join.PairList;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.pairs.PairPager;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Lists made-up pairs, so that a process can load and compile that code before it is asked. */
public final class PairListWarmUp {
  private static final String KEY = "rehearsal";
  private static final int PAGES = 8;
  private static final int LIMIT = 1_000;
  private static final long WIDTH_MICROS = 10 * Micros.MILLI;

  private PairListWarmUp() {}

  /** Follows the cursors through a few pages. */
  public static List<Answer.PairPage> pages() throws DamagedException {
    List<PageView> views = IntStream.range(0, PAGES).mapToObj(PairListWarmUp::view).toList();
    Query.Pairs query = new Query.Pairs(0, KEY, 0, Grade.POSSIBLE, null, null, LIMIT);
    Archive unused = Archive.none(TableHash.UNSEEDED);
    List<Answer.PairPage> pages = new ArrayList<>();
    PairList.Entry after = null;
    for (int n = 0; n < PAGES; n++) {
      PairPager pager =
          new PairPager(Settings.DEFAULTS, unused, query, views, views, Long.MAX_VALUE);
      pages.add(KeyAnswers.page(query, pager, after, LIMIT));
      after = PairCursor.decode(KEY, 0, requireNonNull(pages.get(n).next()));
    }
    return pages;
  }

  private static PageView view(int number) {
    long first = (long) number * EventPage.MAX_EVENTS;
    long last = first + EventPage.MAX_EVENTS - 1;
    EventPage page = new EventPage();
    for (long time = first; time <= last; time++) {
      String id = Long.toString(time);
      Event event = time % 2 == 0 ? Event.authorization(id, KEY, 1) : Event.signal(id, KEY);
      page.events.add(event.withStamp(new Stamp(time, time + WIDTH_MICROS)));
    }
    return PageView.of(0, number, page);
  }
}
