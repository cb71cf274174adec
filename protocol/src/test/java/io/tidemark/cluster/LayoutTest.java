package io.tidemark.cluster;

import static io.tidemark.cluster.Layouts.after;
import static io.tidemark.cluster.Layouts.grow;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.HedgedReads;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With three holders, and owners in all regions. {@link PlacementTest} has the others. */
class LayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 5, 6, 7, 8, 12, 13, 24, 48, 100, 400, 1600})
  void everyPartitionAndLaneHasItsCopiesInDifferentRegions(int nodes) {
    Cluster cluster = Cluster.standard(nodes, Layouts.SPREAD);
    Layout layout = new Layout(cluster);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      assertThat(Arrays.stream(layout.owners(partition)).map(cluster::region).distinct())
          .hasSize(cluster.replicas());
      for (int owner : layout.owners(partition)) {
        assertThat(layout.partitionsOf(owner)).contains(partition);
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
    Cluster cluster = Cluster.standard(nodes, Layouts.SPREAD);
    Layout layout = new Layout(cluster);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      for (int reader = 0; reader < 6; reader++) {
        int from = reader;
        assertThat(
                Arrays.stream(layout.owners(partition))
                    .mapToLong(o -> cluster.roundTripMicros(from, o)))
            .anyMatch(roundTrip -> roundTrip < 80_000);
      }
    }
    assertThat(IntStream.range(0, nodes).filter(node -> layout.partitionsOf(node).length == 0))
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
    Cluster cluster = new Cluster(members, Regions.STANDARD, Layouts.SPREAD);
    Layout layout = new Layout(cluster);
    assertThat(layout.partitions()).isGreaterThanOrEqualTo(31);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      assertThat(Arrays.stream(layout.owners(partition)).map(cluster::region).distinct())
          .hasSize(3);
    }
  }

  @Test
  void aLaneIsCopiedToTheTwoNearestRegions() {
    Cluster cluster = Cluster.standard(12, Layouts.SPREAD);
    assertThat(
            Arrays.stream(new Layout(cluster).holders(cluster.numberOf("tokyo-1")))
                .mapToObj(cluster::name))
        .containsExactly("tokyo-1", "us-west-1", "singapore-1");
  }

  /** With an owner in every region, it would be 162 ms. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12, 48, 400})
  void distanceDelaysNoRegionsFinalsByMoreThan173Millis(int nodes) {
    Cluster cluster = Cluster.standard(nodes, Layouts.SPREAD);
    Layout layout = new Layout(cluster);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      for (int reader = 0; reader < 6; reader++) {
        int owner =
            HedgedReads.at(reader, () -> layout, (node, query, wait, reply) -> () -> {}, null)
                .soonestOwner(partition);
        assertThat(layout.fedAfterMicros(owner) + cluster.roundTripMicros(reader, owner) / 2)
            .isLessThanOrEqualTo(173_000);
      }
    }
  }

  @Test
  void aNewLaneIsFedToTheRelaysFromTheSameRegionAsItsNeighbours() {
    Layout layout = grow(new Layout(Cluster.standard(12, Layouts.SPREAD)), 6);
    Cluster cluster = layout.cluster();
    for (int lane = 0; lane < 18; lane++) {
      assertThat(cluster.region(layout.feeders(lane)[0]))
          .isEqualTo(List.of(1, 0, 3, 2, 5, 1).get(cluster.region(lane)));
    }
  }

  @Test
  void fourHundredNodesFormASquarishGrid() {
    Layout layout = new Layout(Cluster.standard(400, Layouts.SPREAD));
    assertThat(layout.rows()).isEqualTo(18);
    assertThat(layout.columns()).isEqualTo(22);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 7, 12, 24, 48, 400})
  void oneMoreNodeMovesAtMostTwiceItsShareOfTheCopies(int nodes) {
    Layout before = new Layout(Cluster.standard(nodes, Layouts.SPREAD));
    Layout after = grow(before, 1);
    long moved =
        IntStream.range(0, before.partitions())
            .flatMap(
                p ->
                    IntStream.of(after.owners(p))
                        .filter(o -> IntStream.of(before.owners(p)).noneMatch(b -> b == o)))
            .count();
    assertThat(moved).isLessThanOrEqualTo(2L * 3 * before.partitions() / nodes);
    assertThat(moved).isEqualTo(after.partitionsOf(nodes).length);
    if (before.partitions() * 3 >= 2 * nodes) {
      assertThat(moved).isPositive();
    }
    requireSound(after);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 13, 48})
  void copiesStayInDifferentRegionsThroughAnyChanges(int nodes) {
    SplittableRandom random = new SplittableRandom(nodes);
    Layout layout = new Layout(Cluster.standard(nodes, Layouts.SPREAD));
    for (int step = 0; step < 40; step++) {
      int[] active = layout.nodes(MemberState.ACTIVE);
      int node = active[random.nextInt(active.length)];
      MemberChange leave = new MemberChange.Leave(List.of(node));
      if (random.nextBoolean() || layout.objection(leave).isPresent()) {
        layout = grow(layout, 1 + random.nextInt(2));
      } else {
        layout =
            after(
                after(layout, leave),
                new MemberChange.Retire(List.of(new MemberChange.ClosedLane(node, 50))));
        assertThat(layout.row(layout.rowOf(node), 50)).contains(node);
        assertThat(layout.row(layout.rowOf(node), 51)).doesNotContain(node);
      }
      requireSound(layout);
    }
    Layout copy = Layout.read(new WireReader(layout.writeTo(new WireWriter()).toBytes()));
    for (int partition = 0; partition < layout.partitions(); partition++) {
      assertThat(copy.owners(partition)).isEqualTo(layout.owners(partition));
    }
  }

  @Test
  void ofTwoRemovalsThatTogetherLeaveTooFewTheSecondIsRejected() {
    Layout layout = new Layout(Cluster.standard(4, Layouts.SPREAD));
    assertThat(layout.objection(new MemberChange.Leave(List.of(1)))).isEmpty();
    assertThat(
            after(layout, new MemberChange.Leave(List.of(0)))
                .objection(new MemberChange.Leave(List.of(1))))
        .hasValueSatisfying(why -> assertThat(why).contains("would leave 2 nodes"));
  }

  @Test
  void standInsKeepThreeRegionsAndShareTheWorkOfALostOne() {
    Layout layout = new Layout(Cluster.standard(48, Layouts.SPREAD));
    Cluster cluster = layout.cluster();
    Availability available = node -> cluster.region(node) != 0 && node != 2;
    int[] owned = new int[48];
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int[] owners = layout.owners(partition, available);
      assertThat(
              IntStream.of(owners).filter(available::isAvailable).map(cluster::region).distinct())
          .hasSize(3);
      IntStream.of(owners).forEach(node -> owned[node]++);
    }
    assertThat(IntStream.of(owned).max().orElseThrow()).isLessThanOrEqualTo(3);
    for (int lane = 0; lane < 48; lane++) {
      assertThat(
              IntStream.of(layout.holders(lane, available))
                  .filter(available::isAvailable)
                  .map(cluster::region)
                  .distinct())
          .hasSize(3);
    }
    assertThat(cluster.name(layout.holders(2, available)[0])).isEqualTo("london-1");
  }

  private static void requireSound(Layout layout) {
    int[] active = layout.nodes(MemberState.ACTIVE);
    long regions =
        Math.min(3, IntStream.of(active).map(layout.cluster()::region).distinct().count());
    Stream.concat(
            IntStream.range(0, layout.partitions()).mapToObj(layout::owners),
            IntStream.range(0, layout.cluster().size()).mapToObj(layout::holders))
        .forEach(
            copies -> {
              assertThat(copies).doesNotHaveDuplicates().hasSize(3);
              assertThat(active).contains(copies);
              assertThat(IntStream.of(copies).map(layout.cluster()::region).distinct().count())
                  .isEqualTo(regions);
            });
    assertThat(
            IntStream.range(0, layout.rows())
                .flatMap(row -> IntStream.of(layout.row(row)))
                .toArray())
        .containsExactlyInAnyOrder(active);
  }
}
