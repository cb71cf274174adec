package io.tidemark.server.http.call;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.event.Refusal;
import io.tidemark.result.Status;
import io.tidemark.server.limits.LimitException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a whole call failed. Thrown anywhere in an endpoint, and answered as RFC 9457 says. */
public final class Problem extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

  private record Absence(long lookedFromMicros, Status status) {}

  private record Place(int line, int column) {}

  private final int status;
  private final String code;
  private final Map<String, String> headers = new LinkedHashMap<>();
  private @Nullable String field;
  private @Nullable Absence absence;
  private @Nullable Place place;
  private boolean isRecorded;

  public Problem(int status, String code, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.code = code;
  }

  public static Problem malformed(@Nullable String field, String detail) {
    Problem problem = new Problem(400, Refusal.MALFORMED.code(), detail);
    problem.field = field;
    return problem;
  }

  public static Problem notFound(String detail) {
    return new Problem(404, "not-found", detail);
  }

  public static Problem staleSchema() {
    return refused(
        Refusal.UNAVAILABLE, "This node may not know of the newest statements. Ask another node.");
  }

  public static Problem tooLarge(String detail) {
    return new Problem(413, "too-large", detail);
  }

  public static Problem refused(Refusal refusal, String detail) {
    if (refusal.tryAnotherNode()) {
      return new Problem(503, refusal.code(), detail).header("Retry-After", "1");
    }
    return new Problem(refusal == Refusal.MALFORMED ? 400 : 409, refusal.code(), detail);
  }

  /**
   * Anything but a problem or a limit is a bug of ours: it is logged, and only its own call fails.
   */
  public static Problem of(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof Problem problem) {
      return problem;
    }
    if (cause instanceof LimitException limit) {
      return switch (limit.kind()) {
        case NODE_FULL -> refused(Refusal.OVERLOADED, limit.getMessage());
        case TOKEN_FULL ->
            new Problem(429, Refusal.OVERLOADED.code(), limit.getMessage())
                .header("Retry-After", "1");
        case TOO_LARGE -> tooLarge(limit.getMessage());
        case TIMED_OUT -> new Problem(408, "timeout", limit.getMessage());
      };
    }
    LOG.error("An HTTP call failed unexpectedly.", cause);
    return new Problem(500, "internal", "This node failed; its log says why. Try another.");
  }

  /** Whether the call as it was made could never fit. */
  public static boolean isTooLarge(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return (cause instanceof Problem problem && problem.status == 413)
        || (cause instanceof LimitException limit && limit.kind() == LimitException.Kind.TOO_LARGE);
  }

  public int status() {
    return status;
  }

  public Problem header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  /**
   * For a look-up that found nothing: how far back it looked, and the status of that. It is
   * provisional while a copy can still come.
   */
  public Problem absence(long lookedFromMicros, Status ofAbsence) {
    absence = new Absence(lookedFromMicros, ofAbsence);
    return this;
  }

  /** Where in the body's text the fault is, counted from 1. */
  public Problem at(int line, int column) {
    place = new Place(line, column);
    return this;
  }

  /** For a word about lost disks that is refused since it has been carried out. */
  public Problem recorded(boolean already) {
    isRecorded = already;
    return this;
  }

  public ObjectNode toJson() {
    ObjectNode json =
        Json.object()
            .put("type", "about:blank")
            .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
            .put("status", status)
            .put("code", code)
            .put("detail", getMessage())
            .put(
                "retry",
                status >= 500
                    || status == 429
                    || (absence != null && absence.status() == Status.PROVISIONAL));
    if (isRecorded) {
      json.put("recorded", true);
    }
    if (absence != null) {
      json.put("looked_from", absence.lookedFromMicros())
          .put("final", absence.status() == Status.FINAL);
    }
    if (place != null) {
      json.put("line", place.line()).put("column", place.column());
    }
    return field == null ? json : json.put("field", field);
  }

  /** As the last server-sent event of a stream. */
  public byte[] toEvent() {
    return ("event: problem\ndata: " + toJson() + "\n\n").getBytes(StandardCharsets.UTF_8);
  }

  /**
   * For a request with this {@code Accept} header. An EventSource gives up for good on any status
   * but 200, so it is told of passing trouble in a stream that ends at once.
   */
  public HttpReply toReply(String accept) {
    return accept.equals("text/event-stream") && (status == 429 || status == 503)
        ? new HttpReply(200, HttpReply.EVENT_STREAM, headers, toEvent(), null)
        : toReply();
  }

  public HttpReply toReply() {
    return new HttpReply(status, "application/problem+json", headers, Json.bytes(toJson()), null);
  }
}
