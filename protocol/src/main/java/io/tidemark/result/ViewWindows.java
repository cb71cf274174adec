package io.tidemark.result;

import io.tidemark.cluster.Schema;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;

/**
 * The windows that one saved view answers for. Reads, alerts, lists and the audit all ask here, so
 * that a name's versions meet at one time for all of them.
 *
 * <p>Its windows end at the edges of its step, after its {@code from}. The last may be <em>cut
 * short</em>: it starts where it would have, and ends where the next version takes over.
 *
 * @param lastEndMicros {@link Micros#NEVER} for a present view
 */
public record ViewWindows(ViewOutline view, long lastEndMicros) {
  public static ViewWindows of(Schema schema, ViewOutline view) {
    return new ViewWindows(
        view, schema.ended(view.id()).map(Schema.EndedView::lastEndMicros).orElse(Micros.NEVER));
  }

  /** Those of each view that has had the name, oldest first. */
  public static List<ViewWindows> allOf(Schema schema, String name) {
    return schema.readable(name).map(view -> of(schema, ViewOutline.of(schema, view))).toList();
  }

  /**
   * Those of the view that answers for that end: the one within whose windows it lies, or else the
   * present one. Empty if no view has the name now.
   */
  public static Optional<ViewWindows> at(Schema schema, String name, long endMicros) {
    Optional<ViewWindows> present =
        ViewOutline.find(schema, name).map(view -> new ViewWindows(view, Micros.NEVER));
    if (present.isEmpty() || endMicros > present.get().view.fromMicros()) {
      return present;
    }
    return schema.endedOf(name).stream()
        .filter(old -> old.view().fromMicros() < endMicros && endMicros <= old.lastEndMicros())
        .reduce((earlier, later) -> later)
        .map(old -> new ViewWindows(ViewOutline.of(schema, old.view()), old.lastEndMicros()))
        .or(() -> present);
  }

  /** The first end at or after that time, or never. */
  public long nextEndMicros(long timeMicros) {
    long from = Math.max(timeMicros, view.fromMicros() + 1);
    return from > lastEndMicros ? Micros.NEVER : Math.min(view.endFrom(from), lastEndMicros);
  }

  /** The last end at or before that time, or {@link Micros#BEGINNING}. */
  public long newestEndMicros(long timeMicros) {
    long end =
        timeMicros >= lastEndMicros
            ? lastEndMicros
            : view.endFrom(timeMicros + 1) - view.stepMicros();
    return end > view.fromMicros() ? end : Micros.BEGINNING;
  }

  /** Never, if it has no window. */
  public long firstEndMicros() {
    return nextEndMicros(Micros.BEGINNING);
  }

  public boolean has(long endMicros) {
    return endMicros < Micros.NEVER && nextEndMicros(endMicros) == endMicros;
  }
}
