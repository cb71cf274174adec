package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.Main;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk comes back from the second of two losses, while {@code keep} removes their times. */
@Tag("slow")
class GivenUpUnderKeepTest {
  private final World world =
      new World(1, Cluster.standard(3, Settings.of(Map.of("horizon", "1s", "keep", "3m"))));
  private final Node[] nodes = new Node[3];

  @TempDir Path root;

  @Test
  void anEventThatHasCountedIsNeverExported() throws IOException {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(5 * Micros.SECOND);
    loseTwoDisks();
    pay("counted");
    world.runFor(150 * Micros.SECOND);
    world.network().isolate(2);
    world.runFor(2 * Micros.SECOND);
    pay("lost");
    FileTamperer.export(world.machine(0).disk().snapshot(), root.resolve("late"));
    loseTwoDisks();
    long afterLossMicros = world.nowMicros();
    pay("later");
    assertThat(givenUp(Micros.BEGINNING)).singleElement().asString().contains("lost");

    world.runFor(140 * Micros.SECOND);
    assertThat(givenUp(Micros.BEGINNING)).singleElement().asString().contains("lost");

    world.runFor(200 * Micros.SECOND);
    assertThatThrownBy(() -> givenUp(Micros.BEGINNING))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("lacks 1 of", "keep", "--from");
    assertThat(givenUp(afterLossMicros)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--records",
        "--results",
        "--conflicts",
        "--alerts",
        "--check-alerts",
        "--checkpoint"
      })
  void theExportNeedsAFileOfItsOwn(String other) throws IOException {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(5 * Micros.SECOND);
    loseTwoDisks();
    Path file = root.resolve("out");
    String[] arguments = {"audit", "--dir=" + members(), "--given-up=" + file, other + "=" + file};

    assertThat(Main.commandLine().execute(arguments)).isEqualTo(2);

    Files.writeString(file, "earlier");
    assertThat(Main.commandLine().execute(arguments)).isEqualTo(2);
    assertThat(file).hasContent("earlier");
  }

  private void loseTwoDisks() {
    for (SimulatedMachine machine : world.machines().subList(0, 2)) {
      machine.crash();
      machine.disk().wipe();
      machine.start();
    }
    world.runFor(3 * Micros.SECOND);
    world.network().heal();
    for (int turn = 0; turn < 20; turn++) {
      nodes[2].considerGone(Set.of(0, 1), Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      world.runFor(Micros.SECOND);
    }
  }

  private void pay(String id) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization(id, "shop", 1_200).withSent(world.nowMicros()));
    boolean[] answered = {false};
    nodes[0].submit(events.batch(), all -> answered[0] = true);
    assertThat(world.runUntil(() -> answered[0], Micros.SECOND)).isTrue();
  }

  private Path members() throws IOException {
    Path members = Files.createTempDirectory(root, "members");
    for (SimulatedMachine machine : world.machines()) {
      FileTamperer.export(machine.disk(), members.resolve("node-" + machine.node()));
    }
    return members;
  }

  private List<String> givenUp(long decidedFromMicros) throws IOException {
    Path exported = root.resolve("given-up.ndjson");
    GivenUpEvents.export(
        DataFolders.find(List.of(members(), root.resolve("late"))),
        exported,
        decidedFromMicros,
        Files.createTempDirectory(root, "scratch"));
    return Files.readAllLines(exported);
  }
}
