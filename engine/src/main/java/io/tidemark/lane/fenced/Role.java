package io.tidemark.lane.fenced;

/** What a process is doing in a lane. */
sealed interface Role permits Role.Starting, Role.Follower, Leader {
  /** It has not been through {@link Admission}, so it neither votes nor takes entries. */
  enum Starting implements Role {
    STARTING
  }

  /**
   * It takes entries from the term's leader. It votes if the configuration names it, and is a
   * learner otherwise.
   *
   * @param adriftAt when it gives up on the term's leader, unless it hears from it again
   * @param abstainUntil it has stepped down as unfit, and must not be chosen again before then
   */
  record Follower(long adriftAt, long abstainUntil) implements Role {
    Follower waitingUntil(long time) {
      return new Follower(time, abstainUntil);
    }
  }
}
