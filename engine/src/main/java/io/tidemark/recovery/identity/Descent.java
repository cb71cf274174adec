package io.tidemark.recovery.identity;

import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.time.Micros;

/**
 * A node's present identity, as it tells a peer that may have another.
 *
 * @param joinsBeforeMicros as {@link Fork#joinsBeforeMicros}
 */
public record Descent(int identity, long joinsBeforeMicros) {
  /** Of a process whose engine does not run yet. */
  public static final Descent UNKNOWN = new Descent(SavedIdentity.NONE, Micros.BEGINNING);
}
