package io.tidemark.liveview;

import io.tidemark.history.Ranges;
import io.tidemark.host.Counter;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.owner.archive.Run;
import io.tidemark.time.Micros;
import io.tidemark.views.AlertRule;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ViewShard} that runs in its jobs, one at a time: it stores partials, and
 * closes steps in order. A job that the disk has failed can be followed by another, which goes on
 * from what was stored.
 */
final class Stepper {
  /** Another owner's new shard begins with steps that have left this one's window by then. */
  private static final long COPY_MARGIN_MICROS = 3 * ViewShards.LEAD_MICROS;

  final ViewScratch.Share scratch;
  final StepStore store;
  final AlertLog alerts;

  /** Once they are listed, the keys that are raised in the view's last window. */
  final AlertLog raised;

  /** The pieces that are still to be stored, by step. The loop adds to them between jobs. */
  final NavigableMap<Long, List<Partials.Piece>> pending = new TreeMap<>();

  private final ViewContext context;
  private final ViewMemory.Holding holding;
  private final long firstGradedStep;
  private @Nullable StepGrader grader;
  private long openStep;

  /** It is given the events from that time on, and finds the alerts from that end on. */
  Stepper(ViewContext context, ViewPlan plan, long fromMicros, long firstEndMicros) {
    this.context = context;
    holding = context.memory.open();
    scratch = context.scratch.open(plan.outline.id());
    openStep = plan.stepOf(fromMicros);
    firstGradedStep = plan.stepOf(firstEndMicros) - 1;
    store =
        new StepStore(
            scratch,
            plan.stepsInWindow(),
            openStep,
            fromMicros == plan.neededFromMicros(Micros.BEGINNING));
    alerts = new AlertLog(scratch, firstEndMicros);
    raised = new AlertLog(scratch, Micros.BEGINNING);
  }

  /**
   * Stores all pending pieces. They must include all before that time. Returns the open step.
   *
   * @param incomplete the times in which owners may differ
   */
  long advance(ViewPlan plan, long completeBeforeMicros, Ranges incomplete) throws IOException {
    long firstOpen = plan.openStepAt(completeBeforeMicros);
    try {
      for (storePending(plan); openStep < firstOpen; storePending(plan)) {
        if (store.isIdle()) {
          dropGrader();
          open(plan, Math.min(firstOpen, pending.isEmpty() ? Long.MAX_VALUE : pending.firstKey()));
        } else {
          closeStep(plan);
          if (isLastOf(incomplete, plan, openStep - plan.stepsInWindow())) {
            // Half of a straddler would stay in a watched key's bounds for good.
            dropGrader();
          }
        }
      }
      return openStep;
    } catch (IOException | DiskUnavailableException e) {
      dropGrader();
      throw e;
    }
  }

  /** The same, and it then shows fresh reads that the store has come so far, or nothing. */
  long advance(
      ViewPlan plan,
      long completeBeforeMicros,
      Ranges incomplete,
      @Nullable SourcePositions reached)
      throws IOException {
    if (reached == null) {
      store.publish(null);
    }
    long step = advance(plan, completeBeforeMicros, incomplete);
    store.publish(reached);
    return step;
  }

  private static boolean isLastOf(Ranges times, ViewPlan plan, long step) {
    return times.firstFrom(plan.startOf(step)) < plan.startOf(step + 1)
        && times.firstFrom(plan.startOf(step + 1)) >= plan.startOf(step + 2);
  }

  /** Does what need not wait for the step's end. Returns the open step. */
  long prepare() throws IOException {
    try {
      if (grader != null) {
        grader.prepare();
      }
      return openStep;
    } catch (IOException | DiskUnavailableException e) {
      dropGrader();
      throw e;
    }
  }

  /**
   * Fills {@link #raised}, by grading the last window again as if none had come before it. That
   * must be closed. Returns the open step.
   */
  long listRaised(ViewPlan plan) throws IOException {
    dropGrader();
    long lastStep = plan.stepOf(plan.lastEdgeMicros) - 1;
    try (AlertLog.Window window =
        raised.new Window(plan.lastEndMicros, context.memory.jobBytes())) {
      new Grader(context, plan, store, holding, lastStep, AlertRule.never()).closeStep(window);
      window.finish();
    } finally {
      dropGrader();
    }
    return openStep;
  }

