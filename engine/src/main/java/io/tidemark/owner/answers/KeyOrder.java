package io.tidemark.owner.answers;

import io.tidemark.event.Event;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.wire.MalformedException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * A block's results in the order of their keys. It sorts their places, and unpacks one at a time.
 */
public final class KeyOrder implements Iterator<Result> {
  private final ResultBlock block;
  private final int[] starts;
  private int given;

  /** While it sorts, it takes eight bytes for each result. None has fewer than seven in a block. */
  public KeyOrder(ResultBlock block) {
    this.block = block;
    int count = 0;
    for (ResultCursor cursor = block.cursor(); cursor.next(); count++) {
      if (cursor.keyLength() > Event.MAX_KEY_BYTES) {
        throw new MalformedException("A result has a key that is too long.");
      }
    }
    starts = new int[count];
    ResultCursor cursor = block.cursor();
    for (int i = 0; i < count; i++) {
      starts[i] = cursor.end();
      cursor.next();
    }
    IntArrays.mergeSort(starts, (one, other) -> compare(block.bytes(), one, other));
  }

  @Override
  public boolean hasNext() {
    return given < starts.length;
  }

  @Override
  public Result next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return block.cursorAt(starts[given++]).toResult();
  }

  /** A result begins with its key's length, as a varint of one or two bytes, and then its key. */
  static int compare(byte[] bytes, int one, int other) {
    return Arrays.compareUnsigned(
        bytes,
        keyStart(bytes, one),
        keyEnd(bytes, one),
        bytes,
        keyStart(bytes, other),
        keyEnd(bytes, other));
  }

  private static int keyStart(byte[] bytes, int result) {
    return result + (bytes[result] < 0 ? 2 : 1);
  }

  private static int keyEnd(byte[] bytes, int result) {
    int first = bytes[result];
    return keyStart(bytes, result) + (first < 0 ? (first & 0x7F) | bytes[result + 1] << 7 : first);
  }
}
