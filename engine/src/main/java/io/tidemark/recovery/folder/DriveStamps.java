package io.tidemark.recovery.folder;

import io.tidemark.history.Hash;
import io.tidemark.host.Disk;
import io.tidemark.lane.store.JournalSegment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;

/**
 * The drives on which a folder was last sealed, each as an empty file {@code lanes/drive-HASH}. A
 * block snapshot keeps every file's ctime, but one that is restored to a new volume is on other
 * drives. That holds even if its whole machine has gone back. Its calls block.
 */
final class DriveStamps {
  private static final String PREFIX = "drive-";

  private DriveStamps() {}

  /** One drive in common will do, since an array or a volume group may gain and lose others. */
  static boolean areOfOtherDrives(Disk disk) throws IOException {
    List<String> present = namesOfDrives(disk);
    if (present.isEmpty()) {
      return false;
    }
    List<String> stamped = among(disk.list(JournalSegment.FOLDER));
    return !stamped.isEmpty() && Collections.disjoint(stamped, present);
  }

  /**
   * For a folder whose seal has saved what the old stamps showed.
   *
   * @param names all that its folder {@code lanes} has
   */
  static void renew(Disk disk, List<String> names) throws IOException {
    List<String> present = namesOfDrives(disk);
    for (String name : present) {
      if (!names.contains(name)) {
        disk.open(JournalSegment.FOLDER + "/" + name).close();
      }
    }
    for (String name : among(names)) {
      if (!present.contains(name)) {
        disk.delete(JournalSegment.FOLDER + "/" + name);
      }
    }
  }

  private static List<String> among(List<String> names) {
    return names.stream().filter(name -> name.startsWith(PREFIX)).toList();
  }

  private static List<String> namesOfDrives(Disk disk) {
    return disk.drives(JournalSegment.FOLDER).stream()
        .sorted()
        .map(id -> id.getBytes(StandardCharsets.UTF_8))
        .map(id -> PREFIX + Hash.of(id, 0, id.length))
        .toList();
  }
}
