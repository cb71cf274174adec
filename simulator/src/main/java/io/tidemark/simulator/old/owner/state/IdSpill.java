package io.tidemark.simulator.old.owner.state;

import io.tidemark.simulator.old.owner.archive.DamagedException;
import io.tidemark.simulator.old.owner.archive.ScratchFile;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves some of an {@link IdTable}'s tables to the disk, each merged with its newest runs there.
 * The table makes it and takes it back, and goes on changing while a job writes it.
 */
final class IdSpill {
  /**
   * One table as it was: its slots on the heap, the runs to merge them with, and the locators that
   * had been removed from any of its runs.
   */
  record Table(
      int number, int[] fingerprints, long[] locators, List<SpilledIds> runs, LongSet removed) {}

  /**
   * @param run it may be empty
   * @param leftOut the removed locators that were in the merged runs
   */
  record Written(Table table, SpilledIds run, LongSet leftOut) {}

  /** Slots in the order of their fingerprints. The other methods are about the next one. */
  interface Source {
    boolean hasNext() throws DamagedException;

    int fingerprint();

    long takeLocator();
  }

  final List<Table> tables = new ArrayList<>();
  final List<Written> written = new ArrayList<>();

  private final long firstLocator;
  private final SpilledIds.Allowance allowance;

  /** Locators before {@code firstLocator} have expired. */
  IdSpill(long firstLocator, SpilledIds.Allowance allowance) {
    this.firstLocator = firstLocator;
    this.allowance = allowance;
  }

  /**
   * Returns false if the disk would not take all the tables, or gave an error. It may be repeated.
   */
  boolean write(ScratchFile file) throws DamagedException {
    for (Table table : tables.subList(written.size(), tables.size())) {
      long slots = table.locators.length + table.runs.stream().mapToLong(SpilledIds::count).sum();
      SpilledIds.Writer writer = new SpilledIds.Writer(file, slots, allowance);
      LongSet leftOut = new LongOpenHashSet(0);
      boolean isWhole = false;
      try {
        isWhole = merge(table, writer, leftOut);
      } catch (DamagedException e) {
        if (!e.mayPass()) {
          throw e;
        }
      }
      if (!isWhole) {
        writer.run.pieces.forEach(file::free);
        return false;
      }
      written.add(new Written(table, writer.run, leftOut));
    }
    return true;
  }

  private boolean merge(Table table, SpilledIds.Writer writer, LongSet leftOut)
      throws DamagedException {
    List<Source> sources = new ArrayList<>();
    table.runs.forEach(run -> sources.add(run.new Cursor()));
    sources.add(new FromHeap(table));
    for (Source next; (next = lowest(sources)) != null; ) {
      int fingerprint = next.fingerprint();
      long locator = next.takeLocator();
      if (table.removed.contains(locator)) {
        leftOut.add(locator);
      } else if (locator >= firstLocator && !writer.add(fingerprint, locator)) {
        return false;
      }
    }
    return writer.flush();
  }

  private static @Nullable Source lowest(List<Source> sources) throws DamagedException {
    Source lowest = null;
    for (Source source : sources) {
      if (source.hasNext() && (lowest == null || source.fingerprint() < lowest.fingerprint())) {
        lowest = source;
      }
    }
    return lowest;
  }

  private static final class FromHeap implements Source {
    private final long[] locators;

    /** Each is a fingerprint, and below it the index of its locator. */
    private final long[] sorted;

    private int next;

    FromHeap(Table table) {
      locators = table.locators;
      sorted = new long[locators.length];
      Arrays.setAll(sorted, i -> (long) table.fingerprints[i] << 32 | i);
      Arrays.sort(sorted);
    }

    @Override
    public boolean hasNext() {
      return next < sorted.length;
    }

    @Override
    public int fingerprint() {
      return (int) (sorted[next] >> 32);
    }

    @Override
    public long takeLocator() {
      return locators[(int) sorted[next++]];
    }
  }
}
