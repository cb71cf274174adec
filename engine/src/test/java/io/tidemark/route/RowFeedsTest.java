package io.tidemark.route;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.Frontier;
import io.tidemark.membership.ChangeLog;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamMultiplexer;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.route.stream.StreamSender;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RowFeedsTest {
  private RowFeeds feeds;

  /** A relay that still has batches in its backlog sends such a mark, and no other follows it. */
  @Test
  void aRowIsCaughtUpOnceItsLanesAreClosedEvenIfItsLastMarkIsNotCurrent() {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(this::open);
    assertThat(world.runUntil(() -> feeds != null && feeds.caughtUp(), SECOND)).isTrue();
  }

  private NodeProgram.Receiver open(Host host) throws IOException {
    FailureDetector failureDetector = new FailureDetector(host);
    var streams = new StreamMultiplexer(host, failureDetector, RowFeedsTest::serveClosedRow);
    var context =
        new FeedRouting.Context(
            host,
            null,
            streams,
            new ClusterProgress(host.layout()),
            failureDetector,
            new EventActivity(host),
            new ChangeLog(host));
    FeedPosition start = FeedPosition.at(Micros.BEGINNING);
    feeds = new RowFeeds(context, PartitionSet.NONE, 0, start, new FrontierFeed(null));
    return (from, message) -> streams.receive(from, new WireReader(message, 1, message.length - 1));
  }

  private static Optional<StreamSender.Producer> serveClosedRow(
      StreamRequest request, StreamSender sender) {
    sender.offer(StreamMark.NOTHING_YET.at(Frontier.CLOSED, Micros.NEVER, 0, false));
    return Optional.empty();
  }
}
