package io.tidemark.lane.fenced;

import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.time.SilenceLimit;
import java.util.Optional;

/**
 * A lane's time limits. They stretch while elections are frequent, and shrink again when there are
 * none.
 */
final class ElectionTimeouts {
  private static final int FREE_ELECTIONS = 2;
  private static final int MAX_DOUBLINGS = 3;

  private record Heard(int node, long atMicros) {}

  private final AwakeClock clock;
  private final SilenceLimit leaderSilence = new SilenceLimit(Timing.HEARTBEAT_MICROS);
  private Optional<Heard> leader = Optional.empty();
  private Optional<Heard> formerLeader = Optional.empty();
  private long awaitedEntryDueAtMicros = Micros.BEGINNING;
  private int elections;
  private long changedAtMicros;

  ElectionTimeouts(AwakeClock clock) {
    this.clock = clock;
  }

  void noteElection() {
    elections = Math.min(elections + 1, FREE_ELECTIONS + MAX_DOUBLINGS);
    changedAtMicros = clock.nowMicros();
  }

  /**
   * {@code delayMicros} is how slow the links are. While they are slow, no election is forgotten.
   */
  void tick(long delayMicros) {
    if (delayMicros > silenceTimeoutMicros() / 2) {
      changedAtMicros = clock.nowMicros();
    } else if (elections > 0 && clock.nowMicros() - changedAtMicros > backoffDecayMicros()) {
      elections--;
      changedAtMicros = clock.nowMicros();
    }
  }

  /** Notes how soon the next entry is due, and the next that finals wait for. */
  void expectEntriesIn(long nextMicros, long awaitedMicros) {
    leaderSilence.expectWithin(nextMicros);
    awaitedEntryDueAtMicros = clock.nowMicros() + awaitedMicros;
  }

  /** Notes entries, or a sign of life, from the lane's leader. */
  void heardLeader(int node) {
    if (!endsSilenceOf(leader, node)) {
      formerLeader = leader;
    }
    leader = Optional.of(new Heard(node, clock.nowMicros()));
  }

  /** Notes a report. One from a leader that has just been replaced shows that it was only late. */
  void heardReport(int node, boolean leads) {
    if (endsSilenceOf(formerLeader, node)) {
      formerLeader = Optional.empty();
    } else if (!leads && endsSilenceOf(leader, node)) {
      leader = Optional.empty();
    }
  }

  /** A silence that no limit would have borne was a real failure, and no reason to wait longer. */
  private boolean endsSilenceOf(Optional<Heard> last, int sender) {
    if (last.isEmpty() || last.get().node() != sender) {
      return false;
    }
    long silenceMicros = clock.nowMicros() - last.get().atMicros();
    if (silenceMicros < 2 * silenceTimeoutMicros()) {
      leaderSilence.heard(clock.nowMicros(), silenceMicros);
    }
    return true;
  }

  /** How long a leader may be silent. */
  long silenceTimeoutMicros() {
    return stretched(4 * Timing.HEARTBEAT_MICROS);
  }

  /**
   * When to give up on a leader that has just been heard. Silence holds nothing up until an entry
   * that finals wait for is due, so only then is a shorter one enough, for a leader that has been
   * punctual.
   */
  long leaderDeadlineMicros() {
    long now = clock.nowMicros();
    long overdueAt = awaitedEntryDueAtMicros + stretched(Timing.HEARTBEAT_MICROS);
    return overdueAt < now || elections > FREE_ELECTIONS
        ? now + silenceTimeoutMicros()
        : Math.min(
            now + silenceTimeoutMicros(),
            Math.max(overdueAt, now + leaderSilence.micros(now, silenceTimeoutMicros())));
  }

  /** How much longer than their round trip a message and its answer may take between holders. */
  long contactTimeoutMicros() {
    return stretched(2 * Timing.ROUND_TRIP_MICROS);
  }

  /** How long a leader waits for an entry to be committed. */
  long commitTimeoutMicros() {
    return stretched(2 * Timing.SILENCE_MICROS);
  }

  /** How far a home node may lag, beyond its round trip, and still count as well. */
  long homeLagMicros(LanePeer home) {
    return stretched(Timing.ROUND_TRIP_MICROS) + home.lengthenedMicros();
  }

  /** How long it must be well before it gets its lane back. */
  long probationMicros() {
    return stretched(Timing.RETRY_MICROS);
  }

  /** So long without an election cancels one, or a node that fails often would slow takeovers. */
  private long backoffDecayMicros() {
    return Math.min(Timing.EXPIRY_MICROS, 4 * silenceTimeoutMicros());
  }

  private long stretched(long micros) {
    return micros << Math.max(0, elections - FREE_ELECTIONS);
  }
}
