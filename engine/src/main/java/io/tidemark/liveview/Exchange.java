package io.tidemark.liveview;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.MessageTopic;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.result.ViewKey;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The two messages by which partials move. Each is about all the partitions that a feed reads from
 * one node, so their number follows the nodes of a hub, and not its partitions.
 */
final class Exchange {
  static final int ASK = 0;
  static final int REPLY = 1;

  private Exchange() {}

  /**
   * A partition whose partials are wanted from a time on.
   *
   * @param fromHash as {@link Partials#untilHash}, for the events at that time
   */
  record Want(int partition, long fromMicros, int fromHash) {
    private WireWriter writeTo(WireWriter out) {
      return out.varint(partition).int64(fromMicros).varint(fromHash);
    }

    private static Want read(WireReader in, int partitions) {
      return new Want(in.below(partitions), Micros.read(in), in.below(LargeInstant.HASHES));
    }
  }

  /**
   * @param feed names the asker on its node
   * @param variant as {@link ViewPlan#variant}
   * @param share the keys that are wanted, unless there is an {@code onlyKey}
   * @param mostRounds how many the asker expects to have room for, from each partition. With none,
   *     it takes these wants back
   */
  record Ask(
      long feed,
      long view,
      long variant,
      int share,
      int mostRounds,
      @Nullable ViewKey onlyKey,
      List<Want> wants) {
    WireWriter toMessage() {
      return MessageTopic.VIEWS
          .message()
          .int8(ASK)
          .int64(feed)
          .int64(view)
          .varint(variant)
          .varint(share)
          .varint(mostRounds)
          .list(Stream.ofNullable(onlyKey).toList(), (to, key) -> to.bytes(key.bytes()))
          .list(wants, (to, want) -> want.writeTo(to));
    }

    static Ask read(WireReader in, int partitions) {
      return new Ask(
          in.int64(),
          in.int64(),
          in.varint(),
          in.below(partitions),
          in.natural(),
          in.list(one -> ViewKey.parse(one.bytes())).stream().findFirst().orElse(null),
          in.list(one -> Want.read(one, partitions)));
    }
  }

  /** What has come of one {@link Want}: its partials, or else why there are none. */
  record Outcome(Want want, @Nullable Partials partials, @Nullable Answer refusal) {
    private void writeTo(int share, WireWriter out) {
      want.writeTo(out).bool(partials != null);
      if (partials != null) {
        partials.writeShare(share, out);
      } else {
        AnswerCodec.write(out, requireNonNull(refusal));
      }
    }

    private static Outcome read(WireReader in) {
      Want want = Want.read(in, Integer.MAX_VALUE);
      return in.bool()
          ? new Outcome(want, Partials.read(in), null)
          : new Outcome(want, null, AnswerCodec.read(in));
    }
  }

  record Reply(long feed, long variant, List<Outcome> outcomes) {
    long sizeBytes() {
      return outcomes.stream()
          .flatMap(one -> Stream.ofNullable(one.partials()))
          .mapToLong(Partials::sizeBytes)
          .sum();
    }

    WireWriter toMessage(int share, int capacity) {
      return MessageTopic.VIEWS
          .message(capacity)
          .int8(REPLY)
          .int64(feed)
          .varint(variant)
          .list(outcomes, (to, outcome) -> outcome.writeTo(share, to));
    }

    static Reply read(WireReader in) {
      return new Reply(in.int64(), in.varint(), in.list(Outcome::read));
    }
  }
}
