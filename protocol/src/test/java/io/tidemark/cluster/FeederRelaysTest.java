package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeederRelaysTest {
  private final Layout layout = new Layout(Cluster.standard(400, Layouts.SPREAD));
  private final Cluster cluster = layout.cluster();

  @Test
  void inARegionThatHasRelaysEveryStandInAlreadyFeedsTheColumnsOwners() {
    for (int column = 0; column < layout.columns(); column++) {
      int same = column;
      List<Integer> feeding =
          IntStream.range(0, layout.rows())
              .map(row -> layout.relays(0, row, PartitionSet.of(layout.column(same)))[0])
              .boxed()
              .toList();
      List<Integer> regions = feeding.stream().map(cluster::region).toList();
      for (int row = 0; row < layout.rows(); row++) {
        assertThat(
                IntStream.of(layout.relays(0, row, PartitionSet.of(layout.column(column))))
                    .filter(node -> regions.contains(cluster.region(node))))
            .hasSizeGreaterThan(2)
            .allMatch(feeding::contains);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void theFirstStandInSurvivesTheRelaysRegionAndStaysOnceThatIsAway(int lost) {
    Availability available = node -> cluster.region(node) != lost;
    int[] rowsRelayed = new int[cluster.size()];
    for (int row = 0; row < layout.rows(); row++) {
      for (int column = 0; column < layout.columns(); column++) {
        int[] before = layout.relays(0, row, PartitionSet.of(layout.column(column)));
        int relay = layout.relays(0, row, PartitionSet.of(layout.column(column)), available)[0];
        assertThat(relay).isEqualTo(available.isAvailable(before[0]) ? before[0] : before[1]);
        rowsRelayed[relay]++;
      }
    }
    assertThat(IntStream.of(rowsRelayed).max().orElseThrow()).isLessThanOrEqualTo(4);
  }

  @Test
  void withTokyoAwaySingaporesLanesAreRelayedFromTheirRemainingFollower() {
    List<String> regions = cluster.regions().names();
    int row = layout.rowOf(cluster.numberOf("singapore-0"));
    int relay =
        layout
            .relays(
                0,
                row,
                PartitionSet.of(layout.column(0)),
                node -> cluster.region(node) != regions.indexOf("tokyo"))[0];
    assertThat(cluster.name(relay)).startsWith("us-west");
  }

  @ParameterizedTest
  @ValueSource(ints = {48, 400})
  void aRelayThatAloneIsAwayIsReplacedInItsRegion(int nodes) {
    Layout sized = new Layout(Cluster.standard(nodes, Layouts.SPREAD));
    int away = sized.relays(0, 0, PartitionSet.of(sized.column(0)))[0];
    int[] relays = sized.relays(0, 0, PartitionSet.of(sized.column(0)), node -> node != away);
    assertThat(relays).doesNotContain(away);
    assertThat(sized.cluster().region(relays[0])).isEqualTo(sized.cluster().region(away));
  }
}
