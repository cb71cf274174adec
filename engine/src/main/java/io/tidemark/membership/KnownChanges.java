package io.tidemark.membership;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Proposal;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some nodes know of changes to the members. An accepted loss records it, since a lane may
 * have lost a proposal that only some nodes had seen.
 *
 * @param accepted every accepted change that is earlier than {@code knownBeforeMicros}
 */
public record KnownChanges(
    List<Proposal> accepted, long knownBeforeMicros, List<Proposal> undecided) {
  public static final KnownChanges NONE = new KnownChanges(List.of(), Micros.BEGINNING, List.of());

  public static KnownChanges read(WireReader in, ChangeLists lists) {
    return new KnownChanges(lists.read(in), ChangeLog.timeMicros(in), in.list(Proposal::read));
  }

  public WireWriter writeTo(WireWriter out, ChangeLists lists) {
    return lists
        .write(out, accepted)
        .int64(knownBeforeMicros)
        .list(undecided, (to, one) -> one.writeTo(to));
  }

  /** One list of accepted changes must be the start of the other. */
  public KnownChanges with(KnownChanges other) {
    return new KnownChanges(
        other.accepted.size() > accepted.size() ? other.accepted : accepted,
        Math.max(knownBeforeMicros, other.knownBeforeMicros),
        Stream.concat(undecided.stream(), other.undecided.stream()).distinct().toList());
  }
}
