package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.owner.state.WindowView;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Many short windows have an event each, and all of those come again within the horizon. */
class LongHorizonTest {
  private static final int WINDOWS = 1_500;
  private static final long BUDGET_BYTES = 128 << 10;
  private static final long LEAST_BYTES_EACH = 100;
  private static final long AGAIN = 20_000;
  private static final Settings SETTINGS =
      Settings.of(
          Map.of("window", "10ms", "horizon", "1d", "max_uncertainty", "10ms", "partitions", "1"));

  private final OwnerFixture fixture = new OwnerFixture(1, SETTINGS, BUDGET_BYTES, twice());

  /** The simulated world still leads to a killed process's objects. */
  private final Set<Object> ofKilledProcess = Collections.newSetFromMap(new IdentityHashMap<>());

  private static List<Event> twice() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < WINDOWS; i++) {
      events.add(authorization("a" + i, 1, 10L * i, 10L * i));
      events.add(authorization("a" + i, 2, AGAIN + i / 10, AGAIN + i / 10));
    }
    return events;
  }

  @Test
  void whatIsKeptOfOldWindowsSpills() {
    takeFirstCopies();

    assertThat(windowsAndSlots().size()).isLessThan(WINDOWS / 2);
    assertEachCountsOnce();
  }

  @Test
  void itAlsoSpillsDuringAStart() {
    takeFirstCopies();
    ofKilledProcess.addAll(windowsAndSlots());
    fixture.machine.kill();
    fixture.machine.start();
    fixture.feed();

    assertAllAreChargedAndFit();
    assertThat(windowsAndSlots().size()).isLessThan(WINDOWS / 2);
    assertEachCountsOnce();
  }

  @Test
  void aLostWriteOfItMakesNoResendCountTwice() throws IOException {
    takeFirstCopies();
    fixture.loseSpills();

    assertEachCountsOnce();
  }

  private void takeFirstCopies() {
    for (long time = 0; time < AGAIN; time += 2_000) {
      fixture.settle(ms(time));
      assertAllAreChargedAndFit();
    }
  }

  /** Their number rises until the ids spill, so only this holds at every moment. */
  private void assertAllAreChargedAndFit() {
    assertThat(fixture.heldBytes())
        .isBetween(LEAST_BYTES_EACH * windowsAndSlots().size(), BUDGET_BYTES);
  }

  private List<Object> windowsAndSlots() {
    List<Object> found = new ArrayList<>();
    ReachableBytes.sum(
        ((ShardGroup) fixture.feed().sink).shard(0),
        each -> {
          if (each.getClass().getSimpleName().equals("PageSlot") || each instanceof WindowView) {
            found.add(each);
          }
          return 0;
        });
    found.removeIf(ofKilledProcess::contains);
    return found;
  }

  private void assertEachCountsOnce() {
    // A partition that has started again has a new feed.
    fixture.settle(ms(AGAIN + 1_000));
    fixture.settle(ms(AGAIN + 1_000));
    List<Result> finals = fixture.finals(ms(AGAIN + 1_000));
    assertThat(finals).hasSize(WINDOWS).allMatch(result -> result.totals().sum() == 1);

    Query find = new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, "a700", ms(AGAIN));
    Answer.Found found = (Answer.Found) fixture.ask(find, Micros.SECOND);
    assertThat(found.event().savedStamp().earliest()).isEqualTo(ms(7_000));
  }
}
