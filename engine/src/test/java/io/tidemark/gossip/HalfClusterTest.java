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
import io.tidemark.time.Cancellable;
import io.tidemark.wire.WireReader;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 hears only three regions of six. The test plays its feeds, which bring the frontier. */
class HalfClusterTest {
  private static final int NODES = 6;

  private final World world = new World(1, Cluster.standard(NODES, Settings.DEFAULTS));
  private final Gossip[] gossips = new Gossip[NODES];
  private final ClusterProgress[] progress = new ClusterProgress[NODES];
  private final Cancellable cut;

  HalfClusterTest() {
    world.boot(
        host -> {
          var own = new ClusterProgress(host.layout());
          var clock = new CheckedClock(host);
          var gossip =
              new Gossip(
                  host,
                  clock,
                  own,
                  new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL),
                  LeaseFixture.of(host, clock));
          progress[host.self()] = own;
          gossips[host.self()] = gossip;
          return (from, bytes) -> gossip.receive(from, new WireReader(bytes, 1, bytes.length - 1));
        });
    world.runFor(10 * SECOND);
    cut = world.network().isolate(3, 4, 5);
  }

  @Test
  void theSilentAreAwayOnceAllLanesHaveGoneOnWithoutThem() {
    moveFrontier(300 * MILLI, 10 * SECOND);

    assertThat(away()).containsExactly(3, 4, 5);
    assertThat(gossips[0].failureDetector().inTouchMicros()).isZero();
  }

  @Test
  void nobodyIsAwayWhileTheFrontierStandsStill() {
    moveFrontier(300 * MILLI, SECOND);
    world.runFor(30 * SECOND);

    assertThat(away()).isEmpty();
  }

  @Test
  void nobodyIsAwayWhileTheFrontierMovesThroughTimesBeforeTheSilence() {
    moveFrontier(30 * SECOND, 30 * SECOND);

    assertThat(away()).isEmpty();
  }

  @Test
  void nobodyIsAwayWhenTheClocksCatchUpWithAFrontierThatWasAhead() {
    progress[0].rowReached(0, world.nowMicros() + 15 * SECOND);
    world.runFor(30 * SECOND);

    assertThat(away()).isEmpty();
  }

  @Test
  void nobodyIsAwayIfTheFeedsAreBackBeforeGossip() {
    world.runFor(20 * SECOND);
    moveFrontier(300 * MILLI, 500 * MILLI);
    cut.cancel();

    for (int step = 0; step < 100; step++) {
      moveFrontier(300 * MILLI, 100 * MILLI);
      assertThat(away()).isEmpty();
    }
  }

  @Test
  void underAHoldTheSilentAreAwayOnlyOnceTheLastLaneHasAQuorumToo() {
    haveQuorums(NODES - 1, 30 * SECOND);
    assertThat(away()).isEmpty();

    haveQuorums(NODES, 5 * SECOND);
    assertThat(away()).containsExactly(3, 4, 5);
  }

  private void haveQuorums(int lanes, long forMicros) {
    for (long end = world.nowMicros() + forMicros; world.nowMicros() < end; ) {
      IntStream.range(0, lanes).forEach(lane -> progress[0].hadQuorum(lane, world.nowMicros()));
      world.runFor(100 * MILLI);
    }
  }

  private void moveFrontier(long lagMicros, long forMicros) {
    for (long end = world.nowMicros() + forMicros; world.nowMicros() < end; ) {
      progress[0].rowReached(0, world.nowMicros() - lagMicros);
      world.runFor(100 * MILLI);
    }
  }

  private int[] away() {
    return IntStream.range(0, NODES).filter(gossips[0].failureDetector()::isAway).toArray();
  }
}
