package io.tidemark.owner.answers;

import io.tidemark.event.Event;
import io.tidemark.history.Ranges;
import io.tidemark.owner.state.KnownCopies;
import io.tidemark.owner.state.KnownCopies.Copy;
import org.jspecify.annotations.Nullable;

/**
 * How far the archive has been searched for a copy of one event, within a horizon of its {@code
 * sent}. Jobs use only its final fields.
 */
final class EventSearch {
  final Event wanted;
  final long identity;
  final long sentMicros;
  final long beganAtMicros;

  /** These windows have no such copy. */
  Ranges read = Ranges.NONE;

  @Nullable Copy copy;

  EventSearch(Event wanted, long sentMicros, long beganAtMicros) {
    this.wanted = wanted;
    this.identity = KnownCopies.identityOf(wanted);
    this.sentMicros = sentMicros;
    this.beganAtMicros = beganAtMicros;
  }
}
