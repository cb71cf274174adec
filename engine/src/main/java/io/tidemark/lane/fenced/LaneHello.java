package io.tidemark.lane.fenced;

import io.tidemark.lane.CommitPoint;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Optional;

/**
 * Swaps what two nodes know of a lane's membership. It needs no session, and any node answers it.
 *
 * @param nonce of the process or the poll that asks, which the reply repeats; 0 in a reply that
 *     nobody asked for
 * @param copy in a reply, what the sender has of the lane
 * @param admitted in a reply, whether the sender has heard from the lane's voters since it started
 * @param newest the last entry that the sender knows to be committed, if it tells
 */
record LaneHello(
    long nonce,
    LaneMembership membership,
    Copy copy,
    boolean admitted,
    Optional<CommitPoint> newest) {
  enum Copy {
    /** It has never held the whole log, as on an empty disk. */
    BLANK,
    /** It is blank, and the node has set aside data that it could not read, perhaps this lane's. */
    UNREADABLE,
    /** It is blank, and its directory is damaged. That is saved only once all lanes have run. */
    FORGOTTEN,
    PRESENT
  }

  private static final Copy[] COPIES = Copy.values();

  LaneHello(long nonce, LaneMembership membership, Copy copy, boolean admitted) {
    this(nonce, membership, copy, admitted, Optional.empty());
  }

  static LaneHello request(long nonce, LaneMembership membership, Optional<CommitPoint> newest) {
    return new LaneHello(nonce, membership, Copy.BLANK, false, newest);
  }

  static LaneHello read(WireReader in) {
    long nonce = in.int64();
    LaneMembership membership = LaneMembership.read(in);
    Copy copy = in.oneOf(COPIES);

    return new LaneHello(
        nonce,
        membership,
        copy,
        in.bool(),
        in.bool() ? Optional.of(CommitPoint.read(in)) : Optional.empty());
  }

  LaneHello naming(CommitPoint entry) {
    return new LaneHello(nonce, membership, copy, admitted, Optional.of(entry));
  }

  byte[] toBytes(LaneMessageHeader address) {
    WireWriter out = membership.writeTo(address.message(96).int64(nonce)).varint(copy.ordinal());
    out.bool(admitted).bool(newest.isPresent());
    newest.ifPresent(entry -> entry.writeTo(out));
    return out.toBytes();
  }

  byte[] toReply(int lane) {
    return toBytes(new LaneMessageHeader(lane, LaneMessageHeader.Kind.HELLO_REPLY));
  }
}
