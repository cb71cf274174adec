package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.OldStatements;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drop, long after an old statement has left a key raised. */
@Tag("slow")
class LeftRaisedTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT SUM(amount) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '9' SECOND))
      WHERE amount > %d GROUP BY key, window_start, window_end HAVING total > 100""";

  private final List<String> got = new ArrayList<>();
  private BareCluster cluster;

  @ParameterizedTest
  @ValueSource(strings = {"1h", "20s"})
  void itClearsThatKey(String keep) {
    cluster = new BareCluster(Settings.of(Map.of("horizon", "2s", "keep", keep)), 0, 1, 2);
    var world = cluster.world;
    cluster.agree(compile(SQL.formatted(0)));
    world.runFor(2 * SECOND);
    EventWriter batch = new EventWriter(64);
    batch.add(Event.authorization("a", "shop", 900).withSent(world.nowMicros()));
    cluster.on(1, node -> node.submit(batch.batch(), receipts -> {}));
    world.runFor(2 * SECOND);
    cluster.agree(OldStatements.of(compile(SQL.formatted(1))));
    world.runFor(300 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    cluster.awaitWhole();
    var host = world.machine(0).host();
    var reads = HedgedReads.at(0, host::layout, cluster.node(0).querySender(), host.loop());
    var view = ViewOutline.newest(world.layout().schema(), "v").orElseThrow();
    readOn(new AlertSubscription(reads, view, AlertPosition.before(world.nowMicros())));
    cluster.agree(compile("DROP VIEW v"));
    world.runFor(20 * SECOND);

    assertThat(got).containsExactly("shop none", AlertSubscription.DROPPED.toString());
  }

  private void readOn(AlertSubscription subscription) {
    subscription.next(
        batch -> {
          batch.alerts().forEach(one -> got.add(one.ownKey().get(0) + " " + one.grade().code()));
          Answer end = batch.end();
          if (end == null) {
            readOn(subscription);
          } else {
            got.add(end.toString());
          }
        });
  }

  private MemberChange.Define compile(String sql) {
    var layout = cluster.world.layout();
    return SqlChange.compile(sql, layout.schema(), layout.settings(), cluster.world.nowMicros())
        .orElseThrow();
  }
}
