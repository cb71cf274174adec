package io.tidemark.server.http.read;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Kind;
import io.tidemark.join.DecidingEvents;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Status;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.limits.Resource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers with the hash of a list of pairs' {@link DecidingEvents}. It pages through lists of
 * events, so it costs nothing until it is asked for, and holds one page.
 */
public final class PairsHash {
  private static final int PAGE = 10_000;

  private final EngineGateway engine;
  private final HttpCall call;
  private final Settings settings;
  private final DecidingEvents deciding;
  private final CompletableFuture<HttpReply> reply = new CompletableFuture<>();

  /** The authorizations come first, and give the span that a signal must touch. */
  private Kind taking = Kind.AUTHORIZATION;

  private PairsHash(EngineGateway engine, HttpCall call) {
    this.engine = engine;
    this.call = call;
    settings = engine.settings();
    deciding = new DecidingEvents(settings.withinMicros());
  }

  public static CompletableFuture<HttpReply> answer(EngineGateway engine, HttpCall call) {
    var hash = new PairsHash(engine, call);
    hash.ask(hash.firstPageOf(call.window(hash.settings)));
    return hash.reply;
  }

  private Query.Events firstPageOf(long window) {
    return new Query.Events(engine.layout().partitionOf(call.key()), call.key(), window, PAGE);
  }

  private void ask(Query.Events query) {
    call.lease().resize(Resource.QUERIES, 0);
    call.lease().resize(Resource.REPLY_BYTES, 0);
    engine
        .ask(call, query)
        .exceptionallyCompose(this::emptyIfBeforeStart)
        .thenAcceptAsync(page -> take(query, (Answer.Events) page), JsonExecutor.READS)
        .exceptionally(
            failure -> {
              reply.completeExceptionally(failure);
              return null;
            });
  }

  private CompletableFuture<Answer> emptyIfBeforeStart(Throwable failure) {
    return taking == Kind.SIGNAL && failure.getCause() instanceof Problem no && no.status() == 404
        ? CompletableFuture.completedFuture(new Answer.Events(true, List.of()))
        : CompletableFuture.failedFuture(failure);
  }

  private void take(Query.Events query, Answer.Events page) {
    if (page.status() != Status.FINAL) {
      finish(page.status(), null);
      return;
    }
    page.events().stream()
        .filter(event -> event.kind() == taking)
        .forEach(taking == Kind.SIGNAL ? deciding::addSignal : deciding::addAuthorization);
    long fromMicros = deciding.fromMicros();
    long toMicros = deciding.toMicros();
    // A signal is filed by its midpoint.
    long slackMicros = settings.maxUncertaintyMicros() / 2 + 1;
    long nextWindow = query.window() + settings.windowMicros();
    if (page.next() != null) {
      ask(query.after(page.next()));
    } else if (taking == Kind.AUTHORIZATION && fromMicros <= toMicros) {
      taking = Kind.SIGNAL;
      ask(firstPageOf(settings.windowOf(fromMicros - slackMicros)));
    } else if (taking == Kind.SIGNAL && nextWindow <= toMicros + slackMicros) {
      ask(firstPageOf(nextWindow));
    } else {
      finish(Status.FINAL, deciding.finish());
    }
  }

  private void finish(Status status, @Nullable String hash) {
    reply.complete(HttpReply.json(Json.object().put("status", status.text()).put("sha256", hash)));
  }
}
