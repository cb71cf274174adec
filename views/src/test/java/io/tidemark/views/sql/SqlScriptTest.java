package io.tidemark.views.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.event.Field;
import io.tidemark.time.Micros;
import io.tidemark.views.Hop;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlScriptTest {
  private static final ViewLimits LIMITS = new ViewLimits(Micros.SECOND, Micros.parse("1d"));
  private static final String VIEW =
      """
      CREATE VIEW v AS
      SELECT key, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '1' HOUR))
      WHERE amount > 0
      GROUP BY key, window_start, window_end
      HAVING n > 5""";

  @Test
  void statementsAddColumnsAndMakeReplaceAndDropViews() {
    String replaced =
        VIEW.replace("CREATE", "create or replace materialized").replace("n > 5", "n > 9");

    ViewCatalog catalog =
        apply(
            "\uFEFF-- Rules; 'all' of them\r\nALTER TABLE events ADD COLUMN card TEXT;\r\n"
                + "alter table EVENTS add `items` integer; /* é\uD83D\uDCB3 */\t"
                + String.join(
                    ";\n",
                    VIEW,
                    VIEW.replace(" v ", " w "),
                    replaced,
                    "DROP VIEW W",
                    "DROP VIEW IF EXISTS x;; -- end"));

    assertThat(catalog.fields())
        .containsExactly(
            new Field("card", Field.Type.STRING), new Field("items", Field.Type.BIGINT));
    assertThat(catalog.views()).map(View::sql).containsExactly(replaced);
    assertThat(catalog.views().get(0).hop()).isEqualTo(new Hop(2_000_000, 3_600_000_000L, 0));
  }

  @ParameterizedTest
  @CsvSource({"/**/", "/***/", "/****/", "/** */", "/* /***/", "/***//***/"})
  void aCommentEndsAtItsFirstEnd(String comment) {
    String sql = VIEW.replace("WHERE amount > 0", comment + " WHERE amount > 0 /* no refunds */");

    assertThat(apply(sql).views().get(0).possibleAmounts()).isEqualTo(amountsOf("amount > 0"));
    assertThat(apply(VIEW + ";" + comment + "DROP VIEW v; /* none */").views()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '~',
      value = {"'5' HOUR, 5h", "'-8' HOURS, 16h", "-'330' MINUTE, 1110m", "'1' DAY, 0s"})
  void anOffsetMovesMidnight(String offset, String afterUtc) {
    String sql =
        VIEW.replace("HOP", "TUMBLE").replace("'2' SECOND", "'1' DAY").replace("'1' HOUR", offset);

    Hop hop = apply(sql).views().get(0).hop();

    long midnight = Micros.parse("10d") + Micros.parse(afterUtc);
    assertThat(hop.stepOf(midnight)).isEqualTo(midnight);
    assertThat(hop.stepOf(midnight - 1)).isEqualTo(midnight - Micros.parse("1d"));
  }

  @Test
  void aColumnExistsInWhateverCaseItIsNamed() {
    String sql = "ALTER TABLE events ADD card STRING; ALTER TABLE events ADD IF NOT EXISTS CARD ";

    assertThat(apply(sql + "STRING").fields())
        .containsExactly(new Field("card", Field.Type.STRING));
    assertThatThrownBy(() -> apply(sql + "BIGINT")).hasMessageContaining("already");
  }

  @Test
  void aStringMayLookLikeAComment() {
    View view =
        apply(VIEW.replace("amount > 0", "key = '\uD83D\uDCB3/***/\r\n/* */'")).views().get(0);

    assertThat(view.takes(new Object[] {"a", "\uD83D\uDCB3/***/\r\n/* */", "signal", null, null}))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"key, key", "key, Window_End", "key AS shop, shop"})
  void havingDoesNotTakeAGroupingColumnForAnAggregate(String selected, String name) {
    String sql =
        VIEW.replace("key, COUNT(*) AS n", selected + ", COUNT(*) AS n, SUM(amount) AS " + name);

    assertThat(apply(sql).views()).hasSize(1);
    assertThatThrownBy(() -> apply(sql + " AND " + name + " < 200"))
        .hasMessageContaining("names a grouping column");
  }

  @Test
  void onlyComparisonsThatMustAllHoldNarrowThePossibleAmounts() {
    View.Amounts all = new View.Amounts(Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(amountsOf("amount >= 0 AND amount <= 200 AND amount <= 900"))
        .isEqualTo(new View.Amounts(0, 200));
    assertThat(amountsOf("amount = -5")).isEqualTo(new View.Amounts(-5, -5));
    assertThat(amountsOf("amount <> 5")).isEqualTo(all);
    assertThat(amountsOf("amount > 5 OR key = 'm'")).isEqualTo(all);
    assertThat(amountsOf("NOT (amount > 5 AND amount < 9)")).isEqualTo(all);
  }

  private static View.Amounts amountsOf(String where) {
    return apply(VIEW.replace("amount > 0", where)).views().get(0).possibleAmounts();
  }

  @Test
  void wordsThatSqlReservesMayBeNames() {
    View view =
        apply(
                "ALTER TABLE events ADD COLUMN user STRING; ALTER TABLE events ADD COLUMN hour INT;"
                    + VIEW.replace(
                            "COUNT(*) AS n", "COUNT(DISTINCT user) AS count, SUM(hour) AS value")
                        .replace(
                            "n > 5", "count > 5 AND Value > 1 AND COUNT(*) > 2 AND SUM(hour) < 9"))
            .views()
            .get(0);

    assertThat(view.valueNames()).containsExactly("count", "value");
    assertThat(view.usedColumns()).contains(ViewCatalog.FIRST_FIELD, ViewCatalog.FIRST_FIELD + 1);
  }

  /** The sign ^ marks the place that the error must give. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CREATE VIEW v AS | ^SHOW VIEWS; | ALTER TABLE, CREATE VIEW or DROP VIEW
          CREATE | ALTER TABLE events ADD COLUMN x ^DOUBLE; CREATE | BIGINT
          CREATE | ALTER TABLE events ADD COLUMN x VARCHAR^(9); CREATE | no length
          CREATE | ALTER TABLE events ADD COLUMN ^Device TEXT; CREATE | already
          CREATE | ALTER TABLE events ADD COLUMN ^sent BIGINT; CREATE | already
          CREATE | ALTER TABLE events ^DROP COLUMN x; CREATE | ADD COLUMN
          CREATE | DROP VIEW ^nothing; CREATE | no view
          VIEW v | VIEW ^`a/b` | letters, digits
          SELECT | SELECT ^DISTINCT | nothing else
          key, COUNT | ^*, COUNT | grouping columns
          key, COUNT | ^device, COUNT | not in GROUP BY
          COUNT(*) | ^STDDEV_POP(amount) | STDDEV_SAMP
          COUNT(*) | MAX(^device) | integers or decimals or times
          COUNT(*) | AVG(^event_time) | is a TIMESTAMP
          COUNT(*) | SUM(^COUNT(*)) | An expression has
          COUNT(*) | COUNT(*) + ^amount | go inside an aggregate
          COUNT(*) | ^COUNT(*) > 5 | A value is a number
          COUNT(*) | ^1 + 2 | no aggregate
          COUNT(*) | ^SUM(amount) / 0 | divides by zero
          COUNT(*) | SUM(^amount * amount * amount * amount * amount * amount) | 60 digits
          COUNT(*) | SUM(CASE WHEN amount > 0 THEN 1 ELSE ^'a' END) | an earlier result is a BIGINT
          COUNT(*) | ^TIMESTAMPDIFF(MONTH, MIN(event_time), MAX(event_time)) | SECOND, MINUTE
          COUNT(*) | ^MAX(event_time) - MIN(event_time) | TIMESTAMPDIFF
          COUNT(*) | ^COUNT(DISTINCT id, device) | COUNT(DISTINCT x)
          COUNT(*) | ^SUM(DISTINCT amount) | COUNT(DISTINCT x)
          COUNT(*) | SUM(^device) | integers
          COUNT(*) | ^COUNT(*) OVER () | COUNT(*)
          COUNT(*) AS n | ^COUNT(*) | Name this
          AS n | AS n, SUM(amount) AS ^N | its own
          HOP | ^CUMULATE | TUMBLE
          TABLE events | TABLE ^payments | Only events
          (event_time) | (^sent) | Only event_time
          INTERVAL '2' | ^INTERVAL '0.5' | 'window', which is 1s
          INTERVAL '2' | ^INTERVAL '0' | above 0
          INTERVAL '2' | ^INTERVAL -'2' | above 0
          INTERVAL '1' HOUR | ^INTERVAL '5' SECONDS | multiple of the step
          INTERVAL '1' HOUR | ^INTERVAL '25' HOURS | at most 1d
          INTERVAL '1' HOUR | ^INTERVAL '99999999999999999999' DAYS | at most 1d
          INTERVAL '1' HOUR | ^INTERVAL '1' MONTH | DAYS
          '1' HOUR | '1' HOUR, ^INTERVAL '0.5' SECOND | offset must be a multiple
          '1' HOUR | '1' HOUR, ^INTERVAL '-25' HOURS | at most 1d either way
          '1' HOUR | '1' HOUR, ^8 | may be negative
          amount > 0 | ^card = 'x' | ADD COLUMN
          amount > 0 | amount > ^'5' | BIGINT is compared with a STRING
          amount > 0 | key IN ('a', ^5) | STRING is compared with a BIGINT
          amount > 0 | amount > ^12.50 | whole cents
          amount > 0 | amount > ^9223372036854775808 | 64 bits
          amount > 0 | ^key ILIKE 'a%' | BETWEEN, IN
          amount > 0 | key LIKE ^device | LIKE 'pattern'
          amount > 0 | key LIKE ^'a!b' ESCAPE '!' | only before
          amount > 0 | ^MOD(amount, 2) > 0 | BETWEEN, IN
          amount > 0 | ^amount + 1 | where a BOOLEAN belongs
          amount > 0 | ^SUBSTRING(key, 0, 6) = 'a' | counts from 1
          amount > 0 | TIMESTAMPDIFF(DAY, ^amount, event_time) > 1 | TO_TIMESTAMP_LTZ
          BY key, | BY key, ^1, | one to four
          BY key, | BY key, ^amount / 2, | A key is
          amount > 0 | key = ^"shop" | single quotes
          amount > 0 | key = ^'shop | never closed
          amount > 0 | amount > ^) | BETWEEN, IN
          GROUP BY key, window_start, | ^GROUP BY key, | window_start and window_end
          BY key, | BY key, id, kind, device, ^amount, | one to four
          n > 5 | ^n = 5 | <, <=, > or >=
          n > 5 | ^NOT n < 5 | AND and OR
          n > 5 | n > ^5.00 | whole cents
          n > 5 | ^amount > 5 | No aggregate
          n > 5 | ^n > 5 OR COUNT(amount) <= 0 | empty window
          n > 5 | n > 5 ^ORDER BY n | nothing else
          n > 5 | n > 5 ^LIMIT 1 | nothing else
          n > 5 | n > 5 QUALIFY ^n > 1 | nothing else
          n > 5 | n > 5 ^DROP VIEW v | semicolon
          """)
  void whatIsOutsideTheSubsetIsRefusedWithItsPlace(String sound, String wrong, String allowed) {
    assertThat(VIEW).contains(sound);
    String marked = VIEW.replace(sound, wrong);
    String before = marked.substring(0, marked.indexOf('^'));

    SqlFault fault = catchThrowableOfType(SqlFault.class, () -> apply(marked.replace("^", "")));

    assertThat(fault)
        .hasMessageContaining(allowed)
        .hasMessageStartingWith(
            "Line %s, column %s: ",
            before.split("\n", -1).length, before.length() - before.lastIndexOf('\n'));
  }

  @Test
  void aLongListIsTakenButNoDepthThatWouldOverflowTheStack() {
    String list = IntStream.range(-9_000, 9_000).mapToObj(String::valueOf).collect(joining(","));
    View view = apply(VIEW.replace("> 0", "IN (" + list + ")")).views().get(0);

    assertThat(view.takes(new Object[] {"a", "m", "authorization", -8_999L, null})).isTrue();
    assertThat(view.takes(new Object[] {"a", "m", "authorization", 9_000L, null})).isFalse();
    for (String deep : new String[] {"(", "NOT ", "amount > 0 OR ", "- ", "ARRAY[", "CASE WHEN "}) {
      assertThatThrownBy(() -> apply(VIEW.replace("amount >", deep.repeat(20_000) + "amount >")))
          .isInstanceOf(SqlFault.class);
    }
  }

  @Test
  void aShortTextThatStandsForVeryMuchIsRefused() {
    String doubled = "CASE ".repeat(40) + "amount" + " WHEN 1 THEN 1 WHEN 2 THEN 2 END".repeat(40);
    String names =
        IntStream.range(0, 40)
            .mapToObj(i -> ", n%d + n%d AS n%d".formatted(i, i, i + 1))
            .collect(joining("", "AS n, COUNT(*) AS n0", ""));

    for (String sql :
        List.of(VIEW.replace("amount >", doubled + " >"), VIEW.replace("AS n", names))) {
      assertThatThrownBy(() -> apply(sql)).hasMessageContaining("too many parts");
    }
  }

  @Test
  void theLongestChainsOfOperatorsAreSavedAndRun() {
    for (String sql :
        List.of(
            VIEW.replace("amount >", "amount + ".repeat(940) + "amount >"),
            VIEW.replace("amount >", "amount < 0 OR ".repeat(470) + "amount >"),
            VIEW.replace("n > 5", "n + ".repeat(940) + "n > 5"),
            VIEW.replace("n > 5", "n * n + ".repeat(470) + "n > 5"))) {
      View view = apply(sql).views().get(0);

      assertThat(ViewCodec.decode(ViewCodec.encode(view)).equals(view)).isTrue();
      assertThat(view.takes(new Object[] {"a", "m", "authorization", 1L, null})).isTrue();
    }
  }

  @Test
  void aPatternWithManyWildcardsDoesNotTryEveryWay() {
    View view =
        apply(VIEW.replace("amount > 0", "key LIKE '" + "%a".repeat(100) + "%b'")).views().get(0);

    assertThat(view.takes(new Object[] {"a", "a".repeat(256), "signal", null, null})).isFalse();
    assertThat(view.takes(new Object[] {"a", "a".repeat(255) + "b", "signal", null, null}))
        .isTrue();
  }

  @Test
  void columnsMayHaveTheNamesOfUnitsAndOfTheWordsOfCase() {
    String columns = "ALTER TABLE events ADD day INT; ALTER TABLE events ADD end INT;";
    String age = "TIMESTAMPDIFF(DAY, TO_TIMESTAMP_LTZ(day, 0), event_time) > end";

    assertThat(apply(columns + VIEW.replace("amount > 0", age)).views()).hasSize(1);
    assertThat(
            apply(columns + VIEW.replace("amount >", "CASE WHEN day > 1 THEN `end` END >")).views())
        .hasSize(1);
  }

  @Test
  void aHugeNumberIsRefusedBeforeItIsParsed() {
    assertThatThrownBy(() -> apply(VIEW + "9".repeat(900_000)))
        .hasMessageContaining("1000 characters");
  }

  /** The build leaves out most of the jars that Calcite asks for. */
  @Test
  @Tag("slow")
  void noWordOfTheGrammarNeedsAClassThatIsMissing() {
    for (String word : SqlParserImplConstants.tokenImage) {
      for (String use :
          "@;@ '1';@'00';@();@('a');@(key, 1);key @ 'a';key IS @;CAST(key AS @)".split(";")) {
        String sql = VIEW.replace("COUNT(*)", use.replace("@", word.replace("\"", "")));
        if (sql.contains(" COUNT('a')")) {
          assertThat(apply(sql).views()).hasSize(1);
        } else {
          assertThatThrownBy(() -> apply(sql), "%s", sql).isInstanceOf(SqlFault.class);
        }
      }
    }
  }

  private static ViewCatalog apply(String text) {
    return SqlScript.apply(text, ViewCatalog.EMPTY, LIMITS);
  }
}
