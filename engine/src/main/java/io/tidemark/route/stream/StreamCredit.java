package io.tidemark.route.stream;

import io.tidemark.cluster.Layout;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * A consumer's leave to send, and its news. It also keeps the stream alive. The stream's own limit
 * on messages travels with it: see {@link StreamMultiplexer#windowMessages}.
 *
 * @param bytes how many bytes of events the stream may have carried in all
 * @param limitMicros a lane whose frontier has reached this must wait for the others
 * @param storedBeforeMicros from an owner: all windows before this are on its disk
 * @param lags of the owners downstream that get their events through this stream
 * @param barrier the highest that the consumer has raised, or 0. See {@link StreamMark#barrier}
 */
public record StreamCredit(
    long bytes, long limitMicros, long storedBeforeMicros, List<OwnerLag> lags, long barrier) {

  StreamCredit withLags(List<OwnerLag> others) {
    return new StreamCredit(bytes, limitMicros, storedBeforeMicros, others, barrier);
  }

  void writeTo(WireWriter out) {
    OwnerLag.write(out.varint(bytes).int64(limitMicros).int64(storedBeforeMicros), lags)
        .varint(barrier);
  }

  static StreamCredit read(WireReader in, Layout layout) {
    return new StreamCredit(
        in.varint(), in.int64(), in.int64(), OwnerLag.read(in, layout), in.varint());
  }
}
