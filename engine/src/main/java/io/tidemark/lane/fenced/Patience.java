package io.tidemark.lane.fenced;

import io.tidemark.lane.Lane;
import io.tidemark.time.Micros;
import io.tidemark.time.SilenceLimit;

/** A lane's time limits. They stretch while elections are frequent, and shrink again in peace. */
final class Patience {
  private static final int NOBODY = -1;
  private static final int FREE_ELECTIONS = 2;
  private static final int MOST_DOUBLINGS = 3;
  private static final long LONGEST_PEACE = 5 * Micros.SECOND;

  private final AwakeClock clock;
  private final SilenceLimit leaderSilence = new SilenceLimit(Lane.IDLE_PERIOD);
  private int leader = NOBODY;
  private long leaderHeardAt = Micros.BEGINNING;
  private int formerLeader = NOBODY;
  private long formerLeaderHeardAt = Micros.BEGINNING;
  private int elections;
  private long changedAt;

  Patience(AwakeClock clock) {
    this.clock = clock;
  }

  void noteElection() {
    elections = Math.min(elections + 1, FREE_ELECTIONS + MOST_DOUBLINGS);
    changedAt = clock.now();
  }

  /** {@code delay} is how slow the links are. While they are slow, no election is forgotten. */
  void tick(long delay) {
    if (delay > silence() / 2) {
      changedAt = clock.now();
    } else if (elections > 0 && clock.now() - changedAt > peace()) {
      elections--;
      changedAt = clock.now();
    }
  }

  /** Notes entries, or a sign of life, from the lane's leader. */
  void heardLeader(int node) {
    if (node == leader) {
      noteSilenceSince(leaderHeardAt);
    } else {
      formerLeader = leader;
      formerLeaderHeardAt = leaderHeardAt;
    }
    leader = node;
    leaderHeardAt = clock.now();
  }

  /** Notes a report. One from a leader that has just been replaced shows that it was only late. */
  void heardReport(int node, boolean leads) {
    if (node == formerLeader) {
      noteSilenceSince(formerLeaderHeardAt);
      formerLeader = NOBODY;
    } else if (node == leader && !leads) {
      noteSilenceSince(leaderHeardAt);
      leader = NOBODY;
    }
  }

  /** A silence that no limit would have borne was a real failure, and no reason to wait longer. */
  private void noteSilenceSince(long heardAt) {
    if (clock.now() - heardAt < 2 * silence()) {
      leaderSilence.heard(clock.now(), clock.now() - heardAt);
    }
  }

  /** How long a leader may be silent. */
  long silence() {
    return stretched(400);
  }

  /**
   * When to give up on a leader that has just been heard. Silence holds nothing up until an entry
   * that finals wait for is due, so only then is a shorter one enough, for a leader that has been
   * punctual.
   */
  long leaderDeadline(long awaitedEntryDueAt) {
    long now = clock.now();
    long overdueAt = awaitedEntryDueAt + stretched(100);
    return overdueAt < now || elections > FREE_ELECTIONS
        ? now + silence()
        : Math.min(
            now + silence(), Math.max(overdueAt, now + leaderSilence.micros(now, silence())));
  }

  /** How much longer than their round trip a message and its answer may take between holders. */
  long contact() {
    return stretched(600);
  }

  /** How long a leader waits for an entry to be committed. */
  long commit() {
    return stretched(3_000);
  }

  /** How far a home node may lag, beyond its round trip, and still count as well. */
  long homeLag() {
    return stretched(300);
  }

  /** How long it must be well before it gets its lane back. */
  long probation() {
    return stretched(500);
  }

  /** So long without an election cancels one, or a node that fails often would slow takeovers. */
  private long peace() {
    return Math.min(LONGEST_PEACE, 4 * silence());
  }

  private long stretched(long millis) {
    return millis * Micros.MILLI << Math.max(0, elections - FREE_ELECTIONS);
  }
}
