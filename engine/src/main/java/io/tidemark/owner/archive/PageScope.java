package io.tidemark.owner.archive;

import java.util.List;

/**
 * The pages that a job may need: those of the windows from {@code fromMicros} up to {@code
 * untilMicros}. Before {@code keptFromMicros}, only the archive is believed.
 */
public record PageScope(long fromMicros, long keptFromMicros, long untilMicros, KeptPages kept) {
  public static PageScope ofArchive(long fromMicros, long untilMicros) {
    return new PageScope(fromMicros, untilMicros, untilMicros, KeptPages.NONE);
  }

  /** Only some of its windows. */
  public PageScope within(long firstMicros, long endMicros) {
    return new PageScope(
        firstMicros, Math.max(firstMicros, Math.min(keptFromMicros, endMicros)), endMicros, kept);
  }

  /** As {@link KeptPages#withOwnMarks}. */
  public PageScope withOwnMarks() {
    return new PageScope(fromMicros, keptFromMicros, untilMicros, kept.withOwnMarks());
  }

  public List<PageView> pages(Archive archive) throws DamagedException {
    List<PageView> pages = archive.pages(fromMicros, keptFromMicros);
    pages.addAll(kept.between(archive, keptFromMicros, untilMicros));
    return pages;
  }

  /** The first of its windows that has a page, or its end. */
  public long firstWithPages(Archive archive) throws DamagedException {
    for (long next = fromMicros; next < keptFromMicros; ) {
      StoredWindow stored = archive.firstFrom(next);
      if (stored.startMicros() < keptFromMicros && !stored.pages().isEmpty()) {
        return stored.startMicros();
      }
      next = stored.endMicros();
    }
    List<PageView> first = kept.first(archive, keptFromMicros, untilMicros);
    return first.isEmpty() ? untilMicros : first.get(0).window();
  }

  /** Those in memory. */
  public List<PageView> known() {
    return kept.pagesInMemory();
  }

  public long knownEvents() {
    return known().stream().mapToLong(PageView::count).sum();
  }

  public boolean isAllKnown() {
    return fromMicros >= keptFromMicros && kept.areAllInMemory(keptFromMicros, untilMicros);
  }
}
