package io.tidemark.owner.answers;

import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Picks one page of a window's finals, in one pass. Owners store them in different orders, so pages
 * go by keys. It holds the places of two pages' results at most.
 */
final class ResultPager {
  private final ResultBlock finals;
  private final int pageBytes;
  private final IntArrayList starts = new IntArrayList();
  private long keptBytes;

  /** Where the result with the lowest key starts that is known not to fit, or -1. */
  private int firstLeftOut = -1;

  ResultPager(ResultBlock finals, int pageBytes) {
    this.finals = finals;
    this.pageBytes = pageBytes;
  }

  Answer page(int owner, Query.Page query) {
    byte[] bytes = finals.bytes();
    byte[] after = query.after().getBytes(StandardCharsets.UTF_8);
    ResultCursor cursor = finals.cursor();
    for (int start = 0; cursor.next(); start = cursor.end()) {
      int key = cursor.keyOffset();
      if (Arrays.compareUnsigned(bytes, key, key + cursor.keyLength(), after, 0, after.length) > 0
          && (firstLeftOut < 0 || KeyOrder.compare(bytes, start, firstLeftOut) < 0)
          && query.keys().accepts(bytes, key, cursor.keyLength())) {
        starts.add(start);
        keptBytes += cursor.end() - start;
        if (keptBytes > 2L * pageBytes) {
          trim();
        }
      }
    }
    trim();
    WireWriter out = new WireWriter((int) keptBytes);
    starts.forEach(start -> out.raw(bytes, start, lengthAt(start)));
    return new Answer.Page(
        owner,
        new ResultBlock(
            finals.partition(), finals.window(), finals.stage(), finals.hasPairs(), out.toBytes()),
        firstLeftOut < 0 ? null : finals.cursorAt(starts.getInt(starts.size() - 1)).key());
  }

  /** Keeps the lowest keys that fit, and at least one. */
  private void trim() {
    IntArrays.mergeSort(
        starts.elements(),
        0,
        starts.size(),
        (one, other) -> KeyOrder.compare(finals.bytes(), one, other));
    while (keptBytes > pageBytes && starts.size() > 1) {
      firstLeftOut = starts.popInt();
      keptBytes -= lengthAt(firstLeftOut);
    }
  }

  private int lengthAt(int start) {
    return finals.cursorAt(start).end() - start;
  }
}
