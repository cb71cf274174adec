package io.tidemark.server.runtime;

import io.tidemark.cluster.Layout;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.store.SavedCluster;
import io.tidemark.membership.SavedChanges;
import io.tidemark.recovery.folder.FolderCheck;
import io.tidemark.recovery.folder.FolderFinding;
import io.tidemark.recovery.folder.FolderReport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The data folder of a node that is not running, for a command that leaves an operator's word in
 * it. Its calls fail by {@link SetupException}.
 */
public final class StoppedFolder {
  private final Path path;
  private final FolderDisk disk;

  private StoppedFolder(Path path, FolderDisk disk) {
    this.path = path;
    this.disk = disk;
  }

  /**
   * Empty if this machine has no such folder, or a node runs on it. All nodes may have one path,
   * each on its own machine, so it is also empty if the folder says that it is another node's.
   */
  public static Optional<StoppedFolder> of(ClusterFile file, Path config, String name) {
    Path path = file.dataFolderFor(name);
    return at(path, new FolderDisk(path).ofNode(file, config, name))
        .filter(folder -> folder.nodeName().map(name::equals).orElse(true));
  }

  /** The same for a folder whose cluster file is not at hand. */
  static Optional<StoppedFolder> at(Path path) {
    return at(path, new FolderDisk(path));
  }

  private static Optional<StoppedFolder> at(Path path, FolderDisk disk) {
    if (!Files.isDirectory(path)) {
      return Optional.empty();
    }
    try (Closeable lock = disk.lock()) {
      return lock == null ? Optional.empty() : Optional.of(new StoppedFolder(path, disk));
    } catch (IOException e) {
      throw new SetupException("Can't use " + path + ": " + e, e);
    }
  }

  /** Empty if the folder does not say. Any later call reports why it can't be read. */
  private Optional<String> nodeName() {
    try {
      return SavedCluster.read(disk).map(saved -> saved.cluster().name(saved.node()));
    } catch (IOException | DiskUnavailableException | UnusableFolderException unreadable) {
      return Optional.empty();
    }
  }

  public Path path() {
    return path;
  }

  /** As {@link FolderCheck#adopt}. */
  public Optional<String> adopt(boolean dryRun) {
    return whileLocked(() -> FolderCheck.adopt(disk, dryRun));
  }

  /**
   * As {@link FolderCheck#looksCurrent}. A folder that last ran with a cold store may lack what it
   * has left to that.
   */
  public boolean looksComplete(boolean hasColdStore) {
    return whileLocked(
        () ->
            FolderCheck.looksCurrent(disk)
                && (hasColdStore
                    || SavedCluster.read(disk)
                        .flatMap(saved -> saved.cluster().settings().cold().url())
                        .isEmpty()));
  }

  /** With the changes that its node had saved, if it had saved any. */
  public Optional<Layout> layout() {
    return whileLocked(() -> SavedChanges.read(disk).map(SavedChanges::layout));
  }

  /** As {@link FolderCheck#report}. */
  public Optional<FolderReport> report() {
    return whileLocked(() -> FolderCheck.report(disk));
  }

  /** From now on it counts as a copy. */
  public void declareBackup() {
    declare(FolderFinding.COPY);
  }

  /** From now on it counts as an old copy, which can't be adopted. */
  public void declareReverted() {
    declare(FolderFinding.OLD_COPY);
  }

  private void declare(FolderFinding finding) {
    whileLocked(
        () -> {
          FolderCheck.declare(disk, finding);
          return true;
        });
  }

  private <T> T whileLocked(DiskCalls.Call<T> call) {
    try (Closeable lock = disk.lock()) {
      if (lock == null) {
        throw new SetupException("A node has just started on " + path + ". Run this again.");
      }
      requireOwner();
      return call.make();
    } catch (IOException | DiskUnavailableException | UnusableFolderException e) {
      throw new SetupException("Can't use " + path + ". " + e.getMessage(), e);
    }
  }

  /** The node could not read what another user writes, and a chown would break the new seal. */
  private void requireOwner() throws IOException {
    Path probe = Files.createTempFile(path, "owner", null);
    try {
      var owner = Files.getOwner(path.resolve("lock"));
      if (!Files.getOwner(probe).equals(owner)) {
        throw new SetupException("Run this as %s, who owns %s.".formatted(owner.getName(), path));
      }
    } finally {
      Files.delete(probe);
    }
  }
}
