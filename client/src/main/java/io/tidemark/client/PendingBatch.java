package io.tidemark.client;

import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import java.util.List;
import java.util.Map;

/**
 * A batch before its first try. It is {@linkplain SplitBatch split} if it has busy keys, when it is
 * given or when its turn comes, since the refusal that names them may come while it waits.
 */
final class PendingBatch implements InFlightLimiter.Waiter {
  private final BatchProducer producer;
  private final Destination to;
  private final byte[] run;
  private final int count;
  private final boolean mayShed;
  private final BatchListener listener;
  private final long deadlineMicros;
  private int linesSeen;
  private List<SplitBatch.Part> parts = List.of();

  PendingBatch(
      BatchProducer producer,
      Destination to,
      byte[] run,
      int count,
      boolean mayShed,
      BatchListener listener) {
    this.producer = producer;
    this.to = to;
    this.run = run;
    this.count = count;
    this.mayShed = mayShed;
    this.listener = listener;
    deadlineMicros = producer.loop().nowMicros() + producer.deadlineMicros();
  }

  @Override
  public long deadlineMicros() {
    return deadlineMicros;
  }

  @Override
  public long lastCallMicros() {
    return producer.lastFirstTryMicros(deadlineMicros);
  }

  @Override
  public void onTurn() {
    if (!startsInParts()) {
      whole().onTurn();
    }
  }

  @Override
  public void onTooLate(Receipt.Refused why) {
    whole().onTooLate(why);
  }

  private BatchDelivery whole() {
    return new BatchDelivery(producer, to, run, count, run.length, deadlineMicros, listener);
  }

  /** On the caller's thread, since splitting costs more than all else that the loop does. */
  void prepare() {
    if (!producer.busyLines().isEmpty()) {
      split();
    }
  }

  private void split() {
    linesSeen = producer.busyLines().opened();
    parts = SplitBatch.split(run, count, producer.busyLines(), listener);
  }

  /** Does so if it has busy keys. */
  boolean startsInParts() {
    if (producer.busyLines().any() && producer.busyLines().opened() != linesSeen) {
      split();
    }
    int bytesLeft = run.length;
    int eventsLeft = count;
    for (SplitBatch.Part part : parts) {
      int bytes = (int) ((long) bytesLeft * part.count() / eventsLeft);
      bytesLeft -= bytes;
      eventsLeft -= part.count();
      start(part, bytes);
    }
    return !parts.isEmpty();
  }

  private void start(SplitBatch.Part part, int reservedBytes) {
    if (part.line != null && mayShed && producer.busyLines().isFull()) {
      producer.release(reservedBytes);
      part.onSettled(new Receipts(part.line.refusal(), Map.of()));
      part.onDone();
    } else {
      new BatchDelivery(producer, to, part.run, part.count(), reservedBytes, deadlineMicros, part)
          .start(part.line);
    }
  }
}
