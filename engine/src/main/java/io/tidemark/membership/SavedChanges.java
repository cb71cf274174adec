package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.host.AtomicFiles;
import io.tidemark.host.Disk;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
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

  /** Empty if the file is missing or damaged. */
  public static Optional<SavedChanges> read(Disk disk) throws IOException {
    return AtomicFiles.readChecked(disk, PATH, SavedChanges::decode);
  }

  private static SavedChanges decode(WireReader in) {
    int format = in.int8();
    long knownBeforeMicros = in.int64();
    if (format != FORMAT || !Micros.isTime(knownBeforeMicros)) {
      throw new MalformedException("The saved layout has another format.");
    }
    return new SavedChanges(Layout.read(in), knownBeforeMicros);
  }

  /** After a crash the file has its old content or its new. */
  SavedChanges write(Disk disk) throws IOException {
    AtomicFiles.replaceChecked(
        disk, PATH, layout.writeTo(new WireWriter().int8(FORMAT).int64(knownBeforeMicros)));
    return this;
  }
}
