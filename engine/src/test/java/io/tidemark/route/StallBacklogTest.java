package io.tidemark.route;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Settings;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class StallBacklogTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownersWithQueuesInTheirLinksSlowAllProducersUnlessAStallHasJustEnded(boolean hasStalled) {
    RouteFixture nodes = new RouteFixture(1, 6, Settings.DEFAULTS);
    World world = nodes.world;
    world.runFor(5 * SECOND);
    if (hasStalled) {
      Cancellable cut = world.network().isolate(Arrays.copyOf(world.layout().holders(2), 2));
      world.runFor(25 * SECOND);
      cut.cancel();
      world.runFor(13 * SECOND);
    }

    world.machines().forEach(machine -> world.network().slowSending(machine.node(), 200 * MILLI));

    boolean isSlowed =
        world.runUntil(
            () -> Arrays.stream(nodes.routingOf).anyMatch(RouteFixture::isSlowed), 3 * SECOND);
    assertThat(isSlowed).isEqualTo(!hasStalled);
  }
}
