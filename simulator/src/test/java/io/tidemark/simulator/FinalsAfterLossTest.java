package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.PartitionSet;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.MessageTopic;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.check.Inventory;
import io.tidemark.simulator.fault.GoneCommand;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers are told once saved events have really been lost. All times are simulated. */
@Tag("slow")
class FinalsAfterLossTest {
  private static final String KEY = "shop";
  private static final List<Integer> LOST = List.of(0, 1);
  private static final int SURVIVOR = 2;

  @Test
  void aFinalThatOnlyLostDisksHadBecomesIncompleteForEveryKey() {
    var story = new LossStory(3, "2s");
    long earlier = story.save(0, "earlier", KEY, 3);
    story.world.runFor(3 * SECOND);
    story.beginWindow();
    long window = story.save(0, "kept", KEY, 500);
    story.world.runFor(300 * MILLI);
    story.world.network().isolate(SURVIVOR);
    assertThat(story.save(0, "lost", KEY, 1200)).isEqualTo(window);
    assertThat(story.save(0, "lost", "kiosk", 9)).isEqualTo(window);
    assertThat(story.read(0, KEY, window)).isEqualTo("FINAL 1700");

    story.empty(LOST);
    story.world.network().heal();
    story.acceptLoss(LOST);
    story.awaitWhole();

    assertThat(story.readOnAllOwners(KEY, earlier)).containsOnly("FINAL 3");
    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("INCOMPLETE 500");
    assertThat(story.readOnAllOwners("kiosk", window)).containsOnly("INCOMPLETE 0");
    story.end();
  }

  @Test
  void anEventThatOnlyAnOwnerStillHasStaysFinalAndItsResendIsARepeat() {
    var story = new LossStory(3, "15s");
    story
        .world
        .network()
        .drop((from, to, message) -> to == SURVIVOR && message[0] == MessageTopic.LANE.code());
    story.world.runFor(3 * SECOND);
    long window = story.save(0, "payment", KEY, 1200);
    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("FINAL 1200");

    story.empty(LOST);
    story.world.network().heal();
    story.acceptLoss(LOST);
    story.awaitWhole();
    long again = story.save(1, "payment", KEY, 1200);

    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("FINAL 1200");
    assertThat(story.readOnAllOwners(KEY, again)).containsOnly("INCOMPLETE 0");
    story.end();
  }

  @Test
  void theResendOfAnEventThatWasFinalAndIsLostCountsInNoSecondFinal() {
    var story = new LossStory(3, "10s");
    story.world.network().isolate(SURVIVOR);
    story.world.runFor(3 * SECOND);
    long window = story.save(0, "payment", KEY, 1200);
    assertThat(story.read(0, KEY, window)).isEqualTo("FINAL 1200");

    story.empty(LOST);
    story.world.network().heal();
    story.acceptLoss(LOST);
    story.awaitWhole();
    story.world.runFor(window + 20 * SECOND - story.world.nowMicros());
    long again = story.save(1, "payment", KEY, 1200);

    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("INCOMPLETE 0");
    assertThat(story.readOnAllOwners(KEY, again)).containsOnly("INCOMPLETE 1200");
    story.end();
  }

  @Test
  void ownersThatWereFedUnequallyAgreeOnAResendAfterAWholeLaneIsLost() {
    var story = new LossStory(7, "15s");
    List<Integer> lost = story.holders(0);
    String key =
        story.keyWhoseOwners(owners -> owners.stream().filter(lost::contains).count() == 1);
    List<Integer> left = story.owners(key).stream().filter(node -> !lost.contains(node)).toList();
    story.world.network().isolate(left.get(0));
    long window = story.save(0, "payment", key, 1200);
    assertThat(story.read(left.get(1), key, window)).isEqualTo("FINAL 1200");

    story.empty(lost);
    story.world.network().heal();
    story.acceptLoss(lost);
    story.awaitWhole();
    story.beginWindow();
    long again = story.save(1, "payment", key, 1200);
    assertThat(story.save(1, "new", key, 5)).isEqualTo(again);

    assertThat(story.readOnAllOwners(key, window)).allMatch(answer -> answer.endsWith(" 1200"));
    assertThat(story.readOnAllOwners(key, again)).containsOnly("INCOMPLETE 5");
    story.end();
  }

