package io.tidemark.server.http.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestTargetTest {
  @Test
  void aKeyMeansTheSameWhetherOrNotItsBytesAreEscaped() {
    RequestTarget escaped = RequestTarget.parse("/keys/Caf%C3%A9?key=Caf%C3%A9");

    assertThat(escaped.segments()).containsExactly("keys", "Caf\u00e9");
    assertThat(RequestTarget.parse("/keys/Caf\u00c3\u00a9?key=Caf\u00c3\u00a9")).isEqualTo(escaped);
  }
}
