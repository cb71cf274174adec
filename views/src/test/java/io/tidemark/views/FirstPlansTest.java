package io.tidemark.views;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.wire.WireReader;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A view that 0.3.0 saved goes on giving what it gave. */
class FirstPlansTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT SUM(amount) AS a, COUNT(*) FILTER (WHERE device IN ('d', NULL)) AS b, COUNT(DISTINCT id) AS c
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
      WHERE NOT amount BETWEEN 1 AND 2 OR device IS NOT NULL AND 1 = 1
      GROUP BY key, window_start, window_end HAVING 20 > a AND c >= 1""";

  /** What 0.3.0 compiled that to. */
  private static final String PLAN =
      "c0843dc0843d01010301610162016304020203040002000103050001020001030300010404000203020104000001020000"
          + "01020300010304000000000102010104010201640101010004000000010201000228010205020400010304";

  private static final Bounds ONE = Bounds.of(1, 1, 1);

  private Layout layout =
      new Layout(Cluster.standard(1, Settings.DEFAULTS))
          .after(
              new Proposal(
                  0,
                  1,
                  new MemberChange.Define(
                      0,
                      0,
                      0,
                      List.of(),
                      List.of(),
                      List.of(new CompiledView("v", SQL, HexFormat.of().parseHex(PLAN))))));

  @Test
  void itsEmptySumIsZeroAndItsOwnTextChangesNothing() {
    assertThat(view().values(ofOneSignal())).containsExactly(Bounds.of(0, 0, 0), ONE, ONE);
    assertThat(ofOneSignal().grade(view().having())).isEqualTo(AlertGrade.CERTAIN);
    assertThat(SqlChange.compile(SQL, layout.schema(), layout.settings(), 0)).isEmpty();
  }

  /** Its client reads this much before it asks a node, which then tells it to upgrade. */
  @Test
  void aNewPlanBeginsAsThatReleaseExpects() {
    run(SQL.replace("GROUP BY key", "GROUP BY key, SUBSTRING(device, 2)"));

    WireReader plan = layout.schema().views().get(0).newest().view().plan();

    assertThat(List.of(plan.varint(), plan.varint())).containsOnly(1_000_000L);
    assertThat(plan.list(WireReader::natural)).containsExactly(ViewCatalog.KEY, ViewCatalog.ID);
    assertThat(plan.list(WireReader::string)).containsExactly("a", "b", "c");
  }

  @Test
  void aNewHavingKeepsItsStateAndItsZero() {
    long id = layout.schema().views().get(0).id();

    run(SQL.replace("20 > a", "30 > a"));

    assertThat(layout.schema().views().get(0).id()).isEqualTo(id);
    assertThat(ofOneSignal().grade(view().having())).isEqualTo(AlertGrade.CERTAIN);
  }

  @Test
  void anyOtherChangeMakesANewViewWhoseEmptySumIsNull() {
    run(SQL.replace("1 AND 2", "1 AND 3"));

    assertThat(view().values(ofOneSignal())).containsExactly(Bounds.NULL, ONE, ONE);
    assertThat(ofOneSignal().grade(view().having())).isEqualTo(AlertGrade.NONE);
  }

  private void run(String sql) {
    var change = SqlChange.compile(sql, layout.schema(), layout.settings(), 0).orElseThrow();
    layout = layout.after(new Proposal(5 * Micros.SECOND, 1, change));
  }

  private View view() {
    return ViewCodec.decode(layout.schema().views().get(0).newest().view());
  }

  private ViewTotals ofOneSignal() {
    Object[] row = {"s", "m", "signal", null, "d"};
    assertThat(view().takes(row)).isTrue();
    Partial partial = new Partial();
    partial.add(view(), row, view().hop().roles(1, 1, 0, Micros.SECOND));
    ViewTotals totals = new ViewTotals(view());
    totals.enter(partial);
    return totals;
  }
}
