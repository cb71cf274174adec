package io.tidemark.testkit.world;

import io.tidemark.host.ForkJoin;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Claims some number of threads, and runs the parts on the caller's, in a seeded random order. */
public final class ShuffledForkJoin implements ForkJoin {
  private static final int MOST_THREADS = 8;

  private final int threads;
  private final SplittableRandom random;

  /** It draws the number of threads too. */
  ShuffledForkJoin(long seed) {
    random = new SplittableRandom(seed);
    threads = 1 + random.nextInt(MOST_THREADS);
  }

  public ShuffledForkJoin(int threads, long seed) {
    this.threads = threads;
    random = new SplittableRandom(seed);
  }

  @Override
  public int threads() {
    return threads;
  }

  @Override
  public void run(int parts, IntConsumer part) {
    int[] left = IntStream.range(0, parts).toArray();
    for (int count = parts; count > 0; count--) {
      int drawn = random.nextInt(count);
      int number = left[drawn];
      left[drawn] = left[count - 1];
      part.accept(number);
    }
  }
}
