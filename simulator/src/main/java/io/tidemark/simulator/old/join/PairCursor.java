package io.tidemark.simulator.old.join;

import io.tidemark.result.Grade;
import io.tidemark.wire.Format;
import java.util.List;

/** The last pair of a page, as {@link CursorText}. */
public final class PairCursor {
  private PairCursor() {}

  public static String encode(String key, long window, PairList.Entry last) {
    return new CursorText(Format.PAIR_CURSOR, key, window)
        .encode(List.of(last.authorization(), last.signal()), last.grade().ordinal());
  }

  public static PairList.Entry decode(String key, long window, String cursor) {
    CursorText text = new CursorText(Format.PAIR_CURSOR, key, window);
    return text.decode(
        cursor,
        in ->
            new PairList.Entry(
                text.readPosition(in), text.readPosition(in), in.oneOf(Grade.values())));
  }
}
