package io.tidemark.membership;

import io.tidemark.cluster.Keys;
import io.tidemark.cluster.Layout;
import io.tidemark.host.AtomicFiles;
import io.tidemark.host.Disk;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.io.IOException;
import java.util.Optional;

/**
 * A node's record of the accepted changes, in the file {@code members/layout}. A record that is old
 * or missing is harmless, since it also says how far it is complete. Its calls block.
 *
 * @param knownBeforeMicros {@code layout} has every accepted change that is earlier than this
 */
public record SavedChanges(Layout layout, long knownBeforeMicros) {
  private static final String PATH = "members/layout";
  private static final int FORMAT = 1;
  private static final int MOST_BYTES = 64 << 20;

  /** Empty if the file is missing or damaged. */
  public static Optional<SavedChanges> read(Disk disk) throws IOException {
    return AtomicFiles.read(disk, PATH, MOST_BYTES).flatMap(SavedChanges::decode);
  }

  private static Optional<SavedChanges> decode(byte[] bytes) {
    try {
      Reader in = new Reader(bytes);
      if (in.int64() != Keys.hash(bytes, Long.BYTES, in.remaining()) || in.int8() != FORMAT) {
        return Optional.empty();
      }
      long knownBeforeMicros = in.int64();
      return Micros.isTime(knownBeforeMicros)
          ? Optional.of(new SavedChanges(Layout.read(in), knownBeforeMicros))
          : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** After a crash the file has its old content or its new. */
  SavedChanges write(Disk disk) throws IOException {
    byte[] body = layout.writeTo(new Writer().int8(FORMAT).int64(knownBeforeMicros)).toBytes();
    AtomicFiles.replace(disk, PATH, new Writer().int64(Keys.hash(body, 0, body.length)).raw(body));
    return this;
  }
}
