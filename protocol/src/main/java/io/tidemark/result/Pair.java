package io.tidemark.result;

import io.tidemark.event.Event;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Two ids, and the best grade that they earn. In a list of unpaired authorizations there is no
 * signal, and the grade says how sure that is. The events are null unless they were asked for.
 */
public record Pair(
    String authorization,
    @Nullable String signal,
    Grade grade,
    @Nullable Event authorizationEvent,
    @Nullable Event signalEvent) {
  public Pair(String authorization, @Nullable String signal, Grade grade) {
    this(authorization, signal, grade, null, null);
  }

  public Pair withEvents(UnaryOperator<Event> change) {
    return new Pair(
        authorization,
        signal,
        grade,
        authorizationEvent == null ? null : change.apply(authorizationEvent),
        signalEvent == null ? null : change.apply(signalEvent));
  }
}
