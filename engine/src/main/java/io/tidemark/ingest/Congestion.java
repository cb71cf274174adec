package io.tidemark.ingest;

/**
 * The longest queue on the way of a node's events.
 *
 * @param cause where it is, as a sentence for the log
 */
public record Congestion(String cause, long waitMicros) {
  public static final Congestion NONE = new Congestion("", 0);

  public Congestion orWorse(Congestion other) {
    return other.waitMicros > waitMicros ? other : this;
  }
}
