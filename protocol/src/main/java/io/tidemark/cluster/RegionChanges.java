package io.tidemark.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Applies values such as {@code region.sydney=tokyo:105,singapore:92} to a table of regions. Each
 * gives round trips in milliseconds, and adds its region if that is new. Regions keep their
 * numbers, and are never removed: one without nodes plays no part.
 */
public final class RegionChanges {
  public static final String PREFIX = "region.";

  /**
   * Each change plans the holders and hubs on every node's loop, at a cost that grows with this.
   */
  private static final int MAX_REGIONS = 64;

  /** Timeouts grow with the round trips, and no place on Earth is a quarter of this away. */
  private static final int MAX_ROUND_TRIP_MS = 2_000;

  private static final int UNKNOWN = -1;
  private static final Pattern ROUND_TRIP = Pattern.compile(" *+(.+): *+(\\d{1,9})(?:ms)? *");

  private final List<String> names;
  private final int[][] roundTripsMs;

  /** Which round trips the values have given, so that none is given in two ways. */
  private final boolean[][] given;

  private RegionChanges(Regions old, List<String> names) {
    this.names = names;
    roundTripsMs = new int[names.size()][names.size()];
    given = new boolean[names.size()][names.size()];
    int known = old.names().size();
    for (int from = 0; from < names.size(); from++) {
      for (int to = 0; to < names.size(); to++) {
        int assumed = from == to ? Regions.WITHIN_REGION_MS : UNKNOWN;
        roundTripsMs[from][to] =
            from < known && to < known ? old.roundTripMs().get(from).get(to) : assumed;
      }
    }
  }

  public static boolean isOne(String name) {
    return name.startsWith(PREFIX);
  }

  /**
   * Ignores values of other kinds. Throws a message fit for the user.
   *
   * @param isUsed the old regions to which a new one needs its round trip. That to any other is
   *     taken as the shortest way through a third, if it is left out
   */
  public static Regions apply(Regions old, Map<String, String> values, IntPredicate isUsed) {
    Map<String, String> byRegion = new TreeMap<>();
    values.forEach(
        (name, value) -> {
          if (isOne(name)) {
            byRegion.put(name.substring(PREFIX.length()), value);
          }
        });
    List<String> names = new ArrayList<>(old.names());
    for (String name : byRegion.keySet()) {
      if (!names.contains(name)) {
        require(
            Regions.isValidName(name), "A region's name %s, unlike '%s'.", Regions.NAME_RULE, name);
        require(names.size() < MAX_REGIONS, "A cluster has at most %d regions.", MAX_REGIONS);
        names.add(name);
      }
    }
    RegionChanges changes = new RegionChanges(old, List.copyOf(names));
    byRegion.forEach(changes::take);
    int known = old.names().size();
    for (int region = known; region < names.size(); region++) {
      changes.complete(region, other -> other >= known || isUsed.test(other));
    }
    return new Regions(
        changes.names,
        Arrays.stream(changes.roundTripsMs)
            .map(row -> IntStream.of(row).boxed().toList())
            .toList());
  }

  private void take(String name, String value) {
    int region = names.indexOf(name);
    for (String item : value.split(",", -1)) {
      Matcher parts = ROUND_TRIP.matcher(item);
      require(
          parts.matches(),
          "region.%s needs round trips in whole milliseconds, as in %s:80, with commas between them.",
          name,
          names.get(region == 0 ? names.size() - 1 : 0));
      int other = names.indexOf(parts.group(1));
      int ms = Integer.parseInt(parts.group(2));
      require(other >= 0, "There is no region '%s'. The regions are %s.", parts.group(1), names);
      require(
          ms <= MAX_ROUND_TRIP_MS,
          "A round trip is at most %d ms, and region.%s gives %d.",
          MAX_ROUND_TRIP_MS,
          name,
          ms);
      require(
          !given[region][other] || roundTripsMs[region][other] == ms,
          "The round trip between %s and %s is given as both %d and %d ms.",
          name,
          names.get(other),
          roundTripsMs[region][other],
          ms);
      set(region, other, ms);
      given[region][other] = true;
      given[other][region] = true;
    }
  }

  private void complete(int region, IntPredicate isNeeded) {
    int[] unknown =
        IntStream.range(0, names.size())
            .filter(to -> roundTripsMs[region][to] == UNKNOWN)
            .toArray();
    List<String> lacking = IntStream.of(unknown).filter(isNeeded).mapToObj(names::get).toList();
    require(
        lacking.isEmpty(),
        "%s is a new region, so give its round trips to all others. Add %s to region.%1$s.",
        names.get(region),
        String.join(",", lacking.stream().map(name -> name + ":MS").toList()));
    for (int to : unknown) {
      int shortest =
          IntStream.range(0, names.size())
              .filter(via -> given[region][via] && roundTripsMs[via][to] != UNKNOWN)
              .map(via -> roundTripsMs[region][via] + roundTripsMs[via][to])
              .reduce(MAX_ROUND_TRIP_MS, Math::min);
      set(region, to, shortest);
    }
  }

  private void set(int one, int other, int ms) {
    roundTripsMs[one][other] = ms;
    roundTripsMs[other][one] = ms;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private static void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new IllegalArgumentException(format.formatted(arguments));
    }
  }
}
