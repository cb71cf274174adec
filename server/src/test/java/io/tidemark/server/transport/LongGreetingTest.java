package io.tidemark.server.transport;

import static io.tidemark.server.LongHistory.STATEMENTS;
import static io.tidemark.server.transport.PeerFixture.connect;
import static io.tidemark.server.transport.PeerFixture.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Counter;
import io.tidemark.host.SavedIdentity;
import io.tidemark.server.LongHistory;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.server.security.Tls;
import io.tidemark.server.transport.PeerFixture.Peer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is behind meets one with a long history of statements. */
@Tag("slow")
class LongGreetingTest {
  private final ExecutorService relaying = Executors.newCachedThreadPool();
  private PeerFixture fixture;
  private ClusterFile file;
  private Layout newest;
  private Peer ahead;
  private ServerSocket relay;

  @BeforeEach
  void startOne(@TempDir Path folder) throws Exception {
    fixture = new PeerFixture(folder);
    file = fixture.file(3);
    newest = LongHistory.of(file.cluster(), STATEMENTS);
    ahead = fixture.start(file, newest, 0);
    relay = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void stop() throws IOException {
    fixture.close();
    relay.close();
    relaying.shutdownNow();
  }

  @Test
  void itIsSentOnlyWhatItLacks() throws Exception {
    Peer behind = fixture.start(file, LongHistory.of(file.cluster(), STATEMENTS - 1), 1);
    connect(behind, 0, ahead);

    assertThat(behind.layout.get().history()).isEqualTo(newest.history());
    assertThat(ahead.counters.get(Counter.GOSSIP_BYTES_SENT))
        .isLessThan(3L * LongHistory.STATEMENT_BYTES);
  }

  @Test
  void itGetsAllOnASlowLink() throws Exception {
    Peer behind = fixture.start(throughSlowRelay(), 1);

    until(() -> behind.layout.get().version() == STATEMENTS);
    assertThat(behind.layout.get().history()).isEqualTo(newest.history());
  }

  @Test
  void soDoesOneThatOnlyAsksForTheLayout() throws Exception {
    try (var threads = new SharedThreads(1)) {
      var answer =
          LayoutRequest.ask(
              throughSlowRelay(), Tls.NONE, "new", SavedIdentity.NONE, 0, threads.nextNodeLoop());

      assertThat(answer.join().layout().history()).isEqualTo(newest.history());
    }
  }

  private ClusterFile throughSlowRelay() {
    NodeEntry real = file.node(0);
    relaying.execute(
        () -> {
          try {
            while (true) {
              Socket caller = relay.accept();
              var node = new Socket();
              node.setReceiveBufferSize(64 << 10);
              node.connect(real.peer().resolve());
              relaying.execute(() -> pass(caller, node));
              relaying.execute(() -> pass(node, caller));
            }
          } catch (IOException ended) {
            // The test is over.
          }
        });
    List<NodeEntry> nodes = new ArrayList<>(file.nodes());
    HostPort slow = HostPort.loopback(relay.getLocalPort());
    nodes.set(0, new NodeEntry(slow, real.client(), null, real.data(), null));
    return new ClusterFile(file.id(), file.cluster(), nodes, false, false, 1, null);
  }

  private static void pass(Socket from, Socket to) {
    try (to) {
      byte[] bytes = new byte[16 << 10];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        LongHistory.writeSlowly(bytes, count, to.getOutputStream());
      }
    } catch (IOException | InterruptedException ended) {
      // The other direction ends with it.
    }
  }
}
