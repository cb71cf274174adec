package io.tidemark.bench.meter;

/**
 * How long one victim took, from the end of its fault. A time is NaN if the run ended first.
 *
 * @param fault its place in the workload's list
 * @param currentSeconds until it was ready, and its finals and views were on time
 * @param wholeSeconds until it also had all of its history
 */
public record Recovery(int fault, int node, double currentSeconds, double wholeSeconds) {}
