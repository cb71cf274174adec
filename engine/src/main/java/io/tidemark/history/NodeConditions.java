package io.tidemark.history;

import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * What the rest of the node knows, and {@link History} goes by.
 *
 * @param isAway whether the failure detector counts a member as away
 * @param isGone whether an operator has said that a member's disk is lost
 */
public record NodeConditions(
    IntPredicate isAway, IntPredicate isGone, BooleanSupplier isDiskFull) {}
