package io.tidemark.server.http.read;

import io.tidemark.cluster.Settings;
import io.tidemark.query.Query;
import io.tidemark.query.TotalsRead;
import io.tidemark.result.KeyTotals;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.NameValidator;
import io.tidemark.server.http.call.Problem;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** {@code GET /v1/totals}. Nothing is sent until every partition has answered. */
public final class TotalsCall {
  /** So many results are printed in under a millisecond. More go in chunks, from other threads. */
  private static final int RESULTS_PER_CHUNK = 1_024;

  private static final int USUAL_LINE_BYTES = 224;
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,18}");

  private TotalsCall() {}

  public static CompletableFuture<HttpReply> answer(EngineGateway engine, HttpCall call) {
    return JsonArrays.ifAsked(call, lines(engine, call));
  }

  private static CompletableFuture<HttpReply> lines(EngineGateway engine, HttpCall call) {
    List<String> keys = call.all("key");
    TotalsRead read;
    try {
      read = new TotalsRead(engine.layout(), keys, last(call, keys.size(), engine.settings()));
    } catch (IllegalArgumentException e) {
      throw Problem.malformed("key", String.valueOf(e.getMessage()));
    }
    // allow_stale: off by default, as an owner that is cut off gives zeros for a busy key. Turn it
    // on if
    // the reader judges complete_before itself, and old totals beat none. See
    // journal/misleading-answers.md.
    CompletableFuture<TotalsRead> filled =
        engine.fill(call, call.flag("allow_stale") ? read.allowStale() : read);
    return read.size() <= RESULTS_PER_CHUNK
        ? filled.thenApplyAsync(
            all -> HttpReply.of(200, ReadCalls.NDJSON, print(engine, all.results())),
            call.connectionThread())
        : filled.thenApplyAsync(
            all -> HttpReply.stream(ReadCalls.NDJSON, new Lines(engine, all.results())),
            JsonExecutor.forRead(call));
  }

  private static int last(HttpCall call, int keys, Settings settings) {
    String text = call.text("last").orElse("1");
    String fault =
        NUMBER.matcher(text).matches()
            ? Query.RecentTotals.lastFault(Long.parseLong(text), keys, settings)
            : "'last' is '%s'; give a number of windows.".formatted(NameValidator.shortened(text));
    if (fault != null) {
      throw Problem.malformed("last", fault);
    }
    return Integer.parseInt(text);
  }

  private static byte[] print(EngineGateway engine, List<KeyTotals> results) {
    return Json.write(
        USUAL_LINE_BYTES * results.size(),
        out -> {
          for (KeyTotals result : results) {
            ResultJson.writeLine(out, result, engine.name(result.owner()));
          }
        });
  }

  private static final class Lines implements HttpReply.Chunks {
    private final EngineGateway engine;
    private final List<KeyTotals> results;
    private int printed;

    Lines(EngineGateway engine, List<KeyTotals> results) {
      this.engine = engine;
      this.results = results;
    }

    @Override
    public CompletableFuture<byte[]> next() {
      List<KeyTotals> some =
          results.subList(printed, Math.min(results.size(), printed + RESULTS_PER_CHUNK));
      printed += some.size();
      return some.isEmpty()
          ? CompletableFuture.completedFuture(null)
          : CompletableFuture.supplyAsync(() -> print(engine, some), JsonExecutor.READS);
    }

    @Override
    public Optional<HttpReply.Chunks> again() {
      return Optional.of(new Lines(engine, results));
    }
  }
}
