package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.testkit.StoredIds;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An audit does not pass on folders that lack what it should have checked. */
@Tag("slow")
class IncompleteFoldersTest {
  private static final String LOG = "lanes/0000000001.log";

  private final World world =
      new World(1, Cluster.standard(3, Settings.of(Map.of("horizon", "1s"))));
  private final Node[] nodes = new Node[3];

  @TempDir Path folder;
  @TempDir Path newer;

  IncompleteFoldersTest() {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(5 * Micros.SECOND);
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("paid", "shop", 1_200).withSent(world.nowMicros()));
    world.machine(0).host().loop().execute(() -> nodes[0].submit(events.batch(), receipts -> {}));
    world.runFor(5 * Micros.SECOND);
  }

  @Test
  void oneFolderOfAnotherFormatIsRefused() throws IOException {
    world.machine(1).disk().open("lanes/format-999").close();
    assertThatThrownBy(this::audit)
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("node-1", "format");
  }

  @Test
  void finalsThatEveryOwnerRemovedWithoutKeepAreMissing() throws IOException {
    // A segment is deleted only when it is closed, and two horizons old.
    world.runFor(130 * Micros.SECOND);
    for (SimulatedMachine machine : world.machines()) {
      machine
          .host()
          .loop()
          .execute(() -> nodes[machine.node()].owner().removeBefore(world.nowMicros()));
    }
    world.runFor(20 * Micros.SECOND);
    assertThat(audit().findings())
        .singleElement()
        .asString()
        .contains("no data folder has its finals");
  }

  @Test
  void logsThatEachNodeSetAsideInTurnAndFetchedAgainAreNoDamage() throws IOException {
    for (SimulatedMachine machine : world.machines()) {
      machine.kill();
      machine.disk().corrupt(LOG, 5);
      machine.start();
      world.runFor(10 * Micros.SECOND);
      assertThat(machine.disk().paths()).contains(LOG + ".damaged");
    }
    AuditReport report = audit();
    assertThat(report.findings()).isEmpty();
    assertThat(report.finalsCompared()).isPositive().isEqualTo(3 * report.results());
  }

  @Test
  void logsThatNoHolderCanReadAreDamageEvenWithoutFinalsToContradict() throws IOException {
    world.machines().forEach(SimulatedMachine::kill);
    for (SimulatedMachine machine : world.machines()) {
      SimulatedDisk disk = machine.disk();
      LongStream.range(0, disk.size(LOG)).forEach(at -> disk.corrupt(LOG, at));
      disk.lose("history/archive-");
      machine.start();
    }
    world.runFor(10 * Micros.SECOND);
    assertThat(audit().ok()).isFalse();
  }

  @Test
  void chunksDoNotMakeUpForLogsThatNoHolderCanRead() throws IOException {
    world.runFor(10 * Micros.SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    for (SimulatedMachine machine : world.machines()) {
      SimulatedDisk disk = machine.disk();
      assertThat(disk.paths()).anyMatch(path -> path.startsWith("history/lane-0/"));
      LongStream.range(0, disk.size(LOG)).forEach(at -> disk.corrupt(LOG, at));
      disk.lose("history/archive-");
      machine.start();
    }
    world.runFor(10 * Micros.SECOND);
    assertThat(audit().findings())
        .filteredOn(finding -> "virginia-0".equals(finding.node()))
        .anyMatch(finding -> finding.detail().contains("no readable log has the end of its lane"));
  }

  @Test
  void committedEntriesThatAreOnlyInWhatWasSetAsideAreDamage() throws IOException {
    world.machines().forEach(SimulatedMachine::kill);
    for (SimulatedMachine machine : world.machines()) {
      SimulatedDisk disk = machine.disk();
      LongStream.range(5_000, 6_000).forEach(at -> disk.corrupt(LOG, at));
      disk.lose("history/archive-");
      machine.start();
    }
    world.runFor(20 * Micros.SECOND);
    assertThat(audit().findings())
        .anyMatch(finding -> finding.detail().contains("which no readable log has"));
  }

  @Test
  void anEntryThatMayHaveHadAReceiptAndThatNoHolderCanReadIsDamage() throws IOException {
    world.network().isolate(2);
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("the-last", "shop", 1_200).withSent(world.nowMicros()));
    boolean[] answered = {false};
    world
        .machine(0)
        .host()
        .loop()
        .execute(() -> nodes[0].submit(events.batch(), all -> answered[0] = true));
    assertThat(world.runUntil(() -> answered[0], Micros.SECOND)).isTrue();
    world.machines().forEach(SimulatedMachine::kill);
    world.network().heal();
    for (int node = 0; node < 2; node++) {
      SimulatedDisk disk = world.machine(node).disk();
      byte[] log = new byte[(int) disk.size(LOG)];
      disk.open(LOG).read(0, log, 0, log.length);
      disk.corrupt(
          LOG,
          new String(log, StandardCharsets.ISO_8859_1).indexOf(StoredIds.spelling("the-last")));
    }
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(10 * Micros.SECOND);
    assertThat(audit().findings())
        .anyMatch(finding -> finding.detail().contains("may have had a receipt"));
  }

  /** Node 1's newer disk stops the lane, and is then emptied, so only the stop itself tells. */
  @Test
  void aLaneThatIsStoppedForHavingGoneBackIsDamage() throws IOException {
    world.machine(2).kill();
    List<SimulatedDisk> backups =
        world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    world.runFor(Micros.SECOND);
    SimulatedDisk newer = world.machine(1).disk().snapshot();
    world.machines().forEach(machine -> restore(machine, backups.get(machine.node())));
    world.runFor(5 * Micros.SECOND);
    for (SimulatedDisk disk : List.of(newer, new SimulatedDisk(0))) {
      restore(world.machine(1), disk);
      world.runFor(5 * Micros.SECOND);
    }
    assertThat(audit().findings()).anyMatch(finding -> finding.detail().contains("has gone back"));
  }

  /** No node has run since, so only that file knows. */
  @Test
  void aLaneThatLacksAnEntryWhichSomeNodeHadSeenIsDamage() throws IOException {
    List<SimulatedDisk> backups =
        world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    world.runFor(12 * Micros.SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    FileTamperer.export(world.machine(2).disk(), newer);
    world.machines().forEach(machine -> machine.disk().rollBackTo(backups.get(machine.node())));
    assertThat(audit().findings()).isEmpty();

    Path progress = folder.resolve("node-2/progress/stored");
    Files.createDirectories(progress.getParent());
    Files.write(progress, Files.readAllBytes(newer.resolve("progress/stored")));

    assertThat(new Audit(DataFolders.find(List.of(folder))).run().findings())
        .anyMatch(finding -> finding.detail().contains("has gone back"));
  }

  /** A late disk has the event in its journal alone, or also in a chunk and a stored window. */
  @ParameterizedTest
  @ValueSource(longs = {0, 12})
  void theEventsThatADiskBringsBackAfterItsLossCanBeExported(long seconds) throws IOException {
    pay("one-that-counts");
    world.runFor(Micros.SECOND);
    var cut = world.network().isolate(2);
    world.runFor(2 * Micros.SECOND);
    pay("the-last");
    world.runFor(seconds * Micros.SECOND);
    SimulatedDisk late = world.machine(0).disk().snapshot();
    restore(world.machine(0), new SimulatedDisk(0));
    restore(world.machine(1), new SimulatedDisk(0));
    world.runFor(3 * Micros.SECOND);
    cut.cancel();
    for (int turn = 0; turn < 15; turn++) {
      nodes[2].considerGone(Set.of(0, 1), Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      world.runFor(Micros.SECOND);
    }
    assertThat(nodes[2].lossRecords().list()).hasSize(1);

    world.runFor(15 * Micros.SECOND);
    Path unstarted = newer.resolve("unstarted");
    FileTamperer.export(late, unstarted);
    assertThatThrownBy(() -> givenUp(unstarted)).hasMessageContaining("Name the members' folders");
    assertThat(audit().findings()).isEmpty();
    assertThat(new Audit(DataFolders.find(List.of(folder, unstarted))).run().findings()).isEmpty();
    List<String> ofUnstarted = givenUp(folder, unstarted);
    assertThatNothingIsExportedBesideAMemberWithoutLogs(unstarted);

    restore(world.machine(0), late);
    world.runFor(15 * Micros.SECOND);

    assertThat(nodes[0].status().whole()).isTrue();
    assertThat(audit().findings()).isEmpty();
    assertThat(givenUp(folder))
        .isEqualTo(ofUnstarted)
        .noneMatch(line -> line.contains("one-that-counts"))
        .filteredOn(line -> line.contains("the-last"))
        .hasSize(1);
  }

  /** Events that count would look given up. */
  private void assertThatNothingIsExportedBesideAMemberWithoutLogs(Path late) throws IOException {
    SimulatedDisk bare =
        world
            .machine(2)
            .disk()
            .snapshot(path -> !path.startsWith("history/") && !path.endsWith(".log"));
    FileTamperer.export(bare, newer.resolve("bare"));
    Files.delete(newer.resolve("given-up.ndjson"));

    assertThatThrownBy(() -> givenUp(newer.resolve("bare"), late))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("can't read all events that count");
    assertThat(newer.resolve("given-up.ndjson")).doesNotExist();
  }

  /** The cluster goes on to give the card's place to the country. */
  @Test
  void theExportHasTheFieldsThatALostStatementHadAdded() throws IOException {
    addField(0, "till");
    var cut = world.network().isolate(2);
    world.runFor(2 * Micros.SECOND);
    addField(0, "card");
    pay("the-last", "7", "4111");
    world.runFor(12 * Micros.SECOND);
    Path late = newer.resolve("late");
    FileTamperer.export(world.machine(0).disk().snapshot(), late);
    restore(world.machine(0), new SimulatedDisk(0));
    restore(world.machine(1), new SimulatedDisk(0));
    world.runFor(3 * Micros.SECOND);
    cut.cancel();
    for (int turn = 0; turn < 25; turn++) {
      nodes[2].considerGone(Set.of(0, 1), Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      world.runFor(Micros.SECOND);
    }
    addField(2, "country");
    world.runFor(15 * Micros.SECOND);
    assertThat(audit().findings()).isEmpty();

    assertThat(givenUp(folder, late))
        .singleElement()
        .asString()
        .contains("\"till\": \"7\", \"card\": \"4111\"");
    Files.delete(late.resolve("members/layout"));
    assertThat(givenUp(folder, late))
        .singleElement()
        .asString()
        .contains("\"till\": \"7\", \"unknown field 1\": \"4111\"");
  }

  private void addField(int node, String name) {
    Layout layout = world.machine(node).host().layout();
    String text = "ALTER TABLE events ADD %s STRING".formatted(name);
    List<ChangeOutcome> outcomes = new ArrayList<>();
    nodes[node].propose(
        SqlChange.compile(text, layout.schema(), layout.settings(), world.nowMicros())
            .orElseThrow(),
        outcomes::add);
    world.runFor(5 * Micros.SECOND);
    assertThat(outcomes).singleElement().isInstanceOf(ChangeOutcome.Accepted.class);
  }

  private void pay(String id, Object... fields) {
    EventWriter events = new EventWriter(64);
    events.add(
        Event.authorization(id, "shop", 1_200)
            .withFields(List.of(fields))
            .withSent(world.nowMicros()));
    boolean[] answered = {false};
    nodes[0].submit(events.batch(), all -> answered[0] = true);
    assertThat(world.runUntil(() -> answered[0], Micros.SECOND)).isTrue();
  }

  private List<String> givenUp(Path... roots) throws IOException {
    Path exported = newer.resolve("given-up.ndjson");
    GivenUpEvents.export(
        DataFolders.find(List.of(roots)),
        exported,
        Micros.BEGINNING,
        Files.createTempDirectory(newer, "scratch"));
    return Files.readAllLines(exported);
  }

  private static void restore(SimulatedMachine machine, SimulatedDisk backup) {
    machine.crash();
    machine.disk().rollBackTo(backup);
    machine.start();
  }

  private AuditReport audit() throws IOException {
    for (SimulatedMachine machine : world.machines()) {
      FileTamperer.export(machine.disk(), folder.resolve("node-" + machine.node()));
    }
    return new Audit(DataFolders.find(List.of(folder))).run();
  }
}
