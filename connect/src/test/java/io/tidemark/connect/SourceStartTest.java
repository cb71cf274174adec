package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.time.Micros;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(180)
class SourceStartTest {
  @Test
  void aNewSourceStartsWhileAnOwnerIsDeadAndTheOldestWindowKeepsMoving(@TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir).nodes(3).perProcess(2).alone(Set.of(2));
    try (LocalCluster cluster =
            LocalCluster.start(spec.settings(Map.of("horizon", "3s", "keep", "15s"))).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      long first = client.layout().settings().windowOf(now());
      var read = new Query.KeyResult(client.layout().partitionOf("m42"), "m42", first);
      while (!(client.ask(read, Duration.ZERO).get() instanceof Answer.Removed)) {
        send(client);
        Thread.sleep(200);
      }
      cluster.kill(2);

      FinalsTask source = new FinalsTask((reader, partition, stored) -> {});
      source.initialize(stub(SourceTaskContext.class, stub(OffsetStorageReader.class, null)));
      source.start(Map.of("name", "test", "topic", "finals", "tidemark.nodes", cluster.address(0)));
      try {
        List<SourceRecord> finals;
        do {
          send(client);
          finals = finalsIn(source.poll());
        } while (finals.isEmpty());
        assertThat(finals.get(0).key()).isEqualTo("m42");
      } finally {
        source.stop();
      }
    }
  }

  @Test
  void aSourceThatWasUpToDateRestartsAfterAQuietTimeLongerThanKeep(@TempDir Path dir)
      throws Exception {
    var spec = new LocalSpec(dir).nodes(1).settings(Map.of("horizon", "3s", "keep", "15s"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      Map<String, ?> offset;
      do {
        offset = offsetAfterAQuietTime(cluster, client);
      } while (offset == null);

      FinalsTask restarted = source(cluster, offset);
      try {
        do {
          send(client);
        } while (finalsIn(restarted.poll()).isEmpty());
      } finally {
        restarted.stop();
      }
    }
  }

  @Test
  void aSourceThatHasWrittenNoFinalYetStillNoticesAGap(@TempDir Path dir) throws Exception {
    var spec = new LocalSpec(dir).nodes(1).settings(Map.of("horizon", "3s", "keep", "15s"));
    try (LocalCluster cluster = LocalCluster.start(spec).awaitReady();
        TidemarkClient client = TidemarkClient.connect(new ClientConfig(cluster.addresses()))) {
      FinalsTask source = source(cluster, null);
      List<SourceRecord> first;
      do {
        first = source.poll();
      } while (first == null);
      source.stop();
      assertThat(first).extracting(SourceRecord::topic).containsExactly("finals-progress");

      long missed = client.layout().settings().windowOf(now() + Micros.SECOND);
      var read = new Query.KeyResult(client.layout().partitionOf("m42"), "m42", missed);
      while (!(client.ask(read, Duration.ZERO).get() instanceof Answer.Removed)) {
        send(client);
        Thread.sleep(200);
      }

      FinalsTask restarted = source(cluster, first.get(0).sourceOffset());
      try {
        assertThatThrownBy(
                () -> {
                  while (restarted.poll() == null) {
                    send(client);
                  }
                })
            .hasMessageContaining("To skip the gap");
      } finally {
        restarted.stop();
      }
    }
  }

  static List<SourceRecord> finalsIn(List<SourceRecord> polled) {
    return polled == null
        ? List.of()
        : polled.stream().filter(record -> record.topic().equals("finals")).toList();
  }

  /**
   * Runs a source from one event until {@code keep} has passed that, and returns its last offset.
   * Returns null if the machine stood still for so long that the event was refused or missed.
   */
  private static Map<String, ?> offsetAfterAQuietTime(LocalCluster cluster, TidemarkClient client)
      throws Exception {
    FinalsTask source = source(cluster, null);
    try {
      Event event = Event.signal("s" + now(), "m42").withSent(now());
      if (!(client.send(event).get() instanceof Receipt.Saved saved)) {
        return null;
      }
      long later = client.layout().settings().windowOf(saved.stamp().latest() + 2 * Micros.SECOND);
      var read = new Query.KeyResult(client.layout().partitionOf("m42"), "m42", later);
      Map<String, ?> offset = null;
      while (!(client.ask(read, Duration.ZERO).get() instanceof Answer.Removed)) {
        List<SourceRecord> records = source.poll();
        if (records != null) {
          offset = records.get(records.size() - 1).sourceOffset();
        }
      }
      return offset;
    } catch (ConnectException fellBehind) {
      return null;
    } finally {
      source.stop();
    }
  }

  private static FinalsTask source(LocalCluster cluster, Map<String, ?> offset) {
    FinalsTask source = new FinalsTask((reader, partition, stored) -> {});
    source.initialize(stub(SourceTaskContext.class, stub(OffsetStorageReader.class, offset)));
    source.start(Map.of("name", "test", "topic", "finals", "tidemark.nodes", cluster.address(0)));
    return source;
  }

  static void send(TidemarkClient client) {
    client.send(Event.signal("s" + now(), "m42").withSent(now()));
  }

  /** Every method gives {@code value}. */
  static <T> T stub(Class<T> type, Object value) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (self, method, arguments) -> value));
  }

  static long now() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
