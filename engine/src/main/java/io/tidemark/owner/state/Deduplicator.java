package io.tidemark.owner.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.owner.archive.KeptPages;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Decides whether a copy counts whose id may be known, so that each event counts once.
 *
 * <p>A copy is dropped if any other precedes it by two horizons or less. That is a rule about two
 * copies at a time, and more copies can only drop more. So each copy is held against each one that
 * came before it, in any order, now or after a read from the disk.
 */
public final class Deduplicator {
  /** With more copies of one id than this on the disk near a new one, some can be forgotten. */
  private static final int MANY_COPIES = 8;

  private static final int CHECK_BYTES = 384;

  /**
   * Checks gather for so long after a read. Most of a read's cost is for each window and page, so
   * reads that followed each other at once would take a core however few the checks were.
   */
  public static final long GATHER_MICROS = 20 * Micros.MILLI;

  /** So many share that cost well enough, and wait for no more. */
  private static final int ENOUGH_CHECKS = 512;

  /**
   * A copy that must still be held against one that may share its id, but is not in memory.
   *
   * @param thins whether the other is also read so that middles can be forgotten
   */
  private record PendingCheck(
      SavedCopy copy, int keyHash, CopyPlace other, long identity, boolean thins) {}

  /** Reads copies from the disk, away from the loop. */
  public interface CopyReader {
    void fetch(ShardJobs.Reading<Runnable> reading, Consumer<Runnable> done);
  }

  private final PartitionState state;
  private final CopyReader copyReader;
  private final Counters counters;
  private final Runnable onSettled;
  private final Executor afterGathering;

  /** The identities that have checks which thin them out. */
  private final LongSet thinning = new LongOpenHashSet();

  private final int[] oneRow = new int[1];
  private int[] keyHashes = {};
  private List<PendingCheck> waiting = new ArrayList<>();
  private int checksBeingRead;
  private boolean isGathering;
  private long waitingFromMicros = Micros.NEVER;
  private long readingFromMicros = Micros.NEVER;

  /** {@code afterGathering} runs a task on the loop after {@link #GATHER_MICROS}. */
  public Deduplicator(
      PartitionState state,
      CopyReader copyReader,
      Counters counters,
      Runnable onSettled,
      Executor afterGathering) {
    this.afterGathering = afterGathering;
    this.state = state;
    this.copyReader = copyReader;
    this.counters = counters;
    this.onSettled = onSettled;
  }

  /** The copy is in memory and marked as dropped, and its id is not remembered yet. */
  void judge(CopyPlace place, long identity, int keyHash) {
    SavedCopy copy = SavedCopy.at(place);
    long repeats = state.influence.repeatsMicros();
    long undecidedFrom = undecidedFromMicros(copy, identity);
    // One that is dropped for sure matters only to the later copies that nothing else drops.
    long nearFrom = undecidedFrom == copy.earliest() ? undecidedFrom : undecidedFrom + repeats;
    List<CopyPlace> matches = state.placesOf(identity, nearFrom, copy.earliest());
    state.ids.table().add(identity, requireNonNull(place.slot()), place.index());
    state.withheld.add(place.locator());
    List<SavedCopy> others = new ArrayList<>();
    List<CopyPlace> onDisk = new ArrayList<>();
    for (CopyPlace match : matches) {
      if (match.isInMemory()) {
        others.add(SavedCopy.at(match));
      } else if (!isTooOld(match, copy)
          && match.mayStartIn(copy.earliest() - 2 * repeats, copy.earliest() + repeats)) {
        onDisk.add(match);
      }
    }
    others.removeIf(other -> !other.isSameEvent(copy));
    others.forEach(other -> settle(copy, other, keyHash));

    boolean thins =
        onDisk.size() > MANY_COPIES
            && onDisk.stream().filter(other -> state.ids.table().has(identity, other)).count()
                > MANY_COPIES
            && thinning.add(identity);
    int checksBefore = waiting.size();
    for (CopyPlace other : onDisk) {
      if (thins || mayCount(copy) || other.lastEarliest() >= undecidedFrom) {
        waiting.add(new PendingCheck(copy, keyHash, other, identity, thins));
        waitingFromMicros = Math.min(waitingFromMicros, copy.earliest());
        requireNonNull(place.slot()).pendingChecks++;
        if (other.window() < state.marks.releasedBeforeMicros()) {
          state.linger.missed(state.frontier() - other.window());
        }
      }
    }
    if (waiting.size() == checksBefore) {
      release(copy, keyHash);
    }
    others.add(copy);
    forgetMiddles(state, others, identity);
  }

