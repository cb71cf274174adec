package io.tidemark.host;

import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The parts of a {@link Host} that are the same classes in every world, real or simulated. */
public record RunResources(
    RandomGenerator random, TableHash tableHash, Counters counters, MemoryBudget memory) {
  /** With two seeds that nobody can guess, not even one from the other. */
  public static RunResources withSecretSeeds(Counters counters, MemoryBudget memory) {
    SecureRandom seeds = new SecureRandom();
    return new RunResources(
        new SplittableRandom(seeds.nextLong()), new TableHash(seeds.nextLong()), counters, memory);
  }
}
