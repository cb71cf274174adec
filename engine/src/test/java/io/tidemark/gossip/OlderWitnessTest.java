package io.tidemark.gossip;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What a node of 0.3.0 has witnessed still counts. */
class OlderWitnessTest {
  private static final CommitPoint NEWEST = new CommitPoint(0, 367, 2, 40 * SECOND);
  private static final CommitPoint UNCONFIRMED = new CommitPoint(0, 300, 1, 30 * SECOND);

  @Test
  void itsEntriesAreKeptAndTheNewestBeginsTheTrail() throws IOException {
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    world.boot(host -> (from, message) -> {});
    Host host = world.machine(0).host();
    // Format 9: no stored times, and one lane with its newest entry and one that is unconfirmed.
    WireWriter old = new WireWriter().int8(9).varint(0).varint(1).varint(2);
    UNCONFIRMED.writeTo(NEWEST.writeTo(old).varint(1)).bool(true);
    byte[] file = Checksums.prefixed(old.toBytes()).toBytes();
    host.disk().open("progress/stored").write(0, file, 0, file.length);

    ClusterProgress progress = ClusterProgress.open(host);

    assertThat(progress.seen().all(2)).containsExactly(UNCONFIRMED, NEWEST);
    assertThat(progress.trails().of(2).sightings())
        .singleElement()
        .matches(one -> one.entry().equals(NEWEST))
        .matches(one -> one.identifies(entryWithFrontier(40 * SECOND)))
        .matches(one -> one.differsFrom(entryWithFrontier(41 * SECOND)));
  }

  private static LaneEntry entryWithFrontier(long micros) {
    return new LaneEntry(LaneEntry.header(micros, 0, micros + 5, 0).toBytes());
  }
}
