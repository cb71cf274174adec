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

  public List<PageView> pages(Archive archive) throws DamagedException {
    List<PageView> pages = archive.pages(fromMicros, keptFromMicros);
    pages.addAll(kept.between(archive, keptFromMicros, untilMicros));
    return pages;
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
