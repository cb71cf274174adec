package io.tidemark.server.http.operate;

import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The web page and the OpenAPI description, from the server's own jar. */
public final class WebFiles {
  private static final Pattern NAME = Pattern.compile("[a-z]+\\.(html|css|js|svg|yaml)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  private WebFiles() {}

  public static CompletableFuture<HttpReply> get(String name) {
    return CompletableFuture.supplyAsync(() -> read(name), JsonExecutor.POOL);
  }

  private static HttpReply read(String name) {
    Matcher match = NAME.matcher(name);
    try (InputStream in =
        match.matches() ? WebFiles.class.getResourceAsStream("/web/" + name) : null) {
      if (in == null) {
        throw Problem.notFound("There is no such file.");
      }
      return HttpReply.of(200, TYPES.get(match.group(1)), in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
