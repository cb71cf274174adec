package io.tidemark.views;

/**
 * One of the six times by which an event enters or leaves the frames of others. With the range L,
 * the frame of an event stamped [a, b] has one stamped [c, d]
 *
 * <pre>
 *               if it has entered        and has not left
 *   in value    its midpoint &lt;= mid      its midpoint &lt; mid - L
 *   surely      d &lt;= a                   c &lt; b - L
 *   perhaps     c &lt;= b                   d &lt; a - L
 * </pre>
 *
 * The law: whatever has left a frame has also entered it, so long as L is at least twice the widest
 * stamp. So each measure is what has entered, less what has left.
 */
enum FrameEdge {
  ENTERS_VALUE(Hop.FILED, true, Time.MIDPOINT, Time.MIDPOINT),
  LEAVES_VALUE(Hop.FILED, false, Time.MIDPOINT, Time.MIDPOINT),
  ENTERS_SURELY(Hop.ENDS | Hop.FITS, true, Time.LATEST, Time.EARLIEST),
  LEAVES_SURELY(Hop.ENDS | Hop.FITS, false, Time.EARLIEST, Time.LATEST),
  ENTERS_PERHAPS(Hop.BEGINS, true, Time.EARLIEST, Time.LATEST),
  LEAVES_PERHAPS(Hop.BEGINS, false, Time.LATEST, Time.EARLIEST);

  enum Time {
    EARLIEST,
    MIDPOINT,
    LATEST;

    long of(EventRecord event) {
      return this == EARLIEST
          ? event.earliest()
          : this == LATEST ? event.latest() : event.midpoint();
    }
  }

  /** Those of a term that decide its measure. */
  final int roles;

  final boolean enters;

  /** The time of the event whose frame it is. */
  final Time ofSubject;

  private final Time ofMember;

  FrameEdge(int roles, boolean enters, Time ofMember, Time ofSubject) {
    this.roles = roles;
    this.enters = enters;
    this.ofMember = ofMember;
    this.ofSubject = ofSubject;
  }

  /** The member has passed this edge of each frame whose {@link #ofSubject} is this or later. */
  long passedAt(EventRecord member, long rangeMicros) {
    return ofMember.of(member) + (enters ? 0 : rangeMicros + 1);
  }
}
