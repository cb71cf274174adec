package io.tidemark.cli.use;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cluster.Survival;
import io.tidemark.cluster.Survive;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Times, money and counts, as people read and write them. */
public final class TextFormats {
  private static final DateTimeFormatter INSTANT = utc("yyyy-MM-dd'T'HH:mm:ss.SSS'Z'");
  private static final DateTimeFormatter TIME_OF_DAY = utc("HH:mm:ss.SSS");
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  private TextFormats() {}

  /** What a status, or a list of members, says that the cluster survives now. */
  static String survival(JsonNode json) {
    var now =
        new Survival(json.path("survives_nodes").asInt(), json.path("survives_regions").asInt());
    String wanted = json.path("survive").asText();
    boolean falls =
        Stream.of(Survive.values()).anyMatch(one -> one.text().equals(wanted) && !now.meets(one));
    return now.describe()
        + (falls ? ", though survive is " + wanted : "")
        + (json.path("moving").asBoolean() ? ", while holders and owners move" : "");
  }

  /** Advice for a cluster that has outgrown its placement. */
  static Optional<String> couldSurvive(JsonNode json) {
    return Optional.ofNullable(json.path("could_survive").textValue())
        .map(
            "It has grown enough for %s. To get that, run `tidemark configure survive=auto owner_regions=auto`."
                ::formatted);
  }

  static String ownerRegions(JsonNode json) {
    return list(json.path("owner_regions"));
  }

  /** An array's members, with commas. Control characters are escaped, as a terminal obeys them. */
  static String list(JsonNode array) {
    String text = array.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    return CONTROL
        .matcher(text)
        .replaceAll(one -> "\\\\u%04x".formatted(one.group().codePointAt(0)));
  }

  /** In a form that {@code --window} and {@code --from} take. */
  static String instant(long micros) {
    return INSTANT.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  /** What {@code complete_before} says of a provisional answer. */
  static String completeBefore(long micros) {
    return micros <= 0
        ? "Provisional. The node that answered has no frontier yet, so any event may be missing."
        : "Provisional. It has every event stamped before %s; later ones may be missing."
            .formatted(instant(micros));
  }

  public static String timeOfDay(long micros) {
    return TIME_OF_DAY.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  public static String money(long cents) {
    return money(BigInteger.valueOf(cents));
  }

  public static String money(BigInteger cents) {
    return String.format(Locale.ROOT, "%,.2f", new BigDecimal(cents, 2));
  }

  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  public static String millis(long micros) {
    return count(Math.round(micros / 1000.0)) + " ms";
  }

  private static DateTimeFormatter utc(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.UTC);
  }

  static final class TimeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (text.matches("\\d{1,18}")) {
        long micros = Long.parseLong(text);
        Optional<String> unit = Micros.mistakenUnit(micros);
        if (unit.isPresent()) {
          throw new CommandLine.TypeConversionException(
              "%s looks like %s. Give microseconds, or a time like 2027-01-04T13:40:00Z."
                  .formatted(text, unit.get()));
        }
        return micros;
      }
      try {
        Instant instant = Instant.parse(text);
        return instant.getEpochSecond() * Micros.SECOND + instant.getNano() / 1000;
      } catch (DateTimeParseException e) {
        throw new CommandLine.TypeConversionException(
            "'" + text + "' is not a time. Give microseconds, or one like 2027-01-04T13:40:00Z.");
      }
    }
  }

  static final class DurationConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return Micros.parse(text);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    }
  }

  /** A span of incomplete windows, as in a node's status or a stream. */
  static String incompleteSpan(JsonNode span) {
    boolean totalsToo = span.at("/totals/status").asText().equals(Status.INCOMPLETE.text());
    return incompleteSpan(
        new IncompleteSpan(span.get("from").asLong(), span.get("until").asLong(), totalsToo));
  }

  public static String incompleteSpan(IncompleteSpan span) {
    return "%s from %s up to %s"
        .formatted(
            span.totalsToo() ? "totals and pairs" : "pairs",
            span.fromMicros() <= 0 ? "the beginning" : instant(span.fromMicros()),
            instant(span.untilMicros()));
  }
}
