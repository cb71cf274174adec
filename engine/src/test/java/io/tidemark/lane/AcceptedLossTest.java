package io.tidemark.lane;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.HostWithNetwork;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Network;
import io.tidemark.node.MessageTrailer;
import io.tidemark.node.Node;
import io.tidemark.route.stream.StreamConsumer;
import io.tidemark.route.stream.StreamCredit;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamMultiplexer;
import io.tidemark.route.stream.StreamRequest;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Whole nodes, which go on running while an operator accepts a loss. All times are simulated. */
class AcceptedLossTest {
  private static final int FEED = 1;
  private static final int GONE = 4;

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final Node[] nodes = new Node[3];
  private final Reading reading = new Reading();

  @Test
  void aRelayThatHadTheLostEntriesFollowsTheLaneFromWhereItGoesOn() {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    followLaneZeroFromNodeTwo();
    world.runFor(2 * SECOND);
    world.network().drop((from, to, message) -> to == 2 && LaneFixture.isAppend(message));
    world.runFor(8 * SECOND);
    for (int node : new int[] {0, 1}) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
    world.network().heal();
    world.runFor(3 * SECOND);
    assertThat(reading.position).isGreaterThan(nodes[2].lanes().get(0).committed() + 50);

    long stalledAt = world.nowMicros();
    nodes[2].declareGone(Set.of(0, 1), true);

    assertThat(world.runUntil(() -> reading.frontier > stalledAt, 3 * SECOND)).isTrue();
  }

  private void followLaneZeroFromNodeTwo() {
    world.machine(2).kill();
    world
        .machine(2)
        .install(
            host -> {
              nodes[2] = Node.open(host);
              Network asANode =
                  (to, message, payloadBytes) ->
                      host.network()
                          .send(
                              to,
                              MessageTrailer.append(message, nodes[2].identity()),
                              payloadBytes);
              StreamMultiplexer streams =
                  new StreamMultiplexer(
                      new HostWithNetwork(host, asANode),
                      new FailureDetector(host),
                      (request, sender) -> Optional.empty());
              streams.follow(reading, reading);
              return (from, message) -> {
                nodes[2].receive(from, message);
                WireReader in = new WireReader(message, 0, message.length - MessageTrailer.BYTES);
                // Only what is for a follower: the node's own streams serve all the rest.
                if (in.int8() == MessageTopic.ROUTE.code()
                    && (message[1] == FEED || message[1] == GONE)) {
                  streams.receive(from, in);
                }
              };
            });
    world.machine(2).start();
  }

  /** Remembers where it has got to in lane 0, as a relay does. */
  private static final class Reading
      implements StreamConsumer.Listener, StreamConsumer.FlowControl {
    long position = StreamRequest.NOWHERE;
    long frontier = Micros.BEGINNING;

    @Override
    public StreamRequest request() {
      return new StreamRequest(
          StreamRequest.Source.LANE, 0, List.of(0), PartitionSet.NONE, Micros.BEGINNING, position);
    }

    @Override
    public int[] servers() {
      return new int[] {0, 1, 2};
    }

    @Override
    public void take(StreamMark mark, PartitionSections events) {
      if (mark.position() >= position) {
        position = mark.position();
        frontier = Math.max(frontier, mark.frontier().micros());
      }
    }

    @Override
    public int streamCount() {
      return 1;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public StreamConsumer.Hedging hedging() {
      return StreamConsumer.Hedging.ALL_AT_ONCE;
    }

    @Override
    public StreamCredit credit(long bytes) {
      return new StreamCredit(bytes, Micros.NEVER, Micros.BEGINNING, false, 0);
    }
  }
}
