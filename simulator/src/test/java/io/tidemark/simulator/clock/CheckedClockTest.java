package io.tidemark.simulator.clock;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.clock.CheckedClock;
import io.tidemark.clock.Seats;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.Gossip;
import io.tidemark.gossip.Progress;
import io.tidemark.membership.ChangeLog;
import io.tidemark.simulator.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.Reader;
import org.junit.jupiter.api.Test;

class CheckedClockTest {
  private static final long HOUR = 3_600 * SECOND;
  private final World world = new World(1, Cluster.standard(18, Settings.DEFAULTS));
  private final CheckedClock[] clocks = new CheckedClock[18];

  private void boot() {
    world.boot(
        host -> {
          Seats seats = new Seats(host.layout());
          clocks[host.self()] = new CheckedClock(host, seats);
          Gossip gossip =
              new Gossip(
                  host,
                  seats,
                  clocks[host.self()],
                  new Progress(host.layout()),
                  new ChangeLog(host));
          return (from, message) ->
              gossip.receive(from, new Reader(message, 1, message.length - 1));
        });
  }

  @Test
  void noClockIsTrustedBeforeItIsChecked() {
    boot();
    assertThat(clocks)
        .allMatch(clock -> clock.trusted() == null && clock.passed() == Micros.BEGINNING);
    world.runFor(SECOND);
    assertThat(clocks).allMatch(clock -> clock.trusted() != null);
  }

  @Test
  void aJumpIsCaughtAtTheNextReadingAndForgivenAtOnce() {
    boot();
    world.runFor(SECOND);
    world.machine(3).clock().jump(HOUR);
    assertFollowsItsPeers(3);
    assertThat(clocks[3].doubt()).contains("ahead of");
    world.machine(3).clock().reset();
    assertThat(clocks[3].trusted()).isNotNull();
  }

  @Test
  void aWholeRegionThatIsWrongFromTheStartIsOutvoted() {
    for (int node : world.layout().nodesIn(2)) {
      world.machine(node).clock().jump(-HOUR);
    }
    boot();
    world.runFor(10 * SECOND);
    for (int node = 0; node < clocks.length; node++) {
      if (node % 6 == 2) {
        assertFollowsItsPeers(node);
      } else {
        assertThat(clocks[node].trusted()).isNotNull();
      }
    }
  }

  @Test
  void aRegionThatIsCutOffCannotTalkItselfIntoAWrongTime() {
    boot();
    world.runFor(SECOND);
    world.network().isolate(world.layout().nodesIn(2));
    for (int node : world.layout().nodesIn(2)) {
      world.machine(node).clock().jump(HOUR);
    }
    world.runFor(30 * SECOND);
    assertFollowsItsPeers(2);
  }

  @Test
  void frozenRacingAndWideClocksAreSetAside() {
    boot();
    world.runFor(SECOND);
    world.machine(0).clock().freeze();
    world.machine(1).clock().drift(500_000);
    world.machine(2).clock().widen(251 * MILLI);
    world.runFor(1_500 * MILLI);
    for (int node = 0; node < 3; node++) {
      assertFollowsItsPeers(node);
    }
  }

  private void assertFollowsItsPeers(int node) {
    assertThat(clocks[node].trusted()).isNull();
    assertThat(clocks[node].passed()).isBetween(world.now() - 500 * MILLI, world.now());
  }
}
