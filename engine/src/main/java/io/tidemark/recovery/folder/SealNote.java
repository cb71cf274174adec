package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The serial of the last {@link Seal} under which the node was a current holder on this machine. It
 * is the name of an empty file outside the data folder. A folder with an earlier seal is out of
 * date even if nothing in it shows that: it is the original of a moved folder, or a block snapshot.
 *
 * <p>No receipt waits for the note, and one that is missing or old only says less. So it needs no
 * setting, unlike the {@link OuterMark}. Its calls block.
 */
final class SealNote {
  private static final String PREFIX = "seal-";

  private SealNote() {}

  /**
   * A holder's serial keeps up with the seconds of the time that the cluster agrees on. So a folder
   * that was begun or restored elsewhere is not behind this machine's note of an earlier one. A
   * note never falls, so the node's own clock must have no say in it.
   */
  static long leastSerial(long agreedMicros) {
    return Math.max(0, agreedMicros / Micros.SECOND);
  }

  /** 0 if there is none, or it can't be read. */
  static long read(OuterFolders outer) {
    return Math.max(readFrom(outer.notes()), readFrom(outer.notesInMemory(false)));
  }

  private static long readFrom(Optional<Disk> folder) {
    try {
      List<String> names = folder.isPresent() ? folder.get().list("") : List.of();
      return names.stream()
          .filter(name -> name.matches(PREFIX + "\\d{1,18}"))
          .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
          .max()
          .orElse(0);
    } catch (IOException | DiskUnavailableException e) {
      return 0;
    }
  }

  /** For a seal that is durable. Returns why it could not be noted, if so. */
  static Optional<String> write(OuterFolders outer, Seal seal) {
    Optional<String> unnoted = writeTo(outer.notes(), seal);
    // A machine need not have such a place, so its failure is no news.
    writeTo(outer.notesInMemory(true), seal);
    return unnoted;
  }

  private static Optional<String> writeTo(Optional<Disk> folder, Seal seal) {
    long noted = readFrom(folder);
    try {
      if (folder.isPresent() && noted == 0) {
        folder.get().open(PREFIX + seal.serial()).close();
      } else if (folder.isPresent() && noted < seal.serial()) {
        folder.get().rename(PREFIX + noted, PREFIX + seal.serial());
      }
      return Optional.empty();
    } catch (IOException | DiskUnavailableException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
