package io.tidemark.lane;

import io.tidemark.batch.BlockWriter;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.RowOrder;
import io.tidemark.cluster.PartitionRange;
import io.tidemark.wire.WireWriter;
import java.util.function.IntPredicate;

/**
 * Writes events of many partitions as {@link PartitionSections}, in ascending order. A partition
 * with many events gets its own, which is passed on unread. Neighbours with few share one block,
 * and so one table of stamps: in a large cluster, that is the whole entry.
 */
public final class SectionWriter {
  private static final int MANY_EVENTS = 64;

  private final RowOrder order = new RowOrder();
  private final BlockWriter blocks = new BlockWriter();
  private final WireWriter section = new WireWriter(0);

  /** All events must be of partitions in the range. Those that are not wanted are left out. */
  public void write(
      EventColumns events, PartitionRange range, IntPredicate wanted, WireWriter out) {
    if (events.count() == 0) {
      return;
    }
    order.sort(events, range.first(), range.end());
    for (int first = range.first(), end; first < range.end(); first = end) {
      end = first + 1;
      int count = order.count(first, end);
      if (count > 0 && wanted.test(first)) {
        end = count < MANY_EVENTS ? endOfShared(first, range.end(), wanted) : end;
        section.clear();
        blocks.write(events, order, first, end, section);
        PartitionSections.writeLabel(out, first, end, section.size())
            .raw(section.array(), 0, section.size());
      }
    }
  }

  private int endOfShared(int first, int limit, IntPredicate wanted) {
    int end = first + 1;
    for (int next = end; next < limit; next++) {
      int count = order.count(next, next + 1);
      if (count >= MANY_EVENTS
          || (!wanted.test(next) && count > 0)
          || order.count(first, next + 1) > BlockWriter.MAX_EVENTS) {
        break;
      }
      end = count > 0 ? next + 1 : end;
    }
    return end;
  }
}
