package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders of a joining node's lane are removed before its first leader. Times are simulated. */
@Tag("slow")
class RemovedBeforeBirthTest {
  private static final int JOINER = 5;

  private final World world = new World(1, Cluster.standard(JOINER, Settings.DEFAULTS));
  private final Node[] nodes = new Node[JOINER + 1];

  @Test
  void theNodeJoinsWithoutOneOfThem() {
    remove(foundLaneWithoutReportsOf(1));

    await(() -> world.layout().state(JOINER) == MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
  }

  @Test
  void theRemovalOfBothWaitsUntilTheLaneHasMovedToOthers() {
    List<Integer> holders = foundLaneWithoutReportsOf(2);
    propose(new MemberChange.Leave(holders));
    world.runFor(60 * SECOND);
    assertThat(holders).allMatch(node -> world.layout().state(node) == MemberState.LEAVING);

    world.network().heal();

    awaitRemoval(holders);
    await(() -> world.layout().state(JOINER) == MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
  }

  @Test
  void aNodeThatHasLostBothSaysSo() {
    loseBothHoldersOnceTheyCouldElect();
    world.runFor(30 * SECOND);

    assertThat(nodes[JOINER].status().toString()).contains("Remove this node, and add another.");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatHasLostBothCanBeRemoved(boolean isBlank) {
    lose(foundLane(2, report -> isBlank || report.is(HolderReport.VOTES)));
    world.runFor(5 * SECOND);

    remove(List.of(JOINER));
    awaitWholeNodesAndFinals();
  }

  @Test
  void aNodeThatHasLostBothJoinsAllTheSame() {
    loseBothHolders();
    world.runFor(60 * SECOND);

    assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
  }

  @Test
  void soDoesOneThatWasDownWhileBothWereRemoved() {
    List<Integer> holders = foundLaneWithoutReportsOf(2);
    world.machine(JOINER).crash();
    remove(holders);

    world.machine(JOINER).start();

    await(() -> world.layout().state(JOINER) == MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
  }

  /** The joining node's disk may be old, and the silent member the only one to know of a leader. */
  @Test
  void butOnlyOnceEveryMemberHasDeniedALeader() {
    world.machine(leaveItWaitingForASilentMember()).resume();

    await(() -> world.layout().state(JOINER) == MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
  }

  @Test
  void whileItWaitsItCanBeRemoved() {
    int silent = leaveItWaitingForASilentMember();
    world.machine(silent).kill();

    remove(List.of(JOINER));

    world.machine(silent).start();
    awaitWholeNodesAndFinals();
  }

  private int leaveItWaitingForASilentMember() {
    List<Integer> holders = foundLaneWithoutReportsOf(2);
    world.machine(JOINER).crash();
    remove(holders);
    List<Integer> usual = LaneConfiguration.listOf(world.layout().holders(JOINER));
    int silent =
        IntStream.of(world.layout().members())
            .filter(node -> !usual.contains(node))
            .findFirst()
            .orElseThrow();
    world.machine(silent).pause();
    world.machine(JOINER).start();
    world.runFor(30 * SECOND);
    assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.JOINING);
    assertThat(nodes[JOINER].status().toString())
        .contains("Start " + world.layout().cluster().name(silent));
    return silent;
  }

  @Test
  void aLeaderThatSleptThroughTheLossOfBothStopsNoFinal() {
    lose(pauseItAtItsFirstCommit());

    world.machine(JOINER).resume();
    world.runFor(20 * SECOND);

    int founder = world.layout().members()[0];
    assertThat(nodes[founder].status().frontier()).isGreaterThan(world.nowMicros() - 5 * SECOND);
  }

  /** The others are kept from moving the lane away. Returns the other holders. */
  private List<Integer> pauseItAtItsFirstCommit() {
    List<Integer> holders = addNode(2);
    world.machine(JOINER).start();
    while (nodes[JOINER] == null
        || nodes[JOINER].status().copies().stored().stream().noneMatch(c -> c.lane() == JOINER)) {
      world.runFor(5 * MILLI);
    }
    world.machine(JOINER).pause();
    world.network().drop((from, to, message) -> holders.contains(from) && isOfItsLane(message));
    return holders;
  }

  private static boolean isOfItsLane(byte[] message) {
    if (message[0] != MessageTopic.LANE.code()) {
      return false;
    }
    WireReader in = new WireReader(message);
    in.varint();
    return LaneMessageHeader.read(in).lane() == JOINER;
  }

  @Test
  void aNodeJoinsThoughTheLostHoldersMayHaveHadALeader() {
    loseBothHoldersOnceTheyCouldElect();
    world.runFor(60 * SECOND);

    KnownBug.expectFailure(
        "joiner-loses-most-holders",
        () -> assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.ACTIVE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatHasLostBothJoinsOnceTheirLossIsAccepted(boolean isBlank) {
    lose(foundLane(2, report -> isBlank || report.is(HolderReport.VOTES)));

    await(
        () -> {
          for (int node : world.layout().members()) {
            world
                .machine(node)
                .host()
                .loop()
                .execute(
                    () ->
                        nodes[node].considerGone(
                            Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, true, loss -> {}));
          }
          return world.layout().state(JOINER) == MemberState.ACTIVE;
        });
    awaitWholeNodesAndFinals();
    assertThat(nodes[JOINER].lossRecords().incomplete().anywhere().pairs().isEmpty()).isTrue();
  }

  private void loseBothHolders() {
    lose(foundLaneWithoutReportsOf(2));
  }

  /** The joining node is admitted, and says so. For all that it knows, the two have then voted. */
  private void loseBothHoldersOnceTheyCouldElect() {
    lose(foundLane(2, report -> report.is(HolderReport.VOTES)));
  }

  /** They die one after the other, so that the other lanes go on. */
  private void lose(List<Integer> holders) {
    for (int node : holders) {
      world.machine(node).kill();
      world.runFor(15 * SECOND);
    }
    remove(holders);
  }

  /** They answer hellos, so the lane is founded with them, but their reports never arrive. */
  private List<Integer> foundLaneWithoutReportsOf(int count) {
    return foundLane(count, report -> true);
  }

  private List<Integer> foundLane(int count, Predicate<HolderReport> isLost) {
    List<Integer> leaving = addNode(count);
    world
        .network()
        .drop((from, to, message) -> leaving.contains(from) && isReport(message, isLost));
    world.machine(JOINER).start();
    world.runFor(5 * SECOND);
    assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.JOINING);
    return leaving;
  }

  /** It is not started yet. Returns so many of the other holders of its lane. */
  private List<Integer> addNode(int count) {
    world.boot(host -> (nodes[host.self()] = Node.open(host))::receive);
    world.runFor(3 * SECOND);
    propose(new MemberChange.Join(List.of(new MemberChange.Joiner("late", 0, Map.of()))));
    await(() -> world.layout().cluster().size() > JOINER);
    return LaneConfiguration.listOf(world.layout().holders(JOINER)).subList(1, 1 + count);
  }

  private static boolean isReport(byte[] message, Predicate<HolderReport> test) {
    if (message[0] != MessageTopic.LANE.code()) {
      return false;
    }
    WireReader in = new WireReader(message);
    in.varint();
    LaneMessageHeader header = LaneMessageHeader.read(in);
    if (header.lane() != JOINER || header.kind() != LaneMessageHeader.Kind.REPORT) {
      return false;
    }
    SessionHeader.read(in);
    return test.test(HolderReport.read(in));
  }

  private void remove(List<Integer> leaving) {
    propose(new MemberChange.Leave(leaving));
    awaitRemoval(leaving);
  }

  private void awaitRemoval(List<Integer> leaving) {
    await(() -> leaving.stream().noneMatch(world.layout()::isMember));
    // A removed node may run on for a while, and must not halt as one whose disk is lost.
    world.runFor(3 * SECOND);
    leaving.forEach(node -> world.machine(node).kill());
  }

  private void propose(MemberChange change) {
    int running =
        IntStream.of(world.layout().members())
            .filter(node -> world.machine(node).isUp())
            .findFirst()
            .orElseThrow();
    nodes[running].propose(change, outcome -> {});
  }

  private void awaitWholeNodesAndFinals() {
    long laterMicros = world.nowMicros() + 10 * SECOND;
    await(
        () ->
            IntStream.of(world.layout().members())
                .mapToObj(node -> nodes[node].status())
                .allMatch(status -> status.whole() && status.frontier() > laterMicros));
  }

  private void await(BooleanSupplier done) {
    for (int second = 0; second < 120 && !done.getAsBoolean(); second++) {
      world.runFor(SECOND);
    }
    assertThat(done.getAsBoolean()).isTrue();
  }
}
