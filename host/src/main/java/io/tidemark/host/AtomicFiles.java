package io.tidemark.host;

import io.tidemark.cluster.KeyHash;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/** Small files that are written and read whole. These calls block, as those of {@link Disk} do. */
public final class AtomicFiles {
  private static final int MAX_CHECKED_BYTES = 64 << 20;

  private AtomicFiles() {}

  /** As {@link #replace}, with a checksum before the content. */
  public static void replaceChecked(Disk disk, String path, WireWriter content) throws IOException {
    byte[] body = content.toBytes();
    replace(disk, path, new WireWriter().int64(KeyHash.hash(body, 0, body.length)).raw(body));
  }

  /** Decodes what {@link #replaceChecked} wrote. Empty if the file is missing or damaged. */
  public static <T> Optional<T> readChecked(Disk disk, String path, Function<WireReader, T> decoder)
      throws IOException {
    Optional<byte[]> content = read(disk, path, MAX_CHECKED_BYTES);
    try {
      return content.flatMap(
          bytes -> {
            WireReader in = new WireReader(bytes);
            return in.int64() == KeyHash.hash(bytes, Long.BYTES, in.remaining())
                ? Optional.of(decoder.apply(in))
                : Optional.empty();
          });
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** After a crash the file has its old content or its new. */
  public static void replace(Disk disk, String path, WireWriter content) throws IOException {
    String temporary = path + ".new";
    try (Disk.File file = disk.open(temporary)) {
      file.truncate(0);
      file.write(0, content.array(), 0, content.size());
      file.sync();
    }
    disk.rename(temporary, path);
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
      byte[] bytes = new byte[(int) Math.min(file.sizeBytes(), mostBytes)];
      file.read(0, bytes, 0, bytes.length);
      return Optional.of(bytes);
    }
  }
}
