package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.MessageTopic;
import io.tidemark.membership.SavedChanges;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.views.sql.SqlChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blocklist that is replaced again and again makes a long history of statements. */
@Tag("slow")
class LongHistoryTest {
  private static final int STATEMENTS = 20;
  private static final Settings SETTINGS = Settings.of(Map.of("horizon", "5s"));

  private BareCluster cluster = new BareCluster(SETTINGS, 0, 1, 2);
  private int lists;

  @Test
  void aStatementIsSavedAndPassedOnWithoutThoseBeforeIt() {
    replaceBlocklist(STATEMENTS);
    World world = cluster.world;
    SimulatedDisk disk = world.machine(0).disk();
    String growing = "members/changes-" + disk.syncedVersions(LongHistoryTest::isPart).size();
    var parts = disk.syncedVersions(path -> isPart(path) && !path.equals(growing));
    List<Integer> sentBytes = new ArrayList<>();
    Cancellable deaf =
        world
            .network()
            .drop(
                (from, to, message) -> {
                  if (message[0] == MessageTopic.CHANGES.code()) {
                    sentBytes.add(message.length);
                  }
                  return to == 2
                      && message[0] != MessageTopic.CHANGES.code()
                      && message[0] != MessageTopic.GOSSIP.code();
                });

    replaceBlocklist(1);
    cluster.await("the statement", () -> schemaAt(2).version() == STATEMENTS + 1);
    deaf.cancel();

    long statementBytes = schemaAt(0).savedBytes() / (STATEMENTS + 1);
    assertThat(sentBytes).isNotEmpty().allMatch(bytes -> bytes < 2 * statementBytes);
    assertThat(List.of("members/layout", growing))
        .map(disk::size)
        .allMatch(bytes -> bytes < 4 * statementBytes);
    assertThat(parts)
        .hasSizeGreaterThan(2)
        .isSubsetOf(disk.syncedVersions(LongHistoryTest::isPart));
  }

  private static boolean isPart(String path) {
    return path.matches("members/changes-[0-9]+");
  }

  @Test
  void itOutlivesAPowerCutAndAPartThatIsHarmedIsWrittenAgain() {
    replaceBlocklist(STATEMENTS);
    World world = cluster.world;
    Schema schema = schemaAt(0);
    restartAll();
    assertThat(cluster.running()).map(this::schemaAt).containsOnly(schema);

    world.machines().forEach(machine -> machine.disk().corrupt("members/changes-1", 100));
    world.runFor(60 * SECOND);
    restartAll();

    assertThat(cluster.running()).map(this::schemaAt).containsOnly(schema);
  }

  @Test
  void aNodeWithADamagedRecordDoesNotVouchForAnOldSchema() {
    cluster = new BareCluster(SETTINGS, 0);
    World world = cluster.world;
    world.runFor(10 * SECOND);
    replaceBlocklist(1);
    world.machine(0).crash();
    world.machine(0).disk().corrupt("members/layout", 100);
    world.machine(0).start();

    assertVouchesOnlyFor(1, () -> {});
  }

  @Test
  void norDoesOneWhoseRecordIsMissing() {
    loseRecordOfOneNode(1);

    assertVouchesOnlyFor(1, () -> {});
  }

  @Test
  void norOneThatRestartsWhenItHasSavedSomeOfItAgain() {
    loseRecordOfOneNode(STATEMENTS);
    SimulatedMachine machine = cluster.world.machine(0);
    AtomicBoolean hasRestarted = new AtomicBoolean();

    assertVouchesOnlyFor(
        STATEMENTS,
        () -> {
          if (!machine.disk().syncedVersions("members/layout"::equals).isEmpty()
              && !hasRestarted.getAndSet(true)) {
            assertThat(schemaAt(0).version()).isLessThan(STATEMENTS);
            machine.crash();
            machine.start();
          }
        });

    assertThat(hasRestarted).isTrue();
  }

  private void loseRecordOfOneNode(int statements) {
    cluster = new BareCluster(SETTINGS, 0);
    cluster.world.runFor(10 * SECOND);
    replaceBlocklist(statements);
    SimulatedMachine machine = cluster.world.machine(0);
    machine.crash();
    machine.disk().delete("members/layout");
    machine.start();
  }

  private void assertVouchesOnlyFor(int version, Runnable eachStep) {
    List<Integer> vouchedFor = new ArrayList<>();
    for (int step = 0; step < 10_000; step++) {
      cluster.world.runFor(SECOND / 1_000);
      eachStep.run();
      if (cluster.running().contains(0)) {
        Schema schema = schemaAt(0);
        cluster.on(
            0,
            node ->
                node.confirmNewest(
                    schema, sure -> vouchedFor.add(sure ? schema.version() : version)));
      }
    }

    assertThat(vouchedFor).containsOnly(version);
    assertThat(schemaAt(0).version()).isEqualTo(version);
  }

