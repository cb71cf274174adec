package io.tidemark.cluster;

/** A node's name and region. Its number is its position in {@link Cluster#members}. */
public record Member(String name, int region) {
  /** Names become file names, beside the certificate authority's {@code ca.pem}. */
  public static final String NAME_RULE =
      "must be 1 to 63 letters, digits, dots and dashes, and not 'ca'";

  public static boolean isValidName(String name) {
    return name.matches("[A-Za-z0-9][\\w.-]{0,62}") && !name.equals("ca");
  }
}
