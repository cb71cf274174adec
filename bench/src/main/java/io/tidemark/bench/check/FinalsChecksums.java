package io.tidemark.bench.check;

import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.HexKeys;
import io.tidemark.bench.traffic.StatelessRandom;
import io.tidemark.bench.workload.KeyStyle;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.KeyHash;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a few numbers for each window, stage and subscriber, small enough to be carried from other
 * machines. Every figure of every key is in them, but a difference can't be traced to its key.
 */
public final class FinalsChecksums implements ReceivedFinals {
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

  /** Done once all blocks so far are in the sums. */
  private CompletableFuture<Void> summed = CompletableFuture.completedFuture(null);

  public FinalsChecksums(List<String> busiest) {
    busiestHashes = busiest.stream().mapToLong(KeyHash::hash).sorted().toArray();
  }

  /** The block is read on another thread, or its check would be timed as the next block's delay. */
  @Override
  public synchronized void keep(int subscriber, Stage stage, ResultBlock block) {
    summed = summed.thenRunAsync(() -> sum(subscriber, stage, block));
  }

  private synchronized void awaitSums() {
    summed.join();
  }

  private void sum(int subscriber, Stage stage, ResultBlock block) {
    Sums all = Sums.NONE;
    for (ResultCursor result = block.cursor(); result.next(); ) {
      long key = KeyHash.hash(block.bytes(), result.keyOffset(), result.keyLength());
      ResultFigures figures = ResultFigures.of(result).at(stage);
      long hash = hash(key, figures);
      if (KeyFilter.shareOf(key, Workload.REGIONS) == subscriber) {
        all = all.plus(new Sums(hash, figures.events(), 0));
      }
      if (Arrays.binarySearch(busiestHashes, key) >= 0) {
        all =
            all.plus(
                new Sums(
                    0,
                    0,
                    StatelessRandom.mix(hash + (stage == Stage.FINAL ? result.digest() : 0))));
      }
    }
    add(new Row(new Place(block.window(), stage, subscriber), all));
  }

  public void add(Row row) {
    sums.merge(row.place, row.sums, Sums::plus);
  }

  public List<Row> rows() {
    awaitSums();
    return sums.entrySet().stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public void compare(
      long window, Int2ObjectMap<ResultFigures> expected, KeyStyle style, FailureLog failures) {
    awaitSums();
    Map<Place, Sums> right = new HashMap<>();
    expected.forEach(
        (merchant, figures) -> {
          long key = KeyHash.hash(HexKeys.of(merchant, style));
          for (Stage stage : Observations.STAGES) {
            right.merge(
                new Place(window, stage, KeyFilter.shareOf(key, Workload.REGIONS)),
                new Sums(hash(key, figures.at(stage)), figures.events(), 0),
                Sums::plus);
          }
        });
    for (int subscriber = 0; subscriber < Workload.REGIONS; subscriber++) {
      compareShare(window, subscriber, right, failures);
    }
    for (Stage stage : Observations.STAGES) {
      long versions =
          IntStream.range(0, Workload.REGIONS)
              .mapToLong(subscriber -> of(sums, new Place(window, stage, subscriber)).busiest)
              .distinct()
              .count();
      failures.add(
          FailureKind.DISAGREEMENTS,
          versions - 1,
          () -> "subscribers differ on the busiest keys of window " + window + " at " + stage);
    }
  }

  private void compareShare(
      long window, int subscriber, Map<Place, Sums> right, FailureLog failures) {
    for (Stage stage : Observations.STAGES) {
      Place place = new Place(window, stage, subscriber);
      Sums got = of(sums, place);
      Sums wanted = of(right, place);
      if (got.share != wanted.share) {
        Supplier<String> example =
            () ->
                place + " differs, with " + got.events + " events for " + wanted.events + " saved";
        failures.add(FailureKind.WRONG, 1, example);
        failures.add(FailureKind.LOST, wanted.events - got.events, example);
        failures.add(FailureKind.DOUBLED, got.events - wanted.events, example);
        return;
      }
    }
  }

  private static Sums of(Map<Place, Sums> all, Place place) {
    return all.getOrDefault(place, Sums.NONE);
  }

  private static long hash(long key, ResultFigures f) {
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
      hash = StatelessRandom.mix(hash + figure);
    }
    return hash;
  }
}
