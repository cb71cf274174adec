package io.tidemark.lane;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** This node's {@link Trail} of every lane, and which entries it may pass on as news. */
public final class Trails {
  private record News(Sighting sighting, long atMicros) {}

  private final Map<Integer, Trail> byLane = new TreeMap<>();
  private final Map<Integer, News> news = new HashMap<>();
  private long reachedMicros = Micros.BEGINNING;

  public static Trails read(WireReader in) {
    Trails trails = new Trails();
    for (int left = in.count(); left > 0; left--) {
      trails.byLane.put(in.natural(), new Trail(in.list(Sighting::read), Micros.BEGINNING));
    }
    return trails;
  }

  /** For a file of format 9 or less, which has no trails: each begins with the newest entry. */
  public static Trails beginningWith(SeenEntries seen) {
    Trails trails = new Trails();
    for (int lane : seen.lanes()) {
      trails.add(lane, new Sighting(seen.newest(lane).orElseThrow(), Sighting.UNRECORDED));
    }
    return trails;
  }

  public void writeTo(WireWriter out) {
    out.varint(byLane.size());
    byLane.forEach(
        (lane, trail) -> out.varint(lane).list(trail.sightings(), (to, one) -> one.writeTo(to)));
  }

  /** For a start. Stored finals may be newer than the saved trails, and witness a loss too. */
  public void startWithFinalsBefore(long timeMicros) {
    reachedMicros = timeMicros;
    byLane.replaceAll((lane, trail) -> new Trail(trail.sightings(), timeMicros));
  }

  /** Takes the newest committed entry of this node's own copy. */
  public void add(int lane, Sighting sighting) {
    of(lane).add(sighting);
  }

  /** Takes an entry that a feed has just brought, or that is {@linkplain #news news} to a peer. */
  public void addNews(int lane, Sighting sighting, long atMicros) {
    add(lane, sighting);
    News known = news.get(lane);
    if (known == null
        || !known.sighting.entry().merge(sighting.entry()).equals(known.sighting.entry())) {
      news.put(lane, new News(sighting, atMicros));
    }
  }

  /**
   * The newest sighting, if it came after that time. An older one may have been lost since, and a
   * peer that has seen the lane run on without it would put it in the wrong place.
   */
  public Optional<Sighting> news(int lane, long afterMicros) {
    return Optional.ofNullable(news.get(lane))
        .filter(known -> known.atMicros >= afterMicros)
        .map(News::sighting);
  }

  public Trail of(int lane) {
    return byLane.computeIfAbsent(lane, first -> new Trail(List.of(), reachedMicros));
  }
}
