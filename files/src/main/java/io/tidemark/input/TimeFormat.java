package io.tidemark.input;

import io.tidemark.time.Micros;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How an input writes its times, by the options {@code --time-format} and {@code --time-zone}. */
public abstract sealed class TimeFormat {
  public static final TimeFormat USUAL = new Usual(ZoneOffset.UTC);

  /** By how many places the point moves to give microseconds. */
  private static final Map<String, Integer> UNITS =
      Map.of("seconds", 6, "milliseconds", 3, "microseconds", 0, "nanoseconds", -3);

  /** In the year 5138. */
  private static final long END_MICROS = 100_000_000_000_000_000L;

  public static TimeFormat of(@Nullable String format, @Nullable String zoneName) {
    ZoneId zone;
    try {
      zone = zoneName == null ? ZoneOffset.UTC : ZoneId.of(zoneName);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "--time-zone %s is not known. Write it like Europe/Berlin or +01:00."
              .formatted(zoneName));
    }
    if (format == null) {
      return new Usual(zone);
    }
    Integer places = UNITS.get(format);
    if (places != null && zoneName != null) {
      throw new IllegalArgumentException("A count since 1970 has no zone. Leave out --time-zone.");
    }
    return places == null ? new Patterned(format, zone) : new Count(format, places);
  }

  abstract long micros(String column, String text) throws BadCell;

  /** The same for a date and a time that have a column each. */
  long micros(String column, String date, String time) throws BadCell {
    return micros(column, date + " " + time);
  }

  private static final class Usual extends TimeFormat {
    private final ZoneId zone;

    Usual(ZoneId zone) {
      this.zone = zone;
    }

    @Override
    long micros(String column, String text) throws BadCell {
      return CellTimes.micros(column, text, zone);
    }

    @Override
    long micros(String column, String date, String time) throws BadCell {
      if (!CellTimes.isDate(date)) {
        throw new BadCell(
            column,
            date,
            "With --time-of-day, give only a date, such as 2027-01-04, or describe both with --time-format.");
      }
      return super.micros(column, date, time);
    }
  }

  private static final class Count extends TimeFormat {
    private static final Pattern NUMBER = Pattern.compile("\\d{1,19}(\\.\\d{1,30})?");

    private final String unit;
    private final int places;

    Count(String unit, int places) {
      this.unit = unit;
      this.places = places;
    }

    @Override
    long micros(String column, String text) throws BadCell {
      if (!NUMBER.matcher(text).matches()) {
        throw new BadCell(column, text, "Give a number of " + unit + " since 1970.");
      }
      BigDecimal micros = new BigDecimal(text).movePointRight(places);
      if (micros.compareTo(BigDecimal.valueOf(END_MICROS)) >= 0) {
        throw new BadCell(column, text, "That is too many for " + unit + ". Name a smaller unit.");
      }
      return micros.longValue();
    }
  }

  private static final class Patterned extends TimeFormat {
    /** Its numbers all differ, so a pattern that mixes up two letters can't read it back. */
    private static final ZonedDateTime SAMPLE =
        ZonedDateTime.of(2027, 11, 23, 21, 47, 0, 0, ZoneOffset.UTC);

    /** Such patterns read back what they write, and misread a file. */
    private static final Pattern MIXED_UP = Pattern.compile("[Hh][:.]?M|m[:.]?S");

    private static final int FIRST_YEAR = 1970;
    private static final int LAST_YEAR = 9999;

    private final DateTimeFormatter formatter;
    private final ZoneId zone;

    Patterned(String pattern, ZoneId zone) {
      this.zone = zone;
      String letters = pattern.replaceAll("'[^']*'", "");
      if (MIXED_UP.matcher(letters).find()) {
        throw new IllegalArgumentException(
            "In --time-format, minutes are mm and seconds are ss. MM is the month, and S a fraction of a second.");
      } else if (letters.matches("(?s).*[zv].*")) {
        throw new IllegalArgumentException(
            "--time-format can't read names of zones, since several share one. Use XXX for an offset, or put the name in single quotes and give --time-zone.");
      }
      try {
        formatter =
            new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                // Or else yyyy would be no year to a strict reader.
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
        if (!formatter
            .parse(formatter.format(SAMPLE), LocalDateTime::from)
            .equals(SAMPLE.toLocalDateTime())) {
          throw new DateTimeException("It reads another time than it writes.");
        }
      } catch (IllegalArgumentException | DateTimeException e) {
        throw new IllegalArgumentException(
            "--time-format is seconds, milliseconds, microseconds, nanoseconds, or a pattern of a whole date and time, such as 'dd.MM.yyyy HH:mm:ss' or 'M/d/yyyy h:mm a'."
                + " With --time-of-day, it has the date, a space and the time.",
            e);
      }
    }

    @Override
    long micros(String column, String text) throws BadCell {
      TemporalAccessor parsed;
      LocalDateTime local;
      try {
        parsed = formatter.parse(text);
        local = LocalDateTime.from(parsed);
      } catch (DateTimeException e) {
        throw new BadCell(
            column,
            text,
            "That is no time in --time-format, which has 23 November 2027 at 21:47 as '%s'."
                .formatted(formatter.format(SAMPLE)));
      }
      if (local.getYear() < FIRST_YEAR || local.getYear() > LAST_YEAR) {
        throw new BadCell(
            column,
            text,
            "That is in the year %d. Use yy for two digits.".formatted(local.getYear()));
      }
      ZoneId own =
          Objects.requireNonNullElse(
              parsed.query(TemporalQueries.offset()),
              Objects.requireNonNullElse(parsed.query(TemporalQueries.zoneId()), zone));
      return local.toEpochSecond(CellTimes.offsetAt(local, own, column, text)) * Micros.SECOND
          + local.get(ChronoField.MICRO_OF_SECOND);
    }
  }
}
