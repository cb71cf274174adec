package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.history.Ranges;
import io.tidemark.host.Disk;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.SavedMembership;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.lane.store.SavedLane;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedNetwork;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes, of which several lose their disks at once. All times are simulated. */
@Tag("slow")
class LostEntriesTest {
  private static final String LOG = "lanes/0000000001.log";
  private static final String PROGRESS = "progress/stored";

  enum Rollback {
    BY_A_MOMENT,
    BY_SECONDS,
    /** The term of that election is then used a second time. */
    PAST_AN_ELECTION,
    /** One of the newer disks is put back, when the lane has used its numbers again. */
    AND_ONE_DISK_RETURNS
  }

  private World world;
  private Node[] nodes;
  private Cancellable witnessCut;

  /** The third holder is cut off meanwhile, so only the relays know how far the lane had come. */
  @ParameterizedTest
  @EnumSource
  void aLaneThatWentBackStopsAndAllThatItSavesAfterwardsCounts(Rollback story) throws IOException {
    // Two are a majority of three holders only. No stand-in takes the third one's seat.
    install(12, Settings.of(Map.of("away_after", "60s", "replicas", "3")));
    awaitWhole();
    int[] holders = world.layout().holders(0);
    Set<Integer> restored = Set.of(holders[0], holders[1]);
    long before = save("before");
    world.runFor(2 * SECOND);
    Cancellable cut = world.network().isolate(holders[2]);
    List<SimulatedDisk> backups = backUp(holders[0], holders[1]);
    if (story == Rollback.PAST_AN_ELECTION) {
      world.machine(holders[1]).pause();
      world.runFor(4 * SECOND);
      world.machine(holders[1]).resume();
      world.runFor(2 * SECOND);
    }
    world.runFor(SECOND / 10);
    long lost = save("lost");
    world.runFor(story == Rollback.BY_A_MOMENT ? SECOND / 4 : 10 * SECOND);
    List<SimulatedDisk> newer = backUp(holders[0], holders[1]);
    restore(holders[0], backups.get(0));
    restore(holders[1], backups.get(1));
    cut.cancel();

    Map<String, List<Receipt>> sent = new TreeMap<>();
    for (int i = 0; i < 400; i++) {
      sent.put("shop-" + i, send(0, "shop-" + i));
      world.runFor(SECOND / 50);
    }

    for (int holder : holders) {
      assertThat(nodes[holder].status().notReady()).anyMatch(why -> why.contains("has gone back"));
    }
    assertThat(isStoppedOnDisk(holders)).isTrue();
    cutPowerOf(holders);
    if (story == Rollback.AND_ONE_DISK_RETURNS) {
      world.machine(holders[1]).disk().rollBackTo(newer.get(1));
    }
    startAll();
    world.runFor(10 * SECOND);
    assertThat(nodes[0].lanes().get(0).stranded()).isTrue();
    assertThat(tellAll(restored, Declaration.DRY_RUN, false))
        .allMatch(loss -> loss.intact().isEmpty())
        .flatExtracting(DiskLoss::tails)
        .filteredOn(tail -> tail.lane() == 0)
        .isNotEmpty()
        .allMatch(tail -> tail.fromMicros() < lost + SECOND)
        .allMatch(tail -> tail.fromMicros() > before - 20 * SECOND);

    acceptLoss(restored);
    awaitWhole();
    assertThat(isStoppedOnDisk(holders)).isFalse();
    assertThat(settledSums("before", before)).containsOnly(1_200L);
    assertNewEventsCountAndFinalsResume();
    assertSameEntries(holders);
    if (story != Rollback.AND_ONE_DISK_RETURNS) {
      sent.forEach(
          (key, receipts) -> {
            if (receipts.get(0) instanceof Receipt.Saved saved) {
              assertThat(settledSums(key, windowOf(saved))).as(key).containsOnly(1_200L);
            }
          });
    }
  }

