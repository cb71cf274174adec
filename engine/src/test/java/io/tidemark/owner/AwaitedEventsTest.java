package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.Counter;
import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.Milestone;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Behind a backlog, a final waits only for the events that bear on it. */
class AwaitedEventsTest {
  private static final Settings SETTINGS = Settings.of(Map.of("partitions", "1"));

  /** By a window's end, how much had been taken when its totals were final. */
  private final Map<Long, Long> takenBytes = new HashMap<>();

  private record Spy(Host real, Map<Long, Long> takenBytes) implements ForwardingHost {
    @Override
    public Tuning tuning() {
      return size -> size == SizeLimit.CATCH_UP_SLICE_BYTES ? 1 : size.usual();
    }

    @Override
    public void reached(Milestone milestone, long windowEndMicros) {
      if (milestone == Milestone.COMPUTED) {
        takenBytes.put(windowEndMicros, counters().get(Counter.EVENT_BYTES_COMPUTED));
      }
    }
  }

  private OwnerFixture ownerWithBacklog(long lastFrontier) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      events.add(signal("near" + i, 1_000 + i, 1_000 + i));
    }
    events.add(authorization("far", 5, 995, 995));
    OwnerFixture fixture =
        new OwnerFixture(1, SETTINGS, 64 << 20, events, host -> new Spy(host, takenBytes));
    fixture.feed().deliverOnly(ms(900), event -> false);
    fixture.world.runFor(Micros.SECOND);

    fixture.feed().deliverOnly(ms(950), event -> event.id().equals("near99"));
    fixture.feed().deliverOnly(ms(990), event -> event.id().startsWith("near"));
    fixture.feed().deliverOnly(lastFrontier, event -> true);
    fixture.world.runFor(Micros.SECOND);
    return fixture;
  }

  @Test
  void theNextWindowsEventsWaitForThisWindowsTotals() {
    OwnerFixture fixture = ownerWithBacklog(ms(1_100));

    long allBytes = fixture.machine.host().counters().get(Counter.EVENT_BYTES_COMPUTED);
    assertThat(takenBytes.get(ms(1_000))).isLessThan(allBytes / 10);
    assertNothingIsLeftOut(fixture);
  }

  @Test
  void aFrontierThatLeapsIsNotFollowedWindowByWindow() {
    OwnerFixture fixture = ownerWithBacklog(ms(1_000_000));

    assertThat(takenBytes).hasSizeLessThan(5);
    assertNothingIsLeftOut(fixture);
  }

  private static void assertNothingIsLeftOut(OwnerFixture fixture) {
    fixture.settle(ms(3_000));
    List<Result> finals = fixture.finals(ms(2_000));
    assertThat(finals.get(0).pairs().certain()).isEqualTo(6);
    assertThat(finals.get(1).totals().signals()).isEqualTo(100);
  }
}
