package io.tidemark.gossip;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.CheckedClock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Permits;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LeaseFixture;
import io.tidemark.membership.LostStatements;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 5 dies, and node 1 gets its messages late. Node 0 is well. */
class OldNewsTest {
  private static final int DEAD = 5;

  private final World world = new World(1, Cluster.standard(6, Settings.DEFAULTS));
  private final Gossip[] gossips = new Gossip[6];

  OldNewsTest() {
    world.boot(
        host -> {
          var progress = new ClusterProgress(host.layout());
          var clock = new CheckedClock(host);
          var gossip =
              new Gossip(
                  host,
                  clock,
                  progress,
                  new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL),
                  LeaseFixture.of(host, clock));
          gossips[host.self()] = gossip;
          return (from, bytes) -> gossip.receive(from, new WireReader(bytes, 1, bytes.length - 1));
        });
    world.runFor(10 * SECOND);
  }

  @Test
  void aNodeThatWakesDoesNotBringADeadOneBack() {
    world.machine(1).pause();
    world.runFor(2 * SECOND);
    world.machine(DEAD).crash();
    world.runFor(10 * SECOND);
    gossips[0].declareGone(Set.of(DEAD));
    world.runFor(SECOND);

    world.machine(1).resume();

    for (int step = 0; step < 100; step++) {
      world.runFor(100 * MILLI);
      assertThat(gossips[0].failureDetector().isAway(DEAD)).isTrue();
      assertThat(gossips[0].failureDetector().isGone(DEAD)).isTrue();
    }
  }

  @Test
  void aSlowLinkDoesNotKeepADeadNodeAlive() {
    world.network().slow(1, SECOND);
    world.runFor(10 * SECOND);

    world.machine(DEAD).crash();
    world.runFor(7 * SECOND);

    assertThat(gossips[0].failureDetector().isAway(DEAD)).isTrue();
    assertThat(gossips[0].failureDetector().isAway(1)).isFalse();
  }
}
