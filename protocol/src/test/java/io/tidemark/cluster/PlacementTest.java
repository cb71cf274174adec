package io.tidemark.cluster;

import static io.tidemark.cluster.Layouts.settings;
import static io.tidemark.cluster.Layouts.standard;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  /** The hashes are those that 926ea8bf gives. */
  @ParameterizedTest
  @CsvSource({
    "5, 3, -751286457",
    "6, 3, 1054926105",
    "13, 3, 1469305637",
    "48, 3, 1591897",
    "400, 3, 1980489218",
    "5, 5, -1835045647",
    "6, 5, -278992740",
    "13, 5, -921481669",
    "48, 5, -1005344017",
    "400, 5, 2129952414"
  })
  void aClusterFromBeforeSurviveKeepsItsHoldersAndOwners(int nodes, int replicas, int expected) {
    SplittableRandom random = new SplittableRandom(nodes);
    Layout layout = standard(nodes, "replicas=" + replicas);
    int hash = 0;
    for (int step = 0; step < 30; step++) {
      hash = 31 * hash + Arrays.deepHashCode(copies(layout).toArray());
      layout = Layouts.changeAtRandom(layout, random);
    }
    assertThat(hash).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          6   | ''                                  | 3 | 3 | ONE         | 6
          9   | ''                                  | 3 | 3 | ONE         | 6
          10  | ''                                  | 5 | 3 | TWO_NODES   | 4
          12  | ''                                  | 5 | 3 | TWO_NODES   | 3
          400 | ''                                  | 5 | 3 | TWO_NODES   | 3
          12  | replicas=3                          | 3 | 3 | ONE         | 6
          30  | replicas=5                          | 5 | 5 | TWO_REGIONS | 6
          12  | survive=one                         | 3 | 3 | ONE         | 3
          12  | survive=two-regions                 | 5 | 3 | TWO_REGIONS | 3
          12  | owner_regions=all                   | 5 | 3 | TWO_NODES   | 6
          6   | survive=two-nodes                   | 5 | 3 | TWO_REGIONS | 6
          6   | owner_regions=tokyo,london,virginia | 3 | 3 | ONE         | 3
          24  | owner_regions=tokyo,london          | 5 | 3 | TWO_NODES   | 2
          24  | survive=two-nodes replicas=5        | 5 | 5 | TWO_NODES   | 5
          """)
  void theSettingsAndTheSizeDecide(
      int nodes, String settings, int holders, int owners, Survive survives, int ownerRegions) {
    Layout layout = standard(nodes, settings);
    assertThat(layout.holders(0)).hasSize(holders).hasSize(layout.holdersPerLane());
    assertThat(layout.owners(0)).hasSize(owners);
    assertThat(Survival.of(layout, node -> true).level()).contains(survives);
    assertThat(layout.ownerRegions()).hasSize(ownerRegions);
    assertThat(Settings.of(layout.settings().toMap())).isEqualTo(layout.settings());
  }

  @Test
  void aLaneIsHeldTwiceAtHomeAndInTheNearestRegionAndInEveryHub() {
    Layout layout = standard(12, "");
    Cluster cluster = layout.cluster();
    assertThat(layout.ownerRegions()).containsExactly("us-west", "london", "singapore");
    assertThat(
            IntStream.range(0, 6)
                .mapToObj(
                    lane -> IntStream.of(layout.holders(lane)).map(cluster::region).toArray()))
        .containsExactly(
            new int[] {0, 0, 1, 2, 4},
            new int[] {1, 1, 0, 2, 4},
            new int[] {2, 2, 3, 1, 4},
            new int[] {3, 3, 2, 1, 4},
            new int[] {4, 4, 5, 1, 2},
            new int[] {5, 5, 4, 1, 2});
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12 | survive=two                   | survive must be auto, one, two-nodes or two-regions
          12 | survive=one replicas=5        | can't go with replicas=5
          4  | survive=two-nodes             | at least 5, since survive is two-nodes
          12 | owner_regions=paris           | owner_regions names paris
          12 | owner_regions=tokyo,tokyo     | different regions
          12 | owner_regions=                | different regions
          12 | owner_regions=tokyo           | have 2 nodes, and each key needs 3 owners
          """)
  void settingsThatCanNotBeMetAreRefused(int nodes, String settings, String reason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> standard(nodes, settings))
        .withMessageContaining(reason);
  }

  @Test
  void twoRegionsNeedsFiveRegionsAndKeepsThem() {
    Settings settings = settings("survive=two-regions");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Layouts.of(settings, 0, 3, 3, 3, 3))
        .withMessageContaining("needs nodes in five regions");
    assertThat(Layouts.of(settings, 0, 1, 3, 3, 3, 3).objection(new MemberChange.Leave(List.of(0))))
        .hasValueSatisfying(why -> assertThat(why).contains("copies must be in 5"));
  }

  @Test
  void aRemovalThatWouldCrowdMostHoldersIntoOneRegionIsRefusedUntilThreeWillDo() {
    Layout layout = Layouts.of(Settings.DEFAULTS, 0, 4, 4, 4);
    var leave = new MemberChange.Leave(List.of(5, 6, 7, 9, 10, 11));
    assertThat(layout.objection(new MemberChange.Leave(List.of(6, 7, 9, 10, 11)))).isEmpty();
    assertThat(layout.objection(leave))
        .hasValueSatisfying(why -> assertThat(why).contains("but not of a region", "configure"));

    layout = Layouts.after(layout, new MemberChange.Configure(Map.of("survive", "one")));
    assertThat(Survival.onceMoved(Layouts.after(layout, leave), node -> true).level())
        .contains(Survive.ONE);
  }

  @Test
  void aNamedRegionMayBeGivenUpOnlyWhileEnoughOthersComputeKeys() {
    var london = new MemberChange.Leave(List.of(2, 8));
    String named = "owner_regions=us-west,london,tokyo survive=";
    assertThat(standard(12, named + "two-nodes").objection(london)).isEmpty();
    assertThat(standard(12, named + "two-regions").objection(london)).isPresent();
    assertThat(
            standard(18, "owner_regions=london,tokyo")
                .objection(new MemberChange.Leave(List.of(2, 8, 14))))
        .isPresent();
  }

  @Test
  void ownersInAllRegionsSurviveWhatTheHoldersDoHoweverUnevenThoseAre() {
    Settings twoRegions = settings("survive=two-regions owner_regions=all");
    Layout old = Layouts.of(settings("replicas=3"), 0, 12, 2, 7, 2, 3);
    assertThat(
            List.of(
                Layouts.of(twoRegions, 0, 12, 2, 7, 2, 3),
                Layouts.of(settings("survive=two-regions"), 0, 4, 1, 1, 2, 1),
                Layouts.after(old, new MemberChange.Configure(Map.of("survive", "two-regions")))))
        .allMatch(layout -> Survival.onceMoved(layout, node -> true).meets(Survive.TWO_REGIONS));
    assertThat(Survival.of(Layouts.of(Settings.DEFAULTS, 0, 10, 1, 1), node -> true).level())
        .contains(Survive.ONE);
  }

  @ParameterizedTest
  @CsvSource({
    "'400', 2, 0, 5",
    "'200 200', 2, 0, 6",
    "'134 133 133', 2, 1, 8",
    "'104 64 64 64 56 48', 2, 1, 11",
    "'100 1 100 2 100 3', 2, 1, 11",
    "'10 1 1', 1, 1, 12"
  })
  void anyRegionsShareTheLanesByTheirSizes(String sizes, int nodes, int regions, int mostLanes) {
    int[] counts = Stream.of(sizes.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
    Layout layout = Layouts.of(Settings.DEFAULTS, 0, counts);
    assertThat(IntStream.of(layout.members()).map(node -> layout.lanesHeldBy(node).length))
        .allMatch(lanes -> lanes <= mostLanes);
    assertThat(IntStream.of(layout.members()).mapToObj(layout::holders))
        .allSatisfy(
            holders ->
                assertThat(Survival.of(layout.cluster(), holders, holders.length / 2 + 1))
                    .matches(lane -> lane.nodes() == nodes && lane.regions() >= regions));
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 30})
  void smallRegionsFormHubsWithTheirNeighbours(int regions) {
    int[] sizes = IntStream.range(0, regions).map(region -> 390 / regions).toArray();
    Layout layout = Layouts.of(Settings.DEFAULTS, 0, sizes);
    assertThat(layout.placement().hubs()).hasSize(3).allMatch(hub -> hub.size() > 1);
    assertThat(Survival.of(layout, node -> true).level()).contains(Survive.TWO_NODES);
    assertThat(IntStream.of(layout.members()))
        .allMatch(node -> layout.lanesHeldBy(node).length <= 11)
        .allMatch(node -> layout.partitionsOf(node).length <= 1)
        .filteredOn(node -> layout.partitionsOf(node).length == 1)
        .hasSizeGreaterThanOrEqualTo(130);
  }

  @Test
  void moreNamedRegionsThanOwnersShareHubsWithTheirNeighbours() {
    Layout layout =
        standard(48, "owner_regions=us-west,london,frankfurt,singapore,tokyo partitions=16");
    assertThat(layout.placement().hubs()).containsExactly(List.of(1), List.of(2, 3), List.of(4, 5));
    assertThat(layout.ownerRegions()).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "survive=one", "replicas=3", "replicas=5", "owner_regions=all"})
  void copiesInOneRegionAreInDifferentZonesAndSoAreStandIns(String settings) {
    for (int[] sizes : new int[][] {{30}, {15, 15}, {10, 10, 10}}) {
      Layout layout = Layouts.of(settings(settings), 5, sizes);
      Availability available = node -> node % 7 != 0;
      Stream.of(
              copies(layout).stream(),
              IntStream.range(0, 30).mapToObj(lane -> layout.holders(lane, available)))
          .flatMap(sets -> sets)
          .forEach(
              nodes ->
                  assertThat(IntStream.of(nodes))
                      .allMatch(node -> layout.cluster().inZoneOf(node, nodes) == 1));
      Layout copy = Layout.read(new WireReader(layout.writeTo(new WireWriter()).toBytes()));
      assertThat(copy.cluster()).isEqualTo(layout.cluster());
    }
  }

  @Test
  void aJoinerBringsItsZone() {
    Layout layout = Layouts.of(Settings.DEFAULTS, 1, 4, 4, 4);
    Member member = new Member("new", 0, "other");
    layout =
        Layouts.after(
            layout, new MemberChange.Join(List.of(MemberChange.Joiner.of(member, Map.of()))));
    layout = Layouts.after(layout, new MemberChange.Activate(List.of(12)));
    assertThat(layout.cluster().members().get(12)).isEqualTo(member);
    assertThat(layout.lanesHeldBy(12)).contains(0, 1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "12, ''",
    "12, survive=one",
    "12, survive=two-regions",
    "12, owner_regions=all",
    "48, partitions=100",
    "18, 'owner_regions=us-west,frankfurt,tokyo'"
  })
  void whatItSurvivesOutlastsAnyChangesAndEachMovesLittle(int nodes, String settings) {
    SplittableRandom random = new SplittableRandom(nodes);
    Layout layout = standard(nodes, settings);
    Survive wanted = layout.placement().survive();
    long moved = 0;
    for (int step = 0; step < 60; step++) {
      Layout next = Layouts.changeAtRandom(layout, random);
      assertThat(Survival.of(next, node -> true).meets(wanted)).isTrue();
      for (int[] copies : copies(next)) {
        assertThat(copies).doesNotHaveDuplicates();
        assertThat(next.nodes(MemberState.ACTIVE)).contains(copies);
      }
      moved += moved(layout.cluster().size(), layout::holders, next::holders);
      layout = next;
    }
    assertThat(moved / 60).isLessThanOrEqualTo(layout.holdersPerLane());
  }

  @Test
  void aNewNodeInAHubTakesItsShareAndNothingElseMoves() {
    Layout before = standard(12, "partitions=12");
    Layout after = Layouts.add(before, 1);
    assertThat(after.partitionsOf(12)).hasSize(4);
    assertThat(moved(12, before::owners, after::owners)).isEqualTo(4);
  }

  @Test
  void aHubThatHasLostAllItsNodesIsReplaced() {
    Layout before = standard(24, "");
    List<Integer> london = IntStream.of(before.nodesIn(2)).boxed().toList();
    Layout after = Layouts.after(before, new MemberChange.Leave(london));
    assertThat(after.ownerRegions()).hasSize(3).contains("frankfurt");
    assertThat(Survival.of(after, node -> true).level()).contains(Survive.TWO_NODES);
  }

  @Test
  void theStandInsOfALargeRegionDoNotCrowdIntoASmallOne() {
    Layout layout =
        Layouts.of(settings("owner_regions=us-west,london,singapore"), 0, 20, 20, 20, 1, 20, 20);
    Availability available = node -> layout.cluster().region(node) != 2;
    int[] owned = new int[layout.cluster().size()];
    for (int partition = 0; partition < layout.partitions(); partition++) {
      IntStream.of(layout.owners(partition, available)).forEach(node -> owned[node]++);
    }
    assertThat(IntStream.of(owned).max().orElseThrow()).isLessThanOrEqualTo(2);
  }

  /** In thousandths. The figures themselves are in {@code docs/reference/placement.md}. */
  @ParameterizedTest
  @CsvSource({"'', 2, 0", "'', 10, 22", "'', 20, 160", "survive=two-regions, 20, 130"})
  void fewFailuresAmongFourHundredNodesStallFinals(String settings, int failures, int most) {
    Layout layout = standard(400, settings);
    SplittableRandom random = new SplittableRandom(failures);
    int stalls = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      BitSet dead = new BitSet();
      random.ints(0, 400).distinct().limit(failures).forEach(dead::set);
      stalls += dead.stream().anyMatch(node -> stalls(layout, node, dead)) ? 1 : 0;
    }
    assertThat(stalls).isLessThanOrEqualTo(10 * most);
  }

  private static boolean stalls(Layout layout, int node, BitSet dead) {
    for (int lane : layout.lanesHeldBy(node)) {
      if (2 * count(layout.holders(lane), dead) > layout.holdersPerLane()) {
        return true;
      }
    }
    int[] owned = layout.partitionsOf(node);
    return owned.length > 0 && count(layout.owners(owned[0]), dead) == layout.cluster().replicas();
  }

  private static int count(int[] nodes, BitSet among) {
    int count = 0;
    for (int node : nodes) {
      count += among.get(node) ? 1 : 0;
    }
    return count;
  }

  private static long moved(int count, IntFunction<int[]> before, IntFunction<int[]> after) {
    return IntStream.range(0, count)
        .flatMap(i -> IntStream.of(after.apply(i)).filter(n -> !Nodes.contains(before.apply(i), n)))
        .count();
  }

  private static List<int[]> copies(Layout layout) {
    List<int[]> all = new ArrayList<>();
    IntStream.range(0, layout.cluster().size()).mapToObj(layout::holders).forEach(all::add);
    IntStream.range(0, layout.partitions()).mapToObj(layout::owners).forEach(all::add);
    return all;
  }
}
