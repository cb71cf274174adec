package io.tidemark.bench.traffic;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.time.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All the events of a plan, as a pure function of it. The generator walks them to send them, and
 * the check walks them again, so that no event has to be remembered.
 */
public final class TrafficModel {
  public static final long SLOT_MICROS = Micros.MILLI;

  /** A companion is sent at most this many slots before or after its authorization. */
  public static final int COMPANION_SLOTS = 15;

  private static final int BUSIEST = 100;
  private static final double CARD_ZIPF = 0.5;

  private final RunPlan plan;
  private final Workload workload;
  private final long seed;
  private final Zipf zipf;
  private final Zipf cards;
  private final double[] regionShares;

  public TrafficModel(RunPlan plan) {
    this.plan = plan;
    workload = plan.workload();
    seed = StatelessRandom.mix(workload.seed());
    zipf = new Zipf(workload.merchants().count(), workload.merchants().zipf());
    cards = new Zipf(workload.cards() == null ? 1 : workload.cards().count(), CARD_ZIPF);
    regionShares = IntStream.range(0, Workload.REGIONS).mapToDouble(workload::shareOf).toArray();
  }

  public RunPlan plan() {
    return plan;
  }

  public int slots() {
    return (int) (workload.lengthMicros() / SLOT_MICROS);
  }

  /** Shows {@code visitor} each event that arises in a region and slot, on one reused draw. */
  public void walk(int region, int slot, GeneratedEvent draw, Consumer<GeneratedEvent> visitor) {
    for (int source = 0; source <= workload.hot().size(); source++) {
      long first = EventSerial.of(slot, region, source, 0);
      int causes =
          StatelessRandom.poisson(
              StatelessRandom.roll(~seed, first), meanCauses(region, slot, source));
      for (int index = 0; index < causes; index++) {
        long serial = EventSerial.of(slot, region, source, index);
        visitor.accept(draw.at(serial));
        if (draw.bringsCompanion()) {
          visitor.accept(draw.at(EventSerial.companionOf(serial)));
        }
      }
    }
  }

  private double meanCauses(int region, int slot, int source) {
    long time = slot * SLOT_MICROS + SLOT_MICROS / 2;
    double share;
    if (source == 0) {
      double ordinary = 1;
      for (Workload.Hot hot : workload.hot()) {
        ordinary -= hot.shareAt(time);
      }
      share = ordinary * regionShares[region];
    } else {
      Workload.Hot hot = workload.hot().get(source - 1);
      double here =
          hot.region() == Workload.ANY_REGION
              ? regionShares[region]
              : hot.region() == region ? 1 : 0;
      share = hot.shareAt(time) * here;
    }
    return workload.rate().at(time) * SLOT_MICROS / Micros.SECOND * share * causeShare();
  }

  /** The share of events that are no companion. */
  double causeShare() {
    return 1 - workload.shares().authorization() * workload.shares().paired();
  }

  long seed() {
    return seed;
  }

  /** Ranks are scrambled as those of merchants are. */
  int drawCard(long roll) {
    return ~merchantOfRank(cards.rank(roll));
  }

  int drawMerchant(int source, long roll) {
    return merchantOfRank(
        source == 0
            ? zipf.rank(roll)
            : hotRank(
                source - 1,
                StatelessRandom.below(roll, workload.hot().get(source - 1).merchants())));
  }

  /** An entry's merchants are neighbours in rank, so that they differ, from a drawn rank on. */
  private int hotRank(int entry, int member) {
    int ranks = Math.max(workload.merchants().count(), workload.hot().get(entry).merchants());
    return (int)
            ((StatelessRandom.below(StatelessRandom.roll(seed, -1 - entry), ranks) + (long) member)
                % ranks)
        + 1;
  }

  /** One to one, so no two ranks share a merchant. */
  int merchantOfRank(int rank) {
    int x = (rank + (int) seed) * 0x9E3779B1;
    x = (x ^ x >>> 16) * 0x85EBCA6B;
    return x ^ x >>> 13;
  }

  public Stream<String> hotKeys() {
    return IntStream.range(0, workload.hot().size())
        .flatMap(
            entry ->
                IntStream.range(0, workload.hot().get(entry).merchants())
                    .map(member -> hotRank(entry, member)))
        .mapToObj(rank -> HexKeys.of(merchantOfRank(rank), plan.workload().keys()));
  }

  /** The keys that every subscriber gets: those with the most traffic at their peak. */
  public List<String> busiestKeys() {
    Map<Integer, Double> shares = new TreeMap<>();
    for (int rank = 1; rank <= Math.min(BUSIEST, workload.merchants().count()); rank++) {
      shares.put(rank, zipf.share(rank));
    }
    for (int entry = 0; entry < workload.hot().size(); entry++) {
      Workload.Hot hot = workload.hot().get(entry);
      for (int member = 0; member < Math.min(BUSIEST, hot.merchants()); member++) {
        shares.merge(hotRank(entry, member), hot.share() / hot.merchants(), Double::sum);
      }
    }
    return shares.keySet().stream()
        .sorted(Comparator.comparingDouble(rank -> -requireNonNull(shares.get(rank))))
        .limit(BUSIEST)
        .map(rank -> HexKeys.of(merchantOfRank(rank), plan.workload().keys()))
        .toList();
  }

  /** Up to {@code count} merchants that each have about {@code perWindow} authorizations. */
  public List<Integer> quietMerchants(int count, double perWindow) {
    double all =
        workload.rate().highest()
            * workload.shares().authorization()
            * plan.settings().windowMicros()
            / Micros.SECOND;
    int ranks = workload.merchants().count();
    double rank =
        StrictMath.pow(
            all * zipf.share(1) / perWindow, 1 / Math.max(1e-9, workload.merchants().zipf()));
    int first = (int) Math.max(1, Math.min(rank, ranks - count + 1));
    return IntStream.range(0, Math.min(count, ranks))
        .mapToObj(i -> merchantOfRank(first + i))
        .toList();
  }
}
