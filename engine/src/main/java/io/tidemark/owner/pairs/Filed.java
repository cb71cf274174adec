package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.nio.charset.StandardCharsets;

/**
 * The events that are filed in a window.
 *
 * @param kind null for both
 * @param id null for any
 * @param widest wider stamps are left out
 * @param reaching stamps that end before this are left out
 */
public record Filed(long start, long end, Kind kind, byte[] id, long widest, long reaching)
    implements Shortlist.Choice {
  public static Filed in(long window, Settings settings) {
    return new Filed(
        window, window + settings.window(), null, null, Micros.NEVER, Micros.BEGINNING);
  }

  /** Its authorizations: all, or those with one id. */
  Filed authorizations(String onlyId) {
    byte[] bytes = onlyId == null ? null : onlyId.getBytes(StandardCharsets.UTF_8);
    return new Filed(start, end, Kind.AUTHORIZATION, bytes, widest, reaching);
  }

  Filed noWiderThan(long micros) {
    return new Filed(start, end, kind, id, micros, reaching);
  }

  Filed reaching(long time) {
    return new Filed(start, end, kind, id, widest, time);
  }

  @Override
  public boolean mayBeIn(PageView view) {
    return view.narrowest() <= widest
        && view.latest() >= reaching
        && view.hasMidpoints(start, end - 1);
  }

  @Override
  public boolean takes(Page page, int i) {
    long midpoint = page.midpoint(i);
    return midpoint >= start
        && midpoint < end
        && (kind == null || (kind == Kind.SIGNAL) == (page.signal(i) == 1))
        && page.latest[i] - page.earliest[i] <= widest
        && page.latest[i] >= reaching
        && (id == null || page.hasId(i, id));
  }
}
