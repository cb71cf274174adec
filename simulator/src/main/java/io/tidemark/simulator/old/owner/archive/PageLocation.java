package io.tidemark.simulator.old.owner.archive;

/** Where a page of events, or a part of large finals, lies on the disk. */
public sealed interface PageLocation {
  /**
   * Of the page's bytes. Damage may have a window replaced by another owner's, whose pages are cut
   * differently, so only this shows that a place still has the same page.
   */
  int checksum();

  /** An attachment of its window's record in the archive. */
  record Archived(int index, int checksum) implements PageLocation {}

  /** In one of the {@link SpillFiles}. */
  record Spilled(String path, long offset, int lengthBytes, int checksum) implements PageLocation {}
}
