package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.history.SeriesId;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.result.Totals;
import io.tidemark.testkit.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An owner starts again without its ids, and is fed two horizons of windows that its archive has.
 * It takes a resend in one of them for a first copy, and its frontier rests on that window's end.
 */
class WarmUpAnswersTest {
  private static final long WINDOW = ms(45_000);
  private static final Event STRADDLER = authorization("straddler", 7, 45_800, 46_100);
  private static final Totals RIGHT = new Totals(1, 7, 0, 7, 0);

  private final OwnerFixture fixture = new OwnerFixture(events());
  private final int partition = fixture.partitionOf(KEY);

  private static List<Event> events() {
    List<Event> events = new ArrayList<>();
    events.add(authorization("resent", 100, 25_000, 25_000));
    events.add(authorization("resent", 100, 45_500, 45_500));
    events.add(STRADDLER);
    for (long at = 50_000; at < 100_000; at += 1000) {
      events.add(authorization("later" + at, 1, at, at));
    }
    return events;
  }

  /** Starts the owner again after damage to its archive. */
  WarmUpAnswersTest() {
    fixture.settle(ms(46_500));
    assertThat(fixture.result(KEY, WINDOW).totals()).isEqualTo(RIGHT);
    fixture.settle(ms(100_000));
    fixture.machine.kill();
    SimulatedDisk disk = fixture.machine.disk();
    String newest =
        disk.paths().stream()
            .filter(path -> path.startsWith(SeriesId.archive(partition).folder() + "/"))
            .filter(path -> path.endsWith(".open"))
            .findAny()
            .orElseThrow();
    disk.corrupt(newest, disk.size(newest) / 4);
    fixture.machine.start();
    assertThat(fixture.feed().from).isBetween(ms(26_000), WINDOW);
    fixture.settle(ms(46_000));
  }

  @Test
  void aKeysResultIsTheStoredOne() {
    Result result = fixture.result(KEY, WINDOW);

    assertThat(result.totals()).isEqualTo(RIGHT);
    assertThat(result.stage()).isEqualTo(Stage.FINAL);
  }

  @Test
  void aWindowsListingIsTheStoredOne() {
    Answer.Blocks listing = fixture.ask(new Query.Window(partition, WINDOW), Answer.Blocks.class);

    assertThat(listing.blocks().get(0).toList()).map(Result::totals).containsExactly(RIGHT);
  }

  @Test
  void aListOfEventsIsTheStoredOneAndIsFinal() {
    assertThat(fixture.ask(new Query.Events(partition, KEY, WINDOW, 10), 0))
        .isEqualTo(new Answer.Events(true, List.of(STRADDLER)));
  }

  @Test
  void aLookUpOfTheResendGivesTheFirstCopy() {
    for (Long sent : Arrays.asList(null, ms(25_000), ms(70_000))) {
      Query find = new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, "resent", sent);
      assertThat(fixture.ask(find, Answer.Found.class).event()).isEqualTo(events().get(0));
    }
  }
}
