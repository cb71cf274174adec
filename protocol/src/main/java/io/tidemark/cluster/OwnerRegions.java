package io.tidemark.cluster;

import java.util.Arrays;
import java.util.List;

/**
 * The {@code owner_regions} setting: the regions that compute keys.
 *
 * @param text {@code auto}, {@code all}, or names with commas between them. Names are kept in
 *     alphabetical order, so that two nodes agree however each was given them
 */
public record OwnerRegions(String text) {
  public static final OwnerRegions AUTO = new OwnerRegions("auto");
  public static final OwnerRegions ALL = new OwnerRegions("all");

  public OwnerRegions {
    List<String> names = Arrays.stream(text.split(",", -1)).map(String::strip).sorted().toList();
    if (names.contains("") || names.stream().distinct().count() < names.size()) {
      throw new IllegalArgumentException(
          "Bad setting: owner_regions must be auto, all, or different regions with commas between them.");
    }
    text = String.join(",", names);
  }

  /** None for {@code auto} and {@code all}. */
  public List<String> names() {
    return equals(AUTO) || equals(ALL) ? List.of() : List.of(text.split(",", -1));
  }
}
