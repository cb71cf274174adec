package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.NodeService;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.simulator.check.FaultAllowances;
import io.tidemark.simulator.fault.GoneCommand;
import io.tidemark.simulator.fault.HeldMessages;
import io.tidemark.testkit.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Things go wrong while a loss is being accepted. All times are simulated. */
@Tag("slow")
class InterruptedLossTest {
  private static final String KEY = "shop";
  private static final List<Integer> ALL = List.of(0, 1, 2);
  private static final List<Integer> LOST = List.of(0, 1);
  private static final int SURVIVOR = 2;

  /** The kind of the request to save a record. */
  private static final int SAVE = 6;

  /** From before any node has heard the word until all have acted on the record. */
  static IntStream millisAfterTheWord() {
    return IntStream.range(0, 12).map(step -> 50 + 130 * step);
  }

  /** Returns the window of a final event that only the survivor's owner still has. */
  private static long loseAnEntryThatTheSurvivorWasFed(LossStory story) {
    story
        .world
        .network()
        .drop((from, to, message) -> to == SURVIVOR && message[0] == MessageTopic.LANE.code());
    story.world.runFor(3 * SECOND);
    long window = story.save(0, "payment", KEY, 1200);
    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("FINAL 1200");
    story.empty(LOST);
    story.world.network().heal();
    story.world.runFor(SECOND);
    return window;
  }

