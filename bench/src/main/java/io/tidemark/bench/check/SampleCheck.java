package io.tidemark.bench.check;

import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ProducerStatistics;
import io.tidemark.bench.record.Samples;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.result.PairCounts;
import io.tidemark.time.Stamp;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Judges and times the samples, as the check comes to their keys and windows. Thread-safe. */
final class SampleCheck {
  /** With more authorizations than this, only a total that has them all is taken to include one. */
  private static final int MAX_FOR_SUBSETS = 14;

  private record Place(int merchant, long window) {}

  private final Observations seen;
  private final RunPlan plan;
  private final ReferencePairCounter pairRule;
  private final Set<Integer> watched;
  private final Map<Place, List<Samples.Authorization>> authorizations;
  private final Map<Place, List<Samples.Provisional>> provisionals;
  private final Histogram authorizationTimes = ProducerStatistics.newHistogram();
  private final Histogram provisionalTimes = ProducerStatistics.newHistogram();

  SampleCheck(Observations seen) {
    this.seen = seen;
    plan = seen.plan();
    pairRule = new ReferencePairCounter(plan.settings());
    watched = Set.copyOf(Samples.watched(seen.traffic()));
    authorizations =
        new ConcurrentHashMap<>(
            seen.samples().authorizations().stream()
                .collect(
                    Collectors.groupingBy(
                        sample ->
                            new Place(
                                draw(sample.serial()).merchant(),
                                sample.stamp().window(plan.settings().windowMicros())))));
    provisionals =
        seen.samples().provisionals().stream()
            .collect(
                Collectors.groupingBy(update -> new Place(update.merchant(), update.window())));
    seen.samples()
        .authorizations()
        .forEach(sample -> time(authorizationTimes, sample.serial(), sample.timeMicros()));
  }

  void check(int merchant, long window, KeyWindow key) {
    Place place = new Place(merchant, window);
    if (authorizations.containsKey(place)) {
      authorizations.remove(place).forEach(sample -> checkPairs(sample, key));
    }
    if (watched.contains(merchant)) {
      timeProvisionals(
          key.authorizations(),
          provisionals.getOrDefault(place, List.of()),
          seen.totals().of(window).lastMicros());
    }
  }

  /** Call it after the last window. What is left was said to be where its key had no events. */
  void finish() {
    authorizations.forEach(
        (place, samples) -> {
          if (seen.isComplete(place.window)) {
            seen.failures()
                .add(FailureKind.WRONG, samples.size(), () -> "no receipt fits " + samples.get(0));
          }
        });
  }

  private void checkPairs(Samples.Authorization sample, KeyWindow key) {
    List<CountedEvent> itself =
        key.authorizations().stream()
            .filter(
                a ->
                    a.serial() == sample.serial()
                        && sample.stamp().equals(new Stamp(a.earliest(), a.latest())))
            .toList();
    ReferencePairCounter.Counts pairs = pairRule.oneByOne(itself, key.signals());
    if (itself.isEmpty()
        || !sample
            .pairs()
            .equals(
                new PairCounts(
                    pairs.certain(), pairs.likely(), pairs.possible(), sample.pairs().digest()))) {
      seen.failures()
          .add(FailureKind.WRONG, 1, () -> sample + " should be " + itself + " with " + pairs);
    }
  }

  /** An authorization that no provisional total showed was first seen in the final one. */
  private void timeProvisionals(
      List<CountedEvent> filed, List<Samples.Provisional> updates, long finalTimeMicros) {
    long[] firstSeen = new long[filed.size()];
    Arrays.fill(firstSeen, finalTimeMicros);
    int[] amounts = filed.stream().mapToInt(CountedEvent::amount).toArray();
    for (Samples.Provisional update : updates) {
      included(amounts, update.count(), update.sum()).stream()
          .forEach(i -> firstSeen[i] = Math.min(firstSeen[i], update.timeMicros()));
    }
    for (int i = 0; i < firstSeen.length; i++) {
      time(provisionalTimes, filed.get(i).serial(), firstSeen[i]);
    }
  }

  /** The amounts that are in every subset with this count and sum. */
  static BitSet included(int[] amounts, long count, long sum) {
    BitSet included = new BitSet();
    if (count == amounts.length && sum == Arrays.stream(amounts).asLongStream().sum()) {
      included.set(0, amounts.length);
    } else if (amounts.length <= MAX_FOR_SUBSETS) {
      IntStream.range(0, 1 << amounts.length)
          .filter(subset -> Integer.bitCount(subset) == count && sumOf(amounts, subset) == sum)
          .reduce((a, b) -> a & b)
          .ifPresent(common -> included.or(BitSet.valueOf(new long[] {common})));
    }
    return included;
  }

  private static long sumOf(int[] amounts, int subset) {
    return IntStream.range(0, amounts.length)
        .filter(i -> (subset >> i & 1) == 1)
        .mapToLong(i -> amounts[i])
        .sum();
  }

  private synchronized void time(Histogram times, long serial, long seenAtMicros) {
    long scheduled = plan.startMicros() + draw(serial).elapsedMicros();
    if (plan.measures(scheduled)) {
      times.recordValue(Math.max(0, seenAtMicros - scheduled));
    }
  }

  private GeneratedEvent draw(long serial) {
    return new GeneratedEvent(seen.traffic()).at(serial);
  }

  Histogram authorizationTimes() {
    return authorizationTimes;
  }

  Histogram provisionalTimes() {
    return provisionalTimes;
  }
}
