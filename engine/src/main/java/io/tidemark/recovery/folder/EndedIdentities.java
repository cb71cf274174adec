package io.tidemark.recovery.folder;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.SavedIdentity;
import java.io.IOException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The identities that a node has left for good on this machine. Each is the name of an empty file
 * beside the marks and notes. Those are kept apart by identity, so they alone would let a snapshot
 * of the parent's last moment pass for current. Its calls block.
 *
 * @param data the folder of the node's present identity
 * @param parents those that its records show to be over
 */
public record EndedIdentities(Disk data, List<Integer> parents) {
  private static final String PREFIX = "ended-";

  /** Whether that folder is of such an identity. A note that can't be read only says less. */
  static boolean include(Disk data) throws IOException {
    String path = path(SavedIdentity.readPresent(data));
    if (data.markFolder().isPresent() && data.markFolder().get().exists(path)) {
      return true;
    }
    return notes(data, false).stream().anyMatch(folder -> isNoted(folder, path));
  }

  private static boolean isNoted(Disk folder, String path) {
    try {
      return folder.exists(path);
    } catch (IOException | DiskUnavailableException e) {
      return false;
    }
  }

  /** Takes an operator's word. Returns whether every place has it now. */
  public static boolean declare(Disk data, Collection<Integer> identities) {
    boolean isEverywhere = true;
    for (Disk folder :
        Stream.concat(data.markFolder().stream(), notes(data, true).stream()).toList()) {
      try {
        add(folder, identities);
      } catch (IOException | DiskUnavailableException e) {
        isEverywhere = false;
      }
    }
    return isEverywhere;
  }

  /** For a folder that takes part in its cluster. */
  void mark() throws IOException {
    update(data.markFolder().orElseThrow());
  }

  /** The same for the notes. Returns why that failed, if it did. */
  Optional<String> note() {
    Optional<String> failure = Optional.empty();
    for (Disk folder : notes(data, true)) {
      try {
        update(folder);
      } catch (IOException | DiskUnavailableException e) {
        failure = Optional.of(String.valueOf(e.getMessage()));
      }
    }
    return failure;
  }

  /** An emptied node may have gone back to its parent. Its own mark then outdates the others. */
  private void update(Disk folder) throws IOException {
    add(folder, parents);
    String own = path(SavedIdentity.readPresent(data));
    if (folder.exists(own)) {
      folder.delete(own);
    }
  }

  private static void add(Disk folder, Collection<Integer> identities) throws IOException {
    for (int identity : identities) {
      if (!folder.exists(path(identity))) {
        folder.open(path(identity)).close();
      }
    }
  }

  private static List<Disk> notes(Disk data, boolean mayCreate) {
    return Stream.concat(data.noteFolder().stream(), data.noteFolderInMemory(mayCreate).stream())
        .toList();
  }

  private static String path(int identity) {
    return PREFIX + HexFormat.of().toHexDigits(identity);
  }
}
