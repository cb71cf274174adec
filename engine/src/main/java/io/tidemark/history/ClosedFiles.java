package io.tidemark.history;

import io.tidemark.history.FileIndex.Entry;
import io.tidemark.history.FileIndex.Location;
import io.tidemark.history.FileTree.ClosedFile;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Opens, adds, salvages and deletes the closed files of one series. Any thread may open one or
 * begin a draft. The calls that change files are made under the catalog's lock.
 */
final class ClosedFiles {
  private static final String DRAFT_SUFFIX = ".draft";

  private final Disk disk;
  private final SeriesId series;
  private final FileTree tree;
  private final Set<String> leftovers;
  private final Consumer<Range> onUnreadable;
  private final AtomicLong nextDraft = new AtomicLong();
  private final AtomicLong revision = new AtomicLong();

  /** The two files that were read last. */
  private volatile List<Outline> cached = List.of();

  ClosedFiles(
      Disk disk,
      SeriesId series,
      FileTree tree,
      Set<String> leftovers,
      Consumer<Range> onUnreadable) {
    this.onUnreadable = onUnreadable;
    this.disk = disk;
    this.series = series;
    this.tree = tree;
    this.leftovers = leftovers;
  }

  /** Changes whenever a record has been lost, and so may come back as another node's copy. */
  long revision() {
    return revision.get();
  }

  /** The file that covers a position, if there is one. */
  Optional<Outline> outlineAt(long position) throws IOException {
    List<Outline> known = cached;
    for (Outline outline : known) {
      if (outline.range().contains(position)) {
        return Optional.of(outline);
      }
    }
    Optional<ClosedFile> name = tree.at(position);
    if (name.isEmpty()) {
      return Optional.empty();
    }
    try (HistoryFile file = new HistoryFile(disk, series, name.get().path())) {
      Outline outline = new Outline(name.get().path(), name.get().range(), file.index());
      cached = known.isEmpty() ? List.of(outline) : List.of(outline, known.get(0));
      return Optional.of(outline);
    } catch (DiskUnavailableException e) {
      onUnreadable.accept(name.get().range());
      throw e;
    }
  }

  /** The boundary at which a file begins or ends. Empty if damage has taken it. */
  Optional<Boundary> edgeAt(long position) throws IOException {
    if (series.kind().positionsAreTimes()) {
      return Optional.of(Boundary.ofTime(position));
    }
    Optional<Boundary> end = outlineAt(position - 1).flatMap(file -> file.index().edgeAt(position));
    return end.isPresent()
        ? end
        : outlineAt(position).flatMap(file -> file.index().edgeAt(position));
  }

  /** What the files within a range cover, as far as the boundaries at both ends can be read. */
  List<Span> spansWithin(Range range) throws IOException {
    List<Span> spans = new ArrayList<>();
    List<Range> files = tree.overlapping(range).stream().map(ClosedFile::range).toList();
    for (Range run : new Ranges(files).list()) {
      List<Range> inRun = files.stream().filter(run::contains).toList();
      Optional<Boundary> start = Optional.empty();
      Optional<Boundary> end = Optional.empty();
      for (int i = 0; i < inRun.size() && (start.isEmpty() || end.isEmpty()); i++) {
        start = start.isPresent() ? start : edgeAt(inRun.get(i).from());
        end = end.isPresent() ? end : edgeAt(inRun.get(inRun.size() - 1 - i).until());
      }
      if (start.isPresent() && end.isPresent() && start.get().position() < end.get().position()) {
        spans.add(new Span(start.get(), end.get()));
      }
    }
    return spans;
  }

  static boolean isDraft(String name) {
    return name.endsWith(DRAFT_SUFFIX);
  }

  HistoryWriter draft(Boundary start) {
    String path;
    do {
      path = series.folder() + "/" + nextDraft.getAndIncrement() + DRAFT_SUFFIX;
    } while (leftovers.contains(path));
    return new HistoryWriter(disk, series, path, start);
  }

  void discard(HistoryWriter draft) throws IOException {
    leftovers.add(draft.path());
    draft.close();
  }

  /** Gives a finished draft its name. */
  void add(HistoryWriter draft) throws IOException {
    disk.rename(draft.path(), tree.pathOf(draft.span()));
    forget();
  }

  void delete(List<ClosedFile> files) throws IOException {
    for (ClosedFile file : files) {
      disk.delete(file.path());
      noteLoss();
    }
  }

  /**
   * Replaces a file by new ones, each with an unbroken run of its sound blocks within a range. The
   * old file goes last, so a crash loses nothing.
   */
  void salvage(ClosedFile name, Range wanted) throws IOException {
    Deque<HistoryWriter> pieces = new ArrayDeque<>();
    try {
      copySoundBlocks(name, wanted.within(name.range()), pieces);
      boolean isReplaced = false;
      for (HistoryWriter piece : pieces) {
        if (!piece.index().isEmpty()) {
          piece.finish();
          add(piece);
          isReplaced |= tree.pathOf(piece.span()).equals(name.path());
        }
      }
      delete(isReplaced ? List.of() : List.of(name));
    } finally {
      for (HistoryWriter piece : pieces) {
        discard(piece);
      }
    }
  }

  private void copySoundBlocks(ClosedFile name, Range wanted, Deque<HistoryWriter> pieces)
      throws IOException {
    try (HistoryFile file = new HistoryFile(disk, series, name.path())) {
      for (Entry entry : file.index().entries()) {
        if (entry.span().range().overlaps(wanted)) {
          copyIfSound(file, entry, wanted, pieces);
        }
      }
    } catch (DiskUnavailableException e) {
      onUnreadable.accept(name.range());
      throw e;
    }
  }

  /** Adds a draft for each unbroken run of the blocks within a range that can be read just now. */
  void copyReadableBlocks(ClosedFile name, Range wanted, Deque<HistoryWriter> pieces)
      throws IOException {
    try (HistoryFile file = new HistoryFile(disk, series, name.path())) {
      for (Entry entry : file.readableIndex().entries()) {
        try {
          if (entry.span().range().overlaps(wanted)) {
            copyIfSound(file, entry, wanted, pieces);
          }
        } catch (DiskUnavailableException e) {
          // As with damage, the next entry begins another piece.
        }
      }
    }
  }

  private void copyIfSound(HistoryFile file, Entry entry, Range wanted, Deque<HistoryWriter> pieces)
      throws IOException {
    try {
      Boundary start = file.read(entry.block()).within(wanted).header().span().start();
      if (pieces.isEmpty() || !pieces.getLast().span().end().equals(start)) {
        pieces.add(draft(start));
      }
      for (Location location : entry.locations(wanted)) {
        pieces.getLast().copy(List.of(file.read(location).within(wanted)));
      }
    } catch (MalformedException damaged) {
      // The next sound entry does not follow the last piece, and so begins another.
    }
  }

  /** Drops what it remembers of the files, since they have changed. */
  void forget() {
    cached = List.of();
  }

  /** Some positions have lost their file. */
  void noteLoss() {
    forget();
    revision.incrementAndGet();
  }
}
