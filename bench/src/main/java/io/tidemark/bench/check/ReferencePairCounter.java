package io.tidemark.bench.check;

import io.tidemark.cluster.Settings;
import io.tidemark.time.Stamp;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Counts one key's pairs as the contract defines them. It shares no code with the engine. */
final class ReferencePairCounter {
  /** Up to this many combinations, it is quickest to look at each. */
  private static final int FEW = 256;

  /** {@code truly} are the pairs by true time. */
  record Counts(long certain, long likely, long possible, long truly) {
    static final Counts NONE = new Counts(0, 0, 0, 0);

    Counts plus(Counts other) {
      return new Counts(
          certain + other.certain,
          likely + other.likely,
          possible + other.possible,
          truly + other.truly);
    }
  }

  private final long withinMicros;
  private final boolean matchDevice;

  ReferencePairCounter(Settings settings) {
    withinMicros = settings.withinMicros();
    matchDevice = settings.matchDevice();
  }

  Counts count(List<CountedEvent> authorizations, List<CountedEvent> signals) {
    if (!matchDevice || areFew(authorizations, signals)) {
      return countAny(authorizations, signals);
    }
    Map<Integer, List<CountedEvent>> signalsByDevice = byDevice(signals);
    return byDevice(authorizations).entrySet().stream()
        .map(
            same ->
                countAny(same.getValue(), signalsByDevice.getOrDefault(same.getKey(), List.of())))
        .reduce(Counts.NONE, Counts::plus);
  }

  private Counts countAny(List<CountedEvent> authorizations, List<CountedEvent> signals) {
    return areFew(authorizations, signals)
        ? oneByOne(authorizations, signals)
        : bySorting(authorizations, signals);
  }

  Counts oneByOne(List<CountedEvent> authorizations, List<CountedEvent> signals) {
    long certain = 0;
    long likely = 0;
    long possible = 0;
    long truly = 0;
    for (CountedEvent a : authorizations) {
      for (CountedEvent s : signals) {
        if (a.device() == s.device()) {
          certain +=
              Math.max(s.latest() - a.earliest(), a.latest() - s.earliest()) <= withinMicros
                  ? 1
                  : 0;
          likely += Math.abs(a.midpointMicros() - s.midpointMicros()) <= withinMicros ? 1 : 0;
          possible +=
              Math.max(s.earliest() - a.latest(), a.earliest() - s.latest()) <= withinMicros
                  ? 1
                  : 0;
          truly += Math.abs(a.trueTimeMicros() - s.trueTimeMicros()) <= withinMicros ? 1 : 0;
        }
      }
    }
    return new Counts(certain, likely, possible, truly);
  }

  /** Possible pairs are the signals that start early enough, less those that also end too early. */
  private Counts bySorting(List<CountedEvent> authorizations, List<CountedEvent> signals) {
    long possible =
        upTo(
                sorted(signals, CountedEvent::earliest),
                sorted(authorizations, CountedEvent::latest),
                withinMicros)
            - upTo(
                sorted(signals, CountedEvent::latest),
                sorted(authorizations, CountedEvent::earliest),
                -withinMicros - 1);
    return new Counts(
        certain(narrowStamps(authorizations), narrowStamps(signals)),
        near(
            sorted(signals, CountedEvent::midpointMicros),
            sorted(authorizations, CountedEvent::midpointMicros)),
        possible,
        near(
            sorted(signals, CountedEvent::trueTimeMicros),
            sorted(authorizations, CountedEvent::trueTimeMicros)));
  }

  private long near(long[] signals, long[] authorizations) {
    return upTo(signals, authorizations, withinMicros)
        - upTo(signals, authorizations, -withinMicros - 1);
  }

  /** The number of combinations with {@code signal <= authorization + gapMicros}. */
  private static long upTo(long[] signals, long[] authorizations, long gapMicros) {
    long combinations = 0;
    int passed = 0;
    for (long authorization : authorizations) {
      while (passed < signals.length && signals[passed] <= authorization + gapMicros) {
        passed++;
      }
      combinations += passed;
    }
    return combinations;
  }

  private record Alike(long earliest, long latest, long events) {}

  /** A batch's events share a stamp, so even a hot merchant has few different ones. */
  private Alike[] narrowStamps(List<CountedEvent> events) {
    Map<Stamp, Long> counts = new HashMap<>();
    for (CountedEvent event : events) {
      if (event.latest() - event.earliest() <= 2 * withinMicros) {
        counts.merge(new Stamp(event.earliest(), event.latest()), 1L, Long::sum);
      }
    }
    return counts.entrySet().stream()
        .map(e -> new Alike(e.getKey().earliest(), e.getKey().latest(), e.getValue()))
        .sorted(Comparator.comparingLong(Alike::earliest))
        .toArray(Alike[]::new);
  }

  private long certain(Alike[] authorizations, Alike[] signals) {
    long certain = 0;
    int first = 0;
    for (Alike a : authorizations) {
      while (first < signals.length && signals[first].earliest < a.earliest - withinMicros) {
        first++;
      }
      for (int i = first;
          i < signals.length && signals[i].earliest <= a.earliest + withinMicros;
          i++) {
        Alike s = signals[i];
        certain +=
            Math.max(s.latest - a.earliest, a.latest - s.earliest) <= withinMicros
                ? a.events * s.events
                : 0;
      }
    }
    return certain;
  }

  private static boolean areFew(List<CountedEvent> authorizations, List<CountedEvent> signals) {
    return (long) authorizations.size() * signals.size() <= FEW;
  }

  private static Map<Integer, List<CountedEvent>> byDevice(List<CountedEvent> events) {
    return events.stream().collect(Collectors.groupingBy(CountedEvent::device));
  }

  private static long[] sorted(List<CountedEvent> events, ToLongFunction<CountedEvent> time) {
    long[] times = new long[events.size()];
    for (int i = 0; i < times.length; i++) {
      times[i] = time.applyAsLong(events.get(i));
    }
    Arrays.sort(times);
    return times;
  }
}