  @Test
  void aWordThatTheNodesHaveCarriedOutAloneIsKnownAgainButAllowsNothing() {
    var story = new LossStory(3, "1s");
    loseAnEntryThatTheSurvivorWasFed(story);
    story.acceptLoss(LOST);
    story.awaitWhole();
    List<DiskLoss> answers = new ArrayList<>();
    var word = DiskLoss.Declaration.ACCEPT_LOSS;

    story.nodes.call(
        SURVIVOR, node -> node.considerGone(Set.copyOf(LOST), word, false, answers::add));

    assertThat(story.world.runUntil(() -> !answers.isEmpty(), 5 * SECOND)).isTrue();
    assertThat(answers.get(0).isRecorded()).isTrue();
    assertThat(answers.get(0).allows(word)).isFalse();

    story.world.network().isolate(SURVIVOR);
    story.nodes.call(
        LOST.get(0), node -> node.considerGone(Set.copyOf(LOST), word, false, answers::add));

    assertThat(story.world.runUntil(() -> answers.size() == 2, 5 * SECOND)).isTrue();
    assertThat(answers.get(1).isRecorded()).isFalse();
    assertThat(answers.get(1).allows(word)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheWord")
  void theCommandDiesAndTwoMoreRunAtOnce(int millis) {
    var story = new LossStory(3, "1s");
    long window = loseAnEntryThatTheSurvivorWasFed(story);
    GoneCommand first = story.beginToAccept(LOST);
    story.world.runFor(millis * MILLI);
    first.cancel();

    GoneCommand second = story.beginToAccept(LOST);
    story.acceptLoss(LOST);
    second.cancel();
    story.awaitWhole();

    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("FINAL 1200");
    story.end();
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheWord")
  void theOnlyOwnerThatHasTheEventLosesItsDiskToo(int millis) {
    var story = new LossStory(3, "1s");
    long window = loseAnEntryThatTheSurvivorWasFed(story);
    GoneCommand first = story.beginToAccept(LOST);
    story.world.runFor(millis * MILLI);
    first.cancel();

    story.empty(List.of(SURVIVOR));
    story.acceptLoss(ALL);
    story.awaitWhole();

    assertThat(Set.copyOf(story.readOnAllOwners(KEY, window)))
        .singleElement()
        .isIn("FINAL 1200", "INCOMPLETE 1200", "INCOMPLETE 0");
    story.end();
  }

  /** The first record is finished all the same, and that restarts the survivors' engines. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDisksWithTheSalvageAreLostAndTheSurvivorsHadAnEventOnlyInMemory(boolean isInForce) {
    var story = new LossStory(5, "1s");
    List<Integer> lost = story.holders(0);
    String key = story.keyWhoseOwners(owners -> !lost.containsAll(owners));
    int survivor =
        story.owners(key).stream().filter(one -> !lost.contains(one)).findAny().orElseThrow();
    story.beginWindow();
    long window = story.save(0, "payment", key, 1200);
    story.world.runFor(200 * MILLI);
    story.empty(lost);
    assertThat(story.read(survivor, key, window)).isEqualTo("PROVISIONAL 1200");
    boolean[] hasSaved = {false};
    story
        .world
        .network()
        .drop(
            (from, to, message) -> {
              boolean isSave = message[0] == MessageTopic.LOSS.code() && message[1] == SAVE;
              hasSaved[0] |= isSave;
              return isInForce
                  ? message[0] == MessageTopic.LANE.code() && hasSaved[0]
                  : isSave && to == Collections.max(lost);
            });
    GoneCommand first = story.beginToAccept(lost);
    assertThat(story.world.runUntil(() -> hasSaved[0], 10 * SECOND)).isTrue();
    story.world.runFor(isInForce ? 400 * MILLI : SECOND);
    first.cancel();

    story.harm(lost, (node, disk) -> disk.wipe());
    story.world.network().heal();
    story.world.runFor(4 * SECOND);
    story.acceptLoss(lost);
    story.awaitWhole();

    assertThat(story.readOnAllOwners(key, window)).containsOnly("INCOMPLETE 1200");
    story.end();
    assertThat(story.world.machines())
        .allSatisfy(
            one ->
                assertThat(one.disk().paths()).noneMatch(path -> path.startsWith("losses/owned/")));
  }

  /** With no room, the record waits for some. With a little, it does without the files. */
  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void survivorsWithFullDisksStillGiveWhatTheyHaveOnlyInMemory(long freeBytes) {
    var story = new LossStory(5, "1s");
    List<Integer> lost = story.holders(0);
    String key = story.keyWhoseOwners(owners -> !lost.containsAll(owners));
    story.beginWindow();
    long window = story.save(0, "payment", key, 1200);
    List<Event> more =
        IntStream.range(0, 800)
            .mapToObj(
                n ->
                    Event.authorization("x".repeat(40) + n, key, 1)
                        .withSent(story.world.nowMicros()))
            .toList();
    story.nodes.submit(0, more, receipts -> {});
    story.world.runFor(300 * MILLI);
    story.empty(lost);
    List<Integer> survivors =
        story.owners(key).stream().filter(one -> !lost.contains(one)).toList();
    assertThat(story.read(survivors.get(0), key, window)).isEqualTo("PROVISIONAL 2000");
    List<SimulatedDisk> full =
        survivors.stream().map(one -> story.world.machine(one).disk()).toList();
    full.forEach(disk -> disk.fill(freeBytes));

    GoneCommand command = story.beginToAccept(lost);
    story.world.runFor(5 * SECOND);
    assertThat(full)
        .allSatisfy(
            disk -> assertThat(disk.paths()).noneMatch(path -> path.startsWith("losses/owned/")));
    full.forEach(SimulatedDisk::repair);
    story.finish(command);
    story.awaitWhole();

    assertThat(story.readOnAllOwners(key, window)).containsOnly("INCOMPLETE 2000");
    story.end();
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheWord")
  void aBackupOfThatMomentIsRestoredLaterOnAllNodes(int millis) {
    restoreBackupOfThatMoment(millis, ALL);
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheWord")
  void orOnTheTwoThatHaveALaterEvent(int millis) {
    restoreBackupOfThatMoment(millis, LOST);
  }

  private static void restoreBackupOfThatMoment(int millis, List<Integer> restored) {
    var story = new LossStory(3, "1s");
    loseAnEntryThatTheSurvivorWasFed(story);
    GoneCommand command = story.beginToAccept(LOST);
    story.world.runFor(millis * MILLI);
    List<SimulatedDisk> backup = story.backUp();
    story.finish(command);
    story.awaitWhole();
    story.world.runFor(8 * SECOND);
    story.world.network().isolate(SURVIVOR);
    long later = story.save(0, "later", KEY, 900);
    assertThat(story.read(0, KEY, later)).isEqualTo("FINAL 900");

    story.harm(restored, (node, disk) -> disk.restoreFiles(backup.get(node)));
    story.world.runFor(SECOND);
    story.world.network().heal();
    story.world.runFor(8 * SECOND);
    assertThat(story.readOnAllOwners(KEY, later)).doesNotContain("FINAL 0");
    story.acceptLoss(restored);
    story.awaitWhole();

    assertThat(story.readOnAllOwners(KEY, later)).containsOnly("INCOMPLETE 0");
    story.end();
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheWord")
  void aLateRelayBringsTheLostEventToOneOwner(int millis) {
    var story = new LossStory(3, "8s");
    story
        .world
        .network()
        .drop((from, to, message) -> to == SURVIVOR && message[0] == MessageTopic.LANE.code());
    story.world.runFor(3 * SECOND);
    var feeds = new HeldMessages(story.nodes, SURVIVOR, MessageTopic.ROUTE);
    long window = story.save(0, "payment", KEY, 1200);
    assertThat(story.read(0, KEY, window)).isEqualTo("FINAL 1200");
    story.empty(LOST);
    story.world.network().heal();

    story.world.loop().schedule(millis * MILLI, feeds::deliver);
    story.acceptLoss(LOST);
    feeds.deliver();
    story.awaitWhole();
    long again = story.save(1, "payment", KEY, 1200);

    assertThat(
            List.of(
                Set.copyOf(story.readOnAllOwners(KEY, window)),
                Set.copyOf(story.readOnAllOwners(KEY, again))))
        .isIn(
            List.of(Set.of("FINAL 1200"), Set.of("INCOMPLETE 0")),
            List.of(Set.of("INCOMPLETE 0"), Set.of("INCOMPLETE 1200")));
    story.end();
  }

  @Test
  void theClocksOfTheNewMachinesAreBehind() {
    var story = new LossStory(3, "1s");
    story.world.network().isolate(SURVIVOR);
    story.world.runFor(20 * SECOND);
    long window = story.save(0, "payment", KEY, 1200);
    assertThat(story.read(0, KEY, window)).isEqualTo("FINAL 1200");

    story.nodes.allowances().clocksLie(FaultAllowances.Liars.MAJORITY);
    story.stop(LOST);
    LOST.forEach(node -> story.world.machine(node).clock().jump(-20 * SECOND));
    story.empty(LOST);
    story.world.network().heal();
    GoneCommand command = story.beginToAccept(LOST);
    story.world.runFor(8 * SECOND);
    LOST.forEach(node -> story.world.machine(node).clock().jump(20 * SECOND));
    story
        .world
        .loop()
        .every(
            SECOND,
            () -> ALL.forEach(node -> story.nodes.call(node, NodeService::acceptClockJump)));
    command.awaitFinals();
    story.nodes.losses().accepted(List.of(), List.of());
    story.awaitWhole();

    assertThat(story.readOnAllOwners(KEY, window)).containsOnly("INCOMPLETE 0");
    story.end();
  }
}
