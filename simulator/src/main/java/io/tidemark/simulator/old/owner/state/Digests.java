package io.tidemark.simulator.old.owner.state;

import io.tidemark.cluster.KeyHash;
import io.tidemark.simulator.old.owner.archive.WindowFinals;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import it.unimi.dsi.fastutil.HashCommon;

/** Checksums of final results. That of several windows is the sum of those of each. */
public final class Digests {
  private Digests() {}

  public static long of(WindowFinals finals) {
    return finals
        .oneBlock()
        .map(Digests::of)
        .orElseGet(() -> finals.parts().stream().mapToLong(WindowFinals.Part::digest).sum());
  }

  /** The same for equal results of one window, in whatever order they come, and 0 for none. */
  public static long of(ResultBlock block) {
    long digest = 0;
    ResultCursor result = block.cursor();
    for (int start = 0; result.next(); start = result.end()) {
      digest +=
          HashCommon.mix(KeyHash.hash(block.bytes(), start, result.end() - start) + block.window());
    }
    return digest;
  }
}
