package io.tidemark.lane.store;

import io.tidemark.lane.Entry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The newest entries of all lanes, up to a number of bytes, and all that are not yet synced. */
final class EntryCache {
  private static final int OVERHEAD_BYTES = 160;

  private record Cached(Header header, long order) {}

  private final long capacity;
  private final Map<Header, Entry> entries = new HashMap<>();
  private final Deque<Cached> oldestFirst = new ArrayDeque<>();
  private long bytes;

  EntryCache(long capacity) {
    this.capacity = capacity;
  }

  /** {@code order} is how many records must be synced for this one to be. */
  void put(Header header, Entry entry, long order) {
    entries.put(header, entry);
    oldestFirst.add(new Cached(header, order));
    bytes += header.length() + OVERHEAD_BYTES;
  }

  Entry get(Header header) {
    return entries.get(header);
  }

  void trim(long synced) {
    while (bytes > capacity && oldestFirst.peek().order() <= synced) {
      Header header = oldestFirst.poll().header();
      entries.remove(header);
      bytes -= header.length() + OVERHEAD_BYTES;
    }
  }
}
