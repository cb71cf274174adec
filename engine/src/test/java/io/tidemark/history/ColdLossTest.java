package io.tidemark.history;

import static io.tidemark.history.SampleSeries.LANE;
import static io.tidemark.history.SampleSeries.appendEntries;
import static io.tidemark.history.SampleSeries.boundary;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.history.HistoryCluster.TestNode;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.history.cold.SeriesSnapshot;
import io.tidemark.history.cold.SpanRef;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Counters;
import io.tidemark.host.Host;
import io.tidemark.host.Permits;
import io.tidemark.testkit.world.SimulatedStore.Trouble;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that loses or damages what it has taken, or that is not the one which others use. */
class ColdLossTest extends ColdFixture {
  private static final String MANIFESTS = "00000007/lane-0/manifests/";
  private static final String DATA = "00000007/lane-0/data/";

  private NavigableMap<String, byte[]> under(String prefix) {
    return store.objects().subMap(prefix, true, prefix + "~", true);
  }

  /** Returns what it has taken away. */
  private Map<String, byte[]> lose(String prefix) {
    Map<String, byte[]> lost = new TreeMap<>(under(prefix));
    assertThat(lost).isNotEmpty();
    under(prefix).clear();
    return lost;
  }

  /** The whole second half, since a read does without the headers between blocks. */
  private static void harm(byte[] object) {
    Arrays.fill(object, object.length / 2, object.length, (byte) 1);
  }

  /** The store has all 200 entries, and so has each node. */
  private void storeAll() throws IOException {
    appendEverywhere(200);
    cluster.runSeconds(25);
    assertThat(stored(LANE).coverage().present()).isEqualTo(Ranges.of(0, 200));
  }

  private TestNode emptied(int number) throws IOException {
    cluster.world.machine(number).kill();
    cluster.world.machine(number).disk().wipe();
    cluster.world.machine(number).start();
    cluster.node(number).lane().skipTo(boundary(200));
    return cluster.node(number);
  }

  private void assertAllIsReadableEverywhere() throws IOException {
    for (int number : cluster.proper) {
      assertReadable(cluster.restart(number).lane(), 0, 200);
    }
  }

  @Test
  void anObjectThatIsLostAfterEarlierFilesHaveGoneIsUploadedAgain() throws IOException {
    storeAll();
    keepLocalFrom(25);
    cluster.runSeconds(15);
    assertThat(cluster.node(0).lane().coverage().cold()).isEqualTo(Ranges.of(0, 20));
    lose(DATA + "0/2-");
    keepLocalFrom(150);
    cluster.runSeconds(40);

    assertThat(holders()).allMatch(node -> status(node).problems().isEmpty());
    assertThat(holders()).allMatch(node -> node.lane().coverage().cold().size() == 140);
    assertAllIsReadableEverywhere();
  }

  @ParameterizedTest
  @ValueSource(strings = {".part0.", ".part1.", ".page"})
  void noFileGoesForObjectsThatAreListedButDamaged(String kind) throws IOException {
    for (long until = 25; until <= 200; until += 25) {
      appendEverywhere(until);
      cluster.runSeconds(8);
    }
    List<String> harmed =
        under(DATA).keySet().stream().filter(name -> name.contains(kind)).toList();
    assertThat(harmed).isNotEmpty();
    harmed.stream().map(store.objects()::get).forEach(ColdLossTest::harm);
    keepLocalFrom(150);
    cluster.runSeconds(60);

    assertThat(holders()).allMatch(node -> node.lane().coverage().cold().size() == 140);
    assertAllIsReadableEverywhere();
  }

  @ParameterizedTest
  @ValueSource(strings = {".part", ".page"})
  void objectsThatAreOnlyHarmedOnTheirWayDoNotCountAsLost(String kind) throws IOException {
    for (long until = 25; until <= 200; until += 25) {
      appendEverywhere(until);
      cluster.runSeconds(8);
    }
    SeriesSnapshot copy = cluster.node(0).history.coldSnapshot(LANE).get();
    store.garbleReadsOf(name -> name.contains(kind));

    assertThatThrownBy(() -> copy.without(Ranges.of(Range.ALL)))
        .isInstanceOf(ColdStoreException.class)
        .hasMessageContaining("Each read gives other bytes");
  }

