package io.tidemark.owner.archive;

import java.util.List;

/**
 * The pages that a job may need: those of some archived windows, and those that the ledger knows.
 */
public record Scope(long archivedFrom, long archivedUntil, List<PageView> known) {
  public List<PageView> pages(Archive archive) throws DamagedException {
    List<PageView> pages = archive.pages(archivedFrom, archivedUntil);
    pages.addAll(known);
    return pages;
  }
}
