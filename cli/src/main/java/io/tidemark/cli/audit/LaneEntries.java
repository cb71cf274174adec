package io.tidemark.cli.audit;

import io.tidemark.history.Boundary;
import io.tidemark.history.Ranges;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.store.StoredEntry;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Goes through one lane's entries, from the first that {@code keep} has left. All copies of an
 * entry are held against each other on the way. A <em>position</em> is the number of the entry
 * before it.
 */
public abstract sealed class LaneEntries permits CommittedLane, ChainedLane {
  final String name;
  final AuditFindings findings;

  /** That of the entry which was given last, and so the position of the next. */
  long number;

  long removedReachMicros = Micros.BEGINNING;

  LaneEntries(String name, AuditFindings findings) {
    this.name = name;
    this.findings = findings;
  }

  /**
   * Gives the visitor, in order, every committed entry that may have an event of that stretch of
   * time. Throws if one is lost, or if {@code keep} has removed any.
   */
  public static void forEachCommitted(
      AuditSource source, int lane, long fromMicros, long untilMicros, Consumer<LaneEntry> visitor)
      throws IOException {
    LaneEntries entries = source.openLane(lane, new AuditFindings());
    if (entries.removedReachMicros >= fromMicros) {
      throw new IOException("The setting keep has removed entries that are needed.");
    }
    long committed = entries.lastCommitted();
    entries.skipTo(entries.startFor(fromMicros));
    for (long frontier = Micros.BEGINNING; entries.number < committed && frontier < untilMicros; ) {
      LaneEntry entry =
          entries
              .next()
              .orElseThrow(
                  () -> new IOException("There is no sound copy of " + entries.place() + "."))
              .entry();
      visitor.accept(entry);
      frontier = entry.frontier();
    }
  }

  /** The number of the last entry that is known to be committed. */
  abstract long lastCommitted() throws IOException;

  /** The frontier of the lane's last entry. */
  abstract long frontier();

  /** That of the last entry that is known to be committed. */
  abstract long committedFrontier();

  /** The positions that some copy claims to have. */
  abstract Ranges present();

  /** For each copy, the last boundary that it knows to be wholly before that time, or its first. */
  abstract List<Boundary> seek(long micros) throws IOException;

  /** As the source states it, with its hash. */
  abstract Optional<Boundary> boundaryAt(long position) throws IOException;

  /** Whether the entry which was given last is known to be committed. */
  abstract boolean isCommitted();

  abstract boolean hasNext();

  /**
   * Waits for running holders to commit or replace the last events that may lie before that time.
   * Returns false if they have done neither, or none runs. Call it before any entry is read.
   */
  boolean awaitDecidedEnd(long beforeMicros, long patienceMicros) throws IOException {
    return true;
  }

  /** Empty if it can't be read. */
  abstract Optional<StoredEntry> next() throws IOException;

  /** For an entry that could not be read. Returns false if the caller is to report it. */
  abstract boolean skipAbsent() throws IOException;

  /** Reports the damage that has not been reported yet. */
  abstract void finish();

  /** The highest {@code earliest} among the events that {@code keep} has removed. */
  final long removedReachMicros() {
    return removedReachMicros;
  }

  /**
   * A position from which on no event and no frontier of that time or later is missed. If it can,
   * it leaves one earlier entry to be read. That one's hash then vouches for the times of all
   * before it.
   */
  final long startFor(long micros) throws IOException {
    long start =
        seek(micros).stream()
            .filter(edge -> edge.reachMicros() < micros && edge.frontierMicros() < micros)
            .mapToLong(Boundary::position)
            .reduce(number, Math::max);
    return start > number && present().contains(start - 1) ? start - 1 : start;
  }

  final void skipTo(long position) {
    number = Math.max(number, position);
  }

  /** Names the entry that was given last. */
  final String place() {
    return "entry " + number + " of lane " + name;
  }

  /** The entry as most of these nodes have it. The others are reported. */
  final Optional<StoredEntry> choose(Map<String, StoredEntry> versions) {
    Optional<StoredEntry> chosen = Optional.empty();
    int most = 0;
    boolean isTie = false;
    for (StoredEntry version : versions.values()) {
      int votes = votes(version, versions);
      if (votes == versions.size()) {
        return Optional.of(version);
      } else if (votes > most) {
        chosen = Optional.of(version);
        most = votes;
        isTie = false;
      } else if (votes == most && !areEqual(version, chosen.orElseThrow())) {
        isTie = true;
      }
    }
    String doubt = isTie ? ", and no majority says which is right" : "";
    for (var version : versions.entrySet()) {
      if (isTie || votes(version.getValue(), versions) < most) {
        findings.damage(version.getKey(), place() + " differs from another holder's" + doubt);
      }
    }
    return chosen;
  }

  private static int votes(StoredEntry version, Map<String, StoredEntry> versions) {
    int votes = 0;
    for (StoredEntry other : versions.values()) {
      votes += areEqual(version, other) ? 1 : 0;
    }
    return votes;
  }

  private static boolean areEqual(StoredEntry one, StoredEntry other) {
    return one.term() == other.term() && Arrays.equals(one.entry().bytes(), other.entry().bytes());
  }
}
