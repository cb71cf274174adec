package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.host.SizeLimit;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cold store loses descriptions after the cluster has died, so nobody writes them again. */
@Tag("slow")
class LostDescriptionTest extends LossStories {
  private List<SimulatedDisk> backups;
  private int identity;
  private List<String> firstDescriptions;

  @ParameterizedTest
  @CsvSource({
    "5, backups, newest",
    "5, backups, all",
    "5, empty, newest",
    "5, empty, all",
    "5, empty, damaged",
    "3, backups, all",
    "3, empty, all"
  })
  void aRestoreKeepsAnAcceptedLossAndTheFinalsSince(int size, String folders, String lost) {
    start(size, Map.of());
    long[] windows = acceptALossAndStoreAPayment();
    world.machines().forEach(SimulatedMachine::crash);
    switch (lost) {
      case "newest" -> loseTheLaterDescriptions();
      case "all" -> descriptions().forEach(world.store().objects()::remove);
      default -> descriptions().forEach(world.store()::garble);
    }

    restore(folders);

    awaitWhole();
    assertIncomplete(windows[0], 0);
    assertThat(finalSum(windows[1])).isEqualTo(900);
    assertThatNewEventsBecomeFinal(0);
    assertThatUploadsGoOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {"backups", "empty"})
  void aRestoreKeepsAField(String folders) {
    addAFieldAndLoseItsDescription();

    restore(folders);

    assertThatTheFieldIsKept();
  }

  @Test
  void soDoesOneFromManifestsWithoutACopy() {
    addAFieldAndLoseItsDescription();
    dropTheCopies();

    restore("empty");

    assertThatTheFieldIsKept();
  }

  @ParameterizedTest
  @CsvSource({"backups, false", "empty, false", "empty, true"})
  void withoutACopyTheRecordWaitsUntilTheLossIsGivenUp(String folders, boolean hasKeep) {
    start(5, hasKeep ? Map.of("keep", "150s") : Map.of());
    for (int second = 0; hasKeep && second < 240; second++) {
      save(second % nodes.length, "old-" + second, 1);
      world.runFor(SECOND);
    }
    long before = save(0, "before", 5);
    uploadAll();
    long[] windows = acceptALossAndStoreAPayment();
    world.machines().forEach(SimulatedMachine::crash);
    loseTheLaterDescriptions();
    dropTheCopies();
    String refusal = restore(folders);
    assertThat(records().list()).isEmpty();
    assertThat(refusal).contains("lost its newest description");

    giveUpAsToldBy(refusal);
    restore(folders);

    awaitWhole();
    assertThat(finalSum(before)).isEqualTo(5);
    assertIncomplete(windows[0], 0);
    assertIncomplete(windows[1], 0);
    assertThatNewEventsBecomeFinal(0);
    assertThatUploadsGoOn();
  }

  @Test
  void withoutACopyALaneThatTheDescriptionLacksIsNoticed() {
    start(Map.of());
    save(2, "through the last member", 5);
    uploadAll();
    dropTheCopies();
    var descriptions = new DescriptionChooser(ClusterDescription.storeOf(world.store(), identity));
    descriptions.series().forEach(descriptions::note);
    var smaller = new Layout(Cluster.standard(1, world.layout().settings()));
    Function<Layout, DescriptionChooser.Choice<Layout>> readAs =
        layout -> descriptions.newest(in -> layout, Micros.BEGINNING, one -> one).orElseThrow();

    assertThat(readAs.apply(world.layout()).lacksLane()).isFalse();
    assertThatThrownBy(() -> readAs.apply(smaller))
        .hasMessageContaining("a further member")
        .satisfies(refusal -> giveUpAsToldBy(refusal.getMessage()));

    assertThat(readAs.apply(smaller).lacksLane()).isTrue();
    assertThat(readAs.apply(smaller).describedBeforeMicros()).isEqualTo(Micros.BEGINNING);
  }

  private void giveUpAsToldBy(String refusal) {
    world.store().objects().put(refusal.replaceAll(".* (\\w+/given-up/\\w+).*", "$1"), new byte[0]);
  }

  private void start(Map<String, String> more) {
    start(3, more);
  }

