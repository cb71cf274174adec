package io.tidemark.server.http.read;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.owner.answers.KeyOrder;
import io.tidemark.result.Result;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Blocks as text, a little at a time. Within a block, results go in the order of their keys. */
final class ResultChunks implements HttpReply.Chunks {
  private static final int RESULTS_PER_CHUNK = 256;

  interface Format {
    void write(JsonGenerator out, Result result, String computedBy) throws IOException;
  }

  private final List<ComputedBlock> all;
  private final Iterator<ComputedBlock> blocks;
  private final Format format;
  private final Executor threads;
  private Iterator<Result> results = Collections.emptyIterator();
  private String computedBy = "";

  ResultChunks(List<ComputedBlock> blocks, Format format) {
    this(blocks, format, JsonExecutor.POOL);
  }

  ResultChunks(List<ComputedBlock> blocks, Format format, Executor threads) {
    this.threads = threads;
    this.all = blocks;
    this.blocks = blocks.iterator();
    this.format = format;
  }

  static ResultChunks forRead(List<ComputedBlock> blocks) {
    return new ResultChunks(blocks, ResultJson::writeLine, JsonExecutor.READS);
  }

  /** What it takes on the heap, beyond the blocks themselves: one of them at a time is sorted. */
  static long workingBytes(List<ComputedBlock> blocks) {
    return workingBytes(
        blocks.stream().mapToLong(each -> each.block().bytes().length).max().orElse(0));
  }

  static long workingBytes(long blockBytes) {
    return blockBytes + blockBytes / 4;
  }

  boolean isDone() {
    return !results.hasNext() && !blocks.hasNext();
  }

  @Override
  public CompletableFuture<byte[]> next() {
    return isDone()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.supplyAsync(() -> Json.write(4096, this::writeSome), threads);
  }

  @Override
  public Optional<HttpReply.Chunks> again() {
    return Optional.of(new ResultChunks(all, format, threads));
  }

  private void writeSome(JsonGenerator out) throws IOException {
    int written = 0;
    while (written < RESULTS_PER_CHUNK && !isDone()) {
      if (results.hasNext()) {
        format.write(out, results.next(), computedBy);
        written++;
      } else {
        ComputedBlock next = blocks.next();
        results = new KeyOrder(next.block());
        computedBy = next.by();
      }
    }
  }
}
