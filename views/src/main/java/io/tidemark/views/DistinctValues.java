package io.tidemark.views;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidemark.result.ViewKey;
import io.tidemark.wire.LittleEndian;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each distinct value of one aggregate and key, how many events give it to each {@link
 * Measure}.
 *
 * <p>It is a flat hash table with two words for a value. The first is the value itself if that has
 * up to eight bytes, and else its hash. The second has the three counts, each up to a ceiling. The
 * few that are higher have their rest in a map.
 */
final class DistinctValues {
  /** Producers choose the values, so they must not know the seed. No result depends on it. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  private static final int COUNT_BITS = Long.SIZE / Measure.COUNT;
  private static final long CEILING = (1L << COUNT_BITS) - 1;
  private static final int OWN_BYTES = 64;
  private static final int LONG_VALUE_BYTES = 32;

  private long[] slots = new long[8];

  /** By slot, the values of over eight bytes. */
  private byte @Nullable [][] longValues;

  private @Nullable Map<ViewKey, long[]> aboveCeiling;
  private int size;
  private long longValueBytes;

  static long hash(byte[] value, int offset, int length) {
    return HASHER.hashBytesToLong(value, offset, length);
  }

  /** The slot of a value, which is given one if need be. Call {@link #releaseIfUnused} next. */
  int claim(byte[] value, int offset, int length) {
    if (size >= capacity() - capacity() / 8 - 1) {
      resize(2 * capacity());
    }
    boolean isLong = length > Long.BYTES;
    // No value's first byte is 0, so a hash that begins with 0 is no short value.
    long word =
        isLong
            ? (hash(value, offset, length) | 1) << Byte.SIZE
            : LittleEndian.getFirst(value, offset, length);
    int slot = homeOf(word);
    for (; slots[2 * slot] != 0; slot = next(slot)) {
      if (slots[2 * slot] == word && (!isLong || isAt(slot, value, offset, length))) {
        return slot;
      }
    }
    size++;
    put(slot, word, 0, isLong ? Arrays.copyOfRange(value, offset, offset + length) : null);
    longValueBytes += isLong ? LONG_VALUE_BYTES + length : 0;
    return slot;
  }

  private boolean isAt(int slot, byte[] value, int offset, int length) {
    byte[] held = requireNonNull(longValueAt(slot));
    return Arrays.equals(held, 0, held.length, value, offset, offset + length);
  }

  /** Returns 1 if the measure has gained the value, -1 if it has lost it, and otherwise 0. */
  int add(int slot, int measure, long events) {
    long before = count(slot, measure);
    long after = before + events;
    if (after < 0) {
      throw new IllegalStateException("A value left a window that it had not entered.");
    }
    slots[2 * slot + 1] +=
        (Math.min(after, CEILING) - Math.min(before, CEILING)) << (measure * COUNT_BITS);
    if (Math.max(before, after) >= CEILING) {
      aboveCeiling = aboveCeiling == null ? new HashMap<>() : aboveCeiling;
      long[] rests = aboveCeiling.computeIfAbsent(valueAt(slot), unused -> new long[Measure.COUNT]);
      rests[measure] = Math.max(0, after - CEILING);
    }
    return Long.signum(after) - Long.signum(before);
  }

  long count(int slot, int measure) {
    long count = slots[2 * slot + 1] >>> (measure * COUNT_BITS) & CEILING;
    return count < CEILING
        ? count
        : count + requireNonNull(requireNonNull(aboveCeiling).get(valueAt(slot)))[measure];
  }

  /** Forgets the value if no measure has it. Other values may then move to other slots. */
  void releaseIfUnused(int slot) {
    if (slots[2 * slot + 1] != 0) {
      return;
    }
    if (aboveCeiling != null) {
      aboveCeiling.remove(valueAt(slot));
    }
    byte[] value = longValueAt(slot);
    longValueBytes -= value == null ? 0 : LONG_VALUE_BYTES + value.length;
    int free = slot;
    int mask = capacity() - 1;
    for (int at = next(slot); slots[2 * at] != 0; at = next(at)) {
      if ((at - homeOf(slots[2 * at]) & mask) >= (at - free & mask)) {
        put(free, slots[2 * at], slots[2 * at + 1], longValueAt(at));
        free = at;
      }
    }
    put(free, 0, 0, null);
    if (--size < capacity() / 8 && capacity() > 16) {
      resize(capacity() / 2);
    }
  }

  /** The slots that have values. */
  IntStream used() {
    return IntStream.range(0, capacity()).filter(slot -> slots[2 * slot] != 0);
  }

  ViewKey valueAt(int slot) {
    byte[] bytes = longValueAt(slot);
    WireReader in =
        new WireReader(bytes != null ? bytes : new WireWriter().int64(slots[2 * slot]).array());
    ViewKey.skipValue(in);
    return new ViewKey(in.array(), 0, in.position());
  }

  long heapBytes() {
    return OWN_BYTES + (long) Long.BYTES * slots.length + longValueBytes;
  }

  private int capacity() {
    return slots.length / 2;
  }

  private int next(int slot) {
    return slot + 1 & capacity() - 1;
  }

  private int homeOf(long word) {
    return (int) HASHER.hashLongLongToLong(word, capacity()) & capacity() - 1;
  }

  private byte @Nullable [] longValueAt(int slot) {
    return longValues == null ? null : longValues[slot];
  }

  private void put(int slot, long word, long counts, byte @Nullable [] longValue) {
    slots[2 * slot] = word;
    slots[2 * slot + 1] = counts;
    if (longValues == null && longValue != null) {
      longValues = new byte[capacity()][];
    }
    if (longValues != null) {
      longValues[slot] = longValue;
    }
  }

  private void resize(int capacity) {
    long[] old = slots;
    byte[][] oldValues = longValues;
    slots = new long[2 * capacity];
    longValues = null;
    for (int from = 0; from < old.length / 2; from++) {
      if (old[2 * from] != 0) {
        int slot = homeOf(old[2 * from]);
        while (slots[2 * slot] != 0) {
          slot = next(slot);
        }
        put(slot, old[2 * from], old[2 * from + 1], oldValues == null ? null : oldValues[from]);
      }
    }
  }
}
