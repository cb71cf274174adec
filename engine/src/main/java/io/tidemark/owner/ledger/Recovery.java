package io.tidemark.owner.ledger;

import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.archive.Gaps;
import io.tidemark.owner.archive.Marks;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.Seal;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a ledger from the last two horizons of an archive, in one job. Whatever is damaged is cut
 * off with all that follows it, to be fed again. An archive that ends long ago is left as it is,
 * with a gap after it.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final Station station;
  private final ArchiveWriter writer;
  private final long idBudget;
  private final IntArrayList matches = new IntArrayList();

  /** Outlasts a run that a disk error has ended, which may already have cut the archive. */
  private long oldest = Micros.BEGINNING;

  public Recovery(Station station, ArchiveWriter writer, long idBudget) {
    this.station = station;
    this.writer = writer;
    this.idBudget = idBudget;
  }

  /** {@code neededFrom} is the first window that the ledger must compute; it may start earlier. */
  public Ledger run(long damagedFrom, long neededFrom) throws IOException {
    oldest = Math.max(oldest, oldestBeforeTheCut());
    for (long cut = damagedFrom; ; ) {
      writer.cutAt(cut);
      try (Archive archive = station.openArchive()) {
        Seal last = archive.last();
        long until = last == null ? Micros.BEGINNING : last.until();
        Ledger ledger = new Ledger(station.settings, station.partition, station.host.tableHash());
        long start = neededFrom - ledger.reach.warmUp();
        if (start > until) {
          verifyUnsynced(archive, last);
          startAt(ledger, start);
          ledger.exactFrom = neededFrom;
          writer.skipTo(start);

        } else if (last != null) {
          read(ledger, archive, last);
        }
        ledger.removeBefore(oldest);
        // The next start may know only the seals that survived the cut, so a gap stays listed until
        // one of those says that `keep` has passed it.
        long listedFrom = last == null ? Micros.BEGINNING : last.oldest() - ledger.reach.margin();
        ledger.gaps = archive.gaps().within(listedFrom, until).with(until, ledger.exactFrom);
        undoRemovalByShorterKeep(ledger, archive, Math.max(until, neededFrom));
        return ledger;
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
  private void undoRemovalByShorterKeep(Ledger ledger, Archive archive, long presentMicros)
      throws IOException {
    long keptFrom =
        Math.min(
            station.settings.keptFrom(presentMicros), station.mayHaveAgedBeforeMicros.getAsLong());
    long removedBefore = ledger.oldest;
    if (keptFrom < removedBefore) {
      ledger.oldest = Math.max(Micros.BEGINNING, station.settings.windowOf(keptFrom));
      for (Gaps.Range hole : archive.unsealed(ledger.neededFrom(), removedBefore).ranges()) {
        ledger.gaps = ledger.gaps.with(hole.from(), hole.until());
      }
    }
  }

  /** An earlier seal would claim windows whose files {@code keep} has deleted since. */
  private long oldestBeforeTheCut() throws IOException {
    try (Archive archive = station.openArchive()) {
      Seal last = archive.last();
      return last == null ? Micros.BEGINNING : last.oldest();
    }
  }

  /**
   * A power cut may have torn the end of an archive, which must be cut off before a gap hides it.
   */
  private static void verifyUnsynced(Archive archive, Seal last) throws IOException {
    if (last == null) {
      return;
    }
    for (long next = Math.max(last.syncedBefore(), last.oldest()); next < last.until(); ) {
      Seal seal = archive.coveringIds(next);
      archive.verify(seal);
      next = seal.until();
    }
  }

  private static void startAt(Ledger ledger, long time) {
    ledger.frontier = time;
    ledger.finalBefore = time;
    ledger.storedBefore = time;
    ledger.releasedBefore = time;
    ledger.expiredBefore = time;
  }

  private void read(Ledger ledger, Archive archive, Seal last) throws IOException {
    startAt(ledger, last.until());
    ledger.oldest = last.oldest();
    ledger.exactFrom = last.exactFrom();
    long fedFrom = Math.min(last.until(), last.exactFrom() - ledger.reach.warmUp());
    ledger.expiredBefore = Math.max(fedFrom, last.until() - ledger.reach.remembered());
    long next =
        Math.min(
            ledger.expiredBefore, Math.max(fedFrom, Math.max(last.syncedBefore(), last.oldest())));
    while (next < last.until()) {
      Seal seal = archive.coveringIds(next);
      ledger.exactFrom = Math.max(ledger.exactFrom, seal.exactFrom());
      if (archive.windowOf(seal) < ledger.expiredBefore) {
        archive.verify(seal);
      } else {
        archive.finals(seal);
        for (PageView view : archive.pages(seal)) {
          remember(ledger, view, archive.load(view));
        }
        spillIds(ledger.ids);
      }
      next = seal.until();
    }
  }

  private void remember(Ledger ledger, PageView view, Page page) {
    PageSlot slot = ledger.adopt(view);
    for (int i = 0; i < view.count(); i++) {
      if (!view.marks().has(i, Marks.FORGOTTEN)) {
        ledger.ids.add(page.tableIdentity(i), slot.locator(i), matches);
        matches.clear();
      }
      if (page.latest[i] >= ledger.finalBefore && view.marks().counts(i)) {
        ledger.recount(page.event(i), 1);
      }
    }
  }

  private void spillIds(IdTable ids) {
    while (ids.heapBytes() > idBudget) {
      int table = ids.nextToSpill();
      ByteBuffer place = table < 0 ? null : writer.scratch(ids.spillBytes(table));
      if (place == null) {
        return;
      }
      ids.spill(table, place);
    }
  }
}
