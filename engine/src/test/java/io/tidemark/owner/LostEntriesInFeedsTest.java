package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.signal;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.membership.IncompleteWindows.Windows;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The lanes have lost the events of seconds 150 up to 250, and the owner's archive ends at 100. It
 * either replays the lanes from there, or skips ahead and computes the gap afterwards.
 */
class LostEntriesInFeedsTest {
  private static final Ranges LOST = Ranges.of(ms(150_000), ms(250_000));

  /** By the clock, keep has passed all windows. Lost events must not be taken for removed ones. */
  private final OwnerFixture fixture =
      new OwnerFixture(1, Settings.of(Map.of("keep", "1h")), 64 << 20, survivors());

  private static List<Event> survivors() {
    return steady(500, 1).stream().filter(one -> !LOST.contains(one.stamp().earliest())).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incompleteWindowsAreComputedFromWhatIsLeft(boolean skipsAhead) {
    assertThat(missingAfterLoss(LOST, skipsAhead)).isEmpty();

    assertWindow(10, Status.FINAL, 1);
    assertWindow(140, Status.FINAL, 1);
    assertWindow(200, Status.INCOMPLETE, 0);
    assertWindow(260, Status.INCOMPLETE, 1);
    assertWindow(320, Status.FINAL, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalsThatRestOnLostEventsAreLeftToTheArchivesThatHaveThem(boolean skipsAhead) {
    assertThat(missingAfterLoss(Ranges.of(ms(240_000), ms(250_000)), skipsAhead))
        .hasSize(fixture.owner.partitions().size())
        .allMatch(lack -> lack.endsWith(Ranges.of(ms(149_000), ms(240_000)) + "."));

    int partition = fixture.partitionOf(KEY);
    assertWindow(140, Status.FINAL, 1);
    fixture.ask(new Query.KeyResult(partition, KEY, ms(149_000)), Answer.Missing.class);
    fixture.ask(new Query.KeyResult(partition, KEY, ms(239_000)), Answer.Missing.class);
    fixture.ask(
        new Query.FindEvent(partition, KEY, Kind.SIGNAL, "s209", ms(209_000)),
        Answer.Missing.class);
    assertWindow(240, Status.INCOMPLETE, 0);
    assertWindow(320, Status.FINAL, 1);
  }

  /** The shard is fed the windows before its first only for their ids, and without that signal. */
  @Test
  void aLookUpJustBeforeTheIncompleteWindowsCountsASignalThatOnlyTheArchiveHas() {
    Event lostSignal = signal("s", 99_990, 99_990);
    OwnerFixture owner =
        new OwnerFixture(List.of(authorization("a", 1, 99_985, 99_985), lostSignal));
    owner.removedBefore = ms(0);
    owner.settle(ms(100_000));
    owner.machine.kill();
    owner.lose(lostSignal);
    Windows incomplete = Windows.affectedBy(Ranges.of(ms(100_500), ms(101_000)), owner.settings);
    owner.losses =
        new AcceptedLosses(
            new IncompleteWindows(incomplete, Map.of()), Ranges.of(ms(99_000), ms(101_000)));
    owner.machine.start();
    assertThat(owner.feed().from).as("a gap makes it start empty").isLessThan(ms(99_000));
    owner.settle(ms(105_000));

    Query find =
        new Query.FindEvent(owner.partitionOf(KEY), KEY, Kind.AUTHORIZATION, "a", ms(99_985));
    Answer.Found found = owner.ask(find, Answer.Found.class);

    assertThat(found.status()).isEqualTo(Status.FINAL);
    assertThat(found.pairs().certain()).isOne();
  }

  @Test
  void aLookUpAmongLostTimesThatAreStillToBeComputedDoesNotSearchTheArchiveForThem() {
    restartAfterLoss(LOST, false);
    fixture.settle(ms(160_000));
    int feedsOpened = fixture.feedsOpened;

    Query find =
        new Query.FindEvent(fixture.partitionOf(KEY), KEY, Kind.SIGNAL, "s170", ms(170_000));

    assertThat(fixture.ask(find, Answer.NotFound.class).mayBeLost()).isTrue();
    assertThat(fixture.feedsOpened).as("it has not started again").isEqualTo(feedsOpened);
  }

  private List<String> missingAfterLoss(Ranges inNoArchive, boolean skipsAhead) {
    restartAfterLoss(inNoArchive, skipsAhead);
    fixture.settle(ms(500_000));
    return fixture.missingAfterFillingGaps(ms(500_000));
  }

  private void restartAfterLoss(Ranges inNoArchive, boolean skipsAhead) {
    fixture.settle(ms(100_000));
    fixture.machine.kill();
    var incomplete =
        new IncompleteWindows(Windows.affectedBy(inNoArchive, fixture.settings), Map.of());
    fixture.losses = new AcceptedLosses(incomplete, LOST);
    fixture.progress.columnStored(0, ms(skipsAhead ? 490_000 : 100_000));
    fixture.passed = ms(7_200_000);
    fixture.machine.start();
  }

  private void assertWindow(long second, Status status, long count) {
    Result result = fixture.result(KEY, ms(1000 * second));
    assertThat(result.totalsStatus()).isEqualTo(status);
    assertThat(result.totals().count()).isEqualTo(count);
  }
}
