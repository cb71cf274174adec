package io.tidemark.cli.members;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.transport.DialFailures;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP calls behind {@code members}. It stays with one node until that fails, and learns the
 * addresses of the others, since the node that it was given may be the one that is removed.
 */
public final class MembersClient {
  /** No node could do it now, as during a stall. Trying again later may help. */
  public static final class Unavailable extends RuntimeException {
    Unavailable(String detail) {
      super(detail);
    }
  }

  /** The cluster's rules forbid the change. */
  public static final class ChangeRejected extends SetupException {
    ChangeRejected(String detail) {
      super(detail);
    }
  }

  static final ObjectMapper JSON = new ObjectMapper();

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RESTART_PATIENCE = Duration.ofSeconds(30);

  /** So many nodes are asked, at most, in the hope of one that is not cut off from the rest. */
  private static final int MAX_NODES_ASKED = 8;

  private final List<String> urls;
  private final @Nullable String token;
  private final HttpClient http;
  private int current;
  private boolean hasAnswered;

  /** {@code token} and {@code tls} may be null. */
  public MembersClient(List<String> urls, @Nullable String token, @Nullable SSLContext tls) {
    this.urls = new ArrayList<>(urls);
    this.token = token;
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(CONNECT_TIMEOUT);
    http = (tls == null ? builder : builder.sslContext(tls)).build();
  }

  private MembersClient(String url, @Nullable String token, HttpClient http) {
    urls = new ArrayList<>(List.of(url));
    this.token = token;
    this.http = http;
  }

  /**
   * The members, if possible as seen by a node that hears most of them. All engines restart at once
   * when a loss is recorded, so it is patient with a cluster that has answered before.
   */
  public MembersResponse list() {
    long untilNanos = System.nanoTime() + RESTART_PATIENCE.toNanos();
    while (true) {
      try {
        return poll();
      } catch (Unavailable e) {
        if (!hasAnswered || System.nanoTime() - untilNanos > 0) {
          throw noNodeAnswers(e.getMessage());
        }
        RetryLoop.pause();
      }
    }
  }

  /** The same, but it fails by {@link Unavailable}, as when all engines restart at once. */
  public MembersResponse poll() {
    var seen =
        new MembersResponse(
            anyNode(url -> request(url, "/v1/members").timeout(READ_TIMEOUT), true));
    hasAnswered = true;
    learnAddresses(seen);
    return atBestInformed(
        2 * seen.answering().size() > seen.urls().size() ? seen : secondOpinion(seen));
  }

  /**
   * Nodes that stand still for a loss take no changes from each other. So its coordinator alone may
   * know a member that the cold store has shown it, and that the record waits for.
   */
  private MembersResponse atBestInformed(MembersResponse seen) {
    Optional<String> url =
        seen.incident("loss-unfinished").flatMap(any -> seen.urlAhead()).filter(urls::contains);
    Optional<MembersResponse> newer =
        url.flatMap(one -> bodyIfAny(get(one, "/v1/members"))).map(MembersResponse::new);
    if (newer.isPresent()) {
      current = urls.indexOf(url.get());
      learnAddresses(newer.get());
    }
    return newer.orElse(seen);
  }

  /** A token that was given for TLS is sent nowhere without it. */
  private void learnAddresses(MembersResponse seen) {
    boolean secure = urls.get(current).startsWith("https:");
    seen.urls().stream()
        .filter(url -> !urls.contains(url) && (!secure || url.startsWith("https:")))
        .forEach(urls::add);
  }

