package io.tidemark.liveview;

import io.tidemark.host.Counter;
import io.tidemark.owner.archive.Run;
import io.tidemark.result.AlertGrade;
import io.tidemark.views.AlertRule;
import io.tidemark.views.AlertScreen;
import io.tidemark.views.ViewTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys whose grades change from one window to the next, under one rule.
 *
 * <p>A grade can change only if the key is in the step that enters or in the one that leaves, and
 * the {@link AlertScreen} lets it through. Such a key is a <em>suspect</em>: both of its windows
 * are put together from the {@link StepStore}. If there is room it is then <em>watched</em>, and
 * its totals follow the steps until it is far from the rule again.
 *
 * <p>So all of this is a cache. A new grader can take over at any moment, and gives the same
 * alerts. Used by one job at a time.
 */
final class Grader implements StepGrader {
  private final ViewContext context;
  private final ViewPlan plan;
  private final StepStore store;
  private final ViewMemory.Holding holding;
  private final AlertRule rule;
  private final AlertScreen screen;
  private final WatchedKeys watched = new WatchedKeys();
  private final Entry.Readers readers = new Entry.Readers();

  /** Those that a step has entered or left since the last window was graded. */
  private final Set<WatchedKeys.Watched> touched = new LinkedHashSet<>();

  /** The limit under which the screen last had room for all its bits, or was made. */
  private long screenLimitBytes;

  private Suspects suspects = new Suspects();

  /** What graded the window before the open step's. */
  private AlertRule previousRule;

  private long openStep;
  private int lastEntered;
  private boolean hasOldestLeft;

  /**
   * Takes over with what the store has of that step, and all before it. Its first alerts are
   * changes from the grades that {@code previousRule} gives the window before.
   */
  Grader(
      ViewContext context,
      ViewPlan plan,
      StepStore store,
      ViewMemory.Holding holding,
      long openStep,
      AlertRule previousRule)
      throws IOException {
    this.context = context;
    this.plan = plan;
    this.store = store;
    this.holding = holding;
    this.openStep = openStep;
    rule = plan.ruleOf(openStep);
    this.previousRule = previousRule;
    List<Run> bothWindows = store.steps(oldestStep(), openStep);
    boolean isNewRule = !rule.equals(previousRule);
    if (isNewRule) {
      screen(previousRule, bothWindows, bothWindows);
    }
    screen = screen(rule, bothWindows, isNewRule ? bothWindows : store.steps(openStep, openStep));
  }

  /** Makes a screen of some runs, and suspects the keys of others that it lets through. */
  private AlertScreen screen(AlertRule of, List<Run> held, List<Run> tried) throws IOException {
    AlertScreen made = new AlertScreen(plan.view, of);
    screenLimitBytes = holding.limitBytes();
    suspects.limitTo(screenLimitBytes / 4);
    if (of.equals(AlertRule.never())) {
      return made;
    }
    for (Run run : held) {
      made.reserve(run.count(), holding.limitBytes() / 4 * 3);
      holding.set(made.heapBytes());
      Prefetcher.sweep(
          run,
          made,
          (hash, step, entry, offset, length) ->
              made.add((int) hash, readers.partial(entry, offset)));
    }
    for (Run run : tried) {
      Prefetcher.sweep(
          run,
          made,
          (hash, step, entry, offset, length) -> {
            if (made.mayHold((int) hash)) {
              suspects.add((int) hash);
            }
          });
    }
    return made;
  }

  /** A new one is also worthwhile once there is room for a finer screen. */
  @Override
  public boolean serves(AlertRule wanted) {
    return rule.equals(wanted)
        && !(screen.isCoarse() && holding.limitBytes() > 4 * screenLimitBytes);
  }

