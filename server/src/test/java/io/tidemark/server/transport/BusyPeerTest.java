package io.tidemark.server.transport;

import static io.tidemark.server.transport.PeerFixture.connect;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.transport.PeerFixture.Peer;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The kernel of a peer that is short of cores takes each dial, and the peer answers much later. */
@Tag("slow")
class BusyPeerTest {
  private final long began = System.nanoTime();
  private PeerFixture fixture;

  @BeforeEach
  void open(@TempDir Path folder) {
    fixture = new PeerFixture(folder);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aPeerThatLeftADialUnansweredIsWaitedForLongerAndIsReachedOnceItAnswers() throws Exception {
    ClusterFile file = fixture.file(3);
    Peer caller;
    try (ServerSocket busy = listenAs(file, 1)) {
      caller = fixture.start(file, 0);

      assertThat(untilGivenUp(busy, 2)).isGreaterThan(Duration.ofSeconds(15));
    }
    connect(caller, 1, fixture.start(file, 1));
  }

  @Test
  void thatWaitFollowsThePace() throws Exception {
    ClusterFile usual = fixture.file(3);
    Cluster paced = Cluster.standard(3, Settings.of(Map.of("pace", "2")));
    var file = new ClusterFile(usual.id(), paced, usual.nodes(), false, false, 1, null);
    try (ServerSocket busy = listenAs(file, 1)) {
      fixture.start(file, 0);

      assertThat(untilGivenUp(busy, 1)).isGreaterThan(Duration.ofSeconds(10));
    }
  }

  private static ServerSocket listenAs(ClusterFile file, int node) throws IOException {
    var socket = new ServerSocket();
    socket.setReuseAddress(true);
    socket.setSoTimeout(60_000);
    socket.bind(file.node(node).peer().resolve());
    return socket;
  }

  /** From before the first dial, so that a slow machine can only make it longer. */
  private Duration untilGivenUp(ServerSocket busy, int dials) throws IOException {
    for (int i = 0; i < dials; i++) {
      try (Socket dial = busy.accept()) {
        dial.setSoTimeout(120_000);
        assertThat(dial.getInputStream().readAllBytes()).as("its hello").isNotEmpty();
      }
    }
    return Duration.ofNanos(System.nanoTime() - began);
  }
}
