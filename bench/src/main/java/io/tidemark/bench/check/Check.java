package io.tidemark.bench.check;

import io.tidemark.bench.record.Copy;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Observations;
import io.tidemark.bench.record.Tally;
import io.tidemark.bench.traffic.Hex;
import io.tidemark.bench.workload.Plan;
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
public final class Check {
  /** A generous guess at the heap that one event takes while its window is being checked. */
  private static final int BYTES_PER_EVENT = 250;

  private final Observations seen;
  private final Plan plan;
  private final Finals finals;
  private final TrueTime trueTime;
  private final boolean knowsTruth;
  private final Recount recount;
  private final PairRule pairRule;
  private final SampleCheck samples;

  private Check(Observations seen, Finals finals, TrueTime trueTime) {
    this.seen = seen;
    this.finals = finals;
    this.trueTime = trueTime;
    plan = seen.plan();
    knowsTruth = trueTime != TrueTime.UNKNOWN;
    recount = new Recount(seen.traffic(), seen.ledger(), trueTime);
    pairRule = new PairRule(plan.settings());
    samples = new SampleCheck(seen);
  }

  /** Failures go to the verdict of {@code seen}. */
  public static Findings run(Observations seen, Finals finals, TrueTime trueTime) {
    return new Check(seen, finals, trueTime).allWindows();
  }

  private Findings allWindows() {
    if (seen.ledger().earliest() < plan.firstWindow()) {
      seen.verdict()
          .add(
              Failure.MISSING_FINALS,
              1,
              () -> "an event was stamped before the first window that the subscribers asked for");
    }
    ExecutorService pool = Executors.newFixedThreadPool(threads());
    try {
      List<CompletableFuture<Findings.Counts>> windows = new ArrayList<>();
      for (long next = plan.firstWindow();
          next <= seen.lastWindow() || seen.isComplete(next);
          next += plan.settings().window()) {
        long window = next;
        if (seen.isComplete(window)) {
          windows.add(CompletableFuture.supplyAsync(() -> new OneWindow(window).check(), pool));
        } else {
          seen.verdict()
              .add(
                  Failure.MISSING_FINALS,
                  1,
                  () ->
                      "the window at "
                          + (window - plan.start()) / 1e6
                          + " s did not reach every subscriber");
        }
      }
      Findings.Counts counts =
          windows.stream()
              .map(CompletableFuture::join)
              .reduce(Findings.Counts.NONE, Findings.Counts::plus);
      samples.finish();
      return new Findings(
          counts, samples.authorizationTimes(), samples.provisionalTimes(), stamps());
    } finally {
      pool.shutdownNow();
    }
  }

  private Findings.Stamps stamps() {
    Histogram widths = Tally.newHistogram();
    Map<Long, Long> lagBySecond = new HashMap<>();
    for (int tick = plan.tickOf(plan.workload().warmup()); tick < plan.ticks(); tick++) {
      for (int node = 0; node < plan.workload().nodes(); node++) {
        Copy copy = seen.ledger().batch(node, tick);
        if (copy != null) {
          widths.recordValue(copy.latest() - copy.earliest());
          lagBySecond.merge(
              plan.due(tick) / Micros.SECOND, trueTime.of(copy) - copy.earliest(), Math::max);
        }
      }
    }
    List<Long> lags = lagBySecond.values().stream().sorted().toList();
    return new Findings.Stamps(
        widths, knowsTruth && !lags.isEmpty() ? lags.get(lags.size() / 2) : Double.NaN);
  }

  private int threads() {
    double eventsAtOnce =
        plan.workload().rate().highest()
            * (plan.settings().window() + plan.settings().maxUncertainty())
            / Micros.SECOND;
    double fit = Runtime.getRuntime().maxMemory() / (eventsAtOnce * BYTES_PER_EVENT);
    return (int) Math.max(1, Math.min(Runtime.getRuntime().availableProcessors(), fit));
  }

  private final class OneWindow {
    private final long window;
    private final boolean hasTruth;
    private final Int2ObjectMap<Figures> expected = new Int2ObjectOpenHashMap<>();
    private Findings.Counts counts = Findings.Counts.NONE;

    OneWindow(long window) {
      this.window = window;
      hasTruth = knowsTruth && !plan.clockFaultNear(window, window + plan.settings().window());
    }

    Findings.Counts check() {
      recount.byMerchant(window, this::add);
      finals.compare(window, expected, seen.verdict());
      return counts;
    }

    private void add(int merchant, List<Counted> events) {
      KeyWindow key = new KeyWindow(window, plan.settings().window(), events);
      if (!key.isTouched()) {
        return;
      }
      PairRule.Counts pairs = pairRule.count(key.authorizations(), key.signals());
      Figures figures = key.figures(pairs);
      expected.put(merchant, figures);
      samples.check(merchant, window, key);
      counts =
          counts.plus(
              new Findings.Counts(
                  1, figures.events(), key.straddling(), pairs.possible(), 0, 0, 0, 0, 0));
      if (hasTruth) {
        counts =
            counts.plus(
                new Findings.Counts(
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
        int merchant, List<Counted> events, Figures figures, long trueSum, long truePairs) {
      boolean holds =
          trueSum >= figures.sumLow()
              && trueSum <= figures.sumHigh()
              && truePairs >= figures.certain()
              && truePairs <= figures.possible();
      for (Counted event : events) {
        holds &= event.trueTime() >= event.earliest() && event.trueTime() <= event.latest();
      }
      if (!holds) {
        seen.verdict()
            .add(
                Failure.BROKEN_BOUNDS,
                1,
                () ->
                    "key %s in window %d truly has sum %d and %d pairs, which its stamps or %s do not allow"
                        .formatted(Hex.of(merchant), window, trueSum, truePairs, figures));
      }
    }
  }
}
