package io.tidemark.bench.check;

import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.workload.KeyStyle;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** Keeps what the subscribers received, to be held against the receipts later. Thread-safe. */
public interface ReceivedFinals {
  /** The subscriber of region {@code r} takes share {@code r} of the keys, and the busiest. */
  void keep(int subscriber, Stage stage, ResultBlock block);

  /**
   * Compares one window, which has reached every subscriber, with what it should be by merchant.
   */
  void compare(
      long window, Int2ObjectMap<ResultFigures> expected, KeyStyle style, FailureLog failures);
}
