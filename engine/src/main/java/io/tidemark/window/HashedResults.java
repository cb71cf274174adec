package io.tidemark.window;

import io.tidemark.host.TableHash;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.ResultWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A block in which a key's result is found without a scan. It never changes. */
public final class HashedResults {
  private final ResultBlock block;

  /** A key's hash in the upper half, and one more than where its result starts. 0 is free. */
  private final long[] slots;

  public HashedResults(ResultBlock block, TableHash hash) {
    this.block = block;
    LongArrayList entries = new LongArrayList(block.bytes().length / 16);
    ResultCursor result = block.cursor();
    for (int start = 0; result.next(); start = result.end()) {
      entries.add(
          (hash.of(block.bytes(), result.keyOffset(), result.keyLength()) << 32) | (start + 1));
    }
    slots = new long[entries.size() + entries.size() / 2 + 1];
    for (int i = 0; i < entries.size(); i++) {
      int slot = firstSlot((int) (entries.getLong(i) >> 32));
      while (slots[slot] != 0) {
        slot = nextSlot(slot);
      }
      slots[slot] = entries.getLong(i);
    }
  }

  private int firstSlot(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> 32);
  }

  private int nextSlot(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  /** A cursor on the result of the {@code i}th of the keys, or null if it has none. */
  public @Nullable ResultCursor find(KeyNames keys, int i) {
    byte[] name = keys.names[i];
    for (int slot = firstSlot(keys.hashes[i]); slots[slot] != 0; slot = nextSlot(slot)) {
      if ((int) (slots[slot] >> 32) == keys.hashes[i]) {
        ResultCursor result = block.cursorAt((int) slots[slot] - 1);
        int from = result.keyOffset();
        if (Arrays.equals(block.bytes(), from, from + result.keyLength(), name, 0, name.length)) {
          return result;
        }
      }
    }
    return null;
  }

  /** The bytes of a block with those keys' totals, and no pairs. */
  public byte[] encodeTotals(KeyNames keys) {
    ResultWriter out = keys.newWriter();
    for (int i = 0; i < keys.names.length; i++) {
      ResultCursor result = find(keys, i);
      if (result != null) {
        out.totals(result);
      }
    }
    return out.toBytes();
  }

  public long memoryBytes() {
    return 128 + block.memoryBytes() + (long) Long.BYTES * slots.length;
  }
}
