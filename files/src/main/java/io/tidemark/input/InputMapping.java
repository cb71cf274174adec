package io.tidemark.input;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about how an input's columns become events.
 *
 * @param timeHeader the column whose times become stamps
 * @param timeOfDay if that column has only dates: the column of their times, or one time for all
 * @param uncertaintyMicros how wide those stamps are
 * @param headers for members that the input calls otherwise, its names for them
 * @param constants for members that the input lacks, the text that every row has
 * @param idPrefix if set, a row's id is this, followed by the row's number
 * @param scale how many decimal places amounts have, or null if that was not stated
 * @param ignored the columns to leave out
 */
public record InputMapping(
    @Nullable String timeHeader,
    @Nullable String timeOfDay,
    long uncertaintyMicros,
    Map<String, String> headers,
    Map<String, String> constants,
    @Nullable String idPrefix,
    @Nullable Integer scale,
    Set<String> ignored,
    TimeFormat times,
    TextEncoding encoding) {
  public static final InputMapping NONE =
      new InputMapping(null, null, 0, Map.of(), Map.of(), null, null, Set.of());

  private static final int MAX_SCALE = 10;

  public InputMapping {
    if (uncertaintyMicros != 0 && timeHeader == null) {
      throw new IllegalArgumentException("--uncertainty needs --time, to name the times to widen.");
    }
    if (timeOfDay != null && timeHeader == null) {
      throw new IllegalArgumentException("--time-of-day needs --time, to name the dates.");
    }
    // Or else row 11 of part1 and row 1 of part11 would be one event.
    if (idPrefix != null && idPrefix.matches("(?s).*\\d")) {
      throw new IllegalArgumentException(
          "--id-prefix can't end in a digit, since the row's number follows. Write %s-"
              .formatted(idPrefix));
    }
    if (scale != null && (scale < 0 || scale > MAX_SCALE)) {
      throw new IllegalArgumentException(
          "--scale is a number of decimal places, from 0 to %s: 2 reads 12.50 as 1250."
              .formatted(MAX_SCALE));
    }
  }

  /** For an input in UTF-8, whose times are microseconds or ISO 8601. */
  public InputMapping(
      @Nullable String timeHeader,
      @Nullable String timeOfDay,
      long uncertaintyMicros,
      Map<String, String> headers,
      Map<String, String> constants,
      @Nullable String idPrefix,
      @Nullable Integer scale,
      Set<String> ignored) {
    this(
        timeHeader,
        timeOfDay,
        uncertaintyMicros,
        headers,
        constants,
        idPrefix,
        scale,
        ignored,
        TimeFormat.USUAL,
        TextEncoding.USUAL);
  }
}
