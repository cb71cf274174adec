package io.tidemark.recovery.loss;

import io.tidemark.batch.EventColumns;
import io.tidemark.owner.state.SnapshotChunk;
import io.tidemark.owner.state.SnapshotCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads one partition from several owners, and gives a copy that they share once. In a stall each
 * owner may have events that the others lack, so all are read, but nearly all events are the same.
 *
 * <p>An owner gives its oldest window first. None is let get more than two chunks ahead of the
 * slowest, so only the last few chunks and a window need be remembered, however long the stall was.
 */
final class OwnersInStep {
  /** Gets the chunk of a read that follows the cursor. */
  interface Fetcher {
    void fetch(SalvagePlan.OwnerRead read, SnapshotCursor cursor, Consumer<SnapshotChunk> done);
  }

  /** How many copies of its newest window an owner has given. */
  private record Place(long windowMicros, long copies) {
    static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::windowMicros).thenComparingLong(Place::copies);

    static Place of(SnapshotCursor cursor) {
      return cursor.windows().entrySet().stream()
          .map(window -> new Place(window.getKey(), window.getValue().copies()))
          .max(ORDER)
          .orElse(new Place(cursor.completeBeforeMicros(), 0));
    }
  }

  private final Fetcher fetcher;
  private final BiConsumer<EventColumns, Runnable> stage;
  private final SeenCopies seen;
  private final Runnable done;
  private final List<Source> unfinished = new ArrayList<>();

  /** {@code stage} takes new copies, and runs its second argument once it can take more. */
  OwnersInStep(
      List<SalvagePlan.OwnerRead> reads,
      Fetcher fetcher,
      SeenCopies seen,
      BiConsumer<EventColumns, Runnable> stage,
      Runnable done) {
    this.fetcher = fetcher;
    this.seen = seen;
    this.stage = stage;
    this.done = done;
    reads.forEach(read -> unfinished.add(new Source(read)));
  }

  /** Asks each owner that is neither busy nor ahead. The slowest is never ahead. */
  void readMore() {
    if (unfinished.isEmpty()) {
      done.run();
      return;
    }
    Place slowest = unfinished.stream().map(one -> one.reached).min(Place.ORDER).orElseThrow();
    for (Source source : List.copyOf(unfinished)) {
      if (!source.isBusy
          && (source.reached.equals(slowest)
              || Place.ORDER.compare(source.beforeLastChunk, slowest) <= 0)) {
        source.isBusy = true;
        fetcher.fetch(source.read, source.cursor, source::take);
      }
    }
  }

  private final class Source {
    private final SalvagePlan.OwnerRead read;
    private SnapshotCursor cursor;
    private Place reached;
    private Place beforeLastChunk;
    private boolean isBusy;

    Source(SalvagePlan.OwnerRead read) {
      this.read = read;
      cursor = SnapshotCursor.at(read.times().from());
      reached = Place.of(cursor);
      beforeLastChunk = reached;
    }

    void take(SnapshotChunk chunk) {
      EventColumns all = chunk.events().toColumns();
      EventColumns unseen = new EventColumns();
      for (int row = 0; row < all.count(); row++) {
        if (read.times().contains(all.earliest()[row]) && seen.add(all, row)) {
          unseen.add(all, row);
        }
      }
      stage.accept(unseen, () -> pass(chunk));
    }

    private void pass(SnapshotChunk chunk) {
      cursor = chunk.next();
      beforeLastChunk = reached;
      reached = Place.of(cursor);
      if (chunk.isLast()) {
        unfinished.remove(this);
      } else {
        isBusy = false;
      }
      readMore();
    }
  }
}
