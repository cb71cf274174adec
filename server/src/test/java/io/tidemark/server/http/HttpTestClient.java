package io.tidemark.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Calls to one node, as any outside program would make them. */
public final class HttpTestClient {
  public static final ObjectMapper JSON = new ObjectMapper();

  public record Response(int status, HttpHeaders headers, String body) {
    public JsonNode json() {
      return parse(body);
    }

    public List<JsonNode> lines() {
      return body.lines().map(HttpTestClient::parse).toList();
    }

    public String header(String name) {
      return headers.firstValue(name).orElse("");
    }

    /** Such as {@code 400 malformed}. */
    public String problem() {
      return header("Content-Type").equals("application/problem+json")
          ? status + " " + json().get("code").asText()
          : status + " " + body;
    }
  }

  /** {@code id} is null for an event without one. */
  public record SentEvent(String id, JsonNode data) {}

  public final String url;
  private final HttpClient client;

  public HttpTestClient(String url, SSLContext tls) {
    var builder = HttpClient.newBuilder();
    this.url = url;
    this.client = (tls == null ? builder : builder.sslContext(tls)).build();
  }

  public static JsonNode parse(String json) {
    try {
      return JSON.readTree(json);
    } catch (IOException e) {
      throw new AssertionError("Not JSON: " + json, e);
    }
  }

  public static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  public Response get(String path, String... headers) {
    return call("GET", path, "", headers);
  }

  public Response post(String path, Object body, String... headers) {
    return call("POST", path, body.toString(), headers);
  }

  public Response call(String method, String path, String body, String... headers) {
    var response =
        client
            .sendAsync(request(method, path, body, headers), HttpResponse.BodyHandlers.ofString())
            .join();
    return new Response(response.statusCode(), response.headers(), response.body());
  }

  /** The server-sent events of a stream. Close it. */
  public Stream<SentEvent> events(String path, String... headers) {
    Map<String, String> fields = new HashMap<>();
    return client
        .sendAsync(request("GET", path, "", headers), HttpResponse.BodyHandlers.ofLines())
        .join()
        .body()
        .mapMulti(
            (line, events) -> {
              String[] field = line.split(": ", 2);
              fields.put(field[0], field[field.length - 1]);
              if (line.isEmpty() && fields.containsKey("data")) {
                events.accept(new SentEvent(fields.remove("id"), parse(fields.remove("data"))));
              } else if (line.isEmpty()) {
                fields.remove("id");
              }
            });
  }

  /** The ids in a stream, also those that come without data. */
  public Stream<String> ids(String path, String... headers) {
    return client
        .sendAsync(request("GET", path, "", headers), HttpResponse.BodyHandlers.ofLines())
        .join()
        .body()
        .filter(line -> line.startsWith("id: "))
        .map(line -> line.substring("id: ".length()));
  }

  public List<SentEvent> firstEvents(int count, String path, String... headers) {
    try (Stream<SentEvent> events = events(path, headers)) {
      return events.limit(count).toList();
    }
  }

  /** Writes the bytes as they are, and reads until the node hangs up. */
  public String raw(String request) throws IOException {
    try (var socket = connect()) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }

  public Socket connect() throws IOException {
    return new Socket(URI.create(url).getHost(), URI.create(url).getPort());
  }

  private HttpRequest request(String method, String path, String body, String... headers) {
    var request =
        HttpRequest.newBuilder(URI.create(url + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }
}
