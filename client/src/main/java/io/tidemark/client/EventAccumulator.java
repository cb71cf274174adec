package io.tidemark.client;

import io.tidemark.event.AddedFields;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Names;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gathers single events, from any threads, into batches for one node. */
final class EventAccumulator {
  private static final int FULL_BYTES = 128 << 10;

  /** More than any event without a {@link #nameFault} can take, apart from added fields. */
  private static final int MAX_EVENT_BYTES = 640;

  private final BatchProducer producer;
  private final Destination destination;
  private final long lingerMicros;
  private final EventWriter run = new EventWriter(1024);
  private List<CompletableFuture<Receipt>> futures = new ArrayList<>();

  EventAccumulator(BatchProducer producer, Destination destination, long lingerMicros) {
    this.producer = producer;
    this.destination = destination;
    this.lingerMicros = lingerMicros;
  }

  CompletableFuture<Receipt> add(Event event) {
    String fault = nameFault(event);
    fault = fault != null || event.fields().isEmpty() ? fault : producer.schema().fault(event);
    if (fault != null) {
      return refuse(Refusal.MALFORMED, fault);
    }
    if (event.kind() == Kind.SIGNAL && event.amount() != 0) {
      return refuse(Refusal.MALFORMED, "A signal has no amount. Give 0.");
    }
    int mostBytes =
        MAX_EVENT_BYTES
            + (event.fields().isEmpty() ? 0 : AddedFields.encode(event.fields()).length);
    if (!event.fields().isEmpty() && mostBytes > producer.maxBatchBytes()) {
      return refuse(
          Refusal.MALFORMED, "The event's fields are too large for maxBytesInFlight. Raise that.");
    }
    if (!producer.loop().isCurrent()) {
      producer.busyLines().awaitRoom(event.key());
    }
    if (!producer.reserve(mostBytes)) {
      return refuse(
          Refusal.OVERLOADED,
          "Too much is in flight, and a callback can't wait for room. Send from another thread.");
    }
    // Whole milliseconds, so that neighbours in a batch share one value on the wire.
    return append(
        event.sent() != null ? event : event.withSent(System.currentTimeMillis() * Micros.MILLI),
        mostBytes);
  }

  private synchronized CompletableFuture<Receipt> append(Event event, int reservedBytes) {
    int before = run.size();
    run.add(event);
    producer.release(reservedBytes - (run.size() - before));
    CompletableFuture<Receipt> future = new CompletableFuture<>();
    futures.add(future);
    if (run.size() >= FULL_BYTES) {
      flush();
    } else if (run.count() == 1) {
      producer.loop().execute(() -> producer.loop().schedule(lingerMicros, this::flush));
    }
    return future;
  }

  synchronized void flush() {
    if (run.count() > 0) {
      producer.deliver(destination, run.toBytes(), run.count(), false, new Futures(futures));
      futures = new ArrayList<>();
      run.clear();
    }
  }

  /** An event that is saved has its receipt at once, whatever the rest of its batch waits for. */
  private record Futures(List<CompletableFuture<Receipt>> waiting) implements BatchListener {
    @Override
    public void onAttempt(int node, int @Nullable [] positions, @Nullable Receipts receipts) {
      if (receipts == null || (positions == null && receipts.exceptions().isEmpty())) {
        return;
      }
      for (int i = 0; i < (positions == null ? waiting.size() : positions.length); i++) {
        if (receipts.get(i) instanceof Receipt.Saved saved) {
          waiting.get(positions == null ? i : positions[i]).complete(saved);
        }
      }
    }

    @Override
    public void onSettled(Receipts outcome) {
      for (int position = 0; position < waiting.size(); position++) {
        waiting.get(position).complete(outcome.get(position));
      }
    }
  }

  private static @Nullable String nameFault(Event event) {
    if (event.id() == null || event.key() == null || event.kind() == null) {
      return "An event needs an id, a key and a kind.";
    }
    String fault = Names.idFault("id", event.id());
    fault = fault != null ? fault : Names.keyFault("key", event.key());
    return fault != null || event.device() == null
        ? fault
        : Names.keyFault("device", event.device());
  }

  private static CompletableFuture<Receipt> refuse(Refusal refusal, String detail) {
    return CompletableFuture.completedFuture(new Receipt.Refused(refusal, detail));
  }
}
