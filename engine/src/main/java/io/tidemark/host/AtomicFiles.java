package io.tidemark.host;

import io.tidemark.wire.Writer;
import java.io.IOException;
import java.util.Optional;

/** Small files that are written and read whole. These calls block, as those of {@link Disk} do. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /** After a crash the file has its old content or its new. */
  public static void replace(Disk disk, String path, Writer content) throws IOException {
    String draft = path + ".new";
    try (Disk.File file = disk.open(draft)) {
      file.truncate(0);
      file.write(0, content.array(), 0, content.size());
      file.sync();
    }
    disk.rename(draft, path);
  }

  /**
   * The content of a file such as {@code lanes/cluster}, or empty if there is none. A file that is
   * longer than {@code mostBytes} is cut short, so that its checksum shows it to be damaged.
   */
  public static Optional<byte[]> read(Disk disk, String path, int mostBytes) throws IOException {
    int slash = path.lastIndexOf('/');
    if (!disk.list(path.substring(0, slash)).contains(path.substring(slash + 1))) {
      return Optional.empty();
    }
    try (Disk.File file = disk.open(path)) {
      byte[] bytes = new byte[(int) Math.min(file.size(), mostBytes)];
      file.read(0, bytes, 0, bytes.length);
      return Optional.of(bytes);
    }
  }
}
