package io.tidemark.server.http.read;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cluster.Settings;
import io.tidemark.node.NodeStatus;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ProvisionalKeys;
import io.tidemark.result.Result;
import io.tidemark.result.Stage;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/results}: the text of the server-sent events. {@link ResultQueue} orders them. */
public final class ResultEventStream implements HttpReply.Chunks {
  /** Handing so few results to another thread would cost more than printing them. */
  private static final int FEW_BYTES = 1 << 10;

  private final EngineGateway engine;
  private final ResultQueue queue;
  private final @Nullable ResultEventId lastSeen;

  /** Null if the stream has only finals. */
  private final @Nullable ProvisionalKeys<String> shown;

  private ResultChunks current = new ResultChunks(List.of(), ResultJson::writeLine);
  private boolean hasBegun;
  private boolean ended;
  private boolean hasResults;

  /** It ends before the first window that starts at this time or later. */
  private final long toMicros;

  /** The last id that was sent is at the start of this window, or in the one before. */
  private long toldMicros;

  /** Once {@link #current} has been sent, so have all finals of the windows before this. */
  private long reachedMicros;

  private ResultEventStream(
      EngineGateway engine,
      ResultQueue queue,
      boolean provisional,
      @Nullable ResultEventId lastSeen,
      long startMicros,
      long toMicros,
      boolean knowsStart) {
    this.toMicros = toMicros;
    this.reachedMicros = engine.settings().windowOf(startMicros);
    this.toldMicros = knowsStart ? reachedMicros : Micros.BEGINNING;
    this.engine = engine;
    this.queue = queue;
    this.lastSeen = lastSeen;
    this.shown = provisional ? new ProvisionalKeys<>(engine.settings().windowMicros()) : null;
  }

  public static CompletableFuture<HttpReply> open(EngineGateway engine, HttpCall call) {
    String header = call.header("Last-Event-ID");
    ResultEventId lastSeen =
        header == null || header.isEmpty() ? null : ResultEventId.parse(header);
    Optional<Long> from = lastSeen == null ? call.time("from") : Optional.of(lastSeen.window());
    long to = call.time("to").orElse(Micros.NEVER);
    if (lastSeen != null && lastSeen.window() >= to) {
      // Only this status keeps a browser's EventSource from connecting again.
      return CompletableFuture.completedFuture(HttpReply.NO_CONTENT);
    }
    List<String> keys = call.all("key").stream().map(NameValidator::requireKey).toList();
    KeyFilter filter = keys.isEmpty() ? KeyFilter.ALL : KeyFilter.only(keys);
    // provisional: off by default, as such results may still change. They bring news before a
    // window is final; how much sooner was not measured as such. Turn it on for displays and early
    // warnings. See journal/http.md.
    Interest interest =
        new Interest(Stage.FINAL, filter, call.flag("provisional")).withIncomplete().to(to);
    int partitions = engine.layout().partitions();
    int polled = keys.isEmpty() ? partitions : Math.min(partitions, keys.size());
    call.lease().take(Resource.STREAMS, 1);
    call.lease().take(Resource.QUERIES, (interest.provisional() ? 3L : 1L) * polled);
    return engine.call(
        service -> {
          long start = from.orElseGet(() -> oldestOpenMicros(service.status(), engine.settings()));
          if (to < start) {
            throw Problem.malformed(
                "to",
                "'to' is %d, but the stream starts later, at %d. Give a 'from' that is before 'to'."
                    .formatted(to, start));
          }
          long shownBefore =
              from.isPresent()
                  ? interest.shownBefore(
                      System.currentTimeMillis() * Micros.MILLI, engine.settings())
                  : Micros.BEGINNING;
          ResultQueue queue = new ResultQueue(engine, interest, start, shownBefore, call);
          engine.cancelWith(call, queue);
          return HttpReply.stream(
              HttpReply.EVENT_STREAM,
              new ResultEventStream(
                  engine, queue, interest.provisional(), lastSeen, start, to, from.isPresent()));
        });
  }

