package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(180)
class SourceBeforeClusterTest {
  @Test
  void aSourceThatStartsBeforeItsClusterWaitsForIt(@TempDir Path dir) throws Exception {
    try (var cluster = LocalCluster.start(new LocalSpec(dir).nodes(1)).awaitReady()) {
      cluster.kill(0);
      FinalsTask source = new FinalsTask();
      source.initialize(stub(SourceTaskContext.class, stub(OffsetStorageReader.class, null)));
      source.start(Map.of("name", "test", "topic", "finals", "tidemark.nodes", cluster.address(0)));
      try {
        assertThat(source.poll()).isNull();
        cluster.startNode(0);
        try (var client =
            TidemarkClient.connect(new ClientConfig(cluster.awaitReady().addresses()))) {
          client.send(Event.signal("s", "m42")).get();
        }

        List<SourceRecord> finals;
        do {
          finals = source.poll();
        } while (finals == null);
        assertThat(finals.get(0).key()).isEqualTo("m42");
      } finally {
        source.stop();
      }
    }
  }

  /** Every method that can give {@code value} does, and the others give null. */
  private static <T> T stub(Class<T> type, Object value) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> method.getReturnType().isInstance(value) ? value : null));
  }
}
