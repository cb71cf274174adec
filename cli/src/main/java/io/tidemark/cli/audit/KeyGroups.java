package io.tidemark.cli.audit;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.tidemark.sort.ExternalSorter;
import io.tidemark.sort.SortKey;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Sorts events by stretch of time, key and device. A hash table first gathers those that are alike
 * in all three, so what is sorted is groups, of which there are far fewer.
 *
 * <pre>
 * stretch:number  key:text  device:text  serial:varint  (earliest - stretch, width and kind, amount)*
 * </pre>
 */
final class KeyGroups {
  /** What a gathered event takes at most, with a group of its own that has a short name. */
  private static final int EVENT_BYTES = 96;

  /** More would miss the cache too often. */
  private static final int MOST_EVENTS = 1 << 17;

  private static final int EVENTS_PER_ROW = 1024;
  private static final int NO_EVENT = -1;

  private final ExternalSorter sorter;
  private final Hasher64 hasher;
  private final SortKey row = new SortKey();

  /** Each group's number plus 1, by the hash of its name. */
  private final int[] table;

  private final SortKey names = new SortKey();
  private final int[] nameStarts;
  private final int[] lastEvents;

  /** For each event, the one before it in its group. */
  private final int[] earlierEvents;

  private final long[] values;
  private int groups;
  private int events;

  KeyGroups(Path scratch, long budgetBytes, long expectedEvents, Hasher64 hasher) {
    this.hasher = hasher;
    sorter = new ExternalSorter(scratch, budgetBytes / 2);
    int capacity =
        Integer.highestOneBit(
            (int)
                Math.max(
                    4,
                    Math.min(
                        Math.min(MOST_EVENTS, 2 * expectedEvents), budgetBytes / 2 / EVENT_BYTES)));
    table = new int[2 * capacity];
    nameStarts = new int[capacity + 1];
    lastEvents = new int[capacity];
    earlierEvents = new int[capacity];
    values = new long[3 * capacity];
  }

  void add(long stretch, CopyRow event, boolean byDevice) throws IOException {
    event.sortByKey(row.clear().number(stretch));
    if (byDevice) {
      row.tail().raw(event.bytes(), event.deviceAt(), event.fieldsAt() - event.deviceAt());
    }
    int group = groupNamed(row.tail().int8(0));
    values[3 * events] = event.earliest() - stretch;
    values[3 * events + 1] = event.widthMicros() << 1 | (event.isSignal() ? 1 : 0);
    values[3 * events + 2] = event.amount();
    earlierEvents[events] = lastEvents[group];
    lastEvents[group] = events++;
    if (events == earlierEvents.length
        || names.tail().size() > earlierEvents.length * EVENT_BYTES / 3) {
      flush();
    }
  }

  /**
   * Adds a row with an empty key, which so comes first in its stretch. Two int64 follow the key.
   */
  void addFingerprint(long stretch, long window, long fingerprint) throws IOException {
    row.clear().number(stretch).text("").tail().int64(window).int64(fingerprint);
    sorter.add(row);
  }

  ExternalSorter.Source sorted() throws IOException {
    flush();
    return sorter.sorted();
  }

  private int groupNamed(WireWriter name) {
    int slot = (int) hasher.hashBytesToLong(name.array(), 0, name.size()) & (table.length - 1);
    for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
      int group = table[slot] - 1;
      if (Arrays.equals(
          name.array(),
          0,
          name.size(),
          names.tail().array(),
          nameStarts[group],
          nameStarts[group + 1])) {
        return group;
      }
    }
    lastEvents[groups] = NO_EVENT;
    table[slot] = ++groups;
    nameStarts[groups] = names.tail().raw(name.array(), 0, name.size()).size();
    return groups - 1;
  }

  private void flush() throws IOException {
    for (int group = 0; group < groups; group++) {
      for (int event = lastEvents[group]; event != NO_EVENT; ) {
        event = writeRow(group, event);
      }
    }
    Arrays.fill(table, 0);
    names.clear();
    groups = 0;
    events = 0;
  }

  /** Returns the event with which the group's next row begins. */
  private int writeRow(int group, int first) throws IOException {
    WireWriter out = row.clear().tail();
    out.raw(names.tail().array(), nameStarts[group], nameStarts[group + 1] - nameStarts[group]);
    // The sort need look no further than this.
    out.varint(sorter.added());
    int event = first;
    for (int left = EVENTS_PER_ROW; left > 0 && event != NO_EVENT; left--) {
      out.zigzag(values[3 * event]).varint(values[3 * event + 1]).zigzag(values[3 * event + 2]);
      event = earlierEvents[event];
    }
    sorter.add(row);
    return event;
  }
}
