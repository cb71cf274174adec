package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.history.History;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.LaneEntry;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.fenced.LaneFounding;
import io.tidemark.lane.store.Journal;
import io.tidemark.recovery.folder.OpenFolder;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six lanes whose frontiers follow true time, and nothing above them. All times are simulated. */
@Tag("slow")
class NeedlessTakeoverTest {
  private static final int NODES = 6;

  private final World world = new World(1, Cluster.standard(NODES, Settings.DEFAULTS));

  @Test
  void aLeaderThatKeepsPausingAtWindowEndsLosesItsLaneOnlyOnce() {
    long before = start(10 * MILLI);
    for (int i = 0; i < 5; i++) {
      world.runFor(3 * SECOND - world.nowMicros() % SECOND - 20 * MILLI);
      world.machine(5).pause();
      world.runFor(280 * MILLI);
      world.machine(5).resume();
    }
    assertThat(changesOfLeader() - before).as("one takeover, and one return").isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 100})
  void lostPacketsCostAtMostOneTakeoverForEachNodeAndHour(int appendPeriodMillis) {
    long before = start(appendPeriodMillis * MILLI);
    world.network().losePackets(0.0005);
    world.runFor(1_800 * SECOND);
    long takeovers = (changesOfLeader() - before + 1) / 2;
    System.out.printf("An entry every %d ms: %d takeovers%n", appendPeriodMillis, takeovers);
    assertThat(takeovers).isLessThanOrEqualTo(NODES / 2);
  }

  private long start(long appendPeriodMicros) {
    world.boot(host -> open(host, appendPeriodMicros));
    world.runFor(3 * SECOND);
    return changesOfLeader();
  }

  private NodeProgram.Receiver open(Host host, long appendPeriodMicros) throws IOException {
    FencedLanes lanes =
        new FencedLanes(
            host,
            OpenFolder.open(host, History.open(host), Journal.SEGMENT_BYTES, List.of()).journal(),
            () -> World.EPOCH_MICROS,
            node -> true,
            lane -> false,
            new LaneFounding(() -> true, () -> false));
    lanes.onOpen(lane -> host.loop().every(appendPeriodMicros, () -> append(lane)));
    return (from, message) -> {
      WireReader in = new WireReader(message);
      lanes.receive(MessageTopic.of(in.int8()), from, in);
    };
  }

  private void append(Lane lane) {
    if (lane.leads()) {
      lane.append(
          new LaneEntry(LaneEntry.header(world.nowMicros(), 0, 0).toBytes()), committed -> {});
    }
  }

  private long changesOfLeader() {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.LANE_TAKEOVERS))
        .sum();
  }
}
