package io.tidemark.testkit.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is yet to happen, in order of time and then of arrival. It is a wheel of wheels,
 * so a task costs the same whether ten wait or a million.
 */
final class EventQueue {
  /** Something that happens once. It is its own list node, to keep a message at one object. */
  abstract static class Task {
    private long timeMicros;
    private @Nullable Task next;

    abstract void happen();
  }

  private static final int BITS = 6;
  private static final int SLOTS = 1 << BITS;
  private static final int LEVELS = 11;

  private final Task[] heads = new Task[LEVELS * SLOTS];
  private final Task[] tails = new Task[LEVELS * SLOTS];
  private final long[] occupied = new long[LEVELS];

  /** A task lies on the level of the highest digit in which its time differs from this. */
  private long cursor;

  private long nowMicros;
  private long skippedMicros;

  EventQueue(long startMicros) {
    cursor = startMicros;
    nowMicros = startMicros;
  }

  long nowMicros() {
    return nowMicros;
  }

  void at(long timeMicros, Task task) {
    task.timeMicros = Math.max(timeMicros, nowMicros);
    place(task);
  }

  long skippedMicros() {
    return skippedMicros;
  }

  /** Moves the present on, and with it all that is yet to happen. */
  void skip(long micros) {
    List<Task> pending = new ArrayList<>();
    for (Task head : heads) {
      for (Task task = head; task != null; task = task.next) {
        pending.add(task);
      }
    }
    Arrays.fill(heads, null);
    Arrays.fill(occupied, 0);
    skippedMicros += micros;
    nowMicros += micros;
    cursor = nowMicros;
    pending.forEach(task -> at(task.timeMicros + micros, task));
  }

  /**
   * Runs the next task if it is due by {@code limitMicros}. If none is, time moves on to the limit.
   */
  boolean step(long limitMicros) {
    int level = 0;
    while (level < LEVELS) {
      if (occupied[level] == 0) {
        level++;
        continue;
      }
      int slot = Long.numberOfTrailingZeros(occupied[level]);
      long start = ((cursor >>> (level * BITS) & -SLOTS) | slot) << (level * BITS);
      if (start > limitMicros) {
        break;
      }
      cursor = start;
      if (level == 0) {
        nowMicros = start;
        takeFirst(slot).happen();
        return true;
      }
      spread(level, slot);
      level = 0;
    }
    nowMicros = Math.max(nowMicros, limitMicros);
    return false;
  }

  private void place(Task task) {
    int level = (63 - Long.numberOfLeadingZeros((task.timeMicros ^ cursor) | 1)) / BITS;
    int slot = (int) (task.timeMicros >>> (level * BITS)) & (SLOTS - 1);
    int index = level * SLOTS + slot;
    task.next = null;
    if (heads[index] == null) {
      heads[index] = task;
      occupied[level] |= 1L << slot;
    } else {
      tails[index].next = task;
    }
    tails[index] = task;
  }

  private Task takeFirst(int slot) {
    Task task = heads[slot];
    heads[slot] = task.next;
    if (task.next == null) {
      occupied[0] &= ~(1L << slot);
    }
    task.next = null;
    return task;
  }

  private void spread(int level, int slot) {
    Task task = heads[level * SLOTS + slot];
    heads[level * SLOTS + slot] = null;
    occupied[level] &= ~(1L << slot);
    while (task != null) {
      Task next = task.next;
      place(task);
      task = next;
    }
  }
}
