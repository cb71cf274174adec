package io.tidemark.liveview;

import io.tidemark.host.Counter;
import io.tidemark.owner.archive.Run;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewKey;
import io.tidemark.views.AlertRule;
import io.tidemark.views.AlertScreen;
import io.tidemark.views.EventRecord;
import io.tidemark.views.Frames;
import io.tidemark.views.Measure;
import io.tidemark.views.ViewTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the events of a view that gives a result for each, under one rule. An event is stored in
 * each step that its stamp touches. It is judged in the last of them, when all that its frame can
 * have has come, and it is a member of frames by its entry in the first.
 *
 * <p>An {@link AlertScreen} and the event's own values rule most events out. The frames of the rest
 * are read from the {@link StepStore}. A busy key's {@link Frames} are kept while they fit.
 */
final class EventGrader implements StepGrader {
  /** A key with fewer members is read again each time. */
  private static final int MEMBERS_WORTH_KEEPING = 32;

  private static final int KEPT_KEY_BYTES = 96;
  private static final int MOST_READERS = 16;

  private record Steps(long first, long last) {}

  private final ViewContext context;
  private final ViewPlan plan;
  private final StepStore store;
  private final ViewMemory.Holding holding;
  private final AlertRule rule;
  private final @Nullable AlertScreen screen;
  private final Entry.Readers readers = new Entry.Readers();

  /** The one that was used longest ago is first. */
  private final Map<ViewKey, Frames> kept = new LinkedHashMap<>();

  private final long screenLimitBytes;
  private long keptBytes;
  private long openStep;
  private boolean hasOldestLeft;
  private boolean judgesCrossing;

  /** Takes over with what the store has of that step, and all before it. */
  EventGrader(
      ViewContext context,
      ViewPlan plan,
      StepStore store,
      ViewMemory.Holding holding,
      long openStep)
      throws IOException {
    this.context = context;
    this.plan = plan;
    this.store = store;
    this.holding = holding;
    this.openStep = openStep;
    rule = plan.ruleOf(openStep);
    screen = plan.view.hasFrame() ? AlertScreen.forFrames(plan.view, rule).orElse(null) : null;
    screenLimitBytes = holding.limitBytes();
    if (screen != null) {
      for (Run run : store.steps(oldestStep(), openStep)) {
        Prefetcher.sweep(run, screen, adding(screen, run.count()));
      }
    }
  }

  @Override
  public boolean serves(AlertRule wanted) {
    return rule.equals(wanted)
        && !(screen != null && screen.isCoarse() && holding.limitBytes() > 4 * screenLimitBytes);
  }

  @Override
  public @Nullable Prefetcher entering(int count) throws IOException {
    prepare();
    return screen == null ? null : new Prefetcher(screen, adding(screen, count));
  }

  private Run.Entries adding(AlertScreen to, long count) {
    to.reserve(count, holding.limitBytes() / 4 * 3);
    charge();
    return (hash, step, entry, offset, length) ->
        to.add((int) hash, readers.partial(entry, offset));
  }

  /** Takes the step out of the screen that no frame of the open one reaches. */
  @Override
  public void prepare() throws IOException {
    AlertScreen from = screen;
    if (from != null && !hasOldestLeft) {
      hasOldestLeft = true;
      for (Run run : store.steps(oldestStep(), oldestStep())) {
        Prefetcher.sweep(
            run,
            from,
            (hash, step, entry, offset, length) ->
                from.subtract((int) hash, readers.partial(entry, offset)));
      }
    }
  }

  @Override
  public void closeStep(AlertLog.Window alerts) throws IOException {
    prepare();
    Judging judging = new Judging(alerts);
    Run.readMerged(store.steps(openStep, openStep), judging);
    judging.flush();
    forgetKept();
    openStep++;
    hasOldestLeft = false;
  }

  @Override
  public void judgeCrossing() {
    judgesCrossing = true;
  }

  private boolean isDue(EventRecord event) {
    return plan.stepOf(event.latest()) == openStep
        || (judgesCrossing && plan.stepOf(event.midpoint()) <= openStep);
  }

  private long oldestStep() {
    return openStep - plan.stepsInWindow();
  }

  /** Keeps those that fit, and that were used within a window. */
  private void forgetKept() {
    long roomBytes = holding.limitBytes() - (screen == null ? 0 : screen.heapBytes());
    long oldestMicros = plan.startOf(oldestStep() - plan.stepsInWindow());
    for (Iterator<Map.Entry<ViewKey, Frames>> all = kept.entrySet().iterator();
        all.hasNext();
        all.remove()) {
      Map.Entry<ViewKey, Frames> oldest = all.next();
      if (keptBytes <= roomBytes && oldest.getValue().neededFromMicros() >= oldestMicros) {
        break;
      }
      keptBytes -= bytesOf(oldest.getKey(), oldest.getValue());
    }
    charge();
  }

