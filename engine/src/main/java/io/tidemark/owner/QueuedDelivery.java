package io.tidemark.owner;

import static java.util.Objects.requireNonNull;

import io.tidemark.batch.BlockReader;
import io.tidemark.batch.SavedBatch;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches on their way to a shard. Those that a final waits for may be taken out ahead of their
 * turn, since no result depends on the order of events. Only {@link #amend} is for the node's loop.
 */
final class QueuedDelivery implements Runnable {
  /** What comes with a delivery, besides events. */
  record Progress(long frontier, boolean current) {}

  private final BiConsumer<List<SavedBatch>, Progress> hand;

  /** Emptied when its turn has come. */
  private final AtomicReference<@Nullable Progress> progress;

  private List<SavedBatch> batches;

  /** No event that is left starts before this. */
  private long leftFromMicros = Micros.BEGINNING;

  QueuedDelivery(
      List<SavedBatch> batches, Progress progress, BiConsumer<List<SavedBatch>, Progress> hand) {
    this.batches = batches;
    this.progress = new AtomicReference<>(progress);
    this.hand = hand;
  }

  @Override
  public void run() {
    hand.accept(batches, requireNonNull(progress.getAndSet(null)));
  }

  /** Its turn must not have come. */
  Progress progress() {
    return requireNonNull(progress.get());
  }

  /** Returns false if it is too late for that, or the frontier would fall. */
  boolean amend(Progress newer) {
    Progress older = progress.get();
    return older != null
        && older.frontier() <= newer.frontier()
        && progress.compareAndSet(older, newer);
  }

  /** Moves each batch that has an event starting before that time, and returns their size. */
  long moveBefore(long timeMicros, List<SavedBatch> into) {
    if (leftFromMicros >= timeMicros) {
      return 0;
    }
    BlockReader reader = new BlockReader();
    List<SavedBatch> left = new ArrayList<>();
    leftFromMicros = Micros.NEVER;
    long bytes = 0;
    for (SavedBatch batch : batches) {
      long firstMicros = reader.firstStart(batch, timeMicros);
      if (firstMicros < timeMicros) {
        into.add(batch);
        bytes += batch.sizeBytes();
      } else {
        left.add(batch);
        leftFromMicros = Math.min(leftFromMicros, firstMicros);
      }
    }
    batches = left;
    return bytes;
  }
}
