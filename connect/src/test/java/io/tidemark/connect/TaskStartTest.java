package io.tidemark.connect;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tasks start with wrong settings, or before their cluster. */
@Tag("slow")
class TaskStartTest extends TaskFixture {
  @Test
  void theDocumentedTokenGetsPastALateRecordAndAWeakerOneIsRefusedAtTheStart() throws Exception {
    startCluster(1);
    EventsTask sink = sink(0, Map.of(), 0);

    put(sink, plain(0, now() - 600 * SECOND), plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("past-horizon");
    assertThatThrownBy(() -> sink(0, Map.of("tidemark.token", token(Permission.SEND))))
        .hasMessageContainingAll("read", "hold.token");
  }

  @Test
  void wrongSettingsFailATaskForGood() throws Exception {
    startCluster(1);
    Path stranger = new Credentials(dir.resolve("other")).create(null, List.of()).authority();
    for (var wrong :
        List.of(
            Map.of("tidemark.token", "guess"),
            Map.of("tidemark.region", "atlantis"),
            Map.of("tidemark.nodes", "http://127.0.0.1:1"),
            Map.of("tidemark.authority", stranger.toString()))) {
      assertThatThrownBy(() -> sink(0, wrong))
          .as("%s", wrong)
          .isInstanceOf(ConnectException.class)
          .isNotInstanceOf(RetriableException.class);
    }
  }

  @Test
  void tasksThatStartBeforeTheClusterWaitForIt() throws Exception {
    startCluster(1);
    cluster.kill(0);

    EventsTask sink = sink(0, Map.of(), 0);
    FinalsTask source = source();
    sink.put(List.of());
    assertThatThrownBy(() -> sink.put(List.of(plain(0, now()))))
        .isInstanceOf(RetriableException.class);
    assertThat(source.poll()).isNull();
    cluster.startNode(0);
    put(sink, plain(0, now()));

    List<SourceRecord> finals;
    do {
      finals = source.poll();
    } while (finals == null);
    assertThat(finals.get(0).key()).isEqualTo("m42");
  }

  private FinalsTask source() {
    FinalsTask task = new FinalsTask();
    task.initialize(
        stub(
            SourceTaskContext.class,
            "offsetStorageReader",
            stub(OffsetStorageReader.class, "", null)));
    stops.add(task::stop);
    task.start(settings(Map.of("topic", "finals", "tidemark.token", token(Permission.READ))));
    return task;
  }

  /** All other methods give null. */
  private static <T> T stub(Class<T> type, String name, Object value) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> method.getName().equals(name) ? value : null));
  }
}
