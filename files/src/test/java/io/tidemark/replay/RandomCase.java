package io.tidemark.replay;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random views, and events that often repeat, lack columns, and lie on or across edges. */
final class RandomCase {
  record RandomView(
      String name,
      int stepSeconds,
      int sizeSeconds,
      int offsetSeconds,
      String where,
      List<String> key,
      List<String> aggregates,
      String having) {
    String selected() {
      return IntStream.range(0, aggregates.size())
          .mapToObj(i -> aggregates.get(i) + " AS a" + i)
          .collect(joining(", "));
    }

    String sql() {
      String lengths =
          "INTERVAL '"
              + sizeSeconds
              + "' SECONDS"
              + (offsetSeconds == 0 ? "" : ", INTERVAL '" + offsetSeconds + "' SECONDS");
      String windows =
          stepSeconds == sizeSeconds
              ? "TUMBLE(TABLE events, DESCRIPTOR(event_time), %s)".formatted(lengths)
              : "HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '%s' SECOND, %s)"
                  .formatted(stepSeconds, lengths);
      return "CREATE VIEW %s AS SELECT %s, %s\nFROM TABLE(%s)\nWHERE %s\nGROUP BY %2$s, window_start, window_end%s;\n"
          .formatted(name, String.join(", ", key), selected(), windows, where, having);
    }
  }

  static final String FIELDS =
      "ALTER TABLE events ADD COLUMN card STRING;\nALTER TABLE events ADD COLUMN items BIGINT;\n"
          + "ALTER TABLE events ADD COLUMN vpn BOOLEAN;\n";

  static final List<String> COLUMNS =
      List.of(
          "id", "key", "kind", "amount", "device", "card", "items", "vpn", "earliest", "latest");

  private static final List<String> STRINGS = List.of("id", "key", "kind", "device", "card");

  /** The last two sort one way as code points, and the other way as UTF-16. */
  private static final List<String> TEXTS =
      List.of("a", "ab", "5%", "O'Neil; \"x\"", "two\nlines", "é", "\uFB01", "\uD83D\uDCB3");

  private static final long SECOND = 1_000_000;

  private final Random random;

  /** What follows each aggregate. */
  private String over = "";

  final List<RandomView> views = new ArrayList<>();
  final List<Map<String, Object>> events = new ArrayList<>();

  RandomCase(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    while (views.size() < 4) {
      views.add(view("v" + views.size()));
    }
    long start = pick(-7 * SECOND, 1_799_000_000 * SECOND);
    for (int i = 0; i < 70; i++) {
      events.add(event(start));
    }
    Collections.shuffle(events, random);
  }

  String sql() {
    return FIELDS + views.stream().map(RandomView::sql).collect(joining());
  }

  String csv() {
    return String.join(",", COLUMNS)
        + events.stream()
            .map(event -> event.values().stream().map(RandomCase::cell).collect(joining(",")))
            .collect(joining("\n", "\n", "\n"));
  }

  private static String cell(Object value) {
    return value instanceof String text
        ? '"' + text.replace("\"", "\"\"") + '"'
        : Objects.toString(value, "");
  }

  private Map<String, Object> event(long start) {
    long earliest =
        start + random.nextInt(28) * SECOND / 2 + pick(0, 0, -1, 1, random.nextInt(500_000));
    Map<String, Object> event = new LinkedHashMap<>();
    COLUMNS.forEach(column -> event.put(column, null));
    event.put("id", "e" + events.size());
    event.put("key", pick("a", "a", "ab"));
    event.put("kind", pick("authorization", "authorization", "signal"));
    long width = pick(0L, 0L, 1L, 200_000L, SECOND / 2, SECOND, (long) random.nextInt(6_000_000));
    boolean isCopy = !events.isEmpty() && random.nextInt(3) == 0;
    if (isCopy) {
      event.putAll(events.get(events.size() - 1));
      width = pick(width, (Long) event.get("latest") - (Long) event.get("earliest"));
      earliest = (Long) event.get("earliest") + pick(0L, 0L, 0L, 1L, 60 * SECOND, 60 * SECOND + 1);
    }
    if (event.get("kind").equals("authorization") && (!isCopy || random.nextInt(4) == 0)) {
      event.put("amount", integer());
    }
    for (String column : List.of("device", "card", "items")) {
      if (!isCopy || random.nextInt(3) == 0) {
        event.put(
            column,
            random.nextInt(4) == 0
                ? null
                : column.equals("items") ? (Object) integer() : pick(TEXTS));
      }
    }
    if (!isCopy || random.nextInt(3) == 0) {
      event.put("vpn", random.nextInt(4) == 0 ? null : random.nextBoolean());
    }
    event.put("earliest", earliest);
    event.put("latest", earliest + width);
    return event;
  }

