package io.tidemark.simulator.route;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.NEVER;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.Size;
import io.tidemark.host.Topic;
import io.tidemark.route.Routes;
import io.tidemark.simulator.world.Weather;
import io.tidemark.time.Cancellable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lags are in simulated time, so they do not depend on the machine. */
class RoutesTest {
  private static final int FEED = 1;
  private static final int CREDIT = 2;

  private RouteRig rig;

  private void start(long seed, int nodes) {
    rig = new RouteRig(seed, nodes);
    rig.world.runFor(8 * SECOND);
  }

  @AfterEach
  void noFrontierCameWithoutItsEvents() {
    assertThat(rig.broken).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 6, 13, 48})
  void everyOwnerKeepsUpWithoutDetours(int nodes) {
    start(1, nodes);
    long detours = detours();
    assertThat(rig.worstLag(3 * SECOND, rig.allBut())).isLessThan(800 * MILLI);
    assertThat(detours()).isEqualTo(detours);
    assertThat(rig.sinks)
        .allMatch(sink -> sink.feeds.caughtUp() && sink.feeds.heldBackBy().length == 0);
  }

  @Test
  void aDeadRelayIsStoodInForAndItsReturnCostsNothing() {
    start(2, 24);
    rig.world.machine(7).crash();
    assertThat(rig.worstLag(4 * SECOND, rig.allBut(7))).isLessThan(2 * SECOND);
    rig.world.machine(7).disk().wipe();
    rig.world.machine(7).start();
    assertThat(rig.worstLag(8 * SECOND, rig.allBut(7))).isLessThan(1_200 * MILLI);
    assertThat(rig.worstLag(SECOND, 7)).isLessThan(800 * MILLI);
  }

  @Test
  void aStandInIsAskedSoonAfterAPunctualRelayFallsSilent() {
    start(2, 6);
    rig.world.runFor(20 * SECOND);
    int relay = rig.world.layout().relays(0, 0)[0];
    long before = detours();
    rig.world.machine(relay).pause();
    assertThat(rig.world.runUntil(() -> detours() > before, 260 * MILLI)).isTrue();
  }

  @Test
  void aRelayThatReachesItsOwnersButNotItsLanesIsSoonStoodInFor() {
    start(2, 24);
    int relay = rig.world.layout().relays(1, 0)[0];
    int[] owners =
        Arrays.stream(rig.allBut(relay))
            .filter(node -> rig.world.layout().columnOf(node) == 0)
            .toArray();
    long calm = rig.worstLag(3 * SECOND, owners);

    rig.world.network().drop((from, to, message) -> to == relay && isRoute(message, FEED));

    assertThat(rig.worstLag(4 * SECOND, owners)).isLessThan(calm + SECOND);
  }

  @Test
  void aRelayThatAnnouncesItsShutdownIsStoodInForBeforeItFallsSilent() {
    start(2, 24);
    int relay = rig.world.layout().relays(1, 0)[0];
    int[] followers =
        Arrays.stream(rig.allBut(relay))
            .filter(node -> rig.world.layout().columnOf(node) == 0)
            .toArray();
    long calm = rig.worstLag(3 * SECOND, followers);

    rig.world.machine(relay).host().loop().execute(rig.routesOf[relay]::announceShutdown);
    long announced = rig.worstLag(SECOND, followers);
    rig.world
        .network()
        .drop((from, to, message) -> from == relay && message[0] == Topic.ROUTE.ordinal());

    assertThat(Math.max(announced, rig.worstLag(3 * SECOND, followers)))
        .isLessThan(calm + 150 * MILLI);
  }

  @Test
  @Tag("slow")
  void aRegionCutOffIsFollowedFromItsLanesOtherHolders() {
    start(3, 24);
    int[] region = rig.world.layout().nodesIn(1);
    rig.world.network().isolate(region);
    assertThat(rig.worstLag(6 * SECOND, rig.allBut(region))).isLessThan(2 * SECOND);
    rig.world.network().heal();
    rig.world.runFor(6 * SECOND);
    assertThat(rig.worstLag(SECOND, rig.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void aLaneWithoutAQuorumIsNamedAndNeverSkipped() {
    start(4, 24);
    int[] holders = rig.world.layout().holders(4);
    rig.world.machine(holders[0]).pause();
    rig.world.machine(holders[1]).pause();
    rig.world.runFor(4 * SECOND);
    RouteRig.Sink sink = rig.sinks[0];
    long frontier = sink.frontier;
    int received = sink.received();
    rig.world.runFor(4 * SECOND);
    assertThat(sink.frontier).isEqualTo(frontier);
    assertThat(sink.received()).isGreaterThan(received);
    assertThat(sink.feeds.heldBackBy()).containsExactly(4, 5);

    rig.world.machine(holders[0]).resume();
    rig.world.machine(holders[1]).resume();
    rig.world.runFor(6 * SECOND);
    assertThat(rig.worstLag(SECOND, rig.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  @Tag("slow")
  void lostAndReorderedMessagesLeaveNoGap() {
    start(5, 13);
    rig.world.network().setWeather(Weather.STORMY);
    rig.world.runFor(15 * SECOND);
    rig.world.network().setWeather(Weather.CALM);
    rig.world.runFor(8 * SECOND);
    assertThat(rig.worstLag(SECOND, rig.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void aFeedThatIsOnlyQueuedIsNotAskedForAgain() {
    start(6, 24);
    int owner = 9;
    int relay = rig.world.layout().relays(1, rig.world.layout().columnOf(owner))[0];
    int[] requests = new int[24];
    rig.world
        .network()
        .drop(
            (from, to, message) -> {
              boolean isFollow = message[0] == Topic.ROUTE.ordinal() && message[1] == 0;
              requests[from] += isFollow && to == relay ? 1 : 0;
              return false;
            });
    rig.world.network().slow(relay, 3 * SECOND);
    rig.world.runFor(7 * SECOND);
    assertThat(relay).isNotEqualTo(owner);
    assertThat(requests[owner]).isZero();
  }

  @Test
  @Tag("slow")
  void aNearestFollowerThatFallsBehindIsPassedOver() {
    start(7, 24);
    int[] holders = rig.world.layout().holders(4);
    rig.world.network().cutOneWay(holders[0], holders[1]);
    assertThat(rig.worstLag(5 * SECOND, rig.allBut())).isLessThan(1_200 * MILLI);
    assertThat(rig.worstLag(2 * SECOND, rig.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void everyHomeHearsWhenMostOwnersOfAKeyFallBehindButNotWhenOneDoes() {
    start(8, 24);
    int[] owners = rig.world.layout().owners(0);
    rig.sinks[owners[0]].stuckAt = rig.world.now();
    rig.world.runFor(3 * SECOND);
    assertThat(rig.routesOf).noneMatch(Routes::ownersStrained);

    rig.sinks[owners[1]].stuckAt = rig.world.now();
    rig.world.runFor(3 * SECOND);
    assertThat(rig.routesOf).allMatch(Routes::ownersStrained);

    rig.sinks[owners[1]].stuckAt = NEVER;
    rig.world.runFor(SECOND);
    assertThat(rig.routesOf).noneMatch(Routes::ownersStrained);
  }

  @Test
  void ownersThatAreCatchingUpBesideAnotherSlowNobody() {
    start(8, 12);
    for (int owner : Arrays.copyOf(rig.world.layout().owners(0), 2)) {
      rig.sinks[owner].stuckAt = rig.world.now();
      rig.sinks[owner].standsIn = true;
    }
    rig.world.runFor(3 * SECOND);
    assertThat(rig.routesOf).noneMatch(Routes::ownersStrained);

    Arrays.stream(rig.sinks).forEach(sink -> sink.standsIn = false);
    rig.world.runFor(SECOND);
    assertThat(rig.routesOf).allMatch(Routes::ownersStrained);
  }

  @Test
  void ownersInTheirSlowStartSlowNobodyWhileAWarmOneKeepsUp() {
    start(8, 12);
    int[] owners = rig.world.layout().owners(0);
    rig.world.network().isolate(owners[0], owners[1]);
    rig.world.runFor(5 * SECOND);
    rig.world.network().heal();
    rig.world.runFor(SECOND);
    rig.sinks[owners[0]].stuckAt = rig.world.now();
    rig.sinks[owners[1]].stuckAt = rig.world.now();
    rig.world.runFor(5 * SECOND);
    assertThat(rig.routesOf).noneMatch(Routes::ownersStrained);

    rig.sinks[owners[2]].stuckAt = rig.world.now();
    rig.world.runFor(2 * SECOND);
    assertThat(rig.routesOf).anyMatch(Routes::ownersStrained);
  }

  @Test
  void anOwnerThatWasCutOffForSomeSecondsCatchesUpFromTheBacklogs() {
    start(9, 24);
    long before = total(Counter.FEED_REREADS);
    rig.world.network().isolate(9);
    rig.world.runFor(4 * SECOND);
    rig.world.network().heal();
    rig.world.runFor(2 * SECOND);
    assertThat(rig.worstLag(SECOND, 9)).isLessThan(800 * MILLI);
    assertThat(total(Counter.FEED_REREADS)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "20, true"})
  void theLanesAreReadAgainOnlyForAFeedThatStartsBeforeTheBacklog(int seconds, boolean again) {
    start(9, 6);
    rig.world.runFor(20 * SECOND);
    long before = total(Counter.FEED_REREADS);
    rig.reopen(2, rig.world.now() - seconds * SECOND);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.worstLag(SECOND, 2)).isLessThan(800 * MILLI);
    assertThat(total(Counter.FEED_REREADS) > before).isEqualTo(again);
  }

  @Test
  @Tag("slow")
  void theHolderThatARelayWouldAskNextIsKeptConnected() {
    start(10, 48);
    Layout layout = rig.world.layout();
    int relay = layout.relays(0, 0)[0];
    Set<Integer> written = new HashSet<>();
    rig.world
        .network()
        .drop(
            (from, to, message) -> {
              if (from == relay && message[0] == Topic.ROUTE.ordinal()) {
                written.add(to);
              }
              return false;
            });
    long before = detours();
    rig.world.runFor(4 * SECOND);
    assertThat(detours()).isEqualTo(before);
    assertThat(written).containsAll(Arrays.stream(layout.row(0)).boxed().toList());
  }

  @Test
  @Tag("slow")
  void swappingHoldersThatNoRelayReadsFromOpensNoStream() {
    start(11, 24);
    Arrays.stream(rig.world.layout().nodesIn(2)).forEach(node -> rig.world.machine(node).pause());
    rig.world.runFor(4 * SECOND);
    long detours = detours();
    long swaps = total(Counter.LANE_HOLDER_CHANGES);
    rig.world.runFor(4 * SECOND);
    assertThat(total(Counter.LANE_HOLDER_CHANGES) - swaps).isGreaterThanOrEqualTo(12);
    assertThat(detours()).isEqualTo(detours);
  }

  @Test
  @Tag("slow")
  void aRelayThatWasCutOffDoesNotReadWhatItsOwnersNoLongerNeed() {
    start(12, 6);
    long calm = laneBytesReadIn(4 * SECOND);
    rig.world.network().isolate(1);
    rig.world.runFor(40 * SECOND);
    rig.world.network().heal();
    // As an owner does once it has fetched a snapshot.
    rig.world.loop().schedule(500 * MILLI, () -> rig.reopen(1, rig.world.now() - SECOND));
    assertThat(laneBytesReadIn(4 * SECOND)).isLessThan(2 * calm);
    assertThat(rig.worstLag(SECOND, 1)).isLessThan(800 * MILLI);
  }

  @Test
  @Tag("slow")
  void standInsThatWereAskedInAShortDelayDoNotAllSendTheBacklog() {
    long undisturbed = laneBytesReadInAReplay(0);
    assertThat(rig.broken).isEmpty();
    assertThat(laneBytesReadInAReplay(500 * MILLI)).isLessThan(undisturbed * 11 / 8);
  }

  @Test
  @Tag("slow")
  void emptyMessagesWaitForCreditToo() {
    start(13, 3);
    int feeds = 300;
    for (int i = 0; i < feeds; i++) {
      rig.world.machine(2).host().loop().execute(() -> rig.open(2, rig.world.now()));
    }
    rig.world.runFor(2 * SECOND);
    Cancellable noCredit =
        rig.world.network().drop((from, to, message) -> from == 2 && isRoute(message, CREDIT));
    // What was allowed before, and two probes a second.
    assertThat(feedMessagesIn(2 * SECOND, to -> to == 2).values())
        .hasSizeGreaterThanOrEqualTo(feeds)
        .allMatch(messages -> messages <= 12);
    noCredit.cancel();
    rig.world.runFor(SECOND);
    assertThat(rig.worstLag(SECOND, 2)).isLessThan(800 * MILLI);
  }

  @Test
  @Tag("slow")
  void lateStreamsDoNotMultiplyWhileNoLaneCommits() {
    rig = new RouteRig(4, 9, Settings.of(Map.of("replicas", "5")));
    rig.world.runFor(8 * SECOND);
    int calm = feedMessagesIn(SECOND, to -> true).size();
    Cancellable noCommits =
        rig.world.network().drop((from, to, message) -> message[0] == Topic.LANE.ordinal());
    rig.world.runFor(8 * SECOND);
    assertThat(feedMessagesIn(SECOND, to -> true).size()).isLessThan(6 * calm);

    noCommits.cancel();
    rig.world.runFor(6 * SECOND);
    assertThat(rig.worstLag(SECOND, rig.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void aNodeWhoseOwnLinkIsSlowKeepsNoStandInsButStillReplacesADeadRelay() {
    start(14, 9);
    int node = nodeThatIsNoRelay();
    int calm = feedMessagesIn(SECOND, to -> to == node).size();
    rig.world.network().slow(node, 600 * MILLI);
    rig.world.runFor(8 * SECOND);
    assertThat(feedMessagesIn(SECOND, to -> to == node)).hasSizeLessThanOrEqualTo(calm);

    int relay = rig.world.layout().relays(0, rig.world.layout().columnOf(node))[0];
    rig.world.machine(relay).pause();
    assertThat(rig.worstLag(10 * SECOND, node)).isLessThan(6 * SECOND);
  }

  private int nodeThatIsNoRelay() {
    Layout layout = rig.world.layout();
    return Arrays.stream(rig.allBut())
        .filter(
            node ->
                IntStream.range(0, layout.rows())
                    .noneMatch(row -> layout.relays(row, layout.columnOf(node))[0] == node))
        .findFirst()
        .orElseThrow();
  }

  /** Runs on, and counts each stream's messages to some nodes. */
  private Map<Long, Integer> feedMessagesIn(long micros, IntPredicate receivers) {
    Map<Long, Integer> byStream = new HashMap<>();
    Cancellable counting =
        rig.world
            .network()
            .drop(
                (from, to, message) -> {
                  if (receivers.test(to) && isRoute(message, FEED)) {
                    byStream.merge(ByteBuffer.wrap(message).getLong(2), 1, Integer::sum);
                  }
                  return false;
                });
    rig.world.runFor(micros);
    counting.cancel();
    return byStream;
  }

  private static boolean isRoute(byte[] message, int type) {
    return message[0] == Topic.ROUTE.ordinal() && message[1] == type;
  }

  /** Node 2 replays 26 s in many small messages, and what it sends at first is this much late. */
  private long laneBytesReadInAReplay(long delayMicros) {
    start(9, 6);
    rig.world.runFor(20 * SECOND);
    Set<Size> small = Set.of(Size.STREAM_CREDIT_BYTES, Size.LANE_READ_BYTES);
    rig.world
        .machines()
        .forEach(machine -> machine.setTuning(size -> small.contains(size) ? 512 : size.usual()));
    long before = total(Counter.LANE_BYTES_READ);
    rig.world.network().slowSending(2, delayMicros);
    rig.reopen(2, rig.world.now() - 26 * SECOND);
    rig.world.runFor(400 * MILLI);
    rig.world.network().heal();
    assertThat(
            rig.world.runUntil(() -> rig.sinks[2].frontier > rig.world.now() - SECOND, 5 * SECOND))
        .isTrue();
    return total(Counter.LANE_BYTES_READ) - before;
  }

  private long laneBytesReadIn(long micros) {
    long before = total(Counter.LANE_BYTES_READ);
    rig.world.runFor(micros);
    return total(Counter.LANE_BYTES_READ) - before;
  }

  private long detours() {
    return total(Counter.FEED_DETOURS);
  }

  private long total(Counter counter) {
    return rig.world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(counter))
        .sum();
  }
}