  /**
   * Where the copies begin that only this one might drop. If one in memory drops it, that one has
   * seen to its own two horizons. Runs forget no copy, so without this an id that keeps coming
   * would cost more with each spill.
   */
  private long undecidedFromMicros(SavedCopy copy, long identity) {
    long from = copy.earliest();
    // No run is near an empty range, so this reads no disk.
    for (CopyPlace place : state.placesOf(identity, Micros.NEVER, Micros.BEGINNING)) {
      SavedCopy other = place.isInMemory() ? SavedCopy.at(place) : null;
      if (other != null && other.isSameEvent(copy) && SavedCopy.ORDER.compare(other, copy) <= 0) {
        from = Math.max(from, other.earliest() + state.influence.repeatsMicros() + 1);
      }
    }
    return from;
  }

  /**
   * Whether all of a window precedes the copy by more than two horizons. It can't drop the copy,
   * and must not be read for it: a doubt holds the frontier only at the copy, so {@code keep} may
   * delete such a window's file before the read.
   */
  private boolean isTooOld(CopyPlace other, SavedCopy copy) {
    return other.window() + state.influence.window()
        <= copy.earliest() - state.influence.repeatsMicros();
  }

  private void settle(SavedCopy newer, SavedCopy older, int keyHash) {
    SavedCopy second = SavedCopy.ORDER.compare(older, newer) <= 0 ? newer : older;
    if (Math.abs(newer.earliest() - older.earliest()) <= state.influence.repeatsMicros()
        && mayCount(second)) {
      drop(second, keyHash);
      counters.add(Counter.REPEATED_COPIES, 1);
      if (newer.conflictsWith(older)) {
        counters.add(Counter.CONFLICTING_COPIES, 1);
      }
    }
  }

  private boolean mayCount(SavedCopy copy) {
    return copy.counts() || state.withholds(copy.place());
  }

  private void drop(SavedCopy copy, int keyHash) {
    CopyPlace place = copy.place();
    if (!copy.counts()) {
      state.withheld.remove(place.locator());
      return;
    }
    copy.marks().drop(place.index());
    if (!place.isInMemory() || requireNonNull(place.slot()).isLeaving) {
      WindowState window = state.windows.open(place.window());
      window.drops.add(place.locator());
      state.windows.charge(window);
    }
    tally(copy, keyHash, -1);
  }

  /** Lets a withheld copy count, unless it has been dropped meanwhile. */
  private void release(SavedCopy copy, int keyHash) {
    if (state.withheld.remove(copy.place().locator())) {
      copy.marks().restore(copy.place().index());
      tally(copy, keyHash, 1);
    }
  }

  private void tally(SavedCopy copy, int keyHash, int weight) {
    if (copy.earliest() < state.frontier()) {
      throw new IllegalStateException(
          "The verdict on a copy at %d would change behind the frontier: %s"
              .formatted(copy.earliest(), state.marks));
    }
    keyHashes = keyHashes.length > copy.row() ? keyHashes : new int[2 * copy.row() + 1];
    keyHashes[copy.row()] = keyHash;
    oneRow[0] = copy.row();
    state.drafts.spoil(copy.earliest(), copy.events().latest()[copy.row()]);
    state.windows.tally(copy.place().window(), copy.events(), keyHashes, oneRow, 1, weight);
  }

