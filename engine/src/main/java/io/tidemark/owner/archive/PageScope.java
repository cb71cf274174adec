package io.tidemark.owner.archive;

import java.util.List;

/**
 * The pages that a job may need: those of some archived windows, and those that the partition state
 * knows.
 */
public record PageScope(long archivedFromMicros, long archivedUntilMicros, List<PageView> known) {
  public List<PageView> pages(Archive archive) throws DamagedException {
    List<PageView> pages = archive.pages(archivedFromMicros, archivedUntilMicros);
    pages.addAll(known);
    return pages;
  }

  public long knownEvents() {
    return known.stream().mapToLong(PageView::count).sum();
  }
}
