package io.tidemark.gossip;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.SeenEntries;
import io.tidemark.lane.Sighting;
import io.tidemark.lane.Trails;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class NewsOfLanesTest {
  private static final int NODES = 400;
  private static final int RELAYS_PER_LANE = 9;

  private long nowMicros;

  /** Each gap would cost connections to all of that lane's holders. */
  @Test
  void inCalmItReachesEveryNodeOfALargeClusterWithoutGaps() {
    Layout layout = new Layout(Cluster.standard(NODES, Settings.DEFAULTS));
    List<ClusterProgress> nodes =
        Stream.generate(
                () ->
                    new ClusterProgress(
                        () -> layout, new SeenEntries(), new Trails(), () -> nowMicros))
            .limit(NODES)
            .toList();
    SplittableRandom random = new SplittableRandom(1);

    for (int round = 1; round <= 500; round++) {
      nowMicros += 200 * MILLI;
      for (int node = 0; node < NODES; node++) {
        for (int relay = 0; relay < RELAYS_PER_LANE; relay++) {
          nodes
              .get(layout.rowOf(node) * RELAYS_PER_LANE + relay)
              .noteRead(node, new Sighting(new CommitPoint(0, round, 1, nowMicros), nowMicros));
        }
        ClusterProgress peer = nodes.get(random.nextInt(NODES));
        tell(nodes.get(node), peer, false);
        tell(peer, nodes.get(node), true);
      }
    }

    assertThat(nodes).allMatch(node -> node.seen().lanes().size() == NODES);
    assertThat(nodes.stream().mapToInt(node -> node.seen().unconfirmedLanes().size()).sum())
        .isLessThan(NODES);
    for (ClusterProgress node : nodes) {
      for (int lane = 0; lane < NODES; lane++) {
        List<Sighting> trail = node.trails().of(lane).sightings();
        assertThat(nowMicros - trail.get(trail.size() - 1).fingerprint())
            .isLessThan(60 * Micros.SECOND);
      }
    }
  }

  private void tell(ClusterProgress from, ClusterProgress to, boolean isAnswer) {
    WireWriter out = new WireWriter();
    from.writeTo(out, isAnswer);
    to.merge(new WireReader(out.toBytes()), isAnswer ? nowMicros : Micros.BEGINNING);
  }
}
