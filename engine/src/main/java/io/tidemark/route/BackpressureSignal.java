package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * The last step of back-pressure: from each holder that feeds a lane's relays to the lane's home.
 */
final class BackpressureSignal {

  /** How long work waits at some owners, and when that was said. */
  record Report(long waitMicros, long atMicros) {
    static final Report NONE = new Report(0, Micros.BEGINNING);

    /** A report that is not repeated lapses, since its withdrawal may be lost. */
    private static final long LIFE_MICROS = Timing.RETRY_MICROS;

    private static final long PERIOD_MICROS = Timing.ROUND_TRIP_MICROS / 2;

    long waitAt(long nowMicros) {
      return nowMicros - atMicros < LIFE_MICROS ? waitMicros : 0;
    }

    /** A steep rise is news at once, and a small change never. */
    boolean isOutdatedBy(long newerMicros, long nowMicros) {
      long rise = newerMicros - waitMicros;
      return rise >= Timing.QUEUE_MICROS / 2
          || (Math.abs(rise) >= Timing.QUEUE_MICROS / 5 && nowMicros - atMicros >= PERIOD_MICROS);
    }

    boolean needsRepeating(long nowMicros) {
      return waitMicros > 0 && nowMicros - atMicros >= PERIOD_MICROS;
    }
  }

  private final Host host;
  private final Map<Integer, Report> told = new HashMap<>();
  private final Map<Integer, Report> heard = new HashMap<>();

  BackpressureSignal(Host host) {
    this.host = host;
  }

  /** Tells a lane's home how long its events wait at their owners, if that is news. */
  void pass(int home, long waitMicros) {
    long now = host.loop().nowMicros();
    Report last = told.getOrDefault(home, Report.NONE);
    if (waitMicros != last.waitMicros() || last.needsRepeating(now)) {
      told.put(home, new Report(waitMicros, now));
      host.network().send(home, message(PartitionSet.NONE, waitMicros));
    }
  }

  /** With partitions it is for their other owners: see {@link OverloadVotes}. */
  static WireWriter message(PartitionSet partitions, long waitMicros) {
    return partitions.writeTo(
        StreamCredit.writeWait(MessageTopic.BACKPRESSURE.message(), waitMicros));
  }

  void receive(int from, long waitMicros) {
    heard.put(from, new Report(waitMicros, host.loop().nowMicros()));
  }

  /** The longest wait that any holder reports. */
  long waitMicros() {
    long now = host.loop().nowMicros();
    return heard.values().stream().mapToLong(report -> report.waitAt(now)).max().orElse(0);
  }
}
