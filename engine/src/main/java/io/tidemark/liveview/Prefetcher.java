package io.tidemark.liveview;

import io.tidemark.owner.archive.Run;
import io.tidemark.views.AlertScreen;
import io.tidemark.wire.WireWriter;
import java.io.IOException;

/**
 * Passes on one step's entries in batches, each after its slots in a screen have been fetched. A
 * screen of millions of keys would otherwise wait for memory once for each entry.
 */
final class Prefetcher implements Run.Entries {
  private static final int MOST_ENTRIES = 128;
  private static final int MOST_BYTES = 8 << 10;

  private final AlertScreen screen;
  private final Run.Entries next;
  private final WireWriter bytes = new WireWriter();
  private final int[] hashes = new int[MOST_ENTRIES];
  private final int[] starts = new int[MOST_ENTRIES + 1];
  private long step;
  private int count;

  Prefetcher(AlertScreen screen, Run.Entries next) {
    this.screen = screen;
    this.next = next;
  }

  /** Passes on a whole run of one step. */
  static void sweep(Run run, AlertScreen through, Run.Entries entries) throws IOException {
    Prefetcher batches = new Prefetcher(through, entries);
    for (Run.Cursor cursor = run.read(0, Long.MAX_VALUE); cursor.next(); ) {
      cursor.passTo(batches);
    }
    batches.flush();
  }

  @Override
  public void add(long hash, long sameStep, byte[] entry, int offset, int length)
      throws IOException {
    step = sameStep;
    hashes[count++] = (int) hash;
    starts[count] = bytes.raw(entry, offset, length).size();
    if (count == MOST_ENTRIES || bytes.size() >= MOST_BYTES) {
      flush();
    }
  }

  /** Must follow the last entry. */
  void flush() throws IOException {
    screen.prefetch(hashes, count);
    for (int i = 0; i < count; i++) {
      next.add(hashes[i], step, bytes.array(), starts[i], starts[i + 1] - starts[i]);
    }
    count = 0;
    bytes.clear();
  }
}
