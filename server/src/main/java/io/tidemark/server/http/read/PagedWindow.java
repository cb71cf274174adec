package io.tidemark.server.http.read;

import io.tidemark.event.Refusal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import io.tidemark.time.Micros;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The listing of a final or incomplete window that is too large to be held at once. It holds one
 * page.
 */
final class PagedWindow implements HttpReply.Chunks {
  private static final long PAGE_WAIT_MICROS = 60 * Micros.SECOND;

  private final EngineGateway engine;
  private final HttpCall call;
  private final long window;
  private final PageCursor cursor;
  private ResultChunks current = ResultChunks.forRead(List.of());

  /** Spaces end each line whose owner has a shorter name than this. */
  private int nameLength;

  private PagedWindow(EngineGateway engine, HttpCall call, long window) {
    this.engine = engine;
    this.call = call;
    this.window = window;
    cursor = new PageCursor(engine.layout(), KeyFilter.ALL, window);
  }

  /** Fails unless every partition has the window, and has it settled. */
  static CompletableFuture<HttpReply> open(EngineGateway engine, HttpCall call, long window) {
    PagedWindow listing = new PagedWindow(engine, call, window);
    listing.letGo();
    KeyFilter none = KeyFilter.only(List.of());
    return WindowCollector.all(
            IntStream.range(0, engine.layout().partitions())
                .mapToObj(partition -> new Query.Page(partition, window, none, ""))
                .map(
                    query ->
                        listing
                            .ask(query, WindowCollector.SECOND_CHANCE_MICROS)
                            .thenApply(listing::blockOf)))
        .thenApply(
            parts ->
                HttpReply.stream(ReadCalls.NDJSON, listing)
                    .withHeaders(WindowCollector.statusHeaders(parts)));
  }

  private ComputedBlock blockOf(Answer.Page page) {
    return new ComputedBlock(page.block(), engine.name(page.owner()));
  }

  @Override
  public CompletableFuture<byte[]> next() {
    if (!current.isDone()) {
      return current.next();
    }
    letGo();
    if (cursor.isDone()) {
      return CompletableFuture.completedFuture(null);
    }
    return ask(cursor.query(), PAGE_WAIT_MICROS)
        .thenCompose(
            page -> {
              cursor.pass(page);
              List<ComputedBlock> blocks = List.of(blockOf(page));
              call.lease().take(Resource.REPLY_BYTES, ResultChunks.workingBytes(blocks));
              current = chunksOf(blocks);
              return next();
            });
  }

  /** Another owner may give a page the second time, which must not change the body's length. */
  @Override
  public Optional<HttpReply.Chunks> again() {
    nameLength =
        IntStream.range(0, engine.layout().cluster().size())
            .map(node -> engine.name(node).length())
            .max()
            .orElseThrow();
    PagedWindow rehearsal = new PagedWindow(engine, call, window);
    rehearsal.nameLength = nameLength;
    return Optional.of(rehearsal);
  }

  private void letGo() {
    current = chunksOf(List.of());
    call.lease().resize(Resource.QUERIES, 0);
    call.lease().resize(Resource.REPLY_BYTES, 0);
  }

  private CompletableFuture<Answer.Page> ask(Query query, long waitMicros) {
    return engine
        .ask(call, query, waitMicros)
        .thenApply(
            answer -> {
              if (answer instanceof Answer.Page page) {
                return page;
              }
              throw Problem.refused(
                  Refusal.UNAVAILABLE,
                  "The window has too many keys to be listed before it is final. Add ?wait=5s, or ask for one key.");
            });
  }

  private ResultChunks chunksOf(List<ComputedBlock> blocks) {
    return new ResultChunks(
        blocks,
        (out, result, by) -> ResultJson.writeLine(out, result, by, nameLength - by.length()),
        JsonExecutor.READS);
  }
}
