package io.tidemark.lane.fenced;

/** What a process is doing in a lane. */
sealed interface LaneRole permits LaneRole.Starting, LaneRole.Follower, LaneLeader {
  /** It has not been through {@link VoterRecovery}, so it neither votes nor takes entries. */
  enum Starting implements LaneRole {
    STARTING
  }

  /**
   * It takes entries from the term's leader. It votes if the configuration names it, and is a
   * learner otherwise.
   *
   * @param leaderlessAtMicros when it gives up on the term's leader, unless it hears from it again
   * @param abstainUntilMicros it has stepped down as unfit, and must not be chosen again before
   *     then
   */
  record Follower(long leaderlessAtMicros, long abstainUntilMicros) implements LaneRole {
    Follower waitingUntil(long timeMicros) {
      return new Follower(timeMicros, abstainUntilMicros);
    }
  }
}
