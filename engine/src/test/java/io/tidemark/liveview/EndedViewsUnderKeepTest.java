package io.tidemark.liveview;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.CompiledView;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EndedViewsUnderKeepTest {
  private static final int VIEWS = 100_000;

  /** It takes seconds. With a search of all ended views for each, it would take many minutes. */
  @Test
  @Tag("slow")
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepAsksOnlyTheViewsAroundItsEdge() {
    var world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.bootEmpty(host -> (from, message) -> {});
    Host host = world.machine(0).host();
    CompiledView rule =
        SqlChange.compile(
                "CREATE VIEW rule AS SELECT amount FROM events WHERE amount > 5000",
                Schema.EMPTY,
                Settings.DEFAULTS,
                0)
            .orElseThrow()
            .views()
            .get(0);
    byte[] plan = rule.plan().array();
    Layout layout = host.layout();
    for (int i = 0; i < VIEWS; i++) {
      List<String> dropped = i == 0 ? List.of() : List.of("rule" + (i - 1));
      var made = new CompiledView("rule" + i, rule.sql(), plan);
      var change = new MemberChange.Define(i, 0, 0, List.of(), dropped, List.of(made));
      layout = layout.after(new Proposal((i + 1) * 10 * SECOND, i, change));
    }
    host.adopt(layout);
    var plans = new ViewPlans(host);
    plans.followSchema();

    long edgeMicros = 500 * 10 * SECOND + 5 * SECOND;
    assertThat(plans.neededFrom(edgeMicros, edgeMicros + 20 * SECOND))
        .map(needed -> needed.outline.name())
        .containsExactlyInAnyOrder("rule499", "rule500", "rule501");
  }
}
