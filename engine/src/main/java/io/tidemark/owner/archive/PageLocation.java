package io.tidemark.owner.archive;

/** Where a page of events, or a part of large finals, lies on the disk. */
public sealed interface PageLocation {
  /**
   * Of the page's bytes. Damage may have a window replaced by another owner's, whose pages are cut
   * differently, so only this shows that a place still has the same page.
   */
  int checksum();

  /**
   * An attachment of its window's record in the archive.
   *
   * @param finalsChecksum of that record's packed finals, in which the page's keys are listed
   */
  record Archived(int index, int checksum, int finalsChecksum) implements PageLocation {}

  /** The same, in a record that {@link Format8Archive} reads. */
  record ArchivedRows(int index, int checksum) implements PageLocation {}

  record Spilled(ScratchFile.Piece piece, int checksum) implements PageLocation {}
}
