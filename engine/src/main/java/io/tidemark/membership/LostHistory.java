package io.tidemark.membership;

import io.tidemark.cluster.Settings;
import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.lane.MissingEntries;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that no disk has any more, and whose loss an operator has accepted. No node waits for
 * them, and no window is computed again without them. Nothing is deleted on their account.
 *
 * <p>The set only grows, so nodes merge their copies and need no agreement, which could not be had
 * during a stall. Use it on the node's loop, except where a method says otherwise.
 */
public final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);
  private static final StateFile<List<Item>> FILE =
      new StateFile<>(
          "members/lost-history", Format.LOST_HISTORY_FILE, LostHistory::read, LostHistory::write);

  /** Feeds merge the losses of many lanes, so an owner can't say whose they are. */
  private static final int UNKNOWN_LANE = Integer.MAX_VALUE - 1;

  /**
   * Entries that one lane has lost.
   *
   * @param timesForced how often the lane had been forced by then. A forced lane uses some entry
   *     numbers again, so the numbers mean nothing under another count. The times always do
   */
  public record Item(int lane, int timesForced, MissingEntries entries) {}

  private final StateSaver<List<Item>> saver;
  private final Set<Item> items = new LinkedHashSet<>();

  private final Settings settings;
  private IncompleteWindows incomplete;

  /** Blocks while it reads the disk. If the file is damaged, other nodes say what was in it. */
  public LostHistory(Host host) throws IOException {
    settings = host.layout().settings();
    saver = new StateSaver<>(host, FILE, saved -> {});
    FILE.read(host.disk()).ifPresent(items::addAll);

    incomplete = incompleteWithout(entries(), settings);
  }

  /** For an audit: what one folder has. It is nothing if the file is missing or damaged. */
  public static List<Item> savedOn(Disk disk) throws IOException {
    return FILE.read(disk).orElse(List.of());
  }

  static List<Item> read(WireReader in) {
    return in.list(one -> new Item(one.natural(), one.natural(), MissingEntries.read(one)));
  }

  WireWriter writeTo(WireWriter out) {
    return write(List.copyOf(items), out);
  }

  private static WireWriter write(List<Item> items, WireWriter out) {
    return out.list(
        items,
        (to, item) -> item.entries().writeTo(to.varint(item.lane()).varint(item.timesForced())));
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  public void addAll(Collection<Item> more) {
    for (Item item : more) {
      if (items.add(item)) {
        LOG.warn(
            "An operator has accepted the loss of saved events: {}.",
            item.lane() == UNKNOWN_LANE ? item.entries() : item);

        incomplete = incompleteWithout(entries(), settings);
        saver.save(List.copyOf(items));
      }
    }
  }

  /** The windows whose results may depend on what all lanes have lost. */
  public IncompleteWindows incomplete() {
    return incomplete;
  }

  /** The windows whose results may depend on those entries. */
  public static IncompleteWindows incompleteWithout(List<MissingEntries> lost, Settings settings) {
    return new IncompleteWindows(
        IncompleteWindows.Windows.affectedBy(MissingEntries.times(lost), settings), Map.of());
  }

  /** The times of the entries that feeds step over. */
  public Ranges missingFromLanes() {
    return MissingEntries.times(entries().stream().filter(lost -> !lost.isTail()).toList());
  }

  /** What a lane that has been forced so many times has lost. A tail names only times. */
  public List<MissingEntries> entries(int lane, int timesForced) {
    return items.stream()
        .filter(item -> item.lane() == lane)
        .filter(item -> item.timesForced() == timesForced || item.entries().isTail())
        .map(Item::entries)
        .toList();
  }

  /** What all lanes have lost. */
  public List<MissingEntries> entries() {
    return items.stream().map(Item::entries).toList();
  }

  /** Whether the events of some lost entries end at that time. */
  boolean endsAt(long micros) {
    return items.stream().anyMatch(item -> item.entries().untilMicros() == micros);
  }
}
