package io.tidemark.gateway;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Regions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes that one gateway may use, best first: by their region's distance, and within a region
 * by rendezvous hash. So gateways spread over the nodes with no coordinator, and those of a node
 * that fails spread over the rest.
 *
 * @param usual how many of the first are kept connected. The rest, one in each further region, are
 *     for when none of those works
 */
record NodePreference(List<Integer> nodes, int usual) {
  /** Every node of a small region gets every gateway as a witness. */
  private static final int MOST_IN_FIRST_REGION = 6;

  /** One to use, and one to move to at once. */
  private static final int FEWEST_CONNECTED = 2;

  static NodePreference of(Layout layout, String gateway, String regionName) {
    Regions regions = layout.cluster().regions();
    int region = regions.names().indexOf(regionName);
    if (region < 0) {
      // The cluster knows no distances to it.
      region = Math.floorMod(KeyHash.hash(regionName), regions.names().size());
    }
    List<Integer> nodes = new ArrayList<>();
    int inFirstRegion = 0;
    for (int next : regions.byDistanceFrom(region)) {
      IntStream.of(layout.nodesIn(next))
          .boxed()
          .sorted(
              Comparator.comparingLong(
                  node -> KeyHash.hash(gateway + " " + layout.cluster().name(node))))
          .limit(nodes.isEmpty() ? MOST_IN_FIRST_REGION : 1)
          .forEach(nodes::add);
      inFirstRegion = inFirstRegion == 0 ? nodes.size() : inFirstRegion;
    }
    return new NodePreference(
        List.copyOf(nodes), Math.min(nodes.size(), Math.max(inFirstRegion, FEWEST_CONNECTED)));
  }
}
