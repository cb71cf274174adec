package io.tidemark.history;

import static io.tidemark.history.SampleSeries.ARCHIVE;
import static io.tidemark.history.SampleSeries.LANE;
import static io.tidemark.history.SampleSeries.appendEntries;
import static io.tidemark.history.SampleSeries.appendWindows;
import static io.tidemark.history.SampleSeries.boundary;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.history.HistoryCluster.TestNode;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Uploads, reads and deletions, with a store that keeps what it has taken. */
class ColdSyncTest extends ColdFixture {
  @Test
  void aLaneIsStoredOnceAndItsOldFilesGo() throws IOException {
    leaveOldEntries();

    assertThat(stored(LANE).coverage().present()).isEqualTo(Ranges.of(0, 200));
    assertThat(dataBytes())
        .isBetween(200L * SampleSeries.ENTRY_BYTES, 400L * SampleSeries.ENTRY_BYTES);
    for (int number : cluster.proper) {
      TestNode node = cluster.restart(number);
      assertThat(node.lane().coverage().cold()).isEqualTo(Ranges.of(0, 140));
      assertThat(SampleSeries.paths(node.disk, ".history")).hasSize(3);
      assertReadable(node.lane(), 0, 200);
      assertThat(node.lane().coldReader().lastBoundaryBefore(33 * SECOND).position())
          .isBetween(30L, 33L);
      assertThatThrownBy(() -> node.lane().reader().block(3))
          .isInstanceOf(MissingHistoryException.class);
      assertThat(node.lane().damaged()).isEqualTo(Ranges.NONE);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "FULL"})
  void nothingIsDeletedWhileTheStoreFails(Trouble trouble) throws IOException {
    store.suffer(trouble);
    leaveOldEntries();

    for (TestNode node : holders()) {
      assertThat(node.lane().coverage().local()).isEqualTo(Ranges.of(0, 200));
      assertThat(status(node).problems()).singleElement().asString().contains("simulated store");
      assertThat(status(node).lagMicros()).isGreaterThan(20 * SECOND);
    }
    store.suffer(Trouble.NONE);
    cluster.runSeconds(20);
    assertThat(holders())
        .extracting(ColdSyncTest::status)
        .containsOnly(new ColdStatus(199 * SECOND, 0, List.of()));
  }

  /**
   * With a round every three minutes, 800 series may take 22 each before they make 100 a second.
   * Each node's signature takes three more, which all of its series share.
   */
  @Test
  void aRoundOfFiveHoldersTakesAboutFifteenRequestsBesideItsObjects() throws IOException {
    // A turn must be longer than the time between two entries, as it is in a real lane.
    cluster = withHorizon("2400ms");
    store = cluster.world.store();
    cluster.proper = cluster.current = new int[] {0, 1, 2, 3, 4};
    long before = 0;
    long signaturesBefore = 0;
    long firstRound = 0;
    for (int second = 1; second <= 320; second++) {
      before = second == 30 ? requestsBesideObjects() : before;
      signaturesBefore = second == 30 ? requestsForSignatures() : signaturesBefore;
      firstRound = second == 30 ? rounds() : firstRound;
      appendEverywhere(second);
      cluster.runSeconds(1);
    }

    assertThat(rounds() - firstRound).isBetween(19L, 25L);
    assertThat((requestsBesideObjects() - before) / (double) (rounds() - firstRound))
        .isBetween(13.0, 17.0);
    assertThat((requestsForSignatures() - signaturesBefore) / (double) (rounds() - firstRound))
        .isBetween(14.0, 16.0);
  }

  private long requestsForSignatures() {
    return store.requestsUnder("00000007/nodes/");
  }

  /** Objects and pages are tiny here. Each is written and read back. */
  private long requestsBesideObjects() {
    return store.requests()
        - requestsForSignatures()
        - 2 * store.objects().keySet().stream().filter(name -> name.contains("/data/")).count();
  }

  private long rounds() {
    String newest = store.objects().ceilingKey("00000007/lane-0/manifests/");
    return Long.MAX_VALUE - Long.parseLong(newest.substring(newest.lastIndexOf('/') + 1), 16);
  }

