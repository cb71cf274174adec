package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.lane.store.HeldFile;
import io.tidemark.lane.store.SyncedMark;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far the journal has synced events under the present {@link Seal}, kept beside the {@link
 * SealNote}. That shows a snapshot from before the last seal, and this one from after it.
 *
 * <p>It is written as the receipts go out, and never synced. So it costs them no time, and one that
 * is missing, old or torn only says less. Its calls block, and it belongs to one worker.
 */
final class JournalNote {
  private static final String PREFIX = "journal-";

  private final Supplier<Optional<Disk>> place;
  private @Nullable HeldFile held;

  /** The serial of the last seal under which there was no place for it. */
  private long placelessSerial = -1;

  JournalNote(Supplier<Optional<Disk>> place) {
    this.place = place;
  }

  /** The start of the journal, if nothing has been noted under that seal. */
  static SyncedMark read(OuterFolders outer, Seal seal) {
    return readFrom(outer.notes(), seal).orFurther(readFrom(outer.notesInMemory(false), seal));
  }

  private static SyncedMark readFrom(Optional<Disk> folder, Seal seal) {
    try {
      Optional<Disk.File> found =
          folder.isEmpty() ? Optional.empty() : folder.get().openExisting(path(seal));
      if (found.isEmpty()) {
        return SyncedMark.START;
      }
      try (Disk.File file = found.get()) {
        return SyncedMark.parse(SyncedMark.bytesAt(file, 0)).orElse(SyncedMark.START);
      }
    } catch (IOException | DiskUnavailableException e) {
      return SyncedMark.START;
    }
  }

  /** Returns why it could not be noted, if so. */
  Optional<String> write(Seal seal, SyncedMark synced) {
    try {
      HeldFile previous = held;
      if (previous != null && previous.path().equals(path(seal)) && !previous.isDisplaced()) {
        synced.writeAt(previous.file(), 0);
        return Optional.empty();
      }
      Disk folder = seal.serial() == placelessSerial ? null : place.get().orElse(null);
      if (folder == null) {
        placelessSerial = seal.serial();
        return Optional.empty();
      }
      held = HeldFile.open(folder, path(seal));
      if (previous != null) {
        previous.file().close();
      }
      synced.writeAt(held.file(), 0);
      for (String other : folder.list("")) {
        if (other.startsWith(PREFIX) && !other.equals(path(seal))) {
          folder.delete(other);
        }
      }
      return Optional.empty();
    } catch (IOException | DiskUnavailableException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Another folder's journal uses the same places, and its seal may have the same serial. */
  private static String path(Seal seal) {
    return PREFIX + seal.serial() + "-" + seal.changedNanos();
  }
}
