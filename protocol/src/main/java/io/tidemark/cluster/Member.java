package io.tidemark.cluster;

/**
 * A node's name and place. Its number is its position in {@link Cluster#members}.
 *
 * @param zone a part of its region that may fail by itself, or {@link #NO_ZONE}
 */
public record Member(String name, int region, String zone) {
  /** Names become file names, beside the certificate authority's {@code ca.pem}. */
  public static final String NAME_RULE =
      "must be 1 to 63 letters, digits, dots and dashes, and not 'ca'";

  public static final String ZONE_RULE = "must be 1 to 63 letters, digits, dots and dashes";
  public static final String NO_ZONE = "";

  private static final String NAME = "[A-Za-z0-9][\\w.-]{0,62}";

  public Member(String name, int region) {
    this(name, region, NO_ZONE);
  }

  public static boolean isValidName(String name) {
    return name.matches(NAME) && !name.equals("ca");
  }

  public static boolean isValidZone(String zone) {
    return zone.matches(NAME);
  }

  public boolean hasZone() {
    return !zone.equals(NO_ZONE);
  }

  /** A node without a zone shares none. */
  boolean sharesZoneWith(Member other) {
    return region == other.region && hasZone() && zone.equals(other.zone);
  }
}
