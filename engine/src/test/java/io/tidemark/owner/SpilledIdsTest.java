package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Totals;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Events come in second 0, their ids spill, and the same events come again in second 5. */
class SpilledIdsTest {
  private static final int EVENTS = 2_000;

  private final OwnerFixture fixture = new OwnerFixture(1, Settings.DEFAULTS, 16 << 10, twice());
  private final SimulatedDisk disk = fixture.machine.disk();

  private static List<Event> twice() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) {
      events.add(authorization("a" + i, 1, 0, 0));
      events.add(authorization("a" + i, 1, 5_000, 5_000));
    }
    return events;
  }

  @Test
  void aLostWriteOfSpilledIdsMakesNoResendCountTwice() throws IOException {
    spill();
    fixture.loseSpills();

    assertEachCountsOnce();
  }

  @Test
  void spilledIdsThatAreCutShortMakeNoResendCountTwice() throws IOException {
    disk.open(spill()).truncate(100);

    assertEachCountsOnce();
  }

  @Test
  void aLookUpInSpilledIdsThatCannotBeReadDeniesNothingAndStopsNoNode() {
    spill();
    disk.failReads(1);

    Query find = new Query.FindEvent(fixture.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a1", null);
    fixture.ask(find, Answer.Unavailable.class);

    disk.failReads(0);
    fixture.world.runFor(Micros.SECOND);
    assertEachCountsOnce();
    assertThat(fixture.machine.host().counters().get(Counter.ARCHIVE_REBUILDS))
        .as("an error is not damage")
        .isZero();
  }

  @Test
  void aFullDiskKeepsIdsOnTheHeap() {
    spill();
    disk.fill(0);

    assertEachCountsOnce();
  }

  private String spill() {
    for (int second = 1; second < 5; second++) {
      fixture.settle(ms(1_000L * second));
    }
    List<String> files = fixture.spillFiles();
    assertThat(files).hasSize(1);
    return files.get(0);
  }

  private void assertEachCountsOnce() {
    // A partition that has started again has a new feed.
    fixture.settle(ms(8_000));
    fixture.settle(ms(8_000));
    assertThat(fixture.result(KEY, ms(5_000)).totals()).isEqualTo(Totals.ZERO);
    assertThat(fixture.finals(ms(8_000)))
        .singleElement()
        .satisfies(result -> assertThat(result.totals().count()).isEqualTo(EVENTS));
  }
}
