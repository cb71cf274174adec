package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that a configuration is the one that a running chronyd has read: that none of its files,
 * by {@code include} or {@code confdir}, has been edited, added or removed since it started.
 */
final class ChronyFiles {
  private final Instant started;
  private final Set<Path> seen = new HashSet<>();

  private ChronyFiles(Instant started) {
    this.started = started;
  }

  /**
   * @throws IOException unless that can be shown
   */
  static void requireUnchangedSince(Instant started, Path config) throws IOException {
    new ChronyFiles(started).checkFile(config);
  }

  private void checkFile(Path file) throws IOException {
    if (!seen.add(file)) {
      return;
    }
    requireOlder(file);
    for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
      List<String> words = List.of(line.strip().split("\\s+", -1));
      for (String argument : words.subList(1, words.size())) {
        if (words.get(0).equalsIgnoreCase("confdir")) {
          checkFolder(Path.of(argument), "*.conf");
        } else if (words.get(0).equalsIgnoreCase("include") && !isPattern(argument)) {
          checkFile(Path.of(argument));
        } else if (words.get(0).equalsIgnoreCase("include")) {
          int slash = argument.lastIndexOf('/');
          checkFolder(Path.of(argument.substring(0, slash + 1)), argument.substring(slash + 1));
        }
      }
    }
  }

  private void checkFolder(Path folder, String pattern) throws IOException {
    if (isPattern(folder.toString())) {
      throw new IOException("the folders of " + folder + " can't be listed");
    } else if (folder.isAbsolute() && Files.notExists(folder)) {
      // Had it been removed, the folder above would show that.
      Path above = folder;
      while (above.getParent() != null && Files.notExists(above)) {
        above = above.getParent();
      }
      requireOlder(above);
      return;
    }
    requireOlder(folder);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, pattern)) {
      for (Path file : files) {
        checkFile(file);
      }
    }
  }

  private static boolean isPattern(String path) {
    return path.matches(".*[*?\\[].*");
  }

  /** A copy may keep a file's time of modification, but no program can set that of its change. */
  private void requireOlder(Path path) throws IOException {
    if (!path.isAbsolute()) {
      throw new IOException("'" + path + "' depends on the folder in which chronyd started");
    }
    for (Object time :
        List.of(
            Files.getLastModifiedTime(path),
            Files.getAttribute(path, "unix:ctime"),
            Files.getAttribute(path, "unix:ctime", LinkOption.NOFOLLOW_LINKS))) {
      // A process's start is known only to about a second.
      if (((FileTime) time).toInstant().minusSeconds(2).isAfter(started)) {
        throw new IOException(path + " has changed since chronyd started");
      }
    }
  }
}
