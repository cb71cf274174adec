package io.tidemark.lane.store;

import io.tidemark.cluster.KeyHash;
import io.tidemark.host.Disk;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;

/**
 * A place up to which the journal was once synced. It is kept in a file of its own, so that a start
 * or an audit can tell a log that was cut short or overwritten from one that merely lags. It is
 * synced only after a process's first batch: a mark that is old, torn or absent only says less.
 *
 * <pre>
 * segment:int64  offset:int64  check:int64
 * </pre>
 */
record SyncedMark(long segment, long offset) {
  private static final String FILE = "synced";
  static final String PATH = JournalSegment.FOLDER + "/" + FILE;

  private static final SyncedMark NONE = new SyncedMark(0, 0);
  private static final int BYTES = 24;

  static SyncedMark read(Disk disk) throws IOException {
    if (!disk.list(JournalSegment.FOLDER).contains(FILE)) {
      return NONE;
    }
    byte[] bytes = new byte[BYTES];
    try (Disk.File file = disk.open(PATH)) {
      file.read(0, bytes, 0, BYTES);
    } catch (EOFException e) {
      return NONE;
    }
    WireReader in = new WireReader(bytes);
    SyncedMark mark = new SyncedMark(in.int64(), in.int64());
    if (Arrays.equals(bytes, mark.toBytes())) {
      return mark;
    }
    // A mark is first written after a sync, so even a garbled one shows that the log is not empty.
    return Arrays.equals(bytes, new byte[BYTES]) ? NONE : new SyncedMark(1, 1);
  }

  /** For a journal that is about to go on from an earlier place. */
  static void forget(Disk disk) throws IOException {
    if (disk.list(JournalSegment.FOLDER).contains(FILE)) {
      disk.delete(PATH);
    }
  }

  void writeTo(Disk.File file) throws IOException {
    file.write(0, toBytes(), 0, BYTES);
  }

  boolean isBeyond(long otherSegment, long otherOffset) {
    return segment != otherSegment ? segment > otherSegment : offset > otherOffset;
  }

  private byte[] toBytes() {
    WireWriter out = new WireWriter(BYTES).int64(segment).int64(offset);
    return out.int64(KeyHash.hash(out.array(), 0, out.size())).toBytes();
  }
}
