package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(180)
class AnotherClusterTest {
  @Test
  void aLookAlikeClusterAtTheSameAddressGetsNoEvents(@TempDir Path dir) throws Exception {
    TidemarkClient client;
    int port;
    try (var ours = LocalCluster.start(new LocalSpec(dir.resolve("ours")).nodes(1)).awaitReady()) {
      port = URI.create(ours.address(0)).getPort();
      client =
          TidemarkClient.connect(
              new ClientConfig(ours.addresses()).deadline(Duration.ofSeconds(3)));
    }
    try (client;
        var other = LocalCluster.start(new LocalSpec(dir.resolve("other")).nodes(1).port(port))) {
      other.awaitReady();
      Event event = Event.signal("s", "m").withSent(System.currentTimeMillis() * Micros.MILLI);

      assertThat(client.send(event).get()).isInstanceOf(Receipt.Refused.class);

      // Now the deadline is sure to come while the client waits for a greeting.
      other.pause(0);
      assertThat(client.send(event).get()).isInstanceOf(Receipt.Refused.class);
    }
  }
}
