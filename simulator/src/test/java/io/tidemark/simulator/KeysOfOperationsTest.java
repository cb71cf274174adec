package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange.KeyUse;
import io.tidemark.cluster.MemberChange.Operation;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.KeyOutcome;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The law: a node that answers for a key names every use that was confirmed before it was asked.
 */
@Tag("slow")
class KeysOfOperationsTest {
  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "5s", "keep", "1m")), 0, 1, 2, 3, 4, 5);
  private final World world = cluster.world;

  @Test
  void ofTwoUsesAtOnceOneSeesTheOtherThoughAHoldKeepsFinalsBack() {
    cluster.on(1, node -> node.hold("h", world.nowMicros(), "token"));
    world.runFor(SECOND);
    List<KeyOutcome> outcomes = new ArrayList<>();
    cluster.on(1, node -> node.useKey(use(1), outcomes::add));
    cluster.on(4, node -> node.useKey(use(4), outcomes::add));
    world.runFor(2 * SECOND);

    assertThat(cluster.finalsFlow()).isFalse();
    assertThat(outcomes).hasSize(2).anyMatch(one -> valuesIn(one).containsAll(List.of(1L, 4L)));
    assertThat(world.layout().version()).isZero();
  }

  @Test
  void aNodeThatIsCutOffDoesNotAnswer() {
    Cancellable cut = world.network().isolate(5);
    world.runFor(2 * SECOND);
    save(0, 7);

    assertThat(read(5)).isInstanceOf(KeyOutcome.Refused.class);
    cut.cancel();
    cluster.awaitWhole();
    assertAllHave(7);
  }

  @Test
  void anEmptiedNodeDoesNotAnswerUntilItHasTheKeys() {
    save(0, 7);
    world.runFor(30 * SECOND);
    Cancellable deaf =
        world.network().drop((from, to, message) -> message[0] == MessageTopic.CHANGES.code());
    cluster.empty(Set.of(3));
    world.runFor(SECOND);

    for (int tries = 0; tries < 5; tries++) {
      if (read(3) instanceof KeyOutcome.Known known) {
        assertThat(valuesIn(known)).containsExactly(7L);
      }
    }
    deaf.cancel();
    cluster.awaitWhole();
    assertAllHave(7);
  }

  @Test
  void keysOutliveKeepARestartOfAllAJoinAndAnAcceptedLoss() {
    save(0, 1);
    world.runFor(150 * SECOND);
    save(0, 2);
    world.machines().forEach(machine -> machine.crash());
    world.machine(2).disk().wipe();
    world.machines().forEach(machine -> machine.start());
    world.runFor(SECOND);
    cluster.awaitWhole();
    assertAllHave(1, 2);

    cluster.agree(BareCluster.join(1));
    world.machine(6).start();
    world.runFor(10 * SECOND);
    cluster.awaitWhole();
    assertAllHave(1, 2);

    acceptALoss();
    assertAllHave(1, 2);
    assertThat(((KeyOutcome.Known) read(0)).losses()).isOne();

    // This node now starts from the record, which has no keys.
    cluster.empty(Set.of(4));
    world.runFor(10 * SECOND);
    cluster.awaitWhole();
    assertAllHave(1, 2);
  }

  /** It is too new to be on any disk but in its lane. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aKeyFromJustBeforeALossIsKept(int seconds) {
    world.runFor(seconds * SECOND);
    save(2, 1);
    world.runFor(SECOND);
    acceptALoss();

    assertAllHave(1);
  }

  @Test
  void twoNodesThatStartFromTheRecordOfALossDoNotTakeEachOthersWord() {
    save(0, 1);
    world.runFor(30 * SECOND);
    acceptALoss();
    Set<Integer> emptied = Set.of(0, apartFrom(0));
    Cancellable deaf =
        world
            .network()
            .drop(
                (from, to, message) ->
                    message[0] == MessageTopic.CHANGES.code() && !emptied.contains(from));
    cluster.empty(emptied);
    world.runFor(15 * SECOND);

    if (read(0) instanceof KeyOutcome.Known known) {
      assertThat(valuesIn(known)).containsExactly(1L);
    }
    deaf.cancel();
    cluster.awaitWhole();
    world.runFor(5 * SECOND);
    assertAllHave(1);
  }

  /** A node that shares no lane with that one. */
  private int apartFrom(int node) {
    return IntStream.range(0, 6)
        .filter(
            other ->
                IntStream.range(0, 6)
                    .mapToObj(lane -> IntStream.of(world.layout().holders(lane)).boxed().toList())
                    .noneMatch(holders -> holders.contains(node) && holders.contains(other)))
        .findFirst()
        .orElseThrow();
  }

  private void acceptALoss() {
    Set<Integer> lost = Set.of(0, world.layout().holders(0)[1]);
    cluster.empty(lost);
    world.runFor(6 * SECOND);
    cluster.await(
        "a record of the loss",
        () -> {
          cluster.tellAll(lost, DiskLoss.Declaration.ACCEPT_LOSS);
          return cluster.running().stream().allMatch(node -> cluster.node(node).lossCount() > 0);
        });
    cluster.await("finals", cluster::finalsFlow);
    cluster.awaitWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noAnswerLacksAConfirmedUseWhileNodesFail(int seed) {
    var random = new Random(seed);
    List<Long> confirmed = new ArrayList<>();
    long next = 0;
    for (int round = 0; round < 8; round++) {
      int victim = random.nextInt(6);
      Cancellable repair = fail(victim, random.nextInt(5));
      for (int step = 0; step < 60; step++) {
        if (step == 20) {
          repair.cancel();
        }
        int asked = random.nextBoolean() ? victim : random.nextInt(6);
        if (world.machine(asked).isUp()) {
          useAndJudge(asked, next++, confirmed);
        }
        world.runFor(random.nextInt(400) * MILLI);
      }
      cluster.awaitWhole();
    }
    assertThat(confirmed).hasSizeGreaterThan(100);
  }

  private void useAndJudge(int asked, long value, List<Long> confirmed) {
    List<Long> due = List.copyOf(confirmed);
    cluster.on(
        asked,
        node ->
            node.useKey(
                use(value),
                outcome -> {
                  if (outcome instanceof KeyOutcome.Known) {
                    assertThat(valuesIn(outcome)).contains(value).containsAll(due);
                    confirmed.add(value);
                  }
                }));
  }

  /** Returns what ends the fault. */
  private Cancellable fail(int victim, int kind) {
    if (kind == 0) {
      return world.network().isolate(victim);
    } else if (kind == 1) {
      world.machines().forEach(machine -> machine.crash());
      return () -> world.machines().forEach(machine -> machine.start());
    } else if (kind == 2) {
      cluster.on((victim + 1) % 6, node -> node.hold("h", world.nowMicros(), "token"));
    }
    world.machine(victim).crash();
    if (kind == 3) {
      world.machine(victim).disk().wipe();
    }
    return world.machine(victim)::start;
  }

  private void assertAllHave(long... values) {
    for (int node : cluster.running()) {
      assertThat(valuesIn(read(node)).stream().mapToLong(value -> value).toArray())
          .containsExactly(values);
    }
  }

  private void save(int asked, long value) {
    assertThat(valuesIn(call(asked, (node, done) -> node.useKey(use(value), done))))
        .contains(value);
  }

  private KeyOutcome read(int asked) {
    return call(asked, (node, done) -> node.readKey(Operation.FILE, "key", done));
  }

  private KeyOutcome call(int asked, BiConsumer<Node, Consumer<KeyOutcome>> call) {
    List<KeyOutcome> outcome = new ArrayList<>();
    cluster.on(asked, node -> call.accept(node, outcome::add));
    cluster.await("an answer", () -> !outcome.isEmpty());
    return outcome.get(0);
  }

  private static KeyUse use(long value) {
    return new KeyUse(Operation.FILE, "key", "token", List.of(value));
  }

  private static List<Long> valuesIn(KeyOutcome outcome) {
    assertThat(outcome).isInstanceOf(KeyOutcome.Known.class);
    return ((KeyOutcome.Known) outcome)
        .uses().stream().map(one -> ((KeyUse) one.change()).values().get(0)).toList();
  }
}
