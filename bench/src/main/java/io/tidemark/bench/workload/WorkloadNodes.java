package io.tidemark.bench.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The nodes of a workload, as its faults add and remove them. Numbers are never used twice. */
final class WorkloadNodes {
  private final Map<Integer, Integer> regionOf = new TreeMap<>();
  private final int founders;
  private int next;

  WorkloadNodes(int founders) {
    this.founders = founders;
    for (; next < founders; next++) {
      regionOf.put(next, next % Workload.REGIONS);
    }
  }

  /** The present nodes of a region, or of all for {@link Workload#ANY_REGION}. */
  List<Integer> in(int region) {
    return regionOf.keySet().stream()
        .filter(
            node -> region == Workload.ANY_REGION || requireNonNull(regionOf.get(node)) == region)
        .toList();
  }

  /** Without a region, each goes to the one with the fewest nodes, as {@code members add} does. */
  List<Integer> add(int count, int region) {
    List<Integer> added = new ArrayList<>();
    while (added.size() < count) {
      regionOf.put(next, region != Workload.ANY_REGION ? region : emptiestRegion());
      added.add(next++);
    }
    return added;
  }

  boolean haveChanged() {
    return next > founders || regionOf.size() < founders;
  }

  void remove(List<Integer> nodes) {
    nodes.forEach(regionOf::remove);
  }

  private int emptiestRegion() {
    return IntStream.range(0, Workload.REGIONS)
        .boxed()
        .min(Comparator.comparingInt(region -> in(region).size()))
        .orElseThrow();
  }
}
