package io.tidemark.input;

import io.tidemark.time.Micros;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Reads a time as microseconds or as ISO 8601. It only finds the numbers, and java.time judges
 * them. That library's own parser costs more than all the rest of a row: see
 * journal/reading-files.md.
 */
final class CellTimes {
  private static final int MAX_DIGITS = 18;
  private static final int DATE_LENGTH = "2027-01-04".length();
  private static final long DAY_SECONDS = 86_400;

  private final String column;
  private final String text;
  private final ZoneId zone;
  private int at;

  /** The character there, or 0 at the end. */
  private char next;

  private CellTimes(String column, String text, ZoneId zone) {
    this.column = column;
    this.zone = zone;
    this.text = text;
    next = text.charAt(0);
  }

  /** {@code zone} is that of a time which names none. */
  static long micros(String column, String text, ZoneId zone) throws BadCell {
    try {
      if (isDate(text)) {
        throw new BadCell(
            column,
            text,
            "That is a date without a time. With --time, name the column of times by --time-of-day COLUMN, or give --time-of-day 00:00 for midnight.");
      } else if (text.length() > 4 && text.charAt(4) == '-') {
        return new CellTimes(column, text, zone).iso();
      }
      int end = text.endsWith(".0") ? text.length() - 2 : text.length();
      long micros = Long.parseLong(text, 0, end, 10);
      if (end > MAX_DIGITS) {
        throw new BadCell(
            column,
            text,
            "That looks like nanoseconds. Give microseconds, or add --time-format nanoseconds.");
      }
      return micros;
    } catch (NumberFormatException | DateTimeException e) {
      throw new BadCell(
          column,
          text,
          "Give a time in ISO 8601, such as 2027-01-04T13:40:00Z, or whole microseconds since 1970, or describe it with --time-format.");
    }
  }

  static boolean isDate(String text) {
    return text.length() == DATE_LENGTH && text.charAt(4) == '-' && text.charAt(7) == '-';
  }

  private long iso() throws BadCell {
    long seconds =
        LocalDate.of(100 * pair() + pair(), after('-'), after('-')).toEpochDay() * DAY_SECONDS;
    long micros = 0;
    expect(skip('T') || skip(' ') || skip('t'));
    // Spreadsheets write 9:01.
    int hour = digit();
    hour = atDigit() ? 10 * hour + digit() : hour;
    int minute = after(':');
    boolean hasSeconds = skip(':');
    seconds += LocalTime.of(hour, minute, hasSeconds ? pair() : 0).toSecondOfDay();
    if (hasSeconds && (skip('.') || skip(','))) {
      long worth = Micros.SECOND;
      do {
        worth /= 10;
        micros += worth * digit();
      } while (atDigit());
    }
    skip(' ');
    seconds -= at == text.length() ? zoneSeconds(seconds) : offsetSeconds();
    expect(at == text.length());
    return seconds * Micros.SECOND + micros;
  }

  private int zoneSeconds(long localSeconds) throws BadCell {
    return (zone instanceof ZoneOffset fixed
            ? fixed
            : offsetAt(
                LocalDateTime.ofEpochSecond(localSeconds, 0, ZoneOffset.UTC), zone, column, text))
        .getTotalSeconds();
  }

  /** Refuses a time that the zone's clocks skip or show twice. */
  static ZoneOffset offsetAt(LocalDateTime local, ZoneId zone, String column, String text)
      throws BadCell {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new BadCell(
          column,
          text,
          "Clocks in %s %s as they change. Export the times with their offsets, or in UTC."
              .formatted(zone, offsets.isEmpty() ? "skip that time" : "show that time twice"));
    }
    return offsets.get(0);
  }

  private int offsetSeconds() {
    int sign = skip('+') ? 1 : skip('-') ? -1 : 0;
    if (sign != 0) {
      int hours = pair();
      int minutes = skip(':') || atDigit() ? pair() : 0;
      return ZoneOffset.ofHoursMinutes(sign * hours, sign * minutes).getTotalSeconds();
    } else if (!skip('Z') && !skip('z') && text.startsWith("UTC", at)) {
      at += "UTC".length();
    }
    return 0;
  }

  private int after(char separator) {
    expect(skip(separator));
    return pair();
  }

  private int pair() {
    return 10 * digit() + digit();
  }

  private int digit() {
    int digit = next - '0';
    expect(atDigit());
    advance();
    return digit;
  }

  private boolean atDigit() {
    return next >= '0' && next <= '9';
  }

  private boolean skip(char expected) {
    boolean found = next == expected;
    if (found) {
      advance();
    }
    return found;
  }

  private void advance() {
    next = ++at < text.length() ? text.charAt(at) : 0;
  }

  private static void expect(boolean holds) {
    if (!holds) {
      throw new DateTimeException("Not ISO 8601.");
    }
  }
}
