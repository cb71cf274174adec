package io.tidemark.bench.check;

import java.util.ArrayList;
import java.util.List;

/** One key's events in one window, totalled as {@code reference/results.py} does. */
final class KeyWindow {
  private final long startMicros;
  private final long endMicros;
  private final List<CountedEvent> filed = new ArrayList<>();
  private final List<CountedEvent> signals = new ArrayList<>();
  private boolean touched;
  private long sum;
  private long sumLow;
  private long sumHigh;
  private long trueSum;
  private long signalsFiled;
  private long straddling;
  private long misfiled;

  KeyWindow(long startMicros, long lengthMicros, List<CountedEvent> events) {
    this.startMicros = startMicros;
    endMicros = startMicros + lengthMicros;
    events.forEach(this::add);
  }

  private void add(CountedEvent event) {
    boolean touches = event.earliest() < endMicros && event.latest() >= startMicros;
    boolean inside = holds(event.earliest()) && holds(event.latest());
    boolean isFiled = holds(event.midpointMicros());
    touched |= touches;
    straddling += isFiled && !inside ? 1 : 0;
    misfiled += isFiled && !holds(event.trueTimeMicros()) ? 1 : 0;
    if (event.isSignal()) {
      signals.add(event);
      signalsFiled += isFiled ? 1 : 0;
    } else if (touches) {
      sumLow += inside ? event.amount() : Math.min(0, event.amount());
      sumHigh += inside ? event.amount() : Math.max(0, event.amount());
      trueSum += holds(event.trueTimeMicros()) ? event.amount() : 0;
      if (isFiled) {
        sum += event.amount();
        filed.add(event);
      }
    }
  }

  private boolean holds(long timeMicros) {
    return timeMicros >= startMicros && timeMicros < endMicros;
  }

  ResultFigures figures(ReferencePairCounter.Counts pairs) {
    return new ResultFigures(
        filed.size(),
        sum,
        sumLow,
        sumHigh,
        signalsFiled,
        pairs.certain(),
        pairs.likely(),
        pairs.possible());
  }

  /** Only then does the key have a result. */
  boolean isTouched() {
    return touched;
  }

  /** The authorizations that are filed here. */
  List<CountedEvent> authorizations() {
    return filed;
  }

  /** The signals that are near enough to pair, wherever they are filed. */
  List<CountedEvent> signals() {
    return signals;
  }

  /** The sum that perfect clocks would have given. */
  long trueSum() {
    return trueSum;
  }

  /** Events filed here whose stamps reach over an edge. */
  long straddling() {
    return straddling;
  }

  /** Events filed here that really arrived in another window. */
  long misfiled() {
    return misfiled;
  }
}
