package io.tidemark.lane.store;

/** The entries of a lane that come after one number, up to and including another. */
public record EntryRange(long after, long upTo) {
  public long size() {
    return upTo - after;
  }

  @Override
  public String toString() {
    return size() == 1 ? "entry " + upTo : "entries " + (after + 1) + " to " + upTo;
  }
}
