package io.tidemark.owner.state;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a {@link Snapshot} has been copied. Any source can go on from it.
 *
 * @param completeBeforeMicros the receiver has every copy with an earlier {@code earliest}, but for
 *     those that its feeds bring
 * @param windows what it has of the windows that end after that, by their starts
 */
public record SnapshotCursor(long completeBeforeMicros, Map<Long, Copied> windows) {
  /**
   * The first so many copies of a window. Each shard has them in an order of its own, which only
   * grows at its end. A source with another {@code order} sends the window from its start.
   */
  public record Copied(long order, long copies) {}

  public static SnapshotCursor at(long micros) {
    return new SnapshotCursor(micros, Map.of());
  }

  public WireWriter writeTo(WireWriter out) {
    return out.int64(completeBeforeMicros)
        .list(
            windows.entrySet(),
            (to, window) ->
                to.int64(window.getKey())
                    .int64(window.getValue().order)
                    .varint(window.getValue().copies));
  }

  public static SnapshotCursor read(WireReader in) {
    long completeBeforeMicros = Micros.read(in);
    Map<Long, Copied> windows = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      windows.put(in.int64(), new Copied(in.int64(), in.varint()));
    }
    return new SnapshotCursor(completeBeforeMicros, windows);
  }
}
