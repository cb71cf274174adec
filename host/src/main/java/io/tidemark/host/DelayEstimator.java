package io.tidemark.host;

import io.tidemark.time.Micros;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Splits the time that one path's messages take into distance, which no load changes, and a wait.
 * All that a node infers about queues on a path comes from here. See
 * journal/one-estimator-of-delay.md.
 *
 * <p>The distance falls at once to any quicker message. It rises only to a <i>floor</i>: a time
 * that the quickest messages of most of the last seconds agree on. A longer route has one, and so
 * has a clock that stood still. A queue has none, since each percent by which its load and its
 * service differ moves it by 10 ms in a second.
 *
 * <p>The times may be differences between two machines' monotonic clocks.
 */
public final class DelayEstimator {
  private static final long SLOT_MICROS = Timing.REFRESH_MICROS;

  /** A rise is forgotten a slot or two after this, which is within {@code GIVE_UP}. */
  private static final long MEMORY_MICROS = 8 * SLOT_MICROS;

  /**
   * Times are sent in whole milliseconds, and clocks drift. A queue that is steered well stays
   * within 15 ms, so a floor must be much narrower than that.
   */
  private static final long FLOOR_WIDTH_MICROS = 4 * Micros.MILLI;

  private static final int LEAST_SLOTS = 3;

  private record Slot(long endedAtMicros, long leastMicros) {}

  private final Deque<Slot> slots = new ArrayDeque<>();
  private long distanceMicros;
  private long slotBeganAtMicros = Micros.NEVER;
  private long slotLeastMicros = Micros.NEVER;

  /** For a path of which nothing is known. */
  public DelayEstimator() {
    this(Micros.NEVER);
  }

  public DelayEstimator(long expectedMicros) {
    distanceMicros = expectedMicros;
  }

  /** Takes the time that a message took, and returns how much of it was a wait. */
  public long waitOf(long tookMicros, long nowMicros) {
    slotBeganAtMicros = Math.min(slotBeganAtMicros, nowMicros);
    slotLeastMicros = Math.min(slotLeastMicros, tookMicros);
    if (nowMicros - slotBeganAtMicros >= SLOT_MICROS) {
      endSlot(nowMicros);
    }
    distanceMicros = Math.min(distanceMicros, tookMicros);
    return tookMicros - distanceMicros;
  }

  /** What a message takes without a wait. */
  public long distanceMicros() {
    return distanceMicros;
  }

  private void endSlot(long nowMicros) {
    slots.add(new Slot(nowMicros, slotLeastMicros));
    slotBeganAtMicros = nowMicros;
    slotLeastMicros = Micros.NEVER;
    boolean isFull = false;
    while (slots.size() > LEAST_SLOTS
        && nowMicros - slots.getFirst().endedAtMicros() >= MEMORY_MICROS) {
      slots.removeFirst();
      isFull = true;
    }
    if (isFull) {
      long[] least = slots.stream().mapToLong(Slot::leastMicros).sorted().toArray();
      long floorMicros = least[least.length * 2 / 3];
      if (floorMicros - least[0] <= FLOOR_WIDTH_MICROS) {
        distanceMicros = floorMicros;
      }
    }
  }
}
