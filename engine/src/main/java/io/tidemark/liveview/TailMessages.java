package io.tidemark.liveview;

import io.tidemark.event.Event;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.AnswerCodec;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The two messages by which an owner of views' keys gets their {@linkplain TailIndex tails}. */
final class TailMessages {
  static final int ASK = 4;
  static final int REPLY = 5;

  private TailMessages() {}

  /**
   * Some keys' tails in one partition.
   *
   * @param fetch names the asker on its node
   * @param variant as {@link ViewPlan#variant}
   * @param inHand the events of that partition of which it wants to know whether they have come
   */
  record Want(
      long fetch,
      int partition,
      long view,
      long variant,
      long fromMicros,
      List<ViewKey> keys,
      List<Event> inHand,
      boolean allowsStale) {

    long memoryBytes() {
      return 128 + 64L * keys.size() + 1_024L * inHand.size();
    }

    Outcome refused(String why) {
      return new Outcome(fetch, partition, why, 0, List.of(), List.of());
    }

    /** A fetch wants the same keys of each partition, so its later wants leave them out. */
    private void writeTo(WireWriter out, boolean repeatsKeys) {
      out.int64(fetch).varint(partition).int64(view).varint(variant).int64(fromMicros);
      out.list(repeatsKeys ? List.<ViewKey>of() : keys, (to, key) -> to.bytes(key.bytes()));
      out.list(inHand, AnswerCodec::writeEvent).bool(allowsStale);
    }

    private static Want read(WireReader in, int partitions, List<ViewKey> lastKeys) {
      return new Want(
          in.int64(),
          in.below(partitions),
          in.int64(),
          in.varint(),
          Micros.read(in),
          readKeys(in, lastKeys),
          in.list(AnswerCodec::readEvent),
          in.bool());
    }

    private static List<ViewKey> readKeys(WireReader in, List<ViewKey> lastKeys) {
      List<ViewKey> keys = in.list(one -> ViewKey.parse(one.bytes()));
      return keys.isEmpty() ? lastKeys : keys;
    }
  }

  /**
   * What has come of a {@link Want}. All of it is from one moment.
   *
   * @param refusal if it is not null, the rest is empty
   * @param tails for each key. One that is too large is absent
   * @param haveCome for each event in hand
   */
  record Outcome(
      long fetch,
      int partition,
      @Nullable String refusal,
      long frontier,
      List<Optional<List<TailPiece>>> tails,
      List<Boolean> haveCome) {

    long sizeBytes() {
      long bytes = 0;
      for (Optional<List<TailPiece>> tail : tails) {
        bytes += tail.isEmpty() ? 0 : TailPiece.bytesOf(tail.get());
      }
      return bytes;
    }

    private void writeTo(WireWriter out) {
      out.int64(fetch).varint(partition).optional(refusal).int64(frontier);
      out.list(
          tails,
          (to, tail) -> {
            to.bool(tail.isPresent());
            tail.ifPresent(pieces -> to.list(pieces, (same, piece) -> piece.writeTo(same)));
          });
      out.list(haveCome, WireWriter::bool);
    }

    private static Outcome read(WireReader in) {
      return new Outcome(
          in.int64(),
          in.natural(),
          in.optional(),
          Micros.read(in),
          in.list(one -> one.bool() ? Optional.of(one.list(TailPiece::read)) : Optional.empty()),
          in.list(WireReader::bool));
    }
  }

  static WireWriter ask(List<Want> wants) {
    return MessageTopic.VIEWS
        .message()
        .int8(ASK)
        .list(
            IntStream.range(0, wants.size()).boxed().toList(),
            (to, i) ->
                wants
                    .get(i)
                    .writeTo(to, i > 0 && wants.get(i - 1).fetch() == wants.get(i).fetch()));
  }

  static List<Want> readAsk(WireReader in, int partitions) {
    Want[] last = {null};
    return in.list(
        one -> last[0] = Want.read(one, partitions, last[0] == null ? List.of() : last[0].keys()));
  }

  static WireWriter reply(List<Outcome> outcomes) {
    return MessageTopic.VIEWS.message().int8(REPLY).list(outcomes, (to, one) -> one.writeTo(to));
  }

  static List<Outcome> readReply(WireReader in) {
    return in.list(Outcome::read);
  }
}
