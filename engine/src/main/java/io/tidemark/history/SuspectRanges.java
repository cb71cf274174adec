package io.tidemark.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Markers;
import io.tidemark.host.StateFile;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The positions of a {@link Catalog} that reads have found damaged, or that the disk has refused.
 * Any thread may use it. Only {@link #load} and {@link #save} block, and they take turns.
 */
final class SuspectRanges {
  private static final String SUSPECT_FILE = "suspect";

  /** What a failed write leaves, as one of the {@link Markers}. */
  private static final String UNFINISHED_SUSPECT_FILE = SUSPECT_FILE + ".new";

  private final Disk disk;
  private final SeriesId id;
  private final AtomicReference<Ranges> damaged = new AtomicReference<>(Ranges.NONE);
  private final AtomicReference<Ranges> unreadable = new AtomicReference<>(Ranges.NONE);
  private final AtomicReference<Ranges> givenUp = new AtomicReference<>(Ranges.NONE);
  private final AtomicReference<Ranges> unchecked = new AtomicReference<>(Ranges.NONE);
  private volatile boolean hasUnfinishedFile;
  private volatile Ranges savedSuspects = Ranges.NONE;
  private volatile OptionalLong lastRefused = OptionalLong.empty();
  private volatile boolean hasGivenUpReading;

  SuspectRanges(Disk disk, SeriesId id) {
    this.disk = disk;
    this.id = id;
  }

  Ranges damaged() {
    return requireNonNull(damaged.get());
  }

  Ranges unreadable() {
    return requireNonNull(unreadable.get());
  }

  Ranges givenUp() {
    return requireNonNull(givenUp.get());
  }

  OptionalLong lastRefused() {
    return lastRefused;
  }

  boolean hasGivenUpReading() {
    return hasGivenUpReading;
  }

  void noteDamage(Range range) {
    noteDamage(Ranges.of(range));
  }

  void noteDamage(Ranges ranges) {
    damaged.updateAndGet(known -> known.with(ranges));
  }

  void resetDamage(Ranges found) {
    damaged.set(found);
  }

  /** Returns the damage that is left. */
  Ranges forgetDamage(Ranges ranges) {
    return damaged.updateAndGet(known -> known.without(ranges));
  }

  void forgetGivenUp(Range range) {
    givenUp.updateAndGet(known -> known.without(range));
  }

  void noteUnreadable(Range range) {
    lastRefused = OptionalLong.of(range.from());
    unreadable.updateAndGet(known -> known.with(range));
  }

  /** Every byte of that range has just been read, or written anew. */
  void noteRead(Range range) {
    unchecked.updateAndGet(known -> known.without(range));
    unreadable.updateAndGet(known -> known.without(range));
    givenUp.updateAndGet(known -> known.without(range));
  }

  void giveUpReading(Ranges ranges) {
    hasGivenUpReading = true;
    givenUp.updateAndGet(known -> known.with(ranges));
  }

  /** What is no gap yet. A start takes it for unreadable, and tries it. */
  private Ranges within(Ranges local) {
    return damaged().with(unreadable()).within(local);
  }

  /** Takes the names in the series' folder. */
  void load(List<String> names) throws IOException {
    if (names.contains(SUSPECT_FILE)) {
      // A list that is damaged only says less. Either way, the file goes once nothing is suspect.
      Optional<Ranges> saved = suspectFile().read(disk);
      saved.ifPresent(unreadable::set);
      savedSuspects = saved.orElse(Ranges.of(Range.ALL));
    }
    if (names.contains(UNFINISHED_SUSPECT_FILE) || isMarkedInReserve()) {
      hasUnfinishedFile = true;
      unchecked.set(Ranges.of(Range.ALL));
    }
  }

  private boolean isMarkedInReserve() throws IOException {
    try {
      return Markers.isInReserve(disk, unfinishedPath());
    } catch (DiskUnavailableException e) {
      // One bad sector must not make every series unreadable. The scrubber finds the damage again.
      return false;
    }
  }

  /** Whether an earlier run may have found trouble there, and have been unable to say where. */
  boolean mayHaveForgottenAnyOf(Ranges local) {
    return !requireNonNull(unchecked.get()).within(local).isEmpty();
  }

  /** This run has tried to read all that the files had at its start. */
  void noteAllTried() {
    unchecked.set(Ranges.NONE);
  }

  boolean isSaved(Ranges local) {
    return mayHaveForgottenAnyOf(local)
        || (!hasUnfinishedFile && within(local).equals(savedSuspects));
  }

  void save(Ranges local) throws IOException {
    if (mayHaveForgottenAnyOf(local)) {
      // The unfinished file stands for all positions, and a write would take it away.
      return;
    }
    noteAllTried();
    Ranges suspects = within(local);
    if (!suspects.equals(savedSuspects)) {
      if (suspects.isEmpty()) {
        disk.delete(suspectFile().path());
      } else {
        write(suspects);
      }
      savedSuspects = suspects;
    }
    if (hasUnfinishedFile) {
      Markers.remove(disk, unfinishedPath());
      hasUnfinishedFile = false;
    }
  }

  private void write(Ranges suspects) throws IOException {
    try {
      suspectFile().write(disk, suspects);
    } catch (DiskUnavailableException e) {
      hasUnfinishedFile = true;
      Markers.add(disk, unfinishedPath());
      throw e;
    }
  }

  private String unfinishedPath() {
    return id.folder() + "/" + UNFINISHED_SUSPECT_FILE;
  }

  private StateFile<Ranges> suspectFile() {
    return new StateFile<>(
        id.folder() + "/" + SUSPECT_FILE, Format.SUSPECT_FILE, Ranges::read, Ranges::writeTo);
  }
}
