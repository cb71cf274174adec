package io.tidemark.cli.audit;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.Boundary;
import io.tidemark.history.Ranges;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.SeenEntries;
import io.tidemark.lane.fenced.SavedMembership;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.QuarantinedSegments;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One lane, put together from whichever folders have its entries, which are checked against each
 * other on the way. Its holders may have changed, so no one folder need have all of it.
 *
 * <p>The lane ends as the copy with the highest last term, and then the most entries. Even with a
 * disk lost, that copy reaches every acknowledged entry, and it is the one that a restart would go
 * on from. Another copy's uncommitted tail may differ from it, and is no damage.
 *
 * <p>Running holders may go on without the end of that copy. That they lack it does not show that
 * it had no receipt, since their disks may be old. So only a later term takes anything from it.
 */
public final class CommittedLane extends LaneEntries {
  private static final long LOOK_AGAIN_NANOS = 100_000_000;

  private final DataFolders folders;
  private final int lane;

  private long last;
  private long frontier;
  private List<FolderCopy> copies;
  private @Nullable FolderCopy best;

  CommittedLane(DataFolders folders, int lane, AuditFindings findings) throws IOException {
    super(folders.name(lane), findings);
    this.folders = folders;
    this.lane = lane;

    // Running nodes go on, so the logs must be read after this.
    Map<Integer, SeenEntries> seen = folders.seenEntries();
    DataFolders now = folders.again();
    open(now, folders.nodesWithLane(lane, now, findings));
    last = best == null ? 0 : best.last();
    frontier = best == null ? Micros.BEGINNING : best.saved.lastFrontier();
    if (best == null) {
      findings.damage(name, "none of the data folders holds its lane");
      return;
    }
    checkSetAside();
    checkRollback(seen);
    passWhatKeepRemoved();
    for (FolderCopy copy : copies) {

      checkEnd(copy, best);
    }
  }

  @Override
  long lastCommitted() throws IOException {
    return copies.stream()
        .mapToLong(FolderCopy::committed)
        .max()
        .orElseThrow(() -> new IOException("No folder has the lane."));
  }

  @Override
  long frontier() {
    return frontier;
  }

  @Override
  long committedFrontier() {
    // Copies that were read again may go beyond the end.
    return copies.stream()
        .mapToLong(copy -> Math.min(frontier, copy.saved.committedFrontier()))
        .reduce(Micros.BEGINNING, Math::max);
  }

  @Override
  boolean awaitDecidedEnd(long beforeMicros, long patienceMicros) throws IOException {
    if (best == null || !endsWithUndecidedEvents(beforeMicros)) {
      return true;
    } else if (!folders.isAnyInUse()) {
      return false;
    }
    long deadlineNanos = System.nanoTime() + patienceMicros * 1_000;
    long lastTerm = best.saved.lastTerm();
    for (boolean isLastLook = false; !isLastLook; ) {
      LockSupport.parkNanos(LOOK_AGAIN_NANOS);
      isLastLook = System.nanoTime() - deadlineNanos >= 0;
      finish();
      DataFolders now = folders.again();
      open(now, folders.nodesWithLane(lane, now, findings));
      if (best == null) {
        return false;
      } else if (best.saved.lastTerm() > lastTerm && !best.saved.hasTerm(last, lastTerm)) {
        last = best.last();
        lastTerm = best.saved.lastTerm();
        frontier = best.saved.lastFrontier();
      }
      if (!endsWithUndecidedEvents(beforeMicros)) {
        return true;
      }
    }
    return false;
  }

  private boolean endsWithUndecidedEvents(long beforeMicros) throws IOException {
    if (committedFrontier() >= beforeMicros) {
      return false;
    }
    long committed = copies.stream().mapToLong(FolderCopy::committed).max().orElseThrow();
    for (long at = last; at > committed; at--) {
      if (requireNonNull(best).saved.entry(at).filter(CommittedLane::hasContent).isPresent()) {
        return !isOnAQuorum(at);
      }
    }
    return false;
  }

