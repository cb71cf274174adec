package io.tidemark.lane;

import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A sample of one lane's committed entries, in the order in which one node has witnessed them.
 *
 * <p>It takes an entry only while that is news. So if the lane goes back and loses one of them, all
 * that come before it in the trail are from before the rollback too. The last of those that a copy
 * still has is where that copy is cut. Any part of a trail has the same property, so it may be
 * thinned.
 */
public final class Trail {
  /** About two for each doubling of an entry's age, and as many for the ends of terms. */
  static final int MOST_SIGHTINGS = 48;

  /** Within a term, the newest sighting is moved along until it is so far from the one before. */
  private static final int LEAST_DISTANCE = 64;

  /** The first and last sightings of a term give the very entry at which a copy's term ended. */
  private static final int WEIGHT_OF_A_TERMS_EDGE = 16;

  private final List<Sighting> sightings;
  private final long reachedMicros;

  /**
   * @param reachedMicros where the node's stored finals ended when it started
   */
  Trail(List<Sighting> sightings, long reachedMicros) {
    this.sightings = new ArrayList<>(sightings);
    this.reachedMicros = reachedMicros;
  }

  public static Trail empty() {
    return new Trail(List.of(), Micros.BEGINNING);
  }

  public static Trail read(WireReader in) {
    return new Trail(in.list(Sighting::read), Micros.read(in));
  }

  public WireWriter writeTo(WireWriter out) {
    return out.list(sightings, (to, one) -> one.writeTo(to)).int64(reachedMicros);
  }

  /** Oldest first. */
  public List<Sighting> sightings() {
    return List.copyOf(sightings);
  }

  /** A frontier that the lane has reached, if it counted then. No later sighting is short of it. */
  public long reachedMicros() {
    return reachedMicros;
  }

  void add(Sighting next) {
    if (next.entry().frontierMicros() < reachedMicros || !follows(next.entry())) {
      return;
    }
    int last = sightings.size() - 1;
    if (last > 0
        && sightings.get(last - 1).hasFingerprint()
        && entry(last - 1).term() == next.entry().term()
        && entry(last).number() - entry(last - 1).number() < LEAST_DISTANCE) {
      sightings.set(last, next);
      return;
    }
    sightings.add(next);
    if (sightings.size() > MOST_SIGHTINGS) {
      sightings.remove(leastNeeded());
    }
  }

  private boolean follows(CommitPoint next) {
    if (sightings.isEmpty()) {
      return true;
    }
    CommitPoint last = entry(sightings.size() - 1);
    return next.generation() == last.generation()
        ? next.number() > last.number() && !next.contradicts(last)
        : next.generation() > last.generation();
  }

  /** The one whose absence leaves the smallest hole for its age. */
  private int leastNeeded() {
    int last = sightings.size() - 1;
    long age = 0;
    int least = 1;
    double leastWorth = Double.MAX_VALUE;
    for (int i = last - 1; i > 0; i--) {
      age += distanceAfter(i);
      boolean isEdge = entry(i - 1).term() != entry(i + 1).term();
      double hole = (double) distanceAfter(i - 1) + (double) distanceAfter(i);
      double worth = hole * (isEdge ? WEIGHT_OF_A_TERMS_EDGE : 1) / (double) age;
      if (worth < leastWorth) {
        least = i;
        leastWorth = worth;
      }
    }
    return least;
  }

  /** A new generation uses numbers again. */
  private long distanceAfter(int index) {
    return Math.max(1, entry(index + 1).number() - entry(index).number());
  }

  private CommitPoint entry(int index) {
    return sightings.get(index).entry();
  }
}
