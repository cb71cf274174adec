package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Bounds;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.world.World;
import io.tidemark.views.sql.SqlChange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Provisional reads of windows that have only just begun. */
@Tag("slow")
class FutureViewWindowsTest {
  private static final long STEP_MICROS = 100 * MILLI;
  private static final String SQL =
      """
      CREATE VIEW ids AS SELECT key, COUNT(DISTINCT id) AS ids
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '0.100' SECOND, INTERVAL '7' SECOND))
      GROUP BY key, window_start, window_end""";

  private final Settings settings = Settings.of(Map.of("window", "100ms"));
  private final BareCluster cluster = new BareCluster(settings, 0, 1, 2);
  private final World world = cluster.world;

  @Test
  void aStampThatReachesOverAllStoredStepsStraddles() {
    world.machines().forEach(machine -> machine.setClock(0, 200 * MILLI, 0));
    cluster.agree(SqlChange.compile(SQL, Schema.EMPTY, settings, 0).orElseThrow());
    world.runFor(8 * SECOND);
    for (int sent = 0; sent < 40; sent++) {
      EventWriter batch = new EventWriter(64);
      batch.add(Event.authorization("a" + sent, "k", 5).withSent(world.nowMicros()));
      cluster.on(0, node -> node.submit(batch.batch(), receipts -> {}));
      world.runFor(50 * MILLI);
    }
    world.network().isolate(0);
    long newestEnd = settings.windowOf(world.nowMicros()) + 7 * SECOND;
    world.runFor(SECOND);

    List<Bounds> counts =
        LongStream.range(0, 15).mapToObj(back -> idsAt(newestEnd - back * STEP_MICROS)).toList();

    assertThat(counts)
        .allSatisfy(
            ids -> assertThat(ids.decimalLow()).isBetween(BigDecimal.ZERO, ids.decimalValue()));
    assertThat(counts)
        .anyMatch(ids -> ids.decimalLow().signum() == 0 && ids.decimalHigh().signum() > 0);
    assertThat(counts.get(14).low()).isPositive();
  }

  private Bounds idsAt(long endMicros) {
    Schema schema = world.layout().schema();
    ViewOutline view = ViewOutline.of(schema, schema.views().get(0));
    ViewKey key = ViewKey.of(List.of("k"));
    Query query =
        new Query.KeyOfView(
            view.partitionOf(key, world.layout().partitions()), view.id(), key, endMicros);
    List<Answer> answers = new ArrayList<>();
    cluster.on(0, node -> node.querySender().ask(0, query, 0, answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());
    assertThat(answers.get(0)).isInstanceOf(Answer.ViewResults.class);
    return ((Answer.ViewResults) answers.get(0)).results().get(0).values().get(0);
  }
}
