package io.tidemark.owner.archive;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Where on a disk an archive of a partition lies. */
public record ArchiveFolder(String root, int partition) {
  private static final String FINALS = "finals";
  private static final String RECOMPUTED = "recomputed";

  /** The archive that answers queries. */
  public static ArchiveFolder finals(int partition) {
    return new ArchiveFolder(FINALS, partition);
  }

  /** A scratch archive, for windows that are computed again to fill a gap. */
  public static ArchiveFolder recomputed(int partition) {
    return new ArchiveFolder(RECOMPUTED, partition);
  }

  /** All archives of either kind that have a file on a disk. */
  public static List<ArchiveFolder> findAll(Disk disk, int partitions) throws IOException {
    List<ArchiveFolder> found = new ArrayList<>();
    for (String root : List.of(FINALS, RECOMPUTED)) {
      for (String name : disk.list(root)) {
        if (name.matches("0|[1-9]\\d{0,8}")
            && Integer.parseInt(name) < partitions
            && !disk.list(root + "/" + name).isEmpty()) {
          found.add(new ArchiveFolder(root, Integer.parseInt(name)));
        }
      }
    }
    return found;
  }

  public boolean isScratch() {
    return root.equals(RECOMPUTED);
  }

  String path() {
    return root + "/" + partition;
  }
}
