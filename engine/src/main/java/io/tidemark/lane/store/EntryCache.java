package io.tidemark.lane.store;

import io.tidemark.lane.LaneEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The newest entries of all lanes, up to a number of bytes, and all that are not yet synced. */
final class EntryCache {
  private static final int OVERHEAD_BYTES = 160;

  private record Cached(RecordHeader header, long order) {}

  private final long capacityBytes;
  private final Map<RecordHeader, LaneEntry> entries = new HashMap<>();
  private final Deque<Cached> oldestFirst = new ArrayDeque<>();
  private long bytes;

  EntryCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** {@code order} is how many records must be synced for this one to be. */
  void put(RecordHeader header, LaneEntry entry, long order) {
    entries.put(header, entry);
    oldestFirst.add(new Cached(header, order));
    bytes += header.lengthBytes() + OVERHEAD_BYTES;
  }

  LaneEntry get(RecordHeader header) {
    return entries.get(header);
  }

  void trim(long synced) {
    while (bytes > capacityBytes && oldestFirst.peek().order() <= synced) {
      RecordHeader header = oldestFirst.poll().header();
      entries.remove(header);
      bytes -= header.lengthBytes() + OVERHEAD_BYTES;
    }
  }
}
