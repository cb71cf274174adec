package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Markers;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.Lane;
import io.tidemark.node.Node;
import io.tidemark.node.Redundancy;
import io.tidemark.survey.PeerStatus;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes on disks that hang or are full. A node that halts fails the test. */
@Tag("slow")
class DiskTroubleTest {
  private final Node[] nodes = new Node[3];
  private World world;
  private long segmentBytes = 32 << 10;
  private int sent;
  private int saved;

  @Test
  void aLeaderWhoseDiskHangsStepsAsideAndTheOthersGoOn() {
    boot(Map.of());
    disk(0).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    world.runFor(8 * Micros.SECOND);

    assertThat(nodes[0].status().notReady()).anyMatch(why -> why.contains("finishing writes"));
    assertThat(nodes[0].lanes().all()).noneMatch(Lane::leads);
    assertThat(nodes[1].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
    long taken = nodes[0].lanes().get(1).committed();
    send(1, 10, 5 * Micros.SECOND);
    assertThat(saved).isEqualTo(sent);
    assertThat(nodes[0].lanes().get(1).committed()).as("as a follower").isEqualTo(taken);

    assertThat(nodes[1].failureDetector().isAway(0)).isTrue();

    disk(0).respond();
    awaitReady();
  }

  @Test
  void aNodeWhoseDiskHangsIsCountedNeitherAsAVoterNorAsAnOwner() {
    boot(Map.of());
    disk(0).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    world.runFor(12 * Micros.SECOND);

    assertThat(redundancy().singlePointsOfFailure()).containsOnlyKeys(1, 2);
    assertThat(redundancy().stalls()).isEmpty();
    // The metrics are made from these.
    assertThat(nodes[0].status().copies().lanes()).noneMatch(ReplicaStatus.HeldLane::votes);
    assertThat(nodes[0].status().copies().partitions()).isEmpty();

    disk(1).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    world.runFor(12 * Micros.SECOND);
    assertThat(redundancy().stalls()).hasSize(3).allMatch(why -> why.contains("no majority"));

    world.machines().forEach(machine -> machine.disk().respond());
    awaitReady();
    assertThat(redundancy().singlePointsOfFailure()).isEmpty();
    assertThat(redundancy().stalls()).isEmpty();
  }

  @Test
  void aHangIsNoticedThoughNoLaneHasAnythingToWrite() {
    boot(Map.of());
    disk(1).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    disk(2).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    world.runFor(12 * Micros.SECOND);
    assertThat(nodes[0].status().notReady()).noneMatch(why -> why.contains("finishing writes"));

    disk(0).hang(SimulatedDisk.Hang.BEFORE_JOBS);
    world.runFor(8 * Micros.SECOND);
    assertThat(nodes[0].status().notReady()).anyMatch(why -> why.contains("finishing writes"));

    world.machines().forEach(machine -> machine.disk().respond());
    awaitReady();
  }

  @Test
  void relaysLeaveAHolderThatCannotReadTheEntriesThatItHasCommitted() {
    world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    world.machine(0).setTuning(size -> size == SizeLimit.JOURNAL_CACHE_BYTES ? 1 : size.usual());
    start();
    world.runFor(3 * Micros.SECOND);
    disk(0).failReads(1);
    world.runFor(4 * Micros.SECOND);
    assertThat(nodes[1].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.4})
  void relaysLeaveAHolderWhoseDiskFailsOnlySomeReads(double share) {
    world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    Set<SizeLimit> tiny = Set.of(SizeLimit.JOURNAL_CACHE_BYTES, SizeLimit.LANE_READ_BYTES);
    world.machine(0).setTuning(size -> tiny.contains(size) ? 1 : size.usual());
    start();
    world.runFor(3 * Micros.SECOND);
    disk(0).failReads(share);
    long longestLag = 0;
    for (int step = 0; step < 500; step++) {
      for (Node node : nodes) {
        EventWriter events = new EventWriter(64);
        events.add(Event.authorization("event-" + sent++, "m", 100).withSent(world.nowMicros()));
        node.submit(events.batch(), receipts -> {});
      }
      world.runFor(20 * Micros.MILLI);
      longestLag = Math.max(longestLag, world.nowMicros() - nodes[1].status().frontier());
    }
    assertThat(longestLag).isLessThan(3 * Micros.SECOND / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"synced", "coverage"})
  void aNodeThatCannotReadAnArchiveGoesOnWithoutItAndLeavesItAsItIs(String file) {
    boot(Map.of());
    send(0, 10, 3 * Micros.SECOND);
    String unreadable = "history/archive-0/" + file;
    assertThat(world.runUntil(() -> disk(0).exists(unreadable), 90 * Micros.SECOND)).isTrue();
    world.machine(0).kill();
    Predicate<String> archive = path -> path.startsWith("history/archive-0/");
    var before = disk(0).syncedVersions(archive);
    disk(0).failToOpen(unreadable::equals);
    world.machine(0).start();
    world.runFor(10 * Micros.SECOND);

    // Every receipt now needs the vote and the disk of node 0.
    world.machine(2).kill();
    world.runFor(10 * Micros.SECOND);
    send(0, 10, 3 * Micros.SECOND);
    assertThat(saved).isEqualTo(sent);
    assertThat(nodes[0].owner().caughtUpPartitions()).contains(1).doesNotContain(0);
    assertThat(nodes[0].status().whole()).isFalse();
    assertThat(disk(0).syncedVersions(archive)).isNotEmpty().isEqualTo(before);

    disk(0).failToOpen(path -> false);
    world.machine(2).start();
    awaitReady();
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 30 * Micros.SECOND)).isTrue();
    assertThat(world.machine(0).host().counters().get(Counter.ARCHIVE_REBUILDS)).isZero();
  }

  @Test
  void eventsAreRefusedOnceTooManyWaitForTheNodesOwnDisk() {
    world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    world
        .machine(0)
        .setTuning(size -> size == SizeLimit.LANE_MEMORY_BYTES ? 4 * 32 << 10 : size.usual());
    start();
    disk(0).hang(SimulatedDisk.Hang.INSIDE_JOBS);
    send(0, 500, 4 * Micros.SECOND);
    assertThat(saved).as("of %d, each over 8 bytes", sent).isBetween(500, (32 << 10) / 8);
  }

  @Test
  void idleNodesOnFullDisksDoNotEatTheirReserve() {
    world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    segmentBytes = 64 << 20;
    start();
    disk(0).fill(200 << 20);
    runUntilSegmentCloses();
    long before = allocatedBytes();
    long since = world.nowMicros();
    runUntilSegmentCloses();
    long perDay =
        (allocatedBytes() - before) * 86_400 / ((world.nowMicros() - since) / Micros.SECOND);
    assertThat(perDay).isLessThan(2 << 20);
    assertThat(nodes[0].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
  }

  @Test
  void eventsLeaveAFullDiskTheRoomThatAnotherNodesRestartNeeds() {
    boot(Map.of());
    // It stands for a disk that the cluster's own events have filled this far.
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    send(1, 500, 10 * Micros.SECOND);
    assertThat(saved).isEqualTo(sent);
    assertThat(nodes[0].lanes().get(1).last()).isLessThan(nodes[1].lanes().get(1).last() - 50);
    assertThat(nodes[0].status().copies().missing()).anyMatch(line -> line.contains("no room"));

    for (int restarted = 1; restarted <= 2; restarted++) {
      world.machine(restarted).kill();
      world.runFor(5 * Micros.SECOND);
      assertThat(nodes[0].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
      world.machine(restarted).start();
      world.runFor(10 * Micros.SECOND);
      send(1, 10, Micros.SECOND);
      assertThat(saved).isEqualTo(sent);
    }

    disk(0).repair();
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 30 * Micros.SECOND)).isTrue();
    awaitReady();
  }

  @Test
  void aFullDiskThatIsNeededAgainIsNotSentWhatItHasDeclined() {
    boot(Map.of());
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    long takenBefore = nodes[0].lanes().get(1).last();
    send(1, 2000, 2 * Micros.SECOND);
    assertThat(nodes[1].lanes().get(1).last() - takenBefore)
        .isBetween(20L, (long) SizeLimit.CATCH_UP_ENTRIES.usual());
    // The 40,000 events would not fit, but votes and frontiers do.
    disk(0).fill(400 << 10);

    world.machine(2).kill();
    world.runFor(3 * Micros.SECOND);
    world.machine(2).start();
    world.runFor(15 * Micros.SECOND);

    assertThat(nodes[1].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
    send(1, 10, Micros.SECOND);
    assertThat(saved).isEqualTo(sent);
    disk(0).repair();
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 30 * Micros.SECOND)).isTrue();
  }

  @Test
  void aFullDiskIsSparedThoughItsLinkIsTooSlowForItToKnowThat() {
    boot(Map.of());
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    // The 200,000 events would not fit, but votes and frontiers do.
    disk(0).fill(1 << 20);
    world.network().slow(0, Micros.SECOND);
    send(1, 2000, 10 * Micros.SECOND);
    world.network().heal();
    world.runFor(5 * Micros.SECOND);
    assertThat(saved).isEqualTo(sent);

    world.machine(2).kill();
    world.runFor(3 * Micros.SECOND);
    world.machine(2).start();
    world.runFor(15 * Micros.SECOND);

    assertThat(nodes[1].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
    disk(0).repair();
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 30 * Micros.SECOND)).isTrue();
  }

  @Test
  void pausesOfAnotherHolderLeaveAFullDiskItsReserve() {
    boot(Map.of());
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    long before = journalBytes();
    for (int pause = 0; pause < 5; pause++) {
      world.machine(2).pause();
      send(1, 2000, Micros.SECOND);
      world.machine(2).resume();
      world.runFor(3 * Micros.SECOND);
    }

    assertThat(saved).isPositive();
    assertThat(before).isPositive();
    assertThat(journalBytes() - before).isLessThan(256 << 10);
  }

  @Test
  void aFullDiskKeepsWhatItTookUntilBothOtherHoldersHaveItInTheirFiles() {
    boot(Map.of());
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    Runnable respond = disk(2).stall("chunks");
    pauseNodeTwoUnderLoad(5, 2000);
    assertThat(journalBytes()).isGreaterThan(400 << 10);

    respond.run();
    world.runFor(3 * Micros.SECOND);
    assertThat(journalBytes()).isLessThan(256 << 10);

    world.machine(0).crash();
    disk(0).repair();
    world.machine(0).start();
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 30 * Micros.SECOND)).isTrue();
    assertThat(journalBytes()).isGreaterThan(400 << 10);
  }

  @Test
  void aFullDisksJournalStaysSmall() {
    segmentBytes = 64 << 20;
    boot(Map.of());
    send(1, 20_000, 3 * Micros.SECOND);
    assertThat(segmentFileBytes()).isGreaterThan(4 << 20);

    disk(0).fill(100 << 20);
    world.runFor(Micros.SECOND);
    pauseNodeTwoUnderLoad(1, 10);

    assertThat(segmentFileBytes()).isLessThan(4 << 20);
  }

  private void pauseNodeTwoUnderLoad(int times, int batch) {
    for (int pause = 0; pause < times; pause++) {
      world.machine(2).pause();
      send(1, batch, Micros.SECOND);
      world.machine(2).resume();
      world.runFor(3 * Micros.SECOND);
    }
  }

  private long segmentFileBytes() {
    return disk(0).paths().stream()
        .filter(path -> path.endsWith(".log"))
        .mapToLong(disk(0)::size)
        .sum();
  }

  @Test
  void noEventIsTakenWhileAFullDiskStandsInForAHolderThatStopsOrStarts() {
    boot(Map.of());
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    world.machine(2).host().loop().execute(() -> nodes[2].lanes().handOver(() -> {}));
    world.runFor(Micros.SECOND / 2);

    send(1, 500, 2 * Micros.SECOND);

    assertThat(saved).isZero();
    assertThat(nodes[1].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
  }

  @Test
  void aNodeRestartsThoughAnotherProgramHasTakenTheLastBytesOfOneDisk() {
    boot(Map.of());
    assertThat(lagAfterRestartBesideFullDisk()).isLessThan(2 * Micros.SECOND);
  }

  @Test
  void alsoIfThatDiskCannotEvenMakeAnEmptyFile() {
    boot(Map.of());
    disk(0).failToOpen(path -> disk(0).freeBytes() == 0 && !disk(0).exists(path));
    assertThat(lagAfterRestartBesideFullDisk()).isLessThan(2 * Micros.SECOND);
  }

  @Test
  void alsoIfACopyOfTheFolderHasSharedItsBlocks() {
    boot(Map.of());
    disk(0).makeNamesNeedRoom();
    disk(0).shareBlocks(Markers.RESERVE);
    world.runFor(11 * Micros.SECOND);

    assertThat(lagAfterRestartBesideFullDisk()).isLessThan(2 * Micros.SECOND);
  }

  /** Until the node has written its reserve again, it can neither make a file nor overwrite one. */
  @Test
  void alsoIfThatCopyWasMadeJustBeforeTheDiskFilled() {
    boot(Map.of());
    disk(0).makeNamesNeedRoom();
    disk(0).shareBlocks(Markers.RESERVE);

    long lagMicros = lagAfterRestartBesideFullDisk();

    KnownBug.expectFailure(
        "full-xfs-disk-blocks-a-restart",
        () -> assertThat(lagMicros).isLessThan(2 * Micros.SECOND));
  }

  @Test
  void markersHaveRoomThoughTheCopyWasMadeWhenTheDiskAlreadyCountedAsFull() throws IOException {
    boot(Map.of());
    disk(0).makeNamesNeedRoom();
    disk(0).fill(100 << 20);
    world.runFor(2 * Micros.SECOND);
    disk(0).shareBlocks(Markers.RESERVE);
    world.runFor(11 * Micros.SECOND);

    disk(0).fill(0);
    Markers.add(disk(0), "some/marker");

    assertThat(Markers.list(disk(0).snapshot(), "some")).containsExactly("marker");
  }

  private long lagAfterRestartBesideFullDisk() {
    disk(0).fill(0);
    send(1, 100, 10 * Micros.SECOND);
    world.machine(1).kill();
    world.machine(1).start();
    world.runFor(20 * Micros.SECOND);
    long lagMicros = world.nowMicros() - nodes[2].status().frontier();

    disk(0).repair();
    world.runFor(20 * Micros.SECOND);
    awaitReady();
    return lagMicros;
  }

  /** Each word names the nodes that lose power together. */
  @ParameterizedTest
  @ValueSource(strings = {"1 2 1", "1 0 2", "12", "012"})
  void powerCutsStopNoFinalsBesideADiskWithoutAFreeByte(String cuts) {
    boot(Map.of());
    assertFinalsOutlastPowerCuts(cuts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 2 1", "1 0 2", "12", "012"})
  void norIfThatDiskTakesNoNewNames(String cuts) {
    boot(Map.of());
    disk(0).makeNamesNeedRoom();
    assertFinalsOutlastPowerCuts(cuts);
    assertThat(disk(0).hasSynced("incarnation".getBytes(StandardCharsets.US_ASCII))).isFalse();
  }

  @Test
  void restartsDoNotUseUpTheRoomForIncarnations() throws IOException {
    boot(Map.of());
    disk(0).makeNamesNeedRoom();
    disk(0).fill(0);
    send(1, 100, 10 * Micros.SECOND);
    for (int start = 0; start < 3; start++) {
      world.machine(1).kill();
      world.machine(1).start();
      world.runFor(5 * Micros.SECOND);
    }

    assertThat(Markers.list(disk(0), "lanes"))
        .filteredOn(name -> name.startsWith("incarnation"))
        .hasSize(nodes.length);
  }

  private void assertFinalsOutlastPowerCuts(String cuts) {
    disk(0).fill(0);
    send(1, 100, 10 * Micros.SECOND);
    for (String together : cuts.split(" ", -1)) {
      together.chars().forEach(digit -> world.machine(digit - '0').crash());
      disk(0).fill(0);
      together.chars().forEach(digit -> world.machine(digit - '0').start());
      // The other program takes whatever a start frees.
      for (int step = 0; step < 2_500; step++) {
        disk(0).fill(0);
        world.runFor(10 * Micros.MILLI);
      }
      assertThat(nodes[2].status().frontier())
          .as("after %s", together)
          .isGreaterThan(world.nowMicros() - 2 * Micros.SECOND);
      int unsaved = sent - saved;
      send(1, 10, Micros.SECOND);
      assertThat(sent - saved).isEqualTo(unsaved);
    }

    disk(0).repair();
    world.runFor(20 * Micros.SECOND);
    awaitReady();
    assertThat(disk(0).paths()).noneMatch(path -> path.contains("incarnation"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskWithoutAFreeByteKeepsTheIncarnationThatItHasAdmitted(boolean namesNeedRoom) {
    boot(Map.of());
    if (namesNeedRoom) {
      disk(0).makeNamesNeedRoom();
    }
    disk(0).fill(0);
    send(1, 100, 10 * Micros.SECOND);
    List<Object> before = incarnationsOfNodeOne();
    world.machine(1).kill();
    world.machine(1).start();
    world.runFor(5 * Micros.SECOND);
    List<Object> admitted = incarnationsOfNodeOne();

    world.network().isolate(0);
    world.machine(0).crash();
    disk(0).fill(0);
    world.machine(0).start();
    world.runFor(Micros.SECOND);

    assertThat(admitted).hasSize(3).doesNotContainAnyElementsOf(before);
    assertThat(incarnationsOfNodeOne()).isEqualTo(admitted);
  }

  private List<Object> incarnationsOfNodeOne() {
    List<Object> byLane = new ArrayList<>();
    for (int lane = 0; lane < nodes.length; lane++) {
      Map<Integer, ?> byNode = nodes[0].lanes().stored(lane).membership().incarnations();
      byLane.add(byNode.get(1));
    }
    return byLane;
  }

  /** Of five holders, one is down, so the leader needs the follower that has fallen behind. */
  @Test
  void aFollowerThatLagsDoesNotWaitForTheLeadersHungDisk() {
    world = new World(1, Cluster.standard(6, Settings.of(Map.of("survive", "two-nodes"))));
    Node[] all = new Node[6];
    world.machine(0).setTuning(size -> size == SizeLimit.JOURNAL_CACHE_BYTES ? 1 : size.usual());
    world.boot(host -> (all[host.self()] = Node.open(host))::receive);
    world.runFor(5 * Micros.SECOND);
    int[] holders = world.layout().holders(0);
    var cut = world.network().isolate(holders[1]);
    world.runFor(Micros.SECOND);
    world.machine(holders[2]).pause();
    disk(0).hang(SimulatedDisk.Hang.INSIDE_JOBS);
    cut.cancel();
    world.runFor(Micros.SECOND / 5);
    long committed = all[0].lanes().get(0).last();

    world.runFor(3 * Micros.SECOND / 2);

    assertThat(all[holders[3]].lanes().get(0).committed()).isGreaterThan(committed);
  }

  @Test
  void aNodeWhoseReadsHangIsNotWholeAndStillLetsAnotherRestart() {
    boot(Map.of());
    Runnable respond = disk(0).stall("journal-upkeep");
    world.runFor(25 * Micros.SECOND);

    assertThat(nodes[0].status().whole()).isFalse();
    assertThat(nodes[1].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);

    world.machine(1).kill();
    world.runFor(3 * Micros.SECOND);
    world.machine(1).start();
    world.runFor(15 * Micros.SECOND);
    assertThat(nodes[2].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
    assertThat(nodes[1].status().notReady()).isEmpty();

    respond.run();
    awaitReady();
    assertThat(world.runUntil(() -> nodes[0].status().whole(), 10 * Micros.SECOND)).isTrue();
  }

  @Test
  void aJournalGoesOnToNewSegmentsWhileReadsHang() {
    world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
    world
        .machine(0)
        .setTuning(size -> size == SizeLimit.JOURNAL_OVERRUN_BYTES ? 64 << 10 : size.usual());
    start();
    disk(0).stall("journal-upkeep");
    send(1, 500, 25 * Micros.SECOND);

    world.machine(1).kill();
    world.runFor(3 * Micros.SECOND);
    world.machine(1).start();
    world.runFor(15 * Micros.SECOND);

    assertThat(nodes[2].status().frontier()).isGreaterThan(world.nowMicros() - Micros.SECOND);
    assertThat(nodes[0].status().whole()).isFalse();
    send(2, 10, Micros.SECOND);
    assertThat(saved).isEqualTo(sent);
  }

  /** Elections in quick succession stretch a leader's time limits to eight times their length. */
  @Test
  void aLeaderWhoseDiskHangsStepsAsideHoweverPatientElectionsHaveMadeIt() {
    boot(Map.of());
    for (int round = 0; round < 12; round++) {
      int leader = IntStream.range(0, 3).filter(this::leadsLaneZero).findFirst().orElseThrow();
      world.network().isolate(leader);
      world.runUntil(
          () -> IntStream.range(0, 3).anyMatch(node -> node != leader && leadsLaneZero(node)),
          20 * Micros.SECOND);
      world.network().heal();
      world.runUntil(() -> !leadsLaneZero(leader), 20 * Micros.SECOND);
      world.runUntil(() -> IntStream.range(0, 3).anyMatch(this::leadsLaneZero), 20 * Micros.SECOND);
    }
    int leader = IntStream.range(0, 3).filter(this::leadsLaneZero).findFirst().orElseThrow();
    world.machines().forEach(machine -> machine.disk().hang(SimulatedDisk.Hang.INSIDE_JOBS));
    world.runFor(6 * Micros.SECOND);

    assertThat(leadsLaneZero(leader)).isFalse();
  }

  private boolean leadsLaneZero(int node) {
    return nodes[node].lanes().get(0).leads();
  }

  private void runUntilSegmentCloses() {
    String newest = newestSegment();
    for (int i = 0; i < 1_000 && newestSegment().equals(newest); i++) {
      world.runFor(Micros.SECOND);
    }
  }

  private String newestSegment() {
    return disk(0).paths().stream().filter(path -> path.endsWith(".log")).reduce("", (a, b) -> b);
  }

  /** Of the journal and the lanes' chunks, and not of archives, which have a limit of their own. */
  private long journalBytes() {
    return disk(0).paths().stream()
        .filter(path -> path.startsWith("lanes/") || path.startsWith("history/lane-"))
        .mapToLong(disk(0)::size)
        .sum();
  }

  /** In whole blocks, as a file system counts, and without the segments that are still open. */
  private long allocatedBytes() {
    List<String> logs = disk(0).paths().stream().filter(path -> path.endsWith(".log")).toList();
    return disk(0).paths().stream()
        .filter(path -> !logs.subList(logs.size() - 2, logs.size()).contains(path))
        .mapToLong(path -> (disk(0).size(path) + 4095) / 4096 * 4096)
        .sum();
  }

  @Test
  void nodesOutlastDisksThatAreFullToTheLastByte() {
    boot(Map.of());
    world.machines().forEach(machine -> machine.disk().fill(0));
    world.runFor(60 * Micros.SECOND);
    assertThat(nodes).noneMatch(node -> node.status().ready());

    world.machines().forEach(machine -> machine.disk().repair());
    awaitReady();
  }

  @Test
  void aStartWithKeepDeletesOnDisksThatAreFullToTheLastByte() {
    boot(Map.of("horizon", "1s"));
    send(0, 20, 150 * Micros.SECOND);
    world.machines().forEach(machine -> machine.disk().fill(0));
    world.runFor(20 * Micros.SECOND);
    World before = world;

    world = new World(2, Cluster.standard(3, Settings.of(Map.of("horizon", "1s", "keep", "10s"))));
    world.runFor(before.nowMicros() - world.nowMicros());
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().rollBackTo(before.machine(machine.node()).disk());
      machine.disk().fill(0);
    }
    long used = disk(0).usedBytes();
    world.boot(this::open);
    world.runFor(40 * Micros.SECOND);

    assertThat(disk(0).usedBytes()).isLessThan(used / 2);
    assertThat(disk(0).paths())
        .noneMatch(
            path -> path.contains("archive-") && path.contains("/" + Micros.BEGINNING + "_"));
    assertThat(nodes)
        .allMatch(node -> node.status().frontier() > world.nowMicros() - Micros.SECOND);
  }

  private void boot(Map<String, String> settings) {
    world = new World(1, Cluster.standard(3, Settings.of(settings)));
    start();
  }

  private void start() {
    world.boot(this::open);
    awaitReady();
  }

  private NodeProgram.Receiver open(Host host) throws IOException {
    nodes[host.self()] = Node.open(host, segmentBytes);
    return nodes[host.self()]::receive;
  }

  private void awaitReady() {
    world.runUntil(
        () -> Arrays.stream(nodes).allMatch(node -> node.status().ready()), 10 * Micros.SECOND);
    assertThat(nodes).allSatisfy(node -> assertThat(node.status().notReady()).isEmpty());
  }

  /** Sends a batch every 100 ms, and waits for the last receipts. */
  private void send(int node, int batch, long micros) {
    for (long end = world.nowMicros() + micros;
        world.nowMicros() < end;
        world.runFor(100 * Micros.MILLI)) {
      EventWriter events = new EventWriter(64);
      for (int i = 0; i < batch; i++) {
        events.add(
            Event.authorization("event-" + sent++, "m" + i, 100).withSent(world.nowMicros()));
      }
      nodes[node].submit(
          events.batch(),
          receipts -> saved += receipts.get(0) instanceof Receipt.Saved ? batch : 0);
    }
    world.runFor(500 * Micros.MILLI);
  }

  private Redundancy redundancy() {
    List<PeerStatus> survey = new ArrayList<>();
    world.machine(2).host().loop().execute(() -> nodes[2].survey(survey::addAll));
    assertThat(world.runUntil(() -> survey.size() == nodes.length, 5 * Micros.SECOND)).isTrue();
    return new Redundancy(world.layout(), survey);
  }

  private SimulatedDisk disk(int node) {
    return world.machine(node).disk();
  }
}
