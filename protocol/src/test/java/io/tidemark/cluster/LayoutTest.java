package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 12, 48, 50, 100, 400, 4000})
  void everyRegionHasAnOwnerOfEveryKeyNearby(int nodes) {
    Cluster cluster = Cluster.standard(nodes, Settings.DEFAULTS);
    Layout layout = new Layout(cluster);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      for (int reader = 0; reader < 6; reader++) {
        int from = reader;
        assertThat(
                Arrays.stream(layout.owners(partition)).mapToLong(o -> cluster.roundTrip(from, o)))
            .anyMatch(roundTrip -> roundTrip < 80_000);
      }
    }
    assertThat(IntStream.range(0, nodes).filter(node -> layout.ownedBy(node).size() == 0))
        .hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aLargeRegionDoesNotCrowdAnyGroup() {
    int[] sizes = {26, 16, 16, 16, 14, 12};
    List<Member> members = new ArrayList<>();
    for (int region = 0; region < sizes.length; region++) {
      for (int i = 0; i < sizes[region]; i++) {
        members.add(new Member(region + "-" + i, region));
      }
    }
    Cluster cluster = new Cluster(members, Regions.STANDARD, Settings.DEFAULTS);
    Layout layout = new Layout(cluster);
    assertThat(layout.partitions()).isGreaterThanOrEqualTo(31);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      assertThat(Arrays.stream(layout.owners(partition)).map(cluster::region).distinct())
          .hasSize(3);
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
