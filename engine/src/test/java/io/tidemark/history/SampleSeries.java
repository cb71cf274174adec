package io.tidemark.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One lane and one archive whose every record is known in advance. */
final class SampleSeries {
  static final SeriesId LANE = SeriesId.lane(0);
  static final SeriesId ARCHIVE = SeriesId.archive(0);
  static final int ENTRY_BYTES = 100;
  static final int PAGES = 3;

  private SampleSeries() {}

  /** The entry at position N has the time of N seconds. */
  static HistoryRecord entry(long position) {
    long micros = position * Micros.SECOND;
    return new HistoryRecord(position, micros, micros, bytes(position, ENTRY_BYTES));
  }

  static List<HistoryRecord> entries(long from, long until) {
    return LongStream.range(from, until).mapToObj(SampleSeries::entry).toList();
  }

  static Boundary boundary(long position) {
    Boundary boundary = SeriesKind.LANE.origin();
    for (HistoryRecord entry : entries(0, position)) {
      boundary = boundary.after(entry);
    }
    return boundary;
  }

  /** Appends blocks of 5 entries, and closes a file at each multiple of 20. */
  static void appendEntries(Catalog lane, long until) throws IOException {
    for (long next = lane.coverage().end().position(); next < until; ) {
      long end = Math.min(until, next - next % 5 + 5);
      lane.append(entries(next, end), end);
      if (end % 20 == 0) {
        lane.closeFile();
      }
      next = end;
    }
    lane.sync();
  }

  /** Asserts that all that the coverage claims can be read, and is right. */
  static void assertEntriesAreRight(Catalog lane) throws IOException {
    try (HistoryReader reader = lane.reader()) {
      for (Range range : lane.coverage().present().list()) {
        for (long position = range.from(); position < range.until(); position++) {
          Block block = reader.block(position);
          HistoryRecord found = block.records().get((int) (position - block.span().range().from()));
          assertThat(found.body()).isEqualTo(entry(position).body());
        }
        assertThat(reader.boundaryAt(range.until(), range.until() - 1))
            .isEqualTo(boundary(range.until()));
      }
    }
  }

  /** Every second window is busy. Each owner has pages of its own, which its record names. */
  static void appendWindows(Catalog archive, int owner, long from, long until, int pageBytes)
      throws IOException {
    for (long second = from; second < until; second++) {
      long window = second * Micros.SECOND;
      if (second % 2 == 0) {
        HistoryRecord record = HistoryRecord.ofTime(window, new byte[] {(byte) owner});
        assertThat(archive.attach(window, 0, pages(owner, window, pageBytes))).isTrue();
        assertThat(archive.append(record, PAGES, window + Micros.SECOND)).isTrue();
      } else {
        archive.append(List.of(), window + Micros.SECOND);
      }
      if ((second + 1) % 10 == 0) {
        archive.closeFile();
      }
    }
    archive.sync();
  }

  static List<ByteBuffer> pages(int owner, long window, int pageBytes) {
    return IntStream.range(0, PAGES)
        .mapToObj(page -> ByteBuffer.wrap(bytes(window + 10L * owner + page, pageBytes)))
        .toList();
  }

  /** Asserts that each of those windows that the coverage claims is wholly one owner's. */
  static void assertWindowsAreRight(Catalog archive, long until, int pageBytes) throws IOException {
    try (HistoryReader reader = archive.reader()) {
      for (long second = 0; second < until; second++) {
        long window = second * Micros.SECOND;
        if (archive.coverage().has(window)) {
          List<HistoryRecord> found =
              reader.block(window).records().stream()
                  .filter(record -> record.position() == window)
                  .toList();
          assertThat(found).as("window %d", second).hasSize(second % 2 == 0 ? 1 : 0);
          for (int page = 0; page < PAGES * found.size(); page++) {
            assertThat(reader.attachment(window, page))
                .isEqualTo(pages(found.get(0).body()[0], window, pageBytes).get(page).array());
          }
        }
      }
    }
  }

  static List<String> paths(SimulatedDisk disk, String suffix) {
    return disk.paths().stream().filter(path -> path.endsWith(suffix)).toList();
  }

  static byte[] content(SimulatedDisk disk, String path) throws IOException {
    byte[] bytes = new byte[(int) disk.size(path)];
    disk.open(path).read(0, bytes, 0, bytes.length);
    return bytes;
  }

  static byte[] bytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
