package io.tidemark.host;

import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Which cluster a data folder belongs to. Each fact is the name of an empty file, so that damage to
 * a file's contents can't change it.
 *
 * @param number the identity with which the cluster was founded, or {@link #NONE}
 * @param borrowed whether it was taken from a peer, and has never been confirmed
 * @param founding whether this folder was there when the cluster was founded, and its node has not
 *     yet seen every lane begin
 */
public record SavedIdentity(int number, boolean borrowed, boolean founding) {
  public static final int NONE = 0;

  private static final String FOLDER = "founding";
  private static final String AGREED = "agreed-";
  private static final String BORROWED = "borrowed-";
  private static final String OFFERED = "offered-";
  private static final String LATER = "later-";

  public SavedIdentity {
    if (number == NONE && (borrowed || founding)) {
      throw new IllegalArgumentException("Only an identity can be borrowed or founded.");
    }
  }

  /** A new cluster's identity. */
  public static int draw(RandomGenerator random) {
    return random.nextInt() | 1;
  }

  public static SavedIdentity read(Disk disk) throws IOException {
    List<String> names = disk.list(FOLDER);
    int agreed = numberIn(names, AGREED);
    int number = agreed != NONE ? agreed : numberIn(names, BORROWED);
    return new SavedIdentity(
        number,
        number != agreed,
        number != NONE && names.contains(OFFERED + Integer.toHexString(number)));
  }

  /** It may be repeated, and a crash in the middle leaves the old identity or this one. */
  public void write(Disk disk) throws IOException {
    if (founding) {
      disk.open(path(OFFERED)).close();
    }
    disk.open(path(borrowed ? BORROWED : AGREED)).close();
    if (!borrowed) {
      deleteAll(disk, BORROWED);
    }
  }

  /** From now on, this folder is no reason to take a lane that nobody knows for a new one. */
  public static void endFounding(Disk disk) throws IOException {
    deleteAll(disk, OFFERED);
  }

  /** The identity that the cluster has taken since its founding, or {@link #NONE}. */
  public static int readLater(Disk disk) throws IOException {
    return disk.list(FOLDER).stream()
        .filter(name -> name.matches(LATER + "[0-9a-f]{1,8}"))
        .mapToInt(name -> numberIn(List.of(name), LATER))
        .findFirst()
        .orElse(NONE);
  }

  /** The cluster's present identity, as far as the folder knows. */
  public static int readPresent(Disk disk) throws IOException {
    int later = readLater(disk);
    return later != NONE ? later : read(disk).number();
  }

  /** It may be repeated, and a crash in the middle leaves the old one or this one. */
  public static void writeLater(Disk disk, int identity) throws IOException {
    String wanted = LATER + Integer.toHexString(identity);
    List<String> names = disk.list(FOLDER);
    if (!names.contains(wanted)) {
      disk.open(FOLDER + "/" + wanted).close();
    }
    for (String name : names) {
      if (name.startsWith(LATER) && !name.equals(wanted)) {
        disk.delete(FOLDER + "/" + name);
      }
    }
  }

  private String path(String prefix) {
    return FOLDER + "/" + prefix + Integer.toHexString(number);
  }

  private static void deleteAll(Disk disk, String prefix) throws IOException {
    for (String name : disk.list(FOLDER)) {
      if (name.startsWith(prefix)) {
        disk.delete(FOLDER + "/" + name);
      }
    }
  }

  /** If one cluster's folder was copied over another's, the sum is the number of neither. */
  private static int numberIn(List<String> names, String prefix) {
    return names.stream()
        .filter(name -> name.matches(prefix + "[0-9a-f]{1,8}"))
        .mapToInt(name -> Integer.parseUnsignedInt(name.substring(prefix.length()), 16))
        .sum();
  }
}
