package io.tidemark.cli.use;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.result.Status;
import io.tidemark.server.runtime.SetupException;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Reads over HTTP from whichever node answers, and stays with that one. */
public final class NodeHttp {
  /** A node's answer to a call that no other node would answer differently. */
  static final class Refused extends IllegalArgumentException {
    final int status;

    /** For a look-up that has found nothing: the status of that answer. */
    final Status absence;

    Refused(int status, Status absence, String detail) {
      super(detail);
      this.status = status;
      this.absence = absence;
    }
  }

  /** An answer's body, with its headers. */
  static final class Body extends BufferedReader {
    private final HttpURLConnection request;
    private final InputStream bytes;

    private Body(HttpURLConnection request) throws IOException {
      this(request, new WholeStream(request));
    }

    private Body(HttpURLConnection request, InputStream bytes) {
      super(new InputStreamReader(bytes, StandardCharsets.UTF_8));
      this.bytes = bytes;
      this.request = request;
    }

    @Nullable String header(String name) {
      return request.getHeaderField(name);
    }

    /** So says a stream that is resumed at its end. */
    boolean hasNoContent() throws IOException {
      return request.getResponseCode() == HttpURLConnection.HTTP_NO_CONTENT;
    }
  }

  /** Fails if the body ends before its declared length, which the JDK takes for its end. */
  private static final class WholeStream extends FilterInputStream {
    private long missingBytes;

    WholeStream(HttpURLConnection request) throws IOException {
      super(request.getInputStream());
      missingBytes = request.getContentLengthLong();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int read = super.read(into, offset, length);
      if (read < 0 && missingBytes > 0) {
        throw new EOFException("The node's answer broke off. Ask again.");
      }
      missingBytes -= Math.max(0, read);
      return read;
    }
  }

  static final ObjectMapper JSON = new ObjectMapper();

  private static final int CONNECT_MILLIS = 3_000;
  private static final int SILENCE_MILLIS = 8_000;
  private static final int SLOW_MILLIS = 700;
  private static final int MOST_OTHERS = 4;

  private final ClusterAccess access;

  /** Those that were given, and then the other members, once they have been learned. */
  private volatile List<String> urls;

  private volatile String current;

  NodeHttp(ClusterAccess access) {
    this.access = access;
    urls = access.urls().stream().distinct().toList();
    current = urls.get(0);
  }

  /**
   * Asks the present node who the members are, so that later calls can go on at those. Any thread
   * may call it.
   *
   * @return false if it did not say
   */
  boolean learnMembers() {
    try {
      JsonNode members = only(current).get("/v1/members").path("nodes");
      withMembers(members.valueStream().map(one -> one.path("http").asText()).toList());
      return true;
    } catch (IOException | SetupException | Refused e) {
      return false;
    }
  }

  /** Lets later calls go on at those nodes too. */
  NodeHttp withMembers(List<String> members) {
    urls =
        Stream.concat(access.urls().stream(), members.stream().filter(this::isAsSafe))
            .distinct()
            .toList();
    return this;
  }

  /**
   * Asks a few other nodes too if the present one is slow, as one that is cut off is. It stays with
   * the first that answers.
   *
   * @return empty if none of those has
   */
  Optional<JsonNode> getFromQuickest(String path) throws InterruptedException {
    String usual = current;
    List<String> others = new ArrayList<>(urls);
    others.remove(usual);
    // Neighbours in the list may be cut off together.
    Collections.shuffle(others);
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    askInBackground(usual, path, replies);
    Reply reply = replies.poll(SLOW_MILLIS, TimeUnit.MILLISECONDS);
    if (reply == null) {
      List<String> asked = others.subList(0, Math.min(others.size(), MOST_OTHERS));
      asked.forEach(url -> askInBackground(url, path, replies));
      reply = replies.take();
      for (int open = asked.size(); open > 0 && reply.body() == null; open--) {
        reply = replies.take();
      }
    }
    if (reply.body() != null) {
      current = reply.url();
    }
    return Optional.ofNullable(reply.body());
  }

  private record Reply(String url, @Nullable JsonNode body) {}

  private void askInBackground(String url, String path, BlockingQueue<Reply> replies) {
    Runnable call =
        () -> {
          try {
            replies.add(new Reply(url, only(url).get(path)));
          } catch (IOException | RuntimeException e) {
            replies.add(new Reply(url, null));
          }
        };
    Thread thread = new Thread(call, "quickest-node");
    thread.setDaemon(true);
    thread.start();
  }

  private boolean isAsSafe(String url) {
    return url.startsWith("https:") || (url.startsWith("http:") && !current.startsWith("https:"));
  }

  /** For a path segment or a query value. */
  static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  JsonNode get(String path) throws IOException {
    return get(path, 0);
  }

