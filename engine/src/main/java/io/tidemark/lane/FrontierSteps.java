package io.tidemark.lane;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;

/**
 * The times at which batches end. Every stage from a lane to an owner batches events, and sends its
 * batch when its frontier passes one of these steps. All stages use the same steps, so a frontier
 * that has waited for one at its lane waits nowhere else, and one wake-up serves many lanes.
 *
 * <pre>
 * ms after a window's end  0  25 40 55 70    110             197    ...    980 1000
 * slots                    |  |  |  |  |  |  |   |   |   |   |   |  ...  | |   |
 * steps (of two slots)     |  |  |  |  |     |       |       |      ...    |   |
 * common steps             |  |  |  |  |     |               |      ...    |   |
 *                                                '-------- quiet --------'
 * </pre>
 *
 * <p>A lane's entries end at <i>slots</i>. Totals wait for the window's end, and pairs for one of
 * the <i>early steps</i> after it, or for a later one if stamps are wide. In a large cluster the
 * rest of the window is <i>quiet</i>: a lane with few events then takes only the <i>common
 * steps</i>, and its holders put off what no receipt waits for.
 */
public final class FrontierSteps {
  /** It gives a window of one second a common step 20 ms before its end. */
  public static final long SLOT_MICROS = 21_750;

  /** Common steps are this far apart, which is just within a heartbeat. */
  private static final long COMMON_STEP_MICROS = 4 * SLOT_MICROS;

  /** A smaller cluster has few messages to save, and is often run where every delay shows. */
  private static final int LARGE_CLUSTER_NODES = 10;

  /** A step sends a message to each relay and each owner, so wider grids take longer steps. */
  private static final int WIDE_GRID_SPAN = 13;

  /** A lane with such entries takes every step, or its owners would get their work in bursts. */
  private static final int BUSY_ENTRY_BYTES = 16 << 10;

  /** After a window's end. Its pairs wait for {@code within} and half of its widest stamp. */
  private static final long[] EARLY_STEPS_MICROS = {
    25 * Micros.MILLI, 40 * Micros.MILLI, 55 * Micros.MILLI, 70 * Micros.MILLI
  };

  private static final long LAST_EARLY_STEP_MICROS =
      EARLY_STEPS_MICROS[EARLY_STEPS_MICROS.length - 1];

  /**
   * A wide grid's clocks have many witnesses, so its stamps are narrow. Steps that follow each
   * other closely would fill its hubs just when finals pass. See journal/fleet-tail.md.
   */
  private static final long[] WIDE_GRID_EARLY_STEPS_MICROS = {
    EARLY_STEPS_MICROS[0], LAST_EARLY_STEP_MICROS
  };

  /** Half of the stamp of a clock that declares 100 ms either way. */
  private static final long HALF_WIDE_STAMP_MICROS = 100 * Micros.MILLI;

  /** After a window's end. With the usual {@code within}, pairs wait this long for such stamps. */
  private static final long WIDE_STAMPS_STEP_MICROS = HALF_WIDE_STAMP_MICROS + 10 * Micros.MILLI;

  /** After a window's end. A packet that is lost at a step between two is made good by the next. */
  private static final long[] EXPEDITED_STEPS_MICROS = {
    EARLY_STEPS_MICROS[0],
    EARLY_STEPS_MICROS[1],
    LAST_EARLY_STEP_MICROS,
    90 * Micros.MILLI,
    WIDE_STAMPS_STEP_MICROS
  };

  private FrontierSteps() {}

  /** Whether windows have a quiet part, if they are long enough. */
  public static boolean isLarge(Layout layout) {
    return layout.cluster().size() >= LARGE_CLUSTER_NODES;
  }

  /**
   * How long events wait to be sent if the frontier reaches no step, as under a hold or a stall.
   */
  public static long longestBatchMicros(Layout layout) {
    return (isLarge(layout) ? COMMON_STEP_MICROS : SLOT_MICROS) + SLOT_MICROS;
  }

  /** How much longer than usual an idle node's streams may be silent. 0 on a small grid. */
  public static long restMicros(Layout layout) {
    return Timing.HEARTBEAT_MICROS * width(layout);
  }

