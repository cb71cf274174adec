package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the sorted rows of {@link KeyGroups} into results, by window and then by key. */
final class StretchCounter {
  interface Listener {
    /** Comes for each window that has copies or results, before those results. */
    void begin(long window, long fingerprint) throws IOException;

    void result(Result result) throws IOException;
  }

  private final Settings settings;
  private final WindowSpan span;
  private final long stretchMicros;
  private final Listener listener;
  private final SignalPairs pairs;

  /** A stretch of several windows gives its results by key, so they are sorted once more. */
  private final ExternalSorter byWindow;

  /** Those of the stretch's windows that have not been begun. */
  private final NavigableMap<Long, Long> fingerprints = new TreeMap<>();

  /** The present key's, by the place of their windows in the stretch. */
  private final @Nullable ResultCalculator[] calculators;

  private final List<ResultCalculator> used = new ArrayList<>();
  private long stretch = Micros.BEGINNING;
  private String key = "";
  private String device = "";
  private long begunWindow = Micros.BEGINNING;

  StretchCounter(
      Settings settings,
      WindowSpan span,
      long stretchMicros,
      Path scratch,
      long budgetBytes,
      Listener listener) {
    this.settings = settings;
    this.span = span;
    this.stretchMicros = stretchMicros;
    this.listener = listener;
    calculators = new ResultCalculator[(int) (stretchMicros / settings.windowMicros())];
    byWindow = new ExternalSorter(scratch, budgetBytes / 4);
    int stampsAtOnce = (int) Math.max(1, budgetBytes / SignalPairs.STAMP_BYTES);
    pairs =
        new SignalPairs(
            settings,
            scratch,
            stampsAtOnce,
            (midpoint, certain, likely, possible) ->
                calculator(placeOf(midpoint)).addPairs(certain, likely, possible));
  }

  void run(ExternalSorter.Source rows) throws IOException {
    for (byte[] row = rows.next(); row != null; row = rows.next()) {
      take(new SortKey.Fields(row));
    }
    endStretch();
  }

  private void take(SortKey.Fields row) throws IOException {
    long nextStretch = row.number();
    String nextKey = row.text();
    if (nextStretch != stretch) {
      endStretch();
    } else if (!nextKey.equals(key)) {
      endKey();
    }
    stretch = nextStretch;
    key = nextKey;
    if (key.isEmpty()) {
      fingerprints.merge(row.tail().int64(), row.tail().int64(), Long::sum);
      return;
    }

    String nextDevice = row.text();
    if (!nextDevice.equals(device)) {
      pairs.finish();
    }
    device = nextDevice;
    takeEvents(row.tail());
  }

  private void takeEvents(WireReader in) throws IOException {
    in.varint();
    long endMicros = stretch + stretchMicros;
    while (in.remaining() > 0) {
      long earliest = stretch + in.zigzag();
      long widthAndKind = in.varint();
      long amount = in.zigzag();
      long latest = earliest + (widthAndKind >> 1);
      boolean signal = (widthAndKind & 1) == 1;

      if (earliest < endMicros && latest >= stretch) {
        for (int place = placeOf(earliest), last = placeOf(latest); place <= last; place++) {
          calculator(place).add(signal, amount, earliest, latest);
        }
      }
      long midpoint = ResultCalculator.midpointMicros(earliest, latest);
      if (signal || (midpoint >= stretch && midpoint < endMicros)) {
        pairs.add(signal, earliest, latest);
      }
    }
  }

  /** That of the stretch's window which is nearest to a time. */
  private int placeOf(long micros) {
    return calculators.length == 1
        ? 0
        : (int)
            (Math.max(0, Math.min(micros - stretch, stretchMicros - 1)) / settings.windowMicros());
  }

  private ResultCalculator calculator(int place) {
    ResultCalculator calculator = calculators[place];
    if (calculator == null) {
      calculator = new ResultCalculator(settings, stretch + place * settings.windowMicros());
      calculators[place] = calculator;
      used.add(calculator);
    }
    return calculator;
  }

  private void endKey() throws IOException {
    pairs.finish();
    for (ResultCalculator calculator : used) {
      calculators[placeOf(calculator.window())] = null;
      if (span.contains(calculator.window()) && calculators.length == 1) {
        give(calculator.finish(key));
      } else if (span.contains(calculator.window())) {
        byWindow.add(write(calculator.finish(key)));
      }
    }
    used.clear();
  }

  private void endStretch() throws IOException {
    endKey();
    if (calculators.length > 1) {
      ExternalSorter.Source rows = byWindow.sorted();
      for (byte[] row = rows.next(); row != null; row = rows.next()) {
        give(read(new SortKey.Fields(row)));
      }
    }
    beginUpTo(Micros.NEVER);
  }

  private void give(Result result) throws IOException {
    if (result.window() != begunWindow) {
      fingerprints.putIfAbsent(result.window(), 0L);
      beginUpTo(result.window());
    }
    listener.result(result);
  }

  private void beginUpTo(long window) throws IOException {
    while (!fingerprints.isEmpty() && fingerprints.firstKey() <= window) {
      begunWindow = fingerprints.firstKey();
      listener.begin(begunWindow, requireNonNull(fingerprints.remove(begunWindow)));
    }
  }

  private static SortKey write(Result result) {
    SortKey row = new SortKey().number(result.window()).text(result.key());
    Totals totals = result.totals();
    row.tail()
        .varint(totals.count())
        .wideZigzag(totals.exactSum())
        .wideZigzag(totals.exactSumLow())
        .wideZigzag(totals.exactSumHigh())
        .varint(totals.signals())
        .varint(result.pairs().certain())
        .varint(result.pairs().likely())
        .varint(result.pairs().possible());
    return row;
  }

  private static Result read(SortKey.Fields row) {
    long window = row.number();
    WireReader in = row.tail();
    return new Result(
        row.text(),
        window,
        Stage.FINAL,
        Totals.of(in.varint(), in.wideZigzag(), in.wideZigzag(), in.wideZigzag(), in.varint()),
        new PairCounts(in.varint(), in.varint(), in.varint(), 0));
  }
}
