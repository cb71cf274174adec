package io.tidemark.views.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.time.Micros;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubqueryTest {
  private static final String NEAR =
      "s.event_time BETWEEN a.event_time - INTERVAL '0.010' SECOND AND a.event_time";
  private static final String EXISTS =
      "EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND s.key = a.key AND s.device = a.device AND "
          + NEAR
          + ")";
  private static final String VIEW =
      """
      CREATE VIEW v AS SELECT a.key, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) AS a
      WHERE a.kind = 'authorization' AND NOT %s
      GROUP BY a.key, a.window_start, window_end HAVING n > 5"""
          .formatted(EXISTS);

  @Test
  void aSavedViewHasItsSubqueries() {
    View view =
        compile(VIEW.replace("s.device =", "s.id LIKE 'x%' AND a.amount > 1 AND s.device <>"));

    assertThat(ViewCodec.decode(ViewCodec.encode(view))).isEqualTo(view);
    assertThat(view.subqueries())
        .singleElement()
        .matches(one -> one.fromMicros() == -10_000 && one.toMicros() == 0 && one.hasDifference());
  }

  @Test
  void aNewHavingMayBringASubqueryButAnotherOneInWhereIsAnotherView() {
    View view = compile(VIEW);
    String nearer = EXISTS.replace("0.010", "0.005");

    assertThat(
            view.differsOnlyInHaving(
                compile(VIEW.replace("n > 5", "COUNT(*) FILTER (WHERE " + nearer + ") > 1"))))
        .isTrue();
    assertThat(view.differsOnlyInHaving(compile(VIEW.replace(EXISTS, nearer)))).isFalse();
  }

  @Test
  void anAliasChangesNothing() {
    String plain = VIEW.replace(" AND NOT " + EXISTS, "");

    assertThat(
            compile(plain)
                .differsOnlyInHaving(compile(plain.replace(" AS a", "").replace("a.", ""))))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          s.kind = 'signal' AND      | ~~                               | lacks s.kind = 'signal'
          s.kind = 'signal'          | s.kind = 'authorization'         | lacks s.kind = 'signal'
          s.key = a.key AND          | ~~                               | lacks s.key = a.key
          s.key = a.key              | s.key = s.key                    | lacks s.key = a.key
          AND NEAR                   | ~~                               | lacks a range of event_time
          NEAR                       | NEAR AND NEAR                    | Write once
          BETWEEN                    | NOT BETWEEN                      | Write once
          '0.010'                    | '0.010001'                       | 'within', which is 10ms
          a.event_time -             | a.event_time +                   | The earlier time comes first
          a.event_time -             | s.event_time -                   | Write once
          s.device = a.device        | s.device < a.device              | is = or <>
          s.device = a.device        | (s.id = a.id OR s.id = 'x')      | is = or <>
          s.device = a.device        | s.amount + a.amount = 3          | is = or <>
          s.device = a.device        | s.id <> a.id AND s.key <> a.id   | one <>
          s.device = a.device        | s.device = a.amount              | is compared with
          s.device = a.device        | s.devise = a.device              | no column 'devise'
          s.device = a.device        | s.device = b.device              | No events are called 'b'
          s.device = a.device        | SUBQUERY                         | can't have another
          SELECT 1                   | SELECT COUNT(*)                  | A subquery is
          SELECT 1                   | SELECT DISTINCT 1                | A subquery is
          FROM events s              | FROM signals s                   | A subquery is
          FROM events s              | FROM events a                    | a name of their own
          NEAR                       | NEAR GROUP BY s.id               | A subquery is
          a.kind = 'authorization'   | a.amount > 0                     | a.kind = 'authorization' AND
          COUNT(*) AS n              | SUM(CASE WHEN SUBQUERY THEN 1 END) AS n | EXISTS belongs in WHERE
          GROUP BY a.key             | GROUP BY a.key, SUBQUERY         | EXISTS belongs in WHERE
          COUNT(*) AS n              | SUBQUERY AS n                    | EXISTS belongs in WHERE
          """)
  void whatIsNotSupportedIsRefusedWithWhatIs(String right, String wrong, String error) {
    String sql = VIEW.replace(spelled(right), spelled(wrong));

    assertThatThrownBy(() -> compile(sql)).isInstanceOf(SqlFault.class).hasMessageContaining(error);
  }

  @Test
  void aViewHasAtMostFourDifferentSubqueries() {
    assertThat(compile(withSubqueries(4)).subqueries()).hasSize(4);
    assertThatThrownBy(() -> compile(withSubqueries(5))).hasMessageContaining("may have 4");
  }

  private static String withSubqueries(int count) {
    return VIEW.replace(
        EXISTS,
        IntStream.range(0, 6)
            .mapToObj(i -> EXISTS.replace("0.010", "0.00" + i % count))
            .collect(Collectors.joining(" AND ")));
  }

  private static String spelled(String text) {
    return text.replace("SUBQUERY", EXISTS).replace("NEAR", NEAR);
  }

  private static View compile(String sql) {
    var limits = new ViewLimits(Micros.SECOND, Micros.parse("1d"));
    return SqlScript.apply(sql, ViewCatalog.EMPTY, limits).views().get(0);
  }
}
