package io.tidemark.owner;

import java.util.List;

/**
 * The pages that a job may need: those of some archived windows, and those that the ledger knows.
 */
record Scope(long archivedFrom, long archivedUntil, List<PageView> known) {
  List<PageView> pages(Archive archive) throws DamagedException {
    List<PageView> pages = archive.pages(archivedFrom, archivedUntil);
    pages.addAll(known);
    return pages;
  }
}
