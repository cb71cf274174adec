package io.tidemark.route.stream;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A consumer's leave to send, and its news. It also keeps the stream alive. The stream's own limit
 * on messages travels with it: see {@link StreamMultiplexer#windowMessages}.
 *
 * @param bytes how many bytes of events the stream may have carried in all
 * @param limitMicros a lane whose frontier has reached this must wait for the others
 * @param storedBeforeMicros from an owner: all windows before this are on its disk
 * @param overloaded owners downstream are falling behind for lack of processor time
 * @param barrier the highest that the consumer has raised, or 0. See {@link StreamMark#barrier}
 */
public record StreamCredit(
    long bytes, long limitMicros, long storedBeforeMicros, boolean overloaded, long barrier) {
  void writeTo(WireWriter out) {
    out.varint(bytes).int64(limitMicros).int64(storedBeforeMicros).bool(overloaded).varint(barrier);
  }

  static StreamCredit read(WireReader in) {
    return new StreamCredit(in.varint(), in.int64(), in.int64(), in.bool(), in.varint());
  }
}
