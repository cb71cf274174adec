package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.wire.Slices;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;

/**
 * Reads the synced part of the journal's segment again and again, so that damage is found while
 * memory still has what it held. It belongs to the node's loop.
 */
final class JournalScrubber {
  private static final long STEP_PAUSE_MICROS = Timing.RETRY_MICROS;
  private static final long BETWEEN_PASSES_MICROS = 2 * Timing.REFRESH_MICROS;

  /** One failed read may be a lack of descriptors. So many in a row may be a bad sector. */
  private static final int MAX_FAILED_READS = 3;

  private static final long DAMAGED = -1;

  private final Host host;
  private final HeldFile clusterFile;
  private final JournalAppender appender;
  private final Worker reader;
  private long segment;
  private long position;
  private int failedReads;

  JournalScrubber(Host host, HeldFile clusterFile, JournalAppender appender, Worker reader) {
    this.host = host;
    this.clusterFile = clusterFile;
    this.appender = appender;
    this.reader = reader;
  }

  void start() {
    host.loop().schedule(STEP_PAUSE_MICROS, this::step);
  }

  private void step() {
    SyncedMark synced = appender.syncedUpTo();
    if (segment != synced.segment()) {
      segment = synced.segment();
      position = 0;
      failedReads = 0;
    }
    long from = position;
    reader.attempt(
        () -> check(synced, from),
        reached -> {
          failedReads = 0;
          if (reached == DAMAGED) {
            appender.abandon(segment, "is damaged or missing");
          }
          position = reached == DAMAGED || reached >= synced.offset() ? 0 : reached;
          host.loop()
              .schedule(position == 0 ? BETWEEN_PASSES_MICROS : STEP_PAUSE_MICROS, this::step);
        },
        error -> {
          if (++failedReads >= MAX_FAILED_READS) {
            appender.distrust(segment, "can't be read");
          }
          host.loop().schedule(STEP_PAUSE_MICROS, this::step);
        });
  }

  /** Whether the last try to read the segment that a start would read has failed. */
  boolean isFailing() {
    return failedReads > 0 && segment == appender.syncedUpTo().segment();
  }

  /** Checks one record or more, and returns where they end. It runs as a job. */
  private long check(SyncedMark synced, long from) throws IOException {
    clusterFile.requireFolder();
    Optional<Disk.File> found = host.disk().openExisting(JournalSegment.path(synced.segment()));
    if (found.isEmpty()) {
      return DAMAGED;
    }
    int stepBytes = Math.max(RecordHeader.BYTES, host.tuning().get(SizeLimit.SCRUB_STEP_BYTES));
    try (Disk.File file = found.get()) {
      byte[] bytes = new byte[(int) Math.min(stepBytes, synced.offset() - from)];
      file.read(from, bytes, 0, bytes.length);
      int at = 0;
      while (at + RecordHeader.BYTES <= bytes.length) {
        RecordHeader header =
            RecordHeader.parse(bytes, at, synced.segment(), from + at, appender.salt());
        if (header == null) {
          return DAMAGED;
        }
        int start = at + RecordHeader.BYTES;
        at = start + header.lengthBytes();
        Slices body = new Slices().add(bytes, start, Math.min(at, bytes.length) - start);
        if (at > bytes.length) {
          byte[] rest = new byte[at - bytes.length];
          file.read(from + bytes.length, rest, 0, rest.length);
          body.add(rest);
        }
        if (body.checksum() != header.bodyChecksum()) {
          return DAMAGED;
        }
      }
      return from + at;
    } catch (EOFException cutShort) {
      return DAMAGED;
    }
  }
}
