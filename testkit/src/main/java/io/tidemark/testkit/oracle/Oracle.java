package io.tidemark.testkit.oracle;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.result.Grade;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Totals;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The contract's results by brute force, as in {@code reference/results.py}. It shares no code with
 * the owners, and makes no digests.
 */
public final class Oracle {
  private static final Comparator<Event> BY_STAMP =
      Comparator.<Event>comparingLong(event -> event.savedStamp().earliest())
          .thenComparingLong(event -> event.savedStamp().latest());
  private static final Comparator<Event> COPY_ORDER =
      BY_STAMP
          .thenComparingLong(Event::amount)
          .thenComparing(event -> Objects.toString(event.device(), ""))
          .thenComparing(Oracle::fieldRanks, Arrays::compare);

  /** What makes copies copies of one event. */
  public record Identity(String key, Kind kind, String id) {
    public static Identity of(Event event) {
      return new Identity(event.key(), event.kind(), event.id());
    }
  }

  private record Cell(String key, long window) {}

  private final Settings settings;
  private final Map<String, List<Event>> counted = new HashMap<>();
  private final Map<Identity, List<Event>> copies = new HashMap<>();
  private final Map<Cell, Integer> copiesFiled = new HashMap<>();
  private final NavigableMap<Long, Set<String>> keysByWindow = new TreeMap<>();
  private final Map<Cell, List<Pair>> pairs = new HashMap<>();

  public Oracle(Settings settings, List<Event> saved) {
    this.settings = settings;
    Map<Identity, Long> lastSeen = new HashMap<>();
    for (Event copy : saved.stream().sorted(COPY_ORDER).toList()) {
      copiesFiled.merge(new Cell(copy.key(), filedIn(copy)), 1, Integer::sum);
      copies.computeIfAbsent(Identity.of(copy), unused -> new ArrayList<>()).add(copy);
      Long before = lastSeen.put(Identity.of(copy), copy.savedStamp().earliest());
      if (before == null || copy.savedStamp().earliest() - before > 2 * settings.horizonMicros()) {
        count(copy);
      }
    }
    counted.values().forEach(events -> events.sort(BY_STAMP.thenComparing(Event::id)));
  }

  private void count(Event event) {
    counted.computeIfAbsent(event.key(), key -> new ArrayList<>()).add(event);
    long window = settings.windowOf(event.savedStamp().earliest());
    for (; window <= event.savedStamp().latest(); window += settings.windowMicros()) {
      keysByWindow.computeIfAbsent(window, unused -> new TreeSet<>()).add(event.key());
    }
  }

  /** A key's counted events, in listing order. */
  public List<Event> counted(String key) {
    return counted.getOrDefault(key, List.of());
  }

  public List<Event> counted(Identity identity) {
    return counted(identity.key).stream()
        .filter(event -> event.id().equals(identity.id) && event.kind() == identity.kind)
        .toList();
  }

  /** An id's saved copies in order, whether they count or not. */
  public List<Event> copies(Identity identity) {
    return copies.getOrDefault(identity, List.of());
  }

  /** For each window in the range that a counted event touches, the keys of all that do. */
  public Map<Long, Set<String>> keysByWindow(long fromMicros, long endMicros) {
    return keysByWindow.subMap(fromMicros, Math.max(fromMicros, endMicros));
  }

  /** Copies, whether they count or not: the most that a provisional result can have seen. */
  public int copiesFiled(String key, long window) {
    return copiesFiled.getOrDefault(new Cell(key, window), 0);
  }

  public long filedIn(Event event) {
    return settings.windowOf(midpointMicros(event));
  }

  public Totals totals(String key, long window) {
    long end = window + settings.windowMicros();
    long count = 0;
    long sum = 0;
    long low = 0;
    long high = 0;
    long signals = 0;
    for (Event event : counted(key)) {
      Stamp stamp = event.savedStamp();
      boolean filed = filedIn(event) == window;
      if (event.kind() == Kind.SIGNAL) {
        signals += filed ? 1 : 0;
      } else if (stamp.earliest() < end && stamp.latest() >= window) {
        boolean inside = stamp.earliest() >= window && stamp.latest() < end;
        count += filed ? 1 : 0;
        sum += filed ? event.amount() : 0;
        low += inside || event.amount() < 0 ? event.amount() : 0;
        high += inside || event.amount() > 0 ? event.amount() : 0;
      }
    }
    return new Totals(count, sum, low, high, signals);
  }

