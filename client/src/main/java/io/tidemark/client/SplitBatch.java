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
import org.jspecify.annotations.Nullable;

/**
 * A batch whose events go in parts: one for each {@linkplain BusyLines busy line}, and one for all
 * other keys. Its listener sees one batch, with the parts' tries as its attempts.
 */
final class SplitBatch {
  /** A part spells out the times that its first event had left out. */
  private static final int SPARE_BYTES = 64;

  private static final Receipts UNSETTLED =
      new Receipts(new Receipt.Unknown("It has not settled."), Map.of());

  private final BatchListener listener;
  private final List<Part> parts = new ArrayList<>();
  private int settled;
  private int done;

  private SplitBatch(BatchListener listener) {
    this.listener = listener;
  }

  /**
   * Empty if no event is busy, or if the run is broken, which is for a node to say. Any thread may
   * call it, but the parts then belong to the loop.
   */
  static List<Part> split(byte[] run, int count, BusyLines lines, BatchListener listener) {
    BusyLines.Finder finder = lines.finder();
    EventWriter[] events = new EventWriter[finder.places()];
    int[][] positions = new int[finder.places()][];
    int position = 0;
    try {
      for (EventCursor event = new EventCursor(run); event.next(); position++) {
        if (position == count) {
          return List.of();
        }
        int place =
            finder.placeOf(KeyHash.hash(event.array(), event.keyOffset(), event.keyLength()));
        if (events[place] == null) {
          events[place] = new EventWriter(run.length + SPARE_BYTES);
          positions[place] = new int[count];
        }
        positions[place][events[place].count()] = position;
        events[place].add(event);
      }
    } catch (MalformedException broken) {
      return List.of();
    }
    SplitBatch batch = new SplitBatch(listener);
    for (int place = 0; place < events.length; place++) {
      if (events[place] != null) {
        int[] its = Arrays.copyOf(positions[place], events[place].count());
        batch.parts.add(batch.new Part(finder.lineAt(place), events[place].toBytes(), its));
      }
    }
    boolean anyBusy = batch.parts.stream().anyMatch(part -> part.line != null);
    return anyBusy && position == count ? batch.parts : List.of();
  }

  /** The largest part's usual receipt is that of the whole. */
  private Receipts outcome() {
    Part largest = parts.get(0);
    for (Part part : parts) {
      largest = part.count() > largest.count() ? part : largest;
    }
    Receipt usual = largest.outcome.usual();
    int others = parts.stream().mapToInt(Part::count).sum() - largest.count();
    Map<Integer, Receipt> exceptions = new HashMap<>(2 * others);
    parts.forEach(part -> part.addUnusual(usual, exceptions));
    return new Receipts(usual, exceptions);
  }

  /** Some of the events, in their order. */
  final class Part implements BatchListener {
    final BusyLines.@Nullable Line line;
    final byte[] run;
    private final int[] positions;
    private Receipts outcome = UNSETTLED;

    private Part(BusyLines.@Nullable Line line, byte[] run, int[] positions) {
      this.line = line;
      this.run = run;
      this.positions = positions;
    }

    int count() {
      return positions.length;
    }

    private void addUnusual(Receipt usual, Map<Integer, Receipt> exceptions) {
      if (!outcome.usual().equals(usual)) {
        for (int position : positions) {
          exceptions.put(position, outcome.usual());
        }
      }
      outcome
          .exceptions()
          .forEach(
              (i, receipt) -> {
                if (i < positions.length) {
                  exceptions.compute(
                      positions[i], (at, old) -> receipt.equals(usual) ? null : receipt);
                }
              });
    }

    @Override
    public void onAttempt(int node, int @Nullable [] carried, @Nullable Receipts receipts) {
      int[] inBatch = carried == null ? positions.clone() : new int[carried.length];
      for (int i = 0; carried != null && i < carried.length; i++) {
        inBatch[i] = positions[carried[i]];
      }
      listener.onAttempt(node, inBatch, receipts);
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
