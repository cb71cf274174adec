package io.tidemark.owner.state;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveGaps;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Seal;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a partition state from the last two horizons of an archive, in one job. Whatever is damaged
 * is cut off with all that follows it, to be fed again. An archive that ends long ago is left as it
 * is, with a gap after it.
 */
public final class ShardRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);

  private final ShardContext context;
  private final ArchiveWriter writer;
  private final long idBudgetBytes;
  private final IntArrayList matches = new IntArrayList();

  /** Outlasts a run that a disk error has ended, which may already have cut the archive. */
  private long oldestMicros = Micros.BEGINNING;

  public ShardRecovery(ShardContext context, ArchiveWriter writer, long idBudgetBytes) {
    this.context = context;
    this.writer = writer;
    this.idBudgetBytes = idBudgetBytes;
  }

  /**
   * {@code neededFromMicros} is the first window that the partition state must compute; it may
   * start earlier.
   */
  public PartitionState run(long damagedFromMicros, long neededFromMicros) throws IOException {
    oldestMicros = Math.max(oldestMicros, oldestBeforeTheCutMicros());
    for (long cut = damagedFromMicros; ; ) {
      writer.cutAt(cut);
      try (Archive archive = context.openArchive()) {
        Seal last = archive.last();
        long until = last == null ? Micros.BEGINNING : last.untilMicros();
        PartitionState state =
            new PartitionState(context.settings, context.partition, context.host.tableHash());
        long start = neededFromMicros - state.influence.warmUpMicros();
        if (start > until) {
          verifyUnsynced(archive, last);
          startAt(state, start);
          state.exactFromMicros = neededFromMicros;
          writer.skipTo(start);

        } else if (last != null) {
          read(state, archive, last);
        }
        state.removeBefore(oldestMicros);
        // The next start may know only the seals that survived the cut, so a gap stays listed until
        // one of those says that `keep` has passed it.
        long listedFrom =
            last == null ? Micros.BEGINNING : last.oldestMicros() - state.influence.marginMicros();
        state.gaps = archive.gaps().within(listedFrom, until).with(until, state.exactFromMicros);
        undoRemovalByShorterKeep(state, archive, Math.max(until, neededFromMicros));
        return state;
      } catch (DamagedException e) {
        LOG.warn("{} It will be computed again from the lanes.", e.getMessage());
        cut = e.window();
      }
    }
  }

  /**
   * Removed windows that the present {@code keep} has not passed, by the clock and in running time,
   * are served again if their files are still there, and are otherwise a gap. No clock may have
   * been checked yet, so the archive's own end stands for the present.
   */
  private void undoRemovalByShorterKeep(PartitionState state, Archive archive, long presentMicros)
      throws IOException {
    long keptFrom =
        Math.min(
            context.settings.keptFrom(presentMicros), context.mayHaveAgedBeforeMicros.getAsLong());
    long removedBefore = state.oldestMicros;
    if (keptFrom < removedBefore) {
      state.oldestMicros = Math.max(Micros.BEGINNING, context.settings.windowOf(keptFrom));
      for (ArchiveGaps.Range hole :
          archive.unsealed(state.neededFromMicros(), removedBefore).ranges()) {
        state.gaps = state.gaps.with(hole.fromMicros(), hole.untilMicros());
      }
    }
  }

  /** An earlier seal would claim windows whose files {@code keep} has deleted since. */
  private long oldestBeforeTheCutMicros() throws IOException {
    try (Archive archive = context.openArchive()) {
      Seal last = archive.last();
      return last == null ? Micros.BEGINNING : last.oldestMicros();
    }
  }

  /**
   * A power cut may have torn the end of an archive, which must be cut off before a gap hides it.
   */
  private static void verifyUnsynced(Archive archive, Seal last) throws IOException {
    if (last == null) {
      return;
    }
    for (long next = Math.max(last.syncedBeforeMicros(), last.oldestMicros());
        next < last.untilMicros(); ) {
      Seal seal = archive.coveringIds(next);
      archive.verify(seal);
      next = seal.untilMicros();
    }
  }

  private static void startAt(PartitionState state, long timeMicros) {
    state.frontier = timeMicros;
    state.finalBeforeMicros = timeMicros;
    state.storedBeforeMicros = timeMicros;
    state.releasedBeforeMicros = timeMicros;
    state.expiredBeforeMicros = timeMicros;
  }

  private void read(PartitionState state, Archive archive, Seal last) throws IOException {
    startAt(state, last.untilMicros());
    state.oldestMicros = last.oldestMicros();
    state.exactFromMicros = last.exactFromMicros();
    long fedFrom =
        Math.min(last.untilMicros(), last.exactFromMicros() - state.influence.warmUpMicros());
    state.expiredBeforeMicros =
        Math.max(fedFrom, last.untilMicros() - state.influence.rememberedMicros());
    long next =
        Math.min(
            state.expiredBeforeMicros,
            Math.max(fedFrom, Math.max(last.syncedBeforeMicros(), last.oldestMicros())));
    while (next < last.untilMicros()) {
      Seal seal = archive.coveringIds(next);
      state.exactFromMicros = Math.max(state.exactFromMicros, seal.exactFromMicros());
      if (archive.windowOf(seal) < state.expiredBeforeMicros) {
        archive.verify(seal);
      } else {
        archive.finals(seal);
        for (PageView view : archive.pages(seal)) {
          remember(state, view, archive.load(view));
        }
        spillIds(state.ids);
      }
      next = seal.untilMicros();
    }
  }

  private void remember(PartitionState state, PageView view, EventPage page) {
    PageSlot slot = state.adopt(view);
    for (int i = 0; i < view.count(); i++) {
      if (!view.marks().has(i, CopyFlags.FORGOTTEN)) {
        state.ids.add(page.tableIdentity(i), slot.locator(i), matches);
        matches.clear();
      }
      if (page.latest[i] >= state.finalBeforeMicros && view.marks().counts(i)) {
        state.recount(page.event(i), 1);
      }
    }
  }

  private void spillIds(IdTable ids) {
    while (ids.heapBytes() > idBudgetBytes) {
      int table = ids.nextToSpill();
      ByteBuffer place = table < 0 ? null : writer.scratch(ids.spillBytes(table));
      if (place == null) {
        return;
      }
      ids.spill(table, place);
    }
  }
}
