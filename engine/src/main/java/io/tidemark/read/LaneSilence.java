package io.tidemark.read;

import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.owner.Owner;
import io.tidemark.time.Micros;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Tells when some lane may be saving events out of this node's reach, so that its zeros would make
 * a busy key look quiet. Only a lane's home takes events, and it needs most of the lane's holders.
 * An old frontier alone is no reason: under a hold or {@code grace}, or while a lane's home is in
 * reach, all saved events still arrive and count. See journal/reads-in-a-cut.md.
 */
public final class LaneSilence {
  /** A barrier that no owner reaches. */
  private static final long NOT_RAISED = Long.MAX_VALUE;

  private final Host host;
  private final CheckedClock clock;
  private final FailureDetector peers;
  private final ClusterProgress progress;
  private final Owner owner;
  private final LongSupplier raiseBarrier;

  /** The last monotonic time at which some lane may have been saving out of reach. */
  private long outOfReachAtMicros = Micros.BEGINNING;

  /** One that was raised after that time, or 0 if there has been no such time. */
  private long barrier;

  private long reviewedAtMicros = Micros.NEVER;
  private boolean hasStarted;

  public LaneSilence(
      Host host,
      CheckedClock clock,
      FailureDetector peers,
      ClusterProgress progress,
      Owner owner,
      LongSupplier raiseBarrier) {
    this.host = host;
    this.clock = clock;
    this.peers = peers;
    this.progress = progress;
    this.owner = owner;
    this.raiseBarrier = raiseBarrier;
  }

  /** Call it several times a second, since no read may come until a cut has ended. */
  public void review() {
    // Until then all peers are silent, and an owner has its own rule for when it has caught up.
    hasStarted = hasStarted || owner.caughtUp() || !owner.caughtUpPartitions().isEmpty();
    if (hasStarted && isCutOff()) {
      outOfReachAtMicros = host.loop().nowMicros();
      barrier = NOT_RAISED;
    } else {
      barrier = barrier == NOT_RAISED ? raiseBarrier.getAsLong() : barrier;
      owner.followBarrier(barrier);
    }
    reviewedAtMicros = host.loop().nowMicros();
  }

  /** Whether no read of the present can be trusted here, whatever its partition. */
  boolean isCutOff() {
    return clock.mayHaveSlept() || wasPaused() || isSomeLaneOutOfReach(progress.frontier());
  }

  /**
   * For a read of the partition that begins now. Given the frontier of its results, the test says
   * whether those may lack events that were saved out of reach.
   */
  public LongPredicate mayHideEvents(int partition) {
    long takenBarrier = owner.takenBarrier(partition);
    return frontier ->
        clock.mayHaveSlept()
            || (frontier != Micros.NEVER && wasPaused())
            || isSomeLaneOutOfReach(frontier)
            || (takenBarrier < barrier && !hasPassedCut(frontier));
  }

  /** After a pause, old messages can make all peers look heard before the next review. */
  private boolean wasPaused() {
    return host.loop().nowMicros() - reviewedAtMicros > limitMicros()
        && host.layout().members().length > 1;
  }

  /**
   * Nodes are heard again before the events that they have saved arrive. The frontier shows when
   * those have, unless a hold keeps it back. The barrier shows it then too, but a little later.
   */
  private boolean hasPassedCut(long frontier) {
    long agoMicros = host.loop().nowMicros() - outOfReachAtMicros;
    return frontier + host.layout().settings().graceMicros() >= clock.estimateMicros() - agoMicros;
  }

  /** A recent frontier has come from every lane, so it settles the usual case at no cost. */
  private boolean isSomeLaneOutOfReach(long frontier) {
    long now = clock.estimateMicros();
    if (frontier >= now - limitMicros()) {
      return false;
    }
    Layout layout = host.layout();
    int[] silent = IntStream.of(layout.members()).filter(this::isSilent).toArray();
    if (silent.length == 0) {
      return false;
    }
    // A lane that has gone on here since the last node fell silent can't go on elsewhere. News of
    // one lane may take seconds, so it need not be recent as well.
    long silenceMicros = IntStream.of(silent).mapToLong(peers::silenceMicros).min().orElseThrow();
    long sinceMicros = now - Math.max(limitMicros(), silenceMicros - limitMicros());
    return IntStream.of(silent)
        .filter(lane -> layout.countedFrom(lane) != Micros.NEVER)
        .filter(lane -> progress.quorumAtMicros(lane) < sinceMicros)
        .anyMatch(
            lane -> mayHaveQuorumAmong(silent.length, lane, now - progress.quorumAtMicros(lane)));
  }

  /**
   * Only its holders know for sure who holds a lane. So once news of a quorum is overdue, any
   * silent nodes may be those.
   */
  private boolean mayHaveQuorumAmong(int silentNodes, int lane, long unheardMicros) {
    Layout layout = host.layout();
    if (2 * silentNodes <= layout.holders(lane).length) {
      return false;
    }
    long newsMicros = layout.settings().paced(2 * progress.longestGapMicros());
    if (unheardMicros > limitMicros() + newsMicros) {
      return true;
    }
    long replacedMicros =
        unheardMicros + layout.settings().paced(layout.settings().awayAfterMicros());
    int[] lastHolders =
        layout.holders(
            lane,
            Availability.of(node -> peers.silenceMicros(node) < replacedMicros, node -> true));
    return 2 * IntStream.of(lastHolders).filter(this::isSilent).count() > lastHolders.length;
  }

  private boolean isSilent(int node) {
    return node != host.self()
        && !peers.isGone(node)
        && (peers.silenceMicros(node) > limitMicros() || !peers.isHeardOrGone(node));
  }

  private long limitMicros() {
    return host.layout().settings().paced(Timing.FAILOVER_MICROS);
  }
}
