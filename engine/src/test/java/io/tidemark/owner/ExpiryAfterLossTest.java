package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.lane.LostWindows;
import io.tidemark.lane.MissingEntries;
import io.tidemark.membership.LostHistory;
import io.tidemark.route.FeedSink;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After an outage longer than {@code keep}, a recomputation comes upon an accepted loss. */
class ExpiryAfterLossTest {
  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.of(Map.of("keep", "1h")), 64 << 20, events());
  private FeedSink recomputation;

  /** The gap begins with idle windows, which a recomputation does not store at once. */
  private static List<Event> events() {
    List<Event> events = steady(300, 4);
    events.removeIf(one -> new Range(ms(90_000), ms(149_000)).contains(one.stamp().earliest()));
    events.add(authorization("at-the-end-of-its-window", 1, 149_995, 149_995));
    return events;
  }

  /** The archive has the first 100 seconds, and then a gap of about as many. */
  @BeforeEach
  void beginToRecompute() {
    fixture.settle(ms(100_000));
    fixture.machine.kill();
    fixture.progress.columnStored(0, ms(200_000));
    fixture.passed = ms(7_200_000);
    fixture.machine.start();
    fixture.settle(ms(300_000));
    fixture.world.runUntil(() -> findRecomputation().isPresent(), 60 * Micros.SECOND);
    recomputation = findRecomputation().orElseThrow();
  }

  private Optional<FeedSink> findRecomputation() {
    return fixture.feeds.stream()
        .map(feed -> feed.sink)
        .filter(Recomputation.class::isInstance)
        .findFirst();
  }

  @Test
  void withheldWindowsExpireNoEarlierOnes() {
    recomputation.lost(
        new LostWindows(Ranges.of(ms(150_000), ms(160_000)), Ranges.NONE, Ranges.NONE));
    requireEarlierWindows();
  }

  @Test
  void norDoWindowsWhosePairsMayBeLost() {
    recomputation.lost(
        new LostWindows(Ranges.NONE, Ranges.of(ms(150_000), ms(150_000) + 1), Ranges.NONE));
    requireEarlierWindows();
  }

  @Test
  void norDoEntriesThatAreLostFromTheMiddleOfALane() {
    var lost = new MissingEntries(10, 20, ms(190_000), ms(191_000));
    fixture.lostHistory.addAll(List.of(new LostHistory.Item(0, 0, lost)));
    recomputation.removedBefore(lost.untilMicros() + 1);
    requireEarlierWindows();
  }

  private void requireEarlierWindows() {
    for (int second = 0; second < 10; second++) {
      List.copyOf(fixture.feeds).forEach(feed -> feed.deliver(ms(300_000), ms(300_000), 1));
      fixture.world.runFor(Micros.SECOND);
    }
    assertThat(fixture.result(KEY, ms(10_000)).totals().count()).as("stored").isEqualTo(4);
    assertThat(fixture.result(KEY, ms(110_000)).totals().count()).as("in the gap").isZero();
  }
}
