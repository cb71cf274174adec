package io.tidemark.server.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Asks Linux for the ids of the drives below a folder. They come from the drive or its hypervisor,
 * and so are in no snapshot. Those of partitions, logical volumes and file systems are.
 */
final class Drives {
  /** Where NVMe, SCSI and virtio show an id. Any user may read these. */
  private static final List<String> ID_FILES = List.of("wwid", "device/wwid", "serial");

  private Drives() {}

  /** None if they can't all be found, as on a network file system, ZFS or btrfs. */
  static Set<String> below(Path folder) {
    try {
      return of(Path.of("/sys"), (Long) requireNonNull(Files.getAttribute(folder, "unix:dev")));
    } catch (IOException | UnsupportedOperationException e) {
      return Set.of();
    }
  }

  /** {@code device} is a file's {@code st_dev}. */
  static Set<String> of(Path sysfs, long device) {
    long major = ((device >>> 8) & 0xfff) | ((device >>> 32) & 0xfffff000L);
    long minor = (device & 0xff) | ((device >>> 12) & 0xffffff00L);
    Set<String> ids = new TreeSet<>();
    try {
      return addAll(sysfs.resolve("dev/block/" + major + ":" + minor), ids) ? ids : Set.of();
    } catch (IOException e) {
      return Set.of();
    }
  }

  /** Whether each drive below that device has an id. */
  private static boolean addAll(Path link, Set<String> ids) throws IOException {
    Path device = link.toRealPath();
    if (Files.exists(device.resolve("partition"))) {
      return addAll(requireNonNull(device.getParent()), ids);
    }
    List<Path> parts = List.of();
    if (Files.isDirectory(device.resolve("slaves"))) {
      try (Stream<Path> listed = Files.list(device.resolve("slaves"))) {
        parts = listed.toList();
      }
    }
    if (parts.isEmpty()) {
      Optional<String> id = idOf(device);
      id.ifPresent(ids::add);
      return id.isPresent();
    }
    for (Path part : parts) {
      if (!addAll(part, ids)) {
        return false;
      }
    }
    return true;
  }

  /** An error is no reason to try the next file, whose id would look like that of another drive. */
  private static Optional<String> idOf(Path drive) throws IOException {
    for (String name : ID_FILES) {
      if (Files.exists(drive.resolve(name))) {
        String id = Files.readString(drive.resolve(name), StandardCharsets.ISO_8859_1).trim();
        return Optional.of(id).filter(text -> !text.isEmpty());
      }
    }
    return Optional.empty();
  }
}
