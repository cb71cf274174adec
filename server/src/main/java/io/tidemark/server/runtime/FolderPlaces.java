package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The file {@code places} in a data folder: each path at which a node has opened it, on a line of
 * its own. A copy takes the file along, so {@code recover moved} knows where to look for the
 * original. It is only a hint, and may be missing or damaged.
 */
public final class FolderPlaces {
  private static final String NAME = "places";

  private FolderPlaces() {}

  public static void add(Path folder) {
    try {
      List<String> places = new ArrayList<>(lines(folder));
      String here = folder.toRealPath().toString();
      if (!places.contains(here)) {
        places.add(here);
        AtomicFile.writePrivate(folder.resolve(NAME), String.join("\n", places) + "\n");
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(FolderPlaces.class)
          .info("Can't note where {} is: {}", folder, e.toString());
    }
  }

  /** The other folders that now lie where this one has been. */
  static List<Path> others(Path folder) throws IOException {
    List<Path> others = new ArrayList<>();
    for (String line : lines(folder)) {
      try {
        Path place = Path.of(line);
        if (place.isAbsolute() && Files.isDirectory(place) && !Files.isSameFile(place, folder)) {
          others.add(place);
        }
      } catch (InvalidPathException damaged) {
        // The other lines may be sound.
      }
    }
    return others;
  }

  private static List<String> lines(Path folder) throws IOException {
    try {
      return new String(Files.readAllBytes(folder.resolve(NAME)), StandardCharsets.UTF_8)
          .lines()
          .toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }
}
