package io.tidemark.owner.state;

import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.ScratchFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves some of an {@link IdTable}'s tables to the disk, each merged with what it has there. The
 * table makes it and takes it back, and goes on changing while a job writes it.
 */
final class IdSpill {
  /** One table as it was. Its {@code slots} are those on the heap, and the job sorts them. */
  record Table(int number, long[] slots, @Nullable SpilledIds spilled, LongSet removed) {}

  /** {@code spilled} is null if the table had nothing left to write. */
  record Written(Table table, @Nullable SpilledIds spilled) {}

  final List<Table> tables = new ArrayList<>();
  final List<Written> written = new ArrayList<>();

  private final IntPredicate isLive;
  private final int lastLocator;
  private final int filterBits;

  IdSpill(PagePool pages, int filterBits) {
    this.isLive = pages.liveNow();
    this.lastLocator = pages.lastLocator();
    this.filterBits = filterBits;
  }

  /**
   * Returns false if the disk would not take all the tables, or gave an error. It may be repeated.
   */
  boolean write(ScratchFile file) throws DamagedException {
    for (Table table : tables.subList(written.size(), tables.size())) {
      long[] merged;
      try {
        merged = merge(table);
      } catch (DamagedException e) {
        if (e.mayPass()) {
          return false;
        }
        throw e;
      }
      SpilledIds spilled =
          merged.length == 0 ? null : SpilledIds.write(file, merged, lastLocator, filterBits);
      if (spilled == null && merged.length > 0) {
        return false;
      }
      written.add(new Written(table, spilled));
    }
    return true;
  }

  private long[] merge(Table table) throws DamagedException {
    long[] newer = table.slots();
    Arrays.sort(newer);
    if (table.spilled() == null) {
      return newer;
    }
    LongArrayList merged = new LongArrayList(newer.length + table.spilled().count);
    int[] next = {0};
    table
        .spilled()
        .forEach(
            slot -> {
              while (next[0] < newer.length && newer[next[0]] < slot) {
                merged.add(newer[next[0]++]);
              }
              if (isLive.test((int) slot) && !table.removed().contains(slot)) {
                merged.add(slot);
              }
            });
    merged.addElements(merged.size(), newer, next[0], newer.length - next[0]);
    return merged.toLongArray();
  }
}
