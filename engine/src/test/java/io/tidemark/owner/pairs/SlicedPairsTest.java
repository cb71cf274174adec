package io.tidemark.owner.pairs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.TableHash;
import io.tidemark.join.PairList;
import io.tidemark.join.PairListPosition;
import io.tidemark.join.PairRule;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.PairCounts;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However little memory a join has, it gives what holding each event against each would. */
class SlicedPairsTest {
  private static final int SEEDS = 60;
  private static final int EVENTS = 60;
  private static final int PAGE_EVENTS = 4;
  private static final Archive NO_DISK = Archive.none(TableHash.UNSEEDED);
  private static final Comparator<Event> BY_PLACE =
      Comparator.<Event>comparingLong(event -> event.savedStamp().earliest())
          .thenComparingLong(event -> event.savedStamp().latest())
          .thenComparing(Event::id);

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void pagesAndCountsAreExactInAnySlices(String matchDevice) throws DamagedException {
    Settings settings = Settings.of(Map.of("match_device", matchDevice));
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      List<Event> events = events(random, settings.withinMicros());
      List<PageView> views = views(events);
      long limitBytes = 1L << random.nextInt(8, 17);
      for (Grade grade : Grade.values()) {
        Query.Pairs query = new Query.Pairs(0, "m", 0, grade, null, null, 0);
        PairPager pager = new PairPager(settings, NO_DISK, query, views, views, limitBytes);
        assertThat(all(pager, random.nextInt(1, 40)))
            .as("seed %d, %s", seed, grade)
            .isEqualTo(pairs(settings, events, ofKind(events, Kind.AUTHORIZATION), grade));
        List<PairList.Entry> inShortPages = new ArrayList<>();
        PairList.Entry after = null;
        do {
          int limit = 1 + seed % 40;
          pager =
              new PairPager(settings, NO_DISK, query, views, views, limitBytes)
                  .stoppingAfter(seed * 5L);
          List<PairList.Entry> page = pager.list(after, limit);
          inShortPages.addAll(page);
          after = page.size() == limit ? page.get(limit - 1) : pager.stoppedAfter();
        } while (after != null);
        assertThat(inShortPages)
            .as("seed %d, %s, in short pages", seed, grade)
            .isEqualTo(pairs(settings, events, ofKind(events, Kind.AUTHORIZATION), grade));
      }
      for (Event one : ofKind(events, Kind.AUTHORIZATION)) {
        PairCounts counts = new KeyJoin(settings, NO_DISK, "m", views, limitBytes).count(one);
        assertThat(new long[] {counts.certain(), counts.likely(), counts.possible()})
            .as("seed %d, %s", seed, one.id())
            .containsExactly(
                pairs(settings, events, List.of(one), Grade.CERTAIN).size(),
                pairs(settings, events, List.of(one), Grade.LIKELY).size(),
                pairs(settings, events, List.of(one), Grade.POSSIBLE).size());
      }
    }
  }

  private static List<PairList.Entry> all(PairPager pager, int limit) throws DamagedException {
    List<PairList.Entry> all = new ArrayList<>(pager.list(null, limit));
    for (int full = limit; all.size() == full; full += limit) {
      all.addAll(pager.list(all.get(full - 1), limit));
    }
    return all;
  }

  /** Stamps are often equal, and often a microsecond from the edge of a grade. */
  private static List<Event> events(Random random, long withinMicros) {
    long step = withinMicros / random.nextInt(1, 3);
    int places = random.nextInt(1, 16);
    List<Event> events = new ArrayList<>();
    for (int n = 0; n < EVENTS; n++) {
      long earliest = Micros.MILLI + step * random.nextInt(places) + random.nextInt(2);
      long latest = earliest + step * random.nextInt(5) + random.nextInt(2);
      String key = random.nextInt(8) == 0 ? "other" : "m";
      Event event =
          random.nextBoolean() ? Event.authorization("e" + n, key, 1) : Event.signal("e" + n, key);
      events.add(event.withDevice("d" + random.nextInt(3)).withStamp(new Stamp(earliest, latest)));
    }
    if (random.nextBoolean()) {
      events.sort(BY_PLACE);
    }
    return events;
  }

  private static List<PageView> views(List<Event> events) {
    List<PageView> views = new ArrayList<>();
    for (int first = 0; first < EVENTS; first += PAGE_EVENTS) {
      views.add(
          PageView.of(0, views.size(), EventPage.of(events.subList(first, first + PAGE_EVENTS))));
    }
    return views;
  }

  private static List<PairList.Entry> pairs(
      Settings settings, List<Event> events, List<Event> authorizations, Grade wanted) {
    List<PairList.Entry> pairs = new ArrayList<>();
    List<Event> signals = ofKind(events, Kind.SIGNAL);
    for (Event authorization : authorizations) {
      PairListPosition place = TopEvents.placeOf(authorization);
      for (Event signal : signals) {
        Stamp stamp = signal.savedStamp();
        Grade grade =
            PairRule.grade(place, stamp.earliest(), stamp.latest(), settings.withinMicros());
        if (PairRule.meets(grade, wanted)
            && (!settings.matchDevice()
                || Objects.equals(authorization.device(), signal.device()))) {
          pairs.add(new PairList.Entry(place, TopEvents.placeOf(signal), grade));
        }
      }
    }
    return pairs;
  }

  private static List<Event> ofKind(List<Event> events, Kind kind) {
    return events.stream()
        .filter(event -> event.key().equals("m") && event.kind() == kind)
        .sorted(BY_PLACE)
        .toList();
  }
}
