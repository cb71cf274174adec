package io.tidemark.cluster;

import static io.tidemark.cluster.Layouts.standard;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
  @Test
  void fourHundredNodesWithHubsHaveANarrowGridAndOneRelayToANode() {
    Layout layout = standard(400, "");
    assertThat(layout.rows()).isEqualTo(18);
    assertThat(layout.columns()).isEqualTo(3);
    assertThat(busiestRelay(layout, node -> true)).isLessThan(0.02);
  }

  @Test
  void theLanesOfAHubsNodeGoToDifferentNodesAndItsRelayToOneThatHasNone() {
    Layout layout = standard(400, "");
    int owner = layout.owners(0)[0];
    int absent = layout.relays(owner, 0, PartitionSet.of(IntStream.of(0)))[0];
    Availability others = node -> node != absent;

    assertThat(busiestRelay(layout, others)).isEqualTo(busiestRelay(layout, node -> true));
    assertThat(
            IntStream.of(layout.lanesHeldBy(absent))
                .flatMap(
                    lane ->
                        IntStream.of(layout.holders(lane, others))
                            .filter(node -> !Nodes.contains(layout.holders(lane), node))))
        .hasSizeGreaterThan(5)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "6, '', 0.03",
    "6, partitions=134, 0.012",
    "12, '', 0.03",
    "12, partitions=67, 0.025"
  })
  void aClusterThatHasGrownSharesTheRelaying(int founders, String settings, double most) {
    Layout layout = standard(founders, settings);
    while (layout.cluster().size() < 400) {
      layout = Layouts.grow(layout, 6);
    }
    assertThat(busiestRelay(layout, node -> true)).isLessThan(most);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "owner_regions=us-west,london,frankfurt,singapore,tokyo"})
  void anOwnersRelayIsInItsRegionAndMergesOnlyWhatThatRegionComputes(String settings) {
    Layout layout = standard(96, settings);
    Cluster cluster = layout.cluster();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      PartitionSet wanted = PartitionSet.of(IntStream.of(partition));
      for (int owner : layout.owners(partition)) {
        int relay = layout.relays(owner, 0, wanted)[0];
        assertThat(cluster.region(relay)).isEqualTo(cluster.region(owner));
        assertThat(layout.relayed(relay, owner, wanted).stream())
            .contains(partition)
            .allMatch(
                other ->
                    IntStream.of(layout.owners(other))
                        .anyMatch(node -> cluster.region(node) == cluster.region(owner)));
      }
    }
  }

  @Test
  void aRelayReadsEveryLaneFromAHolderInItsOwnHub() {
    Layout layout = standard(48, "");
    for (int relay : layout.owners(0)) {
      for (int lane = 0; lane < 48; lane++) {
        int feeder = layout.feedersOf(relay, lane, layout.holders(lane))[0];
        assertThat(feeder).isNotEqualTo(lane);
        assertThat(layout.cluster().region(feeder)).isEqualTo(layout.cluster().region(relay));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void theRegionThatStandsInForAHubSharesItsWorkEvenly(int hub) {
    Layout layout = standard(400, "");
    Availability available = node -> layout.cluster().region(node) != hub;
    assertThat(busiestRelay(layout, available)).isLessThan(0.02);
    int[] held = new int[400];
    for (int lane = 0; lane < 400; lane++) {
      IntStream.of(layout.holders(lane, available)).forEach(node -> held[node]++);
    }
    assertThat(IntStream.of(held).max().orElseThrow()).isLessThanOrEqualTo(11);
  }

  @Test
  void aReaderWhosePartitionsSpanColumnsIsStillServed() {
    Layout layout = standard(400, "");
    PartitionSet wanted = PartitionSet.of(IntStream.of(0, layout.partitions() - 1));
    assertThat(layout.relayed(layout.relays(0, 0, wanted)[0], 0, wanted).stream())
        .contains(0, layout.partitions() - 1);
  }

  /** The share of all events that pass through the busiest relay. */
  private static double busiestRelay(Layout layout, Availability available) {
    double[] shares = new double[layout.cluster().size()];
    Set<List<Object>> relays = new HashSet<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      PartitionSet wanted = PartitionSet.of(IntStream.of(partition));
      for (int owner : layout.owners(partition, available)) {
        for (int row = 0; row < layout.rows(); row++) {
          int relay = layout.relays(owner, row, wanted, available)[0];
          PartitionSet merged = layout.relayed(relay, owner, wanted);
          if (relays.add(List.of(relay, row, merged))) {
            shares[relay] +=
                (double) layout.row(row).length
                    / shares.length
                    * merged.size()
                    / layout.partitions();
          }
        }
      }
    }
    return Arrays.stream(shares).max().orElseThrow();
  }
}
