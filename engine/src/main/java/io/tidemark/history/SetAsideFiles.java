package io.tidemark.history;

import io.tidemark.history.FileTree.ClosedFile;
import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The files that were taken out of a series because the disk would not read them. Their bytes may
 * be sound, and the last copy, so each stays until the series has all of its range again. Any
 * thread may ask what they are. The calls that change them are made under the catalog's lock.
 */
final class SetAsideFiles {
  private static final String SUFFIX = ".unreadable";

  private final Disk disk;
  private final SeriesId series;
  private final CopyOnWriteArrayList<ClosedFile> files = new CopyOnWriteArrayList<>();

  SetAsideFiles(Disk disk, SeriesId series) {
    this.disk = disk;
    this.series = series;
  }

  /** Takes the names in the series' folder. */
  void load(List<String> names) {
    names.stream().flatMap(name -> parse(name).stream()).forEach(files::addIfAbsent);
  }

  private Optional<ClosedFile> parse(String name) {
    String[] parts = name.split("[_.]", -1);
    try {
      return Optional.of(name)
          .filter(any -> parts.length == 3)
          .map(any -> new Range(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
          .map(range -> named(range.within(Range.ALL)))
          .filter(file -> file.path().equals(series.folder() + "/" + name));
    } catch (NumberFormatException another) {
      return Optional.empty();
    }
  }

  List<ClosedFile> list() {
    return List.copyOf(files);
  }

  Ranges ranges() {
    return new Ranges(files.stream().map(ClosedFile::range).toList());
  }

  void add(ClosedFile file) throws IOException {
    disk.rename(file.path(), named(file.range()).path());
    files.addIfAbsent(named(file.range()));
  }

  void delete(ClosedFile file) throws IOException {
    disk.delete(file.path());
    files.remove(file);
  }

  /** The positions from this one on are to be used again, so no file may give them back. */
  void dropFrom(long position) throws IOException {
    for (ClosedFile file : list()) {
      Range kept = file.range().within(new Range(file.range().from(), position));
      if (!kept.equals(file.range())) {
        if (!kept.isEmpty() && disk.exists(file.path())) {
          add(new ClosedFile(file.path(), kept));
        }
        delete(file);
      }
    }
  }

  private ClosedFile named(Range range) {
    String name = range.from() + "_" + range.until() + SUFFIX;
    return new ClosedFile(series.folder() + "/" + name, range);
  }
}
