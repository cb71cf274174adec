package io.tidemark.cluster;

import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The regions' names, and the round trips between them, which decide where copies go. */
public record Regions(List<String> names, List<List<Integer>> roundTripMs) {
  public static final String NAME_RULE =
      "must be 1 to 63 letters, digits, dots and dashes, and not 'auto' or 'all'";

  /** The round trip within a region, unless another is given. */
  static final int WITHIN_REGION_MS = 2;

  /** The six of {@code workloads/regions.json}. */
  public static final Regions STANDARD =
      new Regions(
          List.of("virginia", "us-west", "london", "frankfurt", "singapore", "tokyo"),
          List.of(
              List.of(2, 76, 80, 97, 229, 165),
              List.of(76, 2, 144, 160, 165, 103),
              List.of(80, 144, 2, 20, 183, 237),
              List.of(97, 160, 20, 2, 179, 250),
              List.of(229, 165, 183, 179, 2, 74),
              List.of(165, 103, 237, 250, 74, 2)));

  public Regions {
    int count = names.size();
    if (roundTripMs.size() != count || roundTripMs.stream().anyMatch(row -> row.size() != count)) {
      throw new IllegalArgumentException(
          "round_trip_ms needs one row and one column for each region.");
    }
  }

  /** For a region that is added. A cluster file may give its own regions other names. */
  public static boolean isValidName(String name) {
    return Member.isValidZone(name) && !name.equals("auto") && !name.equals("all");
  }

  /** These regions, and then those of the names that are new, each {@code apartMs} from all. */
  public Regions withNames(List<String> more, int apartMs) {
    List<String> all =
        Stream.concat(
                names.stream(), more.stream().filter(name -> !names.contains(name)).distinct())
            .toList();
    List<List<Integer>> table = new ArrayList<>();
    for (int from = 0; from < all.size(); from++) {
      List<Integer> row = new ArrayList<>(from < names.size() ? roundTripMs.get(from) : List.of());
      while (row.size() < all.size()) {
        row.add(row.size() == from ? WITHIN_REGION_MS : apartMs);
      }
      table.add(List.copyOf(row));
    }
    return new Regions(all, List.copyOf(table));
  }

  public long roundTripMicros(int from, int to) {
    return roundTripMs.get(from).get(to) * Micros.MILLI;
  }

  /** All regions: {@code region} itself, then the others from nearest to farthest. */
  public int[] byDistanceFrom(int region) {
    return IntStream.range(0, names.size())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                other -> other == region ? -1 : roundTripMicros(region, other)))
        .mapToInt(other -> other)
        .toArray();
  }
}
