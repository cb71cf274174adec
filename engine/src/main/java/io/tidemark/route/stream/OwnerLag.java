package io.tidemark.route.stream;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;

/**
 * How much later than usual an owner works through some partitions' events. The owner reports the
 * age of its own queue, and each stream on the way back to a lane's home adds its wait.
 *
 * @param micros for the lanes that the report is on its way to
 * @param worstMicros for the owner's latest lane, which is what its finals wait for
 * @param isLast no other node gives these partitions' finals
 */
public record OwnerLag(
    int owner, PartitionSet partitions, long micros, long worstMicros, boolean isLast) {
  /** Shorter lags are usual in calm, and no home is told of them. */
  public static final long LEAST_MICROS = Timing.QUEUE_MICROS / 2;

  private static final long STEP_MICROS = Timing.BATCH_MICROS;
  private static final int MAX_STEPS = 500;

  /** Each change costs a message on every stream upstream, so small ones are rounded away. */
  public static long rounded(long micros) {
    return micros < LEAST_MICROS / 2 ? 0 : Math.min(MAX_STEPS, micros / STEP_MICROS) * STEP_MICROS;
  }

  OwnerLag plus(long waitMicros) {
    return new OwnerLag(owner, partitions, rounded(micros + waitMicros), worstMicros, isLast);
  }

  public static WireWriter write(WireWriter out, List<OwnerLag> lags) {
    return out.list(
        lags,
        (to, lag) ->
            lag.partitions
                .writeTo(to.varint(lag.owner))
                .varint(lag.micros / Micros.MILLI)
                .varint(lag.worstMicros / Micros.MILLI)
                .bool(lag.isLast));
  }

  public static List<OwnerLag> read(WireReader in, Layout layout) {
    return in.list(
        from ->
            new OwnerLag(
                from.natural(),
                PartitionSet.read(from, layout.partitions()),
                rounded(from.natural() * Micros.MILLI),
                rounded(from.natural() * Micros.MILLI),
                from.bool()));
  }
}
