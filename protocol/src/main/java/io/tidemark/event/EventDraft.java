package io.tidemark.event;

import static java.util.Objects.requireNonNull;

import io.tidemark.time.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * An event's members as a request or a file gave them, before it is known that they fit together.
 */
public record EventDraft(
    @Nullable String id,
    @Nullable String key,
    @Nullable String kind,
    @Nullable Long amount,
    @Nullable String device,
    @Nullable Long sent,
    @Nullable Long earliest,
    @Nullable Long latest) {

  /** Why this is no event, or null. It does not judge any member's own range. */
  public @Nullable String fault(String authorizationKind, String signalKind) {
    boolean isSignal = signalKind.equals(kind);
    if (id == null || key == null || kind == null) {
      return "'%s' is missing.".formatted(id == null ? "id" : key == null ? "key" : "kind");
    } else if (!isSignal && !kind.equals(authorizationKind)) {
      return "'kind' must be '%s' or '%s'.".formatted(authorizationKind, signalKind);
    } else if (isSignal && amount != null) {
      return "An event of kind '" + kind + "' has no 'amount'. Leave it out.";
    } else if (!isSignal && amount == null) {
      return "'amount' is missing. Give it in whole cents.";
    } else if ((earliest == null) != (latest == null)) {
      return "Give both 'earliest' and 'latest', or neither.";
    } else if (earliest != null && latest != null && latest < earliest) {
      return "'latest' (%d) is before 'earliest' (%d).".formatted(latest, earliest);
    }
    return null;
  }

  /** Only for a draft without a {@link #fault}. */
  public Event toEvent(String signalKind) {
    return new Event(
        requireNonNull(id),
        requireNonNull(key),
        signalKind.equals(kind) ? Kind.SIGNAL : Kind.AUTHORIZATION,
        amount == null ? 0 : amount,
        device,
        sent,
        earliest == null ? null : new Stamp(earliest, requireNonNull(latest)));
  }
}
