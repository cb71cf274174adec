package io.tidemark.simulator.old.owner.state;

import static io.tidemark.simulator.old.owner.state.SlotArrays.SLOT_BYTES;

import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.InfluenceBounds;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copies that may have an identity, in one slot for each: a fingerprint and a locator. It
 * can say "new" by itself, but a match must be checked against the copy's real bytes.
 *
 * <p>It is many small tables with linear probing. One that fills up is rebuilt without its expired
 * slots, at the size that fits; they differ in size, so that they do not all fill up at once.
 *
 * <p>When memory is short, a table's slots become a run of {@link SpilledIds}, and it starts again
 * empty. Runs of like size are merged, so a table has only a few. A job writes those, but a look-up
 * that gets past a run's filter reads a block on the caller's thread.
 */
public final class IdTable {
  private static final int TABLES = 512;
  private static final int SLOTS_PER_CACHE_LINE = 64 / SLOT_BYTES;
  private static final int MIN_TO_SPILL = 32;

  /** A run is merged with newer slots unless it has over this many times as many. */
  private static final int MAX_REWRITTEN = 16;

  private static final int MAX_SLOTS_AT_ONCE = 1 << 20;
  private static final int REMOVAL_BYTES = 24;
  private static final double FULL = 0.75;
  private static final double MAX_GROWTH = 3;

  // In the place of a fingerprint.
  private static final int EMPTY = 0;
  private static final int REMOVED = 1;

  private final PagePool pages;
  private final InfluenceBounds influence;
  private final Consumer<DamagedException> onDamage;
  private final SlotArrays slots = new SlotArrays(TABLES);
  private final int[] room = new int[TABLES];
  private int[] survivingFingerprints = new int[0];
  private long[] survivingLocators = new long[0];
  private int nextToMaintain;
  private int nextToSpill;

  /** A table's runs on the disk, oldest first, and the locators that were removed from them. */
  private record OnDisk(List<SpilledIds> runs, LongSet removed) {}

  private final @Nullable OnDisk[] onDisk = new OnDisk[TABLES];
  private final List<ScratchFile.Piece> unused = new ArrayList<>();
  private long slotsOnDisk;
  private long indexBytes;
  private boolean isDamaged;

  IdTable(PagePool pages, InfluenceBounds influence, Consumer<DamagedException> onDamage) {
    this.influence = influence;
    this.pages = pages;
    this.onDamage = onDamage;
  }