  private static long bytesOf(ViewKey key, Frames frames) {
    return KEPT_KEY_BYTES + key.bytes().length + frames.heapBytes();
  }

  private void charge() {
    holding.set(keptBytes + (screen == null ? 0 : screen.heapBytes()));
  }

  /** Takes the open step's entries, in the order of their hashes. */
  private final class Judging implements Run.Entries {
    private final AlertLog.Window alerts;
    private final long mostBytes = context.memory.keyBytes();
    private final Map<Steps, KeyReader> keyReaders = new HashMap<>();

    /**
     * By key, the events of one hash that wait for their frames. There is nearly always one key.
     */
    private final Map<ViewKey, List<EventRecord>> batch = new LinkedHashMap<>();

    private int batchHash;
    private long batchBytes;
    private long membersRead;

    Judging(AlertLog.Window alerts) {
      this.alerts = alerts;
    }

    @Override
    public void add(long hash, long step, byte[] entry, int offset, int length) throws IOException {
      if (screen != null && !screen.mayHold((int) hash)) {
        return;
      }
      EventRecord event = Entry.event(entry, offset, length);
      if (!isDue(event)) {
        return;
      } else if (!plan.view.hasFrame()) {
        judge(event, null);
      } else if (rule.holds(event.in(plan.view, null), Measure.HIGH)) {
        if (hash != batchHash || batchBytes > mostBytes) {
          flush();
        }
        batchHash = (int) hash;
        batch
            .computeIfAbsent(Entry.key(entry, offset), unused -> new ArrayList<>())
            .add(event.copy());
        batchBytes += Frames.bytesInBatch(plan.view, event);
      }
    }

    void flush() throws IOException {
      for (Map.Entry<ViewKey, List<EventRecord>> one : batch.entrySet()) {
        judgeAll(one.getKey(), one.getValue());
      }
      batch.clear();
      batchBytes = 0;
    }

    private void judgeAll(ViewKey key, List<EventRecord> events) throws IOException {
      Frames frames = kept.remove(key);
      keptBytes -= frames == null ? 0 : bytesOf(key, frames);
      boolean goesOn = frames != null && store.keeps(plan.stepOf(frames.neededFromMicros()));
      if (frames == null || !goesOn) {
        frames = new Frames(plan.view, plan.settings.maxUncertaintyMicros());
        context.host.counters().add(Counter.VIEW_KEYS_LOADED, 1);
      }
      membersRead = 0;
      frames.find(
          events, (from, to, sink) -> readMembers(key, from, to, sink), mostBytes, this::judge);
      if ((goesOn || membersRead >= MEMBERS_WORTH_KEEPING)
          && frames.neededFromMicros() < Long.MAX_VALUE) {
        kept.put(key, frames);
        keptBytes += bytesOf(key, frames);
        forgetKept();
      }
    }

    private void readMembers(
        ViewKey key, long fromMicros, long toMicros, Consumer<EventRecord> sink)
        throws IOException {
      readerOf(plan.stepOf(fromMicros), Math.min(openStep, plan.stepOf(toMicros)))
          .read(
              batchHash,
              (hash, step, entry, offset, length) -> {
                EventRecord member = Entry.event(entry, offset, length);
                long earliest = member.earliest();
                if (earliest >= fromMicros
                    && earliest <= toMicros
                    && plan.stepOf(earliest) == step
                    && Entry.hasKey(entry, offset, key)) {
                  membersRead++;
                  sink.accept(member);
                }
              });
    }

    /**
     * The end of a busy key's frames is read from single steps, since merged runs have much more.
     */
    private KeyReader readerOf(long firstStep, long lastStep) {
      long fewSteps = 4 * (1 + plan.settings.maxUncertaintyMicros() / plan.outline.stepMicros());
      if (firstStep >= oldestStep() && lastStep - firstStep <= fewSteps) {
        return readerOf(new Steps(firstStep, lastStep), () -> store.steps(firstStep, lastStep));
      }
      long first =
          firstStep >= oldestStep() && lastStep >= openStep - fewSteps ? oldestStep() : firstStep;
      long last = first == oldestStep() ? openStep : lastStep;
      return readerOf(new Steps(first, last), () -> store.covering(first, last).orElseThrow());
    }

    /** Hashes rise, so a reader that is used again sweeps its runs. Each holds their buffers. */
    private KeyReader readerOf(Steps steps, Supplier<List<Run>> runs) {
      if (keyReaders.size() > MOST_READERS) {
        keyReaders.clear();
      }
      return keyReaders.computeIfAbsent(
          steps, unused -> new KeyReader(runs.get(), store.scratch()));
    }

    private void judge(EventRecord event, @Nullable ViewTotals frame) throws IOException {
      EventRecord.Judged judged = event.in(plan.view, frame);
      AlertGrade grade = rule.grade(judged);
      if (grade != AlertGrade.NONE) {
        alerts.add(judged.result(grade, AlertLog.UNSTORED).cutAt(plan.startOf(openStep + 1)));
      }
    }
  }
}
