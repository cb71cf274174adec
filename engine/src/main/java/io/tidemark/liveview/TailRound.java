package io.tidemark.liveview;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.PageLocation;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.ViewKey;
import io.tidemark.views.Partial;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One partition's events in a {@link RoundPart}, as {@linkplain Entry entries} that can be found by
 * key. It takes each copy once, as the pages grow, and follows the verdicts on which count.
 */
final class TailRound {
  /** A key with more entries keeps their sum, so that a read costs only what has come since. */
  private static final int FEW_ENTRIES = 8;

  private static final int NONE = -1;
  private static final int ENTRY_BYTES = 40;
  private static final int PAGE_BYTES = 256;

  private record PageName(long window, long number) {}

  /** What it has taken of a page. */
  private static final class Taken {
    /** For each copy its entry, or {@link #NONE}. */
    final IntArrayList entries = new IntArrayList();

    CopyFlags marks;

    Taken(CopyFlags marks) {
      this.marks = marks;
    }
  }

  /** One key's entries up to {@code newest}. */
  private static final class Sum {
    final Partial partial = new Partial();
    int newest = NONE;
    @Nullable TailPiece piece;
    long chargedBytes;
  }

  private final RoundPart part;
  private final KeyOrder order;
  private final WireWriter entries = new WireWriter();
  private final IntArrayList offsets = new IntArrayList();

  /** For each entry, the one before it with the same hash. */
  private final IntArrayList previous = new IntArrayList();

  private final Int2IntOpenHashMap newestByHash = new Int2IntOpenHashMap();
  private final BitSet dropped = new BitSet();
  private final Map<ViewKey, Sum> sums = new HashMap<>();
  private final Entry.Readers readers = new Entry.Readers();

  /** Of the windows from {@link #settledBeforeMicros} on. */
  private final Map<PageName, Taken> taken = new HashMap<>();

  /** It has the last word on the earlier windows, and never lists those again. */
  private long settledBeforeMicros;

  private long version;
  private long takenBytes;
  private long sumsBytes;

  TailRound(RoundPart part, KeyOrder order) {
    this.part = part;
    this.order = order;
    settledBeforeMicros = part.firstWindow();
    newestByHash.defaultReturnValue(NONE);
  }

  /**
   * Whether it can go on from what it has. The archive may have been given another owner's copy of
   * a window, whose pages are cut differently.
   */
  boolean canFollow(TailPages pages) throws DamagedException {
    if (isUpToDate(pages)) {
      return true;
    }
    for (PageView page : pages.between(settledBeforeMicros, part.untilMicros)) {
      if (page.location() != null
          && !(page.location() instanceof PageLocation.Spilled)
          && taken.keySet().stream().anyMatch(name -> name.window() == page.window())) {
        return false;
      }
    }
    return true;
  }

  private boolean isUpToDate(TailPages pages) {
    return version == pages.moment.version() || settledBeforeMicros >= part.untilMicros;
  }

  /** Returns false if it has outgrown so many bytes. It is of no use then. */
  boolean follow(TailPages pages, EntryWriter writer, long mostBytes) throws DamagedException {
    if (!isUpToDate(pages)) {
      for (PageView page : pages.between(settledBeforeMicros, part.untilMicros)) {
        if (part.mayHave(page) && heapBytes() <= mostBytes) {
          take(page, pages.archive, writer);
        }
      }
      version = pages.moment.version();
    }
    long settled = part.plan.settings.windowOf(pages.moment.frontier());
    if (heapBytes() > mostBytes) {
      return false;
    } else if (settled > settledBeforeMicros) {
      settledBeforeMicros = settled;
      taken.keySet().removeIf(name -> name.window() < settled);
      takenBytes =
          taken.values().stream().mapToLong(one -> PAGE_BYTES + bytesOf(one.entries.size())).sum();
    }
    return true;
  }

  private static long bytesOf(int copies) {
    return 2L * Integer.BYTES * copies;
  }

  private void take(PageView page, Archive archive, EntryWriter writer) throws DamagedException {
    Taken known =
        taken.computeIfAbsent(
            new PageName(page.window(), page.number()), unused -> new Taken(page.marks()));
    int before = known.entries.size();
    page.marks().forEachChange(known.marks, before, copy -> flip(known.entries.getInt(copy)));
    known.marks = page.marks();
    if (before < page.count()) {
      writer.turnTo(archive.load(page).events);
      for (int copy = before; copy < page.count(); copy++) {
        int offset = entries.size();
        known.entries.add(
            writer.write(part, copy, entries) ? list(offset, page.marks().counts(copy)) : NONE);
      }
      takenBytes += (before == 0 ? PAGE_BYTES : 0) + bytesOf(page.count() - before);
    }
  }

  /** Returns the number of the entry that has just been written. */
  private int list(int offset, boolean counts) {
    int entry = offsets.size();
    int hash = order.of(Entry.keyHash(entries.array(), offset, entries.size() - offset));
    offsets.add(offset);
    previous.add(newestByHash.put(hash, entry));
    if (!counts) {
      dropped.set(entry);
    }
    return entry;
  }

  private void flip(int entry) {
    if (entry != NONE) {
      dropped.flip(entry);
      Sum outdated = sums.remove(Entry.key(entries.array(), offsets.getInt(entry)));
      sumsBytes -= outdated == null ? 0 : outdated.chargedBytes;
    }
  }

  /** Null if the key has no event here. {@code hash} is its {@link KeyOrder}. */
  @Nullable TailPiece pieceOf(ViewKey key, int hash) {
    int newest = newestByHash.get(hash);
    if (newest == NONE) {
      return null;
    }
    Sum kept = sums.get(key);
    Sum sum = kept != null ? kept : new Sum();
    int added = 0;
    for (int entry = newest; entry > sum.newest; entry = previous.getInt(entry)) {
      int offset = offsets.getInt(entry);
      if (!dropped.get(entry) && Entry.hasKey(entries.array(), offset, key)) {
        sum.partial.merge(readers.partial(entries.array(), offset));
        added++;
      }
    }
    sum.newest = newest;
    if (added > 0) {
      sum.piece = TailPiece.of(part.fromMicros, sum.partial);
      if (kept != null || added > FEW_ENTRIES) {
        sums.put(key, sum);
        long bytes = PAGE_BYTES + sum.partial.heapBytes() + sum.piece.partial().length;
        sumsBytes += bytes - sum.chargedBytes;
        sum.chargedBytes = bytes;
      }
    }
    return sum.piece;
  }

  long heapBytes() {
    return PAGE_BYTES
        + entries.array().length
        + (long) ENTRY_BYTES * offsets.size()
        + takenBytes
        + sumsBytes;
  }
}
