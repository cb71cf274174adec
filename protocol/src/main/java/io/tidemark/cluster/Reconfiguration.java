package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the values of a {@link MemberChange.Configure} make of a cluster. Every node reads the same
 * values, so their meaning is part of the disk and wire formats.
 *
 * @param placement as before, but for what the values name. Moving a hub costs much, so an {@code
 *     auto} is decided again only when it is given again
 */
record Reconfiguration(Cluster cluster, Placement placement) {
  private static final String SURVIVE = "survive";
  private static final String OWNER_REGIONS = "owner_regions";

  /** Room for the round trips to the most regions, with the longest names. */
  private static final int MAX_CHARACTERS = 8_192;

  static final String KEEP = "keep";

  private static final String ZONE_PREFIX = "zone.";
  private static final Set<String> SETTINGS = Set.of(SURVIVE, OWNER_REGIONS);

  /** Throws a message fit for the user. */
  static Reconfiguration of(LayoutTables before, Map<String, String> values) {
    Cluster old = before.cluster();
    if (old.size() == 1 && !values.keySet().equals(Set.of(KEEP))) {
      throw new IllegalArgumentException(
          "A cluster of one node is for development, and has no copies to place.");
    }
    values.forEach(Reconfiguration::requireChangeable);
    int[][] oldNodesByRegion = LayoutTables.activeByRegion(old, before.members());
    Regions regions =
        RegionChanges.apply(old.regions(), values, region -> oldNodesByRegion[region].length > 0);
    List<Member> members = withZones(before, values);
    Map<String, String> named = new TreeMap<>(values);
    named.keySet().retainAll(SETTINGS);
    Settings settings = old.settings().with(named);
    if (values.containsKey(KEEP)) {
      settings = settings.with(Map.of(KEEP, values.get(KEEP)));
    }
    if (!named.isEmpty()) {
      List<Member> active =
          IntStream.range(0, old.size()).filter(before::isActive).mapToObj(members::get).toList();
      ClusterSize.require(active.size(), settings);
      ClusterSize.requireRegions(active, regions, settings);
    }
    Cluster cluster = new Cluster(members, regions, settings);
    int[][] nodesByRegion = LayoutTables.activeByRegion(cluster, before.members());
    Survive survive =
        named.containsKey(SURVIVE)
            ? Placement.surviveOf(cluster, nodesByRegion)
            : before.placement().survive();
    return new Reconfiguration(
        cluster,
        named.containsKey(OWNER_REGIONS)
            ? Placement.of(cluster, nodesByRegion, survive)
            : new Placement(survive, before.placement().hubs()).after(cluster, nodesByRegion));
  }

  /** The settings that a cluster file may change must play no part in a verdict. */
  boolean movesNothingIn(LayoutTables tables) {
    Cluster old = tables.cluster();
    return cluster.members().equals(old.members())
        && cluster.regions().equals(old.regions())
        && cluster.settings().binding().equals(old.settings().binding())
        && placement.equals(tables.placement());
  }

  private static void requireChangeable(String name, String value) {
    if (name.length() + value.length() > MAX_CHARACTERS) {
      throw new IllegalArgumentException(
          "A name and its value have at most " + MAX_CHARACTERS + " characters together.");
    } else if (SETTINGS.contains(name)
        || name.equals(KEEP)
        || RegionChanges.isOne(name)
        || name.startsWith(ZONE_PREFIX)) {
      return;
    }
    String why;
    if (Settings.DEFAULTS.binding().containsKey(name)) {
      why = name + " is fixed for a cluster's life.";
    } else if (Settings.DEFAULTS.toMap().containsKey(name)) {
      why = name + " is each node's own: edit it in the cluster file, and restart one at a time.";
    } else {
      why = "There is no setting '" + name + "'.";
    }
    throw new IllegalArgumentException(
        why
            + " A running cluster can change keep, survive, owner_regions, region.NAME and zone.NODE.");
  }

  private static List<Member> withZones(LayoutTables before, Map<String, String> values) {
    List<Member> members = new ArrayList<>(before.cluster().members());
    values.forEach(
        (name, zone) -> {
          if (name.startsWith(ZONE_PREFIX)) {
            String nodeName = name.substring(ZONE_PREFIX.length());
            int node = before.cluster().numberOf(nodeName);
            if (node < 0 || before.members().get(node).state() == MemberState.REMOVED) {
              throw new IllegalArgumentException(
                  "There is no node '" + nodeName + "'. `members list` shows them.");
            }
            members.set(node, new Member(nodeName, members.get(node).region(), zone));
          }
        });
    return List.copyOf(members);
  }
}
