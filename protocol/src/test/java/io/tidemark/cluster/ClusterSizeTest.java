package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSizeTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 6, 7, 9})
  void replicasIsThreeOrFive(int replicas) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> settings(replicas))
        .withMessageContaining("replicas must be 3 or 5");
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "2, 5", "3, 5", "4, 5"})
  void moreThanOneNodeButFewerThanReplicasAreRefused(int nodes, int replicas) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Cluster.standard(nodes, settings(replicas)))
        .withMessageContaining("can't have %d nodes. It needs at least %d", nodes, replicas);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "1, 5, 1", "3, 3, 3", "4, 3, 3", "5, 5, 5", "6, 5, 5"})
  void everyLaneHasReplicasHoldersExceptInAClusterOfOne(int nodes, int replicas, int holders) {
    Layout layout = new Layout(Cluster.standard(nodes, settings(replicas)));
    IntStream.range(0, nodes).forEach(lane -> assertThat(layout.holders(lane)).hasSize(holders));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void aClusterOfOneNodeCannotGrow(int added) {
    MemberChange join =
        new MemberChange.Join(
            IntStream.range(0, added)
                .mapToObj(node -> new MemberChange.Joiner("new-" + node, node, Map.of()))
                .toList());

    assertThat(new Layout(Cluster.standard(1, Settings.DEFAULTS)).objection(join))
        .contains(ClusterSize.ONE_NODE_CANNOT_GROW);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 3", "5, 5"})
  void aClusterCannotShrinkBelowItsReplicas(int nodes, int replicas) {
    Layout layout = new Layout(Cluster.standard(nodes, settings(replicas)));

    assertThat(layout.objection(new MemberChange.Leave(List.of(0))).orElseThrow())
        .contains("would leave " + (nodes - 1) + " nodes");
  }

  @Test
  void aClusterThatCannotOutliveARegionOrHasNoSpareGetsAWarning() {
    assertThat(warnings(3, 0, 1, 2, 2)).isEmpty();
    assertThat(warnings(5, 0, 0, 1, 1, 2, 2)).isEmpty();
    assertThat(warnings(3, 0, 1, 2)).singleElement().asString().contains("no spare");
    assertThat(warnings(3, 0, 0, 0, 1))
        .singleElement()
        .asString()
        .contains("can't outlive a region", "are in virginia.");
    assertThat(warnings(5, 0, 1, 2, 2, 2)).hasSize(2).first().asString().contains("are in london.");
    assertThat(warnings(3, 0)).singleElement().asString().contains("for development");
  }

  private static List<String> warnings(int replicas, int... regionOfNode) {
    List<Member> members =
        IntStream.range(0, regionOfNode.length)
            .mapToObj(node -> new Member("n" + node, regionOfNode[node]))
            .toList();
    return ClusterSize.warnings(new Cluster(members, Regions.STANDARD, settings(replicas)));
  }

  private static Settings settings(int replicas) {
    return Settings.of(Map.of("replicas", String.valueOf(replicas)));
  }
}
