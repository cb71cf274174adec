package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Bounds the long frames that a node's gateways have only partly sent, however many gateways there
 * are. A frame gets room for all of itself, in the order of asking, so none waits halfway for
 * another. Use it on the node's loop.
 */
final class FrameRoom {
  /** A connection may always have one frame of this size under way. */
  static final int FREE_BYTES = 64 << 10;

  interface Link {
    /** Its frame has room now, after a wait. */
    void resumeReading();

    void close();
  }

  private record Claim(long bytes, long sinceMicros) {}

  private final long mostBytes;
  private final LongSupplier clockMicros;
  private final Map<Link, Claim> granted = new LinkedHashMap<>();
  private final Map<Link, Long> waiting = new LinkedHashMap<>();
  private long grantedBytes;

  FrameRoom(long mostBytes, LongSupplier clockMicros) {
    this.mostBytes = mostBytes;
    this.clockMicros = clockMicros;
  }

  /** The link has begun a frame of that size. It may say so again until its {@link #release}. */
  void claim(Link link, long bytes) {
    if (bytes <= FREE_BYTES || granted.containsKey(link)) {
      return;
    } else if (waiting.isEmpty() && fits(bytes)) {
      grant(link, bytes);
    } else {
      waiting.put(link, bytes);
    }
  }

  boolean isWaiting(Link link) {
    return waiting.containsKey(link);
  }

  /** Its frame is whole, or it has ended. */
  void release(Link link) {
    Claim claim = granted.remove(link);
    if (claim == null && waiting.remove(link) == null) {
      return;
    }
    grantedBytes -= claim == null ? 0 : claim.bytes();
    while (!waiting.isEmpty() && fits(waiting.values().iterator().next())) {
      Link first = waiting.keySet().iterator().next();
      grant(first, requireNonNull(waiting.remove(first)));
      first.resumeReading();
    }
  }

  /**
   * A gateway that is paused or cut off within a frame must not keep the room that others wait for.
   */
  void closeStalled() {
    long stalledBefore = clockMicros.getAsLong() - Timing.EXPIRY_MICROS;
    for (Map.Entry<Link, Claim> one : List.copyOf(granted.entrySet())) {
      if (!waiting.isEmpty() && one.getValue().sinceMicros() < stalledBefore) {
        one.getKey().close();
        release(one.getKey());
      }
    }
  }

  private boolean fits(long bytes) {
    return granted.isEmpty() || grantedBytes + bytes <= mostBytes;
  }

  private void grant(Link link, long bytes) {
    granted.put(link, new Claim(bytes, clockMicros.getAsLong()));
    grantedBytes += bytes;
  }
}