  public List<Pair> pairs(String key, long window) {
    return pairs.computeIfAbsent(
        new Cell(key, window),
        cell ->
            counted(key).stream()
                .filter(event -> event.kind() == Kind.AUTHORIZATION && filedIn(event) == window)
                .flatMap(authorization -> pairsOf(authorization).stream())
                .toList());
  }

  public List<Pair> pairsOf(Event authorization) {
    return idsOf(pairsWithEvents(authorization));
  }

  private List<Pair> pairsWithEvents(Event authorization) {
    List<Pair> found = new ArrayList<>();
    for (Event event : counted(authorization.key())) {
      Grade grade = event.kind() == Kind.SIGNAL ? grade(authorization, event) : null;
      if (grade != null) {
        found.add(new Pair(authorization.id(), event.id(), grade, authorization, event));
      }
    }
    return found;
  }

  /** A window's pairs, or its unpaired authorizations, of all grades. */
  public List<Pair> listing(String key, long window, boolean unpaired, boolean withEvents) {
    List<Pair> all = new ArrayList<>();
    for (Event event : counted(key)) {
      if (event.kind() == Kind.AUTHORIZATION && filedIn(event) == window) {
        List<Pair> own = pairsWithEvents(event);
        Grade best = own.stream().map(Pair::grade).min(Grade::compareTo).orElse(null);
        if (!unpaired) {
          all.addAll(own);
        } else if (best != Grade.CERTAIN) {
          Grade sure =
              best == null ? Grade.CERTAIN : best == Grade.POSSIBLE ? Grade.LIKELY : Grade.POSSIBLE;
          all.add(new Pair(event.id(), null, sure, event, null));
        }
      }
    }
    return withEvents ? all : idsOf(all);
  }

  private static List<Pair> idsOf(List<Pair> pairs) {
    return pairs.stream()
        .map(pair -> new Pair(pair.authorization(), pair.signal(), pair.grade()))
        .toList();
  }

  /** The counts of these pairs, under a digest that is taken on trust. */
  public static PairCounts tally(List<Pair> pairs, long digest) {
    long[] byGrade = new long[Grade.values().length];
    pairs.forEach(pair -> byGrade[pair.grade().ordinal()]++);
    return new PairCounts(byGrade[0], byGrade[0] + byGrade[1], pairs.size(), digest);
  }

  private @Nullable Grade grade(Event authorization, Event signal) {
    Stamp a = authorization.savedStamp();
    Stamp s = signal.savedStamp();
    if (settings.matchDevice() && !Objects.equals(authorization.device(), signal.device())) {
      return null;
    }
    if (Math.max(s.latest() - a.earliest(), a.latest() - s.earliest()) <= settings.withinMicros()) {
      return Grade.CERTAIN;
    }
    if (Math.abs(midpointMicros(authorization) - midpointMicros(signal))
        <= settings.withinMicros()) {
      return Grade.LIKELY;
    }
    if (Math.max(s.earliest() - a.latest(), a.earliest() - s.latest()) <= settings.withinMicros()) {
      return Grade.POSSIBLE;
    }
    return null;
  }

  private static long midpointMicros(Event event) {
    return Math.floorDiv(event.savedStamp().earliest() + event.savedStamp().latest(), 2);
  }

  /** Numbers that sort as the fields do. A string's code points end with -1. */
  private static long[] fieldRanks(Event event) {
    LongStream.Builder ranks = LongStream.builder();
    for (Object value : event.fields()) {
      ranks.add(value == null ? 0 : 1);
      if (value instanceof Long number) {
        ranks.add(number);
      } else if (value instanceof String text) {
        text.codePoints().forEach(ranks::add);
        ranks.add(-1);
      }
    }
    return ranks.build().toArray();
  }
}
