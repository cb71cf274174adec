package io.tidemark.route;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.NEVER;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The default placement, in simulated time. {@link FeedRoutingTest} has owners in all regions. */
@Tag("slow")
class HubFeedsTest {
  private static final int FEED = 1;

  private final RouteFixture fixture = new RouteFixture(1, 18, Settings.DEFAULTS);
  private final Layout layout = fixture.world.layout();
  private final int[] owners = nodes(true);
  private final int[] bystanders = nodes(false);

  @BeforeEach
  void start() {
    fixture.world.runFor(8 * SECOND);
  }

  @AfterEach
  void noFrontierCameWithoutItsEvents() {
    assertThat(fixture.broken).isEmpty();
  }

  @Test
  void inCalmNoFeedOfAnOwnerLeavesItsHubAndNobodyAsksAStandIn() {
    long failovers = failovers();
    int[] toOwners = new int[2];
    int[] toBystanders = {0};
    fixture
        .world
        .network()
        .drop(
            (from, to, message) -> {
              if (message[0] == MessageTopic.ROUTE.code() && message[1] == FEED) {
                boolean far = layout.cluster().region(from) != layout.cluster().region(to);
                toOwners[far ? 1 : 0] += layout.partitionsOf(to).length > 0 ? 1 : 0;
                toBystanders[0] += to == bystanders[0] ? 1 : 0;
              }
              return false;
            });

    assertThat(fixture.worstLag(5 * SECOND, fixture.allBut())).isLessThan(800 * MILLI);

    assertThat(failovers()).isEqualTo(failovers);
    assertThat(toOwners[0]).isPositive();
    assertThat(toOwners[1]).isZero();
    // Four steps a second, and an answer to each second's credit.
    assertThat(toBystanders[0]).isBetween(1, 5 * 6 * layout.rows());
  }

  @Test
  void aSilentRelayIsStoodInForAndItsReturnLeavesNoUnrest() {
    int relay = layout.relays(owners[0], 0, PartitionSet.of(layout.column(0)))[0];
    int[] others = fixture.allBut(relay);
    fixture.world.machine(relay).pause();
    assertThat(fixture.worstLag(3 * SECOND, others)).isLessThan(1_200 * MILLI);
    fixture.world.machine(relay).resume();
    fixture.world.runFor(12 * SECOND);

    long failovers = failovers();
    assertThat(fixture.worstLag(3 * SECOND, fixture.allBut())).isLessThan(800 * MILLI);
    assertThat(failovers()).isEqualTo(failovers);
  }

  @Test
  void withoutAHubTheOtherOwnersAndAllBystandersCarryOn() {
    int[] hub = layout.nodesIn(layout.cluster().region(owners[0]));
    fixture.world.network().isolate(hub);
    assertThat(fixture.worstLag(8 * SECOND, fixture.allBut(hub))).isLessThan(1_500 * MILLI);
    assertThat(fixture.worstLag(SECOND, fixture.allBut(hub))).isLessThan(800 * MILLI);
  }

  @Test
  void everyHomeHearsWhenTwoHubsFallBehindOnAKeyButNotWhenOneDoesOnAll() {
    int[] first = layout.owners(0);
    for (int node : layout.nodesIn(layout.cluster().region(first[0]))) {
      fixture.sinks[node].stuckAt = fixture.world.nowMicros();
    }
    fixture.world.runFor(3 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);

    fixture.sinks[first[1]].stuckAt = fixture.world.nowMicros();
    fixture.world.runFor(3 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isSlowed);

    fixture.sinks[first[1]].stuckAt = NEVER;
    fixture.world.runFor(SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);
  }

  @Test
  void aLaneWithoutAMajorityIsNamedEverywhereAndNeverSkipped() {
    int[] paused = Arrays.copyOf(layout.holders(0), 3);
    IntStream.of(paused).forEach(node -> fixture.world.machine(node).pause());
    fixture.world.runFor(4 * SECOND);
    int[] others = fixture.allBut(paused);
    long[] frontiers =
        IntStream.of(others).mapToLong(node -> fixture.sinks[node].frontier).toArray();
    fixture.world.runFor(4 * SECOND);
    for (int i = 0; i < others.length; i++) {
      assertThat(fixture.sinks[others[i]].frontier).isEqualTo(frontiers[i]);
      assertThat(fixture.sinks[others[i]].feeds.heldBackBy()).contains(0);
    }

    IntStream.of(paused).forEach(node -> fixture.world.machine(node).resume());
    fixture.world.runFor(6 * SECOND);
    assertThat(fixture.worstLag(SECOND, fixture.allBut())).isLessThan(800 * MILLI);
  }

  private int[] nodes(boolean owning) {
    return IntStream.of(layout.members())
        .filter(node -> (layout.partitionsOf(node).length > 0) == owning)
        .toArray();
  }

  private long failovers() {
    return fixture.world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.FEED_FAILOVERS))
        .sum();
  }
}
