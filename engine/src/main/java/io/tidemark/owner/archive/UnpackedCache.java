package io.tidemark.owner.archive;

import io.tidemark.batch.ByteColumn;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MemoryBudget.Use;
import io.tidemark.time.Micros;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The finals that a node's jobs have unpacked lately, so that many readers of one stored window
 * unpack it once. Any thread may use it.
 *
 * <p>It spares the unpacking, and never the read. A job first reads and checks the stored record,
 * and finds an entry only by that record's checksums. So a window that has been removed, damaged or
 * replaced is never served from here, and nobody has to tell the cache of such a change.
 *
 * <p>It is charged as state, and has only what the partitions leave free, beyond a small floor.
 */
public final class UnpackedCache {
  /** Readers that fell behind together pass a window within this. */
  private static final long IDLE_MICROS = 15 * Micros.SECOND;

  private static final int ENTRY_BYTES = 256;
  private static final int MOST_PART_OF_STATE = 4;
  private static final int LEAST_PART_OF_STATE = 64;

  private record Key(
      Class<?> type, int partition, long window, long digest, int checksum, int lengthBytes) {
    Key(Class<?> type, StoredWindow stored, int checksum) {
      this(
          type,
          stored.partition(),
          stored.startMicros(),
          stored.digest(),
          checksum,
          stored.packedFinals().length);
    }
  }

  private static final class Entry {
    final Object value;
    final long bytes;
    long usedAtMicros;

    Entry(Object value, long bytes) {
      this.value = value;
      this.bytes = bytes;
    }
  }

  private final MemoryBudget budget;
  private final MemoryBudget.Account account;

  /** The one that was used longest ago is first. */
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** As of the last {@link #tidy}. */
  private long nowMicros;

  public UnpackedCache(MemoryBudget budget) {
    this.budget = budget;
    this.account = budget.open(Use.STATE);
  }

  /** The window's finals must be one block, with this checksum as they are packed. */
  WindowFinals finals(StoredWindow stored, int checksum, Supplier<WindowFinals> unpacking) {
    return get(WindowFinals.class, stored, checksum, unpacking, WindowFinals::heapBytes);
  }

  /** The same for their keys alone, by which stored pages name theirs. */
  ByteColumn keys(StoredWindow stored, int checksum, Supplier<ByteColumn> unpacking) {
    return get(ByteColumn.class, stored, checksum, unpacking, ByteColumn::memoryBytes);
  }

  private <T> T get(
      Class<T> type,
      StoredWindow stored,
      int checksum,
      Supplier<T> unpacking,
      ToLongFunction<T> size) {
    Key key = new Key(type, stored, checksum);
    Object known = find(key);
    if (known != null) {
      return type.cast(known);
    }
    T value = unpacking.get();
    add(key, new Entry(value, ENTRY_BYTES + size.applyAsLong(value)));
    return value;
  }

  private synchronized @Nullable Object find(Key key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.usedAtMicros = nowMicros;
    return entry.value;
  }

  private synchronized void add(Key key, Entry entry) {
    if (entry.bytes <= limitBytes() && entries.putIfAbsent(key, entry) == null) {
      entry.usedAtMicros = nowMicros;
      account.add(entry.bytes);
      shrink();
    }
  }

  /** Drops what nobody has read for a while. Call it now and then. */
  public synchronized void tidy(long nowMicros) {
    this.nowMicros = Math.max(this.nowMicros, nowMicros);
    shrink();
  }

  /** Gives up what it has no room for now. */
  public synchronized void shrink() {
    shrinkTo(limitBytes());
  }

  public synchronized void clear() {
    shrinkTo(0);
  }

  private void shrinkTo(long limitBytes) {
    for (Iterator<Entry> oldest = entries.values().iterator(); oldest.hasNext(); ) {
      Entry entry = oldest.next();
      if (account.bytes() <= limitBytes && nowMicros - entry.usedAtMicros < IDLE_MICROS) {
        return;
      }
      oldest.remove();
      account.add(-entry.bytes);
    }
  }

  /** It leaves a quarter of the room free, so that no shard gives up anything for its sake. */
  private long limitBytes() {
    long ceiling = budget.ceilingBytes(Use.STATE);
    long free = account.bytes() - budget.excessBytes(Use.STATE) - ceiling / 4;
    return Math.max(ceiling / LEAST_PART_OF_STATE, Math.min(ceiling / MOST_PART_OF_STATE, free));
  }
}
