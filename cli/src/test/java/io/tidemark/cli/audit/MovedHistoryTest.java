package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.node.Node;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Audits a simulated cluster that gained a node, lost a founder for good, and then had every disk
 * emptied in turn. So all of its early history lies in files that were copied.
 */
@Tag("slow")
class MovedHistoryTest {
  private static final int REMOVED = 1;
  private static final int ADDED = 4;
  private static final World WORLD =
      new World(1, Cluster.standard(4, Settings.of(Map.of("horizon", "1s"))));
  private static final Map<Integer, Node> NODES = new HashMap<>();
  private static boolean sending = true;
  private static int sent;
  private static int saved;

  @TempDir Path folder;

  @BeforeAll
  static void runACluster() {
    WORLD.onHalt(
        (node, reason, cause) -> {
          if (node != REMOVED) {
            throw new AssertionError(reason, cause);
          }
        });
    WORLD.boot(
        host -> {
          Node node = Node.open(host, 16 << 10);
          NODES.put(host.self(), node);
          host.loop().every(200 * MILLI, () -> submit(node, WORLD.nowMicros()));
          return node::receive;
        });
    WORLD.runFor(3 * SECOND);
    propose(new MemberChange.Join(List.of(new MemberChange.Joiner("added", 0, Map.of()))));
    await(() -> WORLD.machines().size() > ADDED);
    WORLD.machine(ADDED).start();
    await(() -> WORLD.layout().state(ADDED) == MemberState.ACTIVE && allAreWhole());
    propose(new MemberChange.Leave(List.of(REMOVED)));
    await(() -> WORLD.layout().state(REMOVED) == MemberState.REMOVED);
    WORLD.machine(REMOVED).kill();
    for (int node : WORLD.layout().members()) {
      WORLD.runFor(SECOND);
      SimulatedMachine machine = WORLD.machine(node);
      machine.crash();
      machine.disk().wipe();
      machine.start();
      await(MovedHistoryTest::allAreWhole);
    }
    sending = false;
    WORLD.runFor(3 * SECOND);
  }

  @Test
  void everySavedEventIsFoundWithoutTheRemovedNodesFolder() throws IOException {
    export();
    AuditReport report = audit();
    assertThat(report.findings()).isEmpty();
    assertThat(report.notes()).noneMatch(note -> note.contains("no data folder"));
    assertThat(report.copies()).isBetween((long) saved, (long) sent).isGreaterThan(100);
    assertThat(report.finalsCompared()).isGreaterThan(3 * 10);
  }

  @Test
  void aLaneIsPutTogetherFromFoldersThatEachLackAPart() throws IOException {
    export();
    long copies = audit().copies();
    int[] holders = WORLD.layout().holders(0);
    Files.delete(copiedFiles(holders[0]).get(0));
    Files.delete(copiedFiles(holders[1]).get(0));
    List<Path> ofThird = copiedFiles(holders[2]);
    Files.delete(ofThird.get(ofThird.size() - 1));

    assertThat(audit().findings())
        .as("each deleted file is named, and nothing else is wrong")
        .hasSize(3)
        .allMatch(finding -> finding.detail().contains("history/lane-0 is damaged"));
    assertThat(audit().copies()).isEqualTo(copies);
  }

  @Test
  void aRangeThatIsOnNoDiskFailsTheAudit() throws IOException {
    export();
    for (int holder : WORLD.layout().holders(0)) {
      Files.delete(copiedFiles(holder).get(0));
    }

    AuditReport report = audit();
    assertThat(report.ok()).isFalse();
    assertThat(report.findings())
        .anyMatch(finding -> finding.detail().matches(".*no data folder has entr(y|ies) 1 .*"));
  }

  @Test
  void aDamagedCopiedFileIsNamed() throws IOException {
    export();
    Path file = copiedFiles(0).get(0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);

    assertThat(audit().findings()).singleElement().asString().contains("history/lane-0 is damaged");
  }

  private static void propose(MemberChange change) {
    WORLD.machine(0).host().loop().execute(() -> NODES.get(0).propose(change, outcome -> {}));
  }

  private static void await(BooleanSupplier condition) {
    for (int step = 0; step < 600 && !condition.getAsBoolean(); step++) {
      WORLD.runFor(100 * MILLI);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private static boolean allAreWhole() {
    return IntStream.of(WORLD.layout().members())
        .mapToObj(node -> NODES.get(node).status())
        .allMatch(status -> status.ready() && status.whole());
  }

  private static void submit(Node node, long nowMicros) {
    if (sending) {
      EventWriter events = new EventWriter(64);
      events.add(Event.authorization("a" + sent, "m" + sent++ % 5, 100).withSent(nowMicros));
      node.submit(
          events.batch(), receipts -> saved += receipts.get(0) instanceof Receipt.Saved ? 1 : 0);
    }
  }

  private void export() throws IOException {
    for (int node : WORLD.layout().members()) {
      FileTamperer.export(WORLD.machine(node).disk(), folder.resolve("node-" + node));
    }
  }

  /** Of lane 0, from the oldest to the newest. */
  private List<Path> copiedFiles(int node) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("node-" + node + "/history/lane-0"))) {
      return files
          .filter(file -> file.toString().endsWith(".history"))
          .sorted(
              Comparator.comparingLong(
                  file -> Long.parseLong(file.getFileName().toString().split("_")[0])))
          .toList();
    }
  }

  private AuditReport audit() throws IOException {
    return new Audit(DataFolders.find(List.of(folder))).run();
  }
}