  /** The {@code keep} of 0.2.0 would delete the rest of such a piece with its head. */
  @Test
  void aManifestThatWasMendedHasAVersionThatEarlierReleasesRefuse() throws IOException {
    storeAll();
    assertThat(versionOfNewestManifest()).isEqualTo(Format.COLD_STORE.version());

    under(DATA + "0/1-").keySet().removeIf(name -> name.contains(".part1."));
    keepLocalFrom(150);
    cluster.runSeconds(40);

    assertThat(versionOfNewestManifest())
        .isEqualTo(Format.SUPERSEDING_MANIFEST.version())
        .isGreaterThan(1);
    assertAllIsReadableEverywhere();
  }

  private int versionOfNewestManifest() {
    return Checksums.verified(under(MANIFESTS).firstEntry().getValue()).int8();
  }

  @Test
  void keepSparesTheRestOfAPieceThatWasMendedInTheMiddle() throws IOException {
    storeAll();
    String name =
        under(DATA + "0/1-").keySet().stream()
            .filter(one -> one.contains(".part1."))
            .findFirst()
            .orElseThrow();
    lose(name);
    keepLocalFrom(150);
    cluster.runSeconds(40);

    for (long second = 25; second < 200; second += 20) {
      for (TestNode node : holders()) {
        node.expireBefore(SeriesKind.LANE, second * SECOND);
      }
      cluster.runSeconds(20);
      assertReadable(stored(LANE), stored(LANE).coverage().removed().position(), 200);
    }
    assertThat(under(DATA + "0/1-")).isEmpty();
  }

  @Test
  void anEmptiedNodeCopiesWhatTheStoreHasLost() throws IOException {
    storeAll();
    lose(DATA + "0/2-");
    store.suffer(Trouble.FULL);
    keepLocalFrom(150);
    cluster.runSeconds(10);
    for (int number : cluster.proper) {
      TestNode node = emptied(number);
      keepLocalFrom(150);
      cluster.runSeconds(15);
      assertThat(node.history.lacking(LANE)).isEqualTo(Ranges.NONE);
    }

    assertAllIsReadableEverywhere();
  }

  /** The new holders have left all old entries to the store before they hear of the former ones. */
  @Test
  void aFormerHolderKeepsItsFilesUntilItHasReadThemBack() throws IOException {
    storeAll();
    cluster.proper = cluster.current = new int[] {3, 4, 5};
    cluster.away.addAll(List.of(0, 1, 2));
    for (TestNode node : holders()) {
      node.lane().skipTo(boundary(200));
    }
    cluster.runSeconds(10);
    assertThat(holders()).allMatch(node -> node.lane().coverage().cold().size() == 200);
    harm(under(DATA + "0/2-").firstEntry().getValue());
    cluster.away.clear();
    cluster.runSeconds(60);

    assertThat(List.of(0, 1, 2)).noneMatch(number -> cluster.node(number).lane().hasFiles());
    assertAllIsReadableEverywhere();
  }

  @Test
  void whatOnlyTheStoreHadBecomesAGapUntilItIsPutBack() throws IOException {
    leaveOldEntries();
    Map<String, byte[]> lost = lose(DATA + "0/1-");
    cluster.runSeconds(15);
    for (TestNode node : holders()) {
      assertThat(node.history.unavailable(LANE).contains(0)).isTrue();
      assertThat(status(node).problems()).first().asString().contains("has lost objects");
    }

    SeriesSnapshot copy = cluster.node(0).history.coldSnapshot(LANE).get();
    assertThat(copy.without(Ranges.of(Range.ALL)).coverage().gaps())
        .isEqualTo(cluster.node(0).history.lacking(LANE));

    store.objects().putAll(lost);
    cluster.runSeconds(15);
    assertThat(holders()).allMatch(node -> status(node).problems().isEmpty());
    assertAllIsReadableEverywhere();
  }

  /** The scrubber would need many rounds for so many pieces. */
  @Tag("slow")
  @Test
  void oneMissingObjectHasAllOthersLookedFor() throws IOException {
    for (long until = 20; until <= 6_000; until += 20) {
      appendEverywhere(until);
      keepLocalFrom(until - 100);
      cluster.node(0).history.hurryUploads();
      cluster.runSeconds(2);
    }
    for (int upload = 10; upload <= 250; upload += 40) {
      assertThat(under(DATA + "0/" + upload + "-").keySet().removeIf(n -> n.contains(SpanRef.PART)))
          .isTrue();
    }
    History history = cluster.node(1).history;
    cluster.world.runUntil(() -> !history.lacking(LANE).isEmpty(), 60 * SECOND);
    cluster.runSeconds(5);

    assertThat(history.lacking(LANE).list()).hasSize(7);
  }

