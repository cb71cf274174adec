package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Counters;
import io.tidemark.host.TableHash;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import org.junit.jupiter.api.Test;

/** An id arrives again after the page with its first copy, in window 0, has left the memory. */
class DeduplicatorTest {
  private final PartitionState state = new PartitionState(Settings.DEFAULTS, 0, new TableHash(1));
  private int reads;
  private final Deduplicator deduplicator =
      new Deduplicator(state, (reading, done) -> reads++, new Counters(), () -> {});
  private final long firstAt = state.influence.window() - 1;

  DeduplicatorTest() {
    takeCopyAt(firstAt);
    state.windows.get(0L).pages.forEach(state.pages::evict);
  }

  @Test
  void aPageThatMayDropTheCopyIsReadAndHoldsTheFrontier() {
    long secondAt = firstAt + state.influence.repeatsMicros();
    takeCopyAt(secondAt);

    assertThat(reads).isOne();
    assertThat(deduplicator.settledBeforeMicros()).isEqualTo(secondAt);
  }

  @Test
  void anOlderPageIsNotReadSinceKeepMayDeleteItMeanwhile() {
    takeCopyAt(firstAt + state.influence.repeatsMicros() + 1);

    assertThat(reads).isZero();
    assertThat(deduplicator.settledBeforeMicros()).isEqualTo(Micros.NEVER);
  }

  private void takeCopyAt(long time) {
    EventWriter run = new EventWriter(64);
    run.add(Event.authorization("a", "m", 1).withStamp(new Stamp(time, time)));
    deduplicator.take(run.batch(), Micros.BEGINNING);
  }
}
