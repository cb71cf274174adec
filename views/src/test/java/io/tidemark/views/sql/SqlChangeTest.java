package io.tidemark.views.sql;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.views.AlertRule;
import io.tidemark.views.LiveView;
import io.tidemark.views.LiveViews;
import io.tidemark.views.View;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.ViewCodec;
import io.tidemark.views.expr.Expression.Literal;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SqlChangeTest {
  private static final String CARD = "ALTER TABLE events ADD COLUMN card STRING;";

  private final LiveViews live = new LiveViews();
  private Layout layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));

  @Test
  void aViewIsReadBackAsItWasCompiled() {
    String script =
        CARD
            + view(
                "card IN ('b', 'a', NULL) OR NOT (amount BETWEEN -5 AND 7 AND device IS NULL)",
                "n > 3 AND SUM(amount) FILTER (WHERE key <> 'x') <= -9 OR COUNT(DISTINCT key) >= 2");
    run(script, 5 * SECOND + 1);

    Layout read = Layout.read(new WireReader(layout.writeTo(new WireWriter()).toBytes()));

    assertThat(read.schema()).isEqualTo(layout.schema());
    assertThat(live.of(read.schema()).get(0).newest())
        .isEqualTo(
            SqlScript.apply(script, ViewCatalog.EMPTY, new ViewLimits(1, Long.MAX_VALUE))
                .views()
                .get(0));
    assertThat(only().sinceMicros()).isEqualTo(6 * SECOND);
  }

  @Test
  void aViewThatAnEarlierReleaseMisreadIsMendedByItsOwnText() {
    String text = view("amount > 0", "n > 1");
    run(CARD + text, 0);
    View right = only().newest();
    var misread =
        new View(
            right.name(),
            right.sql(),
            right.hop(),
            Literal.TRUE,
            right.keyColumns(),
            right.keys(),
            right.aggregates(),
            right.selected(),
            right.having(),
            right.usedColumns(),
            false,
            null);
    layout =
        layout.after(
            new Proposal(
                SECOND,
                1,
                new MemberChange.Define(
                    1,
                    0,
                    0,
                    List.of(),
                    List.of(right.name()),
                    List.of(ViewCodec.encode(misread)))));
    assertThat(only().newest()).isEqualTo(misread);

    run(text, 5 * SECOND);

    assertThat(only().newest()).isEqualTo(right);
  }

  @Test
  void aSavedViewThatNamesAnAggregateWhichItLacksIsMalformed() {
    run(CARD + view("card IS NOT NULL", "n > 1"), 0);
    View right = only().newest();

    for (boolean inRule : List.of(true, false)) {
      View forged =
          new View(
              right.name(),
              right.sql(),
              right.hop(),
              right.where(),
              right.keyColumns(),
              right.keys(),
              List.of(),
              inRule ? List.of() : right.selected(),
              inRule ? right.having() : AlertRule.never(),
              right.usedColumns(),
              false,
              null);
      assertThatThrownBy(() -> ViewCodec.decode(ViewCodec.encode(forged)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void theDeepestConditionIsReadBack() {
    run(CARD + view("NOT ".repeat(950) + "card IS NOT NULL", "n > 1"), 0);

    assertThat(only().newest().takes(new Object[] {"i", "k", "signal", null, null, "c"})).isTrue();
  }

  @Test
  void onlyANewHavingKeepsTheState() {
    run(CARD + view("amount > 0", "n > 1"), 0);
    run(view("amount > 0", "n > 5"), 5 * SECOND);
    assertThat(List.of(only().id(), only().sinceMicros())).containsExactly(1L, SECOND);
    assertThat(only().at(6 * SECOND).view().sql()).endsWith("n > 1");
    assertThat(only().at(7 * SECOND).view().sql()).endsWith("> 5");

    run(view("amount > 0", "SUM(amount) > 5"), 7 * SECOND);
    assertThat(List.of(only().id(), only().sinceMicros(), only().fromMicros()))
        .as("a new aggregate is counted beside the old ones, from the same time")
        .containsExactly(7 * SECOND, SECOND, 8 * SECOND);
    assertThat(only().newest().aggregates()).hasSize(2);
    assertThat(only().originAt(9 * SECOND).version()).isEqualTo(3);

    run(view("amount > 1", "n > 1"), 9 * SECOND);
    assertThat(List.of(only().id(), only().sinceMicros())).containsExactly(9 * SECOND, 10 * SECOND);
    assertThat(
            SqlChange.compile(view("amount > 1", "n > 1"), layout.schema(), layout.settings(), 0))
        .isEmpty();

    run("DROP VIEW V;" + view("amount > 1", "n > 1"), 11 * SECOND);
    assertThat(List.of(only().id(), only().sinceMicros()))
        .containsExactly(11 * SECOND, 12 * SECOND);
    run("DROP VIEW v", 12 * SECOND);
    assertThat(live.of(layout.schema())).isEmpty();
  }

  @Test
  void aViewBeginsAfterTheClockOfAHeldLaneButWithinAHorizon() {
    String script = CARD + view("amount > 0", "n > 1");
    for (long[] times : new long[][] {{4, 5}, {9_999, 31}}) {
      var change = SqlChange.compile(script, layout.schema(), layout.settings(), times[0] * SECOND);
      Schema schema = layout.after(new Proposal(0, 1, change.orElseThrow())).schema();
      assertThat(schema.views().get(0).sinceMicros()).isEqualTo(times[1] * SECOND);
    }
  }

  @Test
  void ofTwoScriptsForOneSchemaTheLaterIsRejected() {
    MemberChange later = compile("ALTER TABLE events ADD COLUMN score BIGINT");
    run(CARD, 0);

    assertThat(layout.objection(later)).contains(Schema.OVERTAKEN);
  }

  @Test
  void limitsAreStated() {
    assertThatThrownBy(
            () -> compile(CARD + view("amount > 0", "n > 1").replace("'1' SECOND", "'25' HOURS")))
        .isInstanceOf(SqlFault.class)
        .hasMessageContaining("at most");
    String padded = "/*" + " ".repeat(Schema.MAX_CHANGE_BYTES) + "*/ amount > 0";
    assertThat(layout.objection(compile(CARD + view(padded, "n > 1"))).orElseThrow())
        .contains("the limit is 262144");
  }

  @Test
  @Tag("slow")
  void onlyPresentViewsCountAgainstTheirLimit() {
    String list = "/*" + " ".repeat(240 << 10) + "*/ amount > ";
    run(CARD, 0);
    for (int change = 0; change < 50; change++) {
      run(view(list + change, "n > 1"), change * SECOND);
    }
    assertThat(layout.schema().savedBytes()).isGreaterThan(Schema.MAX_PRESENT_BYTES);
    assertThat(
            Layout.read(new WireReader(layout.writeTo(new WireWriter()).toBytes()))
                .schema()
                .ended())
        .hasSize(49);

    for (int other = 1; other < 34; other++) {
      run(view(list + 0, "n > 1").replace("VIEW v", "VIEW v" + other), 60 * SECOND);
    }
    String oneMore = view(list + 0, "n > 1").replace("VIEW v", "VIEW more");
    assertThat(layout.objection(compile(oneMore)).orElseThrow()).contains("Drop or shorten");
    assertThat(layout.objection(compile("DROP VIEW v1;" + oneMore))).isEmpty();
  }

  private static String view(String where, String having) {
    return "CREATE OR REPLACE VIEW v AS SELECT card, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) WHERE %s GROUP BY card, window_start, window_end HAVING %s;"
        .formatted(where, having);
  }

  private MemberChange compile(String script) {
    return SqlChange.compile(script, layout.schema(), layout.settings(), 0).orElseThrow();
  }

  @Test
  void aSubqueryCannotCompareASignalWithAValueThatComesOfAnother() {
    String near =
        "s.kind = 'signal' AND s.key = %1$s.key AND s.event_time BETWEEN %1$s.event_time AND %1$s.event_time";
    String script =
        """
      CREATE VIEW v AS SELECT * FROM (
        SELECT CASE WHEN EXISTS (SELECT 1 FROM events s WHERE %s) THEN 1 ELSE 0 END AS seen
        FROM events a WHERE a.kind = 'authorization') b
      WHERE EXISTS (SELECT 1 FROM events s WHERE %s AND s.amount <> b.seen)"""
            .formatted(near.formatted("a"), near.formatted("b"));

    assertThatThrownBy(() -> compile(script)).hasMessageContaining("This comes of EXISTS");
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nestedCasesOfOneValueAreRefusedWithoutWalkingEveryPath() {
    String value = "amount";
    for (int level = 0; level < 60; level++) {
      value = "CASE " + value + " WHEN 1 THEN 2 WHEN 2 THEN 3 WHEN 3 THEN 4 END";
    }
    String script = "CREATE VIEW v AS SELECT " + value + " AS band FROM events";

    assertThatThrownBy(() -> compile(script)).hasMessageContaining("too many parts");
  }

  @Test
  void aScriptEndsAtTheNextViewOnceItsCallerHasGone() {
    String script = "CREATE VIEW v AS SELECT amount FROM events; not even SQL";
    Runnable gone =
        () -> {
          throw new IllegalStateException("gone");
        };

    assertThatThrownBy(() -> SqlChange.compile(script, layout.schema(), layout.settings(), 0, gone))
        .hasMessage("gone");
  }

  private void run(String script, long timeMicros) {
    layout = layout.after(new Proposal(timeMicros, 1, compile(script)));
  }

  private LiveView only() {
    assertThat(live.of(layout.schema())).hasSize(1);
    return live.of(layout.schema()).get(0);
  }
}
