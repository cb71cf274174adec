package io.tidemark.lane.fenced;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * What every report and append starts with.
 *
 * @param stamp the sender's time, which grows with each message
 * @param receiver the receiver's incarnation, as the sender has it on its disk
 * @param echo the latest stamp that the sender has had from the receiver
 * @param membership the sender's, as saved; or {@code NONE} if the receiver is known to have it
 */
@SuppressWarnings("ReferenceEquality") // An unchanged membership is the same object.
record SessionHeader(
    Incarnation sender, long stamp, Incarnation receiver, long echo, LaneMembership membership) {

  static SessionHeader read(WireReader in) {
    return new SessionHeader(
        Incarnation.read(in),
        LogPosition.natural(in),
        Incarnation.read(in),
        LogPosition.natural(in),
        in.bool() ? LaneMembership.read(in) : LaneMembership.NONE);
  }

  WireWriter writeTo(WireWriter out) {
    sender.writeTo(out).varint(stamp);
    receiver.writeTo(out).varint(echo).bool(membership != LaneMembership.NONE);
    return membership == LaneMembership.NONE ? out : membership.writeTo(out);
  }
}
