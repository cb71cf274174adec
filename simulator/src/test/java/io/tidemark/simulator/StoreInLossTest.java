package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No record is made from a cold store that only some nodes see. */
@Tag("slow")
class StoreInLossTest extends LossStories {
  private static final Map<String, String> SETTINGS =
      Map.of("horizon", "2s", "cold", "file:/simulated", "keep_local", "1h");

  private record HostWithStore(Host real, Optional<ObjectStore> coldStore)
      implements ForwardingHost {}

  /** What these nodes get in place of the world's store, from their next start on. */
  private final Map<Integer, Optional<ObjectStore>> otherStores = new HashMap<>();

  @BeforeEach
  void bootWithAStore() {
    hostOf =
        host -> new HostWithStore(host, otherStores.getOrDefault(host.self(), host.coldStore()));
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, SETTINGS);
  }

  @ParameterizedTest
  @CsvSource({
    "0, unmounted, do not see the same cold store",
    "0, older, do not see the same cold store",
    "0, unset, has none",
    "2, unmounted, do not see the same cold store"
  })
  void aRestoreWaitsForANodeThatDoesNotSeeTheStore(int node, String how, String words) {
    uploadAll();
    SimulatedStore wrong = how.equals("older") ? copyOfStore() : new SimulatedStore(1);
    otherStores.put(node, how.equals("unset") ? Optional.empty() : Optional.of(wrong));
    long window = saveAndRestoreEarlierBackups();

    runTheCommand(Set.of(), 9);

    assertThat(records().list()).isEmpty();
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).blocker().orElseThrow())
        .contains(words, world.layout().cluster().name(node));
    otherStores.clear();
    world.machine(node).crash();
    world.machine(node).start();
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
  }

  @Test
  void aRestoreWaitsIfNoNodeSeesTheStore() {
    uploadAll();
    var mountPoint = new SimulatedStore(1);
    IntStream.range(0, nodes.length)
        .forEach(node -> otherStores.put(node, Optional.of(mountPoint)));
    long window = saveAndRestoreEarlierBackups();
    world.runFor(20 * SECOND);

    runTheCommand(Set.of(), 9);

    assertThat(records().list()).isEmpty();
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).blocker().orElseThrow())
        .contains("has nothing of this cluster");
    otherStores.clear();
    restartAll();
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
  }

  /** The lanes' old entries are only in the store too. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatOnlyALostStoreHadIsGivenUpAndANewOneIsFilled(boolean isUnset) {
    var settings = Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0");
    boot(3, 4 << 10, SizeLimit::usual, settings);
    long window = save(0, "stored", 7);
    world.runFor(SECOND);
    for (int second = 0; second < 90; second++) {
      save(second % nodes.length, "later-" + second, 1);
      world.runFor(SECOND);
    }
    Optional<ObjectStore> newStore = Optional.of(new SimulatedStore(1));
    IntStream.range(0, nodes.length)
        .forEach(
            node -> otherStores.put(node, isUnset ? Optional.empty() : Optional.of(world.store())));
    if (!isUnset) {
      world.store().objects().keySet().removeIf(name -> name.contains("/data/"));
    }
    restartAll();
    world.runFor(30 * SECOND);
    result(window);
    world.runFor(30 * SECOND);
    assertThat(consider(0, Set.of(), DiskLoss.Declaration.DRY_RUN).history()).isNotEmpty();

    runTheCommand(Set.of(), 9);
    awaitWhole();

    assertIncomplete(window, 0);
    assertThatNewEventsBecomeFinal(0);
    if (isUnset) {
      otherStores.replaceAll((node, none) -> newStore);
      restartAll();
      awaitWhole();
    }
    assertThatUploadsGoOn();
  }

  @Test
  void aRestoreNeedsNoRoomInTheStore() {
    uploadAll();
    long window = saveAndRestoreEarlierBackups();
    world.store().suffer(SimulatedStore.Trouble.FULL);

    runTheCommand(Set.of(), 9);

    assertThat(records().list()).isNotEmpty();
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThatNewEventsBecomeFinal(0);
    world.store().suffer(SimulatedStore.Trouble.NONE);
    world.runFor(20 * SECOND);
    assertThatUploadsGoOn();
  }

  private void restartAll() {
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
  }

  @Test
  void noStoredWindowIsDeniedWhileEmptyNodesWaitToBeRestored() {
    long window = save(0, "stored", 7);
    uploadAll();
    int identity = nodes[0].identity();
    IntStream.range(0, nodes.length).forEach(this::empty);
    world.runFor(3 * SECOND);

    nodes[1].foundAgain(nodes[2].status().foundCode(), NamedStore.anyWith(identity), any -> {});
    world.runFor(10 * SECOND);

    assertThat(result(window)).isInstanceOf(Answer.Unavailable.class);
    runTheCommand(Set.of(), 9);
    awaitWhole();
    assertThat(finalSum(window)).isEqualTo(7);
    assertThat(result(World.EPOCH_MICROS - 10 * SECOND)).isInstanceOf(Answer.BeforeStart.class);
  }

  /** Returns the window of an event that only the store has. */
  private long saveAndRestoreEarlierBackups() {
    List<SimulatedDisk> backups =
        world.machines().stream().map(one -> one.disk().snapshot()).toList();
    long window = save(0, "after the backups", 7);
    uploadAll();
    world.machines().forEach(SimulatedMachine::crash);
    for (int node = 0; node < nodes.length; node++) {
      world.machine(node).disk().restoreFiles(backups.get(node));
    }
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(5 * SECOND);
    return window;
  }

  private SimulatedStore copyOfStore() {
    var copy = new SimulatedStore(1);
    copy.objects().putAll(world.store().objects());
    return copy;
  }
}
