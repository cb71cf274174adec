package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file that a removed node leaves in its data folder as it stops, for people and scripts. */
public final class RemovalMark {
  private static final String NAME = "REMOVED";

  private RemovalMark() {}

  public static void write(Path folder) throws IOException {
    FolderDisk.createFolder(folder.toAbsolutePath());
    AtomicFile.writePrivate(
        folder.resolve(NAME),
        "This node has been removed from its cluster. The folder can be deleted.\n");
  }

  public static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(NAME));
  }
}
