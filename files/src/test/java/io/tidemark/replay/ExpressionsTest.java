package io.tidemark.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.input.InputMapping;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases that were worked out from docs/reference/expressions.md, and not by a program. */
class ExpressionsTest {
  /**
   * In the window that ends at 10 s, three are sure, d is doubtful and filed, and e only doubtful.
   */
  private static final String EVENTS =
      """
      id,key,kind,amount,device,earliest,latest
      a,m,authorization,100,ab,1000000,1000000
      b,m,authorization,200,,2000000,2000000
      c,m,authorization,-60,a%,4900000,4900000
      d,m,authorization,400,éa,9000000,10000000
      e,m,authorization,-300,,9900000,10900000
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SUM(amount) FILTER (WHERE amount > 999) | x < 20 | null null null none
          COALESCE(SUM(amount) FILTER (WHERE amount > 999), 0) | x < 20 AND COUNT(*) > 0 | 0 0 0 certain
          SUM(amount) FILTER (WHERE amount < -99) | x < 20 | null -300 0 possible
          SUM(amount) FILTER (WHERE amount > 300) | x < 20 | 400 0 400 none
          COUNT(device) | x >= 3 | 3 2 3 likely
          SUM(amount) - 100 * COUNT(*) | x > -461 | 240 -460 240 certain
          AVG(amount) | x >= -15 | 160 -20 213.333333 certain
          AVG(amount) | x > 160 | 160 -20 213.333333 none
          COUNT(*) FILTER (WHERE amount < 0) / COUNT(*) | x >= 0.5 | 0.25 0.2 0.666667 possible
          MAX(amount) | x >= 200 | 400 200 400 certain
          MIN(amount) | x > -100 | -60 -300 -60 likely
          MAX(amount / 3) FILTER (WHERE id >= 'd') | x < 0 | 133.333333 -100 133.333333 possible
          STDDEV_SAMP(amount) FILTER (WHERE id < 'c') | x > 70 | 70.710678 70.710678 70.710678 certain
          STDDEV_SAMP(amount) FILTER (WHERE id = 'a') | x >= 0 | null null null none
          SUM(100 / (amount - 200)) | x < 0 | -0.884615 -1.584615 -0.884615 certain
          COUNT(*) / AVG(amount) | x > 9 | 0.025 null null possible
          SUM(amount * 99999999999 * 99999999999) FILTER (WHERE id = 'a') | x > 9223372036854775807 | 999999999980000000000100 999999999980000000000100 999999999980000000000100 certain
          TIMESTAMPDIFF(SECOND, MIN(event_time), MAX(event_time)) | x < 4 | 8 3 9 possible
          SUM(CASE WHEN device LIKE '_a' THEN 1 WHEN device LIKE 'a!%' ESCAPE '!' THEN 10 END) | x > 9 | 11 10 11 certain
          COUNT(DISTINCT SUBSTRING(device FROM 1 FOR 1)) | x > 1 | 2 1 2 likely
          """)
  void aValueHasTheseBoundsAndThisGrade(String value, String having, String expected)
      throws IOException {
    String sql =
        """
        CREATE VIEW v AS SELECT %s AS x
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECONDS))
        GROUP BY key, window_start, window_end HAVING %s
        """
            .formatted(value, having);
    var resources = new ReplayResources(folder, 1, 1 << 20, 1 << 20, 1 << 20);

    JsonNode row = ReplayRun.of(sql, EVENTS, InputMapping.NONE, resources).rows().get(0);

    JsonNode x = row.get("values").get("x");
    assertThat(
            "%s %s %s %s"
                .formatted(x.get("value"), x.get("low"), x.get("high"), row.get("grade").asText()))
        .isEqualTo(expected);
  }
}
