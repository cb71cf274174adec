package io.tidemark.owner.ledger;

/**
 * What a shard holds on the heap, in bytes.
 *
 * @param windows all its pages, totals and finals
 * @param unfinished the part of that which is not stored yet
 */
public record Usage(long ids, long windows, long unfinished) {
  public static final Usage NONE = new Usage(0, 0, 0);

  public Usage plus(Usage other) {
    return new Usage(ids + other.ids, windows + other.windows, unfinished + other.unfinished);
  }

  /** Ids and windows may each take half of a budget, and what the other leaves. */
  boolean hasTooManyIds(long budget) {
    return ids + windows > budget && ids > budget / 2;
  }

  boolean hasTooManyWindows(long budget) {
    return ids + windows > budget && windows > budget / 2;
  }
}
