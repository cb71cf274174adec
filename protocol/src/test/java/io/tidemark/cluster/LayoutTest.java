package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 12, 13, 24, 48, 100, 400, 1600})
  void everyPartitionAndLaneHasItsCopiesInDifferentRegions(int nodes) {
    Cluster cluster = Cluster.standard(nodes, Settings.DEFAULTS);
    Layout layout = new Layout(cluster);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      assertThat(Arrays.stream(layout.owners(partition)).map(cluster::region).distinct())
          .hasSize(cluster.replicas());
      for (int owner : layout.owners(partition)) {
        assertThat(layout.ownedBy(owner).contains(partition)).isTrue();
        assertThat(layout.column(layout.columnOf(owner)).contains(partition)).isTrue();
      }
    }
    for (int lane = 0; lane < nodes; lane++) {
      assertThat(layout.holders(lane)[0]).isEqualTo(lane);
      assertThat(Arrays.stream(layout.holders(lane)).map(cluster::region).distinct())
          .hasSize(cluster.replicas());
    }
  }

  @Test
  void aLaneIsCopiedToTheTwoNearestRegions() {
    Cluster cluster = Cluster.standard(12, Settings.DEFAULTS);
    assertThat(
            Arrays.stream(new Layout(cluster).holders(cluster.numberOf("tokyo-1")))
                .mapToObj(cluster::name))
        .containsExactly("tokyo-1", "singapore-1", "us-west-1");
  }

  @Test
  void fourHundredNodesFormASquarishGrid() {
    Layout layout = new Layout(Cluster.standard(400, Settings.DEFAULTS));
    assertThat(layout.rows()).isEqualTo(18);
    assertThat(layout.columns()).isEqualTo(22);
  }
}
