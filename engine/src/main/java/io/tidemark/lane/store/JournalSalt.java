package io.tidemark.lane.store;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A random number that goes into the checksum of each record's header, so that no producer can
 * spell a header in its events. It is kept twice, and either place is enough: a segment's first two
 * headers give it, and so does the name of an empty file such as {@code lanes/salt-0badcafe}. Its
 * calls block.
 */
final class JournalSalt {
  private static final String PREFIX = "salt-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{8}");

  private JournalSalt() {}

  static Optional<Integer> named(Disk disk) throws IOException {
    return names(disk).stream()
        .map(name -> HexFormat.fromHexDigits(name.substring(PREFIX.length())))
        .findFirst();
  }

  /** For a start: the salt with which that segment and all later ones are written. */
  static int choose(Host host, long segment) throws IOException {
    Disk disk = host.disk();
    Optional<Integer> inUse;
    try (JournalSegment newest = new JournalSegment(disk, segment)) {
      inUse = newest.saltOfFirstHeaders();
    }
    Optional<Integer> named = named(disk);
    int salt = inUse.or(() -> named).orElseGet(() -> host.random().nextInt());
    String name = PREFIX + HexFormat.of().toHexDigits(salt);
    try {
      disk.open(JournalSegment.FOLDER + "/" + name).close();
      for (String other : names(disk)) {
        if (!other.equals(name)) {
          disk.delete(JournalSegment.FOLDER + "/" + other);
        }
      }
    } catch (DiskUnavailableException e) {
      // A start on a full disk can do with the segment's own word.
      if (inUse.isEmpty()) {
        throw e;
      }
    }
    return salt;
  }

  private static List<String> names(Disk disk) throws IOException {
    return disk.list(JournalSegment.FOLDER).stream().filter(NAME.asMatchPredicate()).toList();
  }
}
