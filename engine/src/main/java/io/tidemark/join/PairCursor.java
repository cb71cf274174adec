package io.tidemark.join;

import io.tidemark.cluster.KeyHash;
import io.tidemark.result.Grade;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Base64;
import java.util.List;

/**
 * A place in a list of pairs as URL-safe text. It names the last pair given and no state of the
 * node that gave it, so any owner can go on from it. A check ties it to its key and window.
 */
public final class PairCursor {
  private static final int VERSION = Format.PAIR_CURSOR.version();

  private PairCursor() {}

  public static String encode(String key, long window, PairList.Entry last) {
    WireWriter out = new WireWriter().int8(VERSION);
    for (PairListPosition place : List.of(last.authorization(), last.signal())) {
      out.zigzag(place.earliest() - window)
          .varint(place.latest() - place.earliest())
          .string(place.id());
    }
    out.int8(last.grade().ordinal());
    out.int32(check(key, window, out.array(), out.size()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  public static PairList.Entry decode(String key, long window, String cursor) {
    WireReader in;
    try {
      in = new WireReader(Base64.getUrlDecoder().decode(cursor));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("It is not URL-safe Base64.");
    }
    if (in.int8() != VERSION) {
      throw new MalformedException("Its version is not " + VERSION + ".");
    }
    PairListPosition authorization = place(in, window);
    PairListPosition signal = place(in, window);
    Grade grade = Grade.values()[in.below(Grade.values().length)];
    if (check(key, window, in.array(), in.position()) != in.int32() || in.remaining() > 0) {
      throw new MalformedException("It was altered, or is for another key or window.");
    }
    return new PairList.Entry(authorization, signal, grade);
  }

  private static PairListPosition place(WireReader in, long window) {
    long earliest = window + in.zigzag();
    return new PairListPosition(earliest, earliest + in.varint(), in.string());
  }

  private static int check(String key, long window, byte[] bytes, int length) {
    WireWriter all = new WireWriter().string(key).int64(window).raw(bytes, 0, length);
    return (int) KeyHash.hash(all.array(), 0, all.size());
  }
}
