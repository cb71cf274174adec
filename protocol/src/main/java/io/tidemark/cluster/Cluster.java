package io.tidemark.cluster;

import java.util.List;
import java.util.stream.IntStream;

/** Who is in a cluster, and under what settings. Addresses are no part of it: they may change. */
public record Cluster(List<Member> members, Regions regions, Settings settings) {
  public static final int MAX_STANDARD_ZONES = 100;

  public Cluster {
    if (members.isEmpty()
        || members.stream().map(Member::name).distinct().count() != members.size()) {
      throw new IllegalArgumentException(
          "A cluster needs at least one node, and a different name for each.");
    }
    ClusterSize.require(members.size(), settings);
    for (Member member : members) {
      if (member.region() < 0 || member.region() >= regions.names().size()) {
        throw new IllegalArgumentException("Node " + member.name() + " is in no known region.");
      }
      if (member.hasZone() && !Member.isValidZone(member.zone())) {
        throw new IllegalArgumentException(
            "The zone of %s %s.".formatted(member.name(), Member.ZONE_RULE));
      }
    }
    ClusterSize.requireRegions(members, regions, settings);
  }

  /** Node {@code i} is in region {@code i mod 6}: virginia-0, us-west-0, and so on. */
  public static Cluster standard(int nodes, Settings settings) {
    return standard(nodes, 0, settings);
  }

  /** The same, with each region's nodes taking so many zones in turn: zone-0, zone-1 and so on. */
  public static Cluster standard(int nodes, int zones, Settings settings) {
    List<String> regions = Regions.STANDARD.names();
    return new Cluster(
        IntStream.range(0, nodes)
            .mapToObj(
                i ->
                    new Member(
                        regions.get(i % regions.size()) + "-" + i / regions.size(),
                        i % regions.size(),
                        zones == 0 ? Member.NO_ZONE : "zone-" + i / regions.size() % zones))
            .toList(),
        Regions.STANDARD,
        settings);
  }

  public int size() {
    return members.size();
  }

  public String name(int node) {
    return members.get(node).name();
  }

  public int region(int node) {
    return members.get(node).region();
  }

  public long roundTripMicros(int from, int to) {
    return from == to ? 0 : regions.roundTripMicros(region(from), region(to));
  }

  /** How many of some nodes are in this one's zone. Negative numbers are left out. */
  int inZoneOf(int node, int[] others) {
    Member member = members.get(node);
    int count = 0;
    for (int i = 0; member.hasZone() && i < others.length; i++) {
      count += others[i] >= 0 && member.sharesZoneWith(members.get(others[i])) ? 1 : 0;
    }
    return count;
  }

  /** How many nodes compute each key. For lanes, see {@link Layout#holdersPerLane}. */
  public int replicas() {
    return size() == 1 ? 1 : settings.replicas();
  }

  /** The node's number, or -1. */
  public int numberOf(String name) {
    return IntStream.range(0, size())
        .filter(node -> name(node).equals(name))
        .findFirst()
        .orElse(-1);
  }
}
