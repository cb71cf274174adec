package io.tidemark.owner.archive;

import io.tidemark.host.Disk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.io.IOException;

/**
 * Lists an archive's gaps, so that a start need not search for them, and an audit can tell them
 * from damage. No answer rests on it: a gap that it fails to list is found as damage, and listed
 * again.
 */
final class GapsFile {
  private static final String NAME = "gaps";
  private static final String TEMPORARY_FILE = "gaps.new";
  private static final int MAX_BYTES = 1 << 20;

  private GapsFile() {}

  static ArchiveGaps read(ArchiveSegments segments) throws IOException {
    if (!segments.has(NAME)) {
      return ArchiveGaps.NONE;
    }
    Disk.File file = segments.file(NAME);
    byte[] bytes = new byte[(int) Math.min(file.sizeBytes(), MAX_BYTES)];
    file.read(0, bytes, 0, bytes.length);
    try {
      return ArchiveGaps.read(Checksums.verified(bytes));
    } catch (MalformedException damaged) {
      return ArchiveGaps.NONE;
    }
  }

  static void write(ArchiveSegments segments, ArchiveGaps gaps) throws IOException {
    if (gaps.isEmpty()) {
      segments.delete(TEMPORARY_FILE, NAME);
      return;
    }
    byte[] bytes = Checksums.prefixed(gaps.writeTo(new WireWriter()).toBytes()).toBytes();
    Disk.File temporary = segments.file(TEMPORARY_FILE);
    temporary.truncate(0);
    temporary.write(0, bytes, 0, bytes.length);
    temporary.sync();
    segments.rename(TEMPORARY_FILE, NAME);
  }
}
