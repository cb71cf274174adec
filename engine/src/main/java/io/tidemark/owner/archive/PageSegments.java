package io.tidemark.owner.archive;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The files in which a {@link ScratchFile} keeps pages and finals. Those leave in about the order
 * in which they came, as their windows are stored. So they are appended to small <em>segments</em>,
 * and each is deleted with its last piece: the archive gets their room as it grows.
 *
 * <p>A long stall makes thousands of segments, so one is open only during a call. Any job may use
 * this.
 */
final class PageSegments {
  /** Where a piece begins. Segments are numbered from 1. */
  record Place(long segment, long offset) {}

  private final Disk disk;
  private final String prefix;
  private final LongSupplier segmentBytes;

  /** How many pieces each segment has that have not been freed. */
  private final Map<Long, Integer> pieces = new HashMap<>();

  private final TreeSet<Long> emptied = new TreeSet<>();
  private Place next = new Place(0, 0);
  private long heldBytes;

  PageSegments(Disk disk, String prefix, LongSupplier segmentBytes) {
    this.disk = disk;
    this.prefix = prefix;
    this.segmentBytes = segmentBytes;
  }

  String path(long segment) {
    return prefix + "." + segment;
  }

  synchronized Place allocate(int lengthBytes) {
    if (!pieces.containsKey(next.segment()) || next.offset() >= segmentBytes.getAsLong()) {
      next = new Place(next.segment() + 1, 0);
    }
    Place place = next;
    next = new Place(place.segment(), place.offset() + lengthBytes);
    pieces.merge(place.segment(), 1, Integer::sum);
    heldBytes += lengthBytes;
    return place;
  }

  void write(Place place, byte[] bytes, int length) throws IOException {
    try (Disk.File file = disk.open(path(place.segment()))) {
      file.writeOnce(place.offset(), bytes, 0, length);
    }
  }

  void read(Place place, byte[] into) throws IOException {
    String path = path(place.segment());
    try (Disk.File file =
        disk.openExisting(path).orElseThrow(() -> new IOException("The file has gone"))) {
      file.read(place.offset(), into, 0, into.length);
    }
  }

  synchronized void free(long segment, int lengthBytes) {
    heldBytes -= lengthBytes;
    if (pieces.merge(segment, -1, Integer::sum) == 0) {
      pieces.remove(segment);
      emptied.add(segment);
    }
  }

  synchronized void freeAll() {
    emptied.addAll(pieces.keySet());
    pieces.clear();
    heldBytes = 0;
  }

  synchronized long heldBytes() {
    return heldBytes;
  }

  /** It may be repeated. No piece is ever added to a segment that was emptied. */
  void deleteEmptied() throws IOException {
    for (long segment : emptiedNow()) {
      disk.delete(path(segment));
      synchronized (this) {
        emptied.remove(segment);
      }
    }
  }

  private synchronized Long[] emptiedNow() {
    return emptied.toArray(Long[]::new);
  }
}
