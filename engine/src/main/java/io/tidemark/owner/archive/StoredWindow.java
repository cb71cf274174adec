package io.tidemark.owner.archive;

import io.tidemark.history.HistoryRecord;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One window as an archive has it.
 *
 * @param pages those of the copies whose {@code earliest} is in the window
 */
public record StoredWindow(
    ResultBlock finals, long endMicros, Author author, List<PageView> pages) {
  /**
   * The node that computed a window, and a number that is new each time that it starts to compute
   * the partition. The mark {@link CopyFlags#FORGOTTEN} says that other copies of the same id are
   * remembered, which holds only among the windows of one author.
   */
  public record Author(int node, long run) {
    static final Author NOBODY = new Author(-1, 0);
  }

  static StoredWindow empty(int partition, long window, long endMicros) {
    return new StoredWindow(
        finals(partition, window, new byte[0]), endMicros, Author.NOBODY, List.of());
  }

  static StoredWindow read(int partition, HistoryRecord record, long endMicros) {
    WireReader in = new WireReader(record.body());
    Author author = new Author(in.natural(), in.int64());
    ResultBlock finals = finals(partition, record.position(), in.bytes());
    List<PageView> pages = new ArrayList<>();
    while (in.remaining() > 0) {
      pages.add(PageView.read(record.position(), pages.size(), in));
    }
    return new StoredWindow(finals, endMicros, author, pages);
  }

  private static ResultBlock finals(int partition, long window, byte[] bytes) {
    return new ResultBlock(partition, window, Stage.FINAL, true, bytes);
  }

  public long startMicros() {
    return finals.window();
  }

  boolean isEmpty() {
    return finals.bytes().length == 0 && pages.isEmpty();
  }

  /** Each page must have its location. */
  HistoryRecord toRecord() {
    WireWriter out = new WireWriter().varint(author.node).int64(author.run).bytes(finals.bytes());
    pages.forEach(page -> page.write(out));
    return HistoryRecord.ofTime(startMicros(), out.toBytes());
  }
}
