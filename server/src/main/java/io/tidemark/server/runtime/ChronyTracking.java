package io.tidemark.server.runtime;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * One answer of {@code chronyc -c tracking}.
 *
 * @param measuredAt names the last measurement by which chronyd has updated its estimate
 * @param slowMicros how far chronyd believes the system clock to be behind
 * @param foundAheadMicros how much further ahead than believed that measurement showed it to be
 * @param leapMicros the step that the kernel will make at midnight, or 0
 */
record ChronyTracking(
    String measuredAt,
    long slowMicros,
    long foundAheadMicros,
    long leapMicros,
    long boundMicros,
    boolean takesReferenceAsExact) {
  private static final int REFERENCE = 0,
      STRATUM = 2,
      REFERENCE_TIME = 3,
      OFFSET = 4,
      LAST_OFFSET = 5,
      ROOT_DELAY = 10,
      ROOT_DISPERSION = 11,
      LEAP_STATUS = 13;

  /** That of chronyd's {@code local} mode, in which it reports no error but has no source. */
  private static final String OWN_CLOCK = "7F7F0101";

  /** chronyd has answered, and has no estimate. Its sources may merely disagree. */
  static final class NoSource extends IOException {
    private static final long serialVersionUID = 1;

    NoSource(String why) {
      super(why);
    }
  }

  static ChronyTracking parse(String answer) throws IOException {
    String[] columns = answer.split(",", -1);
    if (columns.length <= LEAP_STATUS) {
      throw new IOException("chronyc said '" + answer + "'");
    } else if (columns[LEAP_STATUS].equals("Not synchronised")) {
      throw new NoSource("chronyd is not synchronised");
    } else if (columns[REFERENCE].equals(OWN_CLOCK)) {
      throw new NoSource("chronyd has no source but this machine's own clock ('local')");
    }
    try {
      long slowMicros = micros(columns[OFFSET]);
      long delayMicros = Math.abs(micros(columns[ROOT_DELAY]));
      return new ChronyTracking(
          columns[REFERENCE_TIME],
          slowMicros,
          micros(columns[LAST_OFFSET]),
          switch (columns[LEAP_STATUS]) {
            case "Insert second" -> -1_000_000;
            case "Delete second" -> 1_000_000;
            default -> 0;
          },
          // As chrony's manual has it.
          Math.abs(slowMicros) + Math.abs(micros(columns[ROOT_DISPERSION])) + (delayMicros + 1) / 2,
          // A refclock's default delay is a nanosecond.
          columns[STRATUM].equals("1") && delayMicros <= 1);
    } catch (NumberFormatException e) {
      throw new IOException("chronyc said '" + answer + "'", e);
    }
  }

  private static long micros(String seconds) {
    return new BigDecimal(seconds).movePointRight(6).setScale(0, RoundingMode.UP).longValue();
  }
}
