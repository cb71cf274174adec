package io.tidemark.history;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/**
 * A series' open file, which takes its appends, and the {@link OpenFileMark} that goes with it. Any
 * thread may call {@link #published} and {@link #isBegun}. The other calls are made under the
 * catalog's lock.
 */
final class ActiveFile {
  private static final String SUFFIX = ".open";

  /** The open file as readers see it. */
  record Published(Span span, long bytes, Outline outline) {}

  private final Disk disk;
  private final SeriesId series;
  private final Set<String> leftovers;
  private volatile Optional<HistoryWriter> writer = Optional.empty();
  private long markSequence;
  private volatile Optional<Published> published = Optional.empty();

  ActiveFile(Disk disk, SeriesId series, Set<String> leftovers) {
    this.disk = disk;
    this.series = series;
    this.leftovers = leftovers;
  }

  static boolean isOpen(String path) {
    return path.endsWith(SUFFIX);
  }

  /** Empty unless the open file covers some position. */
  Optional<Published> published() {
    return published;
  }

  /** Whether there may be an open file on the disk, even one that covers no position yet. */
  boolean isBegun() {
    return writer.isPresent();
  }

  /** If no file is open, this begins one at the series' end. */
  HistoryWriter writer(Boundary end) {
    if (writer.isEmpty()) {
      leftovers.remove(pathOf(end));
      writer = Optional.of(new HistoryWriter(disk, series, pathOf(end), end));
    }
    return writer.get();
  }

  /** Lets readers see what has been appended, and returns its span. */
  Span publish() {
    HistoryWriter open = writer.orElseThrow();
    if (!open.span().range().isEmpty()) {
      published = Optional.of(new Published(open.span(), open.index().bytes(), open.outline()));
    }
    return open.span();
  }

  void sync(Boundary end) throws IOException {
    writer(end).sync(markSequence + 1).save(disk, series);
    markSequence++;
  }

  /** Closes the file, and moves it to that path. False if the file has vanished. */
  boolean closeAs(String path) throws IOException {
    HistoryWriter open = writer.orElseThrow();
    boolean exists = open.bytes() == 0 || disk.exists(open.path());
    if (exists) {
      open.finish();
      disk.rename(open.path(), path);
    }
    drop();
    return exists;
  }

  /** Gives the file up, with all that it has. */
  void drop() throws IOException {
    Optional<HistoryWriter> dropped = writer;
    writer = Optional.empty();
    published = Optional.empty();
    if (dropped.isPresent()) {
      leftovers.add(dropped.get().path());
      dropped.get().close();
    }
  }

  /**
   * Finds the file that the last process left open, and returns its span. The mark names that file
   * even if it is lost, but not one that was begun after the last sync.
   */
  Optional<Span> recover() throws IOException {
    Optional<OpenFileMark> mark = OpenFileMark.load(disk, series);
    markSequence = mark.map(OpenFileMark::sequence).orElse(0L);
    writer =
        mark.map(
            one ->
                new HistoryWriter(
                    disk, series, pathOf(one.written().start()), FileIndex.EMPTY, one));
    for (String name : disk.list(series.folder())) {
      if (isOpen(name)) {
        String path = series.folder() + "/" + name;
        leftovers.add(path);
        scan(path, mark.filter(one -> pathOf(one.written().start()).equals(path)))
            .filter(found -> writer.isEmpty() || startOf(found) >= startOf(writer.get()))
            .ifPresent(found -> writer = Optional.of(found));
      }
    }
    writer.ifPresent(open -> leftovers.remove(open.path()));
    return writer.map(HistoryWriter::span);
  }

  private Optional<HistoryWriter> scan(String path, Optional<OpenFileMark> mark)
      throws IOException {
    try (HistoryFile file = new HistoryFile(disk, series, path)) {
      FileIndex index = file.scan(mark.map(OpenFileMark::bytes).orElse(0L));
      return mark.or(
              () ->
                  index.entries().stream()
                      .findFirst()
                      .map(first -> OpenFileMark.at(first.span().start())))
          .map(synced -> new HistoryWriter(disk, series, path, index, synced));
    }
  }

  private static long startOf(HistoryWriter file) {
    return file.span().start().position();
  }

  private String pathOf(Boundary start) {
    return series.folder() + "/" + start.position() + SUFFIX;
  }
}
