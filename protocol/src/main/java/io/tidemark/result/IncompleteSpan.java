package io.tidemark.result;

/**
 * The windows from {@code fromMicros} up to {@code untilMicros}, whose pairs are {@link
 * Status#INCOMPLETE} for every key. That includes the keys that have no result there.
 *
 * @param totalsToo false if only signals of later windows may be lost, so that the totals are final
 */
public record IncompleteSpan(long fromMicros, long untilMicros, boolean totalsToo) {
  public IncompleteSpan {
    if (fromMicros >= untilMicros) {
      throw new IllegalArgumentException(
          "fromMicros=%d is not before untilMicros=%d".formatted(fromMicros, untilMicros));
    }
  }

  public Status totalsStatus() {
    return totalsToo ? Status.INCOMPLETE : Status.FINAL;
  }

  /** Whether it says all that the other does. */
  public boolean includes(IncompleteSpan other) {
    return fromMicros <= other.fromMicros
        && other.untilMicros <= untilMicros
        && (totalsToo || !other.totalsToo);
  }
}
