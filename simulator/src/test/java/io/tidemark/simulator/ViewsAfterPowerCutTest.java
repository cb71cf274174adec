package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.testkit.KnownBug;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Alerts wait until the views have read their events again, which is free in simulated time. */
@Tag("slow")
class ViewsAfterPowerCutTest {
  private static final String SQL =
      """
      CREATE VIEW over%1$d AS SELECT device, COUNT(*) AS n
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' MINUTE))
      WHERE amount > %1$d GROUP BY device, window_start, window_end HAVING n > 1000;""";

  @Test
  void tenViewsOfTheSameEventsHaveLittleMoreToReadThanOne() {
    long forOne = eventsReadAfterAPowerCut(1);
    long forTen = eventsReadAfterAPowerCut(10);

    assertThat(forOne).isPositive();
    KnownBug.expectFailure(
        "replaced-views-lag-after-power-cuts", () -> assertThat(forTen).isLessThan(2 * forOne));
  }

  private static long eventsReadAfterAPowerCut(int views) {
    ViewCluster cluster = new ViewCluster(Map.of("partitions", "1", "horizon", "4s"));
    cluster.run(IntStream.range(0, views).mapToObj(SQL::formatted).collect(Collectors.joining()));
    for (int second = 0; second < 30; second++) {
      cluster.save(
          IntStream.range(100 * second, 100 * second + 100)
              .mapToObj(n -> Event.authorization("a" + n, "m", 100).withDevice("d"))
              .toList());
      cluster.world.runFor(SECOND);
    }
    cluster.restartAll();
    cluster.world.runFor(30 * SECOND);
    return cluster.count(Counter.VIEW_EVENTS_READ);
  }
}
