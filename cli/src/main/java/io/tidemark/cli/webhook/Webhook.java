package io.tidemark.cli.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint that takes one message at a time. No message is ever skipped. Its URL and headers may
 * hold secrets, so nothing that is said quotes them.
 */
public final class Webhook {
  /** The endpoint has said that it wants no more. */
  public static final class Gone extends RuntimeException {
    Gone() {
      super("The webhook answered 410 Gone, so nothing more is sent. The position is kept.");
    }
  }

  private record Failure(String why, long retryAfterMillis) {}

  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 30_000;
  private static final long LONGEST_RETRY_AFTER_MILLIS = 3_600_000;

  /**
   * How the JDK fails a 204 whose headers announce a body, which RFC 9112 (6.3) has clients take.
   * It calls no body handler then, so the status is known from this text alone.
   */
  private static final String REFUSED_204 = "unexpected content length header with 204 response";

  private final HttpClient client;
  private final HttpRequest.Builder template;
  private final @Nullable WebhookSigner signer;
  private final Duration timeout;
  private final Consumer<String> log;

  /** Each of {@code headers} is blank, or has the form {@code Name: value}. */
  public Webhook(
      String url,
      List<String> headers,
      @Nullable WebhookSigner signer,
      @Nullable SSLContext tls,
      Duration timeout,
      Consumer<String> log) {
    template = requestTo(url, tls != null).header("Content-Type", "application/json");
    for (int line = 0; line < headers.size(); line++) {
      if (!headers.get(line).isBlank()) {
        addHeader(headers.get(line), line + 1);
      }
    }
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    client = (tls == null ? builder : builder.sslContext(tls)).connectTimeout(timeout).build();
    this.signer = signer;
    this.timeout = timeout;
    this.log = log;
  }

  private static HttpRequest.Builder requestTo(String url, boolean needsTls) {
    URI uri;
    HttpRequest.Builder request;
    try {
      uri = URI.create(url.strip());
      request = HttpRequest.newBuilder(uri);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("Write the webhook's URL as https://HOST/PATH.");
    }
    if (uri.getUserInfo() != null) {
      throw new IllegalArgumentException(
          "The webhook's URL can't hold a user or a password. Put Authorization into --header-file.");
    } else if (needsTls && !uri.getScheme().equalsIgnoreCase("https")) {
      throw new IllegalArgumentException("--webhook-ca asks for TLS, but the URL is not https.");
    }
    return request;
  }

  private void addHeader(String text, int line) {
    int colon = text.indexOf(':');
    try {
      template.setHeader(text.substring(0, Math.max(0, colon)), text.substring(colon + 1).strip());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Line %d of --header-file is not 'Name: value', or is a header that HTTP sets itself."
              .formatted(line));
    }
  }

  /** Returns once the endpoint has answered with a 2xx. {@code id} may have no full stop. */
  public void deliver(String id, String body) throws InterruptedException {
    long pauseMillis = FIRST_PAUSE_MILLIS;
    for (int attempts = 1; ; attempts++) {
      Failure failure = attempt(id, body);
      if (failure == null) {
        if (attempts > 1) {
          log.accept("The webhook took %s at attempt %d.".formatted(id, attempts));
        }
        return;
      }
      long millis =
          Math.max(
              failure.retryAfterMillis(),
              ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
      log.accept(
          "The webhook did not take %s: %s. It is sent again in %d ms, and later ones wait."
              .formatted(id, failure.why(), millis));
      Thread.sleep(millis);
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
  }

  private @Nullable Failure attempt(String id, String body) throws InterruptedException {
    long seconds = Instant.now().getEpochSecond();
    HttpRequest.Builder request =
        template
            .copy()
            .setHeader("webhook-id", id)
            .setHeader("webhook-timestamp", Long.toString(seconds))
            .POST(HttpRequest.BodyPublishers.ofString(body, UTF_8));
    if (signer != null) {
      request.setHeader("webhook-signature", signer.sign(id, seconds, body));
    }
    var head = new AtomicReference<HttpResponse.@Nullable ResponseInfo>();
    // A request's own timeout would not cover the answer's body.
    CompletableFuture<HttpResponse<Void>> answer =
        client.sendAsync(
            request.build(),
            info -> {
              head.set(info);
              return HttpResponse.BodySubscribers.discarding();
            });
    String trouble = "no answer within %d ms".formatted(timeout.toMillis());
    try {
      answer.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      // The status may have come, and it alone counts.
    } catch (ExecutionException e) {
      trouble = String.valueOf(e.getCause());
    } finally {
      answer.cancel(true);
    }
    HttpResponse.ResponseInfo response = head.get();
    if (response != null) {
      return judge(response);
    }
    return trouble.endsWith(REFUSED_204) ? null : new Failure(trouble, 0);
  }

  private static @Nullable Failure judge(HttpResponse.ResponseInfo response) {
    int status = response.statusCode();
    if (status == HttpURLConnection.HTTP_GONE) {
      throw new Gone();
    }
    return status / 100 == 2
        ? null
        : new Failure(
            "HTTP " + status + (status / 100 == 3 ? ", and redirects are not followed" : ""),
            retryAfterMillis(
                response.headers().firstValue("Retry-After").orElse(""), Instant.now()));
  }

  /** The header has seconds or a date. Anything else asks for nothing. */
  static long retryAfterMillis(String header, Instant now) {
    try {
      Duration wait =
          header.matches("\\d{1,9}")
              ? Duration.ofSeconds(Long.parseLong(header))
              : Duration.between(
                  now, ZonedDateTime.parse(header, DateTimeFormatter.RFC_1123_DATE_TIME));
      return Math.max(0, Math.min(wait.toMillis(), LONGEST_RETRY_AFTER_MILLIS));
    } catch (DateTimeParseException e) {
      return 0;
    }
  }
}
