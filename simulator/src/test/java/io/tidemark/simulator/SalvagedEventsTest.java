package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.host.SizeLimit;
import io.tidemark.lane.store.Journal;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.Stage;
import io.tidemark.testkit.world.SimulatedMachine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that only owners still had, and their resends, count once and alike on all owners. */
@Tag("slow")
class SalvagedEventsTest extends LossStories {
  @ParameterizedTest
  @ValueSource(strings = {"later", "after a restart", "after a refill"})
  void allOwnersGiveTheSamePairsWithinReachOfASalvagedSignal(String when) {
    boot(
        4,
        Journal.SEGMENT_BYTES,
        SizeLimit::usual,
        Map.of("horizon", "40s", "within", "40s", "away_after", "15s"));
    saveAndLose(Event.signal("gone", KEY).withSent(world.nowMicros()));
    tell(false, strangerToKey(), otherHolders(strangerToKey())[0]);
    world.runFor(5 * SECOND);
    if (when.equals("after a restart")) {
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
    } else if (when.equals("after a refill")) {
      empty(otherHolders(strangerToKey())[1]);
    }
    world.runFor(5 * SECOND);
    long window = save(fedOwner(), "later", 7);
    world.runFor(45 * SECOND);

    var pairs =
        IntStream.of(ownersOfKey())
            .mapToObj(owner -> ((Answer.OneResult) result(owner, window)).result())
            .distinct()
            .toList();
    assertThat(pairs).allMatch(one -> one.settled() == Stage.FINAL);
    assertThat(pairs).hasSize(1);
    assertThat(pairs.get(0).pairs().possible()).isOne();

    int partition = world.layout().partitionOf(KEY);
    Query list = new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 10);
    for (int seconds : List.of(0, 60)) {
      world.runFor(seconds * SECOND);
      for (int owner : ownersOfKey()) {
        assertThat(ask(owner, list))
            .as("node %d, %d s later", owner, seconds)
            .matches(answer -> answer instanceof Answer.PairPage page && page.pairs().size() == 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"later", "before the word", "after a restart", "after a refill"})
  void noOwnerCountsAResendWhoseFirstCopyWasSalvaged(String when) {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "60s", "away_after", "15s"));
    int fed = fedOwner();
    int[] others = otherHolders(strangerToKey());
    int[] lost = {strangerToKey(), others[0]};
    Event gone = Event.authorization("gone", KEY, 1200).withSent(world.nowMicros());
    long first = saveAndLose(gone);
    boolean early = when.equals("before the word");
    long resent = early ? save(fed, gone) : 0;
    tell(false, lost);
    awaitWhole();
    world.runFor(5 * SECOND);
    if (when.equals("after a restart")) {
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
    } else if (when.equals("after a refill")) {
      empty(others[1]);
    }
    awaitWhole();

    resent = early ? resent : save(fed, gone);
    world.runFor(5 * SECOND);
    long third = save(fed, gone);

