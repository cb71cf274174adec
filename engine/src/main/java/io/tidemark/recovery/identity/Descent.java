package io.tidemark.recovery.identity;

import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.time.Micros;

/**
 * A node's present identity, as it tells a peer that may have another.
 *
 * @param joinsBeforeMicros as {@link Fork#joinsBeforeMicros}
 * @param isLater whether it is another than the founding identity, so that it has records which a
 *     folder of any other lacks
 */
public record Descent(int identity, long joinsBeforeMicros, boolean isLater) {
  /** Of a process that has no identity yet. */
  public static final Descent UNKNOWN = new Descent(SavedIdentity.NONE, Micros.BEGINNING, false);

  /**
   * Whether a folder with this identity takes that peer's changes while no engine runs. Another
   * identity may be a rehearsal, and only the engine can tell whether the folder joins it.
   */
  public boolean admits(Descent peer) {
    return identity == peer.identity || (identity == SavedIdentity.NONE && !peer.isLater);
  }
}
