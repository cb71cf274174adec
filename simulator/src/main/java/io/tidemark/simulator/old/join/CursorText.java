package io.tidemark.simulator.old.join;

import io.tidemark.cluster.KeyHash;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;

/**
 * A place in one of a key's lists as URL-safe text: a version, some events' positions, one more
 * byte, and a check that ties it to its key and window. It names no state of the node that gave it,
 * so any owner can go on from it.
 */
record CursorText(Format format, String key, long window) {
  String encode(List<PairListPosition> positions, int lastByte) {
    WireWriter out = new WireWriter().int8(format.version());
    for (PairListPosition place : positions) {
      out.zigzag(place.earliest() - window)
          .varint(place.latest() - place.earliest())
          .string(place.id());
    }
    out.int8(lastByte);
    out.int32(check(out.array(), out.size()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /** {@code content} reads what lies between the version and the check. */
  <T> T decode(String cursor, Function<WireReader, T> content) {
    WireReader in;
    try {
      in = new WireReader(Base64.getUrlDecoder().decode(cursor));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("It is not URL-safe Base64.");
    }
    if (in.int8() != format.version()) {
      throw new MalformedException("Its version is not " + format.version() + ".");
    }
    T place = content.apply(in);
    if (check(in.array(), in.position()) != in.int32() || in.remaining() > 0) {
      throw new MalformedException("It was altered, or is for another key or window.");
    }
    return place;
  }

  PairListPosition readPosition(WireReader in) {
    long earliest = window + in.zigzag();
    return new PairListPosition(earliest, earliest + in.varint(), in.string());
  }

  private int check(byte[] bytes, int length) {
    WireWriter all = new WireWriter().string(key).int64(window).raw(bytes, 0, length);
    return (int) KeyHash.hash(all.array(), 0, all.size());
  }
}
