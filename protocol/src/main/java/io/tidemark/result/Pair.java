package io.tidemark.result;

/** Two ids, and the best grade that they earn. */
public record Pair(String authorization, String signal, Grade grade) {}