  private RandomView view(String name) {
    List<String> key =
        new ArrayList<>(
            List.of(
                "key",
                "kind",
                "device",
                "card",
                "items",
                "SUBSTRING(card, 1, 1)",
                "items * 2 - amount",
                "amount > 2",
                "vpn"));
    Collections.shuffle(key, random);
    List<String> aggregates =
        Stream.generate(() -> formula(pick(0, 0, 1, 2))).limit(1 + random.nextInt(4)).toList();
    int step = pick(1, 1, 2, 3);
    return new RandomView(
        name,
        step,
        step * pick(1, 2, 3, 7),
        pick(0, 0, 1, -1, 5),
        pick("1 = 1", "(" + condition(3) + " OR " + condition(1) + ")"),
        key.subList(0, pick(1, 1, 1, 2, 4)),
        aggregates,
        random.nextInt(8) == 0
            ? ""
            : "\nHAVING " + pick("COUNT(*) > 0 AND " + having(aggregates.size(), 2), overValues()));
  }

  /** A view that gives a result for each event, with or without a frame. */
  String eventView(String name) {
    String where = pick("1 = 1", "1 = 1", "(" + condition(3) + " OR " + condition(1) + ")");
    String own =
        "id, "
            + pick("card", "vpn", "SUBSTRING(device, 2)", "amount > 1")
            + " AS t, "
            + number(2)
            + " AS o";
    if (random.nextInt(5) == 0) {
      return "CREATE VIEW %s AS SELECT %s FROM events WHERE %s;\n"
          .formatted(name, pick(own, "*"), where);
    }
    String frame =
        "(PARTITION BY %s ORDER BY event_time RANGE BETWEEN INTERVAL '%s' SECOND PRECEDING AND CURRENT ROW)"
            .formatted(
                pick("key", "key", "kind", "card", "key, vpn", "SUBSTRING(device, 1, 1)"),
                pick("1", "1.5", "2", "5"));
    over = " OVER " + pick(frame, "w");
    String inner =
        "SELECT %s, %s AS a0, %s AS a1, %s AS a2 FROM events WHERE %s%s"
            .formatted(
                own,
                aggregate(),
                formula(pick(0, 1)),
                pick(
                    "(amount - " + numeric() + ") / " + numeric(),
                    "CASE WHEN " + condition(0) + " THEN " + count() + " END",
                    count()),
                where,
                over.endsWith("w") ? " WINDOW w AS " + frame : "");
    over = "";
    return "CREATE VIEW %s AS %s;\n"
        .formatted(
            name,
            random.nextInt(6) == 0
                ? inner
                : "SELECT %s FROM (%s) WHERE %s"
                    .formatted(pick("*", "*", "t, a1, a0 + o AS both"), inner, eventRule(2)));
  }

