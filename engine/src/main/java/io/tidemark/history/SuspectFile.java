package io.tidemark.history;

import io.tidemark.history.FileTree.ClosedFile;
import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A closed file that a start could not read, before its series is loaded. Its calls block. */
public record SuspectFile(SeriesId series, String path, Range range) {
  /** Empty if no closed file covers that position. */
  public static Optional<SuspectFile> at(Disk disk, SeriesId series, long position)
      throws IOException {
    return new FileTree(disk, series)
        .at(position)
        .map(file -> new SuspectFile(series, file.path(), file.range()));
  }

  /** The paths of so many other closed files of the series, the nearest first. */
  public List<String> neighbours(Disk disk, int count) throws IOException {
    return new FileTree(disk, series)
        .overlapping(Range.ALL).stream()
            .filter(file -> !file.path().equals(path))
            .sorted(Comparator.comparingLong(file -> Math.abs(file.range().from() - range.from())))
            .limit(count)
            .map(ClosedFile::path)
            .toList();
  }

  /** As a running node would. The series then lacks its range, and tries the file again. */
  public void setAside(Disk disk) throws IOException {
    new SetAsideFiles(disk, series).add(new ClosedFile(path, range));
  }
}
