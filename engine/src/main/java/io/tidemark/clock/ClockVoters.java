package io.tidemark.clock;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Who has a say about the time: the active and the leaving members of a layout, but for those that
 * an operator has declared gone. Each region has one voting group, because a whole region can be
 * wrong together. With fewer than three regions, nodes are dealt to voting groups instead.
 */
public final class ClockVoters {
  /** The voting group of a node that has no say. */
  static final int NONE = -1;

  private static final int MAX_ASSIGNED_GROUPS = 5;

  private final Layout layout;
  private final Set<Integer> gone;
  private final int[][] nodesByGroup;
  private final int[] groupByNode;

  /** Deals the voting groups as if the nodes that are {@code gone} had been removed. */
  public ClockVoters(Layout layout, Set<Integer> gone) {
    this.layout = layout;
    this.gone = gone;
    int[] left = IntStream.of(voters(layout)).filter(node -> !gone.contains(node)).toArray();
    // If only joining nodes are left, the time is not known until a voter comes back empty.
    int[] voters = left.length > 0 ? left : voters(layout);
    int[] regions =
        IntStream.of(voters).map(layout.cluster()::region).distinct().sorted().toArray();
    boolean byRegion = regions.length >= 3;
    int count = byRegion ? regions.length : Math.min(voters.length, MAX_ASSIGNED_GROUPS);
    IntUnaryOperator groupOf =
        byRegion
            ? node -> Arrays.binarySearch(regions, layout.cluster().region(node))
            : node -> Arrays.binarySearch(voters, node) % count;
    groupByNode = new int[layout.cluster().size()];
    Arrays.fill(groupByNode, NONE);
    IntStream.of(voters).forEach(node -> groupByNode[node] = groupOf.applyAsInt(node));
    nodesByGroup = new int[count][];
    Arrays.setAll(
        nodesByGroup,
        group -> IntStream.of(voters).filter(node -> groupByNode[node] == group).toArray());
  }

  /** The nodes that have a say, in order. */
  static int[] voters(Layout layout) {
    return IntStream.of(layout.members())
        .filter(node -> layout.state(node) != MemberState.JOINING)
        .toArray();
  }

  /** The voting groups for another layout and other gone nodes: these, if neither has changed. */
  ClockVoters with(Layout newest, Set<Integer> goneNow) {
    return newest == layout && goneNow.equals(gone) ? this : new ClockVoters(newest, goneNow);
  }

  public int count() {
    return nodesByGroup.length;
  }

  public int[] nodes(int group) {

    return nodesByGroup[group];
  }

  int of(int node) {

    return node < groupByNode.length ? groupByNode[node] : NONE;
  }
}