  /** 0 for a small grid, 1 from about 40 nodes, and 2 from about 170. */
  private static int width(Layout layout) {
    return Math.min(2, layout.gridSpan() / WIDE_GRID_SPAN);
  }

  /** The first slot that is later than a frontier. Every step is one. */
  public static long slotAfter(Layout layout, long frontier) {
    return Math.min(
        after(layout, frontier), next(layout, frontier, Timing.BATCH_MICROS, SLOT_MICROS));
  }

  /** The first step that is later than a frontier. */
  public static long after(Layout layout, long frontier) {
    // The nodes of a small grid have few witnesses, so pairs often wait beyond the early steps.
    return width(layout) == 0
        ? next(layout, frontier, Timing.BATCH_MICROS / 2, SLOT_MICROS)
        : next(layout, frontier, 2 * Timing.BATCH_MICROS, 2 * SLOT_MICROS);
  }

  /** The first step after a frontier that every lane takes. */
  public static long commonAfter(Layout layout, long frontier) {
    long step = after(layout, frontier);
    return isLarge(layout) && arePairsDone(layout.settings(), frontier)
        ? next(layout, frontier, Timing.BATCH_MICROS, COMMON_STEP_MICROS)
        : step;
  }

  /** One length holds from the last early step to that of wide stamps, and the other after that. */
  private static long next(Layout layout, long frontier, long firstMicros, long laterMicros) {
    Settings settings = layout.settings();
    long window = settings.windowOf(frontier);
    long offset = (frontier - window) / settings.pace();
    long length = offset < WIDE_STAMPS_STEP_MICROS ? firstMicros : laterMicros;
    long next = offset + length - Math.floorMod(offset - WIDE_STAMPS_STEP_MICROS, length);
    long[] early = width(layout) == 2 ? WIDE_GRID_EARLY_STEPS_MICROS : EARLY_STEPS_MICROS;
    for (int i = early.length - 1; i >= 0 && offset < early[i]; i--) {
      next = early[i];
    }
    return window + Math.min(settings.paced(next), settings.windowMicros());
  }

  private static boolean arePairsDone(Settings settings, long frontier) {
    return frontier - settings.windowOf(frontier)
        >= Math.max(
            settings.paced(WIDE_STAMPS_STEP_MICROS),
            settings.withinMicros() + HALF_WIDE_STAMP_MICROS);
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
    boolean smallGrid = layout.gridSpan() < 2 * WIDE_GRID_SPAN;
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

  /** Whether a lane whose frontier was at that time reaches one of its own steps with the entry. */
  public static boolean endsBatch(Layout layout, long fromMicros, LaneEntry entry) {
    return passes(layout, fromMicros, entry.frontier())
        && (isBusy(entry) || entry.frontier() >= commonAfter(layout, fromMicros));
  }

  /** Whether the work on that entry may be put off for a moment, with no final the later for it. */
  public static boolean isQuiet(Layout layout, long fromMicros, LaneEntry entry) {
    return isLarge(layout)
        && !isBusy(entry)
        && isMidWindow(layout.settings(), fromMicros, entry.frontier());
  }

  /** Whether no window's final waits for a frontier that moves from one time to the other. */
  public static boolean isMidWindow(Settings settings, long fromMicros, long toMicros) {
    long end = settings.windowOf(fromMicros) + settings.windowMicros();
    return arePairsDone(settings, fromMicros) && toMicros < end - settings.paced(SLOT_MICROS);
  }

  private static boolean isBusy(LaneEntry entry) {
    return entry.sizeBytes() >= BUSY_ENTRY_BYTES;
  }

  /**
   * Within what time, at a pace of 1, a sender should speak again that has just moved its frontier
   * between those times. Around a window's end that is far less than its usual gap. One that has
   * skipped steps is idle, and will skip the next ones too.
   */
  public static long nextMessageMicros(Layout layout, long fromMicros, long toMicros) {
    if (toMicros <= fromMicros) {
      return Micros.NEVER;
    }
    long ahead = nextAwaitedMicros(layout, toMicros) - toMicros;
    long micros = ahead > 0 ? ahead : toMicros - fromMicros;
    // A wider grid has more senders that may be late by chance.
    return Math.max(Timing.BATCH_MICROS * (1 + width(layout)), micros / layout.settings().pace());
  }
}
