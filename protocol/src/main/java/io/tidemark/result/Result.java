package io.tidemark.result;

/** One key in one window. */
public record Result(String key, long window, Stage stage, Totals totals, PairCounts pairs) {}
