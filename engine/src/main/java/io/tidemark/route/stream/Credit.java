package io.tidemark.route.stream;

import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;

/**
 * A follower's leave to send, and its news. It also keeps the stream alive. The stream's own limit
 * on messages travels with it: see {@link Streams#windowMessages}.
 *
 * @param bytes how many bytes of events the stream may have carried in all
 * @param limit a lane whose frontier has reached this must wait for the others
 * @param storedBefore from an owner: all windows before this are on its disk
 * @param strained owners downstream are falling behind for lack of processor time
 */
public record Credit(long bytes, long limit, long storedBefore, boolean strained) {
  void writeTo(Writer out) {
    out.varint(bytes).int64(limit).int64(storedBefore).bool(strained);
  }

  static Credit read(Reader in) {
    return new Credit(in.varint(), in.int64(), in.int64(), in.bool());
  }
}
