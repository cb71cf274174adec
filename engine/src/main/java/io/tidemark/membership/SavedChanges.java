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
 * @param keyUses the same for the {@link OperationKeys} that have not expired
 */
public record SavedChanges(Layout layout, long knownBeforeMicros, List<Proposal> keyUses) {
  static final StateFile<SavedChanges> FILE =
      new StateFile<>(
          "members/layout",
          Format.LAYOUT_FILE,
          (in, version) ->
              new SavedChanges(
                  Layout.read(in, version > 8),
                  Micros.read(in),
                  version > 9 ? in.list(Proposal::read) : List.of()),
          (saved, out) ->
              saved
                  .layout
                  .writeTo(out)
                  .int64(saved.knownBeforeMicros)
                  .list(saved.keyUses, (to, one) -> one.writeTo(to)));

  public SavedChanges(Layout layout, long knownBeforeMicros) {
    this(layout, knownBeforeMicros, List.of());
  }

  /** Blocks. Empty if the file is missing or damaged. */
  public static Optional<SavedChanges> read(Disk disk) throws IOException {
    return FILE.read(disk);
  }
}
