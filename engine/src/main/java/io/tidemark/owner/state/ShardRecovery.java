package io.tidemark.owner.state;

import io.tidemark.host.DiskUnavailableException;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.SpillFiles;
import io.tidemark.owner.archive.StoredWindow;
import io.tidemark.owner.archive.StoredWindow.Author;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a partition's state from the last two horizons of its archive, in one job. If the archive
 * ends long ago, or lacks any of those windows, the state starts empty instead, and is fed the two
 * horizons before its first window. The archive is left as it is.
 */
public final class ShardRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);

  /** With more copies of one id than this on the heap, the middles of any more are forgotten. */
  private static final int MANY_COPIES = 64;

  /**
   * What a shard starts from.
   *
   * @param author a new one, since it may compute lost windows again, and forget other copies there
   * @param syncedBeforeMicros all earlier windows are durable here, or on the node that has them
   */
  public record Recovered(PartitionState state, Author author, long syncedBeforeMicros) {}

  private final ShardContext context;
  private final SpillFiles spill;
  private final Author newAuthor;
  private final long idBudgetBytes;
  private final LongArrayList matches = new LongArrayList();

  /** For each id with many copies, those of its further ones that are remembered. */
  private final Long2ObjectMap<List<SavedCopy>> crowds = new Long2ObjectOpenHashMap<>();

  private boolean diskTakesSlots = true;

  public ShardRecovery(
      ShardContext context, SpillFiles spill, Author newAuthor, long idBudgetBytes) {
    this.context = context;
    this.spill = spill;
    this.newAuthor = newAuthor;
    this.idBudgetBytes = idBudgetBytes;
  }

  /**
   * Reads the archive, or starts empty.
   *
   * @param neededFromMicros the first window that must be computed. It may start earlier
   */
  public Recovered run(long neededFromMicros) throws IOException {
    context.catalog.requireLoaded();
    context.catalog.claim();
    long end = context.catalog.coverage().end().position();
    PartitionState state = newState();
    if (neededFromMicros - state.influence.warmUpMicros() <= end) {
      try (Archive archive = context.openArchive()) {
        read(state, archive, end);
        return new Recovered(state, newAuthor, sync() ? end : Micros.BEGINNING);
      } catch (DamagedException e) {
        LOG.info("{} So its last two horizons of events are fetched again.", e.getMessage());
      } catch (DiskUnavailableException e) {
        // The other partitions of its group wait for this one, so a read is not tried for ever.
        if (!context.catalog.hasGivenUpReading()) {
          throw e;
        }
        LOG.info(
            "{} can't be read, so its last two horizons of events are fetched again.",
            context.catalog.id());
      }
    }
    PartitionState empty = newState();

    empty.warmUpFor(Math.max(end, neededFromMicros));
    return new Recovered(empty, newAuthor, sync() ? empty.storedBeforeMicros() : Micros.BEGINNING);
  }

  /** An earlier try may have spilled ids. */
  private PartitionState newState() throws IOException {
    spill.ids().delete();
    crowds.clear();
    PartitionState state = context.newState();
    state.archive = Optional.of(context.catalog);
    return state;
  }

  /** A start must not wait for room on the disk. */
  private boolean sync() throws IOException {
    try {
      context.catalog.noteEnd();
      context.catalog.sync();
      return true;
    } catch (DiskUnavailableException full) {
      return false;
    }
  }

  private void read(PartitionState state, Archive archive, long endMicros) throws DamagedException {
    state.marks.startAt(
        endMicros, Math.max(Micros.BEGINNING, endMicros - state.influence.rememberedMicros()));
    Author author = newAuthor;
    for (long next = state.marks.expiredBeforeMicros(); next < endMicros; ) {
      StoredWindow stored = archive.firstFrom(next);
      if (author.equals(newAuthor) && stored.author().node() == newAuthor.node()) {
        author = stored.author();
      }
      for (PageView view : stored.pages()) {
        if (!stored.author().equals(author)) {
          view.marks().rememberAll();
        }
        remember(state, view, archive.load(view));
        spillIds(state.ids);
      }
      next = stored.endMicros();
      if (diskTakesSlots) {
        spillSlots(state, next);
      }
    }
  }

  private void remember(PartitionState state, PageView view, EventPage page) {
    PageSlot slot = state.adopt(view);
    for (int i = 0; i < view.count(); i++) {
      if (!view.marks().has(i, CopyFlags.FORGOTTEN)) {
        state.ids.addOnHeap(page.tableIdentity(i), slot.locator(i), matches);
        if (matches.size() > MANY_COPIES) {
          thin(state, new SavedCopy(page.event(i), slot, i), page.tableIdentity(i));
        }
        matches.clear();
      }
      if (page.latest[i] >= state.marks.finalBeforeMicros() && view.marks().counts(i)) {
        state.recount(page.event(i), 1);
      }
    }
  }

  /** Without this, the time of a start would grow with the square of an id's copies. */
  private void thin(PartitionState state, SavedCopy copy, long identity) {
    List<SavedCopy> crowd = crowds.computeIfAbsent(identity, unused -> new ArrayList<>());
    if (crowd.isEmpty() || SavedCopy.sameIdentity(crowd.get(0).event(), copy.event())) {
      crowd.add(copy);
      crowds.put(identity, Deduplicator.forgetMiddles(state, crowd, identity));
    }
  }

  private void spillSlots(PartitionState state, long readBeforeMicros) {
    boolean isShort = state.ids.heapBytes() + state.listingBytes() > idBudgetBytes;
    SlotSpill some =
        state.shortenListing(isShort ? idBudgetBytes / 4 : Long.MAX_VALUE, readBeforeMicros);
    if (some != null) {
      diskTakesSlots = some.write(spill.ids());
      state.pages.endSpill(some);
    }
  }

  private void spillIds(IdTable ids) throws DamagedException {
    while (ids.heapBytes() > idBudgetBytes) {
      IdSpill some = ids.beginSpill(ids.heapBytes() - idBudgetBytes, idBudgetBytes);
      if (some == null) {
        return;
      }
      // So there are never more crowds than the slots on the heap allow.
      crowds.clear();
      boolean whole = some.write(spill.ids());
      ids.endSpill(some);
      ids.takeUnused().forEach(spill.ids()::free);
      if (!whole) {
        return;
      }
    }
  }
}
