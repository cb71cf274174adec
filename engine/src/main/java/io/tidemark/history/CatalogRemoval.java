package io.tidemark.history;

import io.tidemark.history.FileTree.ClosedFile;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives up a {@link Catalog}'s files: those that the cold store has, that have expired, or that are
 * safe on other nodes. Any thread may use it.
 */
public final class CatalogRemoval {
  /** Appends wait while files are deleted, so each call deletes no more than these. */
  public static final int FILES_PER_DELETION = 64;

  private final Catalog catalog;
  private final FileTree tree;
  private final ActiveFile active;
  private final ClosedFiles closed;
  private final SetAsideFiles setAside;
  private final AtomicLong claims = new AtomicLong();
  private volatile boolean isReleaseDue;
  private volatile boolean mayHaveSpareFiles;

  /** {@link #expire} has found that it has nothing to do for this time or an earlier one. */
  private volatile long expiresAfterMicros = Micros.BEGINNING;

  /** Files before this position are deleted. Later ones that are removed have been set aside. */
  private long expiredBefore;

  CatalogRemoval(
      Catalog catalog,
      FileTree tree,
      ActiveFile active,
      ClosedFiles closed,
      SetAsideFiles setAside) {
    this.catalog = catalog;
    this.tree = tree;
    this.active = active;
    this.closed = closed;
    this.setAside = setAside;
    expiredBefore = catalog.id().kind().origin().position();
  }

  void onLoad() {
    mayHaveSpareFiles = !catalog.coverage().cold().isEmpty();
  }

  void onChange() {
    expiresAfterMicros = Micros.BEGINNING;
    expiredBefore = Math.min(expiredBefore, catalog.coverage().removed().position());
  }

  /** Returns false unless the span fits into one gap. */
  public boolean leaveGapToColdStore(Span stored) {
    synchronized (catalog) {
      boolean fits = catalog.coverage().admits(stored);
      if (fits) {
        catalog.change(catalog.coverage().withCold(stored));
      }
      return fits;
    }
  }

  /** The oldest few closed files that lie wholly in a range, and before a time. */
  public List<Span> firstFilesWithin(Range stored, long beforeMicros) throws IOException {
    synchronized (catalog) {
      Coverage coverage = catalog.coverage();
      List<Span> files = new ArrayList<>();
      for (Range range : coverage.local().within(stored).list()) {
        long from =
            tree.at(range.from())
                .map(ClosedFile::range)
                .filter(file -> !stored.contains(file.within(coverage.range())))
                .map(Range::until)
                .orElse(range.from());
        for (ClosedFile file : firstFilesFrom(from)) {
          Optional<Boundary> end =
              file.range().until() > range.until()
                  ? Optional.empty()
                  : closed.edgeAt(file.range().until()).filter(one -> one.isBefore(beforeMicros));
          if (end.isEmpty()) {
            break;
          }
          Boundary start =
              files.isEmpty()
                  ? catalog.edgeAt(from, coverage.removed())
                  : files.get(files.size() - 1).end();
          files.add(new Span(start, end.get()));
        }
        if (!files.isEmpty()) {
          break;
        }
      }
      return files;
    }
  }

  /** Gives up one of {@link #firstFilesWithin}, unless it has changed. It goes a little later. */
  public void leaveToColdStore(Span file) {
    synchronized (catalog) {
      if (Ranges.of(file.range()).without(catalog.coverage().local()).isEmpty()) {
        catalog.change(catalog.coverage().withCold(file));
        mayHaveSpareFiles = true;
      }
    }
  }

  /** Makes a gap of a cold span that the store no longer has, but for files that are still here. */
  public void takeBackFromColdStore(Span gone) throws IOException {
    synchronized (catalog) {
      if (Ranges.of(gone.range()).without(catalog.coverage().cold()).isEmpty()) {
        List<Span> files = closed.spansWithin(gone.range());
        catalog.change(catalog.coverage().withGap(gone));
        files.forEach(span -> catalog.change(catalog.coverage().with(span)));
      }
    }
  }

  /**
   * Gives up all before a boundary. That needs no room on the disk. The files go a little later.
   */
  void removeBefore(Boundary first) throws IOException {
    synchronized (catalog) {
      setAsideBefore(first);
      expiredBefore = Math.max(expiredBefore, first.position());
      mayHaveSpareFiles = true;
    }
  }

  /** The same, but the files stay until they {@link #expire}. */
  void setAsideBefore(Boundary first) throws IOException {
    synchronized (catalog) {
      if (first.position() > catalog.coverage().removed().position()) {
        catalog.change(catalog.coverage().removedBefore(first));
        if (catalog.coverage().range().isEmpty()) {
          active.drop();
        }
      }
    }
  }

  boolean mayExpire(long micros) {
    return micros > expiresAfterMicros;
  }

