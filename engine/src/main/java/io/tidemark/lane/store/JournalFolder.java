package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The journal's file names, and the removal of its old files. Its calls block. */
final class JournalFolder {
  static final String NAME = "lanes";
  static final String SEGMENT = ".log";
  static final String SUMMARY = ".sum";

  static final String IDLE = ".idle";

  /** An empty file whose name says that the segments before it were removed on purpose. */
  static final String FIRST = ".first";

  private static final Pattern NUMBERED = Pattern.compile("(\\d{10})(\\.[a-z]+)");

  private JournalFolder() {}

  static String path(long segment, String suffix) {
    return String.format(Locale.ROOT, "%s/%010d%s", NAME, segment, suffix);
  }

  static String segment(long number) {
    return path(number, SEGMENT);
  }

  static TreeSet<Long> numbers(List<String> names, String suffix) {
    TreeSet<Long> numbers = new TreeSet<>();
    for (String name : names) {
      Matcher match = NUMBERED.matcher(name);
      if (match.matches() && match.group(2).equals(suffix)) {
        numbers.add(Long.parseLong(match.group(1)));
      }
    }
    return numbers;
  }

  /** The oldest segment that was not removed on purpose. */
  static long first(List<String> names) {
    TreeSet<Long> firsts = numbers(names, FIRST);
    return firsts.isEmpty() ? 1 : firsts.last();
  }

  static void removeBefore(Disk disk, long first) throws IOException {
    disk.open(path(first, FIRST)).close();
    List<String> names = disk.list(NAME);
    for (String suffix : List.of(SEGMENT, SUMMARY, IDLE, FIRST)) {
      for (long number : numbers(names, suffix).headSet(first)) {
        disk.delete(path(number, suffix));
      }
    }
  }

  /** Deletes the segments before {@code first} of which a sound summary tells a start enough. */
  static void deleteSummarizedBefore(Disk disk, long first) throws IOException {
    for (long number : numbers(disk.list(NAME), SUMMARY).headSet(first)) {
      if (SegmentSummary.index(disk, number) != null) {
        disk.delete(segment(number));
      }
    }
  }
}