  JsonNode get(String path, long waitMicros) throws IOException {
    try (BufferedReader body = open(path, waitMicros, Map.of())) {
      return JSON.readTree(body);
    }
  }

  /** For an answer that is no text. */
  public byte[] bytes(String path, long waitMicros) throws IOException {
    try (Body body = open(path, waitMicros, Map.of())) {
      int length = body.request.getContentLength();
      if (length < 0) {
        return body.bytes.readAllBytes();
      }
      byte[] all = new byte[length];
      body.bytes.readNBytes(all, 0, length);
      return all;
    }
  }

  /** Whether a call failed because its token is at its share of the node. */
  public static boolean isOverloaded(Exception failure) {
    return failure instanceof Refused refused && refused.status == 429;
  }

  /** For a call that has no body, and does no harm if it is made twice. */
  JsonNode post(String path) throws IOException {
    try (BufferedReader body = open("POST", path, 0, Map.of(), null)) {
      return JSON.readTree(body);
    }
  }

  /** Likewise, with a JSON object as the body. */
  JsonNode post(String path, Map<String, ?> members) throws IOException {
    Map<String, String> headers = Map.of("Content-Type", "application/json");
    try (BufferedReader body = open("POST", path, 0, headers, JSON.writeValueAsBytes(members))) {
      return JSON.readTree(body);
    }
  }

  Body open(String path, long waitMicros, Map<String, String> headers) {
    return open("GET", path, waitMicros, headers, null);
  }

  private Body open(
      String method,
      String path,
      long waitMicros,
      Map<String, String> headers,
      byte @Nullable [] body) {
    String first = null;
    IOException last = null;
    String url = current;
    for (int tried = 0; tried < urls.size(); tried++, url = moveOnFrom(url)) {
      try {
        HttpURLConnection request = request(url + path, waitMicros, headers);
        request.setRequestMethod(method);
        if (body != null) {
          request.setDoOutput(true);
          request.getOutputStream().write(body);
        }
        return read(request);
      } catch (IOException e) {
        last = e;
        first = first != null ? first : url + ": " + e.getMessage();
      }
    }
    throw new SetupException(
        "No node could answer. Is the cluster running? " + first, requireNonNull(last));
  }

  /** Reads from that node alone. */
  public NodeHttp only(String url) {
    if (!isAsSafe(url)) {
      throw new SetupException(url + " has no TLS, so the token is not sent there.");
    }
    return new NodeHttp(new ClusterAccess(List.of(url), access.token(), access.tls()));
  }

  void moveOn() {
    moveOnFrom(current);
  }

  /** Calls that fail side by side at one node all go on at the next. */
  private String moveOnFrom(String failed) {
    List<String> all = urls;
    String next = all.get((all.indexOf(failed) + 1) % all.size());
    current = next;
    return next;
  }

  private HttpURLConnection request(String url, long waitMicros, Map<String, String> headers)
      throws IOException {
    var request = (HttpURLConnection) URI.create(url).toURL().openConnection();
    if (request instanceof HttpsURLConnection secure && access.tls() != null) {
      secure.setSSLSocketFactory(access.tls().getSocketFactory());
    }
    request.setConnectTimeout(CONNECT_MILLIS);
    request.setReadTimeout((int) Math.min(Integer.MAX_VALUE, SILENCE_MILLIS + waitMicros / 1000));
    headers.forEach(request::setRequestProperty);
    if (access.token() != null) {
      request.setRequestProperty("Authorization", "Bearer " + access.token());
    }
    return request;
  }

  private static Body read(HttpURLConnection request) throws IOException {
    int status = request.getResponseCode();
    if (status == HttpURLConnection.HTTP_OK || status == HttpURLConnection.HTTP_NO_CONTENT) {
      return new Body(request);
    }
    if (!"application/problem+json".equals(request.getContentType())) {
      throw new IOException("It answered " + status + ", and not as a Tidemark node would.");
    }
    JsonNode problem = JSON.readTree(request.getErrorStream());
    String detail = problem.path("detail").asText();
    if (status >= 500) {
      throw new IOException(detail);
    }
    throw new Refused(
        status,
        absenceIn(problem),
        status == HttpURLConnection.HTTP_UNAUTHORIZED
            ? "This cluster wants a valid token. Give --token, or set TIDEMARK_TOKEN."
            : detail);
  }

  private static Status absenceIn(JsonNode problem) {
    boolean isIncomplete =
        problem.path("code").asText().equals(Status.INCOMPLETE.text())
            && !problem.path("retry").asBoolean();
    return isIncomplete ? Status.INCOMPLETE : Status.of(problem.path("final").asBoolean());
  }
}
