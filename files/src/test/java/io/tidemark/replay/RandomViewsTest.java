package io.tidemark.replay;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.input.InputMapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dcases=N} tries more. */
class RandomViewsTest {
  private static final int CASES = Integer.getInteger("cases", 40);

  @TempDir Path folder;

  @Test
  void noResultDependsOnTheFormatTheThreadsOrTheMemory() throws IOException {
    for (int seed = 0; seed < 3; seed++) {
      RandomCase made = new RandomCase(seed);
      var roomy = new ReplayResources(folder, 1, 1 << 20, 1 << 20, 1 << 20);
      var tight = new ReplayResources(folder, 3, 20_000, 6_000, 300);

      ReplayRun expected = ReplayRun.of(made.sql(), ndjson(made.events), InputMapping.NONE, roomy);

      assertThat(expected.rows()).isNotEmpty();
      assertThat(ReplayRun.of(made.sql(), ndjson(made.events), InputMapping.NONE, tight))
          .isEqualTo(expected);
      assertThat(ReplayRun.of(made.sql(), made.csv(), InputMapping.NONE, tight))
          .isEqualTo(expected);
    }
  }

  @Test
  @Tag("slow")
  void boundsGradesAndAlertsAreThoseOfBruteForce() throws Exception {
    Set<String> grades = new HashSet<>();
    for (int seed = 0; seed < CASES; seed++) {
      RandomCase made = new RandomCase(seed);

      compareWithBruteForce(made.sql(), made.events, seed, grades);
    }
    assertThat(grades).containsOnly("certain", "likely", "possible", "none");
  }

  @Test
  @Tag("slow")
  void subqueriesGiveTheBoundsAndGradesOfBruteForce() throws Exception {
    Set<String> grades = new HashSet<>();
    for (int seed = 0; seed < CASES / 2; seed++) {
      var made = new RandomPairs(seed, seed % 8 == 0);
      compareWithBruteForce(made.sql(), made.events, seed, grades);
    }
    assertThat(grades).containsOnly("certain", "likely", "possible", "none");
  }

