package io.tidemark.server.http.read;

import io.tidemark.result.ResultBlock;
import java.util.List;

/** A block of results, and the name of the owner that computed it. */
record ComputedBlock(ResultBlock block, String by) {
  static List<ComputedBlock> all(List<ResultBlock> blocks, String by) {
    return blocks.stream().map(block -> new ComputedBlock(block, by)).toList();
  }
}
