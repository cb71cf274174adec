package io.tidemark.membership;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Proposal;
import io.tidemark.history.OptionalTime;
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
 * @param newestKeyMicros a disk or the cold store has the {@link OperationKeys} up to a use from
 *     this time, or it is {@code BEGINNING}
 */
public record KnownChanges(
    List<Proposal> accepted,
    long knownBeforeMicros,
    List<Proposal> undecided,
    long newestKeyMicros) {
  public static final KnownChanges NONE = new KnownChanges(List.of(), Micros.BEGINNING, List.of());

  public KnownChanges(List<Proposal> accepted, long knownBeforeMicros, List<Proposal> undecided) {
    this(accepted, knownBeforeMicros, undecided, Micros.BEGINNING);
  }

  public static KnownChanges read(WireReader in, ChangeLists lists) {
    List<Proposal> accepted = lists.read(in);
    long newestKeyMicros = OptionalTime.read(in);
    return new KnownChanges(
        accepted, ChangeLog.timeMicros(in), in.list(Proposal::read), newestKeyMicros);
  }

  public WireWriter writeTo(WireWriter out, ChangeLists lists) {
    return OptionalTime.write(lists.write(out, accepted), newestKeyMicros)
        .int64(knownBeforeMicros)
        .list(undecided, (to, one) -> one.writeTo(to));
  }

  /** One list of accepted changes must be the start of the other. */
  public KnownChanges with(KnownChanges other) {
    return new KnownChanges(
        other.accepted.size() > accepted.size() ? other.accepted : accepted,
        Math.max(knownBeforeMicros, other.knownBeforeMicros),
        Stream.concat(undecided.stream(), other.undecided.stream()).distinct().toList(),
        Math.max(newestKeyMicros, other.newestKeyMicros));
  }
}
