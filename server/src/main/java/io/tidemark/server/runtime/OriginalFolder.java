package io.tidemark.server.runtime;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.recovery.folder.FolderCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The folder from which a data folder was copied, still in its place on this machine. A node that
 * started on it would take it for current. Its calls fail by {@link SetupException}.
 *
 * @param isLater whether its node has run on it since the copy was made
 */
public record OriginalFolder(Path path, boolean isLater) {
  public static List<OriginalFolder> of(Path copy) {
    try {
      Disk ours = FolderDisk.forReading(copy);
      List<OriginalFolder> originals = new ArrayList<>();
      for (Path place : FolderPlaces.others(copy)) {
        Disk theirs = FolderDisk.forReading(place);
        OptionalLong serial =
            isSameNode(ours, theirs) ? FolderCheck.serialIfOriginal(theirs) : OptionalLong.empty();
        if (serial.isPresent()) {
          long copied = FolderCheck.serial(ours).orElse(Long.MAX_VALUE);
          originals.add(new OriginalFolder(place, serial.getAsLong() > copied));
        }
      }
      return originals;
    } catch (IOException | DiskUnavailableException | UnusableFolderException e) {
      throw new SetupException("Can't look for the original of " + copy + ". " + e.getMessage(), e);
    }
  }

  private static boolean isSameNode(Disk ours, Disk theirs) throws IOException {
    if (SavedIdentity.readPresent(ours) != SavedIdentity.readPresent(theirs)) {
      return false;
    }
    Optional<Integer> node = SavedCluster.read(ours).map(SavedCluster::node);
    return node.isPresent() && node.equals(SavedCluster.read(theirs).map(SavedCluster::node));
  }

  /** Why the copy can't have been only moved. */
  public Optional<String> objection() {
    return isLater || StoppedFolder.at(path).isEmpty()
        ? Optional.of(
            "The node has run on %s since that was copied. Stop it, and copy it again."
                .formatted(path))
        : Optional.empty();
  }

  /** From now on it counts as a copy. Nothing in it is deleted. */
  public void retire() {
    StoppedFolder.at(path)
        .orElseThrow(() -> new SetupException("A node has just started on " + path + "."))
        .declareBackup();
  }
}
