package io.tidemark.simulator.old.owner.archive;

import java.util.List;

/**
 * The pages that a job may need: those of some archived windows, and those that the partition state
 * knows. Of these, {@code unlisted} has the ones that the heap may not list.
 */
public record PageScope(
    long archivedFromMicros, long archivedUntilMicros, Unlisted unlisted, List<PageView> known) {
  /** Pages whose list a job must read from the disk. */
  public interface Unlisted {
    Unlisted NONE = List::of;

    List<PageView> read() throws DamagedException;
  }

  public PageScope(long archivedFromMicros, long archivedUntilMicros, List<PageView> known) {
    this(archivedFromMicros, archivedUntilMicros, Unlisted.NONE, known);
  }

  public List<PageView> pages(Archive archive) throws DamagedException {
    List<PageView> pages = archive.pages(archivedFromMicros, archivedUntilMicros);
    pages.addAll(unlisted.read());
    pages.addAll(known);
    return pages;
  }

  public long knownEvents() {
    return known.stream().mapToLong(PageView::count).sum();
  }
}
