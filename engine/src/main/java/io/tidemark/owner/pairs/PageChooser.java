package io.tidemark.owner.pairs;

import io.tidemark.host.TableHash;
import io.tidemark.join.StampRuns;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.window.KeyDictionary;

/** Picks some of a page's events for a join, and gives each its key's row in a window's totals. */
final class PageChooser {
  static final int AUTHORIZATIONS = 0;
  static final int SIGNALS = 1;

  /** The last choice. */
  final StampRuns chosen = new StampRuns();

  private final TableHash hash;
  private int[] keyHashes = {};

  PageChooser(TableHash hash) {
    this.hash = hash;
  }

  /** Chooses the counted events of one kind that have such stamps. It reads one row of each run. */
  void choose(PageView view, EventPage page, int kind, StampFilter stamps) {
    chosen.reset(view.count());
    int[] places = chosen.places;
    int[] runs = chosen.runs;
    CopyFlags marks = view.marks();
    int count = 0;
    for (int first = 0, end; first < view.count(); first = end) {
      end = Math.min(view.count(), page.runEnd(first));
      if (page.signal(first) != kind) {
        continue;
      }
      long earliest = page.earliest(first);
      long latest = page.latest(first);
      if (stamps.accepts(earliest, latest)) {
        int run = chosen.addRun(earliest, latest);
        int i = first;
        do {
          places[count] = i;
          runs[count] = run;
          count += marks.weight(i);
        } while (++i != end);
      }
    }
    chosen.count = count;
  }

  /** For a page of the totals' own window, which has kept its events' rows. */
  void takeRows(int[] rowsOfPage) {
    int[] places = chosen.places;
    for (int n = 0, count = chosen.count; n < count; n++) {
      chosen.keys[n] = rowsOfPage[places[n]];
    }
  }

  /** For any page. It drops the events whose keys the dictionary lacks. */
  void findKeys(KeyDictionary keys, PageView view, EventPage page) {
    hashKeys(view, page);
    keys.find(page.events.keys(), keyHashes, chosen.places, chosen.count, chosen.keys);
    chosen.dropUnknownKeys();
  }

  /** The same, but it adds those keys. */
  void addKeys(KeyDictionary keys, PageView view, EventPage page) {
    hashKeys(view, page);
    keys.intern(page.events.keys(), keyHashes, chosen.places, chosen.count, chosen.keys);
  }

  private void hashKeys(PageView view, EventPage page) {
    int[] places = chosen.places;
    if (keyHashes.length < view.count()) {
      keyHashes = new int[view.count()];
    }
    for (int n = 0, count = chosen.count; n < count; n++) {
      keyHashes[places[n]] = (int) hash.of(page.events.keys(), places[n]);
    }
  }
}
