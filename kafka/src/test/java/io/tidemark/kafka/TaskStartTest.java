package io.tidemark.kafka;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tasks start with wrong settings, or before their cluster. */
@Tag("slow")
class TaskStartTest extends TaskFixture {
  @Test
  void theDocumentedTokenGetsPastALateRecordAndAWeakerOneIsRefusedAtTheStart() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);

    put(sink, plain(0, now() - 600 * SECOND), plain(0, now()));

    assertThat(deadLettersOnceCommitted(sink))
        .singleElement()
        .asString()
        .startsWith("past-horizon");
    assertThatThrownBy(() -> sink(Map.of("tidemark.token", token(Permission.SEND))))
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
      assertThatThrownBy(() -> sink(wrong))
          .as("%s", wrong)
          .isInstanceOf(ConnectException.class)
          .isNotInstanceOf(RetriableException.class);
    }
  }

  @Test
  void aTaskThatStartsBeforeTheClusterWaitsForIt() throws Exception {
    startCluster(1);
    cluster.kill(0);

    Task sink = sink(Map.of(), 0);
    var early = plain(0, now());
    sink.put(List.of());
    assertThatThrownBy(() -> sink.put(List.of(early))).isInstanceOf(RetriableException.class);
    cluster.startNode(0);
    put(sink, early);

    assertThat(deadLettersOnceCommitted(sink)).isEmpty();
    assertThat(isSaved(eventOf(early, List.of()))).isTrue();
  }
}
