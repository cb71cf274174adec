package io.tidemark.owner.ledger;

import io.tidemark.event.EventCursor;
import io.tidemark.owner.archive.Page;

/**
 * Hashes a batch of events, and reads the places in the ledger that they will need. Most of an
 * event's cost is waiting for memory; asked for in tight loops, many such waits overlap.
 */
final class Lookahead {
  private static final int BATCH = 64;

  final long[] keyHashes = new long[BATCH];
  final long[] identities = new long[BATCH];

  private final Ledger ledger;
  private final long[] inFirst = new long[BATCH];
  private final long[] inSecond = new long[BATCH];
  private final int[] guesses = new int[BATCH];

  Lookahead(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Moves the cursor over the next batch, and returns its size. */
  int prepare(EventCursor event) {
    Window first = ledger.recent();
    Window second = ledger.lessRecent();
    int count = 0;
    int firsts = 0;
    int seconds = 0;
    for (; count < BATCH && event.next(); count++) {
      event.requireSaved();
      long keyHash = Page.keyHash(event);
      keyHashes[count] = keyHash;
      identities[count] = Page.identity(event);
      inFirst[firsts] = keyHash;
      inSecond[seconds] = keyHash;
      firsts += first.isTouchedBy(event.earliest(), event.latest()) ? 1 : 0;
      seconds += second.isTouchedBy(event.earliest(), event.latest()) ? 1 : 0;
    }
    // Stored only so that the compiler keeps the reads.
    inFirst[0] =
        ledger.ids.touch(identities, count)
            + touch(first, inFirst, firsts)
            + touch(second, inSecond, seconds);
    return count;
  }

  private long touch(Window window, long[] hashes, int count) {
    return window.totals == null ? 0 : window.totals.touch(hashes, count, guesses);
  }
}