  /**
   * No process runs through it all, so only the stand-in's disk knows how far the lane had come.
   */
  @Test
  void aStandInThatStartsLateStopsTheLaneAndItsEntriesAreKept() throws IOException {
    boot(12);
    int[] holders = world.layout().holders(0);
    world.machine(holders[2]).crash();
    world.runFor(SECOND);
    List<SimulatedDisk> backups = backUp(world.layout().members());
    world.runFor(15 * SECOND);
    int standIn = nodes[0].lanes().get(0).holders()[2];
    assertThat(holders).doesNotContain(standIn);
    long window = save("shop");
    world.runFor(SECOND);
    cutPower();
    // No gossip is left on its way.
    world.runFor(5 * SECOND);
    for (int node : world.layout().members()) {
      if (node != standIn) {
        restore(node, backups.get(node));
      }
    }
    assertThat(world.runUntil(nodes[0].lanes().get(0)::leads, 20 * SECOND)).isTrue();
    world.runFor(2 * SECOND);
    assertThat(nodes[0].lanes().get(0).stranded()).as("only the stand-in knows").isFalse();

    startAll();

    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 10 * SECOND)).isTrue();
    world.runFor(SECOND);
    // The window became final before the stand-in spoke, so it must be among the times named.
    assertThat(tellAll(setOf(holders), Declaration.DRY_RUN, false))
        .flatExtracting(DiskLoss::tails)
        .filteredOn(tail -> tail.lane() == 0)
        .isNotEmpty()
        .allMatch(tail -> tail.fromMicros() < window);
    acceptLoss(setOf(holders));
    awaitWhole();
    assertThat(nodes[0].lanes().get(0).newest().reachMicros()).isGreaterThan(window - SECOND);
    assertSameEntries(holders);
  }

  /**
   * In a small cluster a lane's relays are its own holders, and go back with them. Of three nodes,
   * the third can know something only if it is cut off in the lanes alone.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void nodesThatOnlyHeardOfTheLostEntriesStopTheLane(int size) {
    install(size, Settings.of(Map.of("away_after", "60s")));
    awaitWhole();
    int[] holders = world.layout().holders(0);
    Cancellable cut =
        size > 3
            ? world.network().isolate(holders[1])
            : world
                .network()
                .drop(
                    (from, to, message) ->
                        to == holders[1] && message[0] != MessageTopic.GOSSIP.code());
    world.runFor(2 * SECOND);
    List<SimulatedDisk> backups = backUp(holders[0], holders[2]);
    long window = save("shop");
    world.runFor(3 * SECOND);
    restore(holders[0], backups.get(0));
    restore(holders[2], backups.get(1));
    cut.cancel();

    assertStopsUntilTheLossIsAccepted(Set.of(holders[0], holders[2]), window);
  }

  /**
   * The third holder has read none of the lost entries, so one commit of a new leader would let it
   * end their window. If the backups are older than the cut, it is that leader itself.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void aLaneThatIsKnownToHaveGoneBackCommitsNothingMore(int seat, boolean olderThanCut) {
    install(6, Settings.of(Map.of("away_after", "60s")));
    awaitWhole();
    int third = world.layout().holders(0)[seat];
    int second = world.layout().holders(0)[3 - seat];
    List<SimulatedDisk> older = backUp(0, second);
    world.runFor(SECOND);
    Cancellable cut = world.network().isolate(third);
    world.runFor(2 * SECOND);
    List<SimulatedDisk> backups = olderThanCut ? older : backUp(0, second);
    Map<String, Long> windows = new TreeMap<>();
    IntStream.range(0, 20).forEach(i -> windows.put("shop-" + i, save("shop-" + i)));
    world.runFor(5 * SECOND);
    restore(0, backups.get(0));
    restore(second, backups.get(1));
    world.runFor(4 * SECOND);
    Lane copy = nodes[third].lanes().get(0);
    long term = copy.termAt(copy.committed());
    // Only the other two holders can tell it in time.
    Cancellable noGossip =
        world
            .network()
            .drop((from, to, message) -> to == third && message[0] == MessageTopic.GOSSIP.code());
    cut.cancel();
    world.runFor(3 * SECOND);
    noGossip.cancel();
    world.runFor(10 * SECOND);

    windows.forEach(
        (key, window) -> assertThat(finalSums(key, window)).as(key).isSubsetOf(-1L, 1_200L));
    assertThat(copy.termAt(copy.committed())).isEqualTo(term);
    assertStopsUntilTheLossIsAccepted(Set.of(0, second), windows.get("shop-0") + SECOND);
  }

  /** The other two holders know of the lost entries, but the one that is elected hears too late. */
  @Test
  void aLaneThatWentBackCommitsNothingMoreThoughItsNewLeaderWasNotTold() {
    goBackWhileNodeOneIsCutOff(
        (from, to, message) -> to == 1 && (isGossip(message) || isHelloReply(message)));

    Lane copy = nodes[1].lanes().get(0);
    assertThat(copy.stranded()).isTrue();
    long term = copy.termAt(copy.committed());
    long first = copy.termAt(1);
    assertThat(term).isEqualTo(first);
  }

  /** The new leader's first entries repeat an old frontier, and displace the proof in gossip. */
  @Test
  void aLaneThatWentBackStopsThoughGossipReachesItsHoldersLate() {
    Map<String, Long> windows =
        goBackWhileNodeOneIsCutOff((from, to, message) -> to <= 2 && isGossip(message));

    List<Long> sums = finalSums(windows);
    assertThat(sums).contains(1_200L);
    boolean stops = world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND);
    assertThat(stops).isTrue();
    assertThat(sums).as("no final, or the same one").isSubsetOf(-1L, 1_200L);
  }

  /**
   * The other nodes say nothing to the holders, which go on because of an operator's wrong word.
   */
  @Test
  void theProofOutlastsTheEntriesOfTheLaneThatWentBack() {
    boot(6);
    List<SimulatedDisk> backups = backUp(0, 1, 2);
    world.runFor(5 * SECOND);
    long window = save("shop");
    world.runFor(2 * SECOND);
    Cancellable unheard = world.network().drop((from, to, message) -> from > 2 && to <= 2);
    restoreTogether(backups);
    world.runFor(3 * SECOND);
    leaveOut(Set.of(3, 4, 5));
    world.runFor(30 * SECOND);
    assertThat(nodes[0].lanes().get(0).caughtUp()).isTrue();

    unheard.cancel();

    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND)).isTrue();
    assertThat(nodes[0].lanes().get(0).rolledBackToMicros().orElseThrow()).isLessThan(window);
  }

  /** The first that it hears on its return is an entry far beyond its own, and no contradiction. */
  @Test
  void aNodeThatWasCutOffShowsWhatItHadHeardOf() {
    boot(6);
    List<SimulatedDisk> backups = backUp(0, 1, 2, 3, 4);
    long window = save("shop");
    world.runFor(2 * SECOND);
    long number = nodes[0].lanes().get(0).committed();
    Cancellable cut = world.network().isolate(5);
    world.runFor(SECOND);
    restoreTogether(backups);
    world.runFor(3 * SECOND);
    leaveOut(Set.of(5));
    world.runFor(60 * SECOND);
    Lane after = nodes[0].lanes().get(0);
    assertThat(after.committed()).isGreaterThan(number);
    assertThat(after.stranded()).isFalse();

    // It hears of the lane before it can tell anybody anything.
    Cancellable unheard = world.network().drop((from, to, message) -> from == 5);
    cut.cancel();
    world.runFor(5 * SECOND);
    unheard.cancel();

    assertThat(world.runUntil(after::stranded, 20 * SECOND)).isTrue();
    assertThat(after.rolledBackToMicros().orElseThrow()).isLessThan(window);
  }

  /** It is never elected, since for all that it knows it has led all along. */
  @Test
  void aLeaderThatSleptThroughTheLostTermsCommitsNothingMore() {
    install(6, Settings.of(Map.of("away_after", "60s")));
    awaitWhole();
    Lane copy = nodes[0].lanes().get(0);
    assertThat(world.runUntil(copy::leads, 20 * SECOND)).isTrue();
    Cancellable cut = world.network().isolate(0);
    world.machine(0).pause();
    List<SimulatedDisk> backups = backUp(1, 2);
    world.runFor(5 * SECOND);
    world.network().drop((from, to, message) -> to <= 2 && isGossip(message));
    world.runFor(SECOND);
    restore(1, backups.get(0));
    restore(2, backups.get(1));
    world.runFor(SECOND);
    long promised = copy.promisedMicros();
    cut.cancel();
    world.machine(0).resume();

    assertThat(world.runUntil(copy::stranded, 20 * SECOND)).isTrue();
    assertThat(copy.newest().frontier()).isLessThanOrEqualTo(promised);
  }

  @Test
  void aLaneThatWentBackPastAnAcceptedLossStops() {
    boot(6);
    List<SimulatedDisk> backups = backUp(0, 1, 2);
    world.runFor(5 * SECOND);
    restoreTogether(backups);
    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND)).isTrue();
    acceptLoss(Set.of(0, 1, 2));
    awaitWhole();
    long window = save("shop");
    world.runFor(5 * SECOND);

    restoreTogether(backups);

    // The node's engine restarts when it hears of the record.
    assertThat(world.runUntil(() -> nodes[0].lanes().get(0).stranded(), 20 * SECOND)).isTrue();
    assertThat(finalSums("shop", window)).isSubsetOf(-1L, 1_200L);
    assertStopsUntilTheLossIsAccepted(Set.of(0, 1, 2), window);
  }

  /** A sound lane looks the same to its holders, if they have restarted while that node is dead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneWaitsForTheOnlyNodeThatMayKnowOfLostEntries(boolean wentBack) {
    bootWithPatience();
    long window = saveWhatOnlyNodeFiveHearsOf(wentBack);
    world.runFor(60 * SECOND);

    assertThat(finalSums("shop", window)).isSubsetOf(-1L, 1_200L);
    String name = world.layout().cluster().name(5);
    assertThat(Arrays.stream(nodes).flatMap(node -> node.status().copies().missing().stream()))
        .anyMatch(why -> why.contains("waits for " + name + " to say how far it had come"));
    if (wentBack) {
      witnessCut.cancel();
      assertThat(world.runUntil(nodes[2].lanes().get(2)::stranded, 20 * SECOND)).isTrue();
      assertThat(finalSums("shop", window)).isSubsetOf(-1L, 1_200L);
    } else {
      world.machine(5).crash();
      tellAll(Set.of(5), Declaration.GONE, false);
      world.runFor(20 * SECOND);
      assertThat(finalSums("after", save("after"))).contains(1_200L).isSubsetOf(-1L, 1_200L);
    }
  }

  /** The holders have long caught up when they restart again, one at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneInDoubtSavesEventsButNoLaterLeaderMovesItsFrontier(boolean wentBack) {
    bootWithPatience();
    long window = saveWhatOnlyNodeFiveHearsOf(wentBack);
    world.runFor(10 * SECOND);
    Map<String, Long> meanwhile = new TreeMap<>(Map.of("first", save(2, "first")));
    long promised = nodes[2].lanes().get(2).promisedMicros();
    for (int holder : new int[] {2, 3, 0}) {
      world.machine(holder).crash();
      world.runFor(10 * SECOND);
      world.machine(holder).start();
      world.runFor(15 * SECOND);
    }
    meanwhile.put("second", save(2, "second"));
    assertThat(nodes[2].lanes().get(2).promisedMicros()).isEqualTo(promised);
    assertThat(finalSums("shop", window)).isSubsetOf(-1L, 1_200L);

    witnessCut.cancel();

    assertThat(world.runUntil(nodes[2].lanes().get(2)::stranded, 20 * SECOND)).isEqualTo(wentBack);
    if (wentBack) {
      acceptLoss(Set.of(2, 3));
    }
    awaitWhole();
    meanwhile.forEach((key, its) -> assertThat(settledSums(key, its)).containsOnly(1_200L));
    assertThat(finalSums("shop", window)).isSubsetOf(-1L, 1_200L);
  }

  /** The lane commits entries all the while, so its holders pass every barrier. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEventIsDeniedWhileALaneIsInDoubt(boolean wentBack) {
    bootWithPatience();
    saveWhatOnlyNodeFiveHearsOf(wentBack);
    world.runFor(10 * SECOND);
    save(2, "meanwhile");

    assertThat(lookUps("shop", "paid")).noneMatch(Answer.NotFound.class::isInstance);
    assertThat(lookUps("shop", "never")).noneMatch(Answer.NotFound.class::isInstance);

    if (!wentBack) {
      witnessCut.cancel();
      awaitWhole();
      assertThat(lookUps("shop", "never")).allMatch(Answer.NotFound.class::isInstance);
    }
  }

  /** Each owner's answer. */
  private List<Answer> lookUps(String key, String id) {
    int partition = world.layout().partitionOf(key);
    var query = new Query.FindEvent(partition, key, Kind.AUTHORIZATION, id, null);
    int[] owners = world.layout().owners(partition);
    List<Answer> answers = new ArrayList<>();
    for (int owner : owners) {
      nodes[owner].querySender().ask(owner, query, 0, answers::add);
    }
    assertThat(world.runUntil(() -> answers.size() == owners.length, 30 * SECOND)).isTrue();
    return answers;
  }

  /**
   * Nobody had taken the old leader's last entries, and the lost events lie before their frontier.
   */
  @Test
  void aFrontierThatALaneInDoubtInheritsIsNotReliedOn() {
    bootWithPatience();
    world.machine(0).crash();
    world.runFor(3 * SECOND);
    int leader = nodes[1].lanes().get(0).leads() ? 1 : 2;
    Lane copy = nodes[leader].lanes().get(0);
    List<SimulatedDisk> backups = backUp(0, 3 - leader);
    world.network().isolate(5);
    // Its followers hear no more of it, but it hears them for a while.
    Cancellable unheard = world.network().drop((from, to, message) -> from == leader);
    world.runFor(3 * SECOND);
    long sound = copy.newest().frontier();
    assertThat(copy.promisedMicros()).isGreaterThan(sound + SECOND / 4);
    restore(0, backups.get(0));
    restore(3 - leader, backups.get(1));
    unheard.cancel();
    world.runFor(20 * SECOND);

    assertThat(copy.newest().frontier()).isGreaterThan(sound + SECOND / 4);
    assertThat(IntStream.range(0, 5))
        .allSatisfy(node -> assertThat(nodes[node].status().frontier()).isLessThanOrEqualTo(sound));
  }

  /** No disk is old, but only the dead node could tell. */
  @Test
  void finalsGoOnWhenTwoHoldersRestartWhileAnotherNodeIsDead() {
    boot(6);
    world.machine(5).crash();
    world.runFor(15 * SECOND);
    cutPowerOf(new int[] {0, 1});
    world.machine(0).start();
    world.machine(1).start();
    world.runFor(3 * SECOND);
    long window = save("shop");

    assertThat(world.runUntil(() -> nodes[0].status().frontier() > window, 10 * SECOND)).isTrue();
    world.machine(5).start();
    awaitWhole();
    assertThat(finalSums("shop", window)).containsOnly(1_200L);
  }

  /** To the running nodes, this is the same as if the holders had kept their disks. */
  @Test
  void aLaneOnRevertedSnapshotsStopsWhenTheOnlyNodeThatKnowsBetterIsBack() {
    boot(6);
    saveWhatOnlyNodeFiveHearsOf(true);
    world.runFor(60 * SECOND);
    witnessCut.cancel();

    assertThat(world.runUntil(nodes[2].lanes().get(2)::stranded, 20 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,0", "3,1", "3,2", "6,0", "6,4"})
  void aBackupOfAnEarlierClusterWithTheSameIdChangesNoFinal(int size, int restored) {
    boot(size);
    long window = save("shop");
    assertThat(finalSums("shop", window)).containsOnly(1_200L);
    world.runFor(15 * SECOND);
    SimulatedDisk backup = backUp(restored).get(0);
    cutPower();
    world.machines().forEach(machine -> machine.disk().wipe());
    world.runFor(60 * SECOND);
    world.found();
    startAll();
    awaitWhole();
    world.runFor(30 * SECOND);

    Node replaced = nodes[restored];
    restore(restored, backup);
    world.runUntil(() -> !replaced.equals(nodes[restored]), 10 * SECOND);

    for (long end = world.nowMicros() + 20 * SECOND; world.nowMicros() < end; ) {
      assertThat(finalSums("shop", window)).as("no final of the earlier cluster").containsOnly(-1L);
      world.runFor(SECOND / 100);
    }
    assertThat(nodes[restored].status().notReady()).anyMatch(why -> why.contains("two clusters"));
    int other = (restored + 1) % size;
    assertThat(finalSums("later", save(other, "later"))).contains(1_200L).isSubsetOf(-1L, 1_200L);

    world.machine(restored).crash();
    world.machine(restored).disk().wipe();
    startAll();
    awaitWhole();
    assertThat(finalSums("shop", window)).containsOnly(-1L);
    assertThat(finalSums("after", save(restored, "after"))).containsOnly(1_200L);
  }

  @Test
  void aBackupOfAnEarlierClusterGivesNoFinalWhileItHearsNobody() {
    boot(3);
    long window = save("shop");
    assertThat(finalSums("shop", window)).containsOnly(1_200L);
    world.runFor(15 * SECOND);
    SimulatedDisk backup = backUp(0).get(0);
    cutPower();
    world.machines().forEach(machine -> machine.disk().wipe());
    world.runFor(60 * SECOND);
    world.found();
    startAll();
    awaitWhole();
    world.runFor(30 * SECOND);

    world.network().isolate(0);
    world.runFor(5 * SECOND);
    restore(0, backup);
    world.runFor(20 * SECOND);

    assertThat(finalSums("shop", window)).as("no final of the earlier cluster").containsOnly(-1L);
  }

  /** The two emptied nodes have a long time together before the third starts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theOneGoodDiskIsNotTakenForAnotherClusters(int good) {
    boot(3);
    long window = save("shop");
    world.runFor(15 * SECOND);
    cutPower();
    int[] lost = {(good + 1) % 3, (good + 2) % 3};
    for (int node : lost) {
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
    world.runFor(60 * SECOND);

    startAll();
    world.runFor(10 * SECOND);
    acceptLoss(setOf(lost));

    awaitWhole();
    assertThat(finalSums("shop", window)).containsOnly(1_200L);
  }

  /** No node ever counts as away. */
  private void bootWithPatience() {
    install(6, Settings.of(Map.of("away_after", "600s")));
    awaitWhole();
  }

  /** Then two holders of the event's lane restart, and node 5 is cut off. Returns its window. */
  private long saveWhatOnlyNodeFiveHearsOf(boolean wentBack) {
    assertThat(world.layout().holders(2)).containsExactly(2, 3, 0);
    List<SimulatedDisk> backups = backUp(2, 3);
    List<Cancellable> cuts = IntStream.of(0, 1, 4).mapToObj(world.network()::isolate).toList();
    long window = save(2, "shop");
    world.runFor(2 * SECOND);
    cutPowerOf(new int[] {2, 3});
    witnessCut = world.network().isolate(5);
    // No gossip is left on its way.
    world.runFor(5 * SECOND);
    if (wentBack) {
      restore(2, backups.get(0));
      restore(3, backups.get(1));
    }
    startAll();
    cuts.forEach(Cancellable::cancel);
    return window;
  }

  /** As an operator's word that those nodes are gone would, but it only ends the wait for them. */
  private void leaveOut(Set<Integer> silent) {
    Arrays.stream(nodes).forEach(node -> node.lanes().leaveOut(silent::contains));
  }

  /** The first nodes, one for each backup. Nothing that they had sent is left on its way. */
  private void restoreTogether(List<SimulatedDisk> backups) {
    cutPowerOf(IntStream.range(0, backups.size()).toArray());
    world.runFor(2 * SECOND);
    IntStream.range(0, backups.size()).forEach(node -> restore(node, backups.get(node)));
  }

  /**
   * Node 1 has the best log that is left of lane 0. Returns the window of each lost event's key.
   *
   * @param lost what is dropped from just before the restore until 3 s after node 1 is back
   */
  private Map<String, Long> goBackWhileNodeOneIsCutOff(SimulatedNetwork.Filter lost) {
    install(6, Settings.of(Map.of("away_after", "60s")));
    awaitWhole();
    assertThat(world.layout().holders(0)).containsExactly(0, 1, 2);
    List<SimulatedDisk> backups = backUp(0, 2);
    world.runFor(SECOND);
    Cancellable cut = world.network().isolate(1);
    world.runFor(2 * SECOND);
    Map<String, Long> windows = new TreeMap<>();
    IntStream.range(0, 20).forEach(i -> windows.put("shop-" + i, save("shop-" + i)));
    world.runFor(4 * SECOND);
    Cancellable losing = world.network().drop(lost);
    world.runFor(SECOND);
    restore(0, backups.get(0));
    restore(2, backups.get(1));
    world.runFor(4 * SECOND);
    cut.cancel();
    world.runFor(3 * SECOND);
    losing.cancel();
    world.runFor(10 * SECOND);
    return windows;
  }

  private static boolean isGossip(byte[] message) {
    return message[0] == MessageTopic.GOSSIP.code();
  }

  private static boolean isHelloReply(byte[] message) {
    return message[0] == MessageTopic.LANE.code() && message[2] == 4;
  }

  /** The lane has long passed the entry that the late node had heard of, and in a higher term. */
  @Test
  void aNodeThatStartsLateShowsWhatItHadHeardOf() throws IOException {
    boot(6);
    int late = 5;
    assertThat(world.layout().holders(0)).doesNotContain(late);
    List<SimulatedDisk> backups = backUp(world.layout().members());
    long window = save("shop");
    world.runFor(12 * SECOND);
    cutPower();
    // No gossip is left on its way, and the late node's lanes go back too, so only this file tells.
    world.runFor(5 * SECOND);
    byte[] progress = contentOf(backUp(late).get(0), PROGRESS);
    IntStream.range(0, nodes.length).forEach(node -> restore(node, backups.get(node)));
    awaitWhole();
    world.runFor(60 * SECOND);
    world.machine(late).crash();
    write(world.machine(late).disk(), PROGRESS, progress);

    startAll();

    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND)).isTrue();
    assertThat(nodes[0].lanes().get(0).rolledBackToMicros().orElseThrow()).isLessThan(window);
  }

  private void assertStopsUntilTheLossIsAccepted(Set<Integer> restored, long lostWindow) {
    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND)).isTrue();
    world.runFor(5 * SECOND);
    assertThat(tellAll(restored, Declaration.DRY_RUN, false))
        .flatExtracting(DiskLoss::tails)
        .filteredOn(tail -> tail.lane() == 0)
        .isNotEmpty()
        .allMatch(tail -> tail.fromMicros() < lostWindow);
    acceptLoss(restored);
    awaitWhole();
    assertNewEventsCountAndFinalsResume();
  }

  /** Nothing runs through it all, and no other disk has the lane. */
  @Test
  void nodesThatHadReadFurtherBeforeTheyStoppedStopALaneWhoseHoldersAllWentBack() {
    boot(12);
    int[] holders = world.layout().holders(0);
    List<SimulatedDisk> backups = backUp(holders);
    long window = save("shop");
    world.runFor(15 * SECOND);
    cutPower();
    IntStream.range(0, holders.length).forEach(i -> restore(holders[i], backups.get(i)));

    startAll();

    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND)).isTrue();
    world.runFor(SECOND);
    assertThat(tellAll(setOf(holders), Declaration.DRY_RUN, false))
        .flatExtracting(DiskLoss::tails)
        .filteredOn(tail -> tail.lane() == 0)
        .isNotEmpty()
        .allMatch(tail -> tail.fromMicros() < window);
    acceptLoss(setOf(holders));
    awaitWhole();
    assertNewEventsCountAndFinalsResume();
  }

  /** Nobody has saved how far the lane was read, so only the stored finals tell. */
  @Test
  void storedFinalsStopALaneWhoseHoldersAllWentBack() throws IOException {
    boot(6);
    world.runFor(12 * SECOND);
    List<SimulatedDisk> backups = backUp(world.layout().members());
    Map<String, Long> windows = new TreeMap<>();
    world.runFor(SECOND);
    IntStream.range(0, 20).forEach(i -> windows.put("shop-" + i, save("shop-" + i)));
    assertThat(finalSums(windows)).containsOnly(1_200L);
    cutPower();
    // No gossip is left on its way.
    world.runFor(5 * SECOND);
    for (int node = 0; node < 3; node++) {
      world.machine(node).disk().rollBackTo(backups.get(node));
      write(world.machine(node + 3).disk(), PROGRESS, contentOf(backups.get(node + 3), PROGRESS));
    }

    startAll();

    world.runFor(20 * SECOND);
    assertThat(finalSums(windows)).isSubsetOf(-1L, 1_200L);
    assertStopsUntilTheLossIsAccepted(Set.of(0, 1, 2), windows.get("shop-0"));
    assertThat(finalSums(windows)).isSubsetOf(-1L, 1_200L);
  }

  /** Its files are from two moments, as in a copy that was made while it ran. */
  @Test
  void aClusterOfOneHasTheSameWayOut() throws IOException {
    boot(1);
    SimulatedDisk backup = backUp(0).get(0);
    world.runFor(15 * SECOND);
    byte[] progress = contentOf(backUp(0).get(0), PROGRESS);
    world.machine(0).crash();
    world.machine(0).disk().rollBackTo(backup);
    write(world.machine(0).disk(), PROGRESS, progress);

    startAll();

    assertThat(world.runUntil(nodes[0].lanes().get(0)::stranded, 20 * SECOND)).isTrue();
    acceptLoss(Set.of(0));
    awaitWhole();
    assertNewEventsCountAndFinalsResume();
  }

  @Test
  void aLaneIsNotFoundedAgainThoughItsEmptiedHoldersStartFirst() {
    boot(6);
    int[] holders = world.layout().holders(0);
    long window = save("shop");
    world.runFor(10 * SECOND);
    cutPower();
    for (int holder : holders) {
      world.machine(holder).disk().wipe();
      world.machine(holder).start();
    }

    world.runFor(60 * SECOND);
    assertThat(nodes[0].lanes().get(0).holders()).isEmpty();
    assertThat(nodes[0].status().notReady()).anyMatch(why -> why.contains("begins only once"));

    startAll();
    world.runFor(10 * SECOND);
    assertThat(nodes[0].lanes().get(0).stranded()).isTrue();
    assertThat(tellAll(setOf(holders), Declaration.DRY_RUN, false))
        .flatExtracting(DiskLoss::tails)
        .anyMatch(tail -> tail.lane() == 0 && tail.fromMicros() < window);
  }

  @Test
  void aNewLaneWaitsForEveryFounderThatIsNotGivenUp() {
    install(12, Settings.DEFAULTS);
    int absent = 11;
    assertThat(world.layout().holders(0)).doesNotContain(absent);
    world.machine(absent).crash();
    world.runFor(30 * SECOND);
    assertThat(nodes[0].lanes().get(0).holders()).isEmpty();
    assertThat(nodes[0].status().notReady())
        .anyMatch(why -> why.contains("Start " + world.layout().cluster().name(absent)));

    // The lanes that it should hold may have had events on its disk.
    tellAll(Set.of(absent), Declaration.GONE, false);
    world.runFor(5 * SECOND);
    assertThat(nodes[0].lanes().get(0).holders()).isEmpty();

    tellAll(Set.of(absent), Declaration.ACCEPT_LOSS, false);
    assertThat(world.runUntil(() -> !nodes[0].lossRecords().list().isEmpty(), 5 * SECOND)).isTrue();
    tellAll(Set.of(absent), Declaration.ACCEPT_LOSS, true);
    assertThat(world.runUntil(nodes[0].lanes().get(0)::leads, 5 * SECOND))
        .as("%s", nodes[0].status().notReady())
        .isTrue();
  }

  @Test
  void whatWasSetAsideAndGivenUpStopsNoLaterStart() {
    boot(3);
    // The lanes' terms rise, and only the journals that are about to be lost know how far.
    for (int turn = 0; turn < 9; turn++) {
      world.machine(turn % 3).pause();
      world.runFor(2 * SECOND);
      world.machine(turn % 3).resume();
      world.runFor(5 * SECOND);
    }
    cutPower();
    world.machine(0).disk().corrupt(LOG, 5);
    world.machine(1).disk().corrupt(LOG, 5);
    world.machine(2).disk().wipe();
    startAll();
    world.runFor(5 * SECOND);
    acceptLoss(Set.of(0, 1, 2));
    awaitWhole();
    assertNewEventsCountAndFinalsResume();
    long window = save("shop");

    cutPower();
    startAll();

    awaitWhole();
    assertThat(finalSums("shop", window)).containsOnly(1_200L);
  }

  private void boot(int size) {
    install(size, Settings.DEFAULTS);
    awaitWhole();
  }

  private void install(int size, Settings settings) {
    world = new World(1, Cluster.standard(size, settings));
    nodes = new Node[size];
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
  }

  /** Every write that was not synced is lost. */
  private void cutPower() {
    for (SimulatedMachine machine : world.machines()) {
      SimulatedDisk synced = machine.disk().snapshot();
      machine.crash();
      machine.disk().rollBackTo(synced);
    }
  }

  private void cutPowerOf(int[] some) {
    IntStream.of(some).forEach(node -> world.machine(node).crash());
  }

  private List<SimulatedDisk> backUp(int... some) {
    return IntStream.of(some).mapToObj(node -> world.machine(node).disk().snapshot()).toList();
  }

  private void restore(int node, SimulatedDisk backup) {
    world.machine(node).crash();
    world.machine(node).disk().rollBackTo(backup);
    world.machine(node).start();
  }

  private static byte[] contentOf(SimulatedDisk disk, String path) throws IOException {
    try (Disk.File file = disk.open(path)) {
      byte[] bytes = new byte[(int) file.sizeBytes()];
      file.read(0, bytes, 0, bytes.length);
      return bytes;
    }
  }

  private static void write(SimulatedDisk disk, String path, byte[] bytes) throws IOException {
    try (Disk.File file = disk.open(path)) {
      file.truncate(0);
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
  }

  private static Set<Integer> setOf(int[] some) {
    return IntStream.of(some).boxed().collect(Collectors.toSet());
  }

  /** What the audit goes by. */
  private boolean isStoppedOnDisk(int[] holders) throws IOException {
    List<byte[]> memberships = new ArrayList<>();
    for (SimulatedDisk disk : backUp(holders)) {
      memberships.add(JournalReader.open(disk).lane(0).membership());
    }
    return new SavedMembership(memberships).isRolledBack();
  }

  private void assertSameEntries(int[] holders) throws IOException {
    List<SavedLane> copies = new ArrayList<>();
    for (SimulatedDisk disk : backUp(holders)) {
      copies.add(JournalReader.open(disk).lane(0));
    }
    long committed = copies.stream().mapToLong(SavedLane::committed).min().orElseThrow();
    for (long number = 1; number <= committed; number++) {
      for (SavedLane copy : copies) {
        assertThat(copy.entry(number).orElseThrow().entry().bytes())
            .as("entry %d", number)
            .isEqualTo(copies.get(0).entry(number).orElseThrow().entry().bytes());
      }
    }
  }

  private void startAll() {
    world.machines().forEach(SimulatedMachine::start);
  }

  private void awaitWhole() {
    world.runFor(SECOND);
    for (int step = 0; step < 60 && !isWhole(); step++) {
      world.runFor(SECOND);
    }
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.status().whole()).as("%s", node.status()).isTrue());
  }

  private boolean isWhole() {
    return Arrays.stream(nodes).allMatch(node -> node.status().whole());
  }

  /** As the command does, which tells every running node until finals flow. */
  private void acceptLoss(Set<Integer> named) {
    for (int turn = 0; turn < 8; turn++) {
      tellAll(named, Declaration.ACCEPT_LOSS, turn > 0);
      world.runFor(SECOND);
    }
  }

  private List<DiskLoss> tellAll(Set<Integer> named, Declaration word, boolean repeated) {
    List<DiskLoss> losses = new ArrayList<>();
    List<SimulatedMachine> up = world.machines().stream().filter(SimulatedMachine::isUp).toList();
    Node[] asked = nodes.clone();
    up.forEach(machine -> nodes[machine.node()].considerGone(named, word, repeated, losses::add));
    // An engine that restarts into the record does not answer.
    BooleanSupplier restarted =
        () -> word == Declaration.ACCEPT_LOSS && !Arrays.equals(asked, nodes);
    assertThat(
            world.runUntil(
                () -> losses.size() == up.size() || restarted.getAsBoolean(), 10 * SECOND))
        .isTrue();
    return losses;
  }

  /** Sends an authorization of 1,200 cents. The receipt arrives in the list. */
  private List<Receipt> send(int node, String key) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("paid", key, 1_200).withSent(world.nowMicros()));
    List<Receipt> receipts = new ArrayList<>();
    nodes[node].submit(events.batch(), all -> receipts.add(all.get(0)));
    return receipts;
  }

  private long save(String key) {
    return save(0, key);
  }

  /** Returns the event's window. */
  private long save(int node, String key) {
    List<Receipt> receipts = send(node, key);
    world.runUntil(() -> !receipts.isEmpty(), 10 * SECOND);
    assertThat(receipts).singleElement().isInstanceOf(Receipt.Saved.class);
    return windowOf(receipts.get(0));
  }

  private static long windowOf(Receipt saved) {
    return ((Receipt.Saved) saved).stamp().window(SECOND);
  }

  private List<Long> finalSums(Map<String, Long> windows) {
    List<Long> sums = new ArrayList<>();
    windows.forEach((key, window) -> sums.addAll(finalSums(key, window)));
    return sums;
  }

  /** Each owner's final, or -1 if it gives none. */
  private List<Long> finalSums(String key, long window) {
    return sums(key, window, Status.FINAL);
  }

  /** The same, but in a window that a loss has left incomplete, its incomplete sum. */
  private List<Long> settledSums(String key, long window) {
    return sums(
        key, window, incompleteTotals().contains(window) ? Status.INCOMPLETE : Status.FINAL);
  }

  private Ranges incompleteTotals() {
    return nodes[0].lossRecords().incomplete().anywhere().totals();
  }

  private void assertNewEventsCountAndFinalsResume() {
    assertThat(settledSums("after", save("after"))).containsOnly(1_200L);
    long leftMicros = incompleteTotals().end() - world.nowMicros();
    assertThat(leftMicros).isLessThan(2 * world.layout().settings().horizonMicros());
    world.runFor(Math.max(0, leftMicros) + SECOND);
    assertThat(finalSums("later", save("later"))).containsOnly(1_200L);
  }

  private List<Long> sums(String key, long window, Status status) {
    var query = new Query.KeyResult(world.layout().partitionOf(key), key, window);
    world.runFor(Math.max(0, window + 5 * SECOND - world.nowMicros()));
    List<Long> sums = new ArrayList<>();
    for (int owner : world.layout().owners(query.partition())) {
      List<Answer> answers = new ArrayList<>();
      nodes[owner].querySender().ask(owner, query, 0, answers::add);
      world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
      sums.add(
          answers.get(0) instanceof Answer.OneResult one && one.result().totalsStatus() == status
              ? one.result().totals().sum()
              : -1L);
    }
    return sums;
  }
}
