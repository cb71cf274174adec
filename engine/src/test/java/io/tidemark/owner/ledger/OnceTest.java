package io.tidemark.owner.ledger;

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
class OnceTest {
  private final Ledger ledger = new Ledger(Settings.DEFAULTS, 0, new TableHash(1));
  private int reads;
  private final Once once = new Once(ledger, (reading, done) -> reads++, new Counters(), () -> {});
  private final long firstAt = ledger.reach.window() - 1;

  OnceTest() {
    takeCopyAt(firstAt);
    ledger.windows.get(0L).pages.forEach(ledger.pages::evict);
  }

  @Test
  void aPageThatMayDropTheCopyIsReadAndHoldsTheFrontier() {
    long secondAt = firstAt + ledger.reach.repeats();
    takeCopyAt(secondAt);

    assertThat(reads).isOne();
    assertThat(once.settledBefore()).isEqualTo(secondAt);
  }

  @Test
  void anOlderPageIsNotReadSinceKeepMayDeleteItMeanwhile() {
    takeCopyAt(firstAt + ledger.reach.repeats() + 1);

    assertThat(reads).isZero();
    assertThat(once.settledBefore()).isEqualTo(Micros.NEVER);
  }

  private void takeCopyAt(long time) {
    EventWriter run = new EventWriter(64);
    run.add(Event.authorization("a", "m", 1).withStamp(new Stamp(time, time)));
    once.take(run.array(), 0, run.size(), Micros.BEGINNING);
  }
}
