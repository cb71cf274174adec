package io.tidemark.bench.check;

import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Verdict;
import io.tidemark.bench.traffic.Dice;
import io.tidemark.bench.traffic.Hex;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Keys;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a few numbers for each window, stage and subscriber, small enough to be carried from other
 * machines. Every figure of every key is in them, but a difference can't be traced to its key.
 */
public final class Checksums implements Finals {
  public record Place(long window, Stage stage, int subscriber) {}

  /**
   * Sums of hashes, so that the order of results does not matter.
   *
   * @param share over the subscriber's own share of the keys, as is {@code events}
   * @param busiest over the keys that every subscriber gets, with their digests
   */
  public record Sums(long share, long events, long busiest) {
    static final Sums NONE = new Sums(0, 0, 0);

    Sums plus(Sums other) {
      return new Sums(share + other.share, events + other.events, busiest + other.busiest);
    }
  }

  public record Row(Place place, Sums sums) {}

  private final long[] busiestHashes;
  private final Map<Place, Sums> sums = new ConcurrentHashMap<>();

  public Checksums(List<String> busiest) {
    busiestHashes = busiest.stream().mapToLong(Keys::hash).sorted().toArray();
  }

  @Override
  public void keep(int subscriber, Stage stage, ResultBlock block) {
    Sums all = Sums.NONE;
    for (ResultCursor result = block.cursor(); result.next(); ) {
      long key = Keys.hash(block.bytes(), result.keyOffset(), result.keyLength());
      Figures figures = Figures.of(result).at(stage);
      long hash = hash(key, figures);
      if (KeyFilter.shareOf(key, Workload.REGIONS) == subscriber) {
        all = all.plus(new Sums(hash, figures.events(), 0));
      }
      if (Arrays.binarySearch(busiestHashes, key) >= 0) {
        all =
            all.plus(new Sums(0, 0, Dice.mix(hash + (stage == Stage.FINAL ? result.digest() : 0))));
      }
    }
    add(new Row(new Place(block.window(), stage, subscriber), all));
  }

  public void add(Row row) {
    sums.merge(row.place, row.sums, Sums::plus);
  }

  public List<Row> rows() {
    return sums.entrySet().stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public void compare(long window, Int2ObjectMap<Figures> expected, Verdict verdict) {
    Map<Place, Sums> right = new HashMap<>();
    expected.forEach(
        (merchant, figures) -> {
          long key = Keys.hash(Hex.of(merchant));
          for (Stage stage : Observations.STAGES) {
            right.merge(
                new Place(window, stage, KeyFilter.shareOf(key, Workload.REGIONS)),
                new Sums(hash(key, figures.at(stage)), figures.events(), 0),
                Sums::plus);
          }
        });
    for (int subscriber = 0; subscriber < Workload.REGIONS; subscriber++) {
      compareShare(window, subscriber, right, verdict);
    }
    for (Stage stage : Observations.STAGES) {
      long versions =
          IntStream.range(0, Workload.REGIONS)
              .mapToLong(subscriber -> of(sums, new Place(window, stage, subscriber)).busiest)
              .distinct()
              .count();
      verdict.add(
          Failure.DISAGREEMENTS,
          versions - 1,
          () -> "subscribers differ on the busiest keys of window " + window + " at " + stage);
    }
  }

  private void compareShare(long window, int subscriber, Map<Place, Sums> right, Verdict verdict) {
    for (Stage stage : Observations.STAGES) {
      Place place = new Place(window, stage, subscriber);
      Sums got = of(sums, place);
      Sums wanted = of(right, place);
      if (got.share != wanted.share) {
        Supplier<String> example =
            () ->
                place + " differs, with " + got.events + " events for " + wanted.events + " saved";
        verdict.add(Failure.WRONG, 1, example);
        verdict.add(Failure.LOST, wanted.events - got.events, example);
        verdict.add(Failure.DOUBLED, got.events - wanted.events, example);
        return;
      }
    }
  }

  private static Sums of(Map<Place, Sums> all, Place place) {
    return all.getOrDefault(place, Sums.NONE);
  }

  private static long hash(long key, Figures f) {
    long hash = key;
    for (long figure :
        new long[] {
          f.count(),
          f.sum(),
          f.sumLow(),
          f.sumHigh(),
          f.signals(),
          f.certain(),
          f.likely(),
          f.possible()
        }) {
      hash = Dice.mix(hash + figure);
    }
    return hash;
  }
}