  @Test
  void aReadThatMeetsDamageMakesAGapOfThatBlockAlone() throws IOException {
    leaveOldEntries();
    under(DATA + "0/1-").firstEntry().getValue()[300] ^= 1;
    cluster.restart(0);
    assertThatThrownBy(() -> assertReadable(cluster.node(0).lane(), 0, 5))
        .isInstanceOf(MissingHistoryException.class);
    cluster.runSeconds(5);

    assertThat(cluster.node(0).history.lacking(LANE)).isEqualTo(Ranges.of(0, 5));
    assertReadable(cluster.node(0).lane(), 5, 200);
  }

  /** No listing shows it, and the reader comes neither to a block's edge nor to every piece. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneReadFindsAllOfAStretchOfDamageAndUploadsGoOn(boolean seeks) throws IOException {
    leaveOldEntries();
    under(DATA).entrySet().stream()
        .filter(object -> object.getKey().contains(SpanRef.PART))
        .forEach(object -> Arrays.fill(object.getValue(), (byte) 0));
    for (int number : cluster.proper) {
      HistoryReader reader = cluster.restart(number).lane().coldReader();
      ThrowingCallable read =
          seeks ? () -> reader.lastBoundaryBefore(3 * SECOND) : () -> reader.block(73);
      assertThatThrownBy(read).isInstanceOf(MissingHistoryException.class);
    }
    appendEverywhere(240);
    cluster.runSeconds(40);

    assertThat(holders()).map(node -> node.history.lacking(LANE)).containsOnly(Ranges.of(0, 140));
    assertReadable(stored(LANE), 140, 240);
  }

  /** No node's keep has passed it, as after keep was raised. A dead upload has left an object. */
  @Test
  void aNewStoreBeginsWhereAllNodesDo() throws IOException {
    store.objects().put(DATA + "0/1-0123456789abcdef.part0.0.0", new byte[1]);
    appendEverywhere(200);
    for (TestNode node : holders()) {
      node.history.markRemovedBefore(SeriesKind.LANE, 60 * SECOND);
      node.lane().removeBefore(boundary(60));
    }
    cluster.runSeconds(25);

    assertThat(stored(LANE).coverage().removed()).isEqualTo(boundary(60));
    assertReadable(stored(LANE), 60, 200);
  }

  @Test
  void oneShortKeepSpreadsNeitherToEmptiedNodesNorToTheStore() throws IOException {
    storeAll();
    cluster.node(0).history.removeBefore(SeriesKind.LANE, 170 * SECOND);
    cluster.runSeconds(15);
    store.suffer(Trouble.DOWN);
    emptied(1);
    emptied(2);
    cluster.runSeconds(15);
    store.suffer(Trouble.NONE);
    cluster.runSeconds(30);

    assertReadable(cluster.node(1).lane(), 0, 200);
    assertReadable(stored(LANE), 0, 200);
  }

  @Test
  void onlyWhatTheClusterHasRemovedGoesFromTheStore() throws IOException {
    storeAll();
    cluster.node(0).history.removeBefore(SeriesKind.LANE, 170 * SECOND);
    cluster.node(1).lane().removeBefore(boundary(160));
    cluster.node(2).lane().removeBefore(boundary(160));
    cluster.runSeconds(30);
    assertReadable(stored(LANE), 0, 200);

    cluster.gone.addAll(List.of(1, 2));
    cluster.away.addAll(List.of(1, 2));
    cluster.runSeconds(30);
    assertReadable(stored(LANE), 0, 200);
  }

