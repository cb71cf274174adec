package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.Identities;
import io.tidemark.event.Event;
import io.tidemark.time.Stamp;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageRunsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aPageThatIsUsedAgainKnowsItsRunsAfterEachAppendAndSoDoesItsCopy() {
    EventPage page = new EventPage();
    int[] all = IntStream.range(0, EventPage.MAX_EVENTS).toArray();
    for (int usualRun : new int[] {1, 5_000, 3, 64, 200}) {
      page.clear();
      EventColumns source = eventsInRunsOf(usualRun);
      for (int from = 0, to; from < all.length; from = to) {
        to = Math.min(all.length, from + random.nextInt(1, 200));
        page.append(source, all, from, to, new Identities());

        int[] expected = IntStream.range(0, to).map(page.events::runEnd).toArray();
        assertThat(IntStream.range(0, to).map(page::runEnd).toArray()).isEqualTo(expected);
        assertThat(IntStream.range(0, to).map(page.copy()::runEnd).toArray()).isEqualTo(expected);
      }
    }
  }

  /** Neighbouring runs differ only in their kind, or in one end of their stamps. */
  private EventColumns eventsInRunsOf(int usualRun) {
    EventColumns events = new EventColumns();
    for (int bits = 0; events.count() < EventPage.MAX_EVENTS; ) {
      bits ^= random.nextInt(usualRun) == 0 ? 1 << random.nextInt(3) : 0;
      Event event = (bits & 1) == 0 ? Event.signal("e", "m") : Event.authorization("e", "m", 1);
      events.add(event.withStamp(new Stamp(bits & 2, 10 + (bits & 4))));
    }
    return events;
  }
}
