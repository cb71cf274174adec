package io.tidemark.membership;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.host.Disk;
import io.tidemark.host.StateFile;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A node's record of the accepted changes, in the file {@code members/layout}. A record that is old
 * or missing is harmless, since it also says how far it is complete.
 *
 * @param knownBeforeMicros {@code layout} has every accepted change that is earlier than this
 * @param pooled the undecided proposals, if an accepted loss may have taken one out of its lane
 */
public record SavedChanges(Layout layout, long knownBeforeMicros, List<Proposal> pooled) {
  static final StateFile<SavedChanges> FILE =
      new StateFile<>(
          "members/layout",
          Format.LAYOUT_FILE,
          in -> new SavedChanges(Layout.read(in), Micros.read(in), in.list(Proposal::read)),
          (saved, out) ->
              saved
                  .layout
                  .writeTo(out)
                  .int64(saved.knownBeforeMicros)
                  .list(saved.pooled, (to, one) -> one.writeTo(to)));

  /** Blocks. Empty if the file is missing or damaged. */
  public static Optional<SavedChanges> read(Disk disk) throws IOException {
    return FILE.read(disk);
  }
}
