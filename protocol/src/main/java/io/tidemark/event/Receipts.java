package io.tidemark.event;

import io.tidemark.time.Stamp;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one batch, told by exception so that a full batch costs a few bytes.
 *
 * @param usual the receipt of every event not in {@code exceptions}
 * @param exceptions by position in the batch: refusals, and events that brought their own stamps
 * @param ownClock the node's own interval when the batch arrived, before its peers narrowed it;
 *     null if it had none, or if these are not one node's receipts
 */
public record Receipts(Receipt usual, Map<Integer, Receipt> exceptions, @Nullable Stamp ownClock) {
  public Receipts(Receipt usual, Map<Integer, Receipt> exceptions) {
    this(usual, exceptions, null);
  }

  /** Those of a batch of so many events. It is much quicker than asking for each. */
  public Receipt[] toArray(int count) {
    Receipt[] each = new Receipt[count];
    Arrays.fill(each, usual);
    exceptions.forEach(
        (position, receipt) -> {
          if (position < count) {
            each[position] = receipt;
          }
        });
    return each;
  }

  public Receipt get(int position) {
    return exceptions.isEmpty() ? usual : exceptions.getOrDefault(position, usual);
  }
}
