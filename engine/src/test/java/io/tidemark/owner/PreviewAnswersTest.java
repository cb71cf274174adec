package io.tidemark.owner;

import static io.tidemark.owner.EventFixtures.KEY;
import static io.tidemark.owner.EventFixtures.authorization;
import static io.tidemark.owner.EventFixtures.ms;
import static io.tidemark.owner.EventFixtures.steady;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Status;
import io.tidemark.time.Micros;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stall has used up the memory, and a preview has begun between an event and its resend. */
class PreviewAnswersTest {
  private static final long RESENT_IN = ms(55_000);

  private final OwnerFixture fixture = new OwnerFixture(1, Settings.DEFAULTS, 256 << 10, events());
  private final int partition = fixture.partitionOf(KEY);

  private static List<Event> events() {
    List<Event> events = steady(30, 100);
    events.add(authorization("resent", 1200, 30_500, 30_500));
    events.add(authorization("resent", 1200, 55_500, 55_500));
    events.add(authorization("new", 1200, 56_500, 56_500));
    return events;
  }

  @BeforeEach
  void stall() {
    fixture.settle(ms(0), ms(31_000));
    fixture.passed = ms(50_000);
    fixture.world.runFor(3 * Micros.SECOND);
    assertThat(fixture.feeds).hasSize(2);
    fixture.passed = ms(100_000);
  }

  private void feedThePreview() {
    fixture.feeds.get(1).deliver(ms(0), ms(60_000), 1);
    fixture.world.runFor(Micros.SECOND);
  }

  @Test
  void aPreviewWhoseFeedLeavesEventsOutGoesOnWithoutAnArchive() {
    fixture.removedBefore = ms(52_000);
    feedThePreview();

    assertThat(fixture.result(KEY, ms(56_000)).totals().count()).isEqualTo(1);
    Query pairs = new Query.Pairs(partition, KEY, ms(56_000), Grade.POSSIBLE, null, null, 10);
    assertThat(fixture.ask(pairs, Answer.PairPage.class).isFinal()).isFalse();
  }

  @Test
  void aFinalListIsNotReplacedByThePreviews() {
    feedThePreview();
    Query list = new Query.Events(partition, KEY, RESENT_IN, 10);
    assertThat(fixture.ask(list, 0))
        .isEqualTo(new Answer.Events(Status.PROVISIONAL, List.of(), null, ms(0)));
    Query later = new Query.Events(partition, KEY, ms(56_000), 10);
    assertThat(fixture.ask(later, Answer.Events.class).events()).as("the preview's").hasSize(1);

    fixture.settle(ms(58_000));

    assertThat(fixture.feeds).as("the preview is still open").hasSize(2);
    assertThat(fixture.ask(list, 0)).isEqualTo(new Answer.Events(true, List.of()));
  }
}