  private void start(int size, Map<String, String> more) {
    Map<String, String> settings = new HashMap<>(more);
    settings.putAll(
        Map.of("horizon", "2s", "partitions", "2", "cold", "file:/simulated", "keep_local", "1m"));
    boot(size, 4 << 10, SizeLimit::usual, settings);
    uploadAll();
    backups = world.machines().stream().map(one -> one.disk().snapshot()).toList();
    identity = nodes[0].identity();
    firstDescriptions = descriptions();
  }

  /**
   * Returns the windows of an event that is lost, and of that payment. Five nodes keep their
   * identity, and three take a new one.
   */
  private long[] acceptALossAndStoreAPayment() {
    int[] others = otherHolders(0);
    world.machine(others[1]).crash();
    world.runFor(nodes.length == 3 ? 3 * SECOND : 200 * MILLI);
    long lost = save(0, "lost", 7);
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().stream()
        .filter(one -> one.node() != 0 && one.node() != others[0])
        .forEach(SimulatedMachine::start);
    loseAndAccept(0, others[0]);
    assertThat(nodes[0].identity() == identity).isEqualTo(nodes.length == 5);
    identity = nodes[0].identity();
    awaitEndOfLoss();
    long stored = save(0, "stored", 900);
    uploadAll();
    return new long[] {lost, stored};
  }

  private void addAFieldAndLoseItsDescription() {
    start(Map.of());
    Layout layout = world.layout();
    String sql = "ALTER TABLE events ADD card STRING";
    nodes[0].propose(
        SqlChange.compile(sql, layout.schema(), layout.settings(), world.nowMicros()).orElseThrow(),
        outcome -> {});
    uploadAll();
    world.machines().forEach(SimulatedMachine::crash);
    loseTheLaterDescriptions();
  }

  private void assertThatTheFieldIsKept() {
    awaitWhole();
    assertThat(world.machine(0).host().layout().schema().fields())
        .anyMatch(field -> field.name().equals("card"));
    assertThatNewEventsBecomeFinal(0);
  }

  private List<String> descriptions() {
    return world.store().objects().keySet().stream().filter(n -> n.contains("/cluster/")).toList();
  }

  private void loseTheLaterDescriptions() {
    assertThat(descriptions()).hasSizeGreaterThan(firstDescriptions.size());
    descriptions().stream()
        .filter(name -> !firstDescriptions.contains(name))
        .forEach(world.store().objects()::remove);
  }

  /** Leaves each manifest as 0.2.0 writes it. */
  private void dropTheCopies() {
    world
        .store()
        .objects()
        .replaceAll((name, bytes) -> name.contains("/manifests/") ? withoutCopy(bytes) : bytes);
  }

  private static byte[] withoutCopy(byte[] object) {
    int first = Checksums.verified(object).position();
    int end =
        IntStream.range(first, object.length).filter(at -> isCopy(object, at)).min().orElseThrow();
    return Checksums.prefixed(Arrays.copyOfRange(object, first, end)).toBytes();
  }

  private static boolean isCopy(byte[] object, int at) {
    var in = new WireReader(object, at, object.length - at);
    try {
      int version = in.int8();
      in.int64(); // The rank.
      in.natural(); // The size before deflating.
      byte[] deflated = in.bytes();
      return version == Format.DESCRIPTION_COPY.version()
          && in.remaining() == 0
          && deflated.length > 0
          && deflated[0] == 0x78;
    } catch (MalformedException e) {
      return false;
    }
  }

  /** Returns what the operator is told. */
  private String restore(String folders) {
    var said = new StringBuilder();
    if (folders.equals("empty")) {
      IntStream.range(0, nodes.length).forEach(this::empty);
      world.runFor(3 * SECOND);
      nodes[1].foundAgain(
          nodes[2].status().foundCode(), NamedStore.anyWith(identity), said::append);
    } else {
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(one -> one.disk().restoreFiles(backups.get(one.node())));
      world.machines().forEach(SimulatedMachine::start);
    }
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(), 9, identity);
    runTheCommand(Set.of(), 9, identity);
    return said.append(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).blocker()).toString();
  }
}
