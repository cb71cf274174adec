package io.tidemark.liveview;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/** The two messages between a {@link StepCopy} and a {@link StepSource}. */
final class StepMessages {
  static final int ASK = Exchange.REPLY + 1;
  static final int REPLY = ASK + 1;

  private StepMessages() {}

  /**
   * A place among a shard's entries. Each shard has its own order within a step, so only the start
   * of a step means the same to all.
   *
   * @param shard the id of that shard's feed, or 0 at the start of a step
   * @param slices how many of the step's pieces with that hash are behind it, if the hash has too
   *     much for one reply
   * @param runs the step had so many then. Each merge leaves fewer, and other pieces
   */
  record Place(long step, long hash, long shard, int slices, int runs) {
    Place(long step, long hash, long shard) {
      this(step, hash, shard, 0, 0);
    }

    static Place startOf(long step) {
      return new Place(step, 0, 0);
    }

    boolean isStartOfStep() {
      return hash == 0 && slices == 0;
    }

    private WireWriter writeTo(WireWriter out) {
      return out.zigzag(step).varint(hash).int64(shard).varint(slices).varint(runs);
    }

    private static Place read(WireReader in) {
      return new Place(in.zigzag(), in.varint(), in.int64(), in.natural(), in.natural());
    }
  }

  /** The first two are as in {@link Exchange.Ask}, and the third is {@link ViewPlan#generation}. */
  record Ask(
      long feed,
      long view,
      int generation,
      int partition,
      Place from,
      long untilStep,
      int wantedBytes) {
    WireWriter toMessage() {
      WireWriter out = MessageTopic.VIEWS.message().int8(ASK).int64(feed).int64(view);
      return from.writeTo(out.varint(generation).varint(partition))
          .zigzag(untilStep)
          .varint(wantedBytes);
    }

    static Ask read(WireReader in, int partitions) {
      return new Ask(
          in.int64(),
          in.int64(),
          in.natural(),
          in.below(partitions),
          Place.read(in),
          in.zigzag(),
          in.natural());
    }

    Reply refusal() {
      return new Reply(feed, from, from, List.of());
    }
  }

  /** All entries between two places. If those are the same, the sender has no more. */
  record Reply(long feed, Place from, Place next, List<Partials.Piece> pieces) {
    Reply {
      long lastStep = next.step() - (next.isStartOfStep() ? 1 : 0);
      if (next.step() < from.step()
          || pieces.stream().anyMatch(one -> one.step() < from.step() || one.step() > lastStep)) {
        throw new MalformedException("A view's copied steps lie outside their range.");
      }
    }

    int sizeBytes() {
      return pieces.stream().mapToInt(piece -> piece.entries().length).sum();
    }

    WireWriter toMessage() {
      WireWriter out =
          MessageTopic.VIEWS
              .message(sizeBytes() + 16 * (5 + pieces.size()))
              .int8(REPLY)
              .int64(feed);
      return next.writeTo(from.writeTo(out)).list(pieces, (to, piece) -> piece.writeTo(to));
    }

    static Reply read(WireReader in) {
      return new Reply(in.int64(), Place.read(in), Place.read(in), in.list(Partials.Piece::read));
    }
  }
}
