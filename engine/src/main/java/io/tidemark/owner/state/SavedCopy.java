package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.EventColumns;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.owner.archive.PageView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A copy whose content is at hand, as a row of some columns.
 *
 * @param marks those of its page. If that is on the disk, changing them does not change it there
 */
record SavedCopy(CopyPlace place, EventColumns events, int row, CopyFlags marks) {
  /** The contract's order among the copies of one event. */
  static final Comparator<SavedCopy> ORDER =
      (one, other) -> one.events.compareCopies(one.row, other.events, other.row);

  /** The place must be in memory. */
  static SavedCopy at(CopyPlace place) {
    PageSlot slot = requireNonNull(place.slot());
    return new SavedCopy(place, slot.page().events, place.index(), slot.marks());
  }

  /**
   * Reads the copies at places that are not in memory, each page once. For a job.
   *
   * @param identities what the table of ids knows each by
   */
  static SavedCopy[] read(
      Archive archive, KeptPages kept, List<CopyPlace> places, long[] identities)
      throws DamagedException {
    int[] order = IntStream.range(0, places.size()).toArray();
    IntArrays.mergeSort(order, (one, other) -> places.get(one).comparePage(places.get(other)));
    SavedCopy[] copies = new SavedCopy[order.length];
    EventColumns found = new EventColumns();
    Map<Long, PageView> byNumber = new HashMap<>();
    for (int from = 0, to; from < order.length; from = to) {
      CopyPlace first = places.get(order[from]);
      if (from == 0 || places.get(order[from - 1]).window() != first.window()) {
        byNumber.clear();
        kept.between(archive, first.window(), first.window() + 1)
            .forEach(view -> byNumber.put(view.number(), view));
      }
      PageView view = byNumber.get(first.number());
      if (view == null) {
        throw archive.replaced(first.window());
      }
      IntArrayList rows = new IntArrayList();
      for (to = from; to < order.length && places.get(order[to]).comparePage(first) == 0; to++) {
        rows.add(places.get(order[to]).index());
      }
      if (rows.intStream().anyMatch(row -> row >= view.count())) {
        throw archive.replaced(first.window());
      }
      archive.loadRows(view, rows.toIntArray(), found);
      for (int row = from; row < to; row++) {
        if (IdTable.keyOf(RecentIds.identity(archive.hash(), found, row))
            != IdTable.keyOf(identities[order[row]])) {
          throw archive.replaced(first.window());
        }
        copies[order[row]] = new SavedCopy(places.get(order[row]), found, row, view.marks());
      }
    }
    return copies;
  }

  boolean isSameEvent(SavedCopy other) {
    return events.sameIdentity(row, other.events, other.row);
  }

  /** Whether the two, which are of one event, differ in more than their stamps. */
  boolean conflictsWith(SavedCopy other) {
    return !events.sameContent(row, other.events, other.row);
  }

  long earliest() {
    return events.earliest()[row];
  }

  boolean counts() {
    return marks.counts(place.index());
  }
}
