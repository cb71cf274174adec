package io.tidemark.lane.fenced;

import io.tidemark.lane.fenced.MembershipPolls.Poll;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process that has been replaced out of lanes in which its replacement has no part.
 *
 * <p>It asks the voters of this node's own lane whether this process is still the node's newest.
 * Every process is admitted there before it is whole, so they know. If this one has been replaced,
 * their answer halts it, and the check never passes.
 */
final class ReplacementCheck {
  private final MembershipPolls polls;
  private final LaneHolders home;
  private final VoterRecovery atHome;
  private final Incarnation onOwnDisk;
  private final Runnable onAnswer;
  private @Nullable Poll poll;
  private Incarnation subject = Incarnation.NONE;

  /**
   * @param ownLane this node's own lane
   * @param onOwnDisk the node's incarnation in the guarded lane, when this process opened that
   */
  ReplacementCheck(FencedLane ownLane, Incarnation onOwnDisk, Runnable onAnswer) {
    polls = ownLane.shared.polls();
    home = ownLane.holders;
    atHome = ownLane.recovery;
    this.onOwnDisk = onOwnDisk;
    this.onAnswer = onAnswer;
  }

  /**
   * Whether this process may now claim above that incarnation of its node. One that is still
   * starting claims in all of its lanes at once, but not above a fence. For that it does not wait
   * to be admitted to its own lane, whose voters may be waiting in the same way for it. It is
   * enough that they have all saved its claim there.
   */
  boolean mayOvertake(Incarnation rival) {
    return (!rival.isFenced() && (!atHome.admitted() || rival.number() <= onOwnDisk.number()))
        || passesAfterSeeing(rival);
  }

  /**
   * Whether it may now be admitted as a learner, whose claim a quorum has saved. A later process
   * finds this claim in its {@link LaneDirectory}, and an earlier one is found here.
   */
  boolean mayLearn(Incarnation own) {
    return atHome.admitted() && passesAfterSeeing(own);
  }

  /** Only answers count that were given after the first call with that incarnation. */
  private boolean passesAfterSeeing(Incarnation incarnation) {
    if (poll == null || !incarnation.equals(subject)) {
      closePoll();
      poll = polls.open(home.lane, onAnswer);
      subject = incarnation;
    }
    Poll asked = poll;
    // A voter that is still starting may answer from a disk that has forgotten the replacement.
    IntPredicate knows = node -> asked.hasAnswer(node) && asked.answer(node).admitted();
    IntPredicate answered =
        atHome.admitted() ? asked::hasAnswer : node -> hasSavedClaim(asked, node);
    if ((atHome.admitted() && home.configuration().isQuorum(knows.or(node -> node == home.self)))
        || (home.maySendReports() && home.hasHeardEnough(answered))) {
      closePoll();
      return true;
    }
    home.configuration().voters().stream().filter(node -> !answered.test(node)).forEach(asked::ask);
    return false;
  }

  /** As in an admission, the word of a voter's process that has been replaced does not count. */
  private boolean hasSavedClaim(Poll poll, int voter) {
    if (!poll.hasAnswer(voter)) {
      return false;
    }
    LaneMembership answer = poll.answer(voter).membership();
    return answer.incarnationOf(home.self).equals(home.own())
        && answer.incarnationOf(voter).number()
            >= home.replica.saved().membership().incarnationOf(voter).number();
  }

  private void closePoll() {
    if (poll != null) {
      poll.close();
      poll = null;
    }
  }
}
