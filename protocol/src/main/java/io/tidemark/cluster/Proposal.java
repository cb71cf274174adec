package io.tidemark.cluster;

import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;

/**
 * A change as it is saved in a lane. Like an event, it has a time that the lane's frontier had not
 * yet passed, so a node whose frontier has passed that time has seen every earlier proposal.
 *
 * @param id a random number, which tells proposals of the same time apart
 */
public record Proposal(long timeMicros, long id, MemberChange change) {
  /** The order in which all nodes judge proposals. */
  public static final Comparator<Proposal> ORDER =
      Comparator.comparingLong(Proposal::timeMicros).thenComparingLong(Proposal::id);

  /** As a layout's history has it, which clients read too: without what only served to judge it. */
  public Proposal asAccepted() {
    return change instanceof MemberChange.Activate activate
        ? new Proposal(timeMicros, id, new MemberChange.Activate(activate.nodes()))
        : this;
  }

  public WireWriter writeTo(WireWriter out) {
    return change.writeTo(out.int64(timeMicros).int64(id));
  }

  public static Proposal read(WireReader in) {
    return read(in.int64(), in);
  }

  /** Reads what follows its time. */
  static Proposal read(long timeMicros, WireReader in) {
    if (timeMicros <= Micros.BEGINNING || timeMicros >= Micros.NEVER) {
      throw new MalformedException("A proposal's time is out of range.");
    }
    return new Proposal(timeMicros, in.int64(), MemberChange.read(in));
  }
}
