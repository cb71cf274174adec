package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All disks of a lane come back after their loss was accepted, and nobody empties them. */
@Tag("slow")
class ReturningHoldersTest {
  /** The kind of {@code LOSS} message that has a participant save the record. */
  private static final int SAVE = 6;

  private BareCluster cluster;
  private World world;
  private List<Integer> lost;
  private int[] survivors;

  @Test
  void onceTheyHaveHeardOfItTheyNeitherSaveNorAnswerEvenAfterARestart() {
    boot(0, 1, 2, 3);
    List<SimulatedDisk> givenUp = loseAStatement();
    acceptTheLoss();
    long window = world.layout().settings().windowOf(world.nowMicros());
    List<Receipt> receipts = new ArrayList<>();
    send(survivors[0], receipts);
    world.runFor(3 * SECOND);
    assertThat(receipts.get(0)).isNotInstanceOf(Receipt.Refused.class);

    bringBack(lost, givenUp);
    assertThat(world.runUntil(() -> lost.stream().allMatch(this::asksToBeEmptied), 5 * SECOND))
        .isTrue();
    world.network().isolate(survivors);

    for (int start = 0; start < 2; start++) {
      assertAllRefused(receiptsOfTheLost());
      assertThat(lost).allMatch(this::asksToBeEmptied);
      assertThat(lost)
          .map(node -> totalAt(node, window))
          .hasOnlyElementsOfType(Answer.Unavailable.class);
      restartTheLost();
    }
  }

  @Test
  void oneThatHasHeardOfItTellsTheOthersAndOnlyAFurtherLossPutsThemToWork() {
    boot(0, 1, 2, 3);
    List<SimulatedDisk> givenUp = loseAStatement();
    acceptTheLoss();
    long window = world.layout().settings().windowOf(world.nowMicros());
    lost.forEach(node -> world.machine(node).crash());
    bringBack(lost.subList(0, 1), givenUp);
    cluster.await("the notice", () -> asksToBeEmptied(lost.get(0)));
    world.machine(survivors[0]).crash();

    bringBack(lost.subList(1, 3), givenUp);
    assertAllRefused(receiptsOfTheLost());
    assertThat(lost).allMatch(this::asksToBeEmptied);

    tellUntilFinalsFlow(Set.of(survivors[0]), Declaration.ACCEPT_LOSS);
    assertThat(cluster.node(0).lossRecords().incomplete().anywhere().totals().contains(window))
        .isTrue();
  }

  @Test
  void aProcessThatHearsOfItWhileItRunsSavesThatBeforeItExits() {
    boot(0, 1, 2, 0, 1, 2);
    List<Integer> halted = new ArrayList<>();
    world.onHalt((node, reason, cause) -> halted.add(node));
    Cancellable cut = giveUpWhileTheyRun();
    var records = cluster.node(survivors[0]).lossRecords();
    cut.cancel();
    assertThat(world.runUntil(() -> halted.containsAll(lost), 30 * SECOND)).isTrue();

    world.network().isolate(survivors);
    restartTheLost();

    assertAllRefused(receiptsOfTheLost());
    assertThat(lost).map(node -> cluster.node(node).lossRecords()).containsOnly(records);
  }

