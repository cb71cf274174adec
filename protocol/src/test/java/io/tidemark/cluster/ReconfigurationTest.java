package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconfigurationTest {
  private static final String SYDNEY =
      "region.sydney=virginia:200,us-west:140,london:270,frankfurt:280,singapore:92,tokyo:105";

  private final Layout old = Layouts.standard(12, "replicas=3");

  @Test
  void anOldClusterGetsThePlacementOfANewOne() {
    Layout layout = configure(old, "survive=auto owner_regions=auto");

    assertThat(layout.placement()).isEqualTo(Layouts.standard(12, "").placement());
    assertThat(layout.ownerRegions()).containsExactly("us-west", "london", "singapore");
    assertThat(layout.holders(0)).hasSize(5);
    assertThat(layout.founding()).isEqualTo(old.founding());
  }

  @Test
  void itSurvivesTheLesserOfBothPlacementsUntilTheMoveHasEnded() {
    Layout moving = configure(old, "survive=two-nodes owner_regions=auto");
    Layout moved = settle(moving);

    assertThat(level(moving)).isEqualTo(Survive.ONE);
    assertThat(level(moved)).isEqualTo(Survive.TWO_NODES);
    assertThat(level(configure(moved, "survive=one"))).isEqualTo(Survive.ONE);
    assertThat(moving.formerOwners(0)).isNotEmpty().doesNotContain(moving.owners(0)[0]);
    assertThat(moved.formerOwners(0)).isEmpty();
  }

  @Test
  void theEndOfOneMoveDoesNotEndALaterOne() {
    Layout first = configure(old, "survive=two-nodes");
    Layout second = configure(first, "survive=two-regions");

    assertThat(second.objection(new MemberChange.Settle(first.version()))).isPresent();
    assertThat(level(second)).isEqualTo(Survive.ONE);
  }

  @Test
  void onlyWhatIsNamedIsDecidedAgain() {
    Layout grown = Layouts.grow(Layouts.standard(6, ""), 6);

    assertThat(configure(grown, "survive=auto").placement())
        .isEqualTo(new Placement(Survive.TWO_NODES, List.of()));
    assertThat(configure(grown, "owner_regions=auto").holdersPerLane()).isEqualTo(3);
    assertThat(configure(grown, SYDNEY).movingFrom()).isEmpty();
  }

  @Test
  void ownersThatLeaveTheHubsSpreadOverAllNodes() {
    Layout layout = configure(Layouts.standard(12, ""), "owner_regions=all");

    assertThat(IntStream.of(layout.members()).map(node -> layout.partitionsOf(node).length))
        .doesNotContain(0);
  }

  @Test
  void aRegionIsAddedAndItsRoundTripsChangeBothWays() {
    Layout layout = configure(configure(old, SYDNEY), "region.tokyo=sydney:110ms,tokyo:1");
    Regions regions = layout.cluster().regions();

    assertThat(regions.names()).endsWith("tokyo", "sydney");
    assertThat(regions.roundTripMs().get(6)).containsExactly(200, 140, 270, 280, 92, 110, 2);
    assertThat(regions.roundTripMs().get(5)).containsExactly(165, 103, 237, 250, 74, 1, 110);
  }

  @Test
  void roundTripsToRegionsWithoutNodesMayBeLeftOut() {
    Layout three = Layouts.standard(3, "");

    Layout layout = configure(three, "region.ohio=virginia:12,us-west:50,london:90");

    assertThat(layout.cluster().regions().roundTripMs().get(6))
        .containsExactly(12, 50, 90, 109, 215, 153, 2);
  }

  @Test
  void whatAFolderRecordsOfItsClusterNeverChanges() {
    Layout joined = Layouts.add(configure(old, SYDNEY), 6);
    Layout later = configure(joined, "survive=two-nodes region.sydney=tokyo:9 zone.new-12=b");

    assertThat(later.foundingUpTo(0)).isEqualTo(old.founding());
    assertThat(later.foundingUpTo(12)).isEqualTo(joined.foundingUpTo(12));
    assertThat(Layout.read(new WireReader(later.writeTo(new WireWriter()).toBytes())).cluster())
        .isEqualTo(later.cluster());
  }

  @ParameterizedTest
  @CsvSource({"replicas=3", "survive=two-nodes owner_regions=all", "owner_regions=auto"})
  void copiesInOneRegionMoveToDifferentZones(String settings) {
    Layout plain = Layouts.of(Layouts.settings(settings), 0, 6, 6);
    Map<String, String> zones = new HashMap<>();
    for (int node : plain.members()) {
      zones.put("zone." + plain.cluster().name(node), "z" + node % 6 / 2);
    }

    Layout layout = Layouts.after(plain, new MemberChange.Configure(zones));

    for (int lane : layout.members()) {
      assertThat(placesOf(layout, layout.holders(lane))).doesNotHaveDuplicates();
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      assertThat(placesOf(layout, layout.owners(partition))).doesNotHaveDuplicates();
    }
  }

  @Test
  void everyLaneAndPartitionHasItsCopiesAfterAnyChanges() {
    List<String> choices =
        List.of(
            "survive=one",
            "survive=two-nodes",
            "survive=two-regions",
            "owner_regions=all",
            "owner_regions=auto",
            "owner_regions=tokyo,london",
            "region.tokyo=london:5");
    for (int seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Layout layout = Layouts.standard(3 + seed, "replicas=3");
      for (int step = 0; step < 12; step++) {
        MemberChange change = change(choices.get(random.nextInt(choices.size())));
        layout =
            layout.objection(change).isEmpty() && random.nextBoolean()
                ? Layouts.after(layout, change)
                : Layouts.changeAtRandom(layout, random);
        int[] active = layout.nodes(MemberState.ACTIVE);
        for (int lane : layout.members()) {
          assertThat(layout.holders(lane)).hasSize(layout.holdersPerLane()).doesNotHaveDuplicates();
          assertThat(active).contains(layout.holders(lane));
        }
        for (int partition = 0; partition < layout.partitions(); partition++) {
          assertThat(layout.owners(partition)).hasSize(3).doesNotHaveDuplicates();
          assertThat(active).contains(layout.owners(partition));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12 | survive=three                 | must be auto, one, two-nodes or two-regions
          12 | survive=one                   | has these values already
          4  | survive=two-nodes             | needs at least 5
          4  | owner_regions=tokyo           | but the nodes are in
          12 | owner_regions=tokyo           | have 2 nodes, and each key needs 3
          12 | owner_regions=                | must be auto, all, or different regions
          12 | window=2s                     | window is fixed
          12 | grace=1s                      | edit it in the cluster file
          12 | keep=soon                     | Bad setting keep
          12 | colour=red                    | There is no setting 'colour'
          12 | region.all=tokyo:1            | A region's name must be
          12 | region.oslo=london:25         | Add virginia:MS,us-west:MS,frankfurt:MS
          12 | region.tokyo=oslo:25          | There is no region 'oslo'
          12 | region.tokyo=london:-1        | whole milliseconds
          12 | region.tokyo=london:99999     | at most 2000 ms
          12 | region.tokyo=london:1,london:2 | both 1 and 2 ms
          12 | zone.nobody=a                 | There is no node 'nobody'
          12 | zone.tokyo-0=a/b              | The zone of tokyo-0 must be
          1  | survive=two-nodes             | A cluster of one node
          """)
  void whatCannotBeDoneIsRefusedWithItsReason(int nodes, String values, String reason) {
    assertThat(Layouts.standard(nodes, "replicas=3").objection(change(values)))
        .hasValueSatisfying(why -> assertThat(why).contains(reason));
  }

  @Test
  void aValueOfAnyLengthIsNotSaved() {
    assertThat(old.objection(change("region.tokyo=" + "london:1,".repeat(1_000) + "london:1")))
        .hasValueSatisfying(why -> assertThat(why).contains("at most 8192 characters"));
  }

  @Test
  void keepMovesNothingAndItsVerdictDoesNotDependOnTheClusterFile() {
    for (Layout founded : List.of(old, Layouts.standard(1, ""), Layouts.standard(3, "keep=1d"))) {
      Layout layout = configure(founded, "keep=1d");

      assertThat(layout.settings()).isEqualTo(founded.settings().with(Map.of("keep", "1d")));
      assertThat(layout.tables().hasSameCopiesAs(founded.tables())).isTrue();
      assertThat(layout.objection(change("keep=24h"))).contains(Layout.CONFIGURED_ALREADY);
      assertThat(configure(layout, "keep=0").settings().keepMicros()).isZero();
    }
  }

  @Test
  void aNodeKeepsItsOwnSettings() {
    String own = "keep=30d memory_mb=77 pace=2 cold=file:/cold keep_local=2h replicas=3";

    Settings settings = configure(Layouts.standard(12, own), "survive=two-nodes").settings();

    assertThat(settings).isEqualTo(Layouts.settings(own + " survive=two-nodes owner_regions=all"));
  }

  @Test
  void nodesThatAreLeavingDoNotCount() {
    Layout leaving = Layouts.after(Layouts.standard(6, ""), new MemberChange.Leave(List.of(4, 5)));

    assertThat(leaving.objection(change("survive=two-nodes"))).isPresent();
  }

  private static List<String> placesOf(Layout layout, int[] nodes) {
    return IntStream.of(nodes)
        .mapToObj(layout.cluster().members()::get)
        .map(member -> member.region() + member.zone())
        .toList();
  }

  private static Survive level(Layout layout) {
    return Survival.of(layout, node -> true).level().orElseThrow();
  }

  private static Layout settle(Layout layout) {
    return Layouts.after(layout, new MemberChange.Settle(layout.version()));
  }

  private static Layout configure(Layout layout, String values) {
    return Layouts.after(layout, change(values));
  }

  private static MemberChange change(String text) {
    Map<String, String> values = new HashMap<>();
    for (String value : text.split(" ", -1)) {
      values.put(value.replaceFirst("=.*", ""), value.replaceFirst(".*=", ""));
    }
    return new MemberChange.Configure(values);
  }
}
