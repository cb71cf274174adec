package io.tidemark.gossip;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.testkit.world.World;
import org.junit.jupiter.api.Test;

class OwnDelayTest {
  @Test
  void aLongDelayIsRememberedBetweenBurstsOfAnswersButNotForEver() {
    World world = new World(1, Cluster.standard(6, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    world.runFor(10 * SECOND);
    Host host = world.machine(0).host();
    FailureDetector detector = new FailureDetector(host);
    for (int peer = 1; peer <= 3; peer++) {
      detector.answered(peer, host.loop().nowMicros() - 5 * SECOND);
    }

    world.runFor(3 * SECOND);
    assertThat(detector.ownDelayMicros()).isGreaterThan(4 * SECOND);

    world.runFor(4 * SECOND);
    assertThat(detector.ownDelayMicros()).isZero();
  }
}
