package io.tidemark.bench.check;

import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Verdict;
import io.tidemark.bench.traffic.Hex;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.Keys;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Holds all that the subscribers were told about one window against what it should be. */
final class Comparison {
  private record Report(Stage stage, Figures figures) {}

  /** What was said about one key. A bit stands for one subscriber at one stage. */
  private static final class Key {
    Figures expected;
    int told;
    int toldRight;
    Long digest;
    boolean digestsDiffer;

    /** Null figures stand for a result that never came. */
    List<Report> wrong = List.of();

    void addWrong(Stage stage, Figures figures) {
      wrong = new ArrayList<>(wrong);
      wrong.add(new Report(stage, figures));
    }
  }

  private final long window;
  private final Set<String> busiest;
  private final Verdict verdict;
  private final Map<String, Key> keys;

  Comparison(long window, Int2ObjectMap<Figures> expected, Set<String> busiest, Verdict verdict) {
    this.window = window;
    this.busiest = busiest;
    this.verdict = verdict;
    keys = new HashMap<>(2 * expected.size());
    expected.forEach(
        (merchant, figures) ->
            keys.computeIfAbsent(Hex.of(merchant), name -> new Key()).expected = figures);
  }

  void add(int subscriber, Stage stage, ResultBlock block) {
    int bit = bit(subscriber, stage);
    if (block.stage().compareTo(stage) < 0) {
      verdict.add(
          Failure.WRONG,
          1,
          () -> "a " + block.stage() + " block of window " + window + " came as " + stage);
    }
    for (ResultCursor result = block.cursor(); result.next(); ) {
      String name = result.key();
      Key key = keys.computeIfAbsent(name, unexpected -> new Key());
      Figures figures = Figures.of(result).at(stage);
      if ((key.told & bit) != 0) {
        verdict.add(
            Failure.DISAGREEMENTS,
            1,
            () -> describe(name) + " came twice to subscriber " + subscriber);
      }
      key.told |= bit;
      if (key.expected != null && figures.equals(key.expected.at(stage))) {
        key.toldRight |= bit;
      } else {
        key.addWrong(stage, figures);
      }
      if (stage == Stage.FINAL) {
        key.digestsDiffer |= key.digest != null && key.digest != result.digest();
        key.digest = result.digest();
      }
    }
  }

  void finish() {
    keys.forEach(
        (name, key) -> {
          for (Stage stage : Observations.STAGES) {
            if ((receivers(name, stage) & ~key.told) != 0 && key.expected != null) {
              key.addWrong(stage, null);
            }
          }
          if (!key.wrong.isEmpty()) {
            judge(name, key);
          }
          if (key.digestsDiffer || !key.wrong.isEmpty() && reportsDiffer(key)) {
            verdict.add(
                Failure.DISAGREEMENTS,
                1,
                () -> describe(name) + " was not the same in every report of it");
          }
        });
  }

  private void judge(String name, Key key) {
    Supplier<String> example =
        () -> describe(name) + " should be " + key.expected + " but came as " + key.wrong.get(0);
    long expected = events(key.expected);
    LongSummaryStatistics reported =
        key.wrong.stream().mapToLong(report -> events(report.figures)).summaryStatistics();
    verdict.add(Failure.WRONG, 1, example);
    verdict.add(Failure.LOST, expected - reported.getMin(), example);
    verdict.add(Failure.DOUBLED, reported.getMax() - expected, example);
  }

  /** Totals must be the same in all reports, and pairs in all that have them final. */
  private static boolean reportsDiffer(Key key) {
    List<Report> all = new ArrayList<>(key.wrong);
    for (Stage stage : Observations.STAGES) {
      if ((key.toldRight & everyone(stage)) != 0) {
        all.add(new Report(stage, key.expected));
      }
    }
    return Observations.STAGES.stream()
        .anyMatch(
            stage ->
                all.stream()
                        .filter(report -> report.stage.compareTo(stage) >= 0)
                        .map(report -> report.figures == null ? null : report.figures.at(stage))
                        .distinct()
                        .count()
                    > 1);
  }

  private int receivers(String name, Stage stage) {
    return busiest.contains(name)
        ? everyone(stage)
        : bit(KeyFilter.shareOf(Keys.hash(name), Workload.REGIONS), stage);
  }

  private static int everyone(Stage stage) {
    return bit(Workload.REGIONS, stage) - bit(0, stage);
  }

  private static int bit(int subscriber, Stage stage) {
    return 1 << subscriber + (stage == Stage.FINAL ? Workload.REGIONS : 0);
  }

  private static long events(Figures figures) {
    return figures == null ? 0 : figures.events();
  }

  private String describe(String key) {
    return "key " + key + " in window " + window;
  }
}
