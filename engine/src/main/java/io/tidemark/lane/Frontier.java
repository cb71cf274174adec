package io.tidemark.lane;

import io.tidemark.time.Micros;

/**
 * A promise that every event stamped before {@code micros} has come. Flink would call it a
 * watermark, but it is a proof and not an estimate. It has these laws:
 *
 * <ol>
 *   <li>A promise stays true. So of two frontiers of the same source, the {@link #max} holds, in
 *       whatever order they arrive and however often.
 *   <li>For several sources together, only the {@link #min} of their frontiers holds.
 *   <li>{@link #UNKNOWN} promises nothing, so it holds every other source back. {@link #CLOSED}
 *       promises everything, so it holds none back.
 * </ol>
 *
 * Files, and the loops that look at each event, keep the bare {@code micros}.
 */
public record Frontier(long micros) implements Comparable<Frontier> {
  /** Of a source that has not been heard from. */
  public static final Frontier UNKNOWN = new Frontier(Micros.BEGINNING);

  /** Of a source that will never have another event, such as the lane of a node that has left. */
  public static final Frontier CLOSED = new Frontier(Micros.NEVER);

  public boolean isKnown() {
    return isAfter(UNKNOWN);
  }

  public boolean isClosed() {
    return !CLOSED.isAfter(this);
  }

  public Frontier max(Frontier other) {
    return other.isAfter(this) ? other : this;
  }

  public Frontier min(Frontier other) {
    return isAfter(other) ? other : this;
  }

  public boolean isAfter(Frontier other) {
    return micros > other.micros;
  }

  /** Whether every event before that time has come. */
  public boolean hasReached(long timeMicros) {
    return micros >= timeMicros;
  }

  @Override
  public int compareTo(Frontier other) {
    return Long.compare(micros, other.micros);
  }
}
