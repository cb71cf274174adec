package io.tidemark.liveview;

import io.tidemark.history.Ranges;
import io.tidemark.host.Worker;
import io.tidemark.owner.archive.Run;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.Answer;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.views.AlertRule;
import io.tidemark.views.ViewTotals;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which keys of one {@link ViewShard} have a grade in a window. It keeps <em>lists</em> of
 * them for a few windows on the disk, and applies the alerts since. The first list takes a sweep of
 * the whole window, and later ones follow from it. Until someone asks it has none, and no alert
 * waits for it. See journal/raised-keys.md. Used on the node's loop.
 */
final class RaisedLists {
  private static final int MOST_LISTS = 3;

  /** A page merges the alerts of at most so many windows. Beyond that, it makes a newer list. */
  private static final int MOST_WINDOWS_MERGED = 32;

  private static final int KEYS_PER_MERGE = 1_024;
  private static final int ENTRIES_BETWEEN_PAUSES = 1 << 14;

  /** The log has the keys as that window's alerts, without values. */
  private record Listed(long endMicros, AlertLog log) {}

  /** All raised keys up to {@code last}, or all that are left if that is null. */
  private record Page(NavigableMap<ViewKey, AlertGrade> grades, @Nullable ViewKey last) {}

  private final ViewContext context;
  private final ViewShard shard;
  private final ViewScratch.Share scratch;

  /** The one that was made first is first. */
  private final Deque<Listed> lists = new ArrayDeque<>();

  private boolean isListing;

  RaisedLists(ViewContext context, ViewShard shard, ViewScratch.Share scratch) {
    this.context = context;
    this.shard = shard;
    this.scratch = scratch;
  }

  /**
   * The job that answers for a closed window, and finds nothing if the shard has forgotten what it
   * needs. Null while a list is being made, which this begins if need be.
   *
   * @param incomplete the ends at which a key's alerts need not add up to its grade
   */
  Worker.@Nullable Job<Optional<Answer.ViewResults>> read(
      AlertPosition from, int limit, Ranges incomplete) {
    ViewPlan plan = shard.plan();
    long end = from.endMicros();
    Listed base =
        lists.stream()
            .filter(
                one ->
                    one.endMicros() == end
                        || (one.endMicros() < end
                            && shard.alerts().keeps(one.endMicros())
                            && incomplete.firstFrom(one.endMicros()) > end))
            .max(Comparator.comparingLong(Listed::endMicros))
            .orElse(null);
    if (base != null
        && shard.alerts().endsWithin(base.endMicros(), end).size() <= MOST_WINDOWS_MERGED) {
      return () -> answer(plan, base, from, limit);
    } else if (!isListing) {
      list(plan, base, end);
    }
    return null;
  }

  void clear() {
    lists.forEach(one -> one.log().clear());
    lists.clear();
  }

  private void list(ViewPlan plan, @Nullable Listed base, long endMicros) {
    isListing = true;
    Listed made = new Listed(endMicros, new AlertLog(scratch, endMicros));
    context.jobs.<Boolean>runInSteps(
        ViewJobs.Line.LIST,
        plan.outline.name(),
        pace ->
            () -> {
              try (AlertLog.Window keys =
                  made.log().new Window(endMicros, context.memory.jobBytes())) {
                boolean isWhole =
                    base == null
                        ? sweep(plan, endMicros, keys, pace)
                        : copy(plan, base, endMicros, keys, pace);
                keys.finish();
                return isWhole;
              }
            },
        isWhole -> {
          isListing = false;
          if (!isWhole || shard.isClosed()) {
            forget(made);
            return;
          }
          lists.add(made);
          if (lists.size() > MOST_LISTS) {
            forget(lists.remove());
          }
        },
        error -> {
          isListing = false;
          forget(made);
          shard.readFailed(error);
        });
  }

  /** Runs are freed when a job ends. */
  private void forget(Listed old) {
    context.jobs.run(
        ViewJobs.Line.LIST,
        "",
        () -> {
          old.log().clear();
          return true;
        },
        done -> {},
        error -> {});
  }

  private boolean copy(
      ViewPlan plan, Listed base, long endMicros, AlertLog.Window to, Runnable pace)
      throws IOException {
    ViewKey after = null;
    do {
      Page page = merge(plan, base, new AlertPosition(endMicros, after), KEYS_PER_MERGE);
      if (page == null) {
        return false;
      }
      for (Map.Entry<ViewKey, AlertGrade> one : page.grades().entrySet()) {
        to.add(one.getKey(), one.getValue(), List.of());
      }
      after = page.last();
      pace.run();
    } while (after != null);
    return true;
  }

