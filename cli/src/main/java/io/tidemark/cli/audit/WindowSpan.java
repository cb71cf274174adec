package io.tidemark.cli.audit;

import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The windows whose start is from {@code fromMicros} up to, but not including, {@code toMicros}.
 */
public record WindowSpan(long fromMicros, long toMicros) {
  public static final WindowSpan ALL = new WindowSpan(Micros.BEGINNING, Micros.NEVER);

  /** From the options {@code --from} and {@code --to}, either of which may be absent. */
  public static WindowSpan parse(@Nullable String from, @Nullable String to) {
    var span = new WindowSpan(timeMicros(from, ALL.fromMicros), timeMicros(to, ALL.toMicros));
    if (span.fromMicros >= span.toMicros) {
      throw new SetupException("--from must be before --to.");
    }
    return span;
  }

  private static long timeMicros(@Nullable String text, long absent) {
    if (text == null) {
      return absent;
    }
    if (text.matches("\\d{1,18}")) {
      long micros = Long.parseLong(text);
      Optional<String> unit = Micros.mistakenUnit(micros);
      if (unit.isPresent()) {
        throw new SetupException(
            "%s looks like %s. Write microseconds since the epoch, or 2027-01-04T09:00:00Z."
                .formatted(text, unit.get()));
      }
      return micros;
    }
    try {
      Instant time = OffsetDateTime.parse(text).toInstant();
      return Math.multiplyExact(time.getEpochSecond(), Micros.SECOND) + time.getNano() / 1000;
    } catch (DateTimeException | ArithmeticException e) {
      throw new SetupException(
          "'"
              + text
              + "' is not a time. Write microseconds since the epoch, or 2027-01-04T09:00:00Z.",
          e);
    }
  }

  boolean contains(long timeMicros) {
    return timeMicros >= fromMicros && timeMicros < toMicros;
  }

  /** The {@code earliest} of every copy that can affect these windows, as an event or a repeat. */
  WindowSpan deciding(Settings settings) {
    return new WindowSpan(
        fromMicros - lookBackMicros(settings),
        toMicros
            + settings.windowMicros()
            + settings.maxUncertaintyMicros()
            + settings.withinMicros());
  }

  static long lookBackMicros(Settings settings) {
    return 2 * settings.horizonMicros()
        + 2 * settings.maxUncertaintyMicros()
        + settings.withinMicros();
  }

  /**
   * No later event can affect a window that starts before this, once all lanes have that frontier.
   */
  static long decidedBy(long frontier, Settings settings) {
    return settings.windowOf(frontier - new WindowSpan(0, 0).deciding(settings).toMicros()) + 1;
  }
}
