package io.tidemark.time;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** All times and durations are microseconds in a {@code long}. */
public final class Micros {
  public static final long MILLI = 1_000;
  public static final long SECOND = 1_000_000;

  /** Before any time, and far enough from overflow to add or subtract a duration. */
  public static final long BEGINNING = -(1L << 60);

  /** After any time, with the same room. */
  public static final long NEVER = 1L << 60;

  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,18})(?:\\.(\\d{1,6}))?(us|ms|s|m|h|d)");
  private static final String[] UNITS = {"d", "h", "m", "s", "ms", "us"};
  private static final long[] SIZES = {
    86_400 * SECOND, 3_600 * SECOND, 60 * SECOND, SECOND, MILLI, 1
  };
  private static final long LONGEST = 36_500 * SIZES[0];

  private Micros() {}

  /** Whether a number from a socket or a disk leaves room to add or subtract another time. */
  public static boolean isTime(long value) {
    return value >= 2 * BEGINNING && value <= 2 * NEVER;
  }

  /**
   * "seconds" or "milliseconds" if, in that unit, the number is a time from 2001 to 2096. As
   * microseconds, it is one in early 1970.
   */
  public static Optional<String> mistakenUnit(long time) {
    if (time >= 1_000_000_000L && time < 4_000_000_000L) {
      return Optional.of("seconds");
    }
    boolean isMillis = time >= 1_000_000_000_000L && time < 4_000_000_000_000L;
    return isMillis ? Optional.of("milliseconds") : Optional.empty();
  }

  /** What is wrong with a client's time if that has a {@link #mistakenUnit}, or null. */
  public static @Nullable String unitFault(String field, long time) {
    return mistakenUnit(time)
        .map(
            unit ->
                "'%s' is %d, which looks like %s. Give microseconds since the Unix epoch."
                    .formatted(field, time, unit))
        .orElse(null);
  }

  /** Reads a duration such as {@code 10ms}, {@code 1.5s} or {@code 0}. */
  public static long parse(String text) {
    if (text.equals("0")) {
      return 0;
    }
    Matcher match = DURATION.matcher(text);
    if (match.matches()) {
      long size = SIZES[List.of(UNITS).indexOf(match.group(3))];
      long whole = Long.parseLong(match.group(1));
      String fraction = match.group(2) == null ? "" : match.group(2);
      long part = Long.parseLong((fraction + "000000").substring(0, 6)) * size / 1_000_000;
      if (whole <= (LONGEST - part) / size) {
        return whole * size + part;
      }
    }
    throw new IllegalArgumentException(
        "'"
            + text
            + "' is not a duration. Write a number and a unit, such as 10ms, 3s or 2h, up to 36500d.");
  }

  /** The shortest exact text that {@link #parse} reads back. */
  public static String format(long micros) {
    int unit = 0;
    while (micros % SIZES[unit] != 0) {
      unit++;
    }
    return micros == 0 ? "0" : micros / SIZES[unit] + UNITS[unit];
  }

  /** Reads a time of eight bytes, and refuses one that is out of range. */
  public static long read(WireReader in) {
    long micros = in.int64();
    if (!isTime(micros)) {
      throw new MalformedException("A time is out of range.");
    }
    return micros;
  }
}
