package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Who can give a lease, and who can accept a loss under the cluster's identity. The two always have
 * a node in common, so nodes that were given up can't renew their lease among themselves.
 *
 * <pre>
 * a lease needs one of these             keeping the identity needs all of these
 * most members                           most members, or half with the newest
 * most, if each region weighs the same   half, if each region weighs the same
 * a quorum of every lane                 a quorum of one lane
 * </pre>
 *
 * The second row lets a cluster outlive a region that has most of its nodes, so it counts only from
 * three regions on. The third breaks a tie, and lets nodes fail one after another for as long as
 * finals go on. The newest member decides which half may keep the identity, since an operator on
 * each side of a cut may give up the other.
 *
 * <p>The two sides may differ on whether a node has finished joining or leaving. So such a node
 * counts against a side that lacks it, and does not count for a side that has it.
 */
public final class LeaseQuorums {
  /** Far above the rounding of a sum of shares. Neither side gains by a lead that is smaller. */
  private static final double TIE = 1e-9;

  private LeaseQuorums() {}

  /** Whether those members give a lease by their number, whatever the lanes do. */
  public static boolean givesLease(Layout layout, IntPredicate side) {
    Lead lead = leadOf(layout, side);
    return lead.members > 0
        || (weighsRegions(layout, layout.nodes(MemberState.ACTIVE)) && lead.regions > TIE);
  }

  /**
   * Whether those members may accept a loss and keep the identity.
   *
   * @param side the participants whose folders are current. An emptied node or a copy is not, since
   *     its former folder may run on the other side
   * @param keepsALane whether they have a quorum of current copies of some active member's lane
   */
  public static boolean keepsIdentity(Layout layout, IntPredicate side, boolean keepsALane) {
    Lead lead = leadOf(layout, side);
    int newest = IntStream.of(layout.members()).max().orElseThrow();
    boolean winsTie = layout.state(newest) == MemberState.ACTIVE && side.test(newest);
    return keepsALane
        && (lead.members > 0 || (lead.members == 0 && winsTie))
        && (!weighsRegions(layout, layout.members()) || lead.regions > -TIE / 2);
  }

  private static boolean weighsRegions(Layout layout, int[] nodes) {
    return IntStream.of(nodes).map(layout.cluster()::region).distinct().count() >= 3;
  }

  /** By how much a side outweighs the other members. Each region adds between -1 and 1. */
  private record Lead(int members, double regions) {}

  private static Lead leadOf(Layout layout, IntPredicate side) {
    int regions = layout.cluster().regions().names().size();
    int[] with = new int[regions];
    int[] against = new int[regions];
    for (int node : layout.members()) {
      if (!side.test(node)) {
        against[layout.cluster().region(node)]++;
      } else if (layout.state(node) == MemberState.ACTIVE) {
        with[layout.cluster().region(node)]++;
      }
    }
    int byMembers = 0;
    double byRegions = 0;
    for (int region = 0; region < regions; region++) {
      int lead = with[region] - against[region];
      byMembers += lead;
      byRegions += lead == 0 ? 0 : (double) lead / (with[region] + against[region]);
    }
    return new Lead(byMembers, byRegions);
  }
}
