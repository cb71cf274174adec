package io.tidemark.lane.fenced;

import io.tidemark.lane.fenced.MembershipPolls.Poll;
import java.util.function.IntPredicate;

/**
 * Asks the voters of this node's own lane whether this process is still the node's newest. Every
 * process is admitted there before it is whole, so they know. If this one has been replaced, their
 * answer halts it, and the check never passes.
 */
final class ReplacementCheck implements Admission.Guard {
  private final MembershipPolls polls;
  private final Holders home;
  private final Admission atHome;
  private final Incarnation onOwnDisk;
  private final Runnable onAnswer;
  private Poll poll;
  private Incarnation subject = Incarnation.NONE;

  /**
   * @param home the nodes of this node's own lane
   * @param atHome this process's admission to that lane
   * @param onOwnDisk the node's incarnation in the guarded lane, when this process opened that
   */
  ReplacementCheck(
      MembershipPolls polls,
      Holders home,
      Admission atHome,
      Incarnation onOwnDisk,
      Runnable onAnswer) {
    this.polls = polls;
    this.home = home;
    this.atHome = atHome;
    this.onOwnDisk = onOwnDisk;
    this.onAnswer = onAnswer;
  }

  /** A process that is still starting claims in all of its lanes at once, but not above a fence. */
  @Override
  public boolean mayOvertake(Incarnation rival) {
    if (!atHome.admitted()) {
      return !rival.isFenced();
    }
    return !rival.isFenced() && rival.number() <= onOwnDisk.number() || passesAfterSeeing(rival);
  }

  /**
   * A later process finds this claim in its {@link LaneDirectory}, and an earlier one is found
   * here.
   */
  @Override
  public boolean mayLearn(Incarnation own) {
    return atHome.admitted() && passesAfterSeeing(own);
  }

  /** Only answers count that were given after the first call with that incarnation. */
  private boolean passesAfterSeeing(Incarnation incarnation) {
    if (poll == null || !incarnation.equals(subject)) {
      closePoll();
      poll = polls.open(home.lane, onAnswer);
      subject = incarnation;
    }
    // A voter that is still starting may answer from a disk that has forgotten the replacement.
    IntPredicate knows = node -> poll.hasAnswer(node) && poll.answer(node).admitted();
    if (home.configuration().isQuorum(knows.or(node -> node == home.self))
        || home.hasHeardAll(poll::hasAnswer)) {
      closePoll();
      return true;
    }
    home.configuration().voters().stream().filter(node -> !poll.hasAnswer(node)).forEach(poll::ask);
    return false;
  }

  private void closePoll() {
    if (poll != null) {
      poll.close();
      poll = null;
    }
  }
}
