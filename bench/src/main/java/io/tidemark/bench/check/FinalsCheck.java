package io.tidemark.bench.check;

import io.tidemark.bench.record.CopyStamp;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.ProducerStatistics;
import io.tidemark.bench.traffic.HexKeys;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;

/** Works out every final from the receipts, window by window on all cores, and compares. */
public final class FinalsCheck {
  /** A generous guess at the heap that one event takes while its window is being checked. */
  private static final int BYTES_PER_EVENT = 250;

  private final Observations seen;
  private final RunPlan plan;
  private final ReceivedFinals finals;
  private final TrueTime trueTime;
  private final boolean knowsTruth;
  private final EventRegenerator recount;
  private final ReferencePairCounter pairRule;
  private final SampleCheck samples;
  private final AlertsCheck alerts;

  private FinalsCheck(Observations seen, ReceivedFinals finals, TrueTime trueTime) {
    this.seen = seen;
    this.finals = finals;
    this.trueTime = trueTime;
    plan = seen.plan();
    knowsTruth = trueTime != TrueTime.UNKNOWN;
    recount = new EventRegenerator(seen.traffic(), seen.receiptLog(), trueTime);
    pairRule = new ReferencePairCounter(plan.settings());
    samples = new SampleCheck(seen);
    alerts = new AlertsCheck(seen);
  }

  /** Failures go to the verdict of {@code seen}. */
  public static CheckStatistics run(Observations seen, ReceivedFinals finals, TrueTime trueTime) {
    return new FinalsCheck(seen, finals, trueTime).allWindows();
  }

  private CheckStatistics allWindows() {
    if (seen.receiptLog().earliest() < plan.firstWindow()) {
      seen.failures()
          .add(
              FailureKind.MISSING_FINALS,
              1,
              () -> "an event was stamped before the first window that the subscribers asked for");
    }
    ExecutorService pool = Executors.newFixedThreadPool(threads());
    try {
      List<CompletableFuture<CheckStatistics.Counts>> windows = new ArrayList<>();
      long firstMissing = Micros.NEVER;
      for (long next = plan.firstWindow();
          next <= seen.lastWindow() || seen.isComplete(next);
          next += plan.settings().windowMicros()) {
        long window = next;
        if (seen.isComplete(window)) {
          windows.add(CompletableFuture.supplyAsync(() -> new OneWindow(window).check(), pool));
        } else {
          firstMissing = Math.min(firstMissing, window);
          seen.failures()
              .add(
                  FailureKind.MISSING_FINALS,
                  1,
                  () ->
                      "the window at "
                          + (window - plan.startMicros()) / 1e6
                          + " s did not reach every subscriber");
        }
      }
      CheckStatistics.Counts counts =
          windows.stream()
              .map(CompletableFuture::join)
              .reduce(CheckStatistics.Counts.NONE, CheckStatistics.Counts::plus);
      samples.finish();
      return new CheckStatistics(
          counts,
          samples.authorizationTimes(),
          samples.provisionalTimes(),
          stamps(),
          alerts.finish(firstMissing),
          MissedPairs.count(seen));
    } finally {
      pool.shutdownNow();
    }
  }

  private CheckStatistics.Stamps stamps() {
    Histogram widths = ProducerStatistics.newHistogram();
    Map<Long, Long> lagBySecond = new HashMap<>();
    for (int tick = plan.tickOf(plan.workload().warmupMicros()); tick < plan.ticks(); tick++) {
      for (int node = 0; node < plan.workload().entrances(); node++) {
        CopyStamp copy = seen.receiptLog().batch(node, tick);
        if (copy != null) {
          widths.recordValue(copy.latest() - copy.earliest());
          lagBySecond.merge(
              plan.dueMicros(tick) / Micros.SECOND, trueTime.of(copy) - copy.earliest(), Math::max);
        }
      }
    }
    List<Long> lags = lagBySecond.values().stream().sorted().toList();
    return new CheckStatistics.Stamps(
        widths, knowsTruth && !lags.isEmpty() ? lags.get(lags.size() / 2) : Double.NaN);
  }

  private int threads() {
    double eventsAtOnce =
        seen.receiptLog().mostSavedPerSecond()
            * (plan.settings().windowMicros() + plan.settings().maxUncertaintyMicros())
            / Micros.SECOND;
    double fit = Runtime.getRuntime().maxMemory() / (eventsAtOnce * BYTES_PER_EVENT);
    return (int) Math.max(1, Math.min(Runtime.getRuntime().availableProcessors(), fit));
  }

  private final class OneWindow {
    private final long window;
    private final boolean hasTruth;
    private final Int2ObjectMap<ResultFigures> expected = new Int2ObjectOpenHashMap<>();
    private CheckStatistics.Counts counts = CheckStatistics.Counts.NONE;

    OneWindow(long window) {
      this.window = window;
      hasTruth =
          knowsTruth && !plan.clockFaultNear(window, window + plan.settings().windowMicros());
    }

    CheckStatistics.Counts check() {
      recount.byMerchant(window, this::add);
      finals.compare(window, expected, plan.workload().keys(), seen.failures());
      return counts;
    }

    private void add(int merchant, List<CountedEvent> events) {
      alerts.add(window, events);
      KeyWindow key = new KeyWindow(window, plan.settings().windowMicros(), events);
      if (!key.isTouched()) {
        return;
      }
      ReferencePairCounter.Counts pairs = pairRule.count(key.authorizations(), key.signals());
      ResultFigures figures = key.figures(pairs);
      expected.put(merchant, figures);
      samples.check(merchant, window, key);
      counts =
          counts.plus(
              new CheckStatistics.Counts(
                  1, figures.events(), key.straddling(), pairs.possible(), 0, 0, 0, 0, 0));
      if (hasTruth) {
        counts =
            counts.plus(
                new CheckStatistics.Counts(
                    0,
                    0,
                    0,
                    0,
                    figures.events(),
                    key.misfiled(),
                    pairs.truly(),
                    pairs.possible(),
                    pairs.certain()));
        checkBounds(merchant, events, figures, key.trueSum(), pairs.truly());
      }
    }

    /** If each stamp holds its true time, then each true pair is by definition a possible one. */
    private void checkBounds(
        int merchant,
        List<CountedEvent> events,
        ResultFigures figures,
        long trueSum,
        long truePairs) {
      boolean holds =
          trueSum >= figures.sumLow()
              && trueSum <= figures.sumHigh()
              && truePairs >= figures.certain()
              && truePairs <= figures.possible();
      for (CountedEvent event : events) {
        holds &=
            event.trueTimeMicros() >= event.earliest() && event.trueTimeMicros() <= event.latest();
      }
      if (!holds) {
        seen.failures()
            .add(
                FailureKind.BROKEN_BOUNDS,
                1,
                () ->
                    "key %s in window %d truly has sum %d and %d pairs, which its stamps or %s do not allow"
                        .formatted(HexKeys.of(merchant), window, trueSum, truePairs, figures));
      }
    }
  }
}
