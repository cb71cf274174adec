package io.tidemark.bench.check;

import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Samples;
import io.tidemark.bench.record.Tally;
import io.tidemark.bench.traffic.Draw;
import io.tidemark.bench.workload.Plan;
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
  private static final int MOST_FOR_SUBSETS = 14;

  private record Place(int merchant, long window) {}

  private final Observations seen;
  private final Plan plan;
  private final PairRule pairRule;
  private final Set<Integer> watched;
  private final Map<Place, List<Samples.Authorization>> authorizations;
  private final Map<Place, List<Samples.Provisional>> provisionals;
  private final Histogram authorizationTimes = Tally.newHistogram();
  private final Histogram provisionalTimes = Tally.newHistogram();

  SampleCheck(Observations seen) {
    this.seen = seen;
    plan = seen.plan();
    pairRule = new PairRule(plan.settings());
    watched = Set.copyOf(Samples.watched(seen.traffic()));
    authorizations =
        new ConcurrentHashMap<>(
            seen.samples().authorizations().stream()
                .collect(
                    Collectors.groupingBy(
                        sample ->
                            new Place(
                                draw(sample.serial()).merchant(),
                                sample.stamp().window(plan.settings().window())))));
    provisionals =
        seen.samples().provisionals().stream()
            .collect(
                Collectors.groupingBy(update -> new Place(update.merchant(), update.window())));
    seen.samples()
        .authorizations()
        .forEach(sample -> time(authorizationTimes, sample.serial(), sample.time()));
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
          seen.totals().of(window).last());
    }
  }

  /** Call it after the last window. What is left was said to be where its key had no events. */
  void finish() {
    authorizations.forEach(
        (place, samples) -> {
          if (seen.isComplete(place.window)) {
            seen.verdict()
                .add(Failure.WRONG, samples.size(), () -> "no receipt fits " + samples.get(0));
          }
        });
  }

  private void checkPairs(Samples.Authorization sample, KeyWindow key) {
    List<Counted> itself =
        key.authorizations().stream()
            .filter(
                a ->
                    a.serial() == sample.serial()
                        && sample.stamp().equals(new Stamp(a.earliest(), a.latest())))
            .toList();
    PairRule.Counts pairs = pairRule.oneByOne(itself, key.signals());
    if (itself.isEmpty()
        || !sample
            .pairs()
            .equals(
                new PairCounts(
                    pairs.certain(), pairs.likely(), pairs.possible(), sample.pairs().digest()))) {
      seen.verdict()
          .add(Failure.WRONG, 1, () -> sample + " should be " + itself + " with " + pairs);
    }
  }

  /** An authorization that no provisional total showed was first seen in the final one. */
  private void timeProvisionals(
      List<Counted> filed, List<Samples.Provisional> updates, long finalTime) {
    long[] firstSeen = new long[filed.size()];
    Arrays.fill(firstSeen, finalTime);
    int[] amounts = filed.stream().mapToInt(Counted::amount).toArray();
    for (Samples.Provisional update : updates) {
      included(amounts, update.count(), update.sum()).stream()
          .forEach(i -> firstSeen[i] = Math.min(firstSeen[i], update.time()));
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
    } else if (amounts.length <= MOST_FOR_SUBSETS) {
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

  private synchronized void time(Histogram times, long serial, long seenAt) {
    long scheduled = plan.start() + draw(serial).elapsed();
    if (plan.measures(scheduled)) {
      times.recordValue(Math.max(0, seenAt - scheduled));
    }
  }

  private Draw draw(long serial) {
    return new Draw(seen.traffic()).at(serial);
  }

  Histogram authorizationTimes() {
    return authorizationTimes;
  }

  Histogram provisionalTimes() {
    return provisionalTimes;
  }
}