  @Override
  public Prefetcher entering(int count) throws IOException {
    letOldestLeave();
    lastEntered = count;
    reserve(count);
    long mostWatchedBytes = watched.heapBytes() + roomBytes();
    return new Prefetcher(
        screen,
        (hash, step, entry, offset, length) -> {
          boolean mayHold = screen.add((int) hash, readers.partial(entry, offset));
          WatchedKeys.Watched one = touch((int) hash, mayHold, entry, offset);
          if (one != null) {
            one.totals.enter(Entry.partial(entry, offset, length));
            watched.charge(one);
            if (watched.heapBytes() > mostWatchedBytes) {
              watched.remove(one);
              touched.remove(one);
              suspects.addTooLarge(one.hash);
            }
          }
        });
  }

  private void reserve(long hashes) {
    long limitBytes = holding.limitBytes();
    screenLimitBytes = screen.isCoarse() ? Math.min(screenLimitBytes, limitBytes) : limitBytes;
    screen.reserve(hashes, limitBytes / 4 * 3);
    suspects.limitTo(limitBytes / 4);
    charge();
  }

  /** Subtracts the step that the open one pushes out of the window, unless that has been done. */
  void letOldestLeave() throws IOException {
    if (hasOldestLeft) {
      return;
    }
    hasOldestLeft = true;
    for (Run run : store.steps(oldestStep(), oldestStep())) {
      Prefetcher.sweep(
          run,
          screen,
          (hash, step, entry, offset, length) -> {
            boolean mayHold = screen.subtract((int) hash, readers.partial(entry, offset));
            WatchedKeys.Watched one = touch((int) hash, mayHold, entry, offset);
            if (one != null) {
              one.totals.leave(Entry.partial(entry, offset, length));
            }
          });
    }
  }

  private WatchedKeys.@Nullable Watched touch(int hash, boolean mayHold, byte[] entry, int offset) {
    WatchedKeys.Watched one = watched.find(hash, entry, offset);
    if (one == null && mayHold) {
      suspects.add(hash);
    } else if (one != null) {
      touched.add(one);
    }
    return one;
  }

  @Override
  public void prepare() throws IOException {
    letOldestLeave();
    reserve(2L * lastEntered);
    watchSuspects();
  }

  private void watchSuspects() throws IOException {
    KeyReader reader = reader();
    for (int hash : suspects.takeFresh()) {
      Loading loading = new Loading(hash, roomBytes());
      if (loading.mostBytes > 0 && loading.readFrom(reader)) {
        for (WatchedKeys.Watched one : loading.keys) {
          touched.add(one);
          watched.add(one);
        }
      } else {
        suspects.addTooLarge(hash);
      }
    }
    charge();
  }

  @Override
  public void closeStep(AlertLog.Window alerts) throws IOException {
    letOldestLeave();
    // A key that is no longer watched would be graded again with a suspect of the same hash.
    if (!suspects.isEmpty()) {
      KeyReader reader = reader();
      suspects.drain(this::runsThatChangeGrades, hash -> gradeSuspect(hash, reader, alerts));
    }
    suspects = new Suspects();
    suspects.limitTo(holding.limitBytes() / 4);
    for (WatchedKeys.Watched one : touched) {
      if (grade(one, alerts)) {
        watched.charge(one);
      } else {
        watched.remove(one);
      }
    }
    touched.clear();

    watched.shrinkTo(watched.heapBytes() + roomBytes());
    charge();
    previousRule = rule;
    openStep++;
    hasOldestLeft = false;
  }

  private List<Run> runsThatChangeGrades() {
    return rule.equals(previousRule)
        ? Stream.of(oldestStep(), openStep)
            .flatMap(step -> store.steps(step, step).stream())
            .toList()
        : store.covering(oldestStep(), openStep).orElseThrow();
  }