  /** Removes some of the files and gaps that lie wholly before a time. */
  void expire(long micros) throws IOException {
    synchronized (catalog) {
      Coverage coverage = catalog.coverage();
      List<Boundary> ends = new ArrayList<>(List.of(coverage.removed(), coverage.end()));
      coverage.gapSpans().forEach(gap -> ends.add(gap.end()));
      coverage.coldSpans().forEach(stretch -> ends.add(stretch.end()));
      Optional<DiskUnavailableException> failure = Optional.empty();
      long from =
          coverage.removed().isBefore(micros) ? coverage.removed().position() : expiredBefore;
      for (ClosedFile file : firstFilesFrom(from)) {
        try {
          Optional<Boundary> end = closed.edgeAt(file.range().until());
          end.ifPresent(ends::add);
          if (end.isPresent() && !end.get().isBefore(micros)) {
            break;
          }
        } catch (DiskUnavailableException e) {
          // It goes with a later file whose end can be read, or at another try.
          failure = Optional.of(e);
        }
      }
      ends.removeIf(end -> end.position() <= expiredBefore);
      expiresAfterMicros = ends.stream().mapToLong(Boundary::latestMicros).min().orElse(micros);
      for (Boundary end : ends) {
        if (end.isBefore(micros)) {
          removeBefore(end);
        }
      }
      if (failure.isPresent()) {
        expiresAfterMicros = Micros.BEGINNING;
        throw failure.get();
      }
    }
  }

  /** Whether a {@link #release} has been decided, and its job has not ended. */
  boolean isReleaseDue() {
    return isReleaseDue;
  }

  void setReleaseDue(boolean isDue) {
    isReleaseDue = isDue;
  }

  /**
   * Comes first in a job that begins to rely on the files. It waits for a {@link #release} that is
   * under way, and cancels one that was decided but still waits for the disk.
   */
  void claim() {
    synchronized (catalog) {
      claims.incrementAndGet();
    }
  }

  /** How often {@link #claim} has been called. */
  long claims() {
    return claims.get();
  }

  /**
   * Deletes the oldest files that are left. They become a gap, so the series keeps its end. It does
   * nothing if the series has gained anything, or been claimed, since the caller found what is safe
   * elsewhere.
   *
   * @param provenUntil no file goes that has a later position
   */
  void release(Ranges safeElsewhere, long provenUntil, long claimsSeen) throws IOException {
    synchronized (catalog) {
      if (claims() != claimsSeen || !catalog.inFiles().without(safeElsewhere).isEmpty()) {
        return;
      }
      boolean isAllProven = catalog.inFiles().end() <= provenUntil;
      if (isAllProven) {
        setAside.dropFrom(Micros.BEGINNING);
      }
      List<ClosedFile> files =
          firstFilesFrom(catalog.coverage().removed().position()).stream()
              .filter(file -> isAllProven || file.range().until() <= provenUntil)
              .toList();
      if (files.isEmpty() && !isAllProven) {
        return;
      }
      Boundary until = catalog.coverage().end();
      if (files.isEmpty()) {
        active.drop();
      } else {
        until = catalog.edgeAt(files.get(files.size() - 1).range().until(), until);
      }
      catalog.change(catalog.coverage().withGap(new Span(catalog.coverage().removed(), until)));
      delete(files);
    }
  }

  /** As {@link #release}, of a span that still lies between two gaps, and so has whole files. */
  void releaseBetweenGaps(Span safeElsewhere, long claimsSeen) throws IOException {
    synchronized (catalog) {
      Range range = safeElsewhere.range();
      Ranges gaps = catalog.coverage().gaps();
      if (claims() == claimsSeen
          && gaps.contains(range.from() - 1)
          && gaps.contains(range.until())) {
        List<ClosedFile> files =
            tree.overlapping(range).stream().filter(file -> range.contains(file.range())).toList();
        catalog.change(catalog.coverage().withGap(safeElsewhere));
        delete(files);
      }
    }
  }

  boolean mayHaveSpareFiles() {
    return mayHaveSpareFiles;
  }

  /** Deletes some of the files that have been given up. The caller holds the catalog's lock. */
  void deleteSpareFiles() throws IOException {
    if (mayHaveSpareFiles) {
      List<ClosedFile> files = new ArrayList<>();
      for (Range spare : catalog.coverage().cold().with(Micros.BEGINNING, expiredBefore).list()) {
        firstFilesFrom(spare.from()).stream()
            .filter(file -> spare.contains(file.range()))
            .forEach(files::add);
      }
      delete(files);
      mayHaveSpareFiles = !files.isEmpty();
    }
  }

  private List<ClosedFile> firstFilesFrom(long position) throws IOException {
    return tree.filesFrom(position).stream().limit(FILES_PER_DELETION).toList();
  }

  /** If there is room, the coverage is saved first, so that no start or audit misses the files. */
  void delete(List<ClosedFile> files) throws IOException {
    Ranges local = catalog.coverage().local();
    for (ClosedFile file : files) {
      if (!local.within(file.range()).isEmpty()) {
        throw new IllegalStateException(
            "%s would be deleted, though this disk is counted on to have %s."
                .formatted(file.path(), local.within(file.range())));
      }
    }
    try {
      catalog.saveCoverage();
    } catch (DiskUnavailableException full) {
      // A start that comes before the next try takes the missing files for a gap.
    }
    closed.delete(files);
  }
}
