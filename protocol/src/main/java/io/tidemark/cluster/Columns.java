package io.tidemark.cluster;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The columns of the grid: ranges of partitions. Each lane sends a message to each column at each
 * step, so there are only as many as it takes to share the relays' work among the present members.
 */
final class Columns {
  /** New columns cost the owners that straddle them, so a cluster must change this much first. */
  private static final int RESIZE_FACTOR = 3;

  /** The first partition of each column, and then the number of partitions. */
  private final int[] starts;

  /** So many columns, each of whole groups of owners. */
  Columns(int partitions, int groups, int count) {
    starts = new int[count + 1];
    Arrays.setAll(
        starts,
        column -> (int) ((long) Nodes.ceilDiv(column * groups, count) * partitions / groups));
  }

  /** For the present members. With hubs, a hub has about one node for each of its relays. */
  static Columns of(LayoutTables tables, int[][] nodesByRegion) {
    int partitions = tables.owners().length;
    int active = Placement.count(nodesByRegion);
    int rows = 0;
    for (int[] row : tables.rows()) {
      rows += IntStream.of(row).anyMatch(tables::isActive) ? 1 : 0;
    }
    if (tables.placement().hasHubs()) {
      int nodes = HubOwners.groups(tables.cluster(), tables.placement(), nodesByRegion);
      int groups = Math.min(partitions, nodes);
      return new Columns(partitions, groups, Math.max(1, Math.min(groups, nodes / rows)));
    }
    int groups = Math.min(partitions, active / tables.cluster().replicas());
    int wanted = Math.max(1, Math.min(groups, active / rows));
    int founded = tables.foundingColumns().count();
    if (wanted >= RESIZE_FACTOR * founded) {
      return new Columns(partitions, partitions, founded * Integer.highestOneBit(wanted / founded));
    }
    return RESIZE_FACTOR * wanted <= founded
        ? new Columns(partitions, partitions, wanted)
        : tables.foundingColumns();
  }

  int count() {
    return starts.length - 1;
  }

  PartitionRange get(int column) {
    return new PartitionRange(starts[column], starts[column + 1]);
  }

  int columnOf(int partition) {
    int found = Arrays.binarySearch(starts, partition);
    return found >= 0 ? found : -found - 2;
  }
}
