package io.tidemark.owner.archive;

import io.tidemark.batch.EventColumns;
import io.tidemark.event.EventBatch;
import io.tidemark.history.HistoryRecord;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the windows that data folders of format 8 have. Their finals are a plain block, their pages
 * are rows, and each copy has two flags, of which the lower says that it does not count.
 */
final class Format8Archive {
  private static final int COPIES_PER_WORD = 32;

  private Format8Archive() {}

  static StoredWindow readWindow(int partition, HistoryRecord record, long endMicros) {
    long window = record.position();
    WireReader in = new WireReader(record.body());
    int author = in.natural();
    // Which of its starts the author was in.
    in.int64();
    WindowFinals finals =
        WindowFinals.of(new ResultBlock(partition, window, Stage.FINAL, true, in.bytes()));
    List<WindowFinals.Part> parts = in.list(WindowFinals.Part::read);
    List<PageView> pages = new ArrayList<>();
    while (in.remaining() > 0) {
      pages.add(readView(window, pages.size(), in));
    }
    return StoredWindow.of(
        parts.isEmpty() ? finals : finals.withParts(parts), endMicros, author, pages);
  }

  private static PageView readView(long window, int index, WireReader in) {
    int count = in.below(EventPage.MAX_EVENTS + 1);
    return new PageView(
        window,
        index,
        count,
        window + in.zigzag(),
        window + in.zigzag(),
        window + in.zigzag(),
        in.zigzag(),
        readMarks(count, in),
        null,
        new PageLocation.ArchivedRows(index, in.int32()));
  }

  private static CopyFlags readMarks(int count, WireReader in) {
    CopyFlags marks = new CopyFlags(count);
    long word = 0;
    for (int copy = 0; copy < count; copy++, word >>>= 2) {
      word = copy % COPIES_PER_WORD == 0 ? in.varint() : word;
      if ((word & 1) != 0) {
        marks.drop(copy);
      }
    }
    return marks;
  }

  static void readPage(byte[] bytes, int count, EventColumns into) {
    into.addRows(new EventBatch(bytes));
    if (into.count() < count) {
      throw new MalformedException("A page has fewer events than its list says.");
    }
    into.truncate(count);
  }
}
