package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.GoneCommand;
import io.tidemark.survey.ReplicaStatus;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A cluster with all its checks, and the steps of which stories about lost events are made. */
final class LossStory {
  final World world;
  final SimulatedCluster nodes;

  /** What the nodes showed before the word that is being carried out. */
  private final List<Inventory> survivors = new ArrayList<>();

  /** Returns once every node is whole. */
  LossStory(int size, String horizon) {
    this(size, Map.of("horizon", horizon));
  }

  LossStory(int size, Map<String, String> settings) {
    world = new World(1, Cluster.standard(size, Settings.of(settings)));
    world.machines().forEach(machine -> machine.setClock(0, MILLI, 0));
    nodes = new SimulatedCluster(world);
    nodes.boot(Scenario.AMPLE);
    awaitWhole();
    world.runFor(3 * SECOND);
  }

  void awaitWhole() {
    for (int step = 0; step < 300 && !nodes.isWhole(); step++) {
      world.runFor(100 * MILLI);
    }
    assertThat(IntStream.range(0, nodes.size()).mapToObj(node -> nodes.status(node).copies()))
        .allMatch(ReplicaStatus::whole);
  }

  /** Runs on to just after the start of the next window. */
  void beginWindow() {
    world.runFor(SECOND - world.nowMicros() % SECOND + 10 * MILLI);
  }

  /** Returns the window of the copy that was saved. */
  long save(int node, String id, String key, long amount) {
    List<Receipt> got = new ArrayList<>();
    Event event = Event.authorization(id, key, amount).withSent(world.nowMicros());
    nodes.submit(node, List.of(event), receipts -> got.add(receipts.get(0)));
    world.runUntil(() -> !got.isEmpty(), 5 * SECOND);
    assertThat(got).singleElement().isInstanceOf(Receipt.Saved.class);
    return ((Receipt.Saved) got.get(0)).stamp().window(SECOND);
  }

  /** Cuts the power of these nodes, all at once. */
  void stop(Collection<Integer> lost) {
    nodes.losses().strike();
    survivors.removeIf(one -> lost.contains(one.node()));
    for (int node : new TreeSet<>(lost)) {
      nodes.allowances().damaged(node);
      world.machine(node).crash();
    }
  }

  /** Stops these nodes, does that to each one's disk, and starts them. */
  void harm(Collection<Integer> lost, BiConsumer<Integer, SimulatedDisk> harm) {
    stop(lost);
    for (int node : new TreeSet<>(lost)) {
      harm.accept(node, world.machine(node).disk());
      world.machine(node).start();
    }
  }

  void empty(Collection<Integer> lost) {
    harm(lost, (node, disk) -> disk.wipe());
    world.runFor(4 * SECOND);
  }

  List<SimulatedDisk> backUp() {
    return world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
  }

  GoneCommand beginToAccept(Collection<Integer> lost) {
    if (survivors.isEmpty()) {
      survivors.addAll(Inventory.takeAll(nodes, 300 * MILLI));
    }
    return new GoneCommand(nodes, new TreeSet<>(lost), DiskLoss.Declaration.ACCEPT_LOSS);
  }

  /** Returns once finals flow. All that the running nodes have now must be kept. */
  void acceptLoss(Collection<Integer> lost) {
    finish(beginToAccept(lost));
  }

  void finish(GoneCommand command) {
    command.awaitFinals();
    nodes.losses().accepted(survivors, List.of());
    survivors.clear();
  }

  List<Integer> holders(int lane) {
    return IntStream.of(world.layout().holders(lane)).boxed().toList();
  }

  List<Integer> owners(String key) {
    return IntStream.of(world.layout().owners(world.layout().partitionOf(key))).boxed().toList();
  }

  String keyWhoseOwners(Predicate<List<Integer>> test) {
    return IntStream.range(0, 1_000)
        .mapToObj(n -> "m" + n)
        .filter(key -> test.test(owners(key)))
        .findFirst()
        .orElseThrow();
  }

  Answer ask(int owner, Query query) {
    List<Answer> got = new ArrayList<>();
    nodes.querySender(owner).ask(owner, query, 3 * SECOND, got::add);
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    return got.get(0);
  }

  /** The status of the totals and their sum, such as "FINAL 1200", or the owner's other answer. */
  String read(int owner, String key, long window) {
    Answer answer = ask(owner, new Query.KeyResult(world.layout().partitionOf(key), key, window));
    return answer instanceof Answer.OneResult one
        ? one.result().totalsStatus() + " " + one.result().totals().sum()
        : answer.toString();
  }

  List<String> readOnAllOwners(String key, long window) {
    return owners(key).stream().map(owner -> read(owner, key, window)).toList();
  }

  /** A new event must become final after two horizons, and no promise may have been broken. */
  void end() {
    awaitWhole();
    world.runFor(world.layout().settings().recomputeMicros() + 3 * SECOND);
    assertThat(readOnAllOwners("last", save(0, "last", "last", 7))).containsOnly("FINAL 7");
    Inventory.takeAll(nodes, SECOND);
    nodes.checkResults();
  }
}
