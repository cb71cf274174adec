package io.tidemark.liveview;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.query.AlertPosition;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.testkit.world.World;
import io.tidemark.views.LiveViews;
import io.tidemark.views.Partial;
import io.tidemark.views.ViewCatalog;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two steps of an incomplete time have come from two owners, and only one of those has an event
 * whose stamp touches both.
 */
class HalfStraddlerTest {
  private static final Ranges INCOMPLETE = Ranges.of(4 * SECOND, 6 * SECOND);

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private ViewPlan plan;
  private Stepper stepper;

  @ParameterizedTest
  @CsvSource({
    "SUM(amount), 4", "SUM(amount), 5",
    "COUNT(DISTINCT id), 4", "COUNT(DISTINCT id), 5",
    "MAX(amount), 4", "MAX(amount), 5"
  })
  void theViewGoesOnAndItsLaterFinalsAreRight(String aggregate, long stepWithIt)
      throws IOException {
    world.boot(host -> (from, message) -> {});
    ViewContext context =
        new ViewContext(
            world.machine(0).host(),
            () -> 0,
            partition -> List.of(0),
            () -> IncompleteWindows.NONE);
    plan = planOf(aggregate);
    stepper = new Stepper(context, plan, plan.neededFromMicros(0), plan.outline.firstEndMicros());
    for (long step = 2; step < 20; step++) {
      add("busy", "b" + step, 1, step, step * SECOND, step * SECOND);
    }
    add("shop", "before", 1, 3, 3 * SECOND, 3 * SECOND);
    add("shop", "half", 9, stepWithIt, 4_900 * MILLI, 5_200 * MILLI);
    add("shop", "later", 1, 12, 12 * SECOND, 12 * SECOND);

    stepper.advance(plan, 20 * SECOND, INCOMPLETE);

    List<ViewResult> finals =
        stepper
            .alerts
            .page(
                plan.live,
                AlertPosition.before(10 * SECOND),
                AlertPosition.before(20 * SECOND),
                1 << 20)
            .orElseThrow()
            .results();
    assertThat(finals).map(ViewResult::grade).containsExactly(AlertGrade.CERTAIN, AlertGrade.NONE);
    assertThat(finals.get(0).values()).containsExactly(Bounds.of(1, 1, 1));
    List<ViewKey> shop = List.of(ViewKey.of(List.of("shop")));
    for (long end = 5 * SECOND; end <= 9 * SECOND; end += SECOND) {
      assertThat(KeyReader.results(context, plan, stepper.store, shop, end, end).orElseThrow())
          .hasSize(1);
    }
  }

  private static ViewPlan planOf(String aggregate) {
    String sql =
        """
        CREATE VIEW v AS SELECT %s AS n
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND))
        GROUP BY key, window_start, window_end HAVING n > 0""";
    Layout layout = new Layout(Cluster.standard(1, Settings.DEFAULTS));
    var change = SqlChange.compile(sql.formatted(aggregate), layout.schema(), layout.settings(), 0);
    Schema schema = layout.after(new Proposal(0, 1, change.orElseThrow())).schema();
    return new ViewPlan(
        schema.views().get(0), new LiveViews().of(schema).get(0), schema, layout.settings());
  }

  private void add(String key, String id, long amount, long step, long earliest, long latest) {
    Object[] row = ViewCatalog.newRow();
    row[ViewCatalog.ID] = id;
    row[ViewCatalog.AMOUNT] = amount;
    WireWriter entry = new WireWriter().bytes(ViewKey.of(List.of(key)).bytes());
    int roles = plan.view.hop().roles(earliest, latest, plan.startOf(step), plan.startOf(step + 1));
    Partial.writeEvent(plan.view, row, roles, entry);
    stepper
        .pending
        .computeIfAbsent(step, unused -> new ArrayList<>())
        .add(new Partials.Piece(step, 0, new WireWriter().bytes(entry.toBytes()).toBytes()));
  }
}
