package io.tidemark.replay;

import static java.util.stream.Collectors.joining;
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
import java.util.Objects;
import java.util.Set;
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

      ReplayRun expected = ReplayRun.of(made.sql(), ndjson(made), InputMapping.NONE, roomy);

      assertThat(expected.rows()).isNotEmpty();
      assertThat(ReplayRun.of(made.sql(), ndjson(made), InputMapping.NONE, tight))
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

      ReplayRun run = replay(made, seed);

      assertThat(run.rows())
          .as("seed %s: %s", seed, made.sql())
          .containsExactlyElementsOf(reference("rows", made));
      assertThat(run.alerts())
          .as("seed %s: %s", seed, made.sql())
          .containsExactlyElementsOf(reference("alerts", made));
      run.alerts().forEach(alert -> grades.add(alert.get("grade").asText()));
    }
    assertThat(grades).containsOnly("certain", "likely", "possible", "none");
  }

  @Test
  @Tag("slow")
  void valuesAreThoseOfDuckDb() throws Exception {
    int compared = 0;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("SET threads = 1");
      for (int seed = 0; seed < 2 * CASES; seed++) {
        RandomCase made = new RandomCase(seed);
        List<List<String>> ours =
            replay(made, seed).rows().stream().map(RandomViewsTest::cells).toList();

        countOnce(sql);
        List<List<String>> theirs = new ArrayList<>();
        for (RandomCase.RandomView view : made.views) {
          theirs.addAll(query(sql, view));
        }

        assertThat(ours)
            .as("seed %s: %s", seed, made.sql())
            .containsExactlyInAnyOrderElementsOf(theirs);
        compared += theirs.size();
      }
    }
    assertThat(compared).isGreaterThan(50 * CASES);
  }

  /** Every third case has so little memory that its windows go to disk. */
  private ReplayRun replay(RandomCase made, int seed) throws IOException {
    long windowBytes = seed % 3 == 0 ? 500 + 100 * (seed % 40) : 1 << 20;
    var resources = new ReplayResources(folder, 1 + seed % 2, 1 << 20, windowBytes, 2_000);
    return ReplayRun.of(made.sql(), ndjson(made), InputMapping.NONE, resources);
  }

  private void countOnce(Statement sql) throws Exception {
    sql.execute(
        """
        CREATE OR REPLACE TABLE events AS
        SELECT *, (earliest + latest - ((earliest + latest) & 1)) // 2 AS event_time
        FROM read_json('%s', format = 'newline_delimited', columns = {
          id: 'TEXT', key: 'TEXT', kind: 'TEXT', amount: 'BIGINT', device: 'TEXT', card: 'TEXT',
          items: 'BIGINT', earliest: 'BIGINT', latest: 'BIGINT'})
        QUALIFY coalesce(earliest - lag(earliest) OVER (PARTITION BY key, kind, id ORDER BY
          earliest, latest, amount, device NULLS FIRST, card NULLS FIRST, items NULLS FIRST)
          > 60000000, true)
        """
            .formatted(folder.resolve("events")));
  }

  private static List<List<String>> query(Statement sql, RandomCase.RandomView view)
      throws Exception {
    String query =
        """
        WITH own AS (SELECT * FROM events WHERE (%4$s) AND %7$s IS NOT NULL),
          ends AS (SELECT DISTINCT %2$s, event_time - ((event_time - (%8$s)) %% %5$s + %5$s) %% %5$s + %5$s
                   AS window_end FROM own)
        SELECT '%1$s', window_end, %2$s, %3$s FROM ends JOIN own USING (%2$s)
        WHERE event_time >= window_end - %6$s AND event_time < window_end
        GROUP BY %2$s, window_end
        """
            .formatted(
                view.name(),
                String.join(", ", view.key()),
                view.selected(),
                view.where(),
                view.stepSeconds() * 1_000_000,
                view.sizeSeconds() * 1_000_000,
                String.join(" IS NOT NULL AND ", view.key()),
                view.offsetSeconds() * 1_000_000);
    List<List<String>> rows = new ArrayList<>();
    try (ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        List<String> cells = new ArrayList<>();
        while (cells.size() < result.getMetaData().getColumnCount()) {
          // An empty sum is NULL in SQL, and 0 in the contract.
          cells.add(Objects.toString(result.getString(cells.size() + 1), "0"));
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

  private List<JsonNode> reference(String wanted, RandomCase made) throws Exception {
    Path sql = Files.writeString(folder.resolve("views.sql"), made.sql());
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

  private static String ndjson(RandomCase made) {
    return made.events.stream()
        .map(event -> ReplayRun.JSON.valueToTree(event) + "\n")
        .collect(joining());
  }
}
