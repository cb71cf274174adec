package io.tidemark.owner.archive;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The file with the seal of an idle stretch that is still growing. That seal is overwritten as the
 * stretch grows, so an idle partition takes no new room. It moves to the index when the stretch
 * ends. The file has two slots that are written in turn, so a torn write leaves the seal before it.
 * An outdated seal in a slot is still true.
 */
final class IdleSeals {
  private static final String NAME = "idle";
  private static final int SLOTS = 2;

  private IdleSeals() {}

  static List<Seal> read(ArchiveSegments segments) throws IOException {
    return slots(segments).stream().filter(seal -> seal != null).toList();
  }

  /** Writes and syncs a seal, in place of a broken one or else of the older one. */
  static void write(ArchiveSegments segments, Seal seal, int partition) throws IOException {
    List<Seal> slots = slots(segments);
    int slot =
        slots.contains(null)
            ? slots.indexOf(null)
            : slots.get(0).untilMicros() < slots.get(1).untilMicros() ? 0 : 1;
    Disk.File file = segments.file(NAME);
    file.write((long) slot * Seal.BYTES, seal.toBytes(partition), 0, Seal.BYTES);
    file.sync();
  }

  /** Drops the seals that end after a time, and returns the newest of the others, or null. */
  static Seal dropAfter(ArchiveSegments segments, long timeMicros) throws IOException {
    Seal newest = null;
    List<Seal> slots = slots(segments);
    for (int slot = 0; slot < SLOTS; slot++) {
      Seal seal = slots.get(slot);
      if (seal != null && seal.untilMicros() > timeMicros) {
        segments.file(NAME).write((long) slot * Seal.BYTES, new byte[Seal.BYTES], 0, Seal.BYTES);
      } else if (seal != null && (newest == null || seal.untilMicros() > newest.untilMicros())) {
        newest = seal;
      }
    }
    if (newest == null) {
      segments.delete(NAME);
    } else {
      segments.file(NAME).sync();
    }
    return newest;
  }

  /** Each slot's seal, or null. */
  private static List<Seal> slots(ArchiveSegments segments) throws IOException {
    byte[] bytes = new byte[0];
    if (segments.has(NAME)) {
      Disk.File file = segments.file(NAME);
      bytes = new byte[(int) Math.min(file.sizeBytes(), SLOTS * Seal.BYTES)];
      file.read(0, bytes, 0, bytes.length);
    }
    List<Seal> slots = new ArrayList<>();
    for (int slot = 0; slot < SLOTS; slot++) {
      Seal seal = segments.parse(bytes, slot * Seal.BYTES);
      slots.add(seal != null && seal.isIdle() ? seal : null);
    }
    return slots;
  }
}
