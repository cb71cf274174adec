package io.tidemark.cluster;

/**
 * The {@code copy_mb_per_s} setting: how fast a node fetches old history that it lacks.
 *
 * @param text a number, or {@code auto} for as fast as live traffic allows, within bounds
 */
public record CopyRate(String text) {
  public static final CopyRate AUTO = new CopyRate("auto");

  private static final long LEAST_AUTO_MEGABYTES = 32;
  private static final long MOST_AUTO_MEGABYTES = 256;

  public CopyRate {
    if (!text.matches("auto|0*[1-9]\\d{0,8}")) {
      throw new IllegalArgumentException(
          "Bad setting: copy_mb_per_s must be at least 1, as a whole number, or be auto.");
    }
  }

  /** What a busy node copies at, and what sets the pace of all other reading of old history. */
  public long leastMegabytes() {
    return equals(AUTO) ? LEAST_AUTO_MEGABYTES : Long.parseLong(text);
  }

  public long mostMegabytes() {
    return equals(AUTO) ? MOST_AUTO_MEGABYTES : Long.parseLong(text);
  }
}
