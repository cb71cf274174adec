package io.tidemark.loss;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import io.tidemark.host.StateFile;
import io.tidemark.lane.MissingEntries;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads the losses that were accepted in a folder of format 8, as one record. */
final class InheritedLosses {
  private static final StateFile<List<Item>> FILE =
      new StateFile<>(
          "members/lost-history",
          Format.LOST_HISTORY_FILE,
          in -> in.list(Item::read),
          (items, out) -> out.list(items, (to, item) -> item.writeTo(to)));

  /** Stands for a lane whose number the node was not told. */
  private static final int UNKNOWN_LANE = Integer.MAX_VALUE - 1;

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
  }

  private InheritedLosses() {}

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
    Stream<LostEntries> numbered =
        items.stream()
            .filter(
                item ->
                    !item.isTail() && item.generation == newest.getOrDefault(item.lost.lane(), 0))
            .map(Item::lost)
            .filter(lost -> lost.entries().after() < lost.entries().upTo());
    Ranges times = LostEntries.times(items.stream().map(Item::lost).toList());
    var windows = IncompleteWindows.Windows.affectedBy(times, settings);
    return LossRecord.inherited(endings, numbered, new IncompleteWindows(windows, Map.of()));
  }
}
