package io.tidemark.history;

import io.tidemark.host.Disk;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The drafts and open files of a series that are of no more use. They are deleted in a job of their
 * own, so that giving one up can't fail. Any thread may add to them.
 */
final class Leftovers {
  private final Disk disk;
  private final Set<String> paths = new ConcurrentSkipListSet<>();

  Leftovers(Disk disk) {
    this.disk = disk;
  }

  void add(String path) {
    paths.add(path);
  }

  /** The file is in use after all. */
  void keep(String path) {
    paths.remove(path);
  }

  boolean contains(String path) {
    return paths.contains(path);
  }

  boolean isEmpty() {
    return paths.isEmpty();
  }

  void deleteAll() throws IOException {
    for (String path : paths) {
      disk.delete(path);
      paths.remove(path);
    }
  }
}
