package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeThreadsTest {
  @Test
  void aPeerWaitsForOneOfAStrangersThousandHellos() {
    List<Runnable> thread = new ArrayList<>();
    List<String> signed = new ArrayList<>();
    var handshakes = new HandshakeThreads(thread::add);
    for (int i = 0; i < 1_000; i++) {
      handshakes.forNetwork("stranger").execute(() -> signed.add("stranger"));
    }
    handshakes.forNetwork("peer").execute(() -> signed.add("peer"));

    thread.forEach(Runnable::run);

    assertThat(signed).hasSize(1_001).startsWith("stranger", "peer");
  }
}
