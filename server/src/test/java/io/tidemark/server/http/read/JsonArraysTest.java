package io.tidemark.server.http.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.http.call.HttpReply;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JsonArraysTest {
  @Test
  void onlyACallerThatPrefersJsonGetsAnArray() {
    assertThat(
            List.of(
                "application/json",
                "Application/JSON; charset=utf-8",
                "application/json,application/x-ndjson,application/problem+json",
                "application/json, */*;q=0.5",
                "application/x-ndjson; q=0.1, application/json"))
        .allMatch(JsonArrays::prefersArray);
    assertThat(
            List.of(
                "",
                ";,",
                "*/*",
                "application/json, text/plain, */*",
                "application/x-ndjson, application/json",
                "application/json;q=0",
                "application/json;q=0.5, application/x-ndjson",
                "application/problem+json"))
        .noneMatch(JsonArrays::prefersArray);
    assertThat(JsonArrays.prefersArray(null)).isFalse();
  }

  @Test
  void aWholeBodyBecomesAnArray() {
    assertThat(whole("")).isEqualTo("[]\n");
    assertThat(whole("{\"a\":\"é\\n\"}\n{}\n")).isEqualTo("[{\"a\":\"é\\n\"},{}]\n");
  }

  @Test
  void chunksBecomeAnArrayHoweverManyAreEmpty() {
    assertThat(chunked()).isEqualTo("[]\n");
    assertThat(chunked("", "")).isEqualTo("[]\n");
    assertThat(chunked("", "1\n2  \n", "", "3\n", "")).isEqualTo("[1,2  ,3]\n");
  }

  private static String whole(String lines) {
    return new String(
        JsonArrays.of(HttpReply.of(200, ReadCalls.NDJSON, lines.getBytes(UTF_8))).body(), UTF_8);
  }

  private static String chunked(String... parts) {
    HttpReply.Chunks array =
        JsonArrays.of(HttpReply.stream(ReadCalls.NDJSON, chunksOf(List.of(parts)))).chunks();
    String rehearsed = drain(array.again().orElseThrow());
    assertThat(drain(array)).isEqualTo(rehearsed);
    return rehearsed;
  }

  private static String drain(HttpReply.Chunks chunks) {
    var text = new StringBuilder();
    for (byte[] chunk = chunks.next().join(); chunk != null; chunk = chunks.next().join()) {
      text.append(new String(chunk, UTF_8));
    }
    return text.toString();
  }

  private static HttpReply.Chunks chunksOf(List<String> parts) {
    Iterator<String> rest = parts.iterator();
    return new HttpReply.Chunks() {
      @Override
      public CompletableFuture<byte[]> next() {
        return CompletableFuture.completedFuture(
            rest.hasNext() ? rest.next().getBytes(UTF_8) : null);
      }

      @Override
      public Optional<HttpReply.Chunks> again() {
        return Optional.of(chunksOf(parts));
      }
    };
  }
}