  @Test
  void anotherHolderTakesOverFromOneThatIsSilent() throws IOException {
    appendEverywhere(40);
    cluster.runSeconds(10);
    appendEverywhere(80);
    cluster.world.machine(0).kill();
    cluster.runSeconds(10);

    assertThat(stored(LANE).coverage().present()).isEqualTo(Ranges.of(0, 80));
  }

  @Test
  void anEmptyDiskCopiesOnlyWhatTheOthersStillHave() throws IOException {
    leaveOldEntries();
    cluster.world.machine(1).kill();
    cluster.world.machine(1).disk().wipe();
    cluster.world.machine(1).start();
    TestNode node = cluster.node(1);
    node.lane().skipTo(boundary(200));
    cluster.runSeconds(10);

    assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertThat(node.lane().coverage().local()).isEqualTo(Ranges.of(140, 200));
    assertReadable(node.lane(), 0, 200);
  }

  @Test
  void theStoreStandsInForDisksThatAreAllLost() throws IOException {
    appendEverywhere(100);
    cluster.runSeconds(15);
    cluster.proper = cluster.current = new int[] {3, 4, 5};
    cluster.away.addAll(List.of(0, 1, 2));
    cluster.node(3).lane().skipTo(boundary(100));
    cluster.runSeconds(10);

    assertThat(cluster.node(3).history.lacking(LANE)).isEqualTo(Ranges.NONE);
    assertReadable(cluster.node(3).lane(), 0, 100);
  }

  @Test
  void newDisksLearnFromTheStoreWhatKeepHadRemoved() throws IOException {
    leaveOldEntries();
    holders().forEach(node -> node.expireBefore(SeriesKind.LANE, 170 * SECOND));
    cluster.runSeconds(30);

    beginWithNewDisks();

    for (TestNode node : holders()) {
      assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
      assertReadable(node.lane(), 160, 200);
    }
  }

  @Test
  void soTheyDoIfTheStoreGoesOnWithAHole() throws IOException {
    appendEverywhere(100);
    for (TestNode node : holders()) {
      node.lane().skipTo(boundary(140));
    }
    leaveOldEntries();
    holders().forEach(node -> node.expireBefore(SeriesKind.LANE, 110 * SECOND));
    cluster.runSeconds(30);
    assertThat(stored(LANE).coverage().removed()).isEqualTo(boundary(100));

    beginWithNewDisks();

    assertThat(holders())
        .map(node -> node.lane().coverage().gaps())
        .containsOnly(Ranges.of(100, 140));
  }

  private void beginWithNewDisks() throws IOException {
    for (int node : cluster.proper) {
      cluster.world.machine(node).kill();
      cluster.world.machine(node).disk().wipe();
      cluster.world.machine(node).start();
      cluster.node(node).lane().skipTo(boundary(200));
    }
    cluster.runSeconds(10);
  }

  @Test
  void anotherStoreThanBeforeIsNotUsed() throws IOException {
    leaveOldEntries();
    store.objects().clear();
    IntStream.of(cluster.proper).forEach(cluster::restart);
    appendEverywhere(300);
    keepLocalFrom(300);
    cluster.runSeconds(20);

    assertThat(store.objects()).isEmpty();
    assertThat(cluster.node(0).lane().coverage().local()).isEqualTo(Ranges.of(140, 300));
    assertThat(status(cluster.node(0)).problems())
        .singleElement()
        .asString()
        .contains("lacks lane-0 from 0 up to 140");
  }

  @Test
  void aStoreThatOnlyOneNodeReachesIsLeftNoFiles() throws IOException {
    cluster.world.machine(1).kill();
    cluster.world.machine(2).kill();
    TestNode alone = cluster.node(0);
    appendEntries(alone.lane(), 200);
    alone.history.keepLocalFrom(SeriesKind.LANE, 150 * SECOND);
    cluster.runSeconds(25);

    assertThat(stored(LANE).coverage().present()).isEqualTo(Ranges.of(0, 200));
    assertThat(alone.lane().coverage().cold()).isEqualTo(Ranges.NONE);
    assertThat(status(alone).problems()).singleElement().asString().contains("is mounted");

    appendEntries(cluster.restart(1).lane(), 200);
    cluster.runSeconds(15);
    assertThat(alone.lane().coverage().cold()).isEqualTo(Ranges.of(0, 140));
    assertThat(status(alone).problems()).isEmpty();
  }

