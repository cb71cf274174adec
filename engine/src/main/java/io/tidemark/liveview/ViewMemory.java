package io.tidemark.liveview;

import io.tidemark.host.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The views' part of the node's {@link MemoryBudget}. They take at most half of the state's, and
 * give way well before the partitions would have to spill. All that they hold is also on the disk,
 * so with less they are only slower. Any thread may use it.
 */
final class ViewMemory {
  private static final long LEAST_JOB_BYTES = 4 << 10;
  private static final long LEAST_TAIL_BYTES = 1 << 20;
  private static final long MOST_JOB_BYTES = 16 << 20;

  private final MemoryBudget budget;
  private final KeyOrder order;
  private final MemoryBudget.Account account;
  private final Deque<EntrySorter> spareSorters = new ArrayDeque<>();
  private long spareBytes;
  private int holdings;

  ViewMemory(MemoryBudget budget, KeyOrder order) {
    this.budget = budget;
    this.order = order;
    account = budget.open(MemoryBudget.Use.STATE);
  }

  /** How many bytes of entries or alerts a job sorts at a time. */
  long jobBytes() {
    long workBytes =
        Math.min(
            budget.ceilingBytes(MemoryBudget.Use.STATE),
            budget.ceilingBytes(MemoryBudget.Use.WORK));
    return Math.max(LEAST_JOB_BYTES, Math.min(MOST_JOB_BYTES, workBytes / 64));
  }

  /** What old partials may take that wait for further shares of their view. */
  long trailBytes() {
    return Math.min(16 * jobBytes(), budget.ceilingBytes(MemoryBudget.Use.STATE) / 16);
  }

  /** What the tails may take that one job finds. */
  long tailBytes() {
    return Math.max(LEAST_TAIL_BYTES, jobBytes());
  }

  /** What the lists of all runs may take. */
  long listingBytes() {
    return Math.max(MOST_JOB_BYTES, budget.ceilingBytes(MemoryBudget.Use.STATE) / 2);
  }

  /** What a job may take for one key's distinct values. */
  long keyBytes() {
    return 4 * jobBytes() - 3 * LEAST_JOB_BYTES;
  }

  synchronized EntrySorter borrowSorter() {
    if (spareSorters.isEmpty()) {
      return new EntrySorter(order);
    }
    chargeSpares(-spareSorters.element().heapBytes());
    return spareSorters.pop();
  }

  synchronized void giveBack(EntrySorter sorter) {
    if (spareBytes + sorter.heapBytes() <= 4 * jobBytes()) {
      sorter.clear();
      spareSorters.push(sorter);
      chargeSpares(sorter.heapBytes());
    }
  }

  private void chargeSpares(long bytes) {
    spareBytes += bytes;
    account.add(bytes);
  }

  /** For what has a limit of its own, and is soon given back. */
  synchronized void charge(long bytes) {
    account.add(bytes);
  }

  synchronized Holding open() {
    holdings++;
    return new Holding();
  }

  void close() {
    account.close();
  }

  /** What one job holds while it runs, within a limit of its own. */
  final class Loan implements AutoCloseable {
    private long bytes;

    void set(long newBytes) {
      charge(newBytes - bytes);
      bytes = newBytes;
    }

    @Override
    public void close() {
      set(0);
    }
  }

  /** What one part of a view holds. */
  final class Holding {
    private long bytes;
    private boolean closed;

    void set(long newBytes) {
      synchronized (ViewMemory.this) {
        if (!closed) {
          account.add(newBytes - bytes);
          bytes = newBytes;
        }
      }
    }

    /** It may always have an even share, so a costly view takes only what the others leave. */
    long limitBytes() {
      synchronized (ViewMemory.this) {
        long ceiling = budget.ceilingBytes(MemoryBudget.Use.STATE);
        long spare = account.bytes() - budget.excessBytes(MemoryBudget.Use.STATE) - ceiling / 8;
        long allowed = Math.max(ceiling / 16, Math.min(ceiling / 2, spare));
        return Math.max(allowed / Math.max(1, holdings), bytes + allowed - account.bytes());
      }
    }

    void close() {
      synchronized (ViewMemory.this) {
        set(0);
        holdings -= closed ? 0 : 1;
        closed = true;
      }
    }
  }
}
