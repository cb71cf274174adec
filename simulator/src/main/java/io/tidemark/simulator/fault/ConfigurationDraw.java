package io.tidemark.simulator.fault;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws what an operator gives to {@code configure}. */
final class ConfigurationDraw {
  private static final int TRIES = 6;

  private ConfigurationDraw() {}

  /** Mostly one that the layout accepts. Another change may come first all the same. */
  static MemberChange.Configure of(Layout layout, RandomDraws draws) {
    MemberChange.Configure change = any(layout, draws);
    for (int tries = 1; tries < TRIES && layout.objection(change).isPresent(); tries++) {
      change = any(layout, draws);
    }
    return change;
  }

  private static MemberChange.Configure any(Layout layout, RandomDraws draws) {
    List<String> regions = layout.cluster().regions().names();
    Map<String, String> values = new TreeMap<>();
    // The checks of a run that begins without keep count on every entry.
    if (layout.founding().settings().keepMicros() > 0 && !draws.oneIn(3)) {
      values.put("keep", draws.pick(List.of("0", "1s", "3s", "8s", "90d")));
      if (draws.oneIn(2)) {
        return new MemberChange.Configure(values);
      }
    }
    if (draws.oneIn(2)) {
      values.put(
          "survive",
          draws.pick(List.of("auto", "one", "one", "two-nodes", "two-nodes", "two-regions")));
    }
    if (values.isEmpty() || draws.oneIn(2)) {
      values.put("owner_regions", ownerRegions(layout, draws));
    }
    if (draws.oneIn(4)) {
      String region = draws.oneIn(2) ? draws.pick(regions) : "added-" + regions.size();
      values.put(
          "region." + region,
          regions.stream()
              .filter(other -> !other.equals(region))
              .map(other -> other + ":" + draws.between(1, 280))
              .collect(Collectors.joining(",")));
    }
    if (draws.oneIn(6)) {
      for (int node : layout.members()) {
        values.put("zone." + layout.cluster().name(node), draws.pick(List.of("", "z0", "z1")));
      }
    }
    return new MemberChange.Configure(values);
  }

  private static String ownerRegions(Layout layout, RandomDraws draws) {
    if (draws.oneIn(3)) {
      return draws.pick(List.of("auto", "all"));
    }
    List<Integer> used =
        IntStream.of(layout.members()).map(layout.cluster()::region).distinct().boxed().toList();
    return draws.shuffled(used).stream()
        .limit(draws.pick(1, 2, 3, 3, 3, 4))
        .map(layout.cluster().regions().names()::get)
        .collect(Collectors.joining(","));
  }
}