  /**
   * A copy between two that are within two horizons of each other can drop nothing that they don't.
   * Forgetting it keeps an id that is sent again and again from costing more each time. All of the
   * copies must be remembered. Returns those that it has not tried to forget.
   */
  static List<SavedCopy> forgetMiddles(
      PartitionState state, List<SavedCopy> copies, long identity) {
    if (copies.size() < 3) {
      return copies;
    }
    copies.sort(SavedCopy.ORDER);
    SavedCopy kept = copies.get(0);
    List<SavedCopy> remembered = new ArrayList<>(List.of(kept));
    for (int i = 1; i < copies.size(); i++) {
      SavedCopy middle = copies.get(i);
      if (i < copies.size() - 1
          && !middle.counts()
          && !state.withholds(middle.place())
          && copies.get(i + 1).earliest() - kept.earliest() <= state.influence.repeatsMicros()) {
        state.ids.table().remove(identity, middle.place());
      } else {
        kept = middle;
        remembered.add(kept);
      }
    }
    return remembered;
  }

  /** One job runs at a time, so nothing changes the verdicts on the disk while it reads them. */
  void readPendingChecks() {
    if (waiting.isEmpty()
        || readingFromMicros != Micros.NEVER
        || (isGathering && waiting.size() < ENOUGH_CHECKS)) {
      return;
    }
    List<PendingCheck> checks = waiting;
    List<CopyPlace> places = checks.stream().map(PendingCheck::other).toList();
    long[] identities = checks.stream().mapToLong(PendingCheck::identity).toArray();
    KeptPages kept = state.keptAt(places);
    readingFromMicros = waitingFromMicros;
    checksBeingRead = checks.size();
    waiting = new ArrayList<>();
    waitingFromMicros = Micros.NEVER;
    copyReader.fetch(
        archive -> {
          SavedCopy[] others = SavedCopy.read(archive, kept, places, identities);
          return () -> settle(checks, others);
        },
        Runnable::run);
  }

  private void settle(List<PendingCheck> checks, SavedCopy[] others) {
    state.windows.version++;
    Long2ObjectMap<List<SavedCopy>> crowds = new Long2ObjectLinkedOpenHashMap<>();
    for (int i = 0; i < others.length; i++) {
      PendingCheck check = checks.get(i);
      if (check.thins()) {
        crowds.putIfAbsent(check.identity(), new ArrayList<>());
      }
      if (others[i].isSameEvent(check.copy())) {
        settle(check.copy(), others[i], check.keyHash());
        if (check.thins()) {
          crowds.get(check.identity()).add(others[i]);
        }
      }
    }
    for (PendingCheck check : checks) {
      release(check.copy(), check.keyHash());
      requireNonNull(check.copy().place().slot()).pendingChecks--;
    }
    crowds.forEach(this::thin);

    readingFromMicros = Micros.NEVER;
    checksBeingRead = 0;
    gather();
    readPendingChecks();
    onSettled.run();
  }

  private void gather() {
    if (!isGathering) {
      isGathering = true;
      afterGathering.execute(
          () -> {
            isGathering = false;
            readPendingChecks();
          });
    }
  }

  /** Forgets the middles among copies that have been read from the disk. */
  private void thin(long identity, List<SavedCopy> copies) {
    thinning.remove(identity);
    // Only a copy that is still remembered can stand in for another.
    copies.removeIf(copy -> !state.ids.table().has(identity, copy.place()));
    forgetMiddles(state, copies, identity);
  }

  /** The frontier must not pass this: a copy there or later may yet turn out to be a repeat. */
  public long settledBeforeMicros() {
    return Math.min(waitingFromMicros, readingFromMicros);
  }

  public long pendingCheckBytes() {
    return (long) CHECK_BYTES * (waiting.size() + checksBeingRead);
  }
}
