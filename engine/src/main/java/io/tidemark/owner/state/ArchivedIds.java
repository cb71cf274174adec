package io.tidemark.owner.state;

import io.tidemark.batch.EventColumns;
import io.tidemark.host.ForkJoin;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Puts the ids of stored pages into a table, many pages at a time and on several cores. They are
 * sorted by the table's shares first, so that each is added near the last, and not after a wait for
 * memory of its own. See journal/quick-restarts.md.
 */
final class ArchivedIds {
  private static final int SHARES = 256;

  /** A copy that is not in the table yet, since another there may have its id. */
  record Repeat(PageView view, PageSlot slot, int index, long identity) {}

  private final PartitionState state;
  private final ForkJoin forkJoin;

  /** By a copy's place in the round. */
  private long[] identities = {};

  /** By share. */
  private long[] sortedIdentities = {};

  private int[] sortedLocators = {};

  ArchivedIds(PartitionState state, ForkJoin forkJoin) {
    this.state = state;
    this.forkJoin = forkJoin;
  }

  /** Returns the copies that it has left out, in the pages' order. */
  List<Repeat> add(Archive archive, List<PageView> pages) throws DamagedException {
    int[] starts = new int[pages.size() + 1];
    for (int page = 0; page < pages.size(); page++) {
      starts[page + 1] = starts[page] + pages.get(page).count();
    }
    reserve(starts[pages.size()]);
    identify(archive.fetch(pages), starts);

    IdTable table = state.ids.table();
    List<PageSlot> slots = pages.stream().map(PageSlot::new).toList();
    int[] firstLocators = new int[pages.size()];
    Arrays.setAll(firstLocators, page -> table.expect(slots.get(page), pages.get(page).count()));
    int[] shareStarts = sort(starts, firstLocators);
    int parts = Math.min(forkJoin.threads(), pages.size());
    IntArrayList[] left = new IntArrayList[parts];
    forkJoin.run(
        parts,
        part ->
            left[part] =
                insert(
                    table,
                    shareStarts[part * SHARES / parts],
                    shareStarts[(part + 1) * SHARES / parts]));

    // Pages that are listed in a row have their locators in a row, though those wrap round.
    return Arrays.stream(left)
        .flatMapToInt(IntArrayList::intStream)
        .map(locator -> locator - firstLocators[0])
        .sorted()
        .mapToObj(
            copy -> {
              int page = copy >>> EventPage.INDEX_BITS;
              int index = IdTable.indexOf(copy);
              return new Repeat(
                  pages.get(page), slots.get(page), index, identities[starts[page] + index]);
            })
        .toList();
  }

  private void reserve(int copies) {
    if (identities.length < copies) {
      int capacity = copies + copies / 8;
      identities = new long[capacity];
      sortedIdentities = new long[capacity];
      sortedLocators = new int[capacity];
    }
  }

  private void identify(List<Archive.Fetched> pages, int[] starts) throws DamagedException {
    int parts = Math.min(forkJoin.threads(), pages.size());
    DamagedException[] damage = new DamagedException[parts];
    forkJoin.run(
        parts,
        part -> {
          EventColumns events = new EventColumns();
          try {
            for (int page = part; page < pages.size(); page += parts) {
              events.clear();
              pages.get(page).decode(events);
              identify(events, starts[page], starts[page + 1] - starts[page]);
            }
          } catch (DamagedException e) {
            damage[part] = e;
          }
        });
    for (DamagedException found : damage) {
      if (found != null) {
        throw found;
      }
    }
  }

  private void identify(EventColumns events, int start, int count) {
    for (int i = 0; i < count; i++) {
      identities[start + i] = RecentIds.identity(state.hash, events, i);
    }
  }

  /** Returns where each share starts, and where the last ends. */
  private int[] sort(int[] starts, int[] firstLocators) {
    int[] shareStarts = new int[SHARES + 1];
    for (int page = 0; page < starts.length - 1; page++) {
      count(starts[page], starts[page + 1], shareStarts);
    }
    for (int share = 0; share < SHARES; share++) {
      shareStarts[share + 1] += shareStarts[share];
    }
    int[] next = shareStarts.clone();
    for (int page = 0; page < starts.length - 1; page++) {
      deal(firstLocators[page], starts[page], starts[page + 1], next);
    }
    return shareStarts;
  }

  private void count(int from, int to, int[] shareEnds) {
    for (int i = from; i < to; i++) {
      shareEnds[IdTable.shareOf(identities[i], SHARES) + 1]++;
    }
  }

  private void deal(int firstLocator, int from, int to, int[] next) {
    for (int i = from; i < to; i++) {
      int at = next[IdTable.shareOf(identities[i], SHARES)]++;
      sortedIdentities[at] = identities[i];
      sortedLocators[at] = firstLocator + i - from;
    }
  }

  /** Returns the locators of the copies that have a match. */
  private IntArrayList insert(IdTable table, int from, int to) {
    IntArrayList left = new IntArrayList();
    NewIds ids = new NewIds();
    for (int first = from; first < to; first += EventPage.MAX_EVENTS) {
      int count = Math.min(EventPage.MAX_EVENTS, to - first);
      ids.reset(count);
      System.arraycopy(sortedIdentities, first, ids.identities, 0, count);
      System.arraycopy(sortedLocators, first, ids.locators, 0, count);
      ids.count = count;
      table.addAll(ids, locator -> 0);
      left.addElements(left.size(), ids.locators, 0, ids.count);
    }
    return left;
  }
}