  @Test
  @Tag("slow")
  void subqueriesOverPointStampsGiveTheValuesOfDuckDb() throws Exception {
    int compared = 0;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("SET threads = 1; SET ieee_floating_point_ops = false");
      for (int seed = 0; seed < CASES; seed++) {
        var made = new RandomPairs(seed, true);
        compared += compare(sql, made.views, replay(made.sql(), made.events, seed).rows(), seed);
      }
    }
    assertThat(compared).isGreaterThan(20 * CASES);
  }

  @Test
  @Tag("slow")
  void valuesAreThoseOfDuckDb() throws Exception {
    int compared = 0;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("SET threads = 1; SET ieee_floating_point_ops = false");
      for (int seed = 0; seed < 2 * CASES; seed++) {
        RandomCase made = new RandomCase(seed);
        compared += compare(sql, made.views, replay(made.sql(), made.events, seed).rows(), seed);
      }
    }
    assertThat(compared).isGreaterThan(50 * CASES);
  }

  @Test
  @Tag("slow")
  void eachEventHasTheBoundsAndTheGradeOfBruteForce() throws Exception {
    Set<String> grades = new HashSet<>();
    for (int seed = 0; seed < CASES; seed++) {
      RandomCase made = new RandomCase(seed);
      for (Map<String, Object> event : made.events) {
        long earliest = (Long) event.get("earliest");
        long width = (Long) event.get("latest") - earliest;
        event.put("latest", earliest + (width <= 500_000 ? width : width % 500_001));
      }
      String views =
          IntStream.range(0, 5).mapToObj(i -> made.eventView("e" + i)).collect(joining());
      compareWithBruteForce(
          RandomCase.FIELDS + made.views.get(0).sql() + views, made.events, seed, grades);
    }
    assertThat(grades).contains("certain", "likely", "possible");
  }

  @Test
  @Tag("slow")
  void eachEventWithSubqueriesHasTheBoundsAndTheGradeOfBruteForce() throws Exception {
    Set<String> grades = new HashSet<>();
    for (int seed = 0; seed < CASES / 3; seed++) {
      var made = new RandomPairs(seed, seed % 8 == 7);
      String views =
          IntStream.range(0, 3).mapToObj(i -> made.eventView("e" + i)).collect(joining());
      compareWithBruteForce(RandomCase.FIELDS + views, made.events, seed, grades);
    }
    assertThat(grades).containsOnly("certain", "likely", "possible");
  }

  @Test
  @Tag("slow")
  void framesHaveTheValuesOfDuckDb() throws Exception {
    String query =
        """
    SELECT id, COUNT(*) OVER w AS n, SUM(amount) OVER w AS total, MAX(items) OVER w AS most,
      COUNT(DISTINCT card) OVER w AS cards FROM events WHERE kind = 'authorization'
    WINDOW w AS (PARTITION BY key ORDER BY event_time RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND CURRENT ROW)
    """;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      for (int seed = 0; seed < CASES; seed++) {
        List<String> ours = new ArrayList<>();
        for (JsonNode row :
            replay(
                    RandomCase.FIELDS + "CREATE VIEW v AS " + query,
                    new RandomPairs(seed, seed % 2 == 0).events,
                    seed)
                .rows()) {
          ours.add(
              row.get("id").asText()
                  + row.get("values")
                      .valueStream()
                      .map(one -> " " + one.get("value"))
                      .collect(joining()));
        }
        countOnce(sql);
        List<String> theirs = new ArrayList<>();
        try (ResultSet row = sql.executeQuery(query)) {
          while (row.next()) {
            theirs.add(
                "%s %s %s %s %s"
                    .formatted(
                        row.getString(1),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getString(5)));
          }
        }
        assertThat(ours)
            .as("seed %s", seed)
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(theirs);
      }
    }
  }

  private void compareWithBruteForce(
      String sql, List<Map<String, Object>> events, int seed, Set<String> grades) throws Exception {
    ReplayRun run = replay(sql, events, seed);

    assertThat(run.rows())
        .as("seed %s: %s", seed, sql)
        .containsExactlyElementsOf(reference("rows", sql));
    assertThat(run.alerts())
        .as("seed %s: %s", seed, sql)
        .containsExactlyElementsOf(reference("alerts", sql));
    run.alerts().forEach(alert -> grades.add(alert.get("grade").asText()));
  }

  /** Returns how many values it has compared. */
  private int compare(
      Statement sql, List<RandomCase.RandomView> views, List<JsonNode> rows, int seed)
      throws Exception {
    int compared = 0;

    countOnce(sql);
    for (RandomCase.RandomView view : views) {
      int named = 2 + view.key().size();
      Map<List<String>, List<String>> ours =
          byResult(
              rows.stream()
                  .map(RandomViewsTest::cells)
                  .filter(row -> row.get(0).equals(view.name())),
              named);
      Map<List<String>, List<String>> theirs = byResult(query(sql, view).stream(), named);

      assertThat(ours.keySet()).as("seed %s: %s", seed, view.sql()).isEqualTo(theirs.keySet());
      for (int i = 0; i < view.aggregates().size(); i++) {
        String text = view.aggregates().get(i);
        if (!magnifiesRounding(text)) {
          for (List<String> result : ours.keySet()) {
            assertThat(ours.get(result).get(i))
                .as("seed %s, %s: %s", seed, result, text)
                .usingComparator(RandomViewsTest::compareNumbers)
                .isEqualTo(theirs.get(result).get(i));
            compared++;
          }
        }
      }
    }
    return compared;
  }

  private static Map<List<String>, List<String>> byResult(Stream<List<String>> rows, int named) {
    return rows.collect(toMap(row -> row.subList(0, named), row -> row.subList(named, row.size())));
  }

  /** DuckDB's decimals are doubles, and ours have six places. The brute force judges these. */
  private static boolean magnifiesRounding(String formula) {
    boolean isRounded =
        formula.contains("/") || formula.contains("STDDEV") || formula.contains("AVG");
    boolean isFormula = !formula.matches("(?s)(COUNT|SUM|AVG|MIN|MAX|STDDEV_SAMP)\\(.*");
    boolean dividesEvents = formula.matches("(?s).*(SUM|AVG|SAMP|MIN|MAX)\\(.*/.*");
    return (isRounded && formula.contains("100000000000"))
        || (isFormula && dividesEvents && formula.contains("CASE"));
  }

  /** Integers must be equal, and decimals nearly so. */
  private static int compareNumbers(String ours, String theirs) {
    if (ours.equals("null") || theirs.matches("null|-?\\d+")) {
      return ours.compareTo(theirs);
    }
    double expected = Double.parseDouble(theirs);
    return Math.abs(Double.parseDouble(ours) - expected) < 1e-4 * (1 + Math.abs(expected)) ? 0 : 1;
  }

  /** Every third case has so little memory that its windows go to disk. */
  private ReplayRun replay(String sql, List<Map<String, Object>> events, int seed)
      throws IOException {
    long windowBytes = seed % 3 == 0 ? 500 + 100 * (seed % 40) : 1 << 20;
    var resources = new ReplayResources(folder, 1 + seed % 2, 1 << 20, windowBytes, 2_000);
    return ReplayRun.of(sql, ndjson(events), InputMapping.NONE, resources);
  }

  private void countOnce(Statement sql) throws Exception {
    sql.execute(
        """
        CREATE OR REPLACE TABLE events AS
        SELECT *, (earliest + latest - ((earliest + latest) & 1)) // 2 AS event_micros,
          make_timestamp(event_micros) AS event_time
        FROM read_json('%s', format = 'newline_delimited', columns = {
          id: 'TEXT', key: 'TEXT', kind: 'TEXT', amount: 'HUGEINT', device: 'TEXT', card: 'TEXT',
          items: 'HUGEINT', vpn: 'BOOLEAN', earliest: 'BIGINT', latest: 'BIGINT'})
        QUALIFY coalesce(earliest - lag(earliest) OVER (PARTITION BY key, kind, id ORDER BY
          earliest, latest, amount, device NULLS FIRST, card NULLS FIRST, items NULLS FIRST, vpn NULLS FIRST)
          > 60000000, true)
        """
            .formatted(folder.resolve("events")));
  }

  private static List<List<String>> query(Statement sql, RandomCase.RandomView view)
      throws Exception {
    List<Integer> keys = IntStream.range(0, view.key().size()).boxed().toList();
    String query =
        """
        WITH own AS (SELECT *, %9$s FROM events a WHERE (%4$s) AND %7$s IS NOT NULL),
          ends AS (SELECT DISTINCT %2$s, event_micros - ((event_micros - (%8$s)) %% %5$s + %5$s) %% %5$s + %5$s
                   AS window_end FROM own)
        SELECT '%1$s', window_end, %2$s, %3$s FROM ends JOIN own a USING (%2$s)
        WHERE event_micros >= window_end - %6$s AND event_micros < window_end
        GROUP BY %2$s, window_end
        """
            .formatted(
                view.name(),
                keys.stream().map(i -> "k" + i).collect(joining(", ")),
                view.selected().replace("TIMESTAMPDIFF(SECOND", "date_sub('second'"),
                view.where(),
                view.stepSeconds() * 1_000_000,
                view.sizeSeconds() * 1_000_000,
                view.key().stream().collect(joining(") IS NOT NULL AND (", "(", ")")),
                view.offsetSeconds() * 1_000_000,
                keys.stream().map(i -> view.key().get(i) + " AS k" + i).collect(joining(", ")));
    List<List<String>> rows = new ArrayList<>();
    try (ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        List<String> cells = new ArrayList<>();
        while (cells.size() < result.getMetaData().getColumnCount()) {
          cells.add(String.valueOf(result.getString(cells.size() + 1)));
        }
        rows.add(cells);
      }
    }
    return rows;
  }

  private static List<String> cells(JsonNode row) {
    List<String> cells =
        new ArrayList<>(List.of(row.get("view").asText(), row.get("window_end").asText()));
    row.get("key").forEach(value -> cells.add(value.asText()));
    row.get("values").forEach(bounds -> cells.add(bounds.get("value").asText()));
    return cells;
  }

  private List<JsonNode> reference(String wanted, String statements) throws Exception {
    Path sql = Files.writeString(folder.resolve("views.sql"), statements);
    Process python;
    try {
      python =
          new ProcessBuilder("python3", "-B", "../reference/views.py", wanted, sql.toString())
              .redirectInput(folder.resolve("events").toFile())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    } catch (IOException e) {
      return Assumptions.abort("python3 is not installed");
    }
    List<JsonNode> results = ReplayRun.parse(python.getInputStream().readAllBytes());
    assertThat(python.waitFor()).isZero();
    return results;
  }

  private static String ndjson(List<Map<String, Object>> events) {
    return events.stream()
        .map(event -> ReplayRun.JSON.valueToTree(event) + "\n")
        .collect(joining());
  }
}
