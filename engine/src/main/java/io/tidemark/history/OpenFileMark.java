package io.tidemark.history;

import io.tidemark.host.Disk;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a series' open file had come when it was last synced. What is missing before the mark is
 * damage, and what is broken after it is a write that a crash has torn.
 *
 * <p>Marks go in turn to two slots of one small file. So a torn one leaves the one before, and a
 * series without new records can go on when the disk is full.
 *
 * @param written what the file's blocks cover
 * @param emptyUntil the positions from the last block up to this one have no records
 * @param bytes the length of those blocks
 */
record OpenFileMark(long sequence, Span written, long emptyUntil, long bytes) {
  private static final int SLOT_BYTES = 512;

  /** That of a file which begins there, and has nothing yet. */
  static OpenFileMark at(Boundary start) {
    return new OpenFileMark(0, Span.at(start), start.position(), 0);
  }

  /** The newest sound mark. It blocks. */
  static Optional<OpenFileMark> load(Disk disk, SeriesId series) throws IOException {
    Optional<Disk.File> found = disk.openExisting(path(series));
    if (found.isEmpty()) {
      return Optional.empty();
    }
    try (Disk.File file = found.get()) {
      byte[] slots = new byte[2 * SLOT_BYTES];
      file.read(0, slots, 0, (int) Math.min(slots.length, file.sizeBytes()));
      return Stream.of(0, SLOT_BYTES)
          .flatMap(offset -> read(new WireReader(slots, offset, SLOT_BYTES), series).stream())
          .max(Comparator.comparingLong(OpenFileMark::sequence));
    }
  }

  private static Optional<OpenFileMark> read(WireReader slot, SeriesId series) {
    try {
      WireReader in = Checksums.verified(slot.bytes());
      return SeriesId.read(in).equals(series)
          ? Optional.of(
              new OpenFileMark(in.int64(), Span.read(in), Boundary.inRange(in.int64()), in.int64()))
          : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** Makes it durable. It blocks. */
  void save(Disk disk, SeriesId series) throws IOException {
    WireWriter fields = written.writeTo(series.writeTo(new WireWriter()).int64(sequence));
    WireWriter checked = Checksums.prefixed(fields.int64(emptyUntil).int64(bytes).toBytes());
    WireWriter slot = new WireWriter(SLOT_BYTES).bytes(checked.toBytes());
    try (Disk.File file = disk.open(path(series))) {
      if (file.sizeBytes() < 2 * SLOT_BYTES) {
        file.write((~sequence & 1) * SLOT_BYTES, slot.array(), 0, SLOT_BYTES);
      }
      file.write((sequence & 1) * SLOT_BYTES, slot.array(), 0, SLOT_BYTES);
      file.sync();
    }
  }

  /**
   * Notes, after the two slots, a position up to which the files are durable. The note itself is
   * not synced, so after a power cut it may say less.
   */
  static void noteEnd(Disk disk, SeriesId series, long position) throws IOException {
    WireWriter note = Checksums.prefixed(new WireWriter().int64(position).toBytes());
    try (Disk.File file = disk.open(path(series))) {
      file.write(2 * SLOT_BYTES, note.array(), 0, note.size());
    }
  }

  static long notedEnd(Disk disk, SeriesId series) throws IOException {
    Optional<Disk.File> found = disk.openExisting(path(series));
    if (found.isEmpty()) {
      return Micros.BEGINNING;
    }
    try (Disk.File file = found.get()) {
      byte[] note = new byte[Integer.BYTES + Long.BYTES];
      file.read(2 * SLOT_BYTES, note, 0, note.length);
      return Boundary.inRange(Checksums.verified(note).int64());
    } catch (EOFException | MalformedException none) {
      return Micros.BEGINNING;
    }
  }

  private static String path(SeriesId series) {
    return series.folder() + "/synced";
  }
}