  private Optional<Answer.ViewResults> answer(
      ViewPlan plan, Listed base, AlertPosition from, int limit) throws IOException {
    long end = from.endMicros();
    Page page = merge(plan, base, from, limit);
    return page == null
        ? Optional.empty()
        : KeyReader.results(
                context, plan, shard.store(), List.copyOf(page.grades().keySet()), end, end)
            .map(
                results ->
                    new Answer.ViewResults(
                        Status.FINAL,
                        results.stream().sorted(Comparator.comparing(ViewResult::key)).toList(),
                        page.last() == null
                            ? AlertPosition.before(end + 1)
                            : new AlertPosition(end, page.last()),
                        0));
  }

  /** Null if the list or some alerts since have been forgotten. */
  private @Nullable Page merge(ViewPlan plan, Listed base, AlertPosition from, int limit)
      throws IOException {
    List<Listed> parts = new ArrayList<>(List.of(base));
    shard.alerts().endsWithin(base.endMicros(), from.endMicros()).stream()
        .filter(end -> end > base.endMicros())
        .forEach(end -> parts.add(new Listed(end, shard.alerts())));
    NavigableMap<ViewKey, AlertGrade> grades = new TreeMap<>();
    ViewKey last = null;
    for (Listed part : parts) {
      Answer.ViewResults page =
          part.log()
              .page(
                  plan.live,
                  new AlertPosition(part.endMicros(), from.after()),
                  AlertPosition.before(part.endMicros() + 1),
                  context.memory.jobBytes() / 16)
              .orElse(null);
      if (page == null) {
        return null;
      }
      page.results()
          .forEach(
              one ->
                  grades.compute(
                      one.key(),
                      (key, old) -> one.grade() == AlertGrade.NONE ? null : one.grade()));
      ViewKey reached = page.next().after();
      last = reached != null && (last == null || reached.compareTo(last) < 0) ? reached : last;
      if (last != null) {
        grades.tailMap(last, false).clear();
      }
      while (grades.size() > limit) {
        grades.pollLastEntry();
        last = grades.lastKey();
      }
    }
    boolean isWhole =
        base.endMicros() == from.endMicros() || shard.alerts().keeps(base.endMicros());
    return isWhole ? new Page(grades, last) : null;
  }

  /** Counts every key of the window, one hash at a time. */
  private boolean sweep(ViewPlan plan, long endMicros, AlertLog.Window to, Runnable pace)
      throws IOException {
    long lastStep = plan.stepOf(endMicros) - 1;
    long firstStep = lastStep - plan.stepsInWindow() + 1;
    AlertRule rule = plan.ruleOf(lastStep);
    Optional<List<Run>> runs = shard.store().covering(firstStep, lastStep);
    if (runs.isEmpty() || rule.equals(AlertRule.never())) {
      return runs.isPresent();
    }
    long keyBytes = context.memory.keyBytes();
    KeyReader reader = new KeyReader(runs.get(), scratch);
    class Counting implements Run.Entries {
      final Map<ViewKey, ViewTotals> ofHash = new LinkedHashMap<>();
      long hash;
      long entries;

      @Override
      public void add(long nextHash, long step, byte[] entry, int offset, int length)
          throws IOException {
        if (nextHash != hash) {
          flush();
          hash = nextHash;
        }
        if (step >= firstStep && step <= lastStep) {
          ViewTotals totals =
              ofHash.computeIfAbsent(
                  Entry.key(entry, offset), unused -> ViewTotals.takingHalves(plan.view));
          if (totals.heapBytes() <= keyBytes) {
            totals.include(
                Entry.partial(entry, offset, length), step == firstStep, step == lastStep);
          }
        }
        if (++entries % ENTRIES_BETWEEN_PAUSES == 0) {
          pace.run();
        }
      }

      void flush() throws IOException {
        for (Map.Entry<ViewKey, ViewTotals> one : ofHash.entrySet()) {
          ViewTotals totals =
              one.getValue().heapBytes() <= keyBytes
                  ? one.getValue()
                  : reader.count(plan, (int) hash, one.getKey(), lastStep, keyBytes);
          AlertGrade grade = totals.grade(rule);
          if (grade != AlertGrade.NONE) {
            to.add(one.getKey(), grade, List.of());
          }
        }
        ofHash.clear();
      }
    }
    Counting counting = new Counting();
    Run.readMerged(runs.get(), counting);
    counting.flush();
    return true;
  }
}
