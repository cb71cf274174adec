package io.tidemark.membership;

import static io.tidemark.membership.LeaseQuorums.givesLease;
import static io.tidemark.membership.LeaseQuorums.keepsIdentity;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survival;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaseQuorumsTest {
  @Test
  void noSplitLeavesTheIdentityOnOneSideAndALeaseOrTheIdentityOnTheOther() {
    shapes(9, 6).map(LeaseQuorumsTest::founded).forEach(one -> assertIntersect(one, one));
  }

  @Test
  void norIfOneSideHasMissedHalfOfAChange() {
    for (List<Integer> shape : shapes(6, 3).toList()) {
      Layout founded = founded(shape);
      int size = sum(shape);
      Layout joined = after(founded, new MemberChange.Join(joiners(0, 3, 4, 4)));
      Layout partly = after(joined, new MemberChange.Activate(List.of(size + 1)));
      Layout grown = after(partly, new MemberChange.Activate(List.of(size, size + 2, size + 3)));
      Layout leaving = after(grown, new MemberChange.Leave(List.of(0, 1, size + 2)));
      Layout shrunk = after(leaving, new MemberChange.Retire(closed(0, 1, size + 2)));

      for (List<Layout> near :
          List.of(
              List.of(founded, joined),
              List.of(joined, partly, grown, leaving),
              List.of(leaving, shrunk))) {
        near.forEach(one -> near.forEach(other -> assertIntersect(one, other)));
      }
    }
  }

  @Test
  void whatAClusterSurvivesLeavesItsLease() {
    for (List<Integer> shape : shapes(14, 6).toList()) {
      for (String replicas : sum(shape) < 5 ? List.of("3") : List.of("3", "5")) {
        Layout layout = founded(shape, Settings.of(Map.of("replicas", replicas)));
        Survival survival = Survival.of(layout, node -> true);
        for (int[] failed : upTo(survival.nodes(), sum(shape))) {
          assertThat(givesLease(layout, node -> node != failed[0] && node != failed[1])).isTrue();
        }
        for (int[] failed : upTo(survival.regions(), shape.size())) {
          IntPredicate isLeft = region -> region != failed[0] && region != failed[1];
          assertThat(givesLease(layout, node -> isLeft.test(layout.cluster().region(node))))
              .isTrue();
        }
      }
    }
  }

  @Test
  void theSmallRegionsStillHaveRoomForAFailureWithoutTheLargeOne() {
    Layout layout = founded(List.of(30, 4, 4));

    assertThat(givesLease(layout, node -> node > 30)).isTrue();
    assertThat(keepsIdentity(layout, node -> node <= 30, true)).isFalse();
  }

  @Test
  void twoRegionsAreCountedByTheirNodes() {
    Layout layout = founded(List.of(6, 1));

    assertThat(givesLease(layout, node -> node >= 4)).isFalse();
    assertThat(keepsIdentity(layout, node -> node < 4, true)).isTrue();
  }

  @Test
  void aTieIsLeftToTheLanesAndTheNewestMember() {
    Layout layout = founded(List.of(2, 2, 2));
    IntPredicate half = node -> node % 2 == 1;

    assertThat(givesLease(layout, half)).isFalse();
    assertThat(keepsIdentity(layout, half, true)).isTrue();
    assertThat(keepsIdentity(layout, half, false)).isFalse();
    assertThat(keepsIdentity(layout, half.negate(), true)).isFalse();
  }

  /** Both rules grow with their side, so the largest side without a node in common will do. */
  private static void assertIntersect(Layout ofGivenUp, Layout ofSurvivors) {
    int size = Math.max(ofGivenUp.cluster().size(), ofSurvivors.cluster().size());
    for (int split = 0; split < 1 << size; split++) {
      int bits = split;
      IntPredicate isGivenUp = node -> (bits >> node & 1) == 1;
      assertThat(
              (givesLease(ofGivenUp, isGivenUp) || keepsIdentity(ofGivenUp, isGivenUp, true))
                  && keepsIdentity(ofSurvivors, isGivenUp.negate(), true))
          .withFailMessage(() -> ofGivenUp.cluster().members() + " split as " + bits)
          .isFalse();
    }
  }

  /** Each choice of at most one or two of so many things. An unused place has -1. */
  private static List<int[]> upTo(int chosen, int count) {
    List<int[]> choices = new ArrayList<>();
    for (int first = -1; first < (chosen > 0 ? count : 0); first++) {
      for (int second = -1; second < (chosen > 1 ? count : 0); second++) {
        choices.add(new int[] {first, second});
      }
    }
    return choices;
  }

  /** The sizes of the regions, largest first, of every cluster within those limits. */
  private static Stream<List<Integer>> shapes(int nodes, int regions) {
    return shapes(List.of(), nodes, regions).filter(shape -> sum(shape) >= 3);
  }

  private static Stream<List<Integer>> shapes(List<Integer> begun, int nodes, int regions) {
    int most = Math.min(nodes, begun.isEmpty() ? nodes : begun.get(begun.size() - 1));
    return Stream.concat(
        Stream.of(begun),
        IntStream.rangeClosed(1, regions == 0 ? 0 : most)
            .boxed()
            .flatMap(
                size ->
                    shapes(
                        Stream.concat(begun.stream(), Stream.of(size)).toList(),
                        nodes - size,
                        regions - 1)));
  }

  private static int sum(List<Integer> shape) {
    return shape.stream().reduce(0, Integer::sum);
  }

  private static Layout founded(List<Integer> shape) {
    return founded(shape, Settings.DEFAULTS);
  }

  private static Layout founded(List<Integer> shape, Settings settings) {
    List<Member> members = new ArrayList<>();
    for (int region = 0; region < shape.size(); region++) {
      for (int i = 0; i < shape.get(region); i++) {
        members.add(new Member("node-" + members.size(), region));
      }
    }
    return new Layout(new Cluster(members, Regions.STANDARD, settings));
  }

  private static Layout after(Layout layout, MemberChange change) {
    return layout.after(new Proposal(layout.version(), 0, change));
  }

  private static List<MemberChange.Joiner> joiners(int... regions) {
    return IntStream.range(0, regions.length)
        .mapToObj(i -> new MemberChange.Joiner("new-" + i, regions[i], Map.of()))
        .toList();
  }

  private static List<MemberChange.ClosedLane> closed(int... lanes) {
    return IntStream.of(lanes).mapToObj(lane -> new MemberChange.ClosedLane(lane, 1)).toList();
  }
}