  /** No event that is saved from now on can fall before this, whatever its node's clock says. */
  static long oldestOpenMicros(NodeStatus status, Settings settings) {
    return EngineGateway.isKnown(status.frontier())
        ? status.frontier()
        : System.currentTimeMillis() * Micros.MILLI - settings.horizonMicros();
  }

  @Override
  public CompletableFuture<byte[]> next() {
    boolean isFirst = !hasBegun;
    hasBegun = true;
    if (isFirst && lastSeen != null) {
      // By the standard, a client forgets its id if a connection begins with an event without one.
      return CompletableFuture.completedFuture(bytes(StreamEvents.position(lastSeen.format())));
    }
    if (ended || !current.isDone()) {
      return current.next();
    }
    ended = reachedMicros >= toMicros;
    if (ended || reachedMicros > toldMicros) {
      // Without this, a quiet stream's place would grow old, until `keep` has removed it.
      toldMicros = reachedMicros;
      String id = ResultEventId.before(reachedMicros).format();
      return ended ? end(id) : CompletableFuture.completedFuture(bytes(StreamEvents.position(id)));
    }
    return engine
        .call(service -> queue.take(shown == null ? 0 : shown.memoryBytes()))
        .thenCompose(taken -> taken)
        .thenCompose(this::withZeros)
        .thenCompose(
            taken -> {
              current = new ResultChunks(taken.blocks(), this::write, printerOf(taken.blocks()));
              reachedMicros = taken.completeBeforeMicros();
              return taken.incomplete().isEmpty()
                  ? next()
                  : CompletableFuture.completedFuture(announce(taken.incomplete()));
            })
        .exceptionally(this::lastWords);
  }

  /** An {@code end} without results would say that nothing happened, of a time that nobody saw. */
  private CompletableFuture<byte[]> end(String id) {
    return engine
        .call(
            service -> {
              long startMicros = service.startMicros();
              if (!hasResults && toMicros <= startMicros && startMicros != Micros.NEVER) {
                throw Problem.notFound(new Answer.BeforeStart(startMicros).detail());
              }
              return bytes(StreamEvents.end(id));
            })
        .exceptionally(this::lastWords);
  }

  private static byte[] bytes(String events) {
    return events.getBytes(StandardCharsets.US_ASCII);
  }

  /** Puts zeros for the keys that are left without a final before the finals of their window. */
  private CompletableFuture<ResultQueue.Taken> withZeros(ResultQueue.Taken taken) {
    ProvisionalKeys<String> keys = shown;
    if (keys == null) {
      return CompletableFuture.completedFuture(taken);
    }
    return CompletableFuture.supplyAsync(
        () -> taken.withZerosFor(keys),
        keys.memoryBytes() > FEW_BYTES ? JsonExecutor.POOL : printerOf(taken.blocks()));
  }

  private static Executor printerOf(List<ComputedBlock> blocks) {
    long bytes = blocks.stream().mapToLong(each -> each.block().bytes().length).sum();
    return bytes <= FEW_BYTES ? Runnable::run : JsonExecutor.POOL;
  }

  /** These events have no id, so a stream that is resumed within a span names its rest again. */
  private static byte[] announce(List<IncompleteSpan> spans) {
    return bytes(
        spans.stream()
            .map(span -> "event: incomplete\ndata: " + ResultJson.of(span) + "\n\n")
            .collect(Collectors.joining()));
  }

  private byte[] lastWords(Throwable failure) {
    ended = true;
    current = new ResultChunks(List.of(), this::write);
    return Problem.of(failure).toEvent();
  }

  private void write(JsonGenerator out, Result result, String computedBy) throws IOException {
    hasResults = true;
    boolean isSettled = result.settled() == Stage.FINAL;
    if (lastSeen != null
        && !(isSettled
            ? lastSeen.precedes(result, engine.layout())
            : lastSeen.precedesAllOf(result.window()))) {
      return;
    }
    if (isSettled) {
      toldMicros = result.window() + engine.settings().windowMicros();
    }
    EventTexts.write(out, result, computedBy);
  }
}