  @Test
  void archivesStandForALostPastUntilTheyAreLostToo() {
    var story = new LossStory(6, "1s");
    List<Integer> holders = story.holders(0);
    long window = story.save(0, "payment", KEY, 1200);
    story.world.runFor(25 * SECOND);

    story.empty(holders);
    story.acceptLoss(holders);
    story.awaitWhole();
    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("FINAL 1200");

    story.empty(story.owners(KEY));
    story.acceptLoss(story.owners(KEY));
    story.awaitWhole();
    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("INCOMPLETE 0");
    story.end();
  }

  @Test
  void aReplayStepsOverTheLostEntriesOfTwoRecordsInARow() {
    var story = new LossStory(6, "1s");
    long window = story.save(3, "payment", KEY, 1200);
    story.world.runFor(25 * SECOND);
    story.empty(story.holders(1));
    story.world.network().drop((from, to, message) -> message[0] == MessageTopic.HISTORY.code());
    GoneCommand first = story.beginToAccept(story.holders(1));
    story.world.runFor(4 * SECOND);
    first.cancel();
    story.nodes.losses().accepted(List.of(), List.of());
    // Only the lane's home has the entry that follows its lost past.
    story.empty(List.of(1));
    story.world.network().heal();
    story.acceptLoss(List.of(1));
    story.awaitWhole();

    story.empty(story.owners(KEY));
    story.acceptLoss(story.owners(KEY));
    story.awaitWhole();

    assertThat(story.readOnAllOwners(KEY, window))
        .allMatch(answer -> answer.startsWith("INCOMPLETE"));
    story.end();
  }

  @Test
  void oneRunOfTheCommandEndsTheSecondLossOfALane() {
    var story = new LossStory(5, "1s");
    for (List<Integer> lost : List.of(story.holders(0).subList(0, 2), story.holders(0))) {
      long window = story.save(0, "payment" + lost.size(), KEY, 1200);
      story.world.runFor(3 * SECOND);

      story.empty(lost);
      story.acceptLoss(lost);
      story.awaitWhole();

      assertThat(story.readOnAllOwners(KEY, window)).containsOnly("FINAL 1200");
      story.world.runFor(10 * SECOND);
    }
    story.end();
  }

  /** The mislaid disk knows of more starts of its peer than any that took part. */
  @Test
  void aDiskThatTurnsUpAfterItWasGivenUpStopsNoNode() {
    var story = new LossStory(5, "1s");
    List<Integer> holders = story.holders(0);
    int mislaid = holders.get(2);
    story.world.network().isolate(holders.stream().mapToInt(node -> node).toArray());
    for (int starts = 0; starts < 5; starts++) {
      story.world.machine(0).kill();
      story.world.machine(0).start();
      story.world.runFor(SECOND);
    }
    story.stop(List.of(mislaid));
    story.harm(holders.subList(0, 2), (node, disk) -> disk.wipe());
    story.world.runFor(SECOND);
    story.world.network().heal();
    story.world.runFor(4 * SECOND);
    story.acceptLoss(holders);

    story.world.machine(mislaid).start();

    story.end();
  }

