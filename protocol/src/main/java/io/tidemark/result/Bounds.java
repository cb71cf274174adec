package io.tidemark.result;

import java.math.BigInteger;

/**
 * One aggregate of a view in one window.
 *
 * @param value from the events whose midpoints lie in the window
 * @param low the least from taking each event that straddles an edge of the window as in or out
 * @param high the greatest from the same
 */
public record Bounds(BigInteger value, BigInteger low, BigInteger high) {}
