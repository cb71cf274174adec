package io.tidemark.cluster;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What may fail at the same moment without stopping finals: the values of {@code survive}. */
public enum Survive {
  /** A node or a region. */
  ONE(1, 1),
  /** Any two nodes, or a region. */
  TWO_NODES(2, 1),
  /** Any two nodes or regions. */
  TWO_REGIONS(2, 2);

  private final int nodes;
  private final int regions;

  Survive(int nodes, int regions) {
    this.nodes = nodes;
    this.regions = regions;
  }

  /** Empty for {@code auto}. Throws a message fit for the user. */
  static Optional<Survive> parse(String text) {
    Optional<Survive> level =
        Arrays.stream(values()).filter(one -> one.text().equals(text)).findFirst();
    if (level.isEmpty() && !text.equals("auto")) {
      throw new IllegalArgumentException(
          "Bad setting: survive must be auto, one, two-nodes or two-regions.");
    }
    return level;
  }

  public String text() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public int nodes() {
    return nodes;
  }

  public int regions() {
    return regions;
  }

  /** So many that a majority outlives the failed nodes. */
  public int holders() {
    return 2 * nodes + 1;
  }

  /** The most holders of a lane that may share a region. */
  int holdersPerRegion() {
    return nodes / regions;
  }
}