  @Test
  void ifTheyHaveNeverHeardOfItTheySaveNothingWithoutMostMembers() {
    boot(0, 1, 2, 0, 1, 2);
    assertAllRefused(receiptsWhereNoSurvivorIsHeard());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norInAClusterOfTooFewRegionsToSurviveOne(int secondRegion) {
    boot(0, secondRegion, 0, 0, 0, 0, 0);
    assertAllRefused(receiptsWhereNoSurvivorIsHeard());
  }

  @Test
  void theyCanBeEmptiedOneAtATime() {
    boot(0, 1, 2, 3);
    List<SimulatedDisk> givenUp = loseAStatement();
    acceptTheLoss();
    bringBack(lost, givenUp);
    cluster.await("the notices", () -> lost.stream().allMatch(this::asksToBeEmptied));

    for (int node : lost) {
      cluster.empty(Set.of(node));
      world.runFor(5 * SECOND);
    }

    assertThat(lost).noneMatch(this::asksToBeEmptied);
    assertThat(lost).map(node -> cluster.node(node).lossCount()).containsOnly(1);
  }

  @Test
  void norIfTheyAreMostMembersAndTheSurvivorsAreMoreThanMayFail() {
    boot(0, 1, 2, 3, 4, 5, 0);
    lost =
        IntStream.concat(IntStream.of(world.layout().holders(0)), IntStream.of(survivors[0]))
            .boxed()
            .toList();
    survivors = IntStream.of(survivors).skip(1).toArray();
    List<Receipt> receipts = receiptsWhereNoSurvivorIsHeard();
    assertThat(receipts).isNotEmpty();
    assertThatNoneNamesTheSurvivorsIdentity(receipts);
  }

  @Test
  void nodesThatHadStandInsBeforeAPowerCutAreNotWaitedFor() {
    boot(0, 1, 2, 3, 4, 5, 0, 1, 2);
    for (int node : List.of(4, 5)) {
      world.machine(node).crash();
      world.runFor(20 * SECOND);
    }
    List<Integer> running = List.copyOf(cluster.running());
    running.forEach(node -> world.machine(node).crash());
    running.forEach(node -> world.machine(node).start());

    cluster.await("finals", cluster::finalsFlow);
  }

  /** To them, this is a power cut after which one node stays dead. */
  @Test
  void norIfTheyAreMostMembers() {
    boot(0, 1, 2, 3);
    List<Receipt> receipts = receiptsWhereNoSurvivorIsHeard();
    assertThat(receipts).isNotEmpty();
    assertThatNoneNamesTheSurvivorsIdentity(receipts);
  }

  @Test
  void norIfTheyWereOnlyCutOffWhenTheyWereGivenUp() {
    boot(0, 1, 2, 0, 1, 2);
    giveUpWhileTheyRun();
    assertAllRefused(receiptsOfTheLost());
    assertThat(cluster.node(0).status().notReady().toString()).contains("no lease");
  }

  /** So few take themselves to be cut off, and count nobody as away. */
  @Test
  void norInOneRegion() {
    boot(0, 0, 0, 0, 0, 0, 0);
    giveUpWhileTheyRun();
    assertAllRefused(receiptsOfTheLost());
  }

  @Test
  void norDoHalfOfTheMembersSaveIfOnlyOneOfTheOthersHadFailedBefore() {
    boot(0, 1, 2, 0, 1, 2);
    int replaced = lost.get(1);
    world.machine(replaced).crash();
    world.runFor(20 * SECOND);
    lost = IntStream.of(requireNonNull(cluster.node(0).lanes().get(0)).holders()).boxed().toList();
    assertThat(lost).hasSize(3).doesNotContain(replaced);
    survivors = IntStream.range(0, 6).filter(node -> !lost.contains(node)).toArray();
    world.machine(replaced).start();

    assertAllRefused(receiptsWhereNoSurvivorIsHeard());
  }

  @Test
  void halfOfTheMembersGoOnAfterARestartOnceTheRestAreDeclaredGone() {
    boot(0, 1, 2, 0, 1, 2);
    for (int node : survivors) {
      world.machine(node).crash();
      world.runFor(15 * SECOND);
    }
    restartTheLost();
    world.runFor(10 * SECOND);
    assertThat(lost)
        .anyMatch(
            node ->
                cluster
                    .node(node)
                    .status()
                    .copies()
                    .missing()
                    .toString()
                    .contains("until most members"));
    assertThat(receiptsOfTheLost()).isNotEmpty().hasOnlyElementsOfType(Receipt.Saved.class);

    tellUntilFinalsFlow(LossStories.setOf(survivors), Declaration.GONE);

    assertThat(cluster.node(0).lossRecords().list()).isEmpty();
  }

  /** Node 0 is the coordinator. The record that the next ballot adopts makes the statement void. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aDiskThatComesBackBetweenTwoBallotsPassesNoLostStatementOn(int holder) {
    boot(0, 1, 2, 3);
    List<SimulatedDisk> givenUp = loseAStatement();
    int back = lost.get(holder);
    int slow = lost.get(1);
    Cancellable held =
        world
            .network()
            .drop(
                (from, to, message) ->
                    to == slow && message[0] == MessageTopic.LOSS.code() && message[1] == SAVE);
    cluster.tellAll(Set.copyOf(lost), Declaration.ACCEPT_LOSS);
    world.runFor(10 * SECOND);
    assertThat(cluster.node(0).status().notReady().toString())
        .contains("waits for node-" + slow + ".");

    bringBack(List.of(back), givenUp);
    world.machine(slow).crash();
    world.machine(slow).start();
    held.cancel();
    cluster.await("the record", () -> cluster.node(survivors[0]).lossCount() > 0);
    world.runFor(5 * SECOND);

    assertThat(world.machine(survivors[0]).host().layout().schema()).isEqualTo(Schema.EMPTY);
    assertThat(lost).filteredOn(this::asksToBeEmptied).containsExactly(back);
    // Its other disk may have had the only copy of a salvage.
    cluster.empty(Set.of(back));
    world.runFor(5 * SECOND);
    cluster.tellAll(Set.of(back), Declaration.ACCEPT_LOSS);
    acceptTheLoss();
  }

  private void boot(int... regions) {
    boot(Map.of("horizon", "5s"), regions);
  }

  private void boot(Map<String, String> settings, int... regions) {
    cluster = new BareCluster(Settings.of(settings), regions);
    world = cluster.world;
    lost = IntStream.of(world.layout().holders(0)).boxed().toList();
    survivors = IntStream.range(0, regions.length).filter(node -> !lost.contains(node)).toArray();
  }

  /** Returns the cut that keeps them from hearing of it. */
  private Cancellable giveUpWhileTheyRun() {
    Cancellable cut = world.network().isolate(survivors);
    for (int round = 0; round < 15; round++) {
      world.runFor(SECOND);
      for (int node : survivors) {
        cluster.on(
            node,
            one -> one.considerGone(Set.copyOf(lost), Declaration.ACCEPT_LOSS, true, loss -> {}));
      }
    }
    assertThat(cluster.node(survivors[0]).lossRecords().list()).isNotEmpty();
    return cut;
  }

  private boolean asksToBeEmptied(int node) {
    return cluster.node(node).status().notReady().stream()
        .anyMatch(why -> why.endsWith("start it empty."));
  }

  private List<Receipt> receiptsWhereNoSurvivorIsHeard() {
    List<SimulatedDisk> givenUp = loseTheDisks();
    world.runFor(5 * SECOND);
    acceptTheLoss();
    world.network().isolate(survivors);
    world.runFor(SECOND);
    bringBack(lost, givenUp);
    return receiptsOfTheLost();
  }

  private List<SimulatedDisk> loseAStatement() {
    world.machine(survivors[0]).crash();
    world.runFor(SECOND);
    String text = "ALTER TABLE events ADD card STRING";
    cluster.agree(
        SqlChange.compile(text, Schema.EMPTY, world.layout().settings(), world.nowMicros())
            .orElseThrow());
    world.runFor(SECOND);
    List<SimulatedDisk> givenUp = loseTheDisks();
    world.machine(survivors[0]).start();
    world.runFor(5 * SECOND);
    return givenUp;
  }

  private List<SimulatedDisk> loseTheDisks() {
    lost.forEach(node -> world.machine(node).crash());
    var givenUp = lost.stream().map(node -> world.machine(node).disk().snapshot()).toList();
    cluster.empty(Set.copyOf(lost));
    return givenUp;
  }

  private void acceptTheLoss() {
    tellUntilFinalsFlow(Set.copyOf(lost), Declaration.ACCEPT_LOSS);
    cluster.awaitWhole();
    cluster.awaitEndOfLoss();
    assertThat(world.machine(survivors[0]).host().layout().schema()).isEqualTo(Schema.EMPTY);
  }

  private void tellUntilFinalsFlow(Set<Integer> gone, Declaration word) {
    for (int round = 0; round < 30 && !cluster.finalsFlow(); round++) {
      cluster.tellAll(gone, word);
      world.runFor(SECOND);
    }
    cluster.await("finals", cluster::finalsFlow);
  }

  private void bringBack(List<Integer> nodes, List<SimulatedDisk> givenUp) {
    nodes.forEach(node -> world.machine(node).crash());
    for (int node : nodes) {
      world.machine(node).disk().rollBackTo(givenUp.get(lost.indexOf(node)));
      world.machine(node).start();
    }
  }

  private void restartTheLost() {
    lost.forEach(node -> world.machine(node).crash());
    lost.forEach(node -> world.machine(node).start());
  }

  private List<Receipt> receiptsOfTheLost() {
    List<Receipt> receipts = new ArrayList<>();
    for (int round = 0; round < 400; round++) {
      lost.stream().filter(cluster.running()::contains).forEach(node -> send(node, receipts));
      world.runFor(50 * MILLI);
    }
    return receipts;
  }

  private static void assertAllRefused(List<Receipt> receipts) {
    assertThat(receipts).isNotEmpty().hasOnlyElementsOfType(Receipt.Refused.class);
  }

  private void send(int node, List<Receipt> into) {
    EventWriter batch = new EventWriter(64);
    batch.add(
        Event.authorization(node + "-" + world.nowMicros(), "k", 5).withSent(world.nowMicros()));
    cluster.on(node, one -> one.submit(batch.batch(), receipts -> into.add(receipts.get(0))));
  }

  private Answer totalAt(int node, long window) {
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf("k"), "k", window);
    cluster.on(node, one -> one.querySender().ask(node, query, SECOND, answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.get(0);
  }

  /** Most members must go on, so they are another cluster than the survivors, and say so. */
  private void assertThatNoneNamesTheSurvivorsIdentity(List<Receipt> receipts) {
    Fork fork = cluster.node(survivors[0]).lossRecords().lastFork().orElseThrow();
    assertThat(cluster.node(survivors[0]).identity()).isEqualTo(fork.identity());
    assertThat(receipts)
        .filteredOn(receipt -> !(receipt instanceof Receipt.Refused))
        .allMatch(
            receipt -> receipt instanceof Receipt.Saved saved && saved.identity() == fork.parent());
  }
}
