package io.tidemark.read;

import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Availability;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import java.util.stream.IntStream;

/**
 * Tells when some lane may be saving events out of this node's reach, so that its zeros would make
 * a busy key look quiet. Only a lane's home takes events, and it needs most of the lane's holders.
 * An old frontier alone is no reason: under a hold or {@code grace}, or while a lane's home is in
 * reach, all saved events still arrive and count. See journal/reads-in-a-cut.md.
 */
public final class LaneSilence {
  private final Host host;
  private final CheckedClock clock;
  private final FailureDetector peers;
  private final ClusterProgress progress;

  /** The last monotonic time at which some lane may have been saving out of reach. */
  private long outOfReachAtMicros = Micros.BEGINNING;

  public LaneSilence(
      Host host, CheckedClock clock, FailureDetector peers, ClusterProgress progress) {
    this.host = host;
    this.clock = clock;
    this.peers = peers;
    this.progress = progress;
  }

  Host host() {
    return host;
  }

  ClusterProgress progress() {
    return progress;
  }

  /** Call it several times a second, since no read may come until a cut has ended. */
  public void review() {
    if (isSomeLaneOutOfReach(progress.frontier())) {
      outOfReachAtMicros = host.loop().nowMicros();
    }
  }

  /** Whether results with that frontier may lack events that were saved out of reach. */
  public boolean mayHideEvents(long frontier) {
    return clock.mayHaveSlept() || isSomeLaneOutOfReach(frontier) || awaitsEventsOfCut(frontier);
  }

  /**
   * Nodes are heard again before the events that they have saved arrive. The frontier shows when
   * those have. A hold keeps it from doing so, and so the wait has an end.
   */
  private boolean awaitsEventsOfCut(long frontier) {
    Settings settings = host.layout().settings();
    long agoMicros = host.loop().nowMicros() - outOfReachAtMicros;
    return agoMicros < settings.paced(Timing.GIVE_UP_MICROS)
        && frontier + settings.graceMicros() < clock.estimateMicros() - agoMicros - limitMicros();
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