  @Test
  void theFilesOfAnObjectThatIsLostAfterItsUploadStay() throws IOException {
    appendEverywhere(200);
    cluster.runSeconds(25);
    Map.Entry<String, byte[]> lost = store.objects().ceilingEntry("00000007/lane-0/data/0/2-");
    store.objects().remove(lost.getKey());
    store.suffer(Trouble.FULL);
    keepLocalFrom(150);
    cluster.runSeconds(15);

    for (TestNode node : holders()) {
      assertThat(node.lane().coverage().cold().size()).isBetween(1L, 139L);
      assertReadable(node.lane(), 0, 200);
      assertThat(status(node).problems())
          .filteredOn(problem -> !problem.equals("The simulated store is full."))
          .singleElement()
          .asString()
          .contains("has lost objects");
    }
    store.suffer(Trouble.NONE);
    store.objects().put(lost.getKey(), lost.getValue());
    cluster.runSeconds(15);
    assertThat(cluster.node(2).lane().coverage().cold()).isEqualTo(Ranges.of(0, 140));
    assertThat(status(cluster.node(2)).problems()).isEmpty();
  }

  @Test
  void noArchiveIsLeftToAStoreThatHasAnotherLane() throws IOException {
    appendEverywhere(100);
    for (int node : cluster.proper) {
      appendWindows(cluster.node(node).archive(), node, 0, 40, PAGE_BYTES);
    }
    cluster.runSeconds(25);
    assertThat(stored(ARCHIVE).coverage().end().position()).isEqualTo(40 * SECOND);
    for (int node : cluster.proper) {
      goOnWithOtherEntries(node, 57, 120);
      cluster.restart(node);
    }
    keepLocalFrom(2_000);
    cluster.runSeconds(25);

    assertThat(holders()).allMatch(node -> node.archive().coverage().cold().isEmpty());
  }

  @Test
  void aReaderNoticesThatManifestsAreGone() throws IOException {
    leaveOldEntries();
    Map<String, byte[]> manifests =
        store.objects().subMap("00000007/lane-0/manifests/", "00000007/lane-0/n");
    manifests.keySet().removeAll(manifests.keySet().stream().limit(2).toList());
    assertThatThrownBy(() -> stored(LANE)).hasMessageContaining("is missing");

    manifests.clear();
    assertThatThrownBy(() -> stored(LANE)).hasMessageContaining("is missing");
  }

  @Test
  void aNodeThatRemembersADamagedManifestWritesTheNext() throws IOException {
    leaveOldEntries();
    store.objects().ceilingEntry("00000007/lane-0/manifests/").getValue()[9] ^= 1;
    assertReadable(cluster.restart(2).lane(), 0, 100);
    appendEverywhere(220);
    cluster.runSeconds(20);

    assertReadable(stored(LANE), 0, 220);
    assertThat(status(cluster.node(2)).problems()).isEmpty();
  }

  @Test
  void keepDeletesOnlyWhatTheClusterHasRemoved() throws IOException {
    leaveOldEntries();
    long before = dataBytes();
    cluster.node(0).history.removeBefore(SeriesKind.LANE, 170 * SECOND);
    cluster.node(1).history.removeBefore(SeriesKind.LANE, 170 * SECOND);
    cluster.runSeconds(30);
    assertReadable(cluster.node(2).lane(), 0, 200);

    holders().forEach(node -> node.expireBefore(SeriesKind.LANE, 170 * SECOND));
    cluster.runSeconds(30);
    assertThat(stored(LANE).coverage().removed()).isEqualTo(boundary(160));
    assertReadable(stored(LANE), 160, 200);
    assertThat(dataBytes()).isLessThan(before / 2);
  }

  /** As when {@code keep} is raised, and the nodes restart before the store has deleted all. */
  @Test
  void removedPiecesThatMayNotBeDeletedYetDoNotHurryTheUploads() throws IOException {
    leaveOldEntries();
    int usual = objectsAddedInAMinute();
    for (TestNode node : holders()) {
      node.history.markRemovedBefore(SeriesKind.LANE, 210 * SECOND);
      node.lane().removeBefore(boundary(200));
    }
    cluster.runSeconds(30);
    assertThat(stored(LANE).coverage().removed()).isEqualTo(boundary(200));

    assertThat(objectsAddedInAMinute()).isBetween(usual / 2, usual * 3 / 2);
  }

