package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.diagnosis.Incident;
import io.tidemark.history.Catalog;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whole nodes that leave their history to the cold store as soon as they may. */
@Tag("slow")
class HarmedColdStoreTest extends LossStories {
  private void bootWithAStore(int size) {
    boot(
        size,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0"));
  }

  private SeriesId archive() {
    return SeriesId.archive(world.layout().partitionOf(KEY));
  }

  private Ranges leftToStore(int node) throws IOException {
    return Catalog.open(world.machine(node).disk().snapshot(), archive()).coverage().cold();
  }

  private long saveAndWait(String id) {
    long window = save(0, id, 7);
    world.runFor(100 * SECOND);
    return window;
  }

  @Test
  void finalsThatOnlyTheStoreHadAreComputedAndUploadedAgain() throws IOException {
    bootWithAStore(4);
    long window = saveAndWait("lost");
    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isTrue();
    }
    world
        .store()
        .objects()
        .keySet()
        .removeIf(name -> name.contains(archive() + "/data/") && name.contains(".part"));
    world.runFor(60 * SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();

    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isTrue();
      assertThat(finalSum(window, owner)).isEqualTo(7);
      assertThat(nodes[owner].status().cold().orElseThrow().problems()).isEmpty();
    }
  }

  @Test
  void savedEventsOutliveTheLossOfTheStoresObjects() {
    var settings =
        Map.of("horizon", "1s", "cold", "file:/simulated", "keep_local", "0", "partitions", "1");
    boot(3, 4 << 10, SizeLimit::usual, settings);
    long window = save(0, "lost", 7);
    for (int second = 0; second < 90; second++) {
      world.runFor(SECOND);
      save(second % nodes.length, "later-" + second, 1);
    }
    world.store().objects().keySet().removeIf(name -> name.contains("/data/"));
    world.machines().forEach(SimulatedMachine::kill);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(20 * SECOND);
    result(window);
    world.runFor(20 * SECOND);
    Answer answer = result(window);

    KnownBug.expectFailure(
        "cold-store-only-copy", () -> assertThat(answer).isInstanceOf(Answer.OneResult.class));
    assertThat(nodes).noneMatch(node -> node.status().whole());
  }

  @Test
  void statusDoesNotCallAStoreHarmlessThatLacksTheOnlyCopy() {
    bootWithAStore(3);
    saveAndWait("lost");
    world.store().objects().keySet().removeIf(name -> name.contains("/manifests/"));
    world.runFor(20 * SECOND);

    assertThat(BareCluster.diagnose(world, 0, nodes[0], Set.of(0, 1, 2)).incidents())
        .filteredOn(incident -> incident.code().equals("cold-store"))
        .map(Incident::risk)
        .containsExactly(Incident.Risk.UNKNOWN);
  }

  /** They are most of their partition's nodes, and share a store that all have once signed. */
  @Test
  void ownersThatAllStayOnAMovedStoreLeaveNothingToIt() throws IOException {
    bootWithAStore(7);
    world.runFor(20 * SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    SimulatedStore old = world.store().asWritten();
    for (int owner : ownersOfKey()) {
      world.machine(owner).setStore(old);
    }
    world.machines().forEach(SimulatedMachine::start);
    awaitWhole();
    long window = saveAndWait("after the move");

    for (int owner : ownersOfKey()) {
      assertThat(leftToStore(owner).contains(window)).isFalse();
      assertThat(nodes[owner].status().cold().orElseThrow().problems())
          .anyMatch(problem -> problem.contains("Most nodes"));
    }
  }
}