  /**
   * Whether an entry is committed, though no folder says so yet. A holder that has gone on to a
   * later term may have taken it from a later leader, which commits nothing by that alone.
   */
  private boolean isOnAQuorum(long entry) {
    long term = requireNonNull(best).saved.lastTerm();
    List<String> holders =
        copies.stream()
            .filter(copy -> !copy.saved.isBlank() && copy.saved.term() == term)
            .filter(copy -> copy.saved.hasTerm(entry, term))
            .map(FolderCopy::node)
            .toList();
    return new SavedMembership(copies.stream().map(copy -> copy.saved.membership()).toList())
        .isQuorum(node -> holders.contains(folders.name(node)));
  }

  private static boolean hasContent(StoredEntry stored) {
    return stored.entry().sizeBytes() > LaneEntry.HEADER_BYTES;
  }

  @Override
  List<Boundary> seek(long micros) throws IOException {
    List<Boundary> found = new ArrayList<>();
    for (FolderCopy copy : copies) {
      found.add(copy.saved.seek(micros));
    }
    return found;
  }

  @Override
  Optional<Boundary> boundaryAt(long position) throws IOException {
    for (FolderCopy copy : copies) {
      Optional<Boundary> found = copy.saved.boundaryAt(position);
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  @Override
  boolean isCommitted() {
    return copies.stream().anyMatch(copy -> copy.committed() >= number);
  }

  @Override
  boolean hasNext() {
    return number < last;
  }

  /** The next entry as most of its copies have it, or empty if none has it whole. */
  @Override
  Optional<StoredEntry> next() throws IOException {
    number++;
    Map<String, StoredEntry> versions = new LinkedHashMap<>();
    for (FolderCopy copy : copies) {
      Optional<StoredEntry> found = copy.saved.entry(number);
      if (found.isPresent() && isThisEntry(copy, found.get())) {
        versions.put(copy.node, found.get());
      }
    }
    return choose(versions);
  }

  /**
   * For an entry that no copy gave. If it alone is damaged, and no node's {@code keep} has removed
   * it, this returns false. If no folder has it, the folders are read again, since running nodes
   * copy and delete files. The lane then goes on with what is there, and a range that is on no disk
   * is reported as a whole.
   */
  @Override
  boolean skipAbsent() throws IOException {
    boolean deleted = false;
    boolean damaged = false;
    for (FolderCopy copy : copies) {
      if (copy.saved.ranges().contains(number - 1) && copy.saved.entry(number).isEmpty()) {
        deleted |= !copy.saved.damaged().contains(number - 1);
        damaged |= copy.saved.damaged().contains(number - 1);
      }
    }
    if (damaged && !deleted) {
      FolderCopy trimmed = Collections.max(copies, Comparator.comparingLong(FolderCopy::removed));
      if (trimmed.removed() < number) {
        return skipUnreadable();
      }
      startAfterRemoved(trimmed);
      return true;
    }
    Ranges before = present();
    finish();
    DataFolders now = folders.again();
    open(now, now.byNode().keySet());
    number--;
    long absentAfter = number;
    if (copies.stream().anyMatch(copy -> copy.removed() > absentAfter)) {
      passWhatKeepRemoved();
    }
    if (number > absentAfter
        || (present().contains(number) && (deleted || !before.contains(number)))) {
      return true;
    }
    reportAbsent(absentAfter, present());
    return true;
  }

  /** A whole file may be damaged or missing on every holder. That is reported just once. */
  private boolean skipUnreadable() {
    Ranges readable =
        copies.stream()
            .map(copy -> copy.saved.ranges().without(copy.saved.damaged()))
            .reduce(Ranges.NONE, Ranges::with);
    boolean areSeveral = number < last && !readable.contains(number);
    if (areSeveral) {
      reportAbsent(number - 1, readable);
    }
    return areSeveral;
  }

  /** Goes on with the next entry that is present. */
  private void reportAbsent(long absentAfter, Ranges present) {
    number = Math.min(last, Math.max(absentAfter + 1, present.firstFrom(absentAfter)));
    folders.reportAbsent(lane, Ranges.of(absentAfter, number), findings);
  }

  /** Reports what the chunks' own checksums have found. */
  @Override
  void finish() {
    copies.forEach(
        copy -> copy.saved.damage().forEach(what -> findings.damageInFolder(copy.node, what)));
  }

  private void open(DataFolders now, Collection<Integer> nodes) throws IOException {
    copies = new ArrayList<>();
    Set<Integer> outdated = removedBeforeActivation(folders.layout());
    for (int node : nodes) {
      JournalReader journal = now.journal(node, findings).orElse(null);
      if (journal != null
          && !outdated.contains(node)
          && Arrays.stream(journal.lanes()).anyMatch(held -> held == lane)) {
        copies.add(new FolderCopy(folders.name(node), journal.lane(lane, now.catalogs(node))));
      }
    }
    best =
        copies.stream()
            .max(
                Comparator.<FolderCopy>comparingLong(copy -> copy.saved.lastTerm())
                    .thenComparingLong(FolderCopy::last))
            .orElse(null);
  }

  /** Their copies have no events, and a reseating may have gone on without their last entries. */
  private Set<Integer> removedBeforeActivation(Layout layout) {
    Set<Integer> removed = new HashSet<>();
    for (Proposal accepted : layout.history()) {
      if (accepted.change() instanceof MemberChange.Retire retire) {
        retire.lanes().forEach(closed -> removed.add(closed.lane()));
      } else if (accepted.change() instanceof MemberChange.Activate activate
          && activate.nodes().contains(lane)) {
        return removed;
      }
    }
    return Set.of();
  }

  /**
   * Nodes remove entries at different moments. The lane starts where the oldest copies do, if
   * together they reach the entry up to which any node has removed.
   */
  private void passWhatKeepRemoved() {
    Ranges committed =
        copies.stream().map(FolderCopy::committedRanges).reduce(Ranges.NONE, Ranges::with);
    long removed = copies.stream().mapToLong(FolderCopy::removed).max().orElseThrow();
    FolderCopy oldest =
        copies.stream()
            .filter(copy -> committed.skip(Math.max(number, copy.removed())) >= removed)
            .min(Comparator.comparingLong(FolderCopy::removed))
            .orElseThrow();
    if (oldest.removed() > number) {
      startAfterRemoved(oldest);
    }
  }

  private void startAfterRemoved(FolderCopy copy) {
    number = copy.removed();
    removedReachMicros = Math.max(removedReachMicros, copy.saved.removed().reachMicros());
  }

  @Override
  Ranges present() {
    return copies.stream().map(copy -> copy.saved.ranges()).reduce(Ranges.NONE, Ranges::with);
  }

  /** Whether a copy's entry is the lane's, and not one that was never committed. */
  private boolean isThisEntry(FolderCopy copy, StoredEntry found) {
    FolderCopy best = requireNonNull(this.best);
    if (copy.node.equals(best.node) || best.saved.hasTerm(number, found.term())) {
      return true;
    }
    boolean contradicts = best.saved.knowsTermAt(number);
    boolean isCommitted = number <= copy.committed();
    if (contradicts && isCommitted) {
      findings.damage(copy.node, "committed " + place() + " is of another term on " + best.node);
    }
    return !contradicts && isCommitted;
  }

  /** The holders may not have run since they went back, or not have heard from those who know. */
  private void checkRollback(Map<Integer, SeenEntries> seen) throws IOException {
    var membership =
        new SavedMembership(copies.stream().map(copy -> copy.saved.membership()).toList());
    if (membership.isRolledBack()) {
      findings.damage(name, "its lane has gone back, and lacks entries that it had committed");
      return;
    }
    for (var ofNode : seen.entrySet()) {
      for (CommitPoint entry : ofNode.getValue().all(lane)) {
        if (entry.generation() >= membership.generation() && lacks(entry, membership)) {
          findings.damage(
              name,
              "its lane has gone back, and lacks entry %d, which %s knows to have been committed"
                  .formatted(entry.number(), folders.name(ofNode.getKey())));
          return;
        }
      }
    }
  }

  /** Copies that end before the entry may only lag, unless they are a quorum. */
  private boolean lacks(CommitPoint entry, SavedMembership membership) throws IOException {
    for (FolderCopy copy : copies) {
      if (copy.committed() >= entry.number()
          && new SavedMembership(List.of(copy.saved.membership())).generation()
              == entry.generation()) {
        Optional<StoredEntry> found = copy.saved.entry(entry.number());
        if (found.isPresent()) {
          return found.get().term() != entry.term()
              || found.get().entry().frontier() != entry.frontierMicros();
        }
      }
    }
    SavedLane longest = requireNonNull(best).saved;
    return membership.isQuorum(
            node -> copies.stream().anyMatch(copy -> copy.node.equals(folders.name(node))))
        && (entry.number() > longest.last()
            || (longest.knowsTermAt(entry.number())
                && !longest.hasTerm(entry.number(), entry.term())));
  }

  /** Logs that were set aside do no harm only if the lane still has all that they had committed. */
  private void checkSetAside() throws IOException {
    // Chunks alone do not say where the lane ended.
    boolean isEndUnknown = last == 0 || copies.stream().allMatch(copy -> copy.saved.isBlank());
    if (isEndUnknown && !folders.setAside().isEmpty()) {
      findings.damage(name, "no readable log has the end of its lane, and logs were set aside");
    }
    for (var ofNode : folders.setAside().entrySet()) {
      for (QuarantinedSegments.CommittedEntry entry : ofNode.getValue()) {
        if (entry.lane() == lane && isLost(entry)) {
          findings.damage(
              folders.name(ofNode.getKey()),
              "%s was set aside with the committed entry %d of lane %s, which no readable log has"
                  .formatted(entry.path(), entry.end().number(), name));
        }
      }
    }
    for (var ofNode : folders.setAsideEnds().entrySet()) {
      for (QuarantinedSegments.SyncedEntry entry : ofNode.getValue()) {
        if (entry.lane() == lane && copies.stream().allMatch(copy -> endsBefore(copy, entry))) {
          findings.damage(
              folders.name(ofNode.getKey()),
              "%s was set aside with entry %d of lane %s, which may have had a receipt, and which no readable log reaches"
                  .formatted(entry.path(), entry.end().number(), name));
        }
      }
    }
  }

  private static boolean endsBefore(FolderCopy copy, QuarantinedSegments.SyncedEntry entry) {
    long term = copy.saved.lastTerm();
    return term != entry.end().term()
        ? term < entry.end().term()
        : copy.last() < entry.end().number();
  }

  /** If all holders fell back, the lane has since given the same numbers to later entries. */
  private boolean isLost(QuarantinedSegments.CommittedEntry setAside) throws IOException {
    long entry = setAside.end().number();
    for (FolderCopy copy : copies) {
      Optional<StoredEntry> found =
          copy.committed() >= entry ? copy.saved.entry(entry) : Optional.empty();
      if (found.isPresent()) {
        return found.get().term() != setAside.end().term()
            || setAside
                .entry()
                .filter(old -> !Arrays.equals(old.bytes(), found.get().entry().bytes()))
                .isPresent();
      }
    }
    return entry > last;
  }

  private void checkEnd(FolderCopy copy, FolderCopy best) {
    if (copy.committed() > best.last()) {
      findings.damage(
          best.node,
          "lane %s ends at entry %d, but %s has committed %d"
              .formatted(name, best.last(), copy.node, copy.committed()));
    }
  }

  private record FolderCopy(String node, SavedLane saved) {
    long removed() {
      return saved.removed().position();
    }

    long last() {
      return saved.last();
    }

    long committed() {
      return saved.committed();
    }

    Ranges committedRanges() {
      return saved.ranges().within(0, committed());
    }
  }
}
