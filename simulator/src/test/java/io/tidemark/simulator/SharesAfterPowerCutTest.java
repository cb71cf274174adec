package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.query.Answer;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A view whose keys lie in all partitions has a share in each, and all need the same events. */
@Tag("slow")
class SharesAfterPowerCutTest {
  private static final int PER_SECOND = 3_000;

  @Test
  void sixSharesThatCatchUpReadTheirEventsLessThanTwice() {
    ViewCluster cluster = new ViewCluster(Map.of("partitions", "6", "horizon", "4s"));
    cluster.run(
        """
        CREATE VIEW devices AS SELECT device, COUNT(*) AS n
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTE))
        GROUP BY device, window_start, window_end HAVING n > 1000;""");
    for (int second = 0; second < 120; second++) {
      cluster.save(
          IntStream.range(PER_SECOND * second, PER_SECOND * (second + 1))
              .mapToObj(n -> Event.authorization("a" + n, "m" + n % 97, 100).withDevice(device(n)))
              .toList());
      cluster.world.runFor(SECOND);
    }
    long readInTime = cluster.count(Counter.VIEW_EVENTS_READ);
    // So a job takes only some seconds of events, as it does under a heavy load.
    cluster.world.machines().forEach(machine -> machine.setMemoryBudget(16 << 20));

    cluster.restartAll();
    cluster.world.runFor(60 * SECOND);

    assertThat(cluster.count(Counter.VIEW_EVENTS_READ)).isBetween(readInTime, 2 * readInTime);
    for (int owner = 0; owner < 3; owner++) {
      Answer answer = cluster.read(owner, "devices", device(owner), cluster.world.nowMicros());
      assertThat(answer).isInstanceOf(Answer.ViewResults.class);
    }
  }

  private static String device(int number) {
    return "device-with-a-long-name-" + number;
  }
}
