package io.tidemark.gossip;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.EventActivity;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 listens, and the two nodes of us-west speak to it every 20 ms. */
class RegionFailureDetectorTest {
  private static final List<Integer> FEEDERS = List.of(1, 7);

  private final World world = new World(1, Cluster.standard(12, Settings.DEFAULTS));
  private final List<Integer> suspected = new ArrayList<>();

  RegionFailureDetectorTest() {
    world.boot(
        host -> {
          EventActivity activity = new EventActivity(host);
          RegionFailureDetector silence = new RegionFailureDetector(host);
          silence.reportSilentNodes(activity::isIdle, suspected::add);
          host.loop().every(20 * MILLI, activity::sawEvents);
          if (FEEDERS.contains(host.self())) {
            host.loop()
                .every(20 * MILLI, () -> host.network().send(0, MessageTopic.GOSSIP.message()));
          }
          return (from, message) -> silence.heardFrom(from);
        });
    world.runFor(2 * SECOND);
  }

  @Test
  void aRegionThatFallsSilentIsReportedEvenIfEachOfItsNodesHasBeenLateBefore() {
    FEEDERS.forEach(node -> pause(List.of(node), 300 * MILLI));
    assertThat(suspected).isEmpty();
    world.network().isolate(1, 7);
    world.runFor(180 * MILLI);
    assertThat(suspected).isEqualTo(FEEDERS);
  }

  @Test
  void theSilenceOfALonePeerIsNotReportedAndDelaysNoLaterReport() {
    world.machine(7).pause();
    world.runFor(SECOND);
    pause(List.of(1), 300 * MILLI);
    world.machine(7).resume();
    world.runFor(SECOND);
    assertThat(suspected).isEmpty();
    pause(FEEDERS, 300 * MILLI);
    assertThat(suspected).isEqualTo(FEEDERS);
  }

  @Test
  void aPathThatStallsAgainAndAgainIsReportedOnce() {
    for (int stall = 0; stall < 5; stall++) {
      pause(FEEDERS, 300 * MILLI);
    }
    assertThat(suspected).isEqualTo(FEEDERS);
  }

  @Test
  void aNodeThatWasPausedItselfBlamesNobodyAndStaysAlert() {
    pause(List.of(0), 300 * MILLI);
    assertThat(suspected).isEmpty();
    pause(FEEDERS, 300 * MILLI);
    assertThat(suspected).isEqualTo(FEEDERS);
  }

  private void pause(List<Integer> nodes, long micros) {
    nodes.forEach(node -> world.machine(node).pause());
    world.runFor(micros);
    nodes.forEach(node -> world.machine(node).resume());
    world.runFor(SECOND);
  }
}
