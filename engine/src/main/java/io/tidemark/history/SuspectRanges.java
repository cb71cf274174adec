package io.tidemark.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Disk;
import io.tidemark.host.StateFile;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The positions of a {@link Catalog} that reads have found damaged, or that the disk has refused.
 * Any thread may use it. Only {@link #load} and {@link #save} block, and they take turns.
 */
final class SuspectRanges {
  private static final String SUSPECT_FILE = "suspect";

  /** What a failed write leaves. No later one need come and replace it. */
  private static final String UNFINISHED_SUSPECT_FILE = SUSPECT_FILE + ".new";

  private final Disk disk;
  private final SeriesId id;
  private final Set<String> leftovers;
  private final AtomicReference<Ranges> damaged = new AtomicReference<>(Ranges.NONE);
  private final AtomicReference<Ranges> unreadable = new AtomicReference<>(Ranges.NONE);
  private final AtomicReference<Ranges> givenUp = new AtomicReference<>(Ranges.NONE);
  private volatile Ranges savedSuspects = Ranges.NONE;
  private volatile OptionalLong lastRefused = OptionalLong.empty();
  private volatile boolean hasGivenUpReading;

  SuspectRanges(Disk disk, SeriesId id, Set<String> leftovers) {
    this.disk = disk;
    this.id = id;
    this.leftovers = leftovers;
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
    if (names.contains(UNFINISHED_SUSPECT_FILE)) {
      leftovers.add(id.folder() + "/" + UNFINISHED_SUSPECT_FILE);
    }
  }

  boolean isSaved(Ranges local) {
    return within(local).equals(savedSuspects);
  }

  void save(Ranges local) throws IOException {
    Ranges suspects = within(local);
    if (!suspects.equals(savedSuspects)) {
      if (suspects.isEmpty()) {
        disk.delete(suspectFile().path());
      } else {
        String unfinished = id.folder() + "/" + UNFINISHED_SUSPECT_FILE;
        leftovers.add(unfinished);
        suspectFile().write(disk, suspects);
        leftovers.remove(unfinished);
      }
      savedSuspects = suspects;
    }
  }

  private StateFile<Ranges> suspectFile() {
    return new StateFile<>(
        id.folder() + "/" + SUSPECT_FILE, Format.SUSPECT_FILE, Ranges::read, Ranges::writeTo);
  }
}