  private void gradeSuspect(int hash, KeyReader reader, AlertLog.Window alerts) throws IOException {
    long keyBytes = context.memory.keyBytes();
    long roomBytes = roomBytes();
    Loading loading = new Loading(hash, Math.max(keyBytes, roomBytes));
    boolean fits = loading.readFrom(reader);
    for (WatchedKeys.Watched one : loading.keys) {
      if (!fits) {
        var counted =
            new WatchedKeys.Watched(
                hash, one.key, reader.count(plan, hash, one.key, openStep, keyBytes));
        counted.grade =
            reader.count(plan, hash, one.key, openStep - 1, keyBytes).grade(previousRule);
        grade(counted, alerts);
      } else if (grade(one, alerts) && one.totals.heapBytes() < roomBytes) {
        watched.add(one);
      }
    }
  }

  /** Returns whether the key is worth watching. */
  private boolean grade(WatchedKeys.Watched one, AlertLog.Window alerts) throws IOException {
    AlertGrade grade = one.totals.grade(rule);
    if (grade != one.grade) {
      alerts.add(one.key, grade, plan.view.values(one.totals));
      one.grade = grade;
    }
    return grade != AlertGrade.NONE || (screen.isNear(one.hash) && !one.totals.isZero());
  }

  private KeyReader reader() {
    return new KeyReader(store.covering(oldestStep(), openStep).orElseThrow(), store.scratch());
  }

  /** The first step of the window before the open step's. */
  private long oldestStep() {
    return openStep - plan.stepsInWindow();
  }

  private long roomBytes() {
    long heldBytes = charge();
    return holding.limitBytes() - heldBytes;
  }

  private long charge() {
    long bytes = screen.heapBytes() + watched.heapBytes() + suspects.heapBytes();
    holding.set(bytes);
    return bytes;
  }

  /**
   * Reads the unwatched keys of one hash, of which there is nearly always one. It grades each in
   * the window before, and then moves its totals on to what the store has of the open step.
   */
  private final class Loading implements Run.Entries {
    final List<WatchedKeys.Watched> keys = new ArrayList<>(1);
    final long mostBytes;

    private final int hash;
    private final List<Runnable> leaving = new ArrayList<>();
    private long leavingBytes;
    private boolean hasMovedOn;
    private boolean fits = true;

    Loading(int hash, long mostBytes) {
      this.hash = hash;
      this.mostBytes = mostBytes;
    }

    /** Returns false if their totals are too large. It has then found only the keys. */
    boolean readFrom(KeyReader reader) throws IOException {
      reader.read(hash, this);
      moveOn();
      context.host.counters().add(Counter.VIEW_KEYS_LOADED, keys.size());
      return fits;
    }

    @Override
    public void add(long sameHash, long step, byte[] entry, int offset, int length) {
      if (step < oldestStep() || watched.find(hash, entry, offset) != null) {
        return;
      }
      if (step == openStep) {
        moveOn();
      }
      ViewTotals totals = keyOf(entry, offset).totals;
      if (fits && step == openStep) {
        totals.enter(Entry.partial(entry, offset, length));
      } else if (fits) {
        totals.include(
            Entry.partial(entry, offset, length), step == oldestStep(), step == openStep - 1);
        if (step == oldestStep()) {
          leaving.add(() -> totals.leave(Entry.partial(entry, offset, length)));
          leavingBytes += length;
        }
      }
      fits &= totals.heapBytes() + leavingBytes <= mostBytes;
    }

    private void moveOn() {
      if (fits && !hasMovedOn) {
        hasMovedOn = true;
        keys.forEach(one -> one.grade = one.totals.grade(previousRule));
        leaving.forEach(Runnable::run);
      }
    }

    private WatchedKeys.Watched keyOf(byte[] entry, int offset) {
      for (WatchedKeys.Watched one : keys) {
        if (Entry.hasKey(entry, offset, one.key)) {
          return one;
        }
      }
      keys.add(
          new WatchedKeys.Watched(
              hash, Entry.key(entry, offset), ViewTotals.takingHalves(plan.view)));
      return keys.get(keys.size() - 1);
    }
  }
}
