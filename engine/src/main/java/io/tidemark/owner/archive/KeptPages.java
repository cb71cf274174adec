package io.tidemark.owner.archive;

import io.tidemark.history.Ranges;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The pages that a shard has filled, as they lay at one moment, for a job to list. A window's pages
 * are either all in the archive, or each is in memory or spilled. Lists are by window, and then by
 * number.
 *
 * @param archived the windows whose pages are read from the archive
 * @param listings those of the {@link PageSpill}s
 */
public record KeptPages(
    Ranges archived, List<Run> listings, NavigableMap<Long, InMemory> inMemory) {
  public static final KeptPages NONE =
      new KeptPages(Ranges.NONE, List.of(), Collections.emptyNavigableMap());

  /**
   * What the heap has of one window.
   *
   * @param drops the {@linkplain #locator locators} of spilled copies that no longer count
   */
  public record InMemory(long window, List<PageView> pages, long[] drops) {}

  /** Names a copy among those of its window. */
  public static long locator(long pageNumber, int index) {
    return pageNumber << EventPage.INDEX_BITS | index;
  }

  /** For a job that reads unsettled windows, whose verdicts the loop may change meanwhile. */
  public KeptPages withOwnMarks() {
    NavigableMap<Long, InMemory> own = new TreeMap<>();
    for (InMemory held : inMemory.values()) {
      List<PageView> pages = held.pages().stream().map(PageView::withOwnMarks).toList();
      own.put(held.window(), new InMemory(held.window(), pages, held.drops()));
    }
    return new KeptPages(archived, listings, own);
  }

  /** Those that need no disk. */
  public List<PageView> pagesInMemory() {
    return inMemory.values().stream().flatMap(window -> window.pages().stream()).toList();
  }

  public boolean areAllInMemory(long fromMicros, long untilMicros) {
    return archived.within(fromMicros, untilMicros).isEmpty()
        && listings.stream()
            .noneMatch(run -> run.firstMicros() < untilMicros && run.lastMicros() >= fromMicros);
  }

  /** Of the windows that start from {@code fromMicros} up to {@code untilMicros}. */
  public List<PageView> between(Archive archive, long fromMicros, long untilMicros)
      throws DamagedException {
    List<PageView> pages = new ArrayList<>();
    for (long next = fromMicros; next < untilMicros; ) {
      long end = endOfStretch(next, untilMicros);
      pages.addAll(archived.contains(next) ? archive.pages(next, end) : unarchived(next, end));
      next = end;
    }
    return pages;
  }

  /** Of the first of those windows that has any. */
  public List<PageView> first(Archive archive, long fromMicros, long untilMicros)
      throws DamagedException {
    for (long next = fromMicros; next < untilMicros; ) {
      long end = endOfStretch(next, untilMicros);
      if (archived.contains(next)) {
        StoredWindow stored = archive.firstFrom(next);
        if (stored.startMicros() < end && !stored.pages().isEmpty()) {
          return stored.pages();
        }
        next = Math.min(end, stored.endMicros());
      } else {
        long window = firstUnarchived(next, end);
        List<PageView> pages = window < end ? unarchived(window, window + 1) : List.of();
        if (!pages.isEmpty()) {
          return pages;
        }
        next = Math.min(end, window + 1);
      }
    }
    return List.of();
  }

  /** How far the windows from that time on are all archived, or none is. */
  private long endOfStretch(long timeMicros, long untilMicros) {
    return Math.min(
        untilMicros,
        archived.contains(timeMicros) ? archived.skip(timeMicros) : archived.firstFrom(timeMicros));
  }

  private long firstUnarchived(long fromMicros, long untilMicros) throws DamagedException {
    long first =
        Math.min(
            untilMicros, Objects.requireNonNullElse(inMemory.ceilingKey(fromMicros), untilMicros));
    for (Run run : listings) {
      Run.Cursor entry = run.read(fromMicros, first - 1);
      first = entry.next() ? entry.key() : first;
    }
    return first;
  }

  private List<PageView> unarchived(long fromMicros, long untilMicros) throws DamagedException {
    List<PageView> pages = new ArrayList<>();
    LongArrayList drops = new LongArrayList();
    for (Run run : listings) {
      for (Run.Cursor entry = run.read(fromMicros, untilMicros - 1); entry.next(); ) {
        PageSpill.read(entry, pages, drops);
      }
    }
    Collection<InMemory> held = inMemory.subMap(fromMicros, untilMicros).values();
    held.forEach(window -> drops.addElements(drops.size(), window.drops()));
    mark(pages, drops);
    held.forEach(window -> pages.addAll(window.pages()));
    pages.sort(Comparator.comparingLong(PageView::window).thenComparingLong(PageView::number));
    return pages;
  }

  /**
   * A shard gives no two pages the same number. One that is still in memory has its drops already.
   */
  private static void mark(List<PageView> spilled, LongArrayList drops) {
    if (!drops.isEmpty()) {
      Long2ObjectMap<CopyFlags> byNumber = new Long2ObjectOpenHashMap<>();
      spilled.forEach(view -> byNumber.put(view.number(), view.marks()));
      for (long drop : drops) {
        CopyFlags marks = byNumber.get(drop >>> EventPage.INDEX_BITS);
        if (marks != null) {
          marks.drop((int) drop & EventPage.MAX_EVENTS - 1);
        }
      }
    }
  }
}
