package io.tidemark.route.stream;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;

/**
 * A consumer's leave to send, and its news. It also keeps the stream alive. The stream's own limit
 * on messages travels with it: see {@link StreamMultiplexer#windowMessages}.
 *
 * @param bytes how many bytes of events the stream may have carried in all
 * @param limitMicros a lane whose frontier has reached this must wait for the others
 * @param storedBeforeMicros from an owner: all windows before this are on its disk
 * @param waitMicros how long work waits at the owners downstream, or 0 if they keep up
 * @param barrier the highest that the consumer has raised, or 0. See {@link StreamMark#barrier}
 */
public record StreamCredit(
    long bytes, long limitMicros, long storedBeforeMicros, long waitMicros, long barrier) {
  private static final int MAX_WAIT_MILLIS = 10_000;

  void writeTo(WireWriter out) {
    writeWait(out.varint(bytes).int64(limitMicros).int64(storedBeforeMicros), waitMicros)
        .varint(barrier);
  }

  static StreamCredit read(WireReader in) {
    return new StreamCredit(in.varint(), in.int64(), in.int64(), readWait(in), in.varint());
  }

  public static WireWriter writeWait(WireWriter out, long waitMicros) {
    return out.varint(Math.min(MAX_WAIT_MILLIS, waitMicros / Micros.MILLI));
  }

  public static long readWait(WireReader in) {
    return in.below(MAX_WAIT_MILLIS + 1) * Micros.MILLI;
  }
}