  /** Reads the places of a batch of identities, so that their cache misses overlap. */
  long touch(long[] identities, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int table = tableOf(identities[i]);
      int home = home(table, fingerprint(identities[i]));
      sum += slots.fingerprint(table, home);
      sum += slots.fingerprint(table, Math.min(home + SLOTS_PER_CACHE_LINE, slots.size(table) - 1));
    }
    return sum;
  }

  /** Remembers a copy, and adds to {@code matches} the locators of those that came before it. */
  void add(long identity, long locator, LongArrayList matches) {
    findOnDisk(identity, matches);
    addOnHeap(identity, locator, matches);
  }

  /** The same, but it finds only the copies whose slots are on the heap. */
  void addOnHeap(long identity, long locator, LongArrayList matches) {
    int table = tableOf(identity);
    if (room[table] == 0) {
      rebuild(table);
    }
    int at = probe(table, fingerprint(identity), matches);
    if (!matches.isEmpty()) {
      // An id that comes again and again must not leave a trail of removed slots to walk.
      at = home(table, fingerprint(identity));
      while (slots.fingerprint(table, at) != EMPTY && slots.fingerprint(table, at) != REMOVED) {
        at = after(table, at);
      }
    }
    room[table] -= slots.fingerprint(table, at) == EMPTY ? 1 : 0;
    slots.set(table, at, fingerprint(identity), locator);
  }

  /**
   * Remembers copies under consecutive locators, up to and with the first that has matches. Returns
   * the index of that one, or {@code to}.
   */
  int addWhileNew(long[] identities, int from, int to, long locator, LongArrayList matches) {
    for (int i = from; i < to; i++) {
      add(identities[i], locator + i - from, matches);
      if (!matches.isEmpty()) {
        return i;
      }
    }
    return to;
  }

  /** It leaves out the locators whose slots have expired. */
  public LongArrayList find(long identity) {
    LongArrayList matches = findAll(identity);
    matches.removeIf((long locator) -> locator < pages.firstLocator());
    return matches;
  }

  /** Also the ids that a preview keeps beyond their slots. */
  LongArrayList findAll(long identity) {
    LongArrayList matches = new LongArrayList();
    findOnDisk(identity, matches);
    probe(tableOf(identity), fingerprint(identity), matches);
    return matches;
  }

  private void findOnDisk(long identity, LongArrayList matches) {
    OnDisk part = slotsOnDisk == 0 ? null : onDisk[tableOf(identity)];
    if (part == null || isDamaged) {
      return;
    }
    try {
      for (SpilledIds run : part.runs()) {
        run.find(
            fingerprint(identity),
            locator -> {
              if (locator >= pages.firstIdLocator() && !part.removed().contains(locator)) {
                matches.add(locator);
              }
            });
      }
    } catch (DamagedException damage) {
      // A failing disk may take seconds over each further read.
      isDamaged = true;
      onDamage.accept(damage);
    }
  }

  void remove(long identity, long locator) {
    int table = tableOf(identity);
    int at = home(table, fingerprint(identity));
    for (int found; (found = slots.fingerprint(table, at)) != EMPTY; at = after(table, at)) {
      if (found == fingerprint(identity) && slots.locator(table, at) == locator) {
        slots.set(table, at, REMOVED, 0);
        return;
      }
    }
    OnDisk part = onDisk[table];
    if (part != null && part.removed().add(locator)) {
      indexBytes += REMOVAL_BYTES;
    }
  }

  /** Returns the first empty place. */
  private int probe(int table, int fingerprint, LongArrayList matches) {
    int at = home(table, fingerprint);
    for (int found; (found = slots.fingerprint(table, at)) != EMPTY; at = after(table, at)) {
      if (found == fingerprint && slots.locator(table, at) >= pages.firstIdLocator()) {
        matches.add(slots.locator(table, at));
      }
    }
    return at;
  }

  /** Gives back the room of ids that expired while few new ones came. Call it now and then. */
  void shrink() {
    for (int i = 0; i < 16 && slots.total() > 8 * pages.mostCopies() + 32 * TABLES; i++) {
      nextToMaintain = (nextToMaintain + 1) % TABLES;
      rebuild(nextToMaintain);
    }
    for (int table = 0; slotsOnDisk > 0 && table < TABLES; table++) {
      OnDisk part = onDisk[table];
      // An older run is much larger, so it is the one that matters.
      if (part != null && part.runs().get(0).lastLocator() < pages.firstIdLocator()) {
        List<SpilledIds> runs = part.runs();
        replace(table, runs.subList(1, runs.size()), part.removed());
      }
    }
  }

  /**
   * Chooses tables that take about {@code excessBytes} of the heap, or fewer. Null if none is worth
   * moving to the disk. The spill before it must have ended.
   *
   * @param budgetBytes the share of the ids, of which the filters may take half
   */
  @Nullable IdSpill beginSpill(long excessBytes, long budgetBytes) {
    double bitsPerSlot = budgetBytes / 2.0 * Byte.SIZE / (slotsOnDisk + slots.total() / 2.0);
    IdSpill spill = new IdSpill(pages.firstIdLocator(), new SpilledIds.Allowance(bitsPerSlot));
    long fewest = Math.max(1, Math.min(MIN_TO_SPILL, budgetBytes / TABLES / SLOT_BYTES));
    long freedBytes = 0;
    long written = 0;
    for (int i = 0; i < TABLES && freedBytes < excessBytes && written < MAX_SLOTS_AT_ONCE; i++) {
      nextToSpill = (nextToSpill + 1) % TABLES;
      int table = nextToSpill;
      List<SpilledIds> runs = runsOf(table);
      LongSet removed = removedFrom(table);
      if ((int) (slots.size(table) * FULL) - room[table] >= fewest) {
        int count = collectSurvivors(table);
        long merged = (long) count + removed.size();
        int kept = runs.size();
        while (kept > 0 && runs.get(kept - 1).count() <= MAX_REWRITTEN * merged) {
          merged += runs.get(--kept).count();
        }
        spill.tables.add(
            new IdSpill.Table(
                table,
                Arrays.copyOf(survivingFingerprints, count),
                Arrays.copyOf(survivingLocators, count),
                List.copyOf(runs.subList(kept, runs.size())),
                new LongOpenHashSet(removed)));
        freedBytes += (long) slots.size(table) * SLOT_BYTES;
        written += merged;
      }
    }
    return spill.tables.isEmpty() ? null : spill;
  }

  /** Takes what has been written off the heap. What has changed meanwhile stays as it is now. */
  void endSpill(IdSpill spill) {
    for (IdSpill.Written written : spill.written) {
      int table = written.table().number();
      LongSet removedMeanwhile = new LongOpenHashSet(written.table().locators());
      int kept = 0;
      for (int i = 0, count = collectSurvivors(table); i < count; i++) {
        if (!removedMeanwhile.remove(survivingLocators[i])) {
          survivingFingerprints[kept] = survivingFingerprints[i];
          survivingLocators[kept++] = survivingLocators[i];
        }
      }
      refill(table, kept, 1, false);

      List<SpilledIds> runs = new ArrayList<>(runsOf(table));
      runs.removeAll(written.table().runs());
      LongSet removed = new LongOpenHashSet(removedFrom(table));
      removed.removeAll(runs.isEmpty() ? written.table().removed() : written.leftOut());
      removed.addAll(removedMeanwhile);
      if (written.run().count() > 0) {
        runs.add(written.run());
      }
      replace(table, runs, removed);
    }
  }

  private List<SpilledIds> runsOf(int table) {
    OnDisk part = onDisk[table];
    return part == null ? List.of() : part.runs();
  }

  private LongSet removedFrom(int table) {
    OnDisk part = onDisk[table];
    return part == null ? LongSet.of() : part.removed();
  }

  private void replace(int table, List<SpilledIds> runs, LongSet removed) {
    for (SpilledIds run : runsOf(table)) {
      if (!runs.contains(run)) {
        unused.addAll(run.pieces);
      }
    }
    account(table, -1);
    LongSet live = new LongOpenHashSet(0);
    removed.longStream().filter(locator -> locator >= pages.firstIdLocator()).forEach(live::add);
    onDisk[table] = runs.isEmpty() ? null : new OnDisk(List.copyOf(runs), live);
    account(table, 1);
  }

  private void account(int table, int sign) {
    for (SpilledIds run : runsOf(table)) {
      slotsOnDisk += sign * run.count();
      indexBytes += sign * run.heapBytes();
    }
    indexBytes += (long) sign * REMOVAL_BYTES * removedFrom(table).size();
  }

  /** The pieces that no look-up reads any more. Each is given out once. */
  List<ScratchFile.Piece> takeUnused() {
    List<ScratchFile.Piece> pieces = List.copyOf(unused);
    unused.clear();
    return pieces;
  }

  private void rebuild(int table) {
    refill(table, collectSurvivors(table), onDisk[table] == null ? expectedGrowth() : 1, true);
  }

  /** Leaves only the first {@code count} survivors in a table. */
  private void refill(int table, int count, double growth, boolean mustHaveRoom) {
    int wanted = 5 + (int) (count * growth * (1.8 + 0.4 * table / TABLES));
    if (count == 0 && !mustHaveRoom) {
      slots.release(table);
    } else if (slots.size(table) >= wanted * 0.9 && slots.size(table) <= wanted * 3L) {
      slots.clear(table);
    } else {
      slots.renew(table, wanted);
    }
    for (int i = 0; i < count; i++) {
      int at = home(table, survivingFingerprints[i]);
      while (slots.fingerprint(table, at) != EMPTY) {
        at = after(table, at);
      }
      slots.set(table, at, survivingFingerprints[i], survivingLocators[i]);
    }
    room[table] = (int) (slots.size(table) * FULL) - count;
  }

  /**
   * Until two horizons have passed no id expires. Growing in a few large steps towards the size
   * that the rate so far implies leaves far less garbage than many small ones. A preview's pages
   * span far less time than its ids, so they imply nothing.
   */
  private double expectedGrowth() {
    if (pages.keepsIds()) {
      return 1;
    }
    double growth =
        (double) influence.rememberedMicros()
            / (Math.max(0, pages.spanMicros()) + influence.window());
    return Math.max(1, Math.min(growth, MAX_GROWTH));
  }

  private int collectSurvivors(int table) {
    int size = slots.size(table);
    if (survivingLocators.length < size || survivingLocators.length > 8L * size) {
      survivingLocators = new long[size + size / 2];
      survivingFingerprints = new int[survivingLocators.length];
    }
    long firstLocator = pages.firstIdLocator();
    int count = 0;
    for (int at = 0; at < size; at++) {
      // Live and expired slots come in no pattern, so this does without a branch.
      int fingerprint = slots.fingerprint(table, at);
      long locator = slots.locator(table, at);
      survivingFingerprints[count] = fingerprint;
      survivingLocators[count] = locator;
      long negativeIfUsed = REMOVED - Integer.toUnsignedLong(fingerprint);
      long negativeIfLive = firstLocator - 1 - locator;
      count += (int) ((negativeIfUsed & negativeIfLive) >>> 63);
    }
    return count;
  }

  /** How many more slots can be used before the table of this identity is rebuilt. */
  int roomFor(long identity) {
    return room[tableOf(identity)];
  }

  long heapBytes() {
    return slots.total() * SLOT_BYTES + indexBytes;
  }

  private static int tableOf(long identity) {
    return (int) identity & TABLES - 1;
  }

  private static int fingerprint(long identity) {
    return (int) Math.max(REMOVED + 1, identity >>> 32);
  }

  private int home(int table, int fingerprint) {
    return (int) ((Integer.toUnsignedLong(fingerprint) * slots.size(table)) >>> 32);
  }

  private int after(int table, int at) {
    return at + 1 == slots.size(table) ? 0 : at + 1;
  }
}