  /** Asks some of the nodes that the first could not hear, and tells them that its side runs. */
  private MembersResponse secondOpinion(MembersResponse first) {
    List<String> answering = first.answering();
    List<String> silent =
        first.urls().stream()
            .filter(url -> urls.contains(url) && !answering.contains(url))
            .toList();
    String path =
        first.nodes().stream()
            .filter(node -> node.get("answered").asBoolean())
            .map(node -> "reached=" + URLEncoder.encode(node.get("name").asText(), UTF_8))
            .collect(Collectors.joining("&", "/v1/members?", ""));
    Map<String, CompletableFuture<HttpResponse<String>>> calls = new LinkedHashMap<>();
    int asked = Math.min(MAX_NODES_ASKED, silent.size());
    for (int i = 0; i < asked; i++) {
      calls.computeIfAbsent(silent.get(i * silent.size() / asked), url -> get(url, path));
    }
    MembersResponse best = first;
    for (var call : calls.entrySet()) {
      HttpResponse<String> response = call.getValue().exceptionally(failure -> null).join();
      if (response != null && response.statusCode() == 200) {
        var seen = new MembersResponse(bodyOf(response));
        learnAddresses(seen);
        if (seen.answering().size() >= best.answering().size()) {
          best = seen;
          current = urls.indexOf(call.getKey());
        }
      }
    }
    return best;
  }

  /**
   * Turns to a node that is up, the first if it is prompt. One after another, the dead machines of
   * a region would take minutes, so it tries more at a time in each round.
   */
  public MembersClient atFirstToAnswer() {
    var winner = new CompletableFuture<Integer>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    while (!winner.isDone() && calls.size() < urls.size()) {
      for (int end = Math.min(urls.size(), 8 * calls.size() + 1); calls.size() < end; ) {
        int index = calls.size();
        calls.add(get(urls.get(index), "/healthz").thenRun(() -> winner.complete(index)));
      }
      var allEnded = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
      var round = CompletableFuture.anyOf(winner, allEnded).exceptionally(failure -> failure);
      (calls.size() < urls.size() ? round.completeOnTimeout(0, 1, TimeUnit.SECONDS) : round).join();
    }
    if (!winner.isDone()) {
      Throwable failure = calls.get(0).handle((none, thrown) -> thrown).join();
      throw noNodeAnswers(describe(urls.get(0), requireNonNullElse(failure.getCause(), failure)));
    }
    current = winner.join();
    hasAnswered = true;
    return this;
  }

  /** The sums of all nodes' gateways. Empty if the node in use does not give them. */
  public Optional<JsonNode> gateways() {
    return bodyIfAny(get(urls.get(current), "/v1/gateways"));
  }

  private static Optional<JsonNode> bodyIfAny(CompletableFuture<HttpResponse<String>> call) {
    return Optional.ofNullable(call.exceptionally(failure -> null).join())
        .filter(response -> response.statusCode() == 200)
        .map(MembersClient::bodyOf);
  }

