package io.tidemark.lane.fenced;

import io.tidemark.host.Disk;
import io.tidemark.lane.store.JournalReader;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * An operator's leave for a lane to go on from this folder's copy, though a majority of its disks
 * is lost. It is an empty file, named for the lane and for the frontier at which it resumes.
 */
public final class SalvageMark {
  private static final String FOLDER = "salvage";
  private static final Pattern NAME = Pattern.compile("lane-(\\d{1,9})-from-(\\d{1,18})");

  private SalvageMark() {}

  /** Whether the folder has a copy of the lane that was once whole, and so can be gone on from. */
  public static boolean survives(JournalReader journal, int lane) {
    return journal.votedFor(lane) != Replica.BLANK && journal.last(lane) > 0;
  }

  /** {@code frontier} must be above any that the lost disks may have promised. */
  public static void write(Disk disk, int lane, long frontier) throws IOException {
    disk.open(FOLDER + "/lane-" + lane + "-from-" + frontier).close();
  }

  /** The lane's highest frontier in any mark, or 0. */
  static long read(Disk disk, int lane) throws IOException {
    return disk.list(FOLDER).stream()
        .map(NAME::matcher)
        .filter(name -> name.matches() && Integer.parseInt(name.group(1)) == lane)
        .mapToLong(name -> Long.parseLong(name.group(2)))
        .max()
        .orElse(0);
  }
}