  /** No owner hears a relay until the lane's disks are lost, or until the loss is recorded. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEventThatOnlyARelayHasIsKeptIfAnOwnerCanBeFedAndIsNeverAFinalZero(boolean isFed) {
    var story = new LossStory(18, "2s");
    Layout layout = story.world.layout();
    List<Integer> lost = story.holders(0);
    int row = layout.rowOf(0);
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(n -> "m" + n)
            .filter(
                one -> {
                  int relay =
                      layout
                          .relays(
                              story.owners(one).get(0),
                              row,
                              PartitionSet.of(IntStream.of(layout.partitionOf(one))))[0];
                  return !lost.contains(relay) && !story.owners(one).contains(relay);
                })
            .findFirst()
            .orElseThrow();
    Cancellable deaf =
        story
            .world
            .network()
            .drop(
                (from, to, message) ->
                    story.owners(key).contains(to) && message[0] == MessageTopic.ROUTE.code());
    long window = story.save(0, "payment", key, 1200);
    story.world.runFor(200 * MILLI);
    story.empty(lost);
    if (isFed) {
      deaf.cancel();
      story.world.runFor(2 * SECOND);
    }
    GoneCommand command = story.beginToAccept(lost);
    story.world.runFor(3 * SECOND);
    deaf.cancel();
    story.finish(command);
    story.awaitWhole();

    assertThat(story.readOnAllOwners(key, window))
        .allMatch(answer -> answer.endsWith(" 1200") || (!isFed && answer.equals("INCOMPLETE 0")));
    story.end();
  }

  /** A busy leader that is cut off fills the places of the lost entries with its own. */
  @ParameterizedTest
  @CsvSource({"2, false, false", "0, false, true", "0, true, false", "0, true, true"})
  void aRevertBySecondsSpoilsNoMoreOfALongTerm(int cutOff, boolean isBusy, boolean areOthersAway) {
    var story = new LossStory(5, "2s");
    List<Integer> reverted = otherHolders(story, cutOff);
    long early = story.save(0, "early", KEY, 3);
    long lostWindow = revertBySeconds(story, cutOff, isBusy, areOthersAway);
    if (isBusy && areOthersAway) {
      // The next test compares the busy key's finals before the word.
      assertThat(story.readOnAllOwners(KEY, early)).containsOnly("FINAL 3");
      story.finish(
          new GoneCommand(story.nodes, new TreeSet<>(reverted), DiskLoss.Declaration.ACCEPT_LOSS));
    } else {
      story.acceptLoss(reverted);
    }
    story.awaitWhole();
    Inventory.takeAll(story.nodes, SECOND);

    for (long window = lostWindow; window <= lostWindow + 2 * SECOND; window += SECOND) {
      assertThat(story.readOnAllOwners("busy", window)).containsOnly("INCOMPLETE 0");
    }
    assertThat(story.readOnAllOwners(KEY, early)).containsOnly("FINAL 3");
    assertThat(story.readOnAllOwners(KEY, lostWindow)).containsOnly("INCOMPLETE 0");
    // The checks of end() do not expect the finals that the lane gave before it was found out.
    story.world.runFor(story.world.layout().settings().recomputeMicros() + 3 * SECOND);
    assertThat(story.readOnAllOwners(KEY, story.save(0, "last", KEY, 7))).containsOnly("FINAL 7");
  }

  /** The story's checker compares each final that is read with all earlier ones. */
  @Test
  void finalsDifferIfALaneGoesBackWhileAllItsWitnessesAreAway() {
    var story = new LossStory(5, "2s");
    story.save(0, "early", KEY, 3);
    long lostWindow = revertBySeconds(story, 0, true, true);

    KnownBug.expectFailure(
        "reverted-snapshots-give-wrong-finals",
        () -> {
          for (long window = lostWindow; window <= lostWindow + 2 * SECOND; window += SECOND) {
            story.readOnAllOwners("busy", window);
          }
        });
  }

  private static List<Integer> otherHolders(LossStory story, int cutOff) {
    List<Integer> holders = story.holders(0);
    return holders.stream().filter(node -> !node.equals(holders.get(cutOff))).toList();
  }

