package io.tidemark.recovery;

import io.tidemark.recovery.folder.CopiedFolder;
import java.util.Optional;

/** All that decides what a node may do, at one moment. Each text is for an operator. */
public record RecoveryFacts(Identity identity, Folder folder, Loss loss) {
  /**
   * Which cluster the node belongs to.
   *
   * @param whyWaiting present while the node belongs to no cluster
   * @param foundCode present while it has not even heard of one
   * @param isConfirmed whether a peer has confirmed its identity since it started
   * @param conflict names a member whose folder is from another cluster
   */
  public record Identity(
      Optional<String> whyWaiting,
      Optional<String> foundCode,
      boolean isConfirmed,
      Optional<String> conflict) {
    public Identity {
      if (whyWaiting.isPresent() ? isConfirmed : foundCode.isPresent()) {
        throw new IllegalArgumentException("A node either waits for a cluster or has one.");
      }
    }
  }

  /**
   * How far its data folder can be trusted.
   *
   * @param finding says what is wrong with a folder that is not current, and is else empty
   * @param adoptCode present if the folder may only have been moved
   * @param hasCurrentLane false for a node that has started empty or on a backup, until it has
   *     caught up in some lane
   * @param isOwnLaneCaughtUp if so, it has heard from that lane's other holders since it started
   */
  public record Folder(
      CopiedFolder.State state,
      String finding,
      Optional<String> adoptCode,
      boolean hasCurrentLane,
      boolean isOwnLaneCaughtUp) {}

  /**
   * What it knows of accepted losses.
   *
   * @param givenUp present if the node knows that the cluster has gone on without its folder
   * @param unfinished present from when it freezes for a record until it has installed that
   */
  public record Loss(Optional<String> givenUp, Optional<String> unfinished) {}
}
