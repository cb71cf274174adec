package io.tidemark.time;

/** A closed interval that holds the true time of something. */
public record Stamp(long earliest, long latest) {
  public Stamp {
    if (latest < earliest) {
      throw new IllegalArgumentException(
          "latest (" + latest + ") is before earliest (" + earliest + ").");
    }
  }

  public static long midpoint(long earliest, long latest) {
    return (earliest + latest) >> 1;
  }

  public long midpoint() {
    return midpoint(earliest, latest);
  }

  public long uncertainty() {
    return latest - earliest;
  }

  /** The straddle rule: the start of the window that holds the midpoint. Nothing else matters. */
  public long window(long windowMicros) {
    return Math.floorDiv(midpoint(), windowMicros) * windowMicros;
  }
}
