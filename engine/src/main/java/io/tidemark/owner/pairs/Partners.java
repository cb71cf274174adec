package io.tidemark.owner.pairs;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.join.PairList;
import io.tidemark.join.PairRule;
import io.tidemark.join.Place;
import io.tidemark.owner.archive.Page;
import io.tidemark.owner.archive.PageView;
import io.tidemark.result.Grade;
import io.tidemark.time.Stamp;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The signals that pair with one authorization, at some grade or better. */
final class Partners implements Shortlist.Choice {
  private final Place place;
  private final Grade wanted;
  private final long within;

  /** Null if any device will do. */
  private final byte[] device;

  Partners(Event authorization, Grade wanted, Settings settings) {
    this.place = Shortlist.placeOf(authorization);
    this.wanted = wanted;
    this.within = settings.within();
    String name = Objects.requireNonNullElse(authorization.device(), "");
    this.device = settings.matchDevice() ? name.getBytes(StandardCharsets.UTF_8) : null;
  }

  @Override
  public boolean mayBeIn(PageView view) {
    if (wanted == Grade.POSSIBLE) {
      return view.overlaps(place.earliest() - within, place.latest() + within);
    }
    // The midpoints of a certain pair are as near as those of a likely one.
    long midpoint = Stamp.midpoint(place.earliest(), place.latest());
    return view.hasMidpoints(midpoint - within, midpoint + within);
  }

  @Override
  public boolean takes(Page page, int i) {
    return page.signal(i) == 1
        && PairRule.meets(PairRule.grade(place, page.earliest[i], page.latest[i], within), wanted)
        && (device == null || page.hasDevice(i, device));
  }

  PairList.Entry pairWith(Event signal) {
    Stamp stamp = signal.stamp();
    return new PairList.Entry(
        place,
        Shortlist.placeOf(signal),
        PairRule.grade(place, stamp.earliest(), stamp.latest(), within));
  }
}
