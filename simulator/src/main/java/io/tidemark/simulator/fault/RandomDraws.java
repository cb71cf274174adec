package io.tidemark.simulator.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws for scripts. */
public record RandomDraws(SplittableRandom random) {
  public boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends included. */
  public long between(long low, long high) {
    return random.nextLong(low, high + 1);
  }

  /** As likely to be in one order of magnitude as in another. */
  public long roughly(long low, long high) {
    return (long) (low * StrictMath.pow((double) high / low, random.nextDouble()));
  }

  public int pick(int... choices) {
    return choices[below(choices.length)];
  }

  public <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** A new list, which the caller may change. */
  public <T> List<T> shuffled(List<T> items) {
    List<T> shuffled = new ArrayList<>();
    items.forEach(item -> shuffled.add(below(shuffled.size() + 1), item));
    return shuffled;
  }

  public RandomDraws split() {
    return new RandomDraws(random.split());
  }
}
