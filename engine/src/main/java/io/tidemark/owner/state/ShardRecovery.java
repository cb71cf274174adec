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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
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

  /**
   * What a shard starts from.
   *
   * @param author whose windows the state goes on from, or a new one
   * @param syncedBeforeMicros all earlier windows are durable here, or on the node that has them
   */
  public record Recovered(PartitionState state, Author author, long syncedBeforeMicros) {}

  private final ShardContext context;
  private final SpillFiles spill;
  private final Author newAuthor;
  private final long idBudgetBytes;
  private final IntArrayList matches = new IntArrayList();

  public ShardRecovery(
      ShardContext context, SpillFiles spill, Author newAuthor, long idBudgetBytes) {
    this.context = context;
    this.spill = spill;
    this.newAuthor = newAuthor;
    this.idBudgetBytes = idBudgetBytes;
  }

  /** {@code neededFromMicros} is the first window that must be computed. It may start earlier. */
  public Recovered run(long neededFromMicros) throws IOException {
    context.catalog.requireLoaded();
    context.catalog.claim();
    long end = context.catalog.coverage().end().position();
    PartitionState state = newState();
    if (neededFromMicros - state.influence.warmUpMicros() <= end) {
      try (Archive archive = context.openArchive()) {
        Author author = read(state, archive, end);
        return new Recovered(state, author, sync() ? end : Micros.BEGINNING);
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
    return new Recovered(empty, newAuthor, sync() ? empty.storedBeforeMicros : Micros.BEGINNING);
  }

  /** An earlier try may have spilled ids. */
  private PartitionState newState() throws IOException {
    spill.ids().delete();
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

  private Author read(PartitionState state, Archive archive, long endMicros)
      throws DamagedException {
    state.startAt(endMicros);
    state.expiredBeforeMicros =
        Math.max(Micros.BEGINNING, endMicros - state.influence.rememberedMicros());
    Author author = newAuthor;
    for (long next = state.expiredBeforeMicros; next < endMicros; ) {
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
    }
    return author;
  }

  private void remember(PartitionState state, PageView view, EventPage page) {
    PageSlot slot = state.adopt(view);
    for (int i = 0; i < view.count(); i++) {
      if (!view.marks().has(i, CopyFlags.FORGOTTEN)) {
        state.ids.addOnHeap(page.tableIdentity(i), slot.locator(i), matches);
        matches.clear();
      }
      if (page.latest[i] >= state.finalBeforeMicros && view.marks().counts(i)) {
        state.recount(page.event(i), 1);
      }
    }
  }

  private void spillIds(IdTable ids) throws DamagedException {
    while (ids.heapBytes() > idBudgetBytes) {
      IdSpill some = ids.beginSpill(ids.heapBytes() - idBudgetBytes, idBudgetBytes);
      if (some == null) {
        return;
      }
      boolean whole = some.write(spill.ids());
      ids.endSpill(some);
      ids.takeUnused().forEach(spill.ids()::free);
      if (!whole) {
        return;
      }
    }
  }
}
