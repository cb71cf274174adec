package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.ByteColumn;
import io.tidemark.batch.EventColumns;
import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Counter;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.client.EventGenerator;
import io.tidemark.simulator.client.QueryClient;
import io.tidemark.simulator.client.SimulatedProducer;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.simulator.fault.WrongDigests;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whole nodes under load that take on a partition, or fall far behind. They must catch up from
 * another owner's snapshot, without any relay reading the lanes again. Every answer is checked.
 */
@Tag("slow")
@Order(1)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Execution(ExecutionMode.CONCURRENT)
class SnapshotTest {
  private static final long SECOND = Micros.SECOND;
  private static final int PARTITION = 0;

  /** The place of {@code SNAPSHOT_CHUNK} among the messages of {@link MessageTopic#ARCHIVE}. */
  private static final int CHUNK = 3;

  private final RandomDraws draws = new RandomDraws(new SplittableRandom(1));
  private World world;
  private SimulatedCluster simulatedCluster;
  private EventGenerator generator;
  private SimulatedProducer producer;
  private int[] owners;

  @Test
  void aStandInAndThenTheReturningOwnerStartFromSnapshots() {
    boot(6, Map.of());
    world.runFor(25 * SECOND);
    long rereads = count(Counter.FEED_REREADS);
    world.machine(owners[0]).crash();
    world.runFor(20 * SECOND);
    int[] standIns =
        IntStream.of(simulatedCluster.computing(PARTITION)).filter(n -> !owns(n)).toArray();
    assertThat(standIns).hasSize(1);
    assertThat(count(standIns[0], Counter.SNAPSHOT_BYTES_COPIED)).isPositive();
    assertThat(count(Counter.FEED_REREADS)).isEqualTo(rereads);

    assertThat(microsToRestart(owners[0])).isLessThan(3 * SECOND);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isEqualTo(partitionsOf(owners[0]));
    assertThat(count(Counter.FEED_REREADS)).isEqualTo(rereads);
    checkResults();
  }

  @Test
  void aStandInGivesASnapshotOfTheEventsThatItReadOnlyForTheirIds() {
    boot(6, Map.of("horizon", "10s"));
    world.runFor(50 * SECOND);
    world.machine(owners[0]).crash();
    world.runFor(8 * SECOND);
    int standIn =
        IntStream.of(simulatedCluster.computing(PARTITION))
            .filter(n -> !owns(n))
            .findAny()
            .orElseThrow();
    assertThat(count(standIn, Counter.SNAPSHOTS_INSTALLED)).isPositive();
    world
        .network()
        .drop(
            (from, to, message) -> from != standIn && to == owners[0] && isArchiveMessage(message));

    loseArchives(owners[0]);
    microsToRestart(owners[0]);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isEqualTo(partitionsOf(owners[0]));
    world.network().heal();
    checkResults();
  }

  @Test
  void aBusyPastIsCopiedFasterThanItCameThoughThePresentIsIdle() {
    boot(3, Map.of("window", "100ms"), 10 * Micros.MILLI);
    shrink(SizeLimit.SNAPSHOT_CHUNK_BYTES, 1 << 8);
    world.runFor(15 * SECOND);
    producer.stop();
    world.runFor(SECOND);

    loseArchives(owners[0]);

    assertThat(microsToRestart(owners[0])).isLessThan(8 * SECOND);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isEqualTo(partitionsOf(owners[0]));
  }

  @Test
  void aNodeCopiesOnlyWhatItsOwnArchiveLacks() {
    boot(4, Map.of());
    world.runFor(40 * SECOND);
    world.machine(owners[0]).kill();
    world.runFor(SECOND);
    microsToRestart(owners[0]);
    long withArchive = count(owners[0], Counter.SNAPSHOT_BYTES_COPIED);

    loseArchives(owners[0]);
    microsToRestart(owners[0]);
    assertThat(withArchive)
        .isPositive()
        .isLessThan(count(owners[0], Counter.SNAPSHOT_BYTES_COPIED) / 5);
    checkResults();
  }

