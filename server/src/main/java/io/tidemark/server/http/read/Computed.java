package io.tidemark.server.http.read;

import io.tidemark.result.ResultBlock;
import java.util.List;

/** A block of results, and the name of the owner that computed it. */
record Computed(ResultBlock block, String by) {
  static List<Computed> all(List<ResultBlock> blocks, String by) {
    return blocks.stream().map(block -> new Computed(block, by)).toList();
  }
}
