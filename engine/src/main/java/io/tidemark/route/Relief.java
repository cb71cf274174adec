package io.tidemark.route;

import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import java.util.HashMap;
import java.util.Map;

/**
 * The last step of back-pressure: from the holder that feeds a lane's relays to the lane's home.
 */
final class Relief {
  private static final long REPEAT_AFTER = 150 * Micros.MILLI;

  /** A plea that is not repeated lapses, since its withdrawal may be lost. */
  private static final long LIFE = 500 * Micros.MILLI;

  private final Host host;
  private final Map<Integer, Long> askedAt = new HashMap<>();
  private final Map<Integer, Long> heardAt = new HashMap<>();

  Relief(Host host) {
    this.host = host;
  }

  /** Tells a lane's home whether its events' owners are strained, if that is news. */
  void pass(int home, boolean strained) {
    long now = host.loop().now();
    Long last = askedAt.get(home);
    if (strained ? last == null || now - last >= REPEAT_AFTER : last != null) {
      askedAt.compute(home, (unused, old) -> strained ? Long.valueOf(now) : null);
      host.network().send(home, Topic.RELIEF.message().bool(strained));
    }
  }

  void receive(int from, Reader in) {
    heardAt.put(from, in.bool() ? host.loop().now() : Micros.BEGINNING);
  }

  boolean isWanted() {
    return heardAt.values().stream().anyMatch(at -> host.loop().now() - at < LIFE);
  }
}
