package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.lane.store.HeldFile;
import io.tidemark.lane.store.JournalWatch;
import io.tidemark.lane.store.SyncedMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A {@link SyncedMark} in {@code mark_dir}, on another device than the data folder. It does not go
 * back with a block snapshot of that folder, and so shows one. Its name has a number that the
 * folder's {@link Seal} knows, because an emptied or restored journal uses its positions again. Its
 * calls block.
 *
 * <p>The file has three marks, of which the furthest counts. Writes that are synced take turns
 * between the first two, and all others go to the third. So a power cut never tears the last mark
 * on which a receipt rests. Each synced mark is in its slot twice, so that a flipped bit does not
 * bring the one before it back.
 */
final class OuterMark implements JournalWatch.Witness {
  private static final String PREFIX = "synced-";
  private static final int SLOTS = 3;
  private static final int UNSYNCED_SLOT = 2;
  private static final long SLOT_BYTES = 512;

  private final EndedIdentities ended;
  private HeldFile held;
  private int nextSlot;
  private boolean isAlone;

  private OuterMark(HeldFile held, EndedIdentities ended) {
    this.ended = ended;
    this.held = held;
  }

  /** Empty if it is missing, or nothing of it can be read. */
  static Optional<SyncedMark> read(Disk folder, long id) throws IOException {
    return slots(folder, id).stream()
        .flatMap(List::stream)
        .flatMap(copy -> SyncedMark.parse(copy).stream())
        .reduce(SyncedMark::orFurther);
  }

  /** Whether a slot on which a receipt may rest is gone, so that the others may say too little. */
  static boolean hasLostASlot(Disk folder, long id) throws IOException {
    return slots(folder, id).stream()
        .limit(UNSYNCED_SLOT)
        .anyMatch(copies -> copies.stream().allMatch(SyncedMark::isOverwritten));
  }

  private static List<List<byte[]>> slots(Disk folder, long id) throws IOException {
    List<List<byte[]>> slots = new ArrayList<>();
    Optional<Disk.File> found = folder.openExisting(path(id));
    if (found.isPresent()) {
      try (Disk.File file = found.get()) {
        for (long at = 0; at < SLOTS * SLOT_BYTES; at += SLOT_BYTES) {
          slots.add(
              List.of(
                  SyncedMark.bytesAt(file, at), SyncedMark.bytesAt(file, at + SyncedMark.BYTES)));
        }
      }
    }
    return slots;
  }

  private static void writeSlot(Disk.File file, int slot, SyncedMark mark) throws IOException {
    mark.writeAt(file, slot * SLOT_BYTES);
    mark.writeAt(file, slot * SLOT_BYTES + SyncedMark.BYTES);
  }

  /** Whether another data folder of this node has left its mark here. */
  static boolean hasOtherThan(Disk folder, long id) throws IOException {
    return !paths(folder).stream().allMatch(path(id)::equals);
  }

  /** Sets the mark to that place, even if it was further. */
  static OuterMark begin(Disk folder, long id, SyncedMark mark, EndedIdentities ended)
      throws IOException {
    return new OuterMark(fill(folder, path(id), mark), ended);
  }

  /** From then on, no other data folder of this node passes for current. */
  @Override
  public void outdateOtherFolders() throws IOException {
    if (isAlone) {
      return;
    }
    for (String other : paths(held.disk())) {
      if (!other.equals(held.path())) {
        held.disk().delete(other);
      }
    }
    ended.mark();
    isAlone = true;
  }

  /** Nothing happens if there is no such mark. */
  static void copy(Disk from, Disk to, long id) throws IOException {
    Optional<SyncedMark> mark = read(from, id);
    if (mark.isPresent() && !hasLostASlot(from, id)) {
      fill(to, path(id), mark.get()).file().close();
    }
  }

  static void delete(Disk folder, long id) throws IOException {
    folder.delete(path(id));
  }

  static void deleteAll(Disk folder) throws IOException {
    for (String path : paths(folder)) {
      folder.delete(path);
    }
  }

  @Override
  public void write(SyncedMark mark, boolean mustLast) throws IOException {
    if (held.isDisplaced()) {
      HeldFile previous = held;
      held = fill(held.disk(), held.path(), mark);
      previous.file().close();
    } else if (mustLast) {
      writeSlot(held.file(), nextSlot, mark);
      held.file().sync();
      nextSlot = 1 - nextSlot;
    } else {
      mark.writeAt(held.file(), UNSYNCED_SLOT * SLOT_BYTES);
    }
  }

  /** The third slot is first, so that the others are not the only ones while they are written. */
  private static HeldFile fill(Disk folder, String path, SyncedMark mark) throws IOException {
    try (Disk.File file = folder.open(path)) {
      for (int slot = SLOTS - 1; slot >= 0; slot--) {
        writeSlot(file, slot, mark);
        file.sync();
      }
    }
    return HeldFile.open(folder, path);
  }

  private static String path(long id) {
    return PREFIX + HexFormat.of().toHexDigits(id);
  }

  private static List<String> paths(Disk folder) throws IOException {
    return folder.list("").stream().filter(name -> name.startsWith(PREFIX)).toList();
  }
}
