package io.tidemark.bench.check;

import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.traffic.HexKeys;
import io.tidemark.bench.workload.KeyStyle;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cluster.KeyHash;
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
import org.jspecify.annotations.Nullable;

/** Holds all that the subscribers were told about one window against what it should be. */
final class WindowComparison {
  private record Problems(Stage stage, @Nullable ResultFigures figures) {}

  /** What was said about one key. A bit stands for one subscriber at one stage. */
  private static final class Key {
    @Nullable ResultFigures expected;
    int told;
    int toldRight;
    @Nullable Long digest;
    boolean digestsDiffer;

    /** Null figures stand for a result that never came. */
    List<Problems> wrong = List.of();

    void addWrong(Stage stage, @Nullable ResultFigures figures) {
      wrong = new ArrayList<>(wrong);
      wrong.add(new Problems(stage, figures));
    }
  }

  private final long window;
  private final Set<String> busiest;
  private final FailureLog failures;
  private final Map<String, Key> keys;

  WindowComparison(
      long window,
      Int2ObjectMap<ResultFigures> expected,
      KeyStyle style,
      Set<String> busiest,
      FailureLog failures) {
    this.window = window;
    this.busiest = busiest;
    this.failures = failures;
    keys = new HashMap<>(2 * expected.size());
    expected.forEach(
        (merchant, figures) ->
            keys.computeIfAbsent(HexKeys.of(merchant, style), name -> new Key()).expected =
                figures);
  }

  void add(int subscriber, Stage stage, ResultBlock block) {
    int bit = bit(subscriber, stage);
    if (block.stage().compareTo(stage) < 0) {
      failures.add(
          FailureKind.WRONG,
          1,
          () -> "a " + block.stage() + " block of window " + window + " came as " + stage);
    }
    for (ResultCursor result = block.cursor(); result.next(); ) {
      String name = result.key();
      Key key = keys.computeIfAbsent(name, unexpected -> new Key());
      ResultFigures figures = ResultFigures.of(result).at(stage);
      if ((key.told & bit) != 0) {
        failures.add(
            FailureKind.DISAGREEMENTS,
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
          if (key.digestsDiffer || (!key.wrong.isEmpty() && reportsDiffer(key))) {
            failures.add(
                FailureKind.DISAGREEMENTS,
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
    failures.add(FailureKind.WRONG, 1, example);
    failures.add(FailureKind.LOST, expected - reported.getMin(), example);
    failures.add(FailureKind.DOUBLED, reported.getMax() - expected, example);
  }

  /** Totals must be the same in all reports, and pairs in all that have them final. */
  private static boolean reportsDiffer(Key key) {
    List<Problems> all = new ArrayList<>(key.wrong);
    for (Stage stage : Observations.STAGES) {
      if ((key.toldRight & everyone(stage)) != 0) {
        all.add(new Problems(stage, key.expected));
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
        : bit(KeyFilter.shareOf(KeyHash.hash(name), Workload.REGIONS), stage);
  }

  private static int everyone(Stage stage) {
    return bit(Workload.REGIONS, stage) - bit(0, stage);
  }

  private static int bit(int subscriber, Stage stage) {
    return 1 << (subscriber + (stage == Stage.FINAL ? Workload.REGIONS : 0));
  }

  private static long events(@Nullable ResultFigures figures) {
    return figures == null ? 0 : figures.events();
  }

  private String describe(String key) {
    return "key " + key + " in window " + window;
  }
}
