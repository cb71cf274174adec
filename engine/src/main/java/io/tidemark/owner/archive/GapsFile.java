package io.tidemark.owner.archive;

import io.tidemark.host.Disk;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Writer;
import java.io.IOException;

/**
 * Lists an archive's gaps, so that a start need not search for them, and an audit can tell them
 * from damage. No answer rests on it: a gap that it fails to list is found as damage, and listed
 * again.
 */
final class GapsFile {
  private static final String NAME = "gaps";
  private static final String DRAFT = "gaps.new";
  private static final int MOST_BYTES = 1 << 20;

  private GapsFile() {}

  static Gaps read(Segments segments) throws IOException {
    if (!segments.has(NAME)) {
      return Gaps.NONE;
    }
    Disk.File file = segments.file(NAME);
    byte[] bytes = new byte[(int) Math.min(file.size(), MOST_BYTES)];
    file.read(0, bytes, 0, bytes.length);
    try {
      return Gaps.read(Checksums.verified(bytes));
    } catch (MalformedException damaged) {
      return Gaps.NONE;
    }
  }

  static void write(Segments segments, Gaps gaps) throws IOException {
    if (gaps.isEmpty()) {
      segments.delete(DRAFT, NAME);
      return;
    }
    byte[] bytes = Checksums.prefixed(gaps.writeTo(new Writer()).toBytes()).toBytes();
    Disk.File draft = segments.file(DRAFT);
    draft.truncate(0);
    draft.write(0, bytes, 0, bytes.length);
    draft.sync();
    segments.rename(DRAFT, NAME);
  }
}
