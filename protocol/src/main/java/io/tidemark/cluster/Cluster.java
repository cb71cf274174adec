package io.tidemark.cluster;

import java.util.List;
import java.util.stream.IntStream;

/** Who is in a cluster, and under what settings. Addresses are no part of it: they may change. */
public record Cluster(List<Member> members, Regions regions, Settings settings) {
  public Cluster {
    if (members.isEmpty()
        || members.stream().map(Member::name).distinct().count() != members.size()) {
      throw new IllegalArgumentException(
          "A cluster needs at least one node, and a different name for each.");
    }
    ClusterSize.require(members.size(), settings.replicas());
    for (Member member : members) {
      if (member.region() < 0 || member.region() >= regions.names().size()) {
        throw new IllegalArgumentException("Node " + member.name() + " is in no known region.");
      }
    }
  }

  /** Node {@code i} is in region {@code i mod 6}: virginia-0, us-west-0, and so on. */
  public static Cluster standard(int nodes, Settings settings) {
    List<String> regions = Regions.STANDARD.names();
    return new Cluster(
        IntStream.range(0, nodes)
            .mapToObj(
                i ->
                    new Member(
                        regions.get(i % regions.size()) + "-" + i / regions.size(),
                        i % regions.size()))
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

  /** How many nodes hold each lane, and compute each key. */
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
