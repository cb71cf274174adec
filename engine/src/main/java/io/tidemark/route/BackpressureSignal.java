package io.tidemark.route;

import io.tidemark.cluster.PartitionSet;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * The last step of back-pressure: from each holder that feeds a lane's relays to the lane's home.
 */
final class BackpressureSignal {

  /** A plea that is not repeated lapses, since its withdrawal may be lost. */
  static final long LIFE_MICROS = Timing.RETRY_MICROS;

  private final Host host;
  private final Map<Integer, Long> askedAt = new HashMap<>();
  private final Map<Integer, Long> heardAt = new HashMap<>();

  BackpressureSignal(Host host) {
    this.host = host;
  }

  /** Tells a lane's home whether its events' owners are overloaded, if that is news. */
  void pass(int home, boolean overloaded) {
    long now = host.loop().nowMicros();
    Long last = askedAt.get(home);
    if (overloaded ? last == null || now - last >= Timing.ROUND_TRIP_MICROS / 2 : last != null) {
      askedAt.compute(home, (unused, old) -> overloaded ? Long.valueOf(now) : null);
      host.network().send(home, message(PartitionSet.NONE, overloaded));
    }
  }

  /** With partitions it is for their other owners: see {@link OverloadVotes}. */
  static WireWriter message(PartitionSet partitions, boolean overloaded) {
    return partitions.writeTo(MessageTopic.BACKPRESSURE.message().bool(overloaded));
  }

  void receive(int from, boolean overloaded) {
    heardAt.put(from, overloaded ? host.loop().nowMicros() : Micros.BEGINNING);
  }

  boolean isWanted() {
    return heardAt.values().stream().anyMatch(at -> host.loop().nowMicros() - at < LIFE_MICROS);
  }
}
