package io.tidemark.bench.record;

import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The generator's record of {@code saved} receipts. A batch's plain events share one stamp, which
 * is kept under the node and tick that the batch was made for, or {@linkplain BatchPieces a few} if
 * it was saved in pieces. The few other events are kept singly. Any thread may write. Read only
 * once the writing is over.
 */
public final class ReceiptLog {
  private static final int TICKS_PER_PAGE = 32;

  private record Single(long serial, CopyStamp copy) {}

  private final TrafficModel traffic;
  private final RunPlan plan;
  private final int nodes;

  /**
   * Three longs for each tick and node: {@code earliest} (0 if none), the width and the node, and
   * the reading.
   */
  private final long[][] pages;

  private final BatchPieces[] piecesByRegion = new BatchPieces[Workload.REGIONS];
  private final long[] pageEarliest;
  private final long[] pageLatest;

  /** A linked list never stops to grow, which would show in the times of the receipts. */
  private final Collection<Single> singles = new ConcurrentLinkedQueue<>();

  private long earliest = Micros.NEVER;
  private long latest;

  public ReceiptLog(TrafficModel traffic) {
    this.traffic = traffic;
    plan = traffic.plan();
    nodes = plan.workload().entrances();
    pages = new long[plan.ticks() / TICKS_PER_PAGE + 1][];
    pageEarliest = new long[pages.length];
    pageLatest = new long[pages.length];
    Arrays.fill(pageEarliest, Micros.NEVER);
    Arrays.setAll(piecesByRegion, region -> new BatchPieces());
  }

  /** A copy of every plain event that was scheduled for this node and tick was saved. */
  public synchronized void savedBatch(int node, int tick, CopyStamp copy) {
    int page = tick / TICKS_PER_PAGE;
    if (pages[page] == null) {
      pages[page] = new long[3 * TICKS_PER_PAGE * nodes];
    }
    CopyStamp first = CopyStamp.first(batch(node, tick), copy);
    pages[page][place(node, tick)] = first.earliest();
    pages[page][place(node, tick) + 1] =
        (first.latest() - first.earliest()) << 24 | first.node() + 1;
    pages[page][place(node, tick) + 2] = first.reading();
    reachInPage(tick, first);
    reach(copy);
  }

  /** A copy of these plain events, all scheduled for this node and tick, was saved. */
  public void savedPiece(int node, int tick, LongList serials, CopyStamp copy) {
    if (piecesFor(node).add(batchKey(node, tick), serials, copy)) {
      reachInPage(tick, copy);
    } else {
      serials.forEach((long serial) -> savedSingle(serial, copy));
    }
  }

  private synchronized void reachInPage(int tick, CopyStamp copy) {
    int page = tick / TICKS_PER_PAGE;
    pageEarliest[page] = Math.min(pageEarliest[page], copy.earliest());
    pageLatest[page] = Math.max(pageLatest[page], copy.latest());
    reach(copy);
  }

  public void writePieces(int region, WireWriter out) {
    piecesByRegion[region].write(out);
  }

  public void readPieces(int region, WireReader in) {
    for (long batch : piecesByRegion[region].read(in)) {
      piecesByRegion[region]
          .of(batch)
          .forEach(piece -> reachInPage((int) (batch / nodes), piece.copy));
    }
  }

  public synchronized void savedSingle(long serial, CopyStamp copy) {
    singles.add(new Single(serial, copy));
    reach(copy);
  }

  private void reach(CopyStamp copy) {
    earliest = Math.min(earliest, copy.earliest());
    latest = Math.max(latest, copy.latest());
  }

  /** No saved copy starts before this. */
  public synchronized long earliest() {
    return earliest;
  }

  /** No saved copy reaches beyond this. */
  public synchronized long latest() {
    return Math.max(latest, plan.endMicros());
  }

  /** The first saved copy of a batch, or null. */
  public @Nullable CopyStamp batch(int node, int tick) {
    long[] page = pages[tick / TICKS_PER_PAGE];
    int place = place(node, tick);
    if (page == null || page[place] == 0) {
      return null;
    }
    return new CopyStamp(
        page[place],
        page[place] + (page[place + 1] >>> 24),
        (int) (page[place + 1] & 0xFFFFFF) - 1,
        page[place + 2]);
  }

