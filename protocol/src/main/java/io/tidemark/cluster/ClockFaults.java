package io.tidemark.cluster;

import java.util.OptionalInt;

/**
 * The {@code clock_faults} setting: how many of a node's witnesses may be wrong at once. Its
 * witnesses are the peers whose clocks narrow its own. In a small region, some of them are in other
 * regions.
 *
 * @param text {@code auto} for a tenth of the region's nodes and at least one, a number, or {@code
 *     off} for nodes that rely on their own clocks alone
 */
public record ClockFaults(String text) {
  public static final ClockFaults AUTO = new ClockFaults("auto");
  public static final ClockFaults OFF = new ClockFaults("off");

  public ClockFaults {
    if (!text.matches("auto|off|\\d{1,4}")) {
      throw new IllegalArgumentException(
          "Bad setting: clock_faults must be auto, off or a whole number.");
    }
  }

  /** The number for a region of so many nodes, or nothing if narrowing is off. */
  public OptionalInt inRegionOf(int nodes) {
    if (equals(OFF)) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(equals(AUTO) ? Math.max(1, nodes / 10) : Integer.parseInt(text));
  }
}
