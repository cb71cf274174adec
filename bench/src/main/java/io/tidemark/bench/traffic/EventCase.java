package io.tidemark.bench.traffic;

import io.tidemark.event.Refusal;
import org.jspecify.annotations.Nullable;

/** What an event is meant to try. */
public enum EventCase {
  /** Valid, and stamped by the node. */
  PLAIN(null),
  /** Brings its own stamp, and may be saved or refused. */
  LATE(null),
  TOO_WIDE(Refusal.TOO_UNCERTAIN),
  TOO_OLD(Refusal.PAST_HORIZON),
  KEYLESS(Refusal.MALFORMED);

  private final @Nullable Refusal refusal;

  EventCase(@Nullable Refusal refusal) {
    this.refusal = refusal;
  }

  /** The refusal that it must get, or null if it is valid. */
  public @Nullable Refusal refusal() {
    return refusal;
  }
}
