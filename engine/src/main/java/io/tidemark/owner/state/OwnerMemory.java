package io.tidemark.owner.state;

import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.UnpackedCache;
import io.tidemark.time.Cancellable;
import io.tidemark.window.WindowTotals;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How a node's shards share the state's part of its {@link MemoryBudget}, and the part for work. No
 * shard has a fixed share, since any may be hot: the large ones give way when the sum is too much.
 * Any thread may use it.
 */
public final class OwnerMemory {
  /** However small the budget, the shards together go on with so much while the disk is behind. */
  private static final long MIN_UNHINDERED_BYTES = 4 << 20;

  private static final long MIN_SLICE_BYTES = 16 << 10;

  final UnpackedCache unpacked;

  private final MemoryBudget budget;
  private final ReadMemory longReads;
  private final ReadMemory coldReads;
  private final ReadMemory liveReads;
  private final ReadMemory snapshots;
  private final ReadMemory storedFinals;
  private final ReadMemory coldFinals;
  private final AtomicInteger shards = new AtomicInteger();
  private final AtomicInteger spillingShards = new AtomicInteger();

  /** What the spills that are under way will free. */
  private final AtomicLong leavingBytes = new AtomicLong();

  public OwnerMemory(MemoryBudget budget) {
    this.budget = budget;
    unpacked = new UnpackedCache(budget);
    longReads = new ReadMemory(budget);
    coldReads = new ReadMemory(budget);
    liveReads = new ReadMemory(budget);
    snapshots = new ReadMemory(budget);
    storedFinals = new ReadMemory(budget);
    coldFinals = new ReadMemory(budget);
  }

  /**
   * Claims memory for a long read, as {@link ReadMemory#claim} does. Reads of the cold store keep
   * theirs for as long as it hangs, so they have a pool of their own.
   */
  public Cancellable claimForRead(String token, boolean isCold, long bytes, Runnable granted) {
    return isCold
        ? coldReads.claim(token, bytes, longReadBytes() / 2, granted)
        : longReads.claim(token, bytes, longReadBytes(), granted);
  }

  /** For a short job that reads large finals from the disk. It must not wait for long reads. */
  public Cancellable claimForFinals(String token, long bytes, Runnable granted) {
    return storedFinals.claim(token, bytes, workBytes() / 8, granted);
  }

  /**
   * The same from the cold store. Such a job mostly waits, and a list needs one for each partition
   * within seconds, so many must fit at once.
   */
  public Cancellable claimForColdFinals(String token, long bytes, Runnable granted) {
    return coldFinals.claim(token, bytes, workBytes(), granted);
  }

  /** For any job of a live stream, which must wait for no other kind of read. */
  public Cancellable claimForLiveRead(String token, long bytes, Runnable granted) {
    return liveReads.claim(token, bytes, workBytes() / 8, granted);
  }

  /** For all of the node's long reads of its own disk. */
  public long longReadBytes() {
    return workBytes() / 4;
  }

  /**
   * As {@link #claimForRead}, for a job that reads a snapshot. Beside {@code bytes} it has one page
   * at a time, as it was stored and as it is decoded.
   */
  public Cancellable claimForSnapshot(boolean isCold, long bytes, Runnable granted) {
    long poolBytes = budget.reserveBytes(Use.WORK);
    long pageBytes = Math.min(2L * EventPage.FULL_BYTES, poolBytes / 8);
    return (isCold ? coldReads : snapshots).claim("", bytes + pageBytes, poolBytes, granted);
  }

  /** What the set of one digest may take. With less it takes more rounds. */
  public long digestBytes() {
    return Math.min(
        Snapshot.MAX_SET_BYTES, Math.max(MIN_SLICE_BYTES, budget.reserveBytes(Use.WORK) / 8));
  }

  /** What a shard may read of a window to store it. When a stall ends, all do so at once. */
  public long writeSliceBytes() {
    return evenShareOf(budget.ceilingBytes(Use.WORK) / 2);
  }

  /** What a shard may keep of the buffers that its last events have grown. */
  public long keptBuffersBytes() {
    return evenShareOf(budget.reserveBytes(Use.WORK) / 2);
  }

  /**
   * The sizes of jobs and answers are parts of this. A small {@code memory_mb} keeps them small
   * too. No job gives its totals more than an eighth.
   */
  public long workBytes() {
    return Math.min(
        8 * WindowTotals.MOST_BYTES,
        Math.min(budget.ceilingBytes(Use.STATE), budget.ceilingBytes(Use.WORK) * 3 / 2));
  }

