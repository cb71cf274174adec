package io.tidemark.simulator.old.owner.archive;

import io.tidemark.history.HistoryRecord;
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
    WindowFinals finals, long endMicros, Author author, List<PageView> pages) {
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
        WindowFinals.none(partition, window), endMicros, Author.NOBODY, List.of());
  }

  static StoredWindow read(int partition, HistoryRecord record, long endMicros) {
    WireReader in = new WireReader(record.body());
    Author author = new Author(in.natural(), in.int64());
    WindowFinals finals = WindowFinals.read(partition, record.position(), in);
    List<PageView> pages = new ArrayList<>();
    while (in.remaining() > 0) {
      pages.add(PageView.read(record.position(), pages.size(), in));
    }
    return new StoredWindow(finals, endMicros, author, pages);
  }

  public long startMicros() {
    return finals.window();
  }

  boolean isEmpty() {
    return finals.sizeBytes() == 0 && pages.isEmpty();
  }

  /** Each page and each part of the finals must have its location. */
  HistoryRecord toRecord() {
    WireWriter out = new WireWriter().varint(author.node).int64(author.run);
    finals.write(out);
    pages.forEach(page -> page.write(out));
    return HistoryRecord.ofTime(startMicros(), out.toBytes());
  }
}
