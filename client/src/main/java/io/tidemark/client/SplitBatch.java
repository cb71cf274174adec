package io.tidemark.client;

import io.tidemark.cluster.KeyHash;
import io.tidemark.event.EventCursor;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose events go in parts: one for each {@linkplain BusyLines busy line}, and one for all
 * other keys. Its listener sees one batch, with the parts' tries as its attempts.
 */
final class SplitBatch {
  private final BatchListener listener;
  private final List<Part> parts = new ArrayList<>();
  private int settled;
  private int done;

  private SplitBatch(BatchListener listener) {
    this.listener = listener;
  }

  /** Empty if no event is busy, or if the run is broken, which is for a node to say. */
  static List<Part> split(byte[] run, int count, BusyLines lines, BatchListener listener) {
    SplitBatch batch = new SplitBatch(listener);
    int position = 0;
    try {
      for (EventCursor event = new EventCursor(run); event.next(); position++) {
        long hash = KeyHash.hash(event.array(), event.keyOffset(), event.keyLength());
        batch.partFor(lines.lineOf(hash)).add(position, event);
      }
    } catch (MalformedException broken) {
      return List.of();
    }
    boolean anyBusy = batch.parts.stream().anyMatch(part -> part.line != null);
    return anyBusy && position == count ? batch.parts : List.of();
  }

  private Part partFor(BusyLines.@Nullable Line line) {
    for (Part part : parts) {
      if (part.line == line) {
        return part;
      }
    }
    Part part = new Part(line);
    parts.add(part);
    return part;
  }

  /** The largest part's usual receipt is that of the whole. */
  private Receipts outcome() {
    Part largest = parts.get(0);
    for (Part part : parts) {
      largest = part.count() > largest.count() ? part : largest;
    }
    Receipt usual = largest.outcome.usual();
    Map<Integer, Receipt> exceptions = new HashMap<>();
    for (Part part : parts) {
      for (int i = 0; i < part.count(); i++) {
        if (!part.outcome.get(i).equals(usual)) {
          exceptions.put(part.positions[i], part.outcome.get(i));
        }
      }
    }
    return new Receipts(usual, exceptions);
  }

  /** Some of the events, in their order. */
  final class Part implements BatchListener {
    final BusyLines.@Nullable Line line;
    private final EventWriter events = new EventWriter(1024);
    private int[] positions = new int[16];
    private Receipts outcome = new Receipts(new Receipt.Unknown("It has not settled."), Map.of());

    private Part(BusyLines.@Nullable Line line) {
      this.line = line;
    }

    private void add(int position, EventCursor event) {
      if (count() == positions.length) {
        positions = Arrays.copyOf(positions, 2 * positions.length);
      }
      positions[count()] = position;
      events.add(event);
    }

    int count() {
      return events.count();
    }

    byte[] run() {
      return events.toBytes();
    }

    @Override
    public void onAttempt(int node, int @Nullable [] carried, @Nullable Receipts receipts) {
      IntStream inPart = carried == null ? IntStream.range(0, count()) : IntStream.of(carried);
      listener.onAttempt(node, inPart.map(i -> positions[i]).toArray(), receipts);
    }

    @Override
    public void onSettled(Receipts ofPart) {
      outcome = ofPart;
      if (++settled == parts.size()) {
        listener.onSettled(outcome());
      }
    }

    @Override
    public void onDone() {
      if (++done == parts.size()) {
        listener.onDone();
      }
    }
  }
}
