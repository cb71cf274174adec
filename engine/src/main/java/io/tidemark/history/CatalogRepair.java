package io.tidemark.history;

import io.tidemark.history.ActiveFile.Published;
import io.tidemark.history.FileTree.ClosedFile;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Finds a {@link Catalog}'s missing files, and turns damage into gaps, saving all that is sound.
 * Any thread may use it.
 */
final class CatalogRepair {
  private final Catalog catalog;
  private final Disk disk;
  private final FileTree tree;
  private final ActiveFile active;
  private final ClosedFiles closed;
  private final SetAsideFiles setAside;
  private final SuspectRanges suspects;
  private volatile boolean isListed = true;

  /** Where {@link #listNextFolder} goes on. */
  private long listedUntil = Micros.BEGINNING;

  CatalogRepair(
      Catalog catalog,
      Disk disk,
      FileTree tree,
      ActiveFile active,
      ClosedFiles closed,
      SetAsideFiles setAside,
      SuspectRanges suspects) {
    this.catalog = catalog;
    this.disk = disk;
    this.tree = tree;
    this.active = active;
    this.closed = closed;
    this.setAside = setAside;
    this.suspects = suspects;
  }

  void forgetListing() {
    isListed = false;
  }

  /** Whether the files have been listed since the start, and the last listing did not fail. */
  boolean isListed() {
    return isListed;
  }

  /**
   * Holds the names in one more folder against the coverage, and notes missing files as damage.
   *
   * @return whether that ends the listing, or it has failed. The next call then begins another, or
   *     tries that folder again
   */
  boolean listNextFolder() throws IOException {
    synchronized (catalog) {
      try {
        Ranges expected =
            catalog
                .coverage()
                .local()
                .within(
                    listedUntil,
                    catalog.openSpan().map(open -> open.range().from()).orElse(Micros.NEVER));
        List<ClosedFile> files =
            expected.isEmpty() ? List.of() : tree.filesFrom(expected.firstFrom(listedUntil));
        Ranges found = new Ranges(files.stream().map(ClosedFile::range).toList());
        long until = found.end() > listedUntil ? found.end() : Micros.NEVER;
        suspects.noteDamage(expected.within(listedUntil, until).without(found));
        if (until < expected.end()) {
          listedUntil = until;
          return false;
        }
        Optional<Published> open = active.published().filter(file -> file.bytes() > 0);
        if (open.isPresent() && !disk.exists(open.get().outline().path())) {
          suspects.noteDamage(open.get().span().range());
        }
        isListed = true;
      } catch (DiskUnavailableException e) {
        isListed = false;
        return true;
      }
      listedUntil = Micros.BEGINNING;
      return true;
    }
  }

  /**
   * Takes files out of the series that have any of what was {@link Catalog#givenUp}. They then
   * count as missing, and so become gaps.
   */
  void setAsideUnreadable() throws IOException {
    synchronized (catalog) {
      Ranges ranges = catalog.givenUp();
      if (catalog.openSpan().filter(open -> !ranges.within(open.range()).isEmpty()).isPresent()) {
        catalog.closeFile();
      }
      for (Range range : ranges.list()) {
        for (ClosedFile file : tree.overlapping(range)) {
          setAside.add(file);
          closed.noteLoss();
          suspects.noteDamage(file.range());
          suspects.noteRead(file.range());
        }
        suspects.forgetGivenUp(range);
      }
    }
  }

  /**
   * Fills gaps with what can be read just now of the files that were set aside, and deletes those
   * that are no longer needed.
   */
  void recoverSetAside() throws IOException {
    for (ClosedFile file : setAside.list()) {
      try {
        for (Range gap : catalog.coverage().gaps().within(file.range()).list()) {
          recover(file, gap);
        }
        deleteIfReplaced(file);
      } catch (DiskUnavailableException e) {
        // It stays for the next time.
      }
    }
  }

  private void recover(ClosedFile file, Range gap) throws IOException {
    Deque<HistoryWriter> pieces = new ArrayDeque<>();
    try {
      closed.copyReadableBlocks(file, gap, pieces);
      synchronized (catalog) {
        // A truncation may have come between.
        while (!pieces.isEmpty() && setAside.list().contains(file)) {
          catalog.adopt(pieces.element());
          pieces.remove();
        }
      }
    } finally {
      for (HistoryWriter piece : pieces) {
        catalog.discard(piece);
      }
    }
  }

  /** It goes by the files, since the coverage that a start has found may still count this one. */
  private void deleteIfReplaced(ClosedFile file) throws IOException {
    synchronized (catalog) {
      Ranges sound =
          tree.covered(file.range())
              .within(catalog.coverage().local())
              .without(catalog.damaged().with(catalog.unreadable()))
              .with(catalog.coverage().cold());
      if (Ranges.of(file.range()).without(sound).end() <= catalog.coverage().removed().position()
          || !disk.exists(file.path())) {
        setAside.delete(file);
      }
    }
  }

  /**
   * Deals with the oldest damage that has been found. The sound blocks of its file go to new files,
   * and the rest becomes a gap. If that file is missing, so may others be, and all are looked for.
   *
   * @return false if what was damaged has been removed in the meantime
   */
  boolean mend() throws IOException {
    synchronized (catalog) {
      Ranges absent = Ranges.of(Range.ALL).without(catalog.coverage().local());
      long position = suspects.forgetDamage(absent).firstFrom(Micros.BEGINNING);
      if (position == Micros.NEVER) {
        return false;
      }
      if (catalog.openSpan().filter(open -> open.range().contains(position)).isPresent()) {
        catalog.closeFile();
      }
      if (tree.at(position).isEmpty()) {
        setAsideWhatHides(position);
      }
      Optional<ClosedFile> file = tree.at(position);
      Range range = file.isPresent() ? file.get().range() : catalog.coverage().range();
      if (file.isPresent()) {
        closed.salvage(file.get(), catalog.coverage().range());
      }
      closed.noteLoss();
      Ranges inFiles =
          tree.covered(range)
              .with(new Ranges(catalog.openSpan().map(Span::range).stream().toList()));
      Ranges lost = catalog.coverage().local().within(range).without(inFiles);
      for (Range gap : lost.list()) {
        Boundary start = catalog.edgeAt(gap.from(), catalog.coverage().removed());
        catalog.change(
            catalog
                .coverage()
                .withGap(new Span(start, catalog.edgeAt(gap.until(), catalog.coverage().end()))));
      }
      suspects.forgetDamage(lost.with(file.map(ClosedFile::range).orElse(Range.at(position))));
      return true;
    }
  }

  /** A search ends at a file that was left inside another, if it lies in an earlier folder. */
  private void setAsideWhatHides(long position) throws IOException {
    List<ClosedFile> later =
        tree.overlapping(new Range(position, catalog.coverage().end().position()));
    Optional<Range> hidden =
        later.stream().map(ClosedFile::range).filter(one -> one.contains(position)).findFirst();
    for (ClosedFile file : later) {
      if (hidden
          .filter(one -> one.contains(file.range()) && !file.range().contains(position))
          .isPresent()) {
        setAside.add(file);
      }
    }
  }
}
