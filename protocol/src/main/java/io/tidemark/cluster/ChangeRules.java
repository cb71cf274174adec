package io.tidemark.cluster;

import io.tidemark.time.Micros;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which changes a layout accepts. All nodes apply these rules to the same proposals in the same
 * order, so of two that conflict, the later is rejected everywhere.
 */
final class ChangeRules {
  private static final Set<MemberState> STAYING = Set.of(MemberState.JOINING, MemberState.ACTIVE);

  private ChangeRules() {}

  static Optional<String> objection(Layout layout, MemberChange change) {
    if (change instanceof MemberChange.Join join) {
      return toJoin(layout.cluster(), join.nodes());
    } else if (change instanceof MemberChange.Activate activate) {
      return unlessIn(layout, activate.nodes(), EnumSet.of(MemberState.JOINING))
          .or(() -> unlessStaying(layout, activate.reliedOn()));
    } else if (change instanceof MemberChange.Leave leave) {
      return unlessIn(layout, leave.nodes(), STAYING)
          .or(() -> tooFewLeft(layout, leave.nodes()))
          .or(() -> survivesLess(layout, leave));
    } else if (change instanceof MemberChange.Configure configure) {
      return toConfigure(layout, configure.values());
    } else if (change instanceof MemberChange.Define define) {
      return layout.schema().objection(define);
    } else if (change instanceof MemberChange.KeyUse) {
      return Optional.of("An operation's key is no part of a layout.");
    } else if (change instanceof MemberChange.Settle settle) {
      return layout.movingFrom().isPresent() && settle.version() == layout.version()
          ? Optional.empty()
          : Optional.of("Another change came first.");
    }
    List<MemberChange.ClosedLane> lanes = ((MemberChange.Retire) change).lanes();
    if (lanes.stream().anyMatch(one -> !Micros.isTime(one.reachMicros()))) {
      return Optional.of("A closed lane's reach is out of range.");
    }
    return unlessIn(
        layout,
        lanes.stream().map(MemberChange.ClosedLane::lane).toList(),
        EnumSet.of(MemberState.LEAVING));
  }

  private static Optional<String> toConfigure(Layout layout, Map<String, String> values) {
    try {
      Reconfiguration asked = Reconfiguration.of(layout.tables(), values);
      boolean keepsAsAgreed =
          !values.containsKey(Reconfiguration.KEEP)
              || (layout.isKeepConfigured()
                  && asked.cluster().settings().keepMicros() == layout.settings().keepMicros());
      return keepsAsAgreed && asked.movesNothingIn(layout.tables())
          ? Optional.of(Layout.CONFIGURED_ALREADY)
          : Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static Optional<String> toJoin(Cluster cluster, List<MemberChange.Joiner> joiners) {
    if (cluster.size() == 1) {
      return Optional.of(ClusterSize.ONE_NODE_CANNOT_GROW);
    }
    Set<String> names = new HashSet<>();
    for (MemberChange.Joiner joiner : joiners) {
      if (!Member.isValidName(joiner.name())) {
        return Optional.of("A node's name " + Member.NAME_RULE + ".");
      } else if (joiner.member().hasZone() && !Member.isValidZone(joiner.member().zone())) {
        return Optional.of("A node's zone " + Member.ZONE_RULE + ".");
      } else if (cluster.numberOf(joiner.name()) >= 0 || !names.add(joiner.name())) {
        return Optional.of(
            "The name %s is taken. A name is never used twice, even after its node is removed."
                .formatted(joiner.name()));
      } else if (joiner.region() < 0 || joiner.region() >= cluster.regions().names().size()) {
        return Optional.of(
            "%s must be in one of the regions %s."
                .formatted(joiner.name(), cluster.regions().names()));
      }
    }
    return joiners.isEmpty() ? Optional.of("Name at least one node.") : Optional.empty();
  }

  private static Optional<String> unlessStaying(Layout layout, List<Integer> nodes) {
    return nodes.isEmpty() ? Optional.empty() : unlessIn(layout, nodes, STAYING);
  }

  private static Optional<String> unlessIn(
      Layout layout, List<Integer> nodes, Set<MemberState> states) {
    if (nodes.isEmpty() || new HashSet<>(nodes).size() < nodes.size()) {
      return Optional.of("Name at least one node, and each only once.");
    }
    for (int node : nodes) {
      if (node < 0 || node >= layout.cluster().size()) {
        return Optional.of("There is no node number " + node + ".");
      } else if (!states.contains(layout.state(node))) {
        String state = layout.state(node).name().toLowerCase(Locale.ROOT);
        return Optional.of(layout.cluster().name(node) + " is " + state + ".");
      }
    }
    return Optional.empty();
  }

  private static Optional<String> tooFewLeft(Layout layout, List<Integer> leaving) {
    Cluster cluster = layout.cluster();
    int[] now = layout.nodes(MemberState.ACTIVE);
    int[] left = IntStream.of(now).filter(node -> !leaving.contains(node)).toArray();
    int leastNodes = layout.holdersPerLane();
    if (left.length < leastNodes) {
      return Optional.of(
          "That would leave %d nodes, and all data needs %d copies. Add nodes first."
              .formatted(left.length, leastNodes));
    }
    long leastRegions = Math.min(regions(cluster, now), safeRegions(layout));
    if (regions(cluster, left) < leastRegions) {
      return Optional.of(
          "That would leave nodes in %d regions, and copies must be in %d. Add nodes first."
              .formatted(regions(cluster, left), leastRegions));
    }
    return Optional.empty();
  }

  /**
   * Enough regions may be left, and yet too few nodes in them for five holders, or too few of the
   * regions that {@code owner_regions} names.
   */
  private static Optional<String> survivesLess(Layout layout, MemberChange.Leave leave) {
    if (LayoutTables.keepsEarlierRules(layout.cluster())) {
      return Optional.empty();
    }
    int promised = layout.placement().promised(layout.cluster()).regions();
    Survival then = Survival.onceMoved(layout.with(new Proposal(0, 0, leave)), node -> true);
    return then.regions() >= Math.min(promised, Survival.onceMoved(layout, node -> true).regions())
        ? Optional.empty()
        : Optional.of(
            "The cluster would then survive only %s. Add nodes first, or change survive or owner_regions with `tidemark configure`."
                .formatted(then.describe()));
  }

  /** With copies in fewer regions than this, a lane could not survive what it should. */
  private static int safeRegions(Layout layout) {
    return 2 * layout.placement().promised(layout.cluster()).regions() + 1;
  }

  private static long regions(Cluster cluster, int[] nodes) {
    return IntStream.of(nodes).map(cluster::region).distinct().count();
  }
}
