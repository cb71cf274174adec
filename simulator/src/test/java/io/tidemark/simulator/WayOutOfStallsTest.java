package io.tidemark.simulator;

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
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * From every stall, an operator can get out with the machines that are left and new, empty ones.
 * Each story first shows that waiting alone does not end its stall. All times are simulated.
 */
@Tag("slow")
class WayOutOfStallsTest {
  private static final long TIMEOUT_MICROS = 60 * SECOND;

  private World world;
  private Node[] nodes;

  /** The lanes move to the three regions that are left before those restart. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void halfOfTheRegionsGoOneAfterAnother(boolean powerCutBeforeRemoval) {
    boot(6);
    Set<Integer> gone = Set.of(1, 4, 5);
    for (int node : List.of(5, 4, 1)) {
      world.machine(node).crash();
      world.runFor(12 * SECOND);
    }
    cutPower();
    assertStalls();
    assertThat(BareCluster.diagnose(world, 0, nodes[0], Set.of()).toString())
        .contains("tidemark recover lost");

    declareGoneUntilFinalsFlow(gone);
    if (powerCutBeforeRemoval) {
      cutPower();
      awaitFinals(() -> {});
    }
    remove(gone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void halfOfTheRegionsGoAtOnce(boolean othersRestart) {
    boot(6);
    Set<Integer> gone = Set.of(1, 4, 5);
    lose(gone, othersRestart);
    assertStalls();

    declareGoneUntilFinalsFlow(gone);
    remove(gone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fourOfSixNodesAreReplacedByEmptyOnes(boolean othersRestart) {
    boot(6);
    Set<Integer> gone = Set.of(0, 1, 2, 3);
    lose(gone, othersRestart);
    startEmpty(gone);
    assertStalls();

    declareGoneUntilFinalsFlow(gone);
    assertAllAreWholeAndSaveEvents();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fourOfSixNodesGoAndOnlyOneIsReplaced(boolean othersRestart) {
    boot(6);
    Set<Integer> gone = Set.of(0, 1, 2, 3);
    lose(gone, othersRestart);
    startEmpty(Set.of(2));
    assertStalls();

    declareGoneUntilFinalsFlow(gone);
    remove(Set.of(0, 1, 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOfThreeNodesAreReplacedByEmptyOnes(boolean otherRestarts) {
    boot(3);
    Set<Integer> gone = Set.of(0, 1);
    lose(gone, otherRestarts);
    startEmpty(gone);
    assertStalls();

    declareGoneUntilFinalsFlow(gone);
    assertAllAreWholeAndSaveEvents();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOfThreeNodesAreDeclaredGoneBeforeTheirReplacementsStart(boolean otherRestarts) {
    boot(3);
    Set<Integer> gone = Set.of(0, 1);
    lose(gone, otherRestarts);
    assertStalls();
    acceptLoss(nodes[2], gone);
    assertStalls();

    startEmpty(gone);
    declareGoneUntilFinalsFlow(gone);
    assertAllAreWholeAndSaveEvents();
  }

  /** A node that does not hold a lane first hears of its old holders, and must ask again. */
  @Test
  void twoOfSixNodesGoAndTheOthersRestartBeforeALaneIsEnded() {
    boot(6);
    Set<Integer> gone = Set.of(1, 2);
    for (int node : List.of(1, 2)) {
      world.machine(node).crash();
      world.runFor(2 * SECOND);
    }
    cutPower();
    assertStalls();

    declareGoneUntilFinalsFlow(gone);
    remove(gone);
  }

