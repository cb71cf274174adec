package io.tidemark.lane;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * The times at which batches end. Every stage from a lane to an owner batches events, and sends its
 * batch when its frontier passes one of these steps. All stages use the same steps, so a frontier
 * that has waited for one at its lane waits nowhere else. With a timer at each stage, the waits
 * would add up.
 *
 * <p>A window's end is a step, and so are a few moments soon after it, the <i>early steps</i>. The
 * window's pairs usually become final at one of those. On a small grid the steps that follow them
 * are half as long as usual, for as long as pairs may wait for wide stamps. The rest are a
 * twentieth longer, so that a window of one second has no more steps for it.
 */
public final class FrontierSteps {
  private static final int MAX_MULTIPLES = 3;

  /** A step sends a message to each relay and each owner, so wider grids take longer steps. */
  private static final int ROWS_AND_COLUMNS_PER_MULTIPLE = 13;

  /** After a window's end. Its pairs wait for {@code within} and half of its widest stamp. */
  private static final long[] EARLY_STEPS_MICROS = {
    25 * Micros.MILLI, 40 * Micros.MILLI, 55 * Micros.MILLI, 70 * Micros.MILLI
  };

  private static final long LAST_EARLY_STEP_MICROS =
      EARLY_STEPS_MICROS[EARLY_STEPS_MICROS.length - 1];

  /** After a window's end. Pairs wait this long for clocks that declare 100 ms either way. */
  private static final long WIDE_STAMPS_AWAITED_MICROS = 110 * Micros.MILLI;

  /** After a window's end. A packet that is lost at a step between two is made good by the next. */
  private static final long[] EXPEDITED_STEPS_MICROS = {
    EARLY_STEPS_MICROS[0],
    EARLY_STEPS_MICROS[1],
    LAST_EARLY_STEP_MICROS,
    90 * Micros.MILLI,
    WIDE_STAMPS_AWAITED_MICROS
  };

  private FrontierSteps() {}

  /** The usual distance between two steps, before the {@code pace} setting stretches it. */
  public static long lengthMicros(Layout layout) {
    int multiples = layout.gridSpan() / ROWS_AND_COLUMNS_PER_MULTIPLE;
    return Timing.BATCH_MICROS * Math.min(MAX_MULTIPLES, 1 + multiples);
  }

  /**
   * How long events wait to be sent if the frontier reaches no step, as under a hold or a stall.
   */
  public static long longestBatchMicros(Layout layout) {
    return 2 * lengthMicros(layout);
  }

  /** How much longer than usual an idle node's streams may be silent. 0 on a small grid. */
  public static long restMicros(Layout layout) {
    return Math.max(0, 5 * lengthMicros(layout) - Timing.HEARTBEAT_MICROS);
  }

  /** The first step that is later than a frontier. */
  public static long after(Layout layout, long frontier) {
    Settings settings = layout.settings();
    long window = settings.windowOf(frontier);
    return window + Math.min(nextOffsetMicros(layout, frontier - window), settings.windowMicros());
  }

  private static long nextOffsetMicros(Layout layout, long offsetMicros) {
    Settings settings = layout.settings();
    for (long early : EARLY_STEPS_MICROS) {
      if (offsetMicros < settings.paced(early)) {
        return settings.paced(early);
      }
    }
    long length = settings.paced(lengthMicros(layout));
    long from = settings.paced(LAST_EARLY_STEP_MICROS);
    // The nodes of a small grid have few witnesses, so pairs often wait beyond the early steps.
    if (lengthMicros(layout) == Timing.BATCH_MICROS) {
      long awaited = settings.paced(WIDE_STAMPS_AWAITED_MICROS);
      if (offsetMicros < awaited) {
        length /= 2;
      } else {
        from = awaited;
        length += length / 20;
      }
    }
    return offsetMicros + length - (offsetMicros - from) % length;
  }

  /**
   * The first frontier, from this one on, that finals wait for. They do from a window's end until
   * its last early step.
   */
  public static long nextAwaitedMicros(Layout layout, long frontier) {
    Settings settings = layout.settings();
    long window = settings.windowOf(frontier);
    return frontier - window < settings.paced(LAST_EARLY_STEP_MICROS)
        ? frontier
        : window + settings.windowMicros();
  }

  /** Whether a frontier that moves from one time to the other is worth {@code Network.expedite}. */
  public static boolean isExpedited(Layout layout, long fromMicros, long toMicros) {
    Settings settings = layout.settings();
    long window = settings.windowOf(fromMicros);
    boolean smallGrid = LAST_EARLY_STEP_MICROS + lengthMicros(layout) <= WIDE_STAMPS_AWAITED_MICROS;
    for (long offset : EXPEDITED_STEPS_MICROS) {
      long step = window + settings.paced(offset);
      if (fromMicros < step
          && step <= toMicros
          && (smallGrid || offset <= LAST_EARLY_STEP_MICROS)) {
        return true;
      }
    }
    return toMicros >= window + settings.windowMicros();
  }

  /** Whether a frontier that moves from one time to the other reaches a step. */
  public static boolean passes(Layout layout, long fromMicros, long toMicros) {
    return toMicros > fromMicros && toMicros >= after(layout, fromMicros);
  }
}
