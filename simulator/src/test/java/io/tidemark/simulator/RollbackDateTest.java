package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.lane.CommitPoint;
import io.tidemark.lane.store.JournalReader;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A lane's holders go back to snapshots unnoticed, and run on while the only witness is away. The
 * loss must begin before the snapshots, but not long before. All times are simulated.
 */
@Tag("slow")
class RollbackDateTest {
  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("horizon", "5m")), 0, 1, 2, 3);
  private final World world = cluster.world;
  private final List<Integer> reverted = IntStream.of(world.layout().holders(0)).boxed().toList();
  private final int witness = IntStream.range(0, 4).filter(n -> !reverted.contains(n)).sum();
  private long soundMicros;
  private long snapshotMicros;
  private List<SimulatedDisk> snapshots = List.of();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldKeepsLaterTermsFromPassingTheWitnessesFrontier(boolean isHeldInSnapshot) {
    runLongTerm();
    if (isHeldInSnapshot) {
      hold(world.nowMicros());
      world.runFor(20 * SECOND);
    }
    takeSnapshots();
    long heldMicros = world.nowMicros() + (isHeldInSnapshot ? -15 : 25) * SECOND;
    hold(heldMicros);
    IntStream.range(0, 4).forEach(turn -> changeLeaders());
    revert();

    runWithoutWitness(heldMicros, 15 * SECOND);
    runWithoutWitness(heldMicros, 60 * SECOND);
    world.machine(witness).start();
    world.runFor(15 * SECOND);

    assertThatTheLaneHasStoppedBeforeTheSnapshots();
  }

  @Test
  void aLaneThatIsStillShortOfTheWitnessesEntryIsFoundOutAtAnElection() {
    runOnShortOfTheWitness();
    world.machine(witness).start();
    world.runFor(5 * SECOND);
    changeLeaders();

    assertThatTheLaneHasStoppedBeforeTheSnapshots();
  }

  @Test
  void orWhileALossIsRecorded() throws IOException {
    runOnShortOfTheWitness();
    world.machine(witness).start();
    world.runFor(5 * SECOND);
    assertThat(stoppedLanes()).isNotEmpty().noneMatch(tail -> tail.lane() == 0);
    long committed = committedInSnapshots();

    acceptLoss();

    assertThat(cluster.node(0).lossRecords().endingsOf(0))
        .singleElement()
        .satisfies(ending -> assertThat(ending.kept()).isBetween(committed - 10, committed + 10));
  }

  @Test
  void aLeadersClockThatWentBackTooIsOutvoted() {
    runOnWithClocksOfTheSnapshots(List.of(0));

    assertThatTheLaneHasStoppedBeforeTheSnapshots();
  }

  @Test
  void norDoesALaterTermLookSoundIfAllClocksWentBack() {
    runOnWithClocksOfTheSnapshots(reverted);

    assertThatTheLaneHasStoppedBeforeTheSnapshots();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryAloneStopsTheLaneAndItsWitnessThenDatesTheLoss(boolean isRemovalKnown) {
    changeLeadersAfterSnapshots();
    CommitPoint closing = closeLane();
    Layout removed = world.layout();
    revert();
    runWithoutWitness(15 * SECOND);
    runWithoutWitness(60 * SECOND);

    // The witness has become a holder here. In a larger cluster, this may be all that gossip
    // brings.
    for (int holder : reverted) {
      cluster.on(
          holder,
          node ->
              node.learn(
                  isRemovalKnown ? removed : world.machine(holder).host().layout(),
                  node.descent()));
      cluster.on(holder, node -> node.lanes().check(0, closing));
    }
    world.runFor(5 * SECOND);

    assertThat(lostFromMicros()).isEqualTo(Micros.BEGINNING);

    world.machine(witness).start();
    world.runFor(15 * SECOND);

    assertThat(lostFromMicros()).isBetween(soundMicros, snapshotMicros);
  }

  /** The holders have seen the lane run on, and so must not take the old entry for its sequel. */
  @Test
  void aWitnessThatOnlyGossipsAndIsThenLostLeavesNoLostWindowFinal() {
    runOnShortOfTheWitness();
    world
        .network()
        .drop((from, to, message) -> from == witness && message[0] != MessageTopic.GOSSIP.code());
    world.machine(witness).start();
    world.runFor(5 * SECOND);
    world.machine(witness).crash();
    world.runFor(20 * SECOND);

    cluster.tellAll(Set.of(0, 1, 2, 3), DiskLoss.Declaration.ACCEPT_LOSS);
    cluster.await("a record", () -> !cluster.node(0).lossRecords().agreed().isEmpty());

    assertThat(cluster.node(0).lossRecords().endingsOf(0))
        .singleElement()
        .satisfies(ending -> assertThat(ending.kept()).isLessThanOrEqualTo(committedInSnapshots()));
  }

  @Test
  void gossipThatIsHeldUpUntilAfterTheRevertDoesNotMoveTheCut() throws IOException {
    runLongTerm();
    takeSnapshots();
    long heldMicros = world.nowMicros() + 40 * SECOND;
    hold(heldMicros);
    IntStream.range(0, 10).forEach(turn -> changeLeaders());
    world.network().slowSending(witness, 16 * SECOND);
    world
        .network()
        .drop((from, to, message) -> from == witness && message[0] != MessageTopic.GOSSIP.code());
    world.runFor(SECOND);
    revert();
    runWithoutWitness(heldMicros, 20 * SECOND);
    world.runFor(20 * SECOND);

    cluster.tellAll(Set.of(0, 1, 2, 3), DiskLoss.Declaration.ACCEPT_LOSS);
    cluster.await("a record", () -> !cluster.node(0).lossRecords().agreed().isEmpty());
    long kept = cluster.node(0).lossRecords().endingsOf(0).get(0).kept();

    assertThat(kept).isLessThanOrEqualTo(committedInSnapshots());
  }

  /** Both runs begin the same term at the same entry, with the same bytes. */
  @Test
  void snapshotsOfAStoppedClusterAreDatedToo() {
    runLongTerm();
    world.machines().forEach(SimulatedMachine::crash);
    takeSnapshots();
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(60 * SECOND);
    revert();
    runWithoutWitness(30 * SECOND);
    runWithoutWitness(60 * SECOND);
    world.machine(witness).start();
    world.runFor(15 * SECOND);

    assertThat(lostFromMicros()).isBetween(soundMicros - 10 * SECOND, snapshotMicros);
  }

  @Test
  void aRemovalThatIsRevertedAndFoundOutAtOnceCostsNoEarlierWindows() {
    changeLeadersAfterSnapshots();
    // If the witness became a holder first, it would have the lane's end, and nothing would go
    // back.
    Cancellable keptOut =
        world
            .network()
            .drop(
                (from, to, message) ->
                    to == witness && message[0] == MessageTopic.LANE.code() && message[1] == 0);
    closeLane();
    revert();
    keptOut.cancel();
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(15 * SECOND);
    assertThatTheLaneHasStoppedBeforeTheSnapshots();
  }

  private void changeLeadersAfterSnapshots() {
    runLongTerm();
    takeSnapshots();
    IntStream.range(0, 4).forEach(turn -> changeLeaders());
  }

  private CommitPoint closeLane() {
    cluster.agreeAt(witness, new MemberChange.Leave(List.of(0)));
    cluster.await("a closed lane", () -> closingEntry().isPresent());
    return closingEntry().orElseThrow();
  }

  private Optional<CommitPoint> closingEntry() {
    return cluster.node(witness).lanes().evidence(0).stream()
        .filter(entry -> entry.frontierMicros() == Micros.NEVER)
        .findFirst();
  }

  private void runOnWithClocksOfTheSnapshots(List<Integer> slow) {
    runLongTerm();
    takeSnapshots();
    IntStream.range(0, 4).forEach(turn -> changeLeaders());
    revert();
    long offsetMicros = snapshotMicros - world.nowMicros();
    slow.forEach(node -> world.machine(node).setClock(offsetMicros, Micros.MILLI, 0));
    runWithoutWitness(20 * SECOND);
    runWithoutWitness(90 * SECOND);
    slow.forEach(node -> world.machine(node).setClock(0, Micros.MILLI, 0));
    world.machine(witness).start();
    world.runFor(15 * SECOND);
  }

  private long lostFromMicros() {
    return stoppedLanes().stream()
        .filter(tail -> tail.lane() == 0)
        .findFirst()
        .orElseThrow()
        .fromMicros();
  }

  /** Neither the lane's term, nor its length, nor its frontier reaches what the witness saw. */
  private void runOnShortOfTheWitness() {
    runLongTerm();
    takeSnapshots();
    long heldMicros = world.nowMicros() + 40 * SECOND;
    hold(heldMicros);
    IntStream.range(0, 10).forEach(turn -> changeLeaders());
    revert();
    runWithoutWitness(heldMicros, 15 * SECOND);
  }

  private void runLongTerm() {
    soundMicros = world.nowMicros();
    world.runFor(20 * SECOND);
  }

  private void takeSnapshots() {
    snapshotMicros = world.nowMicros();
    snapshots = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
  }

  private long committedInSnapshots() throws IOException {
    return JournalReader.open(snapshots.get(0).snapshot()).lane(0).committed();
  }

  private void revert() {
    world.machines().forEach(SimulatedMachine::crash);
    // Gossip that is still on its way would give the lane away.
    world.runFor(2 * SECOND);
    reverted.forEach(node -> world.machine(node).disk().rollBackTo(snapshots.get(node)));
  }

  private void restartWithoutWitness() {
    cluster.running().forEach(node -> world.machine(node).crash());
    reverted.forEach(node -> world.machine(node).start());
  }

  private void runWithoutWitness(long forMicros) {
    restartWithoutWitness();
    world.runFor(forMicros);
  }

  private void runWithoutWitness(long heldMicros, long forMicros) {
    restartWithoutWitness();
    for (long endMicros = world.nowMicros() + forMicros; world.nowMicros() < endMicros; ) {
      hold(heldMicros);
      world.runFor(SECOND / 10);
    }
  }

  private void hold(long fromMicros) {
    for (int number : cluster.running()) {
      cluster.on(number, node -> node.hold("backlog", fromMicros, "token"));
    }
  }

  private void changeLeaders() {
    world.network().isolate(0);
    world.runFor(2 * SECOND);
    world.network().heal();
    world.runFor(6 * SECOND);
  }

  private List<DiskLoss.Tail> stoppedLanes() {
    return cluster.tellAll(Set.copyOf(reverted), DiskLoss.Declaration.DRY_RUN).get(0).tails();
  }

  private void assertThatTheLaneHasStoppedBeforeTheSnapshots() {
    assertThat(stoppedLanes())
        .filteredOn(tail -> tail.lane() == 0)
        .singleElement()
        .satisfies(tail -> assertThat(tail.fromMicros()).isBetween(soundMicros, snapshotMicros));
    acceptLoss();
  }

  private void acceptLoss() {
    cluster.tellAll(Set.copyOf(reverted), DiskLoss.Declaration.ACCEPT_LOSS);
    cluster.await("a record", () -> !cluster.node(0).lossRecords().agreed().isEmpty());
    cluster.awaitWhole();
    cluster.running().forEach(one -> cluster.on(one, node -> node.liftHold("backlog", "token")));
    cluster.await("finals", cluster::finalsFlow);
    var incomplete = cluster.node(0).lossRecords().incomplete().anywhere().totals();
    assertThat(incomplete.contains(snapshotMicros)).as("%s", incomplete).isTrue();
    assertThat(incomplete.contains(soundMicros)).as("%s", incomplete).isFalse();
  }
}
