package io.tidemark.simulator;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.Settings;
import io.tidemark.cluster.Survive;
import io.tidemark.simulator.fault.RandomDraws;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Draws a cluster's {@code survive}, {@code owner_regions} and zones. By default only large
 * clusters have five holders and hubs, so small ones are given them by name.
 */
final class PlacementDraw {
  private PlacementDraw() {}

  /** With {@code tolerable}, owners are in enough regions to survive what the holders do. */
  static Cluster of(Cluster cluster, long seed, boolean tolerable) {
    RandomDraws draws = new RandomDraws(new SplittableRandom(~seed));
    if (cluster.size() == 1 || draws.oneIn(cluster.size() < 5 ? 2 : 4)) {
      return cluster;
    }
    Survive survive = survive(cluster, draws);
    // In three regions, even five nodes can have two holders at home.
    boolean packs = survive == Survive.TWO_NODES && cluster.size() < 12 && !draws.oneIn(3);
    int zones = draws.pick(0, 0, 2);
    List<Member> members = new ArrayList<>();
    for (int node = 0; node < cluster.size(); node++) {
      int region = packs ? node % 3 : cluster.region(node);
      long rank = members.stream().filter(member -> member.region() == region).count();
      String name = cluster.regions().names().get(region) + "-" + rank;
      members.add(new Member(name, region, zones == 0 ? Member.NO_ZONE : "z" + draws.below(zones)));
    }
    Map<String, String> settings = cluster.settings().toMap();
    settings.put("survive", survive.text());
    settings.put("owner_regions", ownerRegions(cluster, members, draws, tolerable));
    return new Cluster(members, cluster.regions(), Settings.of(settings));
  }

  private static Survive survive(Cluster cluster, RandomDraws draws) {
    if (cluster.size() < Survive.TWO_NODES.holders()
        || (cluster.replicas() == 3 && draws.oneIn(3))) {
      return Survive.ONE;
    }
    long regions = cluster.members().stream().map(Member::region).distinct().count();
    return regions >= Survive.TWO_REGIONS.holders() && draws.oneIn(3)
        ? Survive.TWO_REGIONS
        : Survive.TWO_NODES;
  }

  private static String ownerRegions(
      Cluster cluster, List<Member> members, RandomDraws draws, boolean tolerable) {
    if (draws.oneIn(4)) {
      return draws.pick(List.of("auto", "all"));
    }
    int wanted = tolerable ? draws.pick(3, 3, 4) : draws.pick(1, 2, 3, 3, 3, 4);
    List<String> names = new ArrayList<>();
    long nodes = 0;
    for (int region : draws.shuffled(members.stream().map(Member::region).distinct().toList())) {
      if (names.size() < wanted || nodes < cluster.replicas()) {
        names.add(cluster.regions().names().get(region));
        nodes += members.stream().filter(member -> member.region() == region).count();
      }
    }
    return String.join(",", names);
  }
}
