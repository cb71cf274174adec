package io.tidemark.simulator.old.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The events that are filed in a window.
 *
 * @param kind null for both
 * @param id null for any
 * @param widestMicros wider stamps are left out
 * @param reachingMicros stamps that end before this are left out
 */
public record WindowEventFilter(
    long startMicros,
    long endMicros,
    @Nullable Kind kind,
    byte @Nullable [] id,
    long widestMicros,
    long reachingMicros)
    implements TopEvents.Choice {
  public static WindowEventFilter in(long window, Settings settings) {
    return new WindowEventFilter(
        window, window + settings.windowMicros(), null, null, Micros.NEVER, Micros.BEGINNING);
  }

  /** Its authorizations: all, or those with one id. */
  WindowEventFilter authorizations(@Nullable String onlyId) {
    byte[] bytes = onlyId == null ? null : onlyId.getBytes(StandardCharsets.UTF_8);
    return new WindowEventFilter(
        startMicros, endMicros, Kind.AUTHORIZATION, bytes, widestMicros, reachingMicros);
  }

  WindowEventFilter noWiderThan(long micros) {
    return new WindowEventFilter(startMicros, endMicros, kind, id, micros, reachingMicros);
  }

  WindowEventFilter reaching(long timeMicros) {
    return new WindowEventFilter(startMicros, endMicros, kind, id, widestMicros, timeMicros);
  }

  @Override
  public boolean mayBeIn(PageView view) {
    return view.narrowestMicros() <= widestMicros
        && view.latest() >= reachingMicros
        && view.hasMidpoints(startMicros, endMicros - 1);
  }

  @Override
  public boolean takes(EventPage page, int i) {
    long midpoint = page.midpointMicros(i);
    return midpoint >= startMicros
        && midpoint < endMicros
        && (kind == null || (kind == Kind.SIGNAL) == (page.signal(i) == 1))
        && page.latest[i] - page.earliest[i] <= widestMicros
        && page.latest[i] >= reachingMicros
        && (id == null || page.hasId(i, id));
  }
}
