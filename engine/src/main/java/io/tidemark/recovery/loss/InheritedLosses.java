package io.tidemark.recovery.loss;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Range;
import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import io.tidemark.host.StateFile;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads the losses that were accepted in a folder of format 8, as one record.
 *
 * <p>Release 926ea8bf computed no window again that needed lost entries, so the finals that its
 * archives have are right. No folder knows what all archives have. So this record only keeps those
 * windows from being computed, and {@linkplain Word#ofUpgrade the next} names the ones that are
 * incomplete. Release 0.2.0 called them all incomplete, and computed the missing ones from what was
 * left. In a folder on which that has run they stay so.
 */
final class InheritedLosses {
  private static final StateFile<List<Item>> FILE =
      new StateFile<>(
          "members/lost-history",
          Format.LOST_HISTORY_FILE,
          in -> in.list(Item::read),
          (items, out) -> out.list(items, (to, item) -> item.writeTo(to)));

  /** Stands for a lane whose number the node was not told. */
  private static final int UNKNOWN_LANE = Integer.MAX_VALUE - 1;

  /** The kind of a tail whose windows were never computed again. */
  private static final int WITHHELD = 1;

  /** The kind of a tail whose windows were computed from the events that were left. */
  private static final int DOUBTFUL = 3;

  /**
   * Lost entries.
   *
   * @param kind 0 unless they ended the generation before. Both their numbers are then that of the
   *     first
   */
  private record Item(int generation, LostEntries lost, int kind) {
    static Item read(WireReader in) {
      int lane = in.natural();
      return new Item(in.natural(), new LostEntries(lane, MissingEntries.read(in)), in.natural());
    }

    void writeTo(WireWriter out) {
      lost.entries().writeTo(out.varint(lost.lane()).varint(generation)).varint(kind);
    }

    boolean isTail() {
      return kind != 0;
    }

    /** For entries whose numbers have been used again. */
    LostEntries timesOnly() {
      MissingEntries entries = lost.entries();
      return new LostEntries(
          lost.lane() == UNKNOWN_LANE ? 0 : lost.lane(),
          new MissingEntries(0, 0, entries.fromMicros(), entries.untilMicros()));
    }

    /** Where the windows begin that were computed without its events, or their ids. */
    Ranges overlookedTimes() {
      Ranges times = LostEntries.times(List.of(lost));
      if (kind == DOUBTFUL || times.isEmpty()) {
        return times;
      }
      return kind == WITHHELD ? Ranges.of(Range.at(times.end())) : Ranges.NONE;
    }
  }

  private InheritedLosses() {}

  /** Whether the folder has such losses, and no later release has started on it. It blocks. */
  static boolean awaitUpgrade(Disk disk) throws IOException {
    return disk.exists(FILE.path()) && SavedCluster.hasFormat(disk, 8);
  }

  /**
   * Once the record is saved. Read again in a later format, the file would mean more. It blocks.
   */
  static void setAside(Disk disk) throws IOException {
    disk.rename(FILE.path(), FILE.path() + ".upgraded");
  }

  /** Blocks. */
  static LossRecord savedOn(Disk disk, Settings settings) throws IOException {
    List<Item> items = FILE.read(disk).orElse(List.of());
    Map<Integer, Integer> newest = new HashMap<>();
    items.forEach(item -> newest.merge(item.lost.lane(), item.generation, Math::max));
    Stream<LaneEnding> endings =
        items.stream()
            .filter(item -> item.isTail() && item.lost.lane() != UNKNOWN_LANE)
            .map(
                item ->
                    LaneEnding.inherited(
                        item.lost.lane(), item.generation, item.lost.entries().after() - 1));
    Stream<LostEntries> lost =
        items.stream()
            .filter(
                item ->
                    !item.isTail() && item.generation == newest.getOrDefault(item.lost.lane(), 0))
            .map(Item::lost)
            .filter(one -> !one.hasOnlyTimes());
    Ranges times = LostEntries.times(items.stream().map(Item::lost).toList());
    if (awaitUpgrade(disk)) {
      lost =
          Stream.concat(
              lost, items.stream().filter(item -> item.kind != DOUBTFUL).map(Item::timesOnly));
      times = items.stream().map(Item::overlookedTimes).reduce(Ranges.NONE, Ranges::with);
    }
    var windows = IncompleteWindows.Windows.affectedBy(times, settings);
    return LossRecord.inherited(endings, lost, new IncompleteWindows(windows, Map.of()));
  }
}
