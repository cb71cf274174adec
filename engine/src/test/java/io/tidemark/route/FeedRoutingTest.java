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
import io.tidemark.host.SizeLimit;
import io.tidemark.testkit.world.NetworkConditions;
import io.tidemark.time.Cancellable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With owners in all regions: {@link HubFeedRoutingTest} repeats it with hubs. Lags are in
 * simulated time, so they do not depend on the machine.
 */
@Tag("slow")
class FeedRoutingTest {
  private static final int FEED = 1;
  private static final int CREDIT = 2;

  private RouteFixture fixture;

  Settings settings(int nodes) {
    return Settings.of(Map.of("replicas", "3"));
  }

  private void start(long seed, int nodes) {
    fixture = new RouteFixture(seed, nodes, settings(nodes));
    fixture.world.runFor(8 * SECOND);
  }

  @AfterEach
  void noFrontierCameWithoutItsEvents() {
    assertThat(fixture.broken).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 6, 13, 48})
  void everyOwnerKeepsUpWithoutDetours(int nodes) {
    start(1, nodes);
    long detours = detours();
    assertThat(fixture.worstLag(3 * SECOND, fixture.allBut())).isLessThan(800 * MILLI);
    assertThat(detours()).isEqualTo(detours);
    assertThat(fixture.sinks)
        .allMatch(sink -> sink.feeds.caughtUp() && sink.feeds.heldBackBy().length == 0);
  }

  @Test
  void aDeadRelayIsStoodInForAndItsReturnCostsNothing() {
    start(2, 24);
    fixture.world.machine(7).crash();
    assertThat(fixture.worstLag(4 * SECOND, fixture.allBut(7))).isLessThan(2 * SECOND);
    fixture.world.machine(7).disk().wipe();
    fixture.world.machine(7).start();
    assertThat(fixture.worstLag(8 * SECOND, fixture.allBut(7))).isLessThan(1_200 * MILLI);
    assertThat(fixture.worstLag(SECOND, 7)).isLessThan(800 * MILLI);
  }

  @Test
  void aStandInIsAskedSoonAfterAPunctualRelayFallsSilent() {
    start(2, 6);
    fixture.world.runFor(20 * SECOND);
    int relay = relayOf(fixture.world.layout().owners(0)[0], 0);
    long before = detours();
    fixture.world.machine(relay).pause();
    assertThat(fixture.world.runUntil(() -> detours() > before, 260 * MILLI)).isTrue();
  }

  @Test
  void aRelayThatReachesItsOwnersButNotItsLanesIsSoonStoodInFor() {
    start(2, 24);
    int relay = relayOf(fixture.world.layout().owners(0)[0], 1);
    int[] owners = readersOf(relay, 1);
    long calm = fixture.worstLag(3 * SECOND, owners);

    fixture.world.network().drop((from, to, message) -> to == relay && isRoute(message, FEED));

    assertThat(fixture.worstLag(4 * SECOND, owners)).isLessThan(calm + SECOND);
  }

  @Test
  void aRelayThatAnnouncesItsShutdownIsStoodInForBeforeItFallsSilent() {
    start(2, 24);
    int relay = relayOf(fixture.world.layout().owners(0)[0], 1);
    int[] followers = readersOf(relay, 1);
    long calm = fixture.worstLag(3 * SECOND, followers);

    fixture
        .world
        .machine(relay)
        .host()
        .loop()
        .execute(fixture.routingOf[relay].streams()::announceShutdown);
    long announced = fixture.worstLag(SECOND, followers);
    fixture
        .world
        .network()
        .drop((from, to, message) -> from == relay && message[0] == MessageTopic.ROUTE.code());

    assertThat(Math.max(announced, fixture.worstLag(3 * SECOND, followers)))
        .isLessThan(calm + 150 * MILLI);
  }

  @Test
  void aRegionCutOffIsFollowedFromItsLanesOtherHolders() {
    start(3, 24);
    int[] region = fixture.world.layout().nodesIn(1);
    fixture.world.network().isolate(region);
    assertThat(fixture.worstLag(6 * SECOND, fixture.allBut(region))).isLessThan(2 * SECOND);
    fixture.world.network().heal();
    fixture.world.runFor(6 * SECOND);
    assertThat(fixture.worstLag(SECOND, fixture.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void aLaneWithoutAQuorumIsNamedAndNeverSkipped() {
    start(4, 24);
    int[] holders = fixture.world.layout().holders(4);
    int[] most = Arrays.copyOf(holders, holders.length / 2 + 1);
    IntStream.of(most).forEach(node -> fixture.world.machine(node).pause());
    fixture.world.runFor(4 * SECOND);
    RouteFixture.Sink sink = fixture.sinks[holders.length == 3 ? 0 : 1];
    long frontier = sink.frontier;
    int received = sink.received();
    fixture.world.runFor(4 * SECOND);
    assertThat(sink.frontier).isEqualTo(frontier);
    assertThat(sink.received()).isGreaterThan(received);
    assertThat(sink.feeds.heldBackBy()).containsExactly(4, most[1]);

    IntStream.of(most).forEach(node -> fixture.world.machine(node).resume());
    fixture.world.runFor(6 * SECOND);
    assertThat(fixture.worstLag(SECOND, fixture.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void lostAndReorderedMessagesLeaveNoGap() {
    start(5, 13);
    fixture.world.network().setConditions(NetworkConditions.STORMY);
    fixture.world.runFor(15 * SECOND);
    fixture.world.network().setConditions(NetworkConditions.CALM);
    fixture.world.runFor(8 * SECOND);
    assertThat(fixture.worstLag(SECOND, fixture.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void aFeedThatIsOnlyQueuedIsNotAskedForAgain() {
    start(6, 24);
    int owner = 9;
    int relay = relayOf(owner, 1);
    int[] requests = new int[24];
    fixture
        .world
        .network()
        .drop(
            (from, to, message) -> {
              boolean isFollow = message[0] == MessageTopic.ROUTE.code() && message[1] == 0;
              requests[from] += isFollow && to == relay ? 1 : 0;
              return false;
            });
    fixture.world.network().slow(relay, 3 * SECOND);
    fixture.world.runFor(7 * SECOND);
    assertThat(relay).isNotEqualTo(owner);
    assertThat(requests[owner]).isZero();
  }

  @Test
  void aNearestFollowerThatFallsBehindIsPassedOver() {
    start(7, 24);
    int[] holders = fixture.world.layout().holders(4);
    int follower = holders[holders.length == 3 ? 1 : holders.length - 1];
    fixture.world.network().cutOneWay(holders[0], follower);
    assertThat(fixture.worstLag(5 * SECOND, fixture.allBut())).isLessThan(1_200 * MILLI);
    assertThat(fixture.worstLag(2 * SECOND, fixture.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void everyHomeHearsWhenMostOwnersOfAKeyFallBehindButNotWhenOneDoes() {
    start(8, 24);
    int[] owners = fixture.world.layout().owners(0);
    fixture.sinks[owners[0]].stuckAt = fixture.world.nowMicros();
    fixture.world.runFor(3 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);

    fixture.sinks[owners[1]].stuckAt = fixture.world.nowMicros();
    fixture.world.runFor(3 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isSlowed);

    fixture.sinks[owners[1]].stuckAt = NEVER;
    fixture.world.runFor(SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);
  }

  @Test
  void theLastOwnerThatGivesFinalsSlowsEveryHomeByItself() {
    start(8, 12);
    RouteFixture.Sink last = fixture.sinks[fixture.world.layout().owners(0)[0]];
    last.isLastOwner = true;
    fixture.world.runFor(SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);

    last.stuckAt = fixture.world.nowMicros();
    fixture.world.runFor(2 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isSlowed);
  }

  @Test
  void ownersThatAreCatchingUpBesideAnotherSlowNobody() {
    start(8, 12);
    for (int owner : Arrays.copyOf(fixture.world.layout().owners(0), 2)) {
      fixture.sinks[owner].stuckAt = fixture.world.nowMicros();
      fixture.sinks[owner].standsIn = true;
    }
    fixture.world.runFor(3 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);

    Arrays.stream(fixture.sinks).forEach(sink -> sink.standsIn = false);
    fixture.world.runFor(SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isSlowed);
  }

  @Test
  void ownersInTheirSlowStartSlowNobodyWhileAWarmOneKeepsUp() {
    start(8, 12);
    int[] owners = fixture.world.layout().owners(0);
    fixture.world.network().isolate(owners[0], owners[1]);
    fixture.world.runFor(5 * SECOND);
    fixture.world.network().heal();
    fixture.world.runFor(SECOND);
    fixture.sinks[owners[0]].stuckAt = fixture.world.nowMicros();
    fixture.sinks[owners[1]].stuckAt = fixture.world.nowMicros();
    fixture.world.runFor(5 * SECOND);
    assertThat(fixture.routingOf).allMatch(RouteFixture::isFree);

    fixture.sinks[owners[2]].stuckAt = fixture.world.nowMicros();
    fixture.world.runFor(2 * SECOND);
    assertThat(fixture.routingOf).anyMatch(RouteFixture::isSlowed);
  }

  @Test
  void anOwnerThatWasCutOffForSomeSecondsCatchesUpFromTheBacklogs() {
    start(9, 24);
    long before = total(Counter.FEED_REREADS);
    fixture.world.network().isolate(9);
    fixture.world.runFor(4 * SECOND);
    fixture.world.network().heal();
    fixture.world.runFor(2 * SECOND);
    assertThat(fixture.worstLag(SECOND, 9)).isLessThan(800 * MILLI);
    assertThat(total(Counter.FEED_REREADS)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "20, true"})
  void theLanesAreReadAgainOnlyForAFeedThatStartsBeforeTheBacklog(int seconds, boolean again) {
    start(9, 6);
    fixture.world.runFor(20 * SECOND);
    long before = total(Counter.FEED_REREADS);
    fixture.reopen(2, fixture.world.nowMicros() - seconds * SECOND);
    fixture.world.runFor(2 * SECOND);
    assertThat(fixture.worstLag(SECOND, 2)).isLessThan(800 * MILLI);
    assertThat(total(Counter.FEED_REREADS) > before).isEqualTo(again);
  }

  @Test
  void theHolderThatARelayWouldAskNextIsKeptConnected() {
    start(10, 48);
    Layout layout = fixture.world.layout();
    int relay = relayOf(layout.owners(0)[0], 0);
    Set<Integer> written = new HashSet<>();
    fixture
        .world
        .network()
        .drop(
            (from, to, message) -> {
              if (from == relay && message[0] == MessageTopic.ROUTE.code()) {
                written.add(to);
              }
              return false;
            });
    long before = detours();
    fixture.world.runFor(4 * SECOND);
    assertThat(detours()).isEqualTo(before);
    IntUnaryOperator next =
        lane ->
            layout.placement().hasHubs()
                ? layout.feedersOf(relay, lane, layout.holders(lane))[1]
                : lane;
    assertThat(written).containsAll(Arrays.stream(layout.row(0)).map(next).boxed().toList());
  }

  @Test
  void swappingHoldersThatNoRelayReadsFromOpensNoStream() {
    start(11, 24);
    Arrays.stream(fixture.world.layout().nodesIn(2))
        .forEach(node -> fixture.world.machine(node).pause());
    fixture.world.runFor(4 * SECOND);
    long detours = detours();
    long swaps = total(Counter.LANE_HOLDER_CHANGES);
    fixture.world.runFor(4 * SECOND);
    assertThat(total(Counter.LANE_HOLDER_CHANGES) - swaps).isGreaterThanOrEqualTo(12);
    assertThat(detours()).isEqualTo(detours);
  }

  @Test
  void aRelayThatWasCutOffDoesNotReadWhatItsOwnersNoLongerNeed() {
    start(12, 6);
    long calm = laneBytesReadIn(4 * SECOND);
    fixture.world.network().isolate(1);
    fixture.world.runFor(40 * SECOND);
    fixture.world.network().heal();
    // As an owner does once it has fetched a snapshot.
    fixture
        .world
        .loop()
        .schedule(500 * MILLI, () -> fixture.reopen(1, fixture.world.nowMicros() - SECOND));
    assertThat(laneBytesReadIn(4 * SECOND)).isLessThan(2 * calm);
    assertThat(fixture.worstLag(SECOND, 1)).isLessThan(800 * MILLI);
  }

  /** The returning relay learns from its first mark that its lanes have other holders by now. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 10})
  void holdersThatHaveChangedDoNotAllSendARelayItsBacklog(int seed) {
    start(seed, 6);
    long calm = laneBytesReadIn(4 * SECOND);
    fixture.world.network().isolate(1);
    fixture.world.runFor(40 * SECOND);
    fixture.world.network().heal();
    fixture
        .world
        .loop()
        .schedule(500 * MILLI, () -> fixture.reopen(1, fixture.world.nowMicros() - SECOND));
    // One copy of the two lanes' backlogs makes 1.65, and each further copy of one adds 0.12.
    assertThat(laneBytesReadIn(4 * SECOND)).isLessThan(calm * 9 / 5);
  }

  @Test
  void standInsThatWereAskedInAShortDelayDoNotAllSendTheBacklog() {
    long undisturbed = laneBytesReadInAReplay(0);
    assertThat(fixture.broken).isEmpty();
    assertThat(laneBytesReadInAReplay(500 * MILLI)).isLessThan(undisturbed * 11 / 8);
  }

  /** Behind a long queue, a node gives streams up before their first message has come. */
  @Test
  void aStreamThatHasNotBeenHeardPutsLittleOnTheWay() {
    start(13, 3);
    int creditBytes = 4096;
    fixture
        .world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(
                    size -> size == SizeLimit.STREAM_CREDIT_BYTES ? creditBytes : size.usual()));
    Map<Long, Integer> byStream = new HashMap<>();
    Cancellable queue =
        fixture
            .world
            .network()
            .drop(
                (from, to, message) -> {
                  boolean waits = to == 2 && from != 2 && isRoute(message, FEED);
                  if (waits) {
                    byStream.merge(
                        ByteBuffer.wrap(message).getLong(2), message.length, Integer::sum);
                  }
                  return waits;
                });
    fixture.reopen(2, fixture.world.nowMicros() - 6 * SECOND);
    fixture.world.runFor(300 * MILLI);
    assertThat(byStream.values()).isNotEmpty().allMatch(bytes -> bytes < creditBytes / 4);

    queue.cancel();
    fixture.world.runFor(3 * SECOND);
    assertThat(fixture.worstLag(SECOND, 2)).isLessThan(800 * MILLI);
  }

  @Test
  void emptyMessagesWaitForCreditToo() {
    start(13, 3);
    int feeds = 300;
    for (int i = 0; i < feeds; i++) {
      fixture
          .world
          .machine(2)
          .host()
          .loop()
          .execute(() -> fixture.open(2, fixture.world.nowMicros()));
    }
    fixture.world.runFor(2 * SECOND);
    Cancellable noCredit =
        fixture.world.network().drop((from, to, message) -> from == 2 && isRoute(message, CREDIT));
    // What was allowed before, and two probes a second.
    assertThat(feedMessagesIn(2 * SECOND, to -> to == 2).values())
        .hasSizeGreaterThanOrEqualTo(feeds)
        .allMatch(messages -> messages <= 12);
    noCredit.cancel();
    fixture.world.runFor(SECOND);
    assertThat(fixture.worstLag(SECOND, 2)).isLessThan(800 * MILLI);
  }

  @Test
  void lateStreamsDoNotMultiplyWhileNoLaneCommits() {
    fixture = new RouteFixture(4, 9, Settings.of(Map.of("replicas", "5")));
    fixture.world.runFor(8 * SECOND);
    int calm = feedMessagesIn(SECOND, to -> true).size();
    Cancellable noCommits =
        fixture.world.network().drop((from, to, message) -> message[0] == MessageTopic.LANE.code());
    fixture.world.runFor(8 * SECOND);
    assertThat(feedMessagesIn(SECOND, to -> true).size()).isLessThan(6 * calm);

    noCommits.cancel();
    fixture.world.runFor(6 * SECOND);
    assertThat(fixture.worstLag(SECOND, fixture.allBut())).isLessThan(800 * MILLI);
  }

  @Test
  void aNodeWhoseOwnLinkIsSlowKeepsNoStandInsButStillReplacesADeadRelay() {
    start(14, 9);
    int node = nodeThatIsNoRelay();
    int calm = feedMessagesIn(SECOND, to -> to == node).size();
    fixture.world.network().slow(node, 600 * MILLI);
    fixture.world.runFor(8 * SECOND);
    assertThat(feedMessagesIn(SECOND, to -> to == node)).hasSizeLessThanOrEqualTo(calm);

    int relay = relayOf(node, 0);
    fixture.world.machine(relay).pause();
    assertThat(fixture.worstLag(10 * SECOND, node)).isLessThan(6 * SECOND);
  }

  private int relayOf(int reader, int row) {
    Layout layout = fixture.world.layout();
    return layout
        .relays(reader, row, PartitionSet.of(IntStream.of(layout.partitionsOf(reader))))[0];
  }

  /** With hubs, only the owners: the others lag more, and would hide what these do. */
  private int[] readersOf(int relay, int row) {
    Layout layout = fixture.world.layout();
    int[] readers =
        Arrays.stream(fixture.allBut(relay))
            .filter(node -> relayOf(node, row) == relay)
            .filter(node -> !layout.placement().hasHubs() || layout.partitionsOf(node).length > 0)
            .toArray();
    assertThat(readers).isNotEmpty();
    return readers;
  }

  private int nodeThatIsNoRelay() {
    Layout layout = fixture.world.layout();
    return Arrays.stream(fixture.allBut())
        .filter(
            node -> IntStream.range(0, layout.rows()).noneMatch(row -> relayOf(node, row) == node))
        .findFirst()
        .orElseThrow();
  }

  /** Runs on, and counts each stream's messages to some nodes. */
  private Map<Long, Integer> feedMessagesIn(long micros, IntPredicate receivers) {
    Map<Long, Integer> byStream = new HashMap<>();
    Cancellable counting =
        fixture
            .world
            .network()
            .drop(
                (from, to, message) -> {
                  if (receivers.test(to) && isRoute(message, FEED)) {
                    byStream.merge(ByteBuffer.wrap(message).getLong(2), 1, Integer::sum);
                  }
                  return false;
                });
    fixture.world.runFor(micros);
    counting.cancel();
    return byStream;
  }

  private static boolean isRoute(byte[] message, int type) {
    return message[0] == MessageTopic.ROUTE.code() && message[1] == type;
  }

  /** Node 2 replays 26 s in many small messages, and what it sends at first is this much late. */
  private long laneBytesReadInAReplay(long delayMicros) {
    start(9, 6);
    fixture.world.runFor(20 * SECOND);
    Set<SizeLimit> small = Set.of(SizeLimit.STREAM_CREDIT_BYTES, SizeLimit.LANE_READ_BYTES);
    fixture
        .world
        .machines()
        .forEach(machine -> machine.setTuning(size -> small.contains(size) ? 512 : size.usual()));
    long before = total(Counter.LANE_BYTES_READ);
    fixture.world.network().slowSending(2, delayMicros);
    fixture.reopen(2, fixture.world.nowMicros() - 26 * SECOND);
    fixture.world.runFor(400 * MILLI);
    fixture.world.network().heal();
    assertThat(
            fixture.world.runUntil(
                () -> fixture.sinks[2].frontier > fixture.world.nowMicros() - SECOND, 5 * SECOND))
        .isTrue();
    return total(Counter.LANE_BYTES_READ) - before;
  }

  private long laneBytesReadIn(long micros) {
    long before = total(Counter.LANE_BYTES_READ);
    fixture.world.runFor(micros);
    return total(Counter.LANE_BYTES_READ) - before;
  }

  private long detours() {
    return total(Counter.FEED_FAILOVERS);
  }

  private long total(Counter counter) {
    return fixture.world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(counter))
        .sum();
  }
}
