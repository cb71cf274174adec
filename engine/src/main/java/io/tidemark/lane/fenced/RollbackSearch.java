package io.tidemark.lane.fenced;

import io.tidemark.host.Host;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.Sighting;
import io.tidemark.lane.Trail;
import io.tidemark.lane.store.LaneLog;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Holds one copy of a lane that has gone back against one witness's {@link Trail}. It finds the
 * last entry that both have, before the first that the copy lacks. There is none if the copy lacks
 * nothing of the trail, and it is {@link SoundEntry#UNKNOWN} if they share nothing before that.
 */
public final class RollbackSearch {
  private final Host host;
  private final LaneLog log;
  private final boolean isLongest;
  private final boolean isShortOfFinals;
  private final Iterator<Sighting> sightings;
  private final Consumer<Optional<SoundEntry>> done;
  private Optional<CommitPoint> shared = Optional.empty();

  /**
   * @param isLongest whether no voter's log is ahead of this one. Any other may merely lag, or end
   *     in entries that were never committed
   */
  public RollbackSearch(
      Host host,
      int lane,
      LaneLog log,
      boolean isLongest,
      Trail trail,
      Consumer<Optional<SoundEntry>> done) {
    this.host = host;
    this.log = log;
    this.isLongest = isLongest;
    this.done = done;
    isShortOfFinals =
        trail.reachedMicros()
            > Math.max(log.frontierAt(log.last()), host.layout().countedFrom(lane));
    // An accepted loss has given up some entries of each earlier generation.
    int generation = LaneMembership.savedIn(log).configuration().generation();
    sightings =
        trail.sightings().stream().filter(one -> one.entry().generation() >= generation).iterator();
  }

  public void start() {
    host.loop().execute(this::compareNext);
  }

  private void compareNext() {
    if (!sightings.hasNext()) {
      done.accept(isLongest && isShortOfFinals ? lastShared() : Optional.empty());
      return;
    }
    Sighting sighting = sightings.next();
    CommitPoint entry = sighting.entry();
    if (!isLongest && entry.number() > log.committed()) {
      done.accept(Optional.empty());
    } else if (entry.number() > log.last()
        || (log.knowsTermAt(entry.number()) && log.termAt(entry.number()) != entry.term())) {
      endBefore(entry);
    } else {
      read(entry.number(), found -> compare(sighting, found));
    }
  }

  /** An entry that was removed, or can't be read, shows nothing. */
  private void compare(Sighting sighting, Optional<LaneEntry> found) {
    if (found.filter(sighting::differsFrom).isPresent()) {
      done.accept(lastShared());
      return;
    }
    if (found.filter(sighting::identifies).isPresent()) {
      shared = Optional.of(sighting.entry());
    }
    compareNext();
  }

  /**
   * One process writes all entries of a term, and a disk goes back only while its node is down. So
   * if the witness saw a shared term go on beyond the copy's end of it, they share that end too.
   */
  private void endBefore(CommitPoint lacking) {
    if (shared.filter(one -> one.term() == lacking.term()).isEmpty()) {
      done.accept(lastShared());
      return;
    }
    long end = lastEntryBelow(lacking.term() + 1, Math.min(log.last(), lacking.number()));
    if (!log.knowsTermAt(end) || log.termAt(end) != lacking.term()) {
      done.accept(lastShared());
      return;
    }
    read(
        end,
        found ->
            done.accept(
                found
                    .filter(entry -> entry.frontier() <= lacking.frontierMicros())
                    .map(entry -> committedUpTo(end, entry.frontier()))
                    .or(this::lastShared)));
  }

  private Optional<SoundEntry> lastShared() {
    return shared
        .map(entry -> committedUpTo(entry.number(), entry.frontierMicros()))
        .or(() -> Optional.of(SoundEntry.UNKNOWN));
  }

  /** Only committed entries stay in the lane. The others are salvaged. */
  private SoundEntry committedUpTo(long number, long frontierMicros) {
    return number <= log.committed()
        ? new SoundEntry(number, frontierMicros)
        : SoundEntry.lastCommittedIn(log);
  }

  /** An entry whose term is forgotten counts as below. */
  private long lastEntryBelow(long term, long atMost) {
    long low = 0;
    for (long high = atMost; low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if (!log.knowsTermAt(middle) || log.termAt(middle) < term) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void read(long number, Consumer<Optional<LaneEntry>> found) {
    if (number <= log.removed()) {
      found.accept(Optional.empty());
    } else {
      log.reader().read(number - 1, number, 1, read -> found.accept(read.stream().findFirst()));
    }
  }
}