  private int objectsAddedInAMinute() throws IOException {
    int before = store.objects().size();
    for (int step = 0; step < 1_200; step++) {
      appendEverywhere(cluster.node(0).lane().coverage().end().position() + 1);
      cluster.world.runFor(SECOND / 20);
    }
    return store.objects().size() - before;
  }

  @Test
  void aManifestsStartTellsANodeThatHasForgottenTheRemoval() throws IOException {
    leaveOldEntries();
    cluster.node(0).expireBefore(SeriesKind.LANE, 170 * SECOND);
    cluster.world.machine(1).kill();
    cluster.world.machine(2).kill();
    cluster.runSeconds(30);

    TestNode returned = cluster.restart(2);
    cluster.runSeconds(30);

    assertThat(returned.history.foundRemovedBeforeMicros())
        .isEqualTo(boundary(160).latestMicros() + 1);
    assertThat(returned.lane().coverage().cold()).isEqualTo(Ranges.NONE);
    assertThat(returned.history.lacking(LANE)).isEqualTo(Ranges.NONE);
  }

  @Test
  void anExpiredWindowThatOnlyOneOwnerStillHasIsNoBacklog() throws IOException {
    for (int node : cluster.proper) {
      Catalog archive = cluster.node(node).archive();
      appendWindows(archive, node, 0, 20, PAGE_BYTES);
      if (node != 0) {
        archive.removeBefore(Boundary.ofTime(5 * SECOND));
      }
    }
    cluster.runSeconds(20);
    assertThat(status(cluster.node(0)).lagMicros()).isPositive();

    cluster.node(0).expireBefore(SeriesKind.ARCHIVE, 5 * SECOND);
    cluster.runSeconds(20);

    assertThat(status(cluster.node(0)).lagMicros()).isZero();
  }

  @Test
  void aColdBlockEndsWhereTheDisksOwnWindowsBegin() throws IOException {
    assertThat(archiveThatIsColdUntilMidBlock().coldReader().block(3 * SECOND).records()).isEmpty();
  }

