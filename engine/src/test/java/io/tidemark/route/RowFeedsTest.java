package io.tidemark.route;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.FailureDetector;
import io.tidemark.host.Host;
import io.tidemark.host.Permits;
import io.tidemark.lane.EventActivity;
import io.tidemark.lane.Frontier;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LostStatements;
import io.tidemark.route.stream.StreamMark;
import io.tidemark.route.stream.StreamMultiplexer;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowFeedsTest {
  private static final long BARRIER = 7;

  private RowFeeds feeds;

  /** A relay that still has batches in its backlog sends such a mark, and no other follows it. */
  @Test
  void aRowIsCaughtUpOnceItsLanesAreClosedEvenIfItsLastMarkIsNotCurrent() {
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    StreamMark closed = StreamMark.NOTHING_YET.at(Frontier.CLOSED, 0, 0, false);
    world.boot(
        host ->
            open(
                host,
                new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL),
                Micros.BEGINNING,
                closed));
    assertThat(world.runUntil(() -> feeds != null && feeds.caughtUp(), SECOND)).isTrue();
  }

  /** A hold keeps the frontier just after the log's end, while the lanes go on taking events. */
  @Test
  void feedsThatStartAfterTheKnownChangesDoNotVouchForAllLanes() {
    long known = World.EPOCH_MICROS;
    StreamMark held = StreamMark.NOTHING_YET.at(new Frontier(known + 2 * SECOND), BARRIER, 0, true);
    ChangeLog[] changes = new ChangeLog[1];
    World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
    world.boot(
        host -> {
          changes[0] = new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL);
          changes[0].learn(List.of(), known);
          return open(host, changes[0], known + SECOND, held);
        });
    assertThat(world.runUntil(() -> feeds != null && feeds.frontier().isKnown(), SECOND)).isTrue();
    assertThat(feeds.passedBarrier()).isZero();

    changes[0].learn(List.of(), known + SECOND);
    assertThat(feeds.passedBarrier()).isEqualTo(BARRIER);
  }

  /** A peer's word closes the gap, and no relay has spoken since. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedsDoNotVouchForAllLanesBeforeTheyHaveFollowedTheChanges(boolean judgedByThePeer) {
    long known = World.EPOCH_MICROS;
    StreamMark held = StreamMark.NOTHING_YET.at(new Frontier(known + 2 * SECOND), BARRIER, 0, true);
    var joiner = new MemberChange.Joiner("new", 0, Map.of());
    long timeMicros = known + (judgedByThePeer ? SECOND / 2 : 3 * SECOND / 2);
    var join = new Proposal(timeMicros, 1, new MemberChange.Join(List.of(joiner)));
    var activation = new Proposal(timeMicros + 1, 2, new MemberChange.Activate(List.of(3)));
    ChangeLog[] changes = new ChangeLog[1];
    World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    world.boot(
        host -> {
          changes[0] = new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL);
          changes[0].learn(List.of(), known);
          return open(host, changes[0], known + SECOND, held);
        });
    assertThat(world.runUntil(() -> feeds != null && feeds.frontier().isKnown(), SECOND)).isTrue();

    if (judgedByThePeer) {
      changes[0].learn(List.of(join, activation), known + SECOND);
    } else {
      changes[0].add(join);
      changes[0].learn(List.of(), known + SECOND);
    }

    assertThat(feeds.passedBarrier()).isZero();
  }

  private NodeProgram.Receiver open(
      Host host, ChangeLog changes, long fromMicros, StreamMark mark) {
    FailureDetector failureDetector = new FailureDetector(host);
    var streams =
        new StreamMultiplexer(
            host,
            failureDetector,
            (request, sender) -> {
              sender.offer(mark);
              return Optional.empty();
            });
    var context =
        new FeedRouting.Context(
            host,
            null,
            streams,
            new ClusterProgress(host.layout()),
            failureDetector,
            new EventActivity(host),
            changes,
            new FeedBudget(host),
            () -> BARRIER);
    FeedPosition start = FeedPosition.at(fromMicros);
    feeds = new RowFeeds(context, PartitionSet.NONE, start, new FrontierFeed(null));
    return (from, message) -> streams.receive(from, new WireReader(message, 1, message.length - 1));
  }
}
