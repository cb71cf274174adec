package io.tidemark.join;

import io.tidemark.time.Micros;

/** An event's place in a list of pairs: by {@code earliest}, then {@code latest}, then id. */
public record Place(long earliest, long latest, String id) {
  public static final Place FIRST = new Place(Micros.BEGINNING, Micros.BEGINNING, "");
  public static final Place LAST = new Place(Micros.NEVER, Micros.NEVER, "");

  /** The very next place there can be. */
  public Place next() {
    return new Place(earliest, latest, id + '\0');
  }
}