  @Test
  void aClientFindsNoDamageWhereColdWindowsEndAndGetsTheDisksOwnFromThere() throws IOException {
    Catalog archive = archiveThatIsColdUntilMidBlock();
    HistoryRequest.Sender node =
        request -> {
          WireWriter out = new WireWriter().bool(true);
          try (HistoryReader reader = archive.coldReader()) {
            return CompletableFuture.completedFuture(
                request instanceof HistoryRequest.Blocks blocks
                    ? BlockRun.of(reader, blocks).writeTo(out).toBytes()
                    : archive.coverage().writeTo(out).toBytes());
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        };

    try (HistoryReader client = Catalogs.servedBy(node, 1 << 20).open(ARCHIVE).reader()) {
      client.verify(3 * SECOND);
      client.verify(4 * SECOND);

      assertThat(client.block(4 * SECOND).records().get(0).body()).containsExactly(1);
      assertThat(client.attachment(4 * SECOND, 0))
          .isEqualTo(SampleSeries.pages(1, 4 * SECOND, PAGE_BYTES).get(0).array());
    }
  }

  /** Node 1's. A block in the store has the idle second 3, and second 4, which the disk has too. */
  private Catalog archiveThatIsColdUntilMidBlock() throws IOException {
    for (int node : cluster.proper) {
      Catalog archive = cluster.node(node).archive();
      appendWindows(archive, node, 0, 4, PAGE_BYTES);
      if (node == 1) {
        archive.closeFile();
      }
      appendWindows(archive, node, 4, 10, PAGE_BYTES);
    }
    keepLocalFrom(5);
    cluster.runSeconds(30);
    Catalog archive = cluster.node(1).archive();
    assertThat(archive.coverage().cold().end()).isEqualTo(4 * SECOND);
    assertThat(stored(ARCHIVE).reader().block(3 * SECOND).records()).isNotEmpty();
    return archive;
  }

  @Test
  void aWindowNeedsTwoAuthorsThatAgree() throws IOException {
    // From 20 on, all copies are by one owner. From 40 on, the first owner alone is wrong.
    for (int node : cluster.proper) {
      appendWindows(cluster.node(node).archive(), node, 0, 20, PAGE_BYTES);
      appendWindows(cluster.node(node).archive(), 0, 20, 21, PAGE_BYTES);
      appendWindows(cluster.node(node).archive(), node, 21, 40, PAGE_BYTES);
      appendWindows(cluster.node(node).archive(), node == 0 ? 100 : node, 40, 50, PAGE_BYTES);
    }
    keepLocalFrom(100);
    cluster.runSeconds(40);

    Ranges copied = Ranges.of(20 * SECOND, 21 * SECOND);
    assertThat(stored(ARCHIVE).coverage().gaps()).isEqualTo(copied);
    assertThat(stored(ARCHIVE).coverage().end().position()).isEqualTo(50 * SECOND);
    assertThat(stored(ARCHIVE).reader().block(42 * SECOND).records().get(0).body()[0])
        .isLessThan((byte) 100);
    assertThat(cluster.node(0).archive().coverage().local())
        .isEqualTo(Ranges.of(20 * SECOND, 30 * SECOND));
    assertThat(cluster.node(0).history.unwitnessed(ARCHIVE).within(0, 40 * SECOND))
        .isEqualTo(Ranges.NONE);
    assertThat(cluster.node(1).history.unwitnessed(ARCHIVE)).isEqualTo(copied);

    HistoryWriter again = cluster.node(1).archive().draft(Boundary.ofTime(20 * SECOND));
    again.append(List.of(HistoryRecord.ofTime(20 * SECOND, new byte[] {1})), 21 * SECOND);
    assertThat(cluster.node(1).archive().adopt(again)).isFalse();
    cluster.runSeconds(10);
    assertThat(stored(ARCHIVE).coverage().gaps()).isEqualTo(Ranges.NONE);
    SampleSeries.assertWindowsAreRight(stored(ARCHIVE), 50, PAGE_BYTES);
  }

  private void goOnWithOtherEntries(int node, long from, long until) throws IOException {
    Catalog lane = cluster.node(node).lane();
    lane.truncate(boundary(from));
    for (long position = from; position < until; position++) {
      long micros = (1_000 + position) * SECOND;
      lane.append(List.of(new HistoryRecord(position, micros, micros, new byte[1])), position + 1);
    }
    lane.closeFile();
  }

  @Test
  void anAcceptedLossSupersedesTheLanesEndAndShutsOutTheOldEpoch() throws IOException {
    leaveOldEntries();
    long before = dataBytes();
    cluster.epoch = new Epoch(List.of(new Epoch.Cut(900 * SECOND, 163)));
    for (int node : List.of(1, 2)) {
      cluster.restart(node);
      goOnWithOtherEntries(node, 163, 180);
    }
    cluster.runSeconds(20);
    appendEntries(cluster.node(0).lane(), 240);
    cluster.runSeconds(20);

    assertThat(stored(LANE).coverage().end()).isEqualTo(cluster.node(1).lane().coverage().end());
    assertReadable(stored(LANE), 0, 163);
    assertThat(dataBytes()).isGreaterThan(before);
    assertThat(status(cluster.node(0)).problems())
        .singleElement()
        .asString()
        .contains("after a loss");
  }

  @Test
  void aLaneThatHasGoneBackUnnoticedKeepsItsFilesUntilTheLossIsAccepted() throws IOException {
    appendEverywhere(100);
    cluster.runSeconds(15);
    for (int node : cluster.proper) {
      goOnWithOtherEntries(node, 57, 120);
    }
    keepLocalFrom(2_000);
    cluster.runSeconds(15);
    assertThat(cluster.node(0).lane().coverage().cold()).isEqualTo(Ranges.NONE);
    assertThat(status(cluster.node(0)).problems())
        .singleElement()
        .asString()
        .contains("other entries");

    cluster.epoch = new Epoch(List.of(new Epoch.Cut(1_500 * SECOND, 120)));
    IntStream.of(cluster.proper).forEach(cluster::restart);
    cluster.runSeconds(20);
    assertThat(stored(LANE).coverage().present()).isEqualTo(Ranges.of(0, 120));
    assertThat(stored(LANE).coverage().end()).isEqualTo(cluster.node(0).lane().coverage().end());
    assertReadable(stored(LANE), 0, 57);
  }
}
