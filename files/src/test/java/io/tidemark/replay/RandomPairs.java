package io.tidemark.replay;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Random views with subqueries, and events in clumps that are near each other and an edge. */
final class RandomPairs {
  private static final long MILLI = 1_000;

  private final Random random;
  private final boolean hasPointStamps;
  private List<String> subqueries = List.of();
  final List<RandomCase.RandomView> views = new ArrayList<>();
  final List<Map<String, Object>> events = new ArrayList<>();

  RandomPairs(long seed, boolean hasPointStamps) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.hasPointStamps = hasPointStamps;
    while (views.size() < 3) {
      views.add(view("v" + views.size()));
    }
    while (events.size() < 90) {
      events.add(event());
    }
  }

  String sql() {
    return RandomCase.FIELDS
        + views.stream()
            .map(view -> view.sql().replace("))\nWHERE", ")) AS a\nWHERE"))
            .collect(joining());
  }

  private Map<String, Object> event() {
    long earliest =
        (1_799_000_000_000L + 500 * random.nextInt(6) + 5 * random.nextInt(9) - 20) * MILLI
            + pick(0, 0, 0, 1, -1);
    long width =
        hasPointStamps ? 0 : pick(0L, 0L, 1L, 5 * MILLI, 10 * MILLI, 60 * MILLI, 500 * MILLI);
    boolean isSignal = random.nextBoolean();
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("id", "e" + random.nextInt(200));
    event.put("key", pick("a", "a", "a", "ab"));
    event.put("kind", isSignal ? "signal" : "authorization");
    event.put("amount", isSignal ? null : random.nextInt(11) - 3);
    event.put("device", random.nextInt(5) == 0 ? null : pick("d", "d", "dé"));
    event.put("card", random.nextInt(5) == 0 ? null : pick("", "d", "ca", "cb"));
    event.put("items", random.nextInt(5) == 0 ? null : random.nextInt(5) - 2);
    event.put("vpn", random.nextInt(5) == 0 ? null : random.nextBoolean());
    event.put("earliest", earliest);
    event.put("latest", earliest + width);
    return event;
  }

  private RandomCase.RandomView view(String name) {
    subqueries = Stream.generate(this::subquery).limit(pick(1, 1, 2, 4)).toList();
    List<String> values = Stream.generate(this::value).limit(pick(1, 2, 3)).toList();
    int step = pick(1, 1, 2);
    return new RandomCase.RandomView(
        name,
        step,
        step * pick(1, 1, 2),
        0,
        "a.kind = 'authorization'" + pick("", " AND " + condition(), " AND " + condition()),
        List.of(pick("a.key", "device", "a.card", "id", "id")),
        values,
        "\nHAVING COUNT(*) > 0 AND "
            + pick("a0", value())
            + pick(" < ", " <= ", " > ", " >= ")
            + pick("0", "1", "2", "5", "-1"));
  }

  /** A view that gives a result for each event, with or without a frame. */
  String eventView(String name) {
    subqueries = Stream.generate(this::subquery).limit(pick(1, 1, 2, 4)).toList();
    String own =
        "CREATE VIEW "
            + name
            + " AS %sSELECT id, a.card, CASE WHEN "
            + condition()
            + " THEN amount"
            + pick("", " ELSE 7")
            + " END AS o";
    String from = " FROM events a WHERE a.kind = 'authorization'";
    if (random.nextBoolean()) {
      return own.replace("%sSELECT", "SELECT") + from + " AND " + condition() + ";\n";
    }
    String over =
        " OVER (PARTITION BY "
            + pick("a.key", "device")
            + " ORDER BY a.event_time RANGE INTERVAL '1' SECOND PRECEDING)";
    return own.replace("%sSELECT", "SELECT * FROM (SELECT")
        + ", "
        + pick("COUNT(*)", "COUNT(DISTINCT card)", "SUM(amount)", "MAX(amount)", "AVG(amount)")
        + filter()
        + over
        + " AS n"
        + from
        + ") a WHERE n > "
        + pick("0", "2", "5")
        + pick(" AND ", " OR ")
        + pick(condition(), "o < n")
        + ";\n";
  }

  private String subquery() {
    return "EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND "
        + pick("s.key = a.key", "a.key = s.key")
        + pick(
            "",
            " AND s.device = a.device",
            " AND a.card = s.device",
            " AND s.items + 1 = a.amount",
            " AND s.vpn = a.vpn")
        + pick(
            "",
            "",
            " AND s.card <> a.card",
            " AND a.items <> s.items",
            " AND SUBSTRING(s.card, 1, 1) <> a.device")
        + pick("", "", " AND s.vpn", " AND (items > 0 OR s.card LIKE 'c%')", " AND a.items >= 0")
        + " AND s.event_time BETWEEN a.event_time"
        + pick(
            " - INTERVAL '0.010' SECOND AND a.event_time + INTERVAL '0.010' SECOND",
            " - INTERVAL '0.010' SECOND AND a.event_time",
            " - INTERVAL '0.005' SECOND AND a.event_time + INTERVAL '0.010' SECOND",
            " + INTERVAL '0.001' SECOND AND a.event_time + INTERVAL '0.005' SECOND",
            " AND a.event_time")
        + ")";
  }

  private String condition() {
    String one = pick("", "NOT ") + subqueries.get(random.nextInt(subqueries.size()));
    String other = pick("", "NOT ") + subqueries.get(random.nextInt(subqueries.size()));
    return pick(
        one,
        one,
        "(" + one + " OR " + other + ")",
        one + " AND " + other,
        "(a.vpn OR " + one + ")");
  }

  private String filter() {
    return pick("", " FILTER (WHERE " + condition() + ")");
  }

  private String value() {
    return pick(
        "COUNT(*)" + filter(),
        "COUNT(DISTINCT a.card)" + filter(),
        pick("SUM", "SUM", "AVG", "MIN", "MAX", "STDDEV_SAMP") + "(amount)" + filter(),
        "(COUNT(*)" + filter() + " / COUNT(*))",
        "(3 * COUNT(*)" + filter() + " - SUM(amount)" + filter() + ")");
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
