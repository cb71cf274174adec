package io.tidemark.history;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the closed files of one series, and finds them by position. Its calls block.
 *
 * <p>Files lie two folders deep, by the last position that they cover. So the file system is the
 * index, and a search lists a few hundred names however long the history is.
 */
final class FileTree {
  private static final Pattern FOLDER = Pattern.compile("-?\\d{1,18}");
  private static final Pattern FILE =
      Pattern.compile("(-?\\d{1,19})_(-?\\d{1,19})_-?\\d{1,19}_-?\\d{1,19}\\.history");
  private static final Comparator<ClosedFile> ORDER =
      Comparator.<ClosedFile>comparingLong(file -> file.range().until())
          .thenComparingLong(file -> file.range().from());

  /** An outer folder has up to 256 inner ones. */
  private static final int OUTER_BITS = 8;

  private static final int COPY_BYTES = 64 << 10;

  record ClosedFile(String path, Range range) {}

  private final Disk disk;
  private final String root;

  /** An inner folder covers 2 to the power of this many positions. */
  private final int innerBits;

  FileTree(Disk disk, SeriesId series) {
    this.disk = disk;
    root = series.folder();
    // That is 2.4 hours of windows, or 65,536 entries.
    innerBits = series.kind().positionsAreTimes() ? 33 : 16;
  }

  /** A file's name gives its range, and the times between which its events lie. */
  String pathOf(Span span) {
    Range range = span.range();
    long fromMicros = span.start().frontierMicros();
    long untilMicros = span.end().reachMicros();
    String name = range.from() + "_" + range.until() + "_" + fromMicros + "_" + untilMicros;
    return folderOf(range.until() - 1) + "/" + name + ".history";
  }

  Optional<ClosedFile> at(long position) throws IOException {
    return filesFrom(position).stream().filter(file -> file.range().contains(position)).findFirst();
  }

  /** The first file that covers the position or a later one, and the rest of its folder. */
  List<ClosedFile> filesFrom(long position) throws IOException {
    List<ClosedFile> files = filesIn(folderOf(position), position);
    if (!files.isEmpty()) {
      return files;
    }
    for (String outer : foldersIn(root, position >> (innerBits + OUTER_BITS))) {
      for (String inner : foldersIn(outer, (position >> innerBits) + 1)) {
        files = filesIn(inner, position);
        if (!files.isEmpty()) {
          return files;
        }
      }
    }
    return List.of();
  }

  /** What the files that overlap a range cover. */
  Ranges covered(Range range) throws IOException {
    return new Ranges(overlapping(range).stream().map(ClosedFile::range).toList());
  }

  /** Every file that overlaps the range, oldest first. */
  List<ClosedFile> overlapping(Range range) throws IOException {
    List<ClosedFile> found = new ArrayList<>();
    for (long next = range.from(); next < range.until(); ) {
      List<ClosedFile> files = filesFrom(next);
      files.stream().filter(file -> file.range().overlaps(range)).forEach(found::add);
      next = files.isEmpty() ? range.until() : files.get(files.size() - 1).range().until();
    }
    return found;
  }

  /** Moves or copies a file to the same path below another folder. */
  void save(ClosedFile file, String folder, boolean isStillNeeded) throws IOException {
    String target = folder + "/" + file.path();
    if (!isStillNeeded) {
      disk.rename(file.path(), target);
      return;
    }
    try (Disk.File from = disk.open(file.path());
        Disk.File to = disk.open(target + ".new")) {
      byte[] bytes = new byte[COPY_BYTES];
      for (long at = 0, size = from.sizeBytes(); at < size; at += bytes.length) {
        int length = (int) Math.min(bytes.length, size - at);
        from.read(at, bytes, 0, length);
        to.write(at, bytes, 0, length);
      }
      to.sync();
    }
    disk.rename(target + ".new", target);
  }

  private List<String> foldersIn(String parent, long first) throws IOException {
    return disk.list(parent).stream()
        .filter(FOLDER.asMatchPredicate())
        .map(Long::valueOf)
        .filter(number -> number >= first)
        .sorted()
        .map(number -> parent + "/" + number)
        .toList();
  }

  /** A file that lies in the wrong folder is none of this series'. */
  private List<ClosedFile> filesIn(String folder, long position) throws IOException {
    return disk.list(folder).stream()
        .map(name -> new ClosedFile(folder + "/" + name, rangeOf(name)))
        .filter(file -> !file.range().isEmpty() && file.range().until() > position)
        .filter(file -> folder.equals(folderOf(file.range().until() - 1)))
        .sorted(ORDER)
        .toList();
  }

  private String folderOf(long position) {
    return root + "/" + (position >> (innerBits + OUTER_BITS)) + "/" + (position >> innerBits);
  }

  /** Empty if it is not the name of a history file. */
  private static Range rangeOf(String name) {
    Matcher match = FILE.matcher(name);
    try {
      return match.matches()
          ? new Range(Long.parseLong(match.group(1)), Long.parseLong(match.group(2)))
              .within(Range.ALL)
          : new Range(0, 0);
    } catch (NumberFormatException tooLarge) {
      return new Range(0, 0);
    }
  }
}
