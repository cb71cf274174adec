package io.tidemark.lane;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.time.Micros;

/**
 * The times at which batches end. Every stage from a lane to an owner batches events, and sends its
 * batch when its frontier passes one of these steps. All stages use the same steps, so a frontier
 * that has waited for one at its lane waits nowhere else. With a timer at each stage, the waits
 * would add up.
 *
 * <p>A window's end is a step, and so is a moment soon after it, by which the window's pairs are
 * usually final.
 */
public final class FrontierSteps {
  private static final long SHORTEST_MICROS = 20 * Micros.MILLI;
  private static final int MOST_MULTIPLES = 3;

  /** A step sends a message to each relay and each owner, so wider grids take longer steps. */
  private static final int ROWS_AND_COLUMNS_PER_MULTIPLE = 13;

  private FrontierSteps() {}

  /** The usual distance between two steps, before the {@code pace} setting stretches it. */
  public static long lengthMicros(Layout layout) {
    int multiples = (layout.rows() + layout.columns()) / ROWS_AND_COLUMNS_PER_MULTIPLE;
    return SHORTEST_MICROS * Math.min(MOST_MULTIPLES, 1 + multiples);
  }

  /** The first step that is later than a frontier. */
  public static long after(Layout layout, long frontier) {
    Settings settings = layout.settings();
    long window = settings.windowOf(frontier);
    long length = settings.paced(lengthMicros(layout));
    long first = window + Math.min(length, settings.paced(2 * SHORTEST_MICROS));
    long next = frontier < first ? first : first + ((frontier - first) / length + 1) * length;
    return Math.min(next, window + settings.window());
  }

  /** Whether a frontier that moves from one time to the other reaches a step. */
  public static boolean passes(Layout layout, long from, long to) {
    return to > from && to >= after(layout, from);
  }
}
