package io.tidemark.cli.audit;

import io.tidemark.host.Disk;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.EntryRange;
import io.tidemark.lane.store.EntryRanges;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.QuarantinedSegments;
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
  private final AuditFindings findings;
  private final long last;
  private final long frontier;
  private List<FolderCopy> copies;
  private FolderCopy best;
  private long number;
  private long removedReachMicros = Micros.BEGINNING;

  /**
   * Gives the visitor, in order, every entry that some folder knows to be committed and that {@code
   * keep} has left. Throws if one is lost, or if events from {@code neededFromMicros} on were
   * removed.
   */
  public static void forEachCommitted(
      DataFolders folders, int lane, long neededFromMicros, Consumer<LaneEntry> visitor)
      throws IOException {
    CommittedLane entries = new CommittedLane(folders, lane, Micros.BEGINNING, new AuditFindings());
    if (entries.removedReachMicros >= neededFromMicros) {
      throw new IOException("The setting keep has removed entries that are needed.");
    }
    long committed =
        entries.copies.stream()
            .mapToLong(FolderCopy::committed)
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

  /** Starts early enough to miss no event with {@code earliest >= fromMicros}. */
  CommittedLane(DataFolders folders, int lane, long fromMicros, AuditFindings findings)
      throws IOException {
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
    for (FolderCopy copy : copies) {
      Lane.Start start = copy.journal.seek(lane, fromMicros);
      number = start.reachMicros() < fromMicros ? Math.max(number, start.after()) : number;
      checkEnd(copy);
    }
  }

  /** The frontier of the lane's last entry. */
  long frontier() {
    return frontier;
  }

  /** The highest {@code earliest} among the events that {@code keep} has removed. */
  long removedReachMicros() {
    return removedReachMicros;
  }

  boolean hasNext() {
    return number < last;
  }

  /** The next entry as most of its copies have it, or empty if none has it whole. */
  Optional<LaneEntry> next() throws IOException {
    number++;
    Map<FolderCopy, byte[]> versions = new LinkedHashMap<>();
    for (FolderCopy copy : copies) {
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
    return agreed.map(LaneEntry::new);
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
    for (FolderCopy copy : copies) {
      if (copy.moveTo(number) && copy.cursor.entry() == null) {
        deleted |= copy.cursor.wasRemoved();
        damaged |= !copy.cursor.wasRemoved();
      }
    }
    if (damaged && !deleted) {
      FolderCopy trimmed = Collections.max(copies, Comparator.comparingLong(FolderCopy::removed));
      if (trimmed.removed() < number) {
        return false;
      }
      startAfterRemoved(trimmed);
      return true;
    }
    EntryRanges before = allRanges();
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
    findings.damage(
        name, "no data folder has " + new EntryRange(absentAfter, number) + " of its lane");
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
      FolderCopy copy = new FolderCopy(folders.name(node), folders.disk(node).orElseThrow());
      if (Arrays.stream(copy.journal.lanes()).anyMatch(held -> held == lane)) {
        copies.add(copy);
      }
    }
    best =
        copies.stream()
            .max(
                Comparator.<FolderCopy>comparingLong(copy -> copy.journal.termAt(lane, copy.last()))
                    .thenComparingLong(FolderCopy::last))
            .orElse(null);
  }

  /**
   * Nodes remove entries at different moments. The lane starts where the oldest copies do, if
   * together they reach the entry up to which any node has removed.
   */
  private void passWhatKeepRemoved() {
    EntryRanges committed = new EntryRanges();
    copies.forEach(copy -> committed.addAll(copy.committedRanges()));
    long removed = copies.stream().mapToLong(FolderCopy::removed).max().orElseThrow();
    FolderCopy oldest =
        copies.stream()
            .filter(copy -> committed.unbrokenUpTo(Math.max(number, copy.removed())) >= removed)
            .min(Comparator.comparingLong(FolderCopy::removed))
            .orElseThrow();
    if (oldest.removed() > number) {
      startAfterRemoved(oldest);
    }
  }

  private void startAfterRemoved(FolderCopy copy) {
    number = copy.removed();
    removedReachMicros = Math.max(removedReachMicros, copy.journal.reachAt(lane, number));
  }

  private EntryRanges allRanges() {
    EntryRanges all = new EntryRanges();
    copies.forEach(copy -> all.addAll(copy.ranges));
    return all;
  }

  /** Whether the entry at the copy's cursor is the lane's, and not one that was never committed. */
  private boolean isThisEntry(FolderCopy copy) {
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
      for (QuarantinedSegments.CommittedEntry entry : ofNode.getValue()) {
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
    for (FolderCopy copy : copies) {
      if (copy.committed() >= entry.number()
          && copy.moveTo(entry.number())
          && copy.cursor.entry() != null) {
        return copy.cursor.entry().frontier() != entry.frontier();
      }
    }
    return entry.number() > last;
  }

  private void checkEnd(FolderCopy copy) {
    if (copy.committed() > best.last()) {
      findings.damage(
          best.node,
          "lane %s ends at entry %d, but %s has committed %d"
              .formatted(name, best.last(), copy.node, copy.committed()));
    }
  }

  private final class FolderCopy {
    final String node;
    final JournalReader journal;
    final EntryRanges ranges;
    JournalReader.Cursor cursor;

    FolderCopy(String node, Disk disk) throws IOException {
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

    EntryRanges committedRanges() {
      return new EntryRanges().addAll(ranges).remove(committed(), last());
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