  private String eventRule(int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return pick("(", "(", "NOT (")
          + eventRule(depth - 1)
          + pick(" AND ", " OR ")
          + eventRule(depth - 1)
          + ")";
    }
    String value = "a" + random.nextInt(3);
    String comparison = pick(" < ", " <= ", " > ", " >= ", " > ", " = ");
    return pick(
        value + comparison + integer(),
        value + comparison + integer(),
        value + comparison + pick("o", "a0", "2 * amount"),
        value + " IS NULL",
        condition(0));
  }

  /** It is false for an empty window only since its aggregate is NULL there. */
  private String overValues() {
    return numeric() + pick(" < ", " <= ", " > ", " >= ") + integer();
  }

  private String formula(int depth) {
    if (depth == 0) {
      return aggregate();
    }
    String a = formula(depth - 1);
    String b = formula(depth - 1);
    String linear = pick(count(), "SUM(" + number(1) + ")" + filter());
    return pick(
        "(" + a + pick(" + ", " - ", " * ", " / ") + b + ")",
        "(" + a + pick(" + ", " - ", " * ", " / ") + constant() + ")",
        "(" + linear + " * " + constant() + " - " + pick(count(), "SUM(items)" + over) + ")",
        "(" + linear + " / " + count() + ")",
        "COALESCE(" + a + ", " + pick("0", b) + ")",
        "CASE WHEN " + judgement() + " THEN " + a + pick("", " ELSE " + b, " ELSE 1") + " END",
        "TIMESTAMPDIFF(SECOND, MIN(event_time)" + filter() + ", MAX(event_time)" + over + ")");
  }

  private String judgement() {
    String one =
        aggregate() + pick(" = ", " <> ", " < ", " >= ") + pick(aggregate(), "" + integer());
    return pick(
        one, "NOT " + one, aggregate() + " IS NULL", one + pick(" AND ", " OR ") + overValues());
  }

  private String constant() {
    return pick("2", "3", "-4", "0.5", "1.25", "100000000000");
  }

  private String count() {
    return "COUNT(" + pick("*", "*", "1", "device", "items") + ")" + filter();
  }

  private String numeric() {
    return pick("SUM(", "SUM(", "AVG(", "MIN(", "MAX(", "STDDEV_SAMP(")
        + number(pick(0, 0, 1, 2))
        + ")"
        + filter();
  }

  private String filter() {
    return pick("", "", " FILTER (WHERE " + condition(2) + ")") + over;
  }

  private String number(int depth) {
    if (depth == 0) {
      return column(false);
    }
    String a = number(depth - 1);
    return switch (random.nextInt(6)) {
      case 0, 1 ->
          "(" + a + pick(" + ", " - ", " * ", " / ") + pick(number(depth - 1), constant()) + ")";
      case 2 -> "CASE WHEN " + condition(0) + " THEN " + a + pick("", " ELSE 1") + " END";
      case 3 -> "CASE items WHEN 1 THEN " + a + " WHEN 2 THEN -1 ELSE amount END";
      case 4 -> "COALESCE(" + a + ", 2)";
      default -> "(- " + a + ")";
    };
  }

  private String aggregate() {
    String column = pick("key", "amount", "device", "card", "items", "vpn");
    return switch (random.nextInt(6)) {
      case 0 -> count();
      case 1 ->
          "COUNT(DISTINCT "
              + pick(column, column, "amount / 2", "SUBSTRING(device, 2)")
              + ")"
              + filter();
      default -> numeric();
    };
  }

  private String having(int named, int depth) {
    if (depth > 0 && random.nextBoolean()) {
      return "("
          + having(named, depth - 1)
          + pick(" AND ", " OR ")
          + having(named, depth - 1)
          + ")";
    }
    String compared = pick("a" + random.nextInt(named), aggregate(), formula(1));
    String comparison = pick(" < ", " <= ", " > ", " >= ");
    return pick(
        compared + comparison + integer(),
        integer() + comparison + compared,
        compared + comparison + formula(pick(0, 1)),
        compared + " BETWEEN 1 AND 5 / 2");
  }

  private String condition(int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      String both = condition(depth - 1) + pick(" AND ", " OR ") + condition(depth - 1);
      return pick(both, "(" + both + ")", "NOT (" + both + ")");
    }
    if (random.nextInt(4) == 0) {
      return computedCondition();
    }
    boolean isText = random.nextBoolean();
    String left = column(isText);
    String not = pick(" ", " NOT ");
    return pick(
        left
            + pick(" = ", " <> ", " != ", " < ", " <= ", " > ", " >= ")
            + pick(literal(isText), column(isText)),
        literal(isText) + pick(" = ", " < ", " >= ") + left,
        left + not + "BETWEEN " + literal(isText) + " AND " + literal(isText),
        left + not + "IN (" + literal(isText) + ", " + literal(isText) + ")",
        left + " IS" + not + "NULL");
  }

  private String computedCondition() {
    return switch (random.nextInt(4)) {
      case 0 ->
          column(true)
              + pick(" ", " NOT ")
              + "LIKE "
              + pick("'a%'", "'_'", "'%i_%'", "'%b'", "'%!%%' ESCAPE '!'");
      case 1 ->
          "SUBSTRING(card FROM " + pick("1", "2") + pick("", " FOR 1") + ") >= " + literal(true);
      case 2 ->
          pick(
              "vpn",
              "(vpn = (items > 1))",
              pick("vpn", "(items > 1)") + " IS " + pick("", "NOT ") + pick("TRUE", "FALSE"));
      default -> number(1) + pick(" > ", " = ") + integer();
    };
  }

  /** A test of {@code kind} itself against a text that no kind has would be refused. */
  private String column(boolean isText) {
    return isText
        ? pick(STRINGS).replace("kind", "SUBSTRING(kind FROM 1)")
        : pick("amount", "items");
  }

  private String literal(boolean isText) {
    if (random.nextInt(12) == 0) {
      return "NULL";
    }
    return isText
        ? "'" + pick(pick(TEXTS), pick(TEXTS), "signal").replace("'", "''") + "'"
        : "" + integer();
  }

  private long integer() {
    return random.nextInt(11) - 3;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