  /**
   * What a job that counts a window may take. With little it is slower, and comes to the same
   * result.
   */
  long countingBytes() {
    long poolBytes = workBytes() / 4;
    return Math.max(
        evenShareOf(Math.min(poolBytes, budget.reserveBytes(Use.WORK))),
        Math.min(poolBytes, budget.roomBytes(Use.WORK) / 2));
  }

  MemoryBudget.Account openWork() {
    return budget.open(Use.WORK);
  }

  /** Of an amount for all the shards that are open. */
  public long evenShareOf(long bytes) {
    return bytes / Math.max(1, shards.get());
  }

  /** What a shard may hold of anything that waits for the disk, whatever the others hold. */
  public long unhinderedBytes() {
    return evenShareOf(Math.max(MIN_UNHINDERED_BYTES, budget.reserveBytes(Use.STATE)));
  }

  /**
   * What further shards could take without making any spill. Nothing while one has spilled, since
   * what the budget then shows as free is only what the disk holds instead.
   */
  public long freeBytes() {
    return spillingShards.get() > 0 ? 0 : plentyBytes();
  }

  private long plentyBytes() {
    return -budget.excessBytes(Use.STATE) - budget.ceilingBytes(Use.STATE) / 8;
  }

  public Share open() {
    shards.incrementAndGet();
    return new Share();
  }

  /** What one shard's state holds. */
  public final class Share {
    private final MemoryBudget.Account account = budget.open(Use.STATE);
    private long ownLeavingBytes;
    private boolean hasSpilled;
    private boolean closed;

    void set(long bytes) {
      account.set(bytes);
    }

    /** A spill has begun that will free so much, or with a negative number, has ended. */
    synchronized void addLeaving(long bytes) {
      if (!closed) {
        ownLeavingBytes += bytes;
        leavingBytes.addAndGet(bytes);
      }
    }

    /** Whether the disk has some of what this shard would rather have in memory. */
    synchronized void setSpilled(boolean spilled) {
      if (!closed && spilled != hasSpilled) {
        hasSpilled = spilled;
        spillingShards.addAndGet(spilled ? 1 : -1);
      }
    }

    /** Whether all shards should give up what costs them nothing. */
    boolean isShort() {
      return budget.excessBytes(Use.STATE) > 0;
    }

    /** Whether shards may keep what only spares them reads. An eighth of the room stays free. */
    boolean hasPlenty() {
      return plentyBytes() > 0;
    }

    /** How much more the shards may hold before they are short. */
    long spareBytes() {
      return -budget.excessBytes(Use.STATE);
    }

    /** That of the whole node. */
    UnpackedCache unpacked() {
      return unpacked;
    }

    /** How much this shard should spill or drop now. The largest shard is always asked. */
    long excessBytes() {
      boolean isLarge = account.bytes() >= evenShareOf(budget.heldBytes(Use.STATE) / 2);
      return isLarge || isFull() ? budget.excessBytes(Use.STATE) - leavingBytes.get() : 0;
    }

    /** What one spill of ids frees. It ends long before new events have filled the headroom. */
    long sliceBytes() {
      return Math.max(MIN_SLICE_BYTES, budget.ceilingBytes(Use.STATE) / 128);
    }

    /** Whether it should take no more events until the disk has freed something. */
    boolean isFull() {
      return budget.roomBytes(Use.STATE) <= 0 && account.bytes() > unhinderedBytes();
    }

    /** This shard's part of what all hold beyond the budget. */
    long overdrawnBytes() {
      return evenShareOf(Math.max(0, -budget.roomBytes(Use.STATE)));
    }

    /** What every shard could hold, and half of the room would still be free. */
    long easyBytes() {
      return evenShareOf(budget.ceilingBytes(Use.STATE) / 2);
    }

    /** How far totals that now take so much may grow in one step. */
    long totalsLimitBytes(long totalsBytes) {
      return Math.max(easyBytes(), totalsBytes + budget.roomBytes(Use.STATE) / 2);
    }

    public synchronized void close() {
      if (!closed) {
        addLeaving(-ownLeavingBytes);
        setSpilled(false);
        closed = true;
        account.close();
        if (shards.decrementAndGet() == 0) {
          unpacked.clear();
        }
      }
    }
  }
}