  @Test
  void aPausedNodeTakesASnapshotOnlyIfItIsBehindTheRelaysBacklog() {
    boot(6, Map.of());
    world.runFor(10 * SECOND);
    assertThat(snapshotsAfterPause(8 * SECOND)).isZero();
    assertThat(snapshotsAfterPause(22 * SECOND)).isEqualTo(partitionsOf(owners[0]));
    checkResults();
  }

  @Test
  void aHealedNodeTakesASnapshot() {
    boot(6, Map.of());
    world.runFor(10 * SECOND);
    long before = count(owners[0], Counter.SNAPSHOTS_INSTALLED);
    Cancellable cut = world.network().isolate(owners[0]);
    world.runFor(22 * SECOND);
    long rereads = count(Counter.FEED_REREADS);
    cut.cancel();
    awaitLevel(owners[0], 4 * SECOND);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED) - before)
        .isEqualTo(partitionsOf(owners[0]));
    assertThat(count(Counter.FEED_REREADS)).isEqualTo(rereads);
    checkResults();
  }

  /** Whole nodes decide for themselves when to drop their feeds, so the test need not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void theEndOfALongCutDoesNotDoubleWhatIsReadFromTheLanes(int node) {
    boot(6, Map.of("horizon", "30s", "away_after", "5s"), 10 * Micros.MILLI);
    world.runFor(8 * SECOND);
    long calm = laneBytesReadIn(4 * SECOND);
    Cancellable cut = world.network().isolate(node);
    world.runFor(40 * SECOND);
    cut.cancel();
    assertThat(laneBytesReadIn(4 * SECOND)).isLessThan(2 * calm);
    assertThat(simulatedCluster.status(node).frontier())
        .isGreaterThan(world.nowMicros() - 800 * Micros.MILLI);
    checkResults();
  }

  private long laneBytesReadIn(long micros) {
    long before = count(Counter.LANE_BYTES_READ);
    world.runFor(micros);
    return count(Counter.LANE_BYTES_READ) - before;
  }

  @Test
  void aSnapshotHasTheEventsOfALongWindowThatIsStillOpen() {
    boot(9, Map.of("window", "25s"));
    int node = nodeThatIsNoRelay();
    // Pages of the open window then leave the memory, and the window takes several chunks.
    world.machines().forEach(machine -> machine.setMemoryBudget(16 << 10));
    shrink(SizeLimit.SNAPSHOT_CHUNK_BYTES, 500);
    world.runFor(20 * SECOND);
    long rereads = count(Counter.FEED_REREADS);
    world.machine(node).crash();
    assertThat(microsToRestart(node)).isLessThan(4 * SECOND);
    assertThat(count(Counter.FEED_REREADS)).isEqualTo(rereads);
    checkResults();
  }

  @Test
  void allPartitionsThatAreCopiedShareOneLimitOnWhatWaitsToBeComputed() {
    boot(3, Map.of("window", "100ms", "partitions", "8"), 2 * Micros.MILLI);
    world.runFor(15 * SECOND);
    producer.stop();
    loseArchives(owners[0]);
    SimulatedMachine machine = world.machine(owners[0]);
    int limitBytes = 256 << 10;
    machine.setMemoryBudget(16 << 10);
    machine.setTuning(
        size ->
            switch (size) {
              case FEED_MEMORY_BYTES -> 8 * limitBytes;
              case SNAPSHOT_CHUNK_BYTES -> 4 << 10;
              default -> size.usual();
            });

    // Its shards can write nothing. Their events pile up in pages, at several times the size.
    machine.disk().fill(32 << 20);
    machine.start();
    world.runFor(5 * SECOND);
    assertThat(count(owners[0], Counter.SNAPSHOT_BYTES_COPIED)).isBetween(1L, limitBytes / 2L);

    machine.disk().repair();
    awaitLevel(owners[0], 30 * SECOND);
    checkResults();
  }

  @Test
  void aHoldDoesNotKeepARestartedNodeFromGettingReady() {
    boot(9, Map.of("horizon", "60s"));
    int node = nodeThatIsNoRelay();
    int holder = (node + 1) % 9;
    world.runFor(3 * SECOND);
    long heldFrom = world.nowMicros();
    Runnable hold =
        () -> simulatedCluster.call(holder, service -> service.hold("kafka", heldFrom, "token"));
    hold.run();
    Cancellable renewing = world.loop().every(SECOND, hold);
    // The hold is then older than the relays' backlog.
    world.runFor(25 * SECOND);
    assertThat(simulatedCluster.status(node).frontier()).isLessThan(heldFrom + SECOND);
    long rereads = count(Counter.FEED_REREADS);
    world.machine(node).crash();

    assertThat(microsToRestart(node)).isLessThan(3 * SECOND);
    assertThat(world.runUntil(() -> simulatedCluster.notReady(node).isEmpty(), 5 * SECOND))
        .isTrue();
    assertThat(count(Counter.FEED_REREADS)).isEqualTo(rereads);
    renewing.cancel();
    simulatedCluster.call(holder, service -> service.liftHold("kafka", "token"));
    checkResults();
  }

  @Test
  void anOwnerIsCurrentAsSoonAfterARestartInALongStallAsInAShortOne() {
    long shortMicros = microsToRestartInStall(3 * SECOND);
    long longMicros = microsToRestartInStall(50 * SECOND);

    assertThat(longMicros).isLessThan(shortMicros + SECOND / 2);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED))
        .as("the backlog comes later")
        .isZero();
    assertThat(simulatedCluster.isWhole()).isFalse();
    assertThat(world.runUntil(() -> count(owners[0], Counter.SNAPSHOTS_INSTALLED) > 0, 5 * SECOND))
        .isTrue();
  }

  /** Small chunks stand for a heavy load. */
  private long microsToRestartInStall(long stallMicros) {
    boot(3, Map.of("horizon", "60s", "partitions", "1"));
    shrink(SizeLimit.SNAPSHOT_CHUNK_BYTES, 30);
    world.runFor(3 * SECOND);
    long heldFrom = world.nowMicros();
    Runnable hold =
        () -> simulatedCluster.call(owners[1], service -> service.hold("kafka", heldFrom, "token"));
    hold.run();
    world.loop().every(SECOND, hold);
    world.runFor(stallMicros);
    assertThat(simulatedCluster.status(owners[0]).frontier()).isLessThan(heldFrom + SECOND);
    world.machine(owners[0]).crash();
    return microsToRestart(owners[0]);
  }

  @Test
  void aProposalThatWaitsBehindAHoldComesWithTheSnapshot() {
    boot(9, Map.of());
    int node = nodeThatIsNoRelay();
    int holder = (node + 1) % 9;
    world.runFor(3 * SECOND);
    simulatedCluster.call(
        holder, service -> service.hold("kafka", service.promisedMicros(), "token"));
    world.runFor(SECOND);
    int proposer = (node + 2) % 9;
    simulatedCluster.call(
        proposer, service -> service.propose(new MemberChange.Leave(List.of(proposer)), any -> {}));
    world.runFor(3 * SECOND);
    world.machine(node).crash();
    microsToRestart(node);
    assertThat(world.layout().version()).isZero();

    // The node must now judge the proposal itself.
    world
        .network()
        .drop((from, to, message) -> to == node && message[0] == MessageTopic.CHANGES.code());
    simulatedCluster.call(holder, service -> service.liftHold("kafka", "token"));
    assertThat(world.runUntil(() -> world.machine(node).host().layout().version() > 0, 2 * SECOND))
        .isTrue();
  }

  @Test
  void aWrongCheckerCostsOnlyAReplay() {
    boot(4, Map.of());
    world.runFor(10 * SECOND);
    loseArchives(owners[0]);
    WrongDigests.start(simulatedCluster, draws.split(), 1);
    microsToRestart(owners[0]);

    assertThat(count(Counter.DIGEST_MISMATCHES)).isPositive();
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isZero();
    checkResults();
  }

  @Test
  void sourcesThatAreSlowToAnswerAreWaitedFor() {
    boot(6, Map.of("away_after", "30s"));
    world.runFor(25 * SECOND);
    loseArchives(owners[0]);
    world.network().slowSending(owners[0], 1_500 * Micros.MILLI);
    world.machine(owners[0]).start();
    world.runFor(100 * Micros.MILLI);

    assertThat(
            world.runUntil(
                () -> count(owners[0], Counter.SNAPSHOTS_INSTALLED) == partitionsOf(owners[0]),
                20 * SECOND))
        .isTrue();
    world.network().heal();
    checkResults();
  }

  @Test
  void aCopyEndsHoweverSmallItsChunksAre() {
    boot(3, Map.of("away_after", "30s", "window", "100ms", "partitions", "1"), 10 * Micros.MILLI);
    world.runFor(5 * SECOND);
    loseArchives(owners[0]);
    shrink(SizeLimit.SNAPSHOT_CHUNK_BYTES, 1);
    world.network().slowSending(owners[0], 100 * Micros.MILLI);

    assertThat(microsToRestart(owners[0])).isLessThan(10 * SECOND);
    assertThat(count(owners[0], Counter.SNAPSHOT_BYTES_COPIED)).isPositive();
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isOne();
    world.network().heal();
    checkResults();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChunkOutgrowsTheMemoryOfEitherEnd(boolean areSourcesSmall) {
    boot(3, Map.of("away_after", "30s", "window", "100ms", "partitions", "1"), 10 * Micros.MILLI);
    world.runFor(10 * SECOND);
    loseArchives(owners[0]);
    int linkBytes = 8_000;
    for (int node : owners) {
      SimulatedMachine machine = world.machine(node);
      boolean isSmall = areSourcesSmall == (node != owners[0]);
      machine.setTuning(
          size ->
              switch (size) {
                case SNAPSHOT_CHUNK_BYTES -> 2_000;
                case LINK_MEMORY_BYTES -> isSmall ? linkBytes : size.usual();
                default -> size.usual();
              });
      machine.setMemoryBudget(Long.MAX_VALUE);
    }
    world.network().slowSending(owners[0], 400 * Micros.MILLI);
    List<Integer> sizes = new ArrayList<>();
    world
        .network()
        .drop((from, to, message) -> isChunkOfPartition(message) && !sizes.add(message.length));
    world.machine(owners[0]).start();
    world.runFor(15 * SECOND);

    assertThat(sizes).hasSizeGreaterThan(1);
    assertThat(sizes).allMatch(size -> size < linkBytes);
    world.network().heal();
    checkResults();
  }

  @Test
  void theFirstChunkOfASlowSourceIsTaken() {
    boot(6, Map.of("away_after", "30s"));
    world.runFor(10 * SECOND);
    loseArchives(owners[0]);
    world.network().slowSending(owners[1], 1_500 * Micros.MILLI);
    world.network().slowSending(owners[2], 1_500 * Micros.MILLI);
    world.runFor(4 * SECOND);
    List<Integer> senders = new ArrayList<>();
    world
        .network()
        .drop(
            (from, to, message) ->
                to == owners[0] && isChunkOfPartition(message) && !senders.add(from));
    world.machine(owners[0]).start();

    assertThat(world.runUntil(() -> !senders.isEmpty(), 10 * SECOND)).isTrue();
    world.runFor(100 * Micros.MILLI);
    assertThat(count(owners[0], Counter.SNAPSHOT_BYTES_COPIED)).isPositive();
    world.network().heal();
    checkResults();
  }

  @Test
  void wrongEventsFromASourceAreFoundOutAndReadFromTheLanesInstead() {
    boot(4, Map.of());
    world.runFor(25 * SECOND);
    loseArchives(owners[0]);
    world.network().drop((from, to, message) -> changeAnId(message));
    microsToRestart(owners[0]);

    long mismatches = count(owners[0], Counter.DIGEST_MISMATCHES);
    assertThat(mismatches).isPositive();
    world.machine(owners[0]).host().counters().add(Counter.DIGEST_MISMATCHES, -mismatches);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isZero();
    checkResults();
  }

  @Test
  void anotherSourceGoesOnWhereOneHasDied() {
    boot(6, Map.of());
    shrink(SizeLimit.SNAPSHOT_CHUNK_BYTES, 500);
    world.runFor(25 * SECOND);
    loseArchives(owners[0]);
    List<Integer> senders = new ArrayList<>();
    world
        .network()
        .drop(
            (from, to, message) ->
                to == owners[0] && isChunkOfPartition(message) && !senders.add(from));
    world.machine(owners[0]).start();
    assertThat(world.runUntil(() -> senders.size() == 2, 3 * SECOND)).isTrue();
    // It is silent, but its lanes keep their majorities.
    int first = senders.get(0);
    world.network().drop((from, to, message) -> from == first && isArchiveMessage(message));

    awaitLevel(owners[0], 8 * SECOND);
    assertThat(senders.get(senders.size() - 1)).isNotEqualTo(first);
    assertThat(count(owners[0], Counter.SNAPSHOTS_INSTALLED)).isEqualTo(partitionsOf(owners[0]));
    world.network().heal();
    checkResults();
  }

  @Test
  void aPauseDuringACopyDoesNotMakeANodeWaitLongerForASilentSource() {
    boot(3, Map.of());
    world.runFor(5 * SECOND);
    producer.stop();
    loseArchives(owners[0]);
    List<Integer> senders = new ArrayList<>();
    // The chunks of whichever node is asked first are lost.
    world
        .network()
        .drop(
            (from, to, message) ->
                to == owners[0]
                    && isChunkOfPartition(message)
                    && senders.add(from)
                    && from == senders.get(0));
    world.machine(owners[0]).start();
    assertThat(world.runUntil(() -> !senders.isEmpty(), 3 * SECOND)).isTrue();
    world.machine(owners[0]).pause();
    world.runFor(60 * SECOND);
    world.machine(owners[0]).resume();

    awaitLevel(owners[0], 8 * SECOND);
    world.network().heal();
    checkResults();
  }

  @Test
  void ownersThatHaveAllLostTheirArchivesReplayTheLanes() {
    boot(6, Map.of());
    world.runFor(25 * SECOND);
    IntStream.of(owners).forEach(this::loseArchives);
    IntStream.of(owners).forEach(owner -> world.machine(owner).start());
    awaitLevel(owners[0], 8 * SECOND);
    assertThat(count(Counter.FEED_REREADS)).isPositive();
    checkResults();
  }

  /** The longest story of all, so it starts first. */
  @Order(1)
  @Test
  void anEmptiedNodeIsReadyAsSoonWithAnHourOfHistoryAsWithTwoMinutes() {
    long shortHistory = microsUntilEmptiedNodeIsReady(120 * SECOND);
    long longHistory = microsUntilEmptiedNodeIsReady(3_600 * SECOND);
    assertThat(longHistory).isLessThan(shortHistory * 3 / 2);
  }

  private long microsUntilEmptiedNodeIsReady(long historyMicros) {
    boot(3, Map.of("horizon", "30s"), 250 * Micros.MILLI);
    shrink(SizeLimit.SNAPSHOT_CHUNK_BYTES, 500);
    world.runFor(historyMicros);
    world.machine(0).crash();
    simulatedCluster.allowances().damaged(0);
    world.machine(0).disk().wipe();
    long start = world.nowMicros();
    microsToRestart(0);
    assertThat(world.runUntil(() -> simulatedCluster.notReady(0).isEmpty(), 60 * SECOND)).isTrue();
    assertThat(count(0, Counter.SNAPSHOTS_INSTALLED)).isEqualTo(partitionsOf(0));
    return world.nowMicros() - start;
  }

  /** Changes an event's id in a chunk of the partition, and drops no message. */
  private static boolean changeAnId(byte[] message) {
    WireReader in = new WireReader(message);
    if (isChunkOfPartition(message)) {
      in.skip(3 + Long.BYTES);
      int length = in.bool() ? in.natural() : 0;
      if (length > 0) {
        EventColumns events = new SavedBatch(message, in.position(), length).toColumns();
        ByteColumn ids = events.ids();
        byte[] before = Arrays.copyOf(ids.bytes(), ids.sizeBytes());
        // Ids are the last column but for devices, so the first change from the end that shows in
        // them is in one.
        for (int at = in.position() + length - 1;
            !changesIds(message, at, in.position(), length, before); ) {
          message[at--] ^= 1;
        }
      }
    }
    return false;
  }

  /** Flips a bit of a batch, and says whether that has made other ids of it. */
  private static boolean changesIds(byte[] message, int at, int offset, int length, byte[] before) {
    message[at] ^= 1;
    try {
      ByteColumn ids = new SavedBatch(message, offset, length).toColumns().ids();
      return !Arrays.equals(before, 0, before.length, ids.bytes(), 0, ids.sizeBytes());
    } catch (MalformedException e) {
      return false;
    }
  }

  private static boolean isChunkOfPartition(byte[] message) {
    return isArchiveMessage(message) && message[1] == CHUNK && message[2] == PARTITION;
  }

  private static boolean isArchiveMessage(byte[] message) {
    return message[0] == MessageTopic.ARCHIVE.code();
  }

  private long snapshotsAfterPause(long micros) {
    long before = count(owners[0], Counter.SNAPSHOTS_INSTALLED);
    world.machine(owners[0]).pause();
    // Its connections break, or else all that it misses would wait for it there.
    Cancellable cut = world.network().isolate(owners[0]);
    world.runFor(micros);
    cut.cancel();
    long rereads = count(Counter.FEED_REREADS);
    world.machine(owners[0]).resume();
    awaitLevel(owners[0], 4 * SECOND);
    assertThat(count(Counter.FEED_REREADS)).isEqualTo(rereads);
    world.runFor(5 * SECOND);
    return count(owners[0], Counter.SNAPSHOTS_INSTALLED) - before;
  }

  private void awaitLevel(int node, long limitMicros) {
    world.runFor(100 * Micros.MILLI);
    assertThat(
            world.runUntil(
                () ->
                    simulatedCluster.status(node).ownerCaughtUp()
                        && simulatedCluster.status(node).frontier() > world.nowMicros() - SECOND,
                limitMicros))
        .isTrue();
  }

  /** Starts a node that is down, and runs until it gives finals. */
  private long microsToRestart(int node) {
    long start = world.nowMicros();
    int starts = simulatedCluster.starts();
    world.machine(node).start();
    assertThat(
            world.runUntil(
                () ->
                    simulatedCluster.starts() > starts
                        && simulatedCluster.status(node).ownerCaughtUp(),
                30 * SECOND))
        .isTrue();
    return world.nowMicros() - start;
  }

  private void loseArchives(int node) {
    world.machine(node).crash();
    world.machine(node).disk().lose("history/archive-");
  }

  private void shrink(SizeLimit small, int value) {
    world
        .machines()
        .forEach(machine -> machine.setTuning(size -> size == small ? value : size.usual()));
  }

  /** A relay that restarts has no backlog, so its owners would read the lanes for that reason. */
  private int nodeThatIsNoRelay() {
    Layout layout = world.layout();
    Set<Integer> relays = new HashSet<>();
    for (int row = 0; row < layout.rows(); row++) {
      for (int column = 0; column < layout.columns(); column++) {
        relays.add(layout.relays(0, row, PartitionSet.of(layout.column(column)))[0]);
      }
    }
    return IntStream.of(layout.members())
        .filter(node -> !relays.contains(node) && partitionsOf(node) > 0)
        .findFirst()
        .orElseThrow();
  }

  private void boot(int nodes, Map<String, String> overrides) {
    boot(nodes, overrides, 50 * Micros.MILLI);
  }

  private void boot(int nodes, Map<String, String> overrides, long batchGapMicros) {
    Map<String, String> settings = new HashMap<>(Map.of("horizon", "10s", "away_after", "2s"));
    settings.putAll(overrides);
    world = new World(1, Cluster.standard(nodes, Settings.of(settings)));
    simulatedCluster = new SimulatedCluster(world);
    simulatedCluster.boot(Scenario.AMPLE);
    owners = world.layout().owners(PARTITION);
    generator = new EventGenerator(world, 40, draws.split());
    producer = new SimulatedProducer(simulatedCluster, generator, draws.split());
    producer.start(batchGapMicros, Micros.NEVER);
  }

  private long partitionsOf(int node) {
    return world.layout().partitionsOf(node).length;
  }

  private boolean owns(int node) {
    return IntStream.of(owners).anyMatch(owner -> owner == node);
  }

  private long count(int node, Counter counter) {
    return world.machine(node).host().counters().get(counter);
  }

  private long count(Counter counter) {
    return simulatedCluster.count(counters -> counters.get(counter));
  }

  private void checkResults() {
    producer.stop();
    new RecoveryCheck(simulatedCluster)
        .require(generator, new QueryClient(simulatedCluster, generator, draws.split()), List.of());
    simulatedCluster.checkResults();
  }
}