  @Test
  void aBackupHasItEvenIfAStatementRunsWhileTheFolderIsCopied() throws IOException {
    for (int statement = 0; statement < STATEMENTS / 2; statement++) {
      assertThat(backUpDuring(1)).map(saved -> saved.layout().schema()).contains(schemaAt(0));
    }
  }

  /** The lanes of a backup have all from the time on that its first file was saved with. */
  @ParameterizedTest
  @ValueSource(ints = {1, STATEMENTS / 2})
  void andIfManyDoItHasAllFromBeforeItBegan(int before) throws IOException {
    replaceBlocklist(before);
    cluster.world.runFor(60 * SECOND);
    long savedBeforeMicros =
        SavedChanges.read(cluster.world.machine(0).disk()).orElseThrow().knownBeforeMicros();

    assertIsWholeFrom(savedBeforeMicros, backUpDuring(STATEMENTS).orElseThrow());
  }

  @Test
  void soItHasIfItsPartsAreCopiedLongBeforeItsHead() throws IOException {
    replaceBlocklist(STATEMENTS / 2);
    cluster.world.runFor(60 * SECOND);
    SimulatedDisk disk = cluster.world.machine(0).disk();
    SimulatedDisk backup = disk.snapshot();
    long savedBeforeMicros = SavedChanges.read(backup).orElseThrow().knownBeforeMicros();
    replaceBlocklist(STATEMENTS);

    byte[] head = new byte[(int) disk.size("members/layout")];
    backup.delete("members/layout");
    try (Disk.File from = disk.open("members/layout");
        Disk.File to = backup.open("members/layout")) {
      from.read(0, head, 0, head.length);
      to.write(0, head, 0, head.length);
    }

    assertIsWholeFrom(savedBeforeMicros, SavedChanges.read(backup).orElseThrow());
  }

  private void assertIsWholeFrom(long micros, SavedChanges restored) {
    assertThat(restored.knownBeforeMicros()).isGreaterThanOrEqualTo(micros);
    assertThat(restored.layout().history())
        .containsAll(
            cluster.world.machine(0).host().layout().history().stream()
                .filter(change -> change.timeMicros() < restored.knownBeforeMicros())
                .toList());
  }

  /** As {@code tar} does, it lists the folder first, and reads the files later. */
  private Optional<SavedChanges> backUpDuring(int statements) throws IOException {
    cluster.world.runFor(10 * SECOND);
    SimulatedDisk disk = cluster.world.machine(0).disk();
    Set<String> listed = Set.copyOf(disk.paths());
    replaceBlocklist(statements);
    return SavedChanges.read(disk.snapshot(listed::contains));
  }

  @Test
  void theRecordsOfSeveralLossesHaveItOnce() {
    replaceBlocklist(STATEMENTS);
    Schema schema = schemaAt(0);
    for (int loss = 1; loss <= 3; loss++) {
      int count = loss;
      cluster.empty(Set.of(0, 1));
      cluster.world.runFor(6 * SECOND);
      cluster.await(
          "a record of the loss",
          () -> {
            cluster.tellAll(Set.of(0, 1), DiskLoss.Declaration.ACCEPT_LOSS);
            return cluster.running().stream()
                .allMatch(one -> cluster.node(one).lossCount() == count);
          });
      cluster.awaitEndOfLoss();
      cluster.awaitWhole();
    }
    restartAll();

    assertThat(cluster.world.machine(2).disk().size("losses/records"))
        .isBetween(schema.savedBytes(), schema.savedBytes() * 11 / 10);
    assertThat(cluster.running()).map(this::schemaAt).containsOnly(schema);
  }

  /** The nodes are cut off from each other, so each has only what its own disk has. */
  private void restartAll() {
    World world = cluster.world;
    world.machines().forEach(machine -> machine.crash());
    Cancellable cut = world.network().drop((from, to, message) -> true);
    world.machines().forEach(machine -> machine.start());
    world.runFor(2 * SECOND);
    List<Integer> versions =
        cluster.running().stream().map(one -> schemaAt(one).version()).toList();
    cut.cancel();
    assertThat(versions).containsExactly(lists, lists, lists);
    cluster.awaitWhole();
  }

  private void replaceBlocklist(int times) {
    for (int i = 0; i < times; i++) {
      int list = ++lists;
      String keys =
          IntStream.range(0, 1_000)
              .mapToObj(key -> "'%050d%050d'".formatted(list, key))
              .collect(Collectors.joining(","));
      MemberChange change =
          SqlChange.compile(
                  "CREATE OR REPLACE VIEW blocked AS SELECT amount FROM events WHERE key IN (%s)"
                      .formatted(keys),
                  schemaAt(0),
                  SETTINGS,
                  cluster.world.nowMicros())
              .orElseThrow();
      cluster.agreeAt(0, change);
    }
    cluster.world.runFor(2 * SECOND);
  }

  private Schema schemaAt(int node) {
    return cluster.world.machine(node).host().layout().schema();
  }
}
