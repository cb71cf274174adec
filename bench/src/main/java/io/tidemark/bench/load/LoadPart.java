package io.tidemark.bench.load;

import io.tidemark.bench.workload.Workload;

/**
 * One of the {@code count} pieces of a run's load. It sits in one region, and sends the events that
 * go first to its share of that region's nodes. A run on one machine has six, one in each region.
 */
public record LoadPart(int index, int count) {
  /**
   * In a region with so many parts the subscriber sends nothing, so results wait behind no load.
   */
  private static final int PARTS_FOR_A_LONE_SUBSCRIBER = 3;

  public LoadPart {
    if (count < Workload.REGIONS || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "There is no part %d/%d. Write I/N, with I from 0 to N-1, and N at least 6: one for each region."
              .formatted(index, count));
    }
  }

  public int region() {
    return index % Workload.REGIONS;
  }

  public boolean sendsTo(int node) {
    int partsInRegion = (count - region() + Workload.REGIONS - 1) / Workload.REGIONS;
    int first = partsInRegion >= PARTS_FOR_A_LONE_SUBSCRIBER ? 1 : 0;
    return node % Workload.REGIONS == region()
        && first + node / Workload.REGIONS % (partsInRegion - first) == index / Workload.REGIONS;
  }

  /** The first part of each region is its subscriber. */
  boolean subscribes() {
    return index < Workload.REGIONS;
  }
}