  boolean needsTidying() {
    return store.needsMerge() || scratch.needsWriteBack();
  }

  /** Does one merge and writes back, as far as each is due. It may run beside its other jobs. */
  boolean tidy(ViewPlan plan, Runnable pace) throws IOException {
    scratch.writeBack();
    try (ViewMemory.Loan buffers = context.memory.new Loan()) {
      return store.merge(
          !plan.view.isPerEvent(),
          buffers::set,
          () -> {
            scratch.writeBack();
            pace.run();
          });
    }
  }

  /** Frees its memory and its disk. */
  long clear() {
    grader = null;
    holding.close();
    store.clear();
    alerts.clear();
    raised.clear();
    return openStep;
  }

  private void storePending(ViewPlan plan) throws IOException {
    List<Partials.Piece> pieces = pending.getOrDefault(openStep, List.of());
    while (!pieces.isEmpty()) {
      StepGrader current = graderFor(plan);
      EntrySorter sorter = context.memory.borrowSorter();
      int taken = 0;
      while (taken < pieces.size() && sorter.sizeBytes() < context.memory.jobBytes()) {
        byte[] entries = pieces.get(taken++).entries();
        Entry.checkAll(entries, plan.view);
        sorter.addAll(entries);
      }
      Prefetcher graded = current == null ? null : current.entering(sorter.count());
      Run run =
          scratch.write(
              writer ->
                  sorter.drain(
                      plan.view,
                      openStep,
                      (hash, step, entry, offset, length) -> {
                        writer.add(hash, step, entry, offset, length);
                        if (graded != null) {
                          graded.add(hash, step, entry, offset, length);
                        }
                      }));
      if (graded != null) {
        graded.flush();
      }
      store.add(openStep, run);
      pieces.subList(0, taken).clear();
      context.memory.giveBack(sorter);
    }
    pending.remove(openStep);
  }

  private void closeStep(ViewPlan plan) throws IOException {
    long endMicros = plan.startOf(openStep + 1);
    StepGrader current = graderFor(plan);
    if (current != null) {
      try (AlertLog.Window window = alerts.new Window(endMicros, context.memory.jobBytes())) {
        if (plan.ended != null && plan.ended.crossingMicros() == plan.startOf(openStep + 1)) {
          current.judgeCrossing();
        }
        current.closeStep(window);
        context.host.counters().add(Counter.VIEW_ALERTS, window.finish());
      }
    }
    open(plan, openStep + 1);
  }

  private void open(ViewPlan plan, long step) {
    openStep = step;
    if (plan.startOf(step) >= plan.lastEndMicros) {
      // A step that was cut short lacks the ends of some stamps, so no window can follow it.
      dropGrader();
    }
    long oldestEnd = plan.startOf(step) - context.recentMicros();
    long readFrom = plan.stepOf(oldestEnd) - plan.stepsInWindow();
    long copyFrom = plan.stepOf(plan.startOf(step) - COPY_MARGIN_MICROS) - plan.stepsInWindow() - 1;
    store.advance(
        openStep, openStep - plan.stepsInWindow(), Math.max(readFrom, copyFrom), readFrom);
    alerts.forgetBefore(plan.startOf(plan.stepOf(oldestEnd)));
  }

  /** Null if the open step can have no alerts that are wanted. */
  private @Nullable StepGrader graderFor(ViewPlan plan) throws IOException {
    AlertRule rule = plan.ruleOf(openStep);
    if (openStep < firstGradedStep
        || plan.startOf(openStep) >= plan.lastEndMicros
        || (rule.equals(AlertRule.never()) && rule.equals(plan.ruleOf(openStep - 1)))) {
      dropGrader();
    } else if (grader == null || !grader.serves(rule)) {
      dropGrader();
      grader =
          plan.view.isPerEvent()
              ? new EventGrader(context, plan, store, holding, openStep)
              : new Grader(context, plan, store, holding, openStep, plan.ruleOf(openStep - 1));
    }
    return grader;
  }

  private void dropGrader() {
    grader = null;
    holding.set(0);
  }
}
