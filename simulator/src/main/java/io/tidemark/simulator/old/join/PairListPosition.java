package io.tidemark.simulator.old.join;

import io.tidemark.time.Micros;

/** An event's place in a list of pairs: by {@code earliest}, then {@code latest}, then id. */
public record PairListPosition(long earliest, long latest, String id) {
  public static final PairListPosition FIRST =
      new PairListPosition(Micros.BEGINNING, Micros.BEGINNING, "");
  public static final PairListPosition LAST = new PairListPosition(Micros.NEVER, Micros.NEVER, "");

  /** The very next place there can be. */
  public PairListPosition next() {
    return new PairListPosition(earliest, latest, id + '\0');
  }
}
