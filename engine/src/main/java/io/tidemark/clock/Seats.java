package io.tidemark.clock;

import io.tidemark.cluster.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who has a say about the time. Each region has one seat, because a whole region can be wrong
 * together. With fewer than three regions, nodes are dealt to seats instead.
 */
public final class Seats {
  private static final int MOST_DEALT_SEATS = 5;
  private final List<int[]> nodes;

  public Seats(Layout layout) {
    List<int[]> regions =
        IntStream.range(0, layout.cluster().regions().names().size())
            .mapToObj(layout::nodesIn)
            .filter(region -> region.length > 0)
            .toList();
    int size = layout.cluster().size();
    int dealt = Math.min(size, MOST_DEALT_SEATS);
    nodes =
        regions.size() >= 3
            ? regions
            : IntStream.range(0, dealt)
                .mapToObj(
                    seat ->
                        IntStream.iterate(seat, node -> node < size, node -> node + dealt)
                            .toArray())
                .toList();
  }

  public int count() {
    return nodes.size();
  }

  public int[] nodes(int seat) {
    return nodes.get(seat);
  }

  int of(int node) {
    int seat = 0;
    while (Arrays.binarySearch(nodes.get(seat), node) < 0) {
      seat++;
    }
    return seat;
  }
}
