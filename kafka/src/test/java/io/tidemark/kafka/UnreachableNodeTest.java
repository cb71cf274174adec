package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.result.Stage;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.testkit.CuttableLink;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node that the other nodes reach, and the task does not. */
@Tag("slow")
class UnreachableNodeTest extends TaskFixture {
  private static final String BEHIND_LINKS = "127.0.0.2";

  @Test
  @SuppressWarnings("try") // The peers' link only has to stay open.
  void finalsGoOnThoughTheTaskCannotMoveItsHoldsThere() throws Exception {
    startCluster(spec(3).perProcess(1));
    NodeEntry far = cluster.file().node(2);
    cluster.kill(2);
    Path file = cluster.dir().resolve(ClusterFile.NAME);
    String line = "client = \"" + far.client() + "\"\n";
    Files.writeString(
        file, Files.readString(file).replace(line, line + "listen = \"" + BEHIND_LINKS + "\"\n"));
    cluster.startNode(2);
    try (var peers = linkTo(far.peer());
        var clients = linkTo(far.client())) {
      cluster.awaitReady();
      TidemarkClient client = client();
      Task sink = sink(holdNear(0), 0);
      beginABacklog(sink);
      unread.clear();
      pollUntilFinal(sink, client, now());

      clients.setCut(true);
      long afterTheCut = now() + SECOND;
      String name = new MovingHold(client, "kafka/test").nameOf(partition(0));
      while (client.findHold(0, name).get().orElseThrow() < afterTheCut + 8 * SECOND) {
        Thread.sleep(100);
        put(sink);
      }
      assertThat(isFinal(client, afterTheCut)).isTrue();

      unknownToTheBroker = Set.of(partition(0));
      committed.clear();
      sink.close(List.of(partition(0)));
      pollUntilFinal(sink, client, now() + SECOND);
    }
  }

  private static CuttableLink linkTo(HostPort address) throws IOException {
    var listener = new ServerSocket();
    listener.bind(address.resolve());
    return new CuttableLink(listener, new InetSocketAddress(BEHIND_LINKS, address.port()));
  }

  private void pollUntilFinal(Task sink, TidemarkClient client, long timeMicros)
      throws InterruptedException {
    while (!isFinal(client, timeMicros)) {
      Thread.sleep(100);
      put(sink);
    }
  }

  private static boolean isFinal(TidemarkClient client, long timeMicros) {
    long window = client.layout().settings().windowOf(timeMicros);
    return client
        .result("m42", window, Duration.ZERO)
        .handle((result, failure) -> failure == null && result.stage() == Stage.FINAL)
        .join();
  }
}