  /** Seeds 238 and 411 lose all holders of a lane, of which the others knew only the founding. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 238, 411})
  void anyNodesGoAtAnyPaceAndSomeAreReplaced(long seed) {
    Random random = new Random(seed * 7919 + 13);
    random.nextInt();
    int size = new int[] {3, 4, 5, 6, 6, 6, 7, 9, 12}[random.nextInt(9)];
    boot(size, seed);
    List<Integer> order = new ArrayList<>(IntStream.range(0, size).boxed().toList());
    Collections.shuffle(order, random);
    List<Integer> lost = order.subList(0, 1 + random.nextInt(size - 1));
    int needed = Math.max(0, 3 - (size - lost.size()));
    int replaced =
        random.nextBoolean() ? needed : needed + random.nextInt(lost.size() - needed + 1);
    long gapMicros = new long[] {0, 0, 2, 7, 12}[random.nextInt(5)] * SECOND;
    Set<Integer> gone = new TreeSet<>(lost);

    for (int node : lost) {
      world.machine(node).crash();
      world.runFor(gapMicros);
    }
    if (random.nextBoolean()) {
      cutPower();
    }
    world.runFor(10 * SECOND);
    if (random.nextInt(4) == 0) {
      running().forEach(node -> acceptLoss(node, gone));
      world.runFor(5 * SECOND);
    }
    startEmpty(new TreeSet<>(lost.subList(0, replaced)));
    world.runFor(5 * SECOND);
    declareGoneUntilFinalsFlow(gone);
    if (random.nextInt(3) == 0) {
      cutPower();
      declareGoneUntilFinalsFlow(gone);
    }
    if (replaced == lost.size()) {
      assertAllAreWholeAndSaveEvents();
    } else {
      world.runFor(3 * SECOND);
      remove(new TreeSet<>(lost.subList(replaced, lost.size())));
    }
  }

  private void boot(int size) {
    boot(size, 1);
  }

  private void boot(int size, long seed) {
    world = new World(seed, Cluster.standard(size, Settings.of(Map.of("horizon", "2s"))));
    nodes = new Node[size];
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    assertAllAreWholeAndSaveEvents();
  }

  private void lose(Set<Integer> gone, boolean othersRestart) {
    gone.stream().sorted().forEach(node -> world.machine(node).crash());
    if (othersRestart) {
      cutPower();
    }
  }

  private void startEmpty(Set<Integer> replaced) {
    for (int node : replaced.stream().sorted().toList()) {
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
  }

  private void cutPower() {
    List<SimulatedMachine> running =
        world.machines().stream().filter(SimulatedMachine::isUp).toList();
    running.forEach(SimulatedMachine::crash);
    running.forEach(SimulatedMachine::start);
  }

  private void assertStalls() {
    long since = world.nowMicros();
    world.runFor(40 * SECOND);
    assertThat(running()).allMatch(node -> node.status().frontier() < since + SECOND);
  }

  /** As {@code recover lost} does, it tells all nodes again and again. */
  private void declareGoneUntilFinalsFlow(Set<Integer> gone) {
    awaitFinals(() -> running().forEach(node -> acceptLoss(node, gone)));
  }

  private static void acceptLoss(Node node, Set<Integer> gone) {
    node.considerGone(gone, DiskLoss.Declaration.ACCEPT_LOSS, true, loss -> {});
  }

  private void awaitFinals(Runnable everySecond) {
    long since = world.nowMicros();
    await(
        "finals",
        everySecond,
        () ->
            running().stream()
                .allMatch(node -> node.status().ready() && node.status().frontier() > since));
  }

  private void remove(Set<Integer> gone) {
    running()
        .get(0)
        .propose(new MemberChange.Leave(gone.stream().sorted().toList()), outcome -> {});
    await(
        "the removal",
        () -> {},
        () -> gone.stream().allMatch(node -> world.layout().state(node) == MemberState.REMOVED));
    assertAllAreWholeAndSaveEvents();
  }

  private void assertAllAreWholeAndSaveEvents() {
    await("all to be whole", () -> {}, () -> running().stream().allMatch(n -> n.status().whole()));
    world.runFor(2 * SECOND);
    List<Receipt> receipts = new ArrayList<>();
    for (Node node : running()) {
      EventWriter events = new EventWriter(64);
      events.add(
          Event.signal(node.status().node() + "-" + world.nowMicros(), "key")
              .withSent(world.nowMicros()));
      node.submit(events.batch(), batch -> receipts.add(batch.get(0)));
    }
    world.runFor(2 * SECOND);
    assertThat(receipts).hasSameSizeAs(running()).hasOnlyElementsOfType(Receipt.Saved.class);
    awaitFinals(() -> {});
  }

  private void await(String goal, Runnable everySecond, BooleanSupplier done) {
    for (long end = world.nowMicros() + TIMEOUT_MICROS;
        !done.getAsBoolean();
        world.runFor(SECOND)) {
      assertThat(world.nowMicros()).as(() -> "waiting for " + goal + complaints()).isLessThan(end);
      everySecond.run();
    }
  }

  private String complaints() {
    StringBuilder text = new StringBuilder();
    for (Node node : running()) {
      var status = node.status();
      text.append(
          "%n%s: held back by %s, %s %s"
              .formatted(
                  status.node(),
                  status.heldBackBy(),
                  status.notReady(),
                  status.copies().missing()));
    }
    return text.toString();
  }

  private List<Node> running() {
    return world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .map(one -> nodes[one.node()])
        .toList();
  }
}
