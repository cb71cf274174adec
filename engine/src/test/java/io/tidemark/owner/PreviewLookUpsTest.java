package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.history.Ranges;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.KnownBug;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Finals are held at 5 s, the exact shard has the first 30 s, and only a preview passes barriers.
 */
class PreviewLookUpsTest {
  private AcceptedLosses losses = AcceptedLosses.NONE;
  private OwnerFixture fixture;
  private OwnerFixture.Feed preview;

  private void holdUntil(long millis) {
    List<Event> events = new ArrayList<>(steady(30, 100));
    events.add(authorization("between", 1, 35_000, 35_000));
    events.add(authorization("new", 1, millis, millis));
    fixture = new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 512 << 10, events);
    fixture.accept(losses);
    fixture.settle(ms(5_000), ms(30_000));
    fixture.passed = ms(millis);
    fixture.world.runFor(3 * Micros.SECOND);
    preview = fixture.feeds.get(1);
    preview.deliver(ms(5_000), ms(millis + 1), 1);
    preview.barrier = 1;
    assertThat(fixture.owner.passedBarrier(0)).isOne();
  }

  private static Query find(String id) {
    return new Query.FindEvent(0, KEY, Kind.AUTHORIZATION, id, null);
  }

  @Test
  void onlyWhatNeitherHasIsDenied() {
    holdUntil(50_000);

    fixture.ask(find("absent"), Answer.NotFound.class);
    fixture.ask(find("a2999"), Answer.Found.class);
    fixture.ask(find("new"), Answer.Found.class);
    assertThat(fixture.ask(find("between"), 0)).isNotInstanceOf(Answer.NotFound.class);
  }

  @Test
  void aHoldThatMovesGetsAPreviewTooButASlowCatchUpDoesNot() {
    fixture =
        new OwnerFixture(1, Settings.of(Map.of("partitions", "1")), 512 << 10, steady(30, 100));
    fixture.settle(ms(0), ms(30_000));
    fixture.passed = ms(50_000);

    moveTheFrontierFor3Seconds();
    assertThat(fixture.feeds).hasSize(1);

    fixture.feed().stragglers = new int[] {0};
    moveTheFrontierFor3Seconds();
    assertThat(fixture.feeds).hasSize(2);
  }

  private void moveTheFrontierFor3Seconds() {
    for (int step = 0; step < 6; step++) {
      long next = fixture.feed().frontier().micros() + 1;
      fixture.feed().deliver(next, next, 1);
      fixture.world.runFor(Micros.SECOND / 2);
    }
  }

  @Test
  void anEventThatWasLeftInTheLanesIsFound() {
    holdUntil(50_000);

    Answer answer = fixture.ask(find("between"), 0);

    KnownBug.expectFailure(
        "look-up-of-event-left-in-lanes",
        () -> assertThat(answer).isInstanceOf(Answer.Found.class));
  }

  @Test
  void nothingIsDeniedIfThePreviewsIdsDoNotReachBackToTheFrontier() {
    holdUntil(200_000);

    fixture.ask(find("between"), Answer.Unavailable.class);
  }

  @Test
  void nothingIsDeniedIfThePreviewWasFedWithoutRemovedEvents() {
    holdUntil(50_000);
    preview.sink.removedBefore(ms(40_000));

    fixture.ask(find("absent"), Answer.Unavailable.class);
  }

  @Test
  void nothingIsDeniedIfThePreviewWasFedWithoutLostEvents() {
    Ranges lost = Ranges.of(ms(36_000), ms(40_000));
    losses =
        new AcceptedLosses(
            new IncompleteWindows(
                IncompleteWindows.Windows.affectedBy(lost, Settings.DEFAULTS), Map.of()),
            lost);
    holdUntil(50_000);

    assertThat(fixture.ask(find("absent"), Answer.NotFound.class).mayBeLost()).isTrue();
  }

  @Test
  void nothingIsDeniedIfThePreviewEndsDuringTheLookUp() {
    holdUntil(50_000);

    List<Answer> answers = fixture.askLater(find("between"), 0);
    fixture.passed = ms(5_000);
    ((PartitionGroup) fixture.feeds.get(0).sink).everySecond();
    assertThat(fixture.feeds).doesNotContain(preview);
    fixture.world.runFor(Micros.SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Unavailable.class);
  }
}
