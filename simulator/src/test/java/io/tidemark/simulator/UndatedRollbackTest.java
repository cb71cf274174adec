package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.host.MessageTopic;
import io.tidemark.lane.store.GivenUpEntries;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.time.Cancellable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane has gone back, and no trail shows how far. */
@Tag("slow")
class UndatedRollbackTest extends LossStories {
  private List<Integer> holders;
  private int witness;

  /** The holders go back to before the payment that it returns, and go on without the witness. */
  private long revertUnnoticed() {
    holders = IntStream.of(world.layout().holders(0)).boxed().toList();
    witness = IntStream.range(0, 4).filter(node -> !holders.contains(node)).sum();
    world.runFor(150 * SECOND);
    List<SimulatedDisk> snapshots = snapshots();
    world.runFor(5 * SECOND);
    long lost = save(0, "lost", 8);
    world.runFor(20 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(2 * SECOND);
    holders.forEach(node -> world.machine(node).disk().rollBackTo(snapshots.get(node)));
    holders.forEach(node -> world.machine(node).disk().lose("progress/"));
    holders.forEach(node -> world.machine(node).start());
    world.runFor(60 * SECOND);

    return lost;
  }

  private List<SimulatedDisk> snapshots() {
    return world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
  }

  /** It shows an entry that the lane lacks, but not its trail. */
  private void hearOnlyTheWitnessGossip() {
    Cancellable onlyGossip =
        world
            .network()
            .drop(
                (from, to, message) -> from == witness && message[0] != MessageTopic.GOSSIP.code());
    world.machine(witness).start();
    world.runFor(5 * SECOND);
    world.machine(witness).crash();
    world.runFor(20 * SECOND);
    onlyGossip.cancel();
  }

  /** An heir in the cold store stops the lanes, with a date. Only then does the witness speak. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirDoesNotDateAnEarlierRevert(boolean isWitnessEmptied) {
    boot(4);
    long lost = revertUnnoticed();
    int parent = nodes[0].identity();
    world.machines().forEach(SimulatedMachine::crash);
    List<SimulatedDisk> ofParent = snapshots();
    var store = new SimulatedStore(1);
    hostOf = host -> new HostWithStore(host, Optional.of(store));
    world.machine(0).start();
    loseAndAccept(1, 2, 3);
    assertThat(nodes[0].identity()).isNotEqualTo(parent);
    uploadAll();
    world.machines().forEach(SimulatedMachine::crash);
    IntStream.range(0, 4)
        .forEach(node -> world.machine(node).disk().rollBackTo(ofParent.get(node)));
    holders.forEach(node -> world.machine(node).start());
    world.runFor(30 * SECOND);

    hearOnlyTheWitnessGossip();
    forgetTheTrail(isWitnessEmptied);
    runTheCommand(Set.of(), 7, parent);
    awaitWhole();

    assertThatNoAnswerIsFinal(lost);
  }

  private void forgetTheTrail(boolean isWitnessEmptied) {
    if (isWitnessEmptied) {
      empty(witness);
    } else {
      world.machine(witness).disk().lose("progress/");
      world.machine(witness).disk().lose("history/archive-");
      world.machine(witness).start();
    }
    world.runFor(10 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierWindowsAreIncompleteButKeepTheirEvents(boolean isWitnessEmptied) throws IOException {
    boot(4);
    long old = save(0, "the old payment", 7);
    long lost = revertUnnoticed();
    hearOnlyTheWitnessGossip();
    forgetTheTrail(isWitnessEmptied);
    runTheCommand(Set.of(0, 1, 2, 3), 7);
    awaitWhole();

    assertThat(endingOf(0).kept()).isEqualTo(1);
    assertThatNoAnswerIsFinal(lost);
    assertIncomplete(old, 7);
    var events = new Query.Events(world.layout().partitionOf(KEY), KEY, old, 10);
    for (int owner : ownersOfKey()) {
      assertThat(((Answer.Events) ask(owner, events)).events()).hasSize(1);
    }
    for (int holder : holders) {
      List<String> entries = new ArrayList<>();
      GivenUpEntries.forEach(
          world.machine(holder).disk().snapshotOf(GivenUpEntries.FOLDER + "/1"),
          entry -> entries.add(new String(entry.bytes(), ISO_8859_1)));
      assertThat(entries)
          .as("given up on node %d", holder)
          .anyMatch(one -> one.contains("the old payment"));
    }
  }
}
