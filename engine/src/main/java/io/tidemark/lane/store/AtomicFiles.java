package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.wire.WireWriter;
import java.io.IOException;

/** Replaces the journal's summaries and idle segments, which have checksums of their own. */
final class AtomicFiles {
  private AtomicFiles() {}

  /** After a crash the file has its old content or its new. */
  static void replace(Disk disk, String path, WireWriter content) throws IOException {
    String temporary = path + ".new";
    try (Disk.File file = disk.open(temporary)) {
      file.truncate(0);
      file.write(0, content.array(), 0, content.size());
      file.sync();
    }
    disk.rename(temporary, path);
  }
}
