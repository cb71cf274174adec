package io.tidemark.event;

import java.util.Map;

/**
 * The receipts of one batch, told by exception so that a full batch costs a few bytes.
 *
 * @param usual the receipt of every event not in {@code exceptions}
 * @param exceptions by position in the batch: refusals, and events that brought their own stamps
 */
public record Receipts(Receipt usual, Map<Integer, Receipt> exceptions) {
  public Receipt get(int position) {
    return exceptions.isEmpty() ? usual : exceptions.getOrDefault(position, usual);
  }
}
