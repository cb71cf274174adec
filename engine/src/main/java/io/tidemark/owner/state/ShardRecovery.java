package io.tidemark.owner.state;

import io.tidemark.batch.EventColumns;
import io.tidemark.history.Ranges;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.ScratchFile;
import io.tidemark.owner.archive.StoredWindow;
import io.tidemark.owner.state.ArchivedIds.Repeat;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

  /** With more copies of one id than this in the table, the middles of any more are forgotten. */
  private static final int MANY_COPIES = 16;

  /** Nothing merges runs before the shard is open, so none is to be tiny. */
  private static final long MIN_SPILL_BYTES = 64 << 10;

  private static final int MAX_PAGES_IN_ROUND = 256;

  /**
   * What a shard starts from.
   *
   * @param syncedBeforeMicros all earlier windows are durable here, or on the node that has them
   */
  public record Recovered(PartitionState state, long syncedBeforeMicros) {}

  private final ShardContext context;
  private final ScratchFile scratch;
  private final OwnerMemory.Share share;
  private final IntArrayList matches = new IntArrayList();

  /** For each id with many copies, those of its further ones that are remembered. */
  private final Long2ObjectMap<List<SavedCopy>> crowds = new Long2ObjectOpenHashMap<>();

  private boolean diskTakesIds = true;

  public ShardRecovery(ShardContext context, ScratchFile scratch, OwnerMemory.Share share) {
    this.context = context;
    this.scratch = scratch;
    this.share = share;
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
        return new Recovered(state, sync() ? end : Micros.BEGINNING);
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
    return new Recovered(empty, sync() ? empty.storedBeforeMicros() : Micros.BEGINNING);
  }

  /** An earlier try may have spilled ids. */
  private PartitionState newState() throws IOException {
    scratch.delete();
    crowds.clear();
    diskTakesIds = true;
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
    state.archived = Ranges.of(Micros.BEGINNING, endMicros);
    ArchivedIds ids = new ArchivedIds(state, context.host.forkJoin());
    for (long next = state.expiredBeforeMicros(); next < endMicros; ) {
      StoredWindow stored = archive.firstFrom(next);
      for (int from = 0, to; from < stored.pages().size(); from = to) {
        makeRoom(state);
        to = endOfRound(stored, from);
        List<PageView> round = stored.pages().subList(from, to);
        remember(state, archive, ids.add(archive, round));
        for (PageView view : round) {
          if (view.latest() >= state.finalBeforeMicros()) {
            tally(state, view, archive.load(view).events);
          }
        }
      }
      next = stored.endMicros();
    }
  }

  /** A page's events take about {@link EventPage#FULL_BYTES} at most, but usually far less. */
  private int endOfRound(StoredWindow stored, int from) {
    long mostPages =
        Math.min(MAX_PAGES_IN_ROUND, context.memory.writeSliceBytes() / EventPage.FULL_BYTES);
    return (int) Math.min(stored.pages().size(), from + Math.max(1, mostPages));
  }

  /** Adds to the totals of the unfinished windows that the stamps reach. */
  private static void tally(PartitionState state, PageView view, EventColumns events) {
    int[] keyHashes = new int[view.count()];
    int[] chosen = new int[view.count()];
    int counted = 0;
    for (int i = 0; i < view.count(); i++) {
      keyHashes[i] = (int) state.hash.of(events.keys(), i);
      chosen[counted] = i;
      counted += view.marks().weight(i);
    }
    state.windows.tally(state.finalBeforeMicros(), events, keyHashes, chosen, counted, 1);
  }

  private void remember(PartitionState state, Archive archive, List<Repeat> repeats)
      throws DamagedException {
    long loadedPage = -1;
    EventColumns events = new EventColumns();
    for (Repeat one : repeats) {
      state.ids.table().add(one.identity(), one.slot(), one.index());
      matches.clear();
      state.ids.table().find(one.identity(), matches);
      if (matches.size() > MANY_COPIES) {
        if (one.view().number() != loadedPage) {
          loadedPage = one.view().number();
          events = archive.load(one.view()).events;
        }
        CopyPlace place = CopyPlace.in(one.slot(), one.index());
        thin(state, new SavedCopy(place, events, one.index(), one.view().marks()), one.identity());
      }
    }
  }

  /** Without this, the time of a start would grow with the square of an id's copies. */
  private void thin(PartitionState state, SavedCopy copy, long identity) {
    List<SavedCopy> crowd = crowds.computeIfAbsent(identity, unused -> new ArrayList<>());
    if (crowd.isEmpty() || crowd.get(0).isSameEvent(copy)) {
      EventColumns own = new EventColumns();
      own.add(copy.events(), copy.row());
      crowd.add(new SavedCopy(copy.place(), own, 0, copy.marks()));
      crowds.put(identity, Deduplicator.forgetMiddles(state, crowd, identity));
    }
  }

  private void makeRoom(PartitionState state) throws DamagedException {
    share.set(state.heapBytes());
    state.windows.limitTotals(share.totalsLimitBytes(state.windows.totalsBytes()));
    RecentIds ids = state.ids;
    ids.table().limitLeaps(share.easyBytes());
    boolean isShort = share.excessBytes() > 0;
    if (isShort && ids.filterBytes() > Math.max(MIN_SPILL_BYTES, ids.spillableBytes())) {
      ids.shrinkFilters();
    } else if (ids.table().isFull()
        || (isShort && diskTakesIds && ids.spillableBytes() > MIN_SPILL_BYTES)) {
      RecentIds.Slice slice = ids.freeze(share.sliceBytes());
      if (slice.number() == 0) {
        // So there are never more crowds than the table on the heap allows.
        crowds.clear();
      }
      Optional<RecentIds.Filtered> written =
          scratch.tryTo(file -> RecentIds.write(slice, Micros.BEGINNING, file));
      written.ifPresent(run -> ids.thaw(slice, run));
      diskTakesIds = written.isPresent();
      if (!diskTakesIds && ids.table().isFull()) {
        throw new DiskUnavailableException(
            new IOException("The disk takes no ids, and the heap no more."));
      }
    }
  }
}
