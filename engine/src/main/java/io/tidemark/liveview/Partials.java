package io.tidemark.liveview;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * What one partition's events add to a view in a stretch of time. It depends on nothing but those
 * events, so any owner's will do, and stretches from several owners can be put end to end.
 *
 * <p>An event is in each step that its stamp touches. Within that step, it belongs to the stretch
 * that has its {@code earliest}, or to the first if the stamp began before.
 *
 * @param untilHash above 0 if the stretch ends within a {@link LargeInstant} at {@code
 *     untilMicros}. Of that one's events, it goes up to those whose ids have this hash
 * @param pieces each of one step and one share of the keys. Empty ones are left out
 */
record Partials(long untilMicros, int untilHash, List<Piece> pieces) {

  /** {@linkplain Entry Entries}, each after its length. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares it.
  record Piece(long step, int share, byte[] entries) {
    WireWriter writeTo(WireWriter out) {
      return out.zigzag(step).bytes(entries);
    }

    static Piece read(WireReader in) {
      return new Piece(in.zigzag(), 0, in.bytes());
    }
  }

  long sizeBytes() {
    return pieces.stream().mapToLong(piece -> piece.entries().length).sum();
  }

  int sizeBytes(int share) {
    int bytes = 0;
    for (Piece piece : pieces) {
      bytes += piece.share() == share ? piece.entries().length : 0;
    }
    return bytes;
  }

  WireWriter writeShare(int share, WireWriter out) {
    return out.int64(untilMicros)
        .varint(untilHash)
        .list(
            pieces.stream().filter(piece -> piece.share() == share).toList(),
            (to, piece) -> piece.writeTo(to));
  }

  static Partials read(WireReader in) {
    return new Partials(Micros.read(in), in.below(LargeInstant.HASHES), in.list(Piece::read));
  }
}
