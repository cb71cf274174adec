package io.tidemark.lane.fenced;

/**
 * The rule for a disk that may be old or empty, which is every disk at every start. A holder takes
 * no part until it has heard from all the others, or from one that holds its {@link Pledge}. Their
 * best log is its floor: until it has caught up, it backs no log below that.
 *
 * <p>The rule covers one lost disk. If a majority is blank while the lane has a history, entries
 * that only they held are gone, so the blank ones stay out until an operator allows a salvage.
 */
final class Admission {
  private final Holders holders;
  private final Replica replica;
  private final Pledge pledge;
  private final long salvageAt;
  private boolean admitted;
  private boolean stranded;
  private boolean caughtUp;

  /** {@code salvageAt} is the frontier in this folder's {@link SalvageMark}, or 0. */
  Admission(Holders holders, Replica replica, Pledge pledge, long salvageAt) {
    this.holders = holders;
    this.replica = replica;
    this.pledge = pledge;
    this.salvageAt = salvageAt;
  }

  /** To be called when the copy or a peer's report has changed. */
  void review() {
    if (caughtUp || !(holders.allHeardFrom() || pledge.vouchedFor())) {
      return;
    }
    boolean blank = replica.state().blank();
    stranded =
        blank
            && holders.count(report -> report.is(Report.BLANK)) + 1 >= holders.majority
            && holders.count(report -> report.end().number() > 0) > 0
            && holders.count(report -> report.is(Report.SALVAGED)) == 0
            && !salvaged();
    admitted = !stranded;
    if (admitted && blank && replica.end().covers(holders.floor())) {
      replica.markWhole();
    }
    caughtUp =
        admitted
            && replica.saved().abreast()
            && !replica.saved().blank()
            && replica.end().covers(holders.floor());
  }

  /** Whether it may take entries. */
  boolean admitted() {
    return admitted;
  }

  /** A new lane's first voters must not look blank afterwards, or it could strand itself. */
  boolean votes() {
    return admitted && replica.state().blank() == replica.saved().blank();
  }

  boolean stranded() {
    return stranded;
  }

  boolean caughtUp() {
    return caughtUp;
  }

  Position floor() {
    return caughtUp ? Position.START : holders.floor();
  }

  /** Whether this folder's mark is in force. It is spent once the lane has gone on from it. */
  boolean salvaged() {
    return isAhead(salvageAt);
  }

  /** The frontier that any holder's mark demands and the lane has not yet reached, or 0. */
  long resumeAt() {
    long frontier = Math.max(salvageAt, holders.highest(Report::resumeAt));
    return isAhead(frontier) ? frontier : 0;
  }

  private boolean isAhead(long frontier) {
    return frontier > 0 && frontier > replica.log.frontierAt(replica.log.committed());
  }
}
