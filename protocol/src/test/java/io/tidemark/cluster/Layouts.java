package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Clusters of any shape, and changes to them. */
final class Layouts {
  /** Three holders, and owners in all regions. */
  static final Settings SPREAD = settings("survive=one owner_regions=all");

  private Layouts() {}

  /** From {@code name=value} with spaces between them. */
  static Settings settings(String text) {
    Map<String, String> values = new HashMap<>();
    for (String setting : text.isEmpty() ? new String[0] : text.split(" ", -1)) {
      values.put(setting.replaceFirst("=.*", ""), setting.replaceFirst(".*=", ""));
    }
    return Settings.of(values);
  }

  static Layout standard(int nodes, String settings) {
    return new Layout(Cluster.standard(nodes, settings(settings)));
  }

  /** So many nodes in each region. More regions than the usual six are scattered over a plane. */
  static Layout of(Settings settings, int zones, int... sizes) {
    List<Member> members = new ArrayList<>();
    for (int region = 0; region < sizes.length; region++) {
      for (int rank = 0; rank < sizes[region]; rank++) {
        String zone = zones == 0 ? Member.NO_ZONE : "zone-" + rank * zones / sizes[region];
        members.add(new Member(region + "-" + rank, region, zone));
      }
    }
    Regions regions = sizes.length <= 6 ? Regions.STANDARD : scattered(sizes.length);
    return new Layout(new Cluster(members, regions, settings));
  }

  private static Regions scattered(int count) {
    SplittableRandom random = new SplittableRandom(count);
    int[] east = random.ints(count, 0, 240).toArray();
    int[] north = random.ints(count, 0, 80).toArray();
    return new Regions(
        IntStream.range(0, count).mapToObj(region -> "region-" + region).toList(),
        IntStream.range(0, count)
            .mapToObj(
                a ->
                    IntStream.range(0, count)
                        .mapToObj(b -> 2 + (int) Math.hypot(east[a] - east[b], north[a] - north[b]))
                        .toList())
            .toList());
  }

  /** The new nodes take the six regions in turn. */
  static Layout grow(Layout layout, int count) {
    int first = layout.cluster().size();
    return add(layout, IntStream.range(first, first + count).map(node -> node % 6).toArray());
  }

  static Layout add(Layout layout, int... regions) {
    int first = layout.cluster().size();
    List<Integer> numbers = IntStream.range(first, first + regions.length).boxed().toList();
    MemberChange join =
        new MemberChange.Join(
            numbers.stream()
                .map(n -> new MemberChange.Joiner("new-" + n, regions[n - first], Map.of()))
                .toList());
    return after(after(layout, join), new MemberChange.Activate(numbers));
  }

  static Layout after(Layout layout, MemberChange change) {
    return layout.after(new Proposal(layout.version(), 0, change));
  }

  /** One time in three a node leaves, if it may. Otherwise one joins. */
  static Layout changeAtRandom(Layout layout, SplittableRandom random) {
    int[] active = layout.nodes(MemberState.ACTIVE);
    var leave = new MemberChange.Leave(List.of(active[random.nextInt(active.length)]));
    return random.nextInt(3) == 0 && layout.objection(leave).isEmpty()
        ? after(layout, leave)
        : add(layout, random.nextInt(6));
  }
}
