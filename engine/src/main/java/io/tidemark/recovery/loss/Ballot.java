package io.tidemark.recovery.loss;

import io.tidemark.cluster.ChangeLists;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Comparator;
import java.util.Optional;

/**
 * One attempt to agree on the next record. A node works only for the highest that it has seen.
 *
 * @param id as {@link Word#ballotId} draws it. It orders the attempts of one round
 */
record Ballot(int round, long id, int coordinator, Word word) {
  static final Comparator<Ballot> ORDER =
      Comparator.comparingInt(Ballot::round).thenComparingLong(Ballot::id);

  /** A record that a node has saved in some attempt. It may or may not be in force. */
  record Vote(Ballot ballot, LossRecord record) {
    static Optional<Vote> read(WireReader in, ChangeLists lists) {
      return in.bool()
          ? Optional.of(new Vote(Ballot.read(in), LossRecord.read(in, lists)))
          : Optional.empty();
    }

    static WireWriter write(WireWriter out, Optional<Vote> vote, ChangeLists lists) {
      out.bool(vote.isPresent());
      vote.ifPresent(one -> one.record.writeTo(one.ballot.writeTo(out), lists));
      return out;
    }
  }

  static Ballot read(WireReader in) {
    return new Ballot(readRound(in), in.int64(), in.natural(), Word.read(in));
  }

  /** With room to count on. */
  static int readRound(WireReader in) {
    return in.below(Integer.MAX_VALUE / 2);
  }

  WireWriter writeTo(WireWriter out) {
    return word.writeTo(out.varint(round).int64(id).varint(coordinator));
  }
}