    for (int owner : ownersOfKey()) {
      assertThat(settledSum(resent, owner)).as("node %d", owner).isZero();
      assertThat(settledSum(third, owner)).as("node %d", owner).isZero();
      assertThat(settledSum(first, owner)).as("node %d", owner).isEqualTo(1200);
    }
  }

  /** The loss is accepted so soon that a relay still has the lost entry when the lanes are read. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void allOwnersCountOnceThoughARelayHadTheLostCopy(int survivor) {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "60s", "away_after", "15s"));
    int lane = strangerToKey();
    int[] lost = {lane, otherHolders(lane)[1 - survivor]};
    world.network().isolate(otherHolders(lane)[survivor]);
    world.runFor(3 * SECOND);
    Event gone = Event.authorization("gone", KEY, 1200).withSent(world.nowMicros());
    long first = save(lane, gone);
    world.runFor(SECOND / 2);
    IntStream.of(lost).forEach(this::empty);
    world.network().heal();
    world.runFor(SECOND / 2);
    tell(false, lost);

    long resent = save(fedOwner(), gone);

    awaitWhole();
    long inFirst = settledSum(first, fedOwner());
    assertThatAllOwnersCount(first, inFirst);
    assertThatAllOwnersCount(resent, 1200 - inFirst);
  }

  @Test
  void aResendAfterALaneHasLostAllItsEntriesCostsNoLaterFinal() {
    boot(4, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "100s"));
    int survivor = fedOwner();
    Event old = Event.authorization("old", KEY, 1200).withSent(world.nowMicros());
    save(survivor, old);
    world.runFor(5 * SECOND);
    loseAndAccept(world.layout().holders(strangerToKey()));
    world.runFor(10 * SECOND);

    long resent = save(survivor, old);
    world.runFor(5 * SECOND);
    long window = save(survivor, "new", 7);
    world.runFor(5 * SECOND);

    assertIncomplete(resent, 0);
    assertIncomplete(window, 7);
    assertThatNewEventsBecomeFinal(survivor);
  }

  /** One of the two surviving owners is cut off while the other is fed the lane's last entry. */
  @Test
  void twoOwnersAgreeOnAResendAfterALaneHasLostAllItsEntries() {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "100s"));
    int lane =
        IntStream.range(0, 5)
            .filter(one -> ownersOutside(one).length == 2)
            .findFirst()
            .orElseThrow();
    int[] owners = ownersOutside(lane);
    int fed = owners[0];
    int cutOff = owners[1];
    world.network().isolate(cutOff);
    world.runFor(3 * SECOND);
    Event gone = Event.authorization("gone", KEY, 1200).withSent(world.nowMicros());
    long first = save(lane, gone);
    assertThat(finalSum(first, fed)).isEqualTo(1200);
    loseHealAndAccept(world.layout().holders(lane));
    world.runFor(10 * SECOND);

    long resent = save(fed, gone);

    assertIncomplete(resent, 0);
    assertThatAllOwnersCount(first, 1200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aSignalFromBeforeALaneLostAllItsHoldersCostsNoLaterResult(int lane) {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "100s", "within", "20s"));
    int survivor = ownersOutside(lane)[0];
    save(survivor, Event.signal("before", KEY).withSent(world.nowMicros()));
    world.runFor(SECOND);
    loseAndTell(world.layout().holders(lane));
    world.runFor(30 * SECOND);

    long window = save(survivor, "new", 7);
    world.runFor(25 * SECOND);

    assertThat(settledSum(window, survivor)).isEqualTo(7);
  }

  /** Nodes 3 and 4 have read lane 1 since it was ended, but have never held it. */
  @Test
  void oneRunOfTheCommandIsEnoughForAnEndedLaneThatLosesAllItsHolders() {
    boot(5);
    assertThat(world.layout().holders(1)).containsExactlyInAnyOrder(0, 1, 2);
    List.of(0, 2).forEach(this::empty);
    world.runFor(5 * SECOND);
    runTheCommand(Set.of(0, 2), 7);
    awaitWhole();
    List.of(0, 1, 2).forEach(this::empty);
    world.runFor(5 * SECOND);

    runTheCommand(Set.of(0, 1, 2), 8);

    List<String> reasons =
        Arrays.stream(nodes).flatMap(node -> node.status().notReady().stream()).toList();
    assertThat(reasons).noneMatch(reason -> reason.contains("has gone back"));
    awaitWhole();
    assertThatNewEventsBecomeFinal(1);
  }

  @Test
  void aResendOfAnEventThatSurvivesInTheLostTimesIsStillARepeat() {
    boot(5, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("horizon", "60s"));
    int[] lost = Arrays.copyOf(world.layout().holders(0), 2);
    int home =
        IntStream.range(0, 5)
            .filter(lane -> !setOf(lost).contains(lane))
            .filter(lane -> !setOf(world.layout().holders(lane)).containsAll(setOf(lost)))
            .findFirst()
            .orElseThrow();
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    world.runFor(10 * SECOND);
    Event kept = Event.authorization("kept", KEY, 7).withSent(world.nowMicros());
    long first = save(home, kept);
    loseAndAccept(lost);
    world.runFor(5 * SECOND);

    long resent = save(home, kept);

    assertIncomplete(resent, 0);
    assertIncomplete(first, 7);
  }
}
