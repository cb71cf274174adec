package io.tidemark.query;

import io.tidemark.cluster.Settings;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * One reply to a {@link Follow}. It names the query that it answers, so a reader loses only time if
 * pushes are lost, repeated or out of order.
 *
 * @param position that query's {@link Query.Chained#position}
 */
public record Push(Kind kind, long position, Answer answer) {
  /** The order is part of the format. */
  public enum Kind {
    MORE_FOLLOW,
    LAST,
    /** The last, and no word of the owner's: the node that was asked can't pass its answers on. */
    REFUSED
  }

  /** A mirror that says this will refuse other follows too, so its readers take the next. */
  public static final Answer CATCHING_UP =
      new Answer.Unavailable("The node that was asked is catching up. Ask another.");

  public static Push refusal(Answer why) {
    return new Push(Kind.REFUSED, 0, why);
  }

  public boolean isLast() {
    return kind != Kind.MORE_FOLLOW;
  }

  /** Whether it has the finals of just one window, as those of a reader that keeps up do. */
  public boolean isOneWindow(Settings settings) {
    return answer instanceof Answer.Blocks blocks
        && blocks.nextMicros() - position == settings.windowMicros();
  }

  /** Takes the place of this push if it can't be sent, and ends the follow. */
  public Push failed(Answer why) {
    return new Push(Kind.LAST, position, why);
  }

  public WireWriter writeTo(WireWriter out) {
    return AnswerCodec.write(out.varint(kind.ordinal()).int64(position), answer);
  }

  public static Push read(WireReader in) {
    return new Push(in.oneOf(Kind.values()), in.int64(), AnswerCodec.read(in));
  }
}
