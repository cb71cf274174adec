package io.tidemark.membership;

import io.tidemark.host.AtomicFiles;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.lane.MissingEntries;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that no disk has any more, and whose loss an operator has accepted. No node waits for
 * them, and no window is computed again without them. Nothing is deleted on their account.
 *
 * <p>The set only grows, so nodes merge their copies and need no agreement, which could not be had
 * during a stall. Use it on the node's loop.
 */
public final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);
  private static final String PATH = "members/lost-history";

  /**
   * @param timesForced how often the lane had been forced by then. A forced lane uses some entry
   *     numbers again, so the numbers mean nothing under another count. The times always do
   */
  public record Item(int lane, int timesForced, MissingEntries entries) {}

  private final Host host;
  private final Worker saver;
  private final Set<Item> items = new LinkedHashSet<>();
  private int savedItems;
  private boolean saving;

  /** Blocks while it reads the disk. If the file is damaged, other nodes say what was in it. */
  LostHistory(Host host) throws IOException {
    this.host = host;
    saver = host.worker("lost-history", host.loop());
    AtomicFiles.readChecked(host.disk(), PATH, LostHistory::read).ifPresent(items::addAll);
    savedItems = items.size();
  }

  public static List<Item> read(WireReader in) {
    return in.list(one -> new Item(one.natural(), one.natural(), MissingEntries.read(one)));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(
        List.copyOf(items),
        (to, item) -> item.entries().writeTo(to.varint(item.lane()).varint(item.timesForced())));
  }

  public boolean isEmpty() {
    return items.isEmpty();
  }

  public void addAll(Collection<Item> more) {
    for (Item item : more) {
      if (items.add(item)) {
        LOG.warn("An operator has accepted the loss of saved events: {}.", item);
      }
    }
    save();
  }

  /** What a lane that has been forced so many times has lost. */
  public List<MissingEntries> entries(int lane, int timesForced) {
    return items.stream()
        .filter(item -> item.lane() == lane && item.timesForced() == timesForced)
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

  /** A write that fails is tried again when a peer next sends its copy. */
  private void save() {
    if (saving || savedItems == items.size()) {
      return;
    }
    saving = true;
    int count = items.size();
    WireWriter content = writeTo(new WireWriter());
    saver.submit(
        () -> {
          try {
            AtomicFiles.replaceChecked(host.disk(), PATH, content);
            return true;
          } catch (IOException | DiskUnavailableException e) {
            return false;
          }
        },
        written -> {
          saving = false;
          if (written) {
            savedItems = count;
            save();
          }
        });
  }
}
