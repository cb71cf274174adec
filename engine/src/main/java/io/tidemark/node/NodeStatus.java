package io.tidemark.node;

import io.tidemark.cluster.Survival;
import io.tidemark.gossip.Trouble;
import io.tidemark.history.ScrubProgress;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.host.SavedIdentity;
import io.tidemark.ingest.Holds;
import io.tidemark.lane.UnavailableEntries;
import io.tidemark.recovery.folder.CopiedFolder;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.time.Stamp;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of itself and of the cluster.
 *
 * @param identity the cluster's present one, or {@link SavedIdentity#NONE}
 * @param parentIdentity the one before that, or {@link SavedIdentity#NONE}
 * @param adoptCode null unless an operator can adopt its folder
 * @param frontier the cluster's, as known here; {@code Micros.BEGINNING} if not yet
 * @param changesKnownBeforeMicros its layout has every accepted change that was proposed earlier
 * @param clock what the node's own clock claims, trusted or not; null if it knows no bound
 * @param narrowed the part of that which it stamps with; null if its clock is not trusted
 * @param clockJumpMicros how far ahead most clocks have jumped, while that is not believed; else 0
 * @param foundCode what {@link NodeService#found} needs; null unless the node waits for that
 * @param unavailableEntries what replays wait for in the lanes that this node holds
 * @param incomplete the windows that accepted losses have left incomplete in some partition
 * @param survival what may fail now, if each lane that goes on has replaced its absent holders
 * @param usualWaitMicros how long messages and writes queue on this node
 * @param trouble what is wrong with this node, even if all others have it too
 * @param impaired the nodes that have asked to be replaced, by name, as far as is known here
 */
public record NodeStatus(
    String node,
    int identity,
    int parentIdentity,
    ReplicaStatus copies,
    CopiedFolder.State folder,
    @Nullable String adoptCode,
    long frontier,
    long changesKnownBeforeMicros,
    List<String> heldBackBy,
    @Nullable Stamp clock,
    @Nullable Stamp narrowed,
    long clockJumpMicros,
    long nowMicros,
    boolean ownerCaughtUp,
    @Nullable String foundCode,
    List<UnavailableEntries> unavailableEntries,
    ScrubProgress laneScrub,
    ScrubProgress archiveScrub,
    Optional<ColdStatus> cold,
    Map<String, Holds.Hold> holds,
    List<IncompleteSpan> incomplete,
    Survival survival,
    long usualWaitMicros,
    Trouble trouble,
    Map<String, Trouble> impaired) {

  public boolean clockTrusted() {
    return narrowed != null;
  }

  public boolean ready() {
    return copies.ready();
  }

  /** Why it is not ready, in words; empty if it is. */
  public List<String> notReady() {
    return copies.notReady();
  }

  public boolean whole() {
    return copies.whole();
  }
}
