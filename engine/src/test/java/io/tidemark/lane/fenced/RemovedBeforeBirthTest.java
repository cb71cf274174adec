package io.tidemark.lane.fenced;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.MessageTopic;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders of a joining node's lane are removed before its first leader. Times are simulated. */
@Tag("slow")
class RemovedBeforeBirthTest extends JoinerFixture {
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
  void aNodeJoinsThoughTheLostHoldersMayHaveHadALeader() {
    loseBothHoldersOnceTheyCouldElect();
    world.runFor(60 * SECOND);

    assertThat(world.layout().state(JOINER)).isEqualTo(MemberState.ACTIVE);
    awaitWholeNodesAndFinals();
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
}
