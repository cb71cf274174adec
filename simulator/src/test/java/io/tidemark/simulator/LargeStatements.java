package io.tidemark.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws views in which one or two forms are repeated up to the documented limits, at any place
 * where an expression may stand. Many are over some limit, and must be refused.
 */
final class LargeStatements {
  static final String FIELDS =
      "ALTER TABLE events ADD COLUMN vpn BOOLEAN; ALTER TABLE events ADD COLUMN card STRING";

  private static final String HOP =
      " FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND)) AS a";
  private static final String FRAME =
      " OVER (PARTITION BY key ORDER BY event_time RANGE BETWEEN INTERVAL '2' SECOND PRECEDING AND CURRENT ROW)";
  private static final List<String> AGGREGATES =
      List.of("SUM", "AVG", "MIN", "MAX", "STDDEV_SAMP", "COUNT");

  /**
   * A wrapper of {@code @}, with how many operators it takes. {@code #} is a number, and {@code ?}
   * a condition.
   */
  private record Form(String text, int operators) {}

  private static final List<Form> OF_NUMBERS =
      List.of(
          new Form("@ + #", 1),
          new Form("@ - # + 1", 2),
          new Form("- @", 1),
          new Form("@ * 1", 1),
          new Form("@ * #", 300),
          new Form("# - (@)", 34),
          new Form("COALESCE(@, #)", 34),
          new Form("(@) / 1.0", 34),
          new Form("CASE WHEN ? THEN # ELSE @ END", 6),
          new Form("CASE WHEN @ > 0 THEN # END", 5),
          new Form("CASE @ WHEN 1 THEN # END", 4),
          new Form("CASE @ WHEN 1 THEN 2 WHEN 2 THEN 3 WHEN 3 THEN # END", 8));

  private static final List<Form> OF_CONDITIONS =
      List.of(
          new Form("@ AND ?", 2),
          new Form("@ OR ?", 2),
          new Form("@ AND ? OR ?", 4),
          new Form("? AND (? OR @)", 34),
          new Form("NOT @", 1),
          new Form("@ IS TRUE", 2),
          new Form("@ IS NOT FALSE", 3),
          new Form("(@) BETWEEN FALSE AND TRUE", 34),
          new Form("CASE WHEN @ THEN ? ELSE ? END", 7));

  private final SplittableRandom random;
  private int operatorsLeft;

  LargeStatements(long seed) {
    random = new SplittableRandom(seed);
  }

  String view() {
    operatorsLeft = 900;
    return "CREATE VIEW large AS " + (random.nextBoolean() ? ofWindows() : ofEvents());
  }

  private String ofWindows() {
    Supplier<String> rowNumber = () -> pick(List.of("amount", "7"));
    Supplier<String> rowTest = () -> pick(List.of("vpn", "amount > 3"));
    List<String> names = new ArrayList<>();
    StringBuilder select = new StringBuilder("SELECT key");
    for (int i = pick(List.of(1, 2, 30, 62)); i > 0; i--) {
      operatorsLeft -= 5;
      String filter =
          random.nextInt(4 + i) == 0
              ? " FILTER (WHERE %s)".formatted(condition(start(rowTest), rowNumber, rowTest))
              : "";
      select.append(
          ", %s(%s + %d)%s AS v%d"
              .formatted(pick(AGGREGATES), number("amount", rowNumber, rowTest), i, filter, i));
      names.add("v" + i);
    }
    Supplier<String> value = () -> pick(names);
    Supplier<String> passes = () -> value.get() + " > 3";
    return select
        + ", "
        + number(value.get(), value, passes)
        + " + 0 AS formula"
        + HOP
        + " WHERE a.kind = 'authorization' AND ("
        + condition(start(rowTest), rowNumber, rowTest)
        + ")"
        + " GROUP BY key, window_start, window_end"
        + (random.nextInt(4) == 0 ? ", " + number("amount", rowNumber, rowTest) : "")
        + " HAVING COUNT(*) > 0 AND ("
        + repeat(
            number("formula", value, passes) + " > 1", OF_CONDITIONS.subList(0, 4), value, passes)
        + ")";
  }

  private String ofEvents() {
    Supplier<String> rowNumber = () -> pick(List.of("amount", "7"));
    Supplier<String> rowTest = () -> pick(List.of("vpn", "amount > 3"));
    String inner =
        "SELECT %s AS own, CASE WHEN %s THEN 1 ELSE 0 END AS seen, %s AS n FROM events a WHERE a.kind = 'authorization'"
            .formatted(
                number("amount", rowNumber, rowTest),
                condition(start(rowTest), rowNumber, rowTest),
                random.nextBoolean()
                    ? pick(AGGREGATES) + "(" + number("amount", rowNumber, rowTest) + ")" + FRAME
                    : "amount");
    Supplier<String> value = () -> pick(List.of("own", "seen", "n", "amount"));
    Supplier<String> test = () -> pick(List.of("vpn", "vpn", "n > 0", "own > seen"));
    String first = random.nextInt(3) == 0 ? exists("b", "b." + value.get()) : test.get();
    return "SELECT %s AS result FROM (%s) b WHERE %s"
        .formatted(number(value.get(), value, test), inner, condition(first, value, test));
  }

  /** What a long condition begins with. */
  private String start(Supplier<String> test) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> exists("a", "a.amount");
      case 2 ->
          IntStream.range(0, pick(List.of(10, 2_000, 20_000)))
              .mapToObj(n -> "'c" + n + "'")
              .collect(Collectors.joining(",", "card NOT IN (", ")"));
      case 3 -> "card NOT LIKE '" + "%a".repeat(400) + "'";
      default -> test.get();
    };
  }

  private String exists(String outer, String compared) {
    operatorsLeft -= 35;
    return ("EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND s.key = %1$s.key AND s.event_time BETWEEN %1$s.event_time AND %1$s.event_time + INTERVAL '0.010' SECOND AND %2$s)")
        .formatted(
            outer,
            pick(
                List.of(
                    "COALESCE(s.amount, 0) <> " + compared,
                    "COALESCE(s.amount, 0) = " + compared,
                    compared + " > 0")));
  }

  private String number(String first, Supplier<String> number, Supplier<String> test) {
    return repeat(first, OF_NUMBERS, number, test);
  }

  private String condition(String first, Supplier<String> number, Supplier<String> test) {
    return repeat(first, OF_CONDITIONS, number, test);
  }

  /** Mostly it adds nothing, so that a few places get nearly all operators. */
  private String repeat(
      String first, List<Form> forms, Supplier<String> number, Supplier<String> test) {
    if (random.nextInt(3) != 0) {
      return first;
    }
    Form one = pick(forms);
    List<Form> chosen = List.of(one, random.nextInt(3) == 0 ? pick(forms) : one);
    int keptOperators = random.nextBoolean() ? 0 : operatorsLeft * pick(List.of(50, 90, 98)) / 100;
    String text = first;
    for (Form form = one; operatorsLeft - form.operators() >= keptOperators; form = pick(chosen)) {
      operatorsLeft -= form.operators();
      text = form.text().replace("#", number.get()).replace("?", test.get()).replace("@", text);
    }
    return text;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