  /** Returns the first lost window, once the lane has been found out. */
  private static long revertBySeconds(
      LossStory story, int cutOff, boolean isBusy, boolean areOthersAway) {
    List<Integer> holders = story.holders(0);
    List<Integer> reverted = otherHolders(story, cutOff);
    story.world.runFor(60 * SECOND);
    List<SimulatedDisk> snapshots = story.backUp();
    long lostWindow = story.world.layout().settings().windowOf(story.world.nowMicros());
    story.world.network().isolate(holders.get(cutOff));
    for (int step = 0; step < 300; step++) {
      if (isBusy) {
        Event event = Event.signal("s" + step, "busy").withSent(story.world.nowMicros());
        story.nodes.submit(0, List.of(event), receipts -> {});
      }
      story.world.runFor(5 * MILLI);
    }

    reverted.forEach(node -> story.nodes.losses().revert(snapshots.get(node)));
    story.harm(reverted, (node, disk) -> disk.rollBackTo(snapshots.get(node)));
    story.world.network().heal();
    if (areOthersAway) {
      story
          .world
          .network()
          .isolate(IntStream.range(0, 5).filter(n -> !holders.contains(n)).toArray());
      story.world.runFor(20 * SECOND);
      story.world.network().heal();
    }
    story.world.runFor(12 * SECOND);
    assertThat(story.nodes.notReady(0).toString()).contains("has gone back");
    return lostWindow;
  }

  @Test
  void theLostTimeIsIncompleteThoughTheLaneHasHadSeveralLeadersSinceItWentBack() {
    var cluster = new BareCluster(Settings.of(Map.of("horizon", "2s")), 0, 1, 2, 3);
    World world = cluster.world;
    int witness =
        IntStream.range(0, 4)
            .filter(n -> IntStream.of(world.layout().holders(0)).noneMatch(h -> h == n))
            .findAny()
            .orElseThrow();
    List<Integer> reverted = IntStream.of(world.layout().holders(0)).boxed().toList();
    var snapshots = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    long lostWindow = world.layout().settings().windowOf(world.nowMicros() + 2 * SECOND);
    Runnable changeLeaders =
        () -> {
          world.runFor(10 * SECOND);
          Cancellable cut = world.network().isolate(0);
          world.runFor(2 * SECOND);
          cut.cancel();
          world.runFor(5 * SECOND);
        };
    IntStream.range(0, 4).forEach(turn -> changeLeaders.run());
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(20 * SECOND);
    for (int node : reverted) {
      world.machine(node).disk().rollBackTo(snapshots.get(node));
      world.machine(node).start();
    }
    world.runFor(10 * SECOND);
    changeLeaders.run();

    world.machine(witness).start();
    world.runFor(15 * SECOND);

    assertThat(cluster.tellAll(Set.copyOf(reverted), DiskLoss.Declaration.DRY_RUN).get(0).tails())
        .filteredOn(tail -> tail.lane() == 0)
        .singleElement()
        .satisfies(tail -> assertThat(tail.fromMicros()).isLessThan(lostWindow));
  }

  @Test
  void twoMachinesThatGoBackWithAllTheirDisksAreCaughtByAnOwner() {
    var story = new LossStory(7, "2s");
    List<Integer> reverted = story.holders(0).subList(0, 2);
    String key =
        story.keyWhoseOwners(
            owners -> owners.stream().filter(story.holders(0)::contains).count() == 1);
    List<SimulatedDisk> snapshots = story.backUp();
    story.world.network().isolate(story.holders(0).get(2));
    long window = story.save(0, "payment", key, 1200);
    story.world.runFor(2 * SECOND);
    Inventory.takeAll(story.nodes, 20 * MILLI);

    reverted.forEach(node -> story.nodes.losses().revert(snapshots.get(node)));
    story.harm(reverted, (node, disk) -> disk.rollBackTo(snapshots.get(node)));
    story.world.network().heal();
    story.world.runFor(8 * SECOND);
    assertThat(story.nodes.notReady(0).toString()).contains("has gone back");
    story.acceptLoss(reverted);
    story.awaitWhole();

    assertThat(story.readOnAllOwners(key, window)).allMatch(answer -> answer.endsWith(" 1200"));
    story.end();
  }
}
