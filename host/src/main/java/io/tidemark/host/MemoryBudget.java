package io.tidemark.host;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * All the memory that a node may fill, and what holds it now. Any thread may use it.
 *
 * <p>Whatever grows with the load is charged to an {@link Account} of one {@link Use}. Its holder
 * asks for {@link #roomBytes room} before it takes on more, and waits, refuses or evicts if there
 * is none. Charging never fails, since the bytes exist by then. So the budget may be passed, by one
 * step of each holder.
 *
 * <ol>
 *   <li>Each use has a <em>reserve</em> that no other can take. So none waits for another to free
 *       memory, and there is no deadlock: a use that holds nothing always has room.
 *   <li>Beyond that it borrows what is free, up to its <em>ceiling</em>.
 *   <li>What can be spilled or dropped gives way before all is taken: see {@link #excessBytes}.
 * </ol>
 */
public final class MemoryBudget {
  private static final Use[] USES = Use.values();
  private static final int CEILING_PER_RESERVE = 4;
  private static final int TOTAL_PER_HEADROOM = 16;

  /** What memory is held for. */
  public enum Use {
    /** Clients' requests, and the answers that they have not read. */
    CLIENTS(30),
    /** Lane entries that exist only in memory and in the journal. */
    LANES(30),
    /** Messages that have not left for a peer. */
    LINKS(12),
    /** Events between a lane and a partition's state: credit, merges and the queues to shards. */
    FEEDS(20),
    /** What can be read from the disks again: relays' backlogs, and recent lane entries. */
    CACHES(12),
    /** Jobs that end by themselves, such as counting pairs or answering a read. */
    WORK(25),
    /** The partitions' events, ids and totals. */
    STATE(100);

    private final int ceilingPercent;

    Use(int ceilingPercent) {
      this.ceilingPercent = ceilingPercent;
    }
  }

  /** By the ordinal of each use. */
  private record Sizes(long totalBytes, long[] ceilings, long[] reserves) {}

  private final AtomicLongArray held = new AtomicLongArray(USES.length);
  private volatile Sizes sizes;

  /** {@code mostStateBytes} is the setting {@code memory_mb}, or {@code Long.MAX_VALUE}. */
  public MemoryBudget(long totalBytes, long mostStateBytes, Tuning tuning) {
    sizes = divide(totalBytes, mostStateBytes, tuning);
  }

  /** Takes memory from a node that runs, or gives it some. */
  public void resize(long totalBytes, long mostStateBytes, Tuning tuning) {
    sizes = divide(totalBytes, mostStateBytes, tuning);
  }

  private static Sizes divide(long totalBytes, long mostStateBytes, Tuning tuning) {
    if (totalBytes <= 0 || mostStateBytes <= 0) {
      throw new IllegalArgumentException(
          "totalBytes=%d, mostStateBytes=%d".formatted(totalBytes, mostStateBytes));
    }
    long[] ceilings = new long[USES.length];
    long[] reserves = new long[USES.length];
    long unreservedBytes = totalBytes;
    for (Use use : USES) {
      // However large the heap, a long queue is only slow.
      long most =
          switch (use) {
            case CLIENTS, WORK -> Long.MAX_VALUE;
            case LANES -> tuning.get(SizeLimit.LANE_MEMORY_BYTES);
            case LINKS -> tuning.get(SizeLimit.LINK_MEMORY_BYTES);
            case FEEDS -> tuning.get(SizeLimit.FEED_MEMORY_BYTES);
            case CACHES -> tuning.get(SizeLimit.CACHE_MEMORY_BYTES);
            // It comes last, and may have all that the others do not reserve.
            case STATE -> Math.min(mostStateBytes, unreservedBytes);
          };
      ceilings[use.ordinal()] = Math.max(1, Math.min(most, totalBytes / 100 * use.ceilingPercent));
      reserves[use.ordinal()] = Math.max(1, ceilings[use.ordinal()] / CEILING_PER_RESERVE);
      unreservedBytes -= reserves[use.ordinal()];
    }
    return new Sizes(totalBytes, ceilings, reserves);
  }

  public Account open(Use use) {
    return new Account(use);
  }

  public long totalBytes() {
    return sizes.totalBytes;
  }

  /** The most that a use can ever have room for. Sizes of batches may follow from it. */
  public long ceilingBytes(Use use) {
    return sizes.ceilings[use.ordinal()];
  }

  /** What a use has room for whatever the others hold. */
  public long reserveBytes(Use use) {
    return sizes.reserves[use.ordinal()];
  }

  public long heldBytes(Use use) {
    return held.get(use.ordinal());
  }

  public long heldBytes() {
    long bytes = 0;
    for (Use use : USES) {
      bytes += heldBytes(use);
    }
    return bytes;
  }

  /** How much a use may hold now: between its reserve and its ceiling. */
  public long limitBytes(Use use) {
    return limitBytes(use, 0);
  }

  /** How much more a use may take now. Negative if it holds too much. */
  public long roomBytes(Use use) {
    return limitBytes(use) - heldBytes(use);
  }

  /**
   * How much a use that can spill or drop what it holds should give up now; nothing unless this is
   * positive. It asks well before {@link #roomBytes} ends, so that a disk has time to take it.
   */
  public long excessBytes(Use use) {
    long limit = limitBytes(use, totalBytes() / TOTAL_PER_HEADROOM);
    return heldBytes(use) - (limit - limit / TOTAL_PER_HEADROOM);
  }

  private long limitBytes(Use use, long headroomBytes) {
    long left = totalBytes() - headroomBytes;
    for (Use other : USES) {
      left -= other == use ? 0 : Math.max(heldBytes(other), reserveBytes(other));
    }
    return Math.max(reserveBytes(use), Math.min(ceilingBytes(use), left));
  }

  /** What one holder has. Charge it by the page or the batch, and not by the event. */
  public final class Account {
    private final Use use;
    private long bytes;
    private boolean closed;

    private Account(Use use) {
      this.use = use;
    }

    /** Charges so much more, or less if it is negative. */
    public synchronized void add(long moreBytes) {
      set(bytes + moreBytes);
    }

    public synchronized void set(long newBytes) {
      if (closed) {
        return;
      }
      if (newBytes < 0) {
        throw new IllegalStateException("An account of %s fell to %d".formatted(use, newBytes));
      }
      held.addAndGet(use.ordinal(), newBytes - bytes);
      bytes = newBytes;
    }

    public synchronized long bytes() {
      return bytes;
    }

    /** Frees all that it holds. Later charges, as from a job that was under way, are ignored. */
    public synchronized void close() {
      set(0);
      closed = true;
    }
  }
}
