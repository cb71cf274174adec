package io.tidemark.node;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A node with {@code keep=10s} is asked for a window that is over three minutes older than that.
 */
class KeepLagTest {
  private Node node;

  @Test
  void withTheDefaultHorizonItIsRemoved() {
    assertThat(askForOldWindow("30s")).isInstanceOf(Answer.Removed.class);
  }

  @Test
  void withALongHorizonItIsRemovedToo() {
    Answer answer = askForOldWindow("10m");

    assertThat(answer).isInstanceOfAny(Answer.OneResult.class, Answer.Removed.class);
    KnownBug.expectFailure(
        "keep-late-by-two-horizons", () -> assertThat(answer).isInstanceOf(Answer.Removed.class));
  }

  private Answer askForOldWindow(String horizon) {
    Settings settings = Settings.of(Map.of("keep", "10s", "horizon", horizon));
    World world = new World(1, Cluster.standard(1, settings));
    world.boot(
        host -> {
          node = Node.open(host, 32 << 10);
          return node::receive;
        });
    world.runFor(5 * SECOND);
    long window = settings.windowOf(world.nowMicros());
    world.runFor(200 * SECOND);

    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf("m"), "m", window);
    node.owner().ask(query, "", 0, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    return answers.get(0);
  }
}
