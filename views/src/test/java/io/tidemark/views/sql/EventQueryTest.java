package io.tidemark.views.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.time.Micros;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventQueryTest {
  private static final String BACK =
      "OVER (PARTITION BY device ORDER BY event_time RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW)";
  private static final String NEAR =
      "EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND s.key = a.key AND s.event_time BETWEEN a.event_time AND a.event_time)";

  private static View view(String query) {
    String sql = "CREATE VIEW v AS " + query.replace("BACK", BACK).replace("NEAR", NEAR);
    return SqlScript.apply(
            sql, ViewCatalog.EMPTY, new ViewLimits(Micros.SECOND, Micros.parse("1d")))
        .views()
        .get(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT COUNT(*) AS n FROM events | neither OVER nor GROUP BY
      SELECT id FROM events WHERE kind = 'AUTHORIZATION' | matches 'AUTHORIZATION'. It is 'authorization' or 'signal'
      SELECT id FROM events WHERE 'Signal' <> kind | matches 'Signal'
      SELECT id FROM events WHERE kind NOT IN ('signal', 'authorisation') | matches 'authorisation'
      SELECT id FROM events WHERE kind LIKE 'AUTH%' | matches 'AUTH%'
      SELECT CASE kind WHEN 'auth' THEN amount END AS n FROM events | matches 'auth'
      SELECT * FROM (SELECT kind AS k, COUNT(*) BACK AS n FROM events) WHERE n > 1 AND k = 'auth' | matches 'auth'
      SELECT id FROM events a WHERE kind = 'authorization' AND EXISTS (SELECT 1 FROM events s WHERE s.kind = 'SIGNAL') | matches 'SIGNAL'
      SELECT COUNT(*) FILTER (WHERE kind = '') AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY key, window_start, window_end | matches ''
      SELECT amount + 1 FROM events | Name this value
      SELECT amount, 2 AS Amount FROM events | Another value has this name
      SELECT b.* FROM events a | No events have this name
      SELECT DISTINCT device FROM events | A view of single events
      SELECT id FROM events HAVING amount > 1 | A view of single events
      SELECT id FROM events ORDER BY amount | Did not expect ORDER
      SELECT id, COUNT(*) BACK AS n FROM events ORDER BY n | A view is SELECT
      SELECT * FROM (SELECT * FROM (SELECT id FROM events)) | A view of single events
      SELECT * FROM (SELECT id FROM others) | A view of single events
      SELECT id FROM events WHERE COUNT(*) BACK > 1 | OVER belongs in the SELECT
      SELECT COUNT(*) BACK AS n FROM (SELECT id FROM events) | OVER belongs in the SELECT
      SELECT SUM(COUNT(*) BACK) BACK AS n FROM events | OVER belongs in the SELECT
      SELECT COUNT(*) BACK + COUNT(*) AS n FROM events | An expression has
      SELECT LAG(amount) BACK AS n FROM events | An aggregate is
      SELECT OWN(amount) BACK AS n FROM events | An aggregate is
      SELECT COUNT(*) OVER w AS n FROM events | No WINDOW has this name
      SELECT COUNT(*) OVER w AS n FROM events WINDOW w AS (PARTITION BY key ORDER BY event_time RANGE INTERVAL '1' HOUR PRECEDING), W AS (PARTITION BY key ORDER BY event_time RANGE INTERVAL '1' DAY PRECEDING) | Another WINDOW has this name
      SELECT COUNT(*) OVER () AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time) AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time ROWS 3 PRECEDING) AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time DESC RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time RANGE UNBOUNDED PRECEDING) AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time RANGE INTERVAL '1' HOUR PRECEDING EXCLUDE CURRENT ROW) AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time RANGE BETWEEN INTERVAL '2' HOUR PRECEDING AND INTERVAL '1' HOUR PRECEDING) AS n FROM events | Write an aggregate OVER
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time RANGE INTERVAL '0.999' SECOND PRECEDING) AS n FROM events | twice the setting 'max_uncertainty', and so 1s
      SELECT COUNT(*) OVER (PARTITION BY key ORDER BY event_time RANGE INTERVAL '2' DAY PRECEDING) AS n FROM events | at most 1d
      SELECT COUNT(*) BACK AS m, COUNT(*) OVER (PARTITION BY key ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING) AS n FROM events | the same PARTITION BY and range
      SELECT COUNT(*) BACK > 1 AS b FROM events | A value that has bounds is a number
      SELECT CASE WHEN COUNT(*) BACK > 1 THEN device END AS d FROM events | A string can't depend on an aggregate
      SELECT id FROM events a WHERE NEAR | is about authorizations
      SELECT NEAR AS b FROM events a WHERE kind = 'authorization' | A value that has bounds is a number
      SELECT COUNT(*) BACK AS n FROM events a WHERE kind = 'authorization' AND NEAR | or in the outer WHERE
      SELECT key, COUNT(*) BACK AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY key, window_start, window_end | which has no GROUP BY
      """)
  void whatIsNotAllowedIsRefusedWithWhatIs(String query, String reason) {
    assertThatThrownBy(() -> view(query)).isInstanceOf(SqlFault.class).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM events",
        "SELECT id, device IS NULL AS bare FROM events a WHERE a.kind = 'authorization' AND NOT NEAR",
        "SELECT a.*, n * 2 AS twice FROM (SELECT device, amount, COUNT(*) BACK AS n FROM events WHERE kind = 'authorization') AS a WHERE a.n = 1 OR NEAR"
      })
  void aSavedViewIsTheSameView(String query) {
    View view = view(query);

    assertThat(ViewCodec.decode(ViewCodec.encode(view))).isEqualTo(view);
  }

  @Test
  void aNewOuterWhereKeepsTheFramesAndANewStringDoesNot() {
    String query = "SELECT * FROM (SELECT %s AS t, COUNT(*) BACK AS n FROM events) WHERE n >= %d";
    View first = view(query.formatted("device", 3));

    assertThat(first.differsOnlyInHaving(view(query.formatted("device", 4)))).isTrue();
    assertThat(first.differsOnlyInHaving(view(query.formatted("kind", 3)))).isFalse();
  }
}
