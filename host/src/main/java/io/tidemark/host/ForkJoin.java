package io.tidemark.host;

import java.util.function.IntConsumer;

/**
 * Lends one task of a loop, or one job of a worker, the node's other cores. The caller works too,
 * and goes on only when all parts have ended, so its state still needs no locks. Any thread may use
 * it.
 */
public interface ForkJoin {
  /** Runs the parts in order, on the caller's thread. */
  ForkJoin NONE =
      new ForkJoin() {
        @Override
        public int threads() {
          return 1;
        }

        @Override
        public void run(int parts, IntConsumer part) {
          for (int number = 0; number < parts; number++) {
            part.accept(number);
          }
        }
      };

  /** The most parts that run at once. No result may depend on it. */
  int threads();

  /**
   * Runs the parts 0 to {@code parts - 1}, in any order or at once. Those with low numbers tend to
   * begin first. No part may wait for anything, or change what another reads. What one throws, this
   * throws.
   */
  void run(int parts, IntConsumer part);
}
