package io.tidemark.cli.audit;

import io.tidemark.host.Disk;
import io.tidemark.lane.Entry;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One lane, put together from its holders' copies, which are checked against each other on the way.
 *
 * <p>The lane is the copy with the highest last term, and then the most entries. Even with a disk
 * lost, that copy has every acknowledged entry, and it is the one that a restart would go on from.
 * Another copy's uncommitted tail may differ from it, and is no damage.
 */
public final class CommittedLane {
  private final int lane;
  private final String name;
  private final Findings findings;
  private final List<Copy> copies = new ArrayList<>();
  private final Copy best;
  private long number;
  private long removedReach = Micros.BEGINNING;

  /** Gives every entry of the lane to the visitor, in order. Throws if one is lost or in doubt. */
  public static void forEach(DataFolders folders, int lane, Consumer<Entry> visitor)
      throws IOException {
    Findings findings = new Findings();
    CommittedLane entries = new CommittedLane(folders, lane, Micros.BEGINNING, findings);
    while (entries.hasNext()) {
      visitor.accept(
          entries
              .next()
              .orElseThrow(
                  () -> new IOException("No holder has a sound copy of " + entries.place() + ".")));
    }
  }

  /** Starts early enough to miss no event with {@code earliest >= from}. */
  CommittedLane(DataFolders folders, int lane, long from, Findings findings) throws IOException {
    this.lane = lane;
    this.findings = findings;
    name = folders.name(lane);
    for (int node : folders.layout().holders(lane)) {
      Optional<Disk> disk = folders.disk(node);
      if (disk.isPresent()) {
        copies.add(new Copy(folders.name(node), disk.get()));
      }
    }
    best =
        copies.stream()
            .max(
                Comparator.<Copy>comparingLong(copy -> copy.termAt(copy.last()))
                    .thenComparingLong(Copy::last))
            .orElse(null);
    if (best == null) {
      findings.damage(name, "none of the data folders holds its lane");
      return;
    }
    Copy oldest =
        copies.stream()
            .filter(copy -> copy.committed() >= best.removed())
            .min(Comparator.comparingLong(Copy::removed))
            .orElse(best);
    number = Math.max(oldest.removed(), oldest.journal.seek(lane, from).after());
    removedReach = oldest.journal.reachAt(lane, oldest.removed());
    copies.forEach(this::checkEnd);
  }

  /** The frontier of the lane's last entry. */
  long frontier() {
    return best == null ? Micros.BEGINNING : best.journal.frontierAt(lane, best.last());
  }

  /** The highest {@code earliest} among the events that {@code keep} has removed. */
  long removedReach() {
    return removedReach;
  }

  boolean hasNext() {
    return best != null && number < best.last();
  }

  /** The next entry as most of its holders have it, or empty if none has it whole. */
  Optional<Entry> next() throws IOException {
    number++;
    Map<Copy, byte[]> versions = new LinkedHashMap<>();
    for (Copy copy : copies) {
      Entry entry = hasThisEntry(copy) ? copy.read(number) : null;
      if (entry != null) {
        versions.put(copy, entry.bytes());
      }
    }
    Optional<byte[]> agreed =
        versions.values().stream()
            .max(
                Comparator.comparingLong(
                    bytes ->
                        versions.values().stream()
                            .filter(other -> Arrays.equals(bytes, other))
                            .count()));
    versions.forEach(
        (copy, bytes) -> {
          if (!Arrays.equals(bytes, agreed.orElseThrow())) {
            findings.damage(copy.node, place() + " differs from another holder's");
          }
        });
    return agreed.map(Entry::new);
  }

  /**
   * For an entry that no holder had: whether {@code keep} has just removed it. If so, the lane goes
   * on with what is left.
   */
  boolean skipRemoved() throws IOException {
    for (Copy copy : copies) {
      if (copy.cursor != null && copy.cursor.number() == number && copy.cursor.wasRemoved()) {
        JournalReader now = JournalReader.open(copy.disk);
        number = Math.max(number, now.removed(lane));
        removedReach = Math.max(removedReach, now.reachAt(lane, now.removed(lane)));
        return true;
      }
    }
    return false;
  }

  String place() {
    return "entry " + number + " of lane " + name;
  }

  /** Reports what the journals' own checksums have found. */
  void finish() {
    copies.forEach(copy -> copy.journal.damage().forEach(what -> findings.damage(copy.node, what)));
  }

  private boolean hasThisEntry(Copy copy) {
    if (number <= copy.removed() || number > copy.last()) {
      return false;
    }
    if (number <= best.removed()) {
      return number <= copy.committed();
    }
    boolean same = copy.termAt(number) == best.termAt(number);
    if (!same && number <= copy.committed()) {
      findings.damage(copy.node, "committed " + place() + " is of another term on " + best.node);
    }
    return same;
  }

  private void checkEnd(Copy copy) {
    if (copy.committed() > best.last()) {
      findings.damage(
          best.node,
          "lane %s ends at entry %d, but %s has committed %d"
              .formatted(name, best.last(), copy.node, copy.committed()));
    }
  }

  private final class Copy {
    final String node;
    final Disk disk;
    final JournalReader journal;
    private JournalReader.Cursor cursor;

    Copy(String node, Disk disk) throws IOException {
      this.node = node;
      this.disk = disk;
      this.journal = JournalReader.open(disk);
    }

    long removed() {
      return journal.removed(lane);
    }

    long last() {
      return journal.last(lane);
    }

    long committed() {
      return journal.committed(lane);
    }

    long termAt(long entry) {
      return journal.termAt(lane, entry);
    }

    Entry read(long entry) throws IOException {
      if (cursor == null || cursor.number() != entry - 1) {
        cursor = journal.entries(lane, entry - 1);
      }
      return cursor.next() ? cursor.entry() : null;
    }
  }
}
