package io.tidemark.node;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a node with {@code keep=10s} stops giving a window. All times are simulated. */
@Tag("slow")
class KeepLagTest {
  private World world;
  private Node node;

  @ParameterizedTest
  @CsvSource({"1s, 5", "30s, 63", "2m, 243"})
  void aWindowOutlivesKeepByWhatLaterWindowsNeedOfIt(String horizon, int marginSeconds) {
    Settings settings = Settings.of(Map.of("keep", "10s", "horizon", horizon));
    world = new World(1, Cluster.standard(1, settings));
    world.boot(
        host -> {
          node = Node.open(host, 32 << 10);
          return node::receive;
        });
    world.runFor(5 * SECOND);
    long window = settings.windowOf(world.nowMicros());

    world.runFor((10 + marginSeconds) * SECOND);
    assertThat(askFor(window)).isInstanceOf(Answer.OneResult.class);

    // Its age counts from the sync of its finals, which may wait for 10 s.
    world.runFor(16 * SECOND);
    assertThat(askFor(window)).isInstanceOf(Answer.Removed.class);
  }

  private Answer askFor(long window) {

    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf("m"), "m", window);
    node.owner().ask(query, "", 0, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    return answers.get(0);
  }
}
