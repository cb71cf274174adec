package io.tidemark.simulator.old.owner.pairs;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.simulator.old.join.PairList;
import io.tidemark.simulator.old.join.PairListPosition;
import io.tidemark.simulator.old.join.PairRule;
import io.tidemark.simulator.old.owner.archive.EventPage;
import io.tidemark.simulator.old.owner.archive.PageView;
import io.tidemark.result.Grade;
import io.tidemark.time.Stamp;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The signals that pair with one authorization, at some grade or better. */
final class MatchingSignals implements TopEvents.Choice {
  private final PairListPosition place;
  private final Grade wanted;
  private final long withinMicros;

  /** Null if any device will do. */
  private final byte @Nullable [] device;

  MatchingSignals(Event authorization, Grade wanted, Settings settings) {
    this.place = TopEvents.placeOf(authorization);
    this.wanted = wanted;
    this.withinMicros = settings.withinMicros();
    String name = Objects.requireNonNullElse(authorization.device(), "");
    this.device = settings.matchDevice() ? name.getBytes(StandardCharsets.UTF_8) : null;
  }

  @Override
  public boolean mayBeIn(PageView view) {
    if (wanted == Grade.POSSIBLE) {
      return view.overlaps(place.earliest() - withinMicros, place.latest() + withinMicros);
    }
    // The midpoints of a certain pair are as near as those of a likely one.
    long midpoint = Stamp.midpoint(place.earliest(), place.latest());
    return view.hasMidpoints(midpoint - withinMicros, midpoint + withinMicros);
  }

  @Override
  public boolean takes(EventPage page, int i) {
    return page.signal(i) == 1
        && PairRule.meets(
            PairRule.grade(place, page.earliest[i], page.latest[i], withinMicros), wanted)
        && (device == null || page.hasDevice(i, device));
  }

  PairList.Entry pairWith(Event signal) {
    Stamp stamp = signal.savedStamp();
    return new PairList.Entry(
        place,
        TopEvents.placeOf(signal),
        requireNonNull(PairRule.grade(place, stamp.earliest(), stamp.latest(), withinMicros)));
  }
}