  /** The first copy of a plain event that was saved with its batch or a piece of it, or null. */
  public @Nullable CopyStamp sharedCopy(GeneratedEvent event) {
    int node = event.node();
    int tick = event.tick();
    CopyStamp whole = batch(node, tick);
    BatchPieces pieces = piecesFor(node);
    CopyStamp piece = pieces.isEmpty() ? null : pieces.copyOf(batchKey(node, tick), event.serial());
    return piece == null ? whole : CopyStamp.first(whole, piece);
  }

  /** The single copies that count, by serial number: those not beaten by their batch's. */
  public Long2ObjectMap<CopyStamp> countingSingles() {
    Long2ObjectMap<CopyStamp> counting = new Long2ObjectOpenHashMap<>();
    GeneratedEvent event = new GeneratedEvent(traffic);
    for (Single single : singles) {
      event.at(single.serial);
      CopyStamp ofBatch = event.role() == EventCase.PLAIN ? sharedCopy(event) : null;
      if (ofBatch == null || single.copy.precedes(ofBatch)) {
        counting.merge(single.serial, single.copy, CopyStamp::first);
      }
    }
    return counting;
  }

  /**
   * Shows every slot that may have an event of the region whose shared copy touches these times.
   */
  public void slotsTouching(int region, long fromMicros, long toMicros, IntConsumer visitor) {
    long next = 0;
    for (int tick = 0; tick < plan.ticks(); tick++) {
      int page = tick / TICKS_PER_PAGE;
      if (pageEarliest[page] <= toMicros
          && pageLatest[page] >= fromMicros
          && touches(region, tick, fromMicros, toMicros)) {
        long first = tick * plan.lingerMicros() / TrafficModel.SLOT_MICROS;
        long last = (tick + 1) * plan.lingerMicros() / TrafficModel.SLOT_MICROS;
        long end = Math.min(traffic.slots(), last + TrafficModel.COMPANION_SLOTS + 1);
        for (next = Math.max(next, first - TrafficModel.COMPANION_SLOTS); next < end; next++) {
          visitor.accept((int) next);
        }
      }
    }
  }

  private boolean touches(int region, int tick, long fromMicros, long toMicros) {
    for (int node = region; node < nodes; node += Workload.REGIONS) {
      CopyStamp whole = batch(node, tick);
      if (whole != null && whole.touches(fromMicros, toMicros)) {
        return true;
      }
      for (BatchPieces.Piece piece : piecesFor(node).of(batchKey(node, tick))) {
        if (piece.copy.touches(fromMicros, toMicros)) {
          return true;
        }
      }
    }
    return false;
  }

  /** About how many events were saved in the busiest second, which in a flood is not the rate. */
  public double mostSavedPerSecond() {
    Long2DoubleOpenHashMap bySecond = new Long2DoubleOpenHashMap();
    Workload workload = plan.workload();
    for (int tick = 0; tick < plan.ticks(); tick++) {
      double inTick =
          workload.rate().at(tick * plan.lingerMicros()) * plan.lingerMicros() / Micros.SECOND;
      for (int node = 0; node < nodes; node++) {
        CopyStamp whole = batch(node, tick);
        if (whole != null) {
          bySecond.addTo(whole.earliest() / Micros.SECOND, inTick / nodes);
        }
        for (BatchPieces.Piece piece : piecesFor(node).of(batchKey(node, tick))) {
          bySecond.addTo(piece.copy.earliest() / Micros.SECOND, piece.events);
        }
      }
    }
    singles.forEach(single -> bySecond.addTo(single.copy.earliest() / Micros.SECOND, 1));
    return bySecond.values().doubleStream().max().orElse(0);
  }

  private BatchPieces piecesFor(int node) {
    return piecesByRegion[node % Workload.REGIONS];
  }

  private long batchKey(int node, int tick) {
    return (long) tick * nodes + node;
  }

  private int place(int node, int tick) {
    return 3 * (tick % TICKS_PER_PAGE * nodes + node);
  }
}
