package io.tidemark.lane.store;

import io.tidemark.host.Counter;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the whole journal again and again, from new to old, so that damage is repaired while other
 * copies are sound. The first pass after a start is fast, and later ones are slow.
 */
final class JournalScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(JournalScrubber.class);
  private static final int STEP_BYTES = 1 << 20;
  private static final int STEP_RECORDS = 512;
  private static final long FAST_PAUSE_MICROS = 20 * Micros.MILLI;
  private static final long SLOW_PAUSE_MICROS = 2 * Micros.SECOND;
  private static final long BETWEEN_PASSES_MICROS = 10 * Micros.SECOND;

  private final Host host;
  private final Worker maintenance;
  private final JournalAppender appender;
  private final Consumer<RecordHeader> onDamage;
  private final LongSupplier firstSegment;

  /** Segments that are known to need it, and go before their turn. */
  private final Deque<Long> urgent;

  private long pauseMicros = FAST_PAUSE_MICROS;
  private long nextSegment;

  JournalScrubber(
      Host host,
      Worker maintenance,
      JournalAppender appender,
      Consumer<RecordHeader> onDamage,
      LongSupplier firstSegment,
      List<Long> missing) {
    this.host = host;
    this.maintenance = maintenance;
    this.appender = appender;
    this.onDamage = onDamage;
    this.firstSegment = firstSegment;
    urgent = new ArrayDeque<>(missing);
  }

  void beginPass() {
    List<RecordHeader> newest = appender.headers();
    nextSegment = appender.segment() - 1;
    appender.sync(() -> check(newest, 0));
  }

  /** For a segment in which a read found nothing. Its turn in a slow pass may be hours away. */
  void checkSummary(long number) {
    if (number >= firstSegment.getAsLong() && number < appender.segment() - 1) {
      maintenance.attempt(() -> headersOf(number), headers -> {}, error -> {});
    }
  }

  private void nextSegment() {
    long number = urgent.isEmpty() ? nextSegment-- : urgent.poll();
    if (number >= firstSegment.getAsLong()) {
      maintenance.attempt(
          () -> headersOf(number),
          headers ->
              host.loop().schedule(headers.isEmpty() ? pauseMicros : 0, () -> check(headers, 0)),
          error -> afterError(this::nextSegment));
    } else {
      pauseMicros = SLOW_PAUSE_MICROS;
      host.loop().schedule(BETWEEN_PASSES_MICROS, this::beginPass);
    }
  }

  private void check(List<RecordHeader> headers, int from) {
    if (from == headers.size() || headers.get(from).segment() < firstSegment.getAsLong()) {
      nextSegment();
      return;
    }
    int to = from;
    while (to < Math.min(headers.size(), from + STEP_RECORDS)
        && headers.get(to).offset() < headers.get(from).offset() + STEP_BYTES) {
      to++;
    }
    int end = to;
    maintenance.attempt(
        () -> damagedAmong(headers.subList(from, end)),
        damaged -> {
          damaged.forEach(onDamage);
          host.loop().schedule(pauseMicros, () -> check(headers, end));
        },
        error -> afterError(() -> check(headers, end)));
  }

  /**
   * What could not be read is not damage. It is left for the next pass, so that a bad sector does
   * not end the scrub.
   */
  private void afterError(Runnable next) {
    host.loop().schedule(SLOW_PAUSE_MICROS, next);
  }

  /** Repairs the headers at once, and returns the records whose bodies are damaged. */
  private List<RecordHeader> damagedAmong(List<RecordHeader> headers) throws IOException {
    List<RecordHeader> damaged = new ArrayList<>();
    if (host.disk().exists(IdleSegment.path(headers.get(0).segment()))) {
      return damaged;
    }
    try (JournalSegment segment = new JournalSegment(host.disk(), headers.get(0).segment())) {
      boolean repaired = false;
      for (RecordHeader header : headers) {
        if (segment.read(header) == null) {
          segment.rewrite(header, JournalAppender.NO_BODY);
          repaired = true;
          if (segment.read(header) == null) {
            damaged.add(header);
          } else if (header.type() == RecordHeader.Type.ENTRY) {
            host.counters().add(Counter.ENTRIES_REPAIRED, 1);
          }
        }
      }
      if (repaired) {
        segment.file().sync();
      }
    }
    return damaged;
  }

  /**
   * A closed segment's headers. If its summary is damaged, that is written anew. An idle segment is
   * checked at once, and has none.
   */
  private List<RecordHeader> headersOf(long number) throws IOException {
    Disk disk = host.disk();
    if (disk.exists(IdleSegment.path(number))) {
      repairIdle(number);
      return List.of();
    }
    List<RecordHeader> headers = SegmentSummary.index(disk, number);
    if (headers != null && SegmentSummary.outline(disk, number) != null) {
      return headers;
    }
    headers = SegmentSummary.repairedIndex(disk, number);
    if (headers == null) {
      // Nothing says what belongs there. Without the summary, a start takes the disk for an old
      // one.
      disk.delete(JournalFolder.path(number, JournalFolder.SUMMARY));
      throw new BeyondRepairException(
          JournalFolder.segment(number)
              + " and its summary are damaged in the same place. Start this node again, and it fetches what it lacks.");
    }
    SegmentSummary.write(disk, number, headers);
    return headers;
  }

  private void repairIdle(long number) throws IOException {
    IdleSegment packed = IdleSegment.read(host.disk(), number);
    if (packed == null) {
      throw new BeyondRepairException(
          IdleSegment.path(number)
              + " is damaged in both of its copies. Start this node again, and it fetches what it lacks.");
    }
    packed.save(host.disk());
  }
}
