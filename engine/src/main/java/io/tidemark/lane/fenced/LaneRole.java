package io.tidemark.lane.fenced;

import io.tidemark.host.Host;

/**
 * What a process is doing in a lane. Each role has its own state, and its own steps of the
 * protocol.
 *
 * <pre>
 *              admitted                elected
 *  Starting  ------------>  Follower  ------------------------------>  Leader
 *     ^                        |      <------------------------------    |
 *     |                        |       a newer term or configuration,    |
 *     |                        |       or it can't go on                 |
 *     +------------------------+-----------------------------------------+
 *                          its incarnation is fenced
 * </pre>
 */
abstract sealed class LaneRole permits LaneRole.Starting, LaneFollower, LaneLeader {
  final FencedLane lane;
  final Host host;
  final AwakeClock clock;
  final LaneReplica replica;
  final LaneHolders holders;
  final ElectionTimeouts timeouts;

  LaneRole(FencedLane lane) {
    this.lane = lane;
    host = lane.shared.host();
    clock = lane.shared.clock();
    replica = lane.replica;
    holders = lane.holders;
    timeouts = lane.timeouts;
  }

  /** Does what is due, after any message, sync or tick. It may call {@link FencedLane#become}. */
  abstract void step();

  /** The log has just been fenced at a higher term. */
  abstract void onNewTerm();

  /** What this process now says of itself. */
  abstract HolderReport report();

  /** It has not been through {@link VoterRecovery}, so it neither votes nor takes entries. */
  static final class Starting extends LaneRole {
    Starting(FencedLane lane) {
      super(lane);
    }

    @Override
    void step() {
      if (lane.recovery.admitted()) {
        LaneFollower follower = lane.become(new LaneFollower(lane, replica.log.term(), 0));
        follower.awaitLeader();
        follower.step();
      }
    }

    @Override
    void onNewTerm() {}

    @Override
    HolderReport report() {
      return lane.reporter.report(0);
    }
  }
}
