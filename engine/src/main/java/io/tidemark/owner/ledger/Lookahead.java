package io.tidemark.owner.ledger;

import io.tidemark.owner.archive.Arrivals;
import io.tidemark.owner.archive.Page;

/**
 * Reads the places in the ledger that a batch of events will need. Most of an event's cost is
 * waiting for memory; asked for in tight loops, many such waits overlap.
 */
final class Lookahead {
  static final int BATCH = 128;

  private final Ledger ledger;
  private final int[] keys = new int[BATCH];

  /** Kept only so that the compiler keeps the reads. */
  private long sum;

  Lookahead(Ledger ledger) {
    this.ledger = ledger;
  }

  void prepare(Arrivals arrivals) {
    sum += ledger.ids.touch(arrivals.tableIdentities, arrivals.count());
    touch(ledger.recent(), arrivals);
    touch(ledger.lessRecent(), arrivals);
  }

  private void touch(Window window, Arrivals arrivals) {
    if (window.totals == null) {
      return;
    }
    Page events = arrivals.events;
    int count = 0;
    for (int i = 0; i < arrivals.count(); i++) {
      keys[count] = events.keyHashes[i];
      count += window.isTouchedBy(events.earliest[i], events.latest[i]) ? 1 : 0;
    }
    sum += window.totals.touch(keys, count);
  }
}