  private CompletableFuture<HttpResponse<String>> get(String url, String path) {
    return http.sendAsync(
        request(url, path).timeout(READ_TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static SetupException noNodeAnswers(@Nullable String trouble) {
    return new SetupException("No node could answer. Is the cluster running? " + trouble);
  }

  /** A node whose certificate is refused can't be asked for its diagnosis. */
  private static String describe(String url, Throwable failure) {
    return switch (DialFailures.classify(failure)) {
      case ITS_CERTIFICATE_EXPIRED ->
          url
              + " runs, but its certificate has expired. Ask another node, or see 'tidemark init --help' for --renew.";
      case ITS_CERTIFICATE_REFUSED ->
          url
              + " runs, but its certificate does not fit --ca, or that host name: "
              + failure.getMessage();
      default -> url + ": " + failure;
    };
  }

  /** The cluster's frontier, as the node that is asked knows it; 0 if it knows none. */
  long frontierMicros() {
    return status().path("frontier").asLong();
  }

  /** A client for that node alone. */
  public MembersClient only(String url) {
    return new MembersClient(url, token, http);
  }

  public JsonNode status() {
    return anyNode(url -> request(url, "/v1/status").timeout(READ_TIMEOUT), true);
  }

  /** Fails by {@link Unavailable} if the first node that answers can't do it now. */
  public JsonNode post(String path, JsonNode body) {
    return anyNode(url -> posting(url, path, body), false);
  }

  /**
   * Runs statements, and says what it waits for. It tries until a node answers, and they take
   * effect only once for each key.
   */
  public JsonNode runSql(byte[] script, String key, PrintWriter progress) {
    ObjectNode outcome = JSON.createObjectNode();
    Function<String, HttpRequest.Builder> posting =
        url ->
            request(url, "/v1/sql")
                .timeout(CHANGE_TIMEOUT)
                .header("Content-Type", "application/sql")
                .header("Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofByteArray(script));
    new RetryLoop(progress)
        .until(
            () -> {
              outcome.setAll((ObjectNode) anyNode(posting, false));
              return Optional.empty();
            });
    return outcome;
  }

  /**
   * Calls all these nodes at once. Those that can't be reached are left out of the answers. So are
   * those that lack a name which another knows, as all but one may while a loss is recorded.
   */
  List<JsonNode> postToAll(List<String> nodeUrls, String path, JsonNode body) {
    List<CompletableFuture<HttpResponse<String>>> calls =
        nodeUrls.stream()
            .map(
                url ->
                    http.sendAsync(
                            posting(url, path, body).timeout(READ_TIMEOUT).build(),
                            HttpResponse.BodyHandlers.ofString())
                        .exceptionally(failure -> null))
            .toList();
    List<HttpResponse<String>> answers =
        calls.stream()
            .map(CompletableFuture::join)
            .filter(response -> response != null && response.statusCode() < 500)
            .toList();
    // The one that knows may be restarting into the record.
    boolean noneKnows =
        answers.size() == calls.size()
            && answers.stream().allMatch(answer -> answer.statusCode() == 404);
    return answers.stream()
        .filter(answer -> noneKnows || answer.statusCode() != 404)
        .map(MembersClient::bodyOf)
        .toList();
  }

  private JsonNode anyNode(
      Function<String, HttpRequest.Builder> request, boolean passOverBusyNodes) {
    String firstTrouble = null;
    for (int tried = 0; tried < urls.size(); tried++, moveOn()) {
      String url = urls.get(current);
      try {
        return bodyOf(http.send(request.apply(url).build(), HttpResponse.BodyHandlers.ofString()));
      } catch (Unavailable e) {
        if (!passOverBusyNodes) {
          moveOn();
          throw e;
        }
        firstTrouble = firstTrouble != null ? firstTrouble : url + ": " + e.getMessage();
      } catch (IOException e) {
        firstTrouble = firstTrouble != null ? firstTrouble : describe(url, e);
      } catch (InterruptedException e) {
        throw RetryLoop.interrupted();
      }
    }
    throw new Unavailable(requireNonNull(firstTrouble));
  }

  private void moveOn() {
    current = (current + 1) % urls.size();
  }

  private HttpRequest.Builder posting(String url, String path, JsonNode body) {
    return request(url, path)
        .timeout(CHANGE_TIMEOUT)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
  }

  private HttpRequest.Builder request(String url, String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  /** The nodes have recorded the loss of just those disks, and filled a named node again. */
  static final class AlreadyRecorded extends SetupException {
    AlreadyRecorded(String message) {
      super(message);
    }
  }

  /** A refusal that every node would repeat fails by {@link SetupException}. */
  private static JsonNode bodyOf(HttpResponse<String> response) {
    JsonNode body;
    try {
      body = JSON.readTree(response.body());
    } catch (IOException e) {
      throw new Unavailable(
          "It answered " + response.statusCode() + ", and not as a Tidemark node would.");
    }
    if (response.statusCode() >= 500) {
      throw new Unavailable(body.path("detail").asText());
    } else if (response.statusCode() == 401) {
      throw new SetupException(
          "This cluster wants a valid token. Give --token, or set TIDEMARK_TOKEN.");
    } else if (response.statusCode() == 409 && body.path("recorded").asBoolean()) {
      throw new AlreadyRecorded(body.path("detail").asText());
    } else if (response.statusCode() == 409) {
      throw new ChangeRejected(body.path("detail").asText());
    } else if (response.statusCode() != 200) {
      throw new SetupException(body.path("detail").asText());
    }
    return body;
  }
}