  /** A single piece without its manifest looks like what a dead uploader has left. */
  @ParameterizedTest
  @ValueSource(ints = {40, 200})
  void aStandInDeletesNothingWhileManifestsAreMissing(int entries) throws IOException {
    appendEverywhere(entries);
    keepLocalFrom(entries - 10);
    cluster.runSeconds(25);
    Set<String> pieces = Set.copyOf(under(DATA).keySet());
    Map<String, byte[]> manifests = lose(MANIFESTS);
    cluster.away.addAll(List.of(0, 1, 2));
    cluster.current = new int[] {3, 1, 2};
    cluster.node(3).lane().skipTo(boundary(entries));
    for (int until = entries + 5; until <= entries + 40; until += 5) {
      appendEntries(cluster.node(3).lane(), until);
      cluster.runSeconds(8);
    }

    assertThat(under(DATA).keySet()).containsAll(pieces);
    assertThat(cluster.node(1).history.doubts()).isNotEmpty();
    under(MANIFESTS).clear();
    store.objects().putAll(manifests);
    assertReadable(stored(LANE), 0, entries);
  }

  /** The others have moved on to a copy, and so no longer write here. */
  @Test
  void aStoreThatTheOthersHaveLeftIsLeftNoFiles() throws IOException {
    storeAll();
    cluster.world.machine(1).kill();
    cluster.world.machine(2).kill();
    TestNode left = cluster.restart(0);
    left.history.keepLocalFrom(SeriesKind.LANE, 150 * SECOND);
    cluster.runSeconds(30);

    assertThat(left.lane().coverage().cold()).isEqualTo(Ranges.NONE);
    assertThat(status(left).problems()).singleElement().asString().contains("Most nodes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDescriptionThatIsLostOrDamagedIsWrittenAgain(boolean isLost) throws IOException {
    storeAll();
    if (isLost) {
      lose("00000007/cluster/");
    } else {
      under("00000007/cluster/").values().forEach(bytes -> bytes[bytes.length - 1] ^= 1);
    }
    appendEverywhere(220);
    cluster.runSeconds(15);

    ColdStore cold = new ColdStore(store, new Counters(), 0).enter(SampleCluster.IDENTITY);
    assertThat(new DescriptionChooser(cold).newest(Epoch::read)).contains(Epoch.FIRST);
  }

  /** No node has ever seen it sound, as when it was garbled on its way to the store. */
  @ParameterizedTest
  @ValueSource(ints = {40, 200})
  void uploadsAndARestoreGoOnFromBeforeADamagedManifest(int entries) throws IOException {
    appendEverywhere(entries);
    cluster.runSeconds(25);
    under(MANIFESTS).firstEntry().getValue()[9] ^= 1;
    Set<String> pieces =
        under(DATA).keySet().stream()
            .filter(name -> name.contains(SpanRef.PART))
            .collect(Collectors.toSet());
    IntStream.of(cluster.proper).forEach(cluster::restart);
    assertThat(cluster.node(0).history.coldSnapshot(LANE).get().coverage().end().position())
        .isLessThan(entries);
    assertThatThrownBy(() -> stored(LANE)).hasMessageContaining("is damaged");
    cluster.runSeconds(30);
    appendEverywhere(entries + 20);
    cluster.runSeconds(15);

    assertReadable(stored(LANE), 0, entries + 20);
    assertThat(under(DATA).keySet()).containsAll(pieces);
    assertThat(holders()).allMatch(node -> status(node).problems().isEmpty());
  }

  @Test
  void filesThatACrashHasSparedNeedANewProof() throws IOException {
    storeAll();
    Catalog lane = cluster.node(0).lane();
    lane.change(lane.coverage().withCold(new Span(boundary(0), boundary(40))));
    lane.saveCoverage();

    assertThat(cluster.restart(0).lane().coverage().local()).isEqualTo(Ranges.of(0, 200));
  }

  @Test
  void withoutTheSettingWhatWasLeftToTheStoreIsAGap() throws IOException {
    leaveOldEntries();
    Host host = cluster.node(0).host;
    Host unset =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (proxy, method, arguments) ->
                    method.getName().equals("coldStore")
                        ? Optional.empty()
                        : method.invoke(host, arguments));
    History history = History.open(unset, () -> new SampleCluster(Epoch.FIRST), () -> Permits.ALL);
    history.register(SeriesKind.LANE, cluster.node(0));
    Catalog lane = history.catalog(LANE);
    assertThat(history.doubts()).singleElement().asString().contains("cold is not set");
    assertThat(lane.coverage().gaps()).isEqualTo(Ranges.of(0, 140));

    lane.tidy();
    TestNode setAgain = cluster.restart(0);
    cluster.runSeconds(10);
    assertReadable(setAgain.lane(), 0, 200);
  }
}
