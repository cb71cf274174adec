package io.tidemark.result;

/**
 * One key's totals in one window, without its pairs.
 *
 * @param completeBeforeMicros as in {@link Result}
 * @param owner the number of the node that computed it
 */
public record KeyTotals(
    String key, long window, Status status, Totals totals, long completeBeforeMicros, int owner) {}
