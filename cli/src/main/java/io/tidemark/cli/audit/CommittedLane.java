package io.tidemark.cli.audit;

import io.tidemark.host.Disk;
import io.tidemark.lane.Entry;
import io.tidemark.lane.Lane;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.Range;
import io.tidemark.lane.store.Ranges;
import io.tidemark.lane.store.SetAside;
import io.tidemark.lane.store.TermEnd;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One lane, put together from whichever folders have its entries, which are checked against each
 * other on the way. Its holders may have changed, so no one folder need have all of it.
 *
 * <p>The lane ends as the copy with the highest last term, and then the most entries. Even with a
 * disk lost, that copy reaches every acknowledged entry, and it is the one that a restart would go
 * on from. Another copy's uncommitted tail may differ from it, and is no damage.
 */
public final class CommittedLane {
  private final DataFolders folders;
  private final int lane;
  private final String name;
  private final Findings findings;
  private final long last;
  private final long frontier;
  private List<Copy> copies;
  private Copy best;
  private long number;
  private long removedReach = Micros.BEGINNING;

  /**
   * Gives the visitor, in order, every entry that some folder knows to be committed and that {@code
   * keep} has left. Throws if one is lost, or if events from {@code neededFrom} on were removed.
   */
  public static void forEachCommitted(
      DataFolders folders, int lane, long neededFrom, Consumer<Entry> visitor) throws IOException {
    CommittedLane entries = new CommittedLane(folders, lane, Micros.BEGINNING, new Findings());
    if (entries.removedReach >= neededFrom) {
      throw new IOException("The setting keep has removed entries that are needed.");
    }
    long committed =
        entries.copies.stream()
            .mapToLong(Copy::committed)
            .max()
            .orElseThrow(() -> new IOException("No folder has the lane."));
    while (entries.number < committed) {
      visitor.accept(
          entries
              .next()
              .orElseThrow(
                  () -> new IOException("No folder has a sound copy of " + entries.place() + ".")));
    }
  }

  /** Starts early enough to miss no event with {@code earliest >= from}. */
  CommittedLane(DataFolders folders, int lane, long from, Findings findings) throws IOException {
    this.folders = folders;
    this.lane = lane;
    this.findings = findings;
    name = folders.name(lane);
    open(folders.nodesWithLane(lane, findings));
    last = best == null ? 0 : best.last();
    frontier = best == null ? Micros.BEGINNING : best.journal.frontierAt(lane, last);
    if (best == null) {
      findings.damage(name, "none of the data folders holds its lane");
      return;
    }
    checkSetAside();
    passWhatKeepRemoved();
    for (Copy copy : copies) {
      Lane.Start start = copy.journal.seek(lane, from);
      number = start.reach() < from ? Math.max(number, start.after()) : number;
      checkEnd(copy);
    }
  }

  /** The frontier of the lane's last entry. */
  long frontier() {
    return frontier;
  }

  /** The highest {@code earliest} among the events that {@code keep} has removed. */
  long removedReach() {
    return removedReach;
  }

  boolean hasNext() {
    return number < last;
  }

