package io.tidemark.bench.record;

import io.tidemark.bench.traffic.EventCase;
import io.tidemark.bench.traffic.GeneratedEvent;
import io.tidemark.bench.traffic.TrafficModel;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.time.Micros;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The generator's record of {@code saved} receipts. A batch's plain events share one stamp, which
 * is kept under the node and tick that the batch was made for; the few others are kept singly. Any
 * thread may write. Read only once the writing is over.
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
    pageEarliest[page] = Math.min(pageEarliest[page], first.earliest());
    pageLatest[page] = Math.max(pageLatest[page], first.latest());
    reach(copy);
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

  /** The single copies that count, by serial number: those not beaten by their batch's. */
  public Long2ObjectMap<CopyStamp> countingSingles() {
    Long2ObjectMap<CopyStamp> counting = new Long2ObjectOpenHashMap<>();
    GeneratedEvent event = new GeneratedEvent(traffic);
    for (Single single : singles) {
      event.at(single.serial);
      CopyStamp ofBatch =
          event.role() == EventCase.PLAIN ? batch(event.node(), event.tick()) : null;
      if (ofBatch == null || single.copy.precedes(ofBatch)) {
        counting.merge(single.serial, single.copy, CopyStamp::first);
      }
    }
    return counting;
  }

  /** Shows every slot that may have an event whose batch's stamp touches these times. */
  public void slotsTouching(long fromMicros, long toMicros, IntConsumer visitor) {
    long slotsPerPage = TICKS_PER_PAGE * plan.lingerMicros() / TrafficModel.SLOT_MICROS;
    long next = 0;
    for (int page = 0; page < pages.length; page++) {
      if (pageEarliest[page] <= toMicros && pageLatest[page] >= fromMicros) {
        long end =
            Math.min(traffic.slots(), (page + 1) * slotsPerPage + TrafficModel.COMPANION_SLOTS);
        for (next = Math.max(next, page * slotsPerPage - TrafficModel.COMPANION_SLOTS);
            next < end;
            next++) {
          visitor.accept((int) next);
        }
      }
    }
  }

  private int place(int node, int tick) {
    return 3 * (tick % TICKS_PER_PAGE * nodes + node);
  }
}