  /** The next entry as most of its copies have it, or empty if none has it whole. */
  Optional<Entry> next() throws IOException {
    number++;
    Map<Copy, byte[]> versions = new LinkedHashMap<>();
    for (Copy copy : copies) {
      if (copy.moveTo(number) && copy.cursor.entry() != null && isThisEntry(copy)) {
        versions.put(copy, copy.cursor.entry().bytes());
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
   * For an entry that no copy gave. If it is damaged, and no node's {@code keep} has removed it,
   * this returns false. If no folder has it, the folders are read again, since running nodes copy
   * and delete files. The lane then goes on with what is there, and a range that is on no disk is
   * reported as a whole.
   */
  boolean skipAbsent() throws IOException {
    boolean deleted = false;
    boolean damaged = false;
    for (Copy copy : copies) {
      if (copy.moveTo(number) && copy.cursor.entry() == null) {
        deleted |= copy.cursor.wasRemoved();
        damaged |= !copy.cursor.wasRemoved();
      }
    }
    if (damaged && !deleted) {
      Copy trimmed = Collections.max(copies, Comparator.comparingLong(Copy::removed));
      if (trimmed.removed() < number) {
        return false;
      }
      startAfterRemoved(trimmed);
      return true;
    }
    Ranges before = allRanges();
    finish();
    open(folders.byNode().keySet());
    number--;
    long absentAfter = number;
    if (copies.stream().anyMatch(copy -> copy.removed() > absentAfter)) {
      passWhatKeepRemoved();
    }
    if (number > absentAfter
        || allRanges().contains(number + 1) && (deleted || !before.contains(number + 1))) {
      return true;
    }
    number = Math.min(last, Math.max(number + 1, allRanges().absentUpTo(number)));
    findings.damage(name, "no data folder has " + new Range(absentAfter, number) + " of its lane");
    return true;
  }

  String place() {
    return "entry " + number + " of lane " + name;
  }

  /** Reports what the journals' own checksums have found. */
  void finish() {
    copies.forEach(copy -> copy.journal.damage().forEach(what -> findings.damage(copy.node, what)));
  }

  private void open(Collection<Integer> nodes) throws IOException {
    copies = new ArrayList<>();
    for (int node : nodes) {
      Copy copy = new Copy(folders.name(node), folders.disk(node).orElseThrow());
      if (Arrays.stream(copy.journal.lanes()).anyMatch(held -> held == lane)) {
        copies.add(copy);
      }
    }
    best =
        copies.stream()
            .max(
                Comparator.<Copy>comparingLong(copy -> copy.journal.termAt(lane, copy.last()))
                    .thenComparingLong(Copy::last))
            .orElse(null);
  }

  /**
   * Nodes remove entries at different moments. The lane starts where the oldest copies do, if
   * together they reach the entry up to which any node has removed.
   */
  private void passWhatKeepRemoved() {
    Ranges committed = new Ranges();
    copies.forEach(copy -> committed.addAll(copy.committedRanges()));
    long removed = copies.stream().mapToLong(Copy::removed).max().orElseThrow();
    Copy oldest =
        copies.stream()
            .filter(copy -> committed.unbrokenUpTo(Math.max(number, copy.removed())) >= removed)
            .min(Comparator.comparingLong(Copy::removed))
            .orElseThrow();
    if (oldest.removed() > number) {
      startAfterRemoved(oldest);
    }
  }

  private void startAfterRemoved(Copy copy) {
    number = copy.removed();
    removedReach = Math.max(removedReach, copy.journal.reachAt(lane, number));
  }

  private Ranges allRanges() {
    Ranges all = new Ranges();
    copies.forEach(copy -> all.addAll(copy.ranges));
    return all;
  }

  /** Whether the entry at the copy's cursor is the lane's, and not one that was never committed. */
  private boolean isThisEntry(Copy copy) {
    if (copy == best || best.journal.hasTerm(lane, number, copy.cursor.term())) {
      return true;
    }
    boolean contradicts = best.journal.hasInJournal(lane, number);
    if (contradicts && copy.cursor.isCommitted()) {
      findings.damage(copy.node, "committed " + place() + " is of another term on " + best.node);
    }
    return !contradicts && copy.cursor.isCommitted();
  }

  /** Logs that were set aside do no harm only if the lane still has all that they had committed. */
  private void checkSetAside() throws IOException {
    if (last == 0 && !folders.setAside().isEmpty()) {
      findings.damage(name, "its lane is empty, and logs that can't be read were set aside");
    }
    for (var ofNode : folders.setAside().entrySet()) {
      for (SetAside.CommittedEntry entry : ofNode.getValue()) {
        if (entry.lane() == lane && isLost(entry.end())) {
          findings.damage(
              folders.name(ofNode.getKey()),
              "%s was set aside with the committed entry %d of lane %s, which no readable log has"
                  .formatted(entry.path(), entry.end().number(), name));
        }
      }
    }
  }

  /** If all holders fell back, the lane has since given the same numbers to later entries. */
  private boolean isLost(TermEnd entry) throws IOException {
    for (Copy copy : copies) {
      if (copy.committed() >= entry.number()
          && copy.moveTo(entry.number())
          && copy.cursor.entry() != null) {
        return copy.cursor.entry().frontier() != entry.frontier();
      }
    }
    return entry.number() > last;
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
    final JournalReader journal;
    final Ranges ranges;
    JournalReader.Cursor cursor;

    Copy(String node, Disk disk) throws IOException {
      this.node = node;
      journal = JournalReader.open(disk);
      ranges = journal.ranges(lane);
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

    Ranges committedRanges() {
      return new Ranges().addAll(ranges).remove(committed(), last());
    }

    /** Puts the cursor at that entry, if the folder has it. */
    boolean moveTo(long entry) throws IOException {
      if (!ranges.contains(entry)) {
        return false;
      }
      if (cursor != null && cursor.number() == entry) {
        return true;
      }
      if (cursor == null || cursor.number() != entry - 1) {
        cursor = journal.entries(lane, entry - 1);
      }
      return cursor.next();
    }
  }
}
