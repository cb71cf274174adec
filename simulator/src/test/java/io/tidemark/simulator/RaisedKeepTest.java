package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Host;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whole nodes whose disks were trimmed by a short {@code keep}, and that start with a longer one.
 * The disks are as 0.3.0 left them, without {@code removed_before}, unless a test says otherwise.
 */
@Tag("slow")
class RaisedKeepTest {
  private static final String KEY = "m";
  private static final long OLD_WINDOW = World.EPOCH_MICROS + 10 * SECOND;
  private static final long SEGMENT_BYTES = 32 << 10;

  private final Node[] nodes = new Node[3];
  private World world;
  private long oldCount;
  private int sent;
  private boolean isRemovalSaved;

  @ParameterizedTest
  @ValueSource(strings = {"0", "1h"})
  void aNodeGetsBackTheFinalsAndEntriesThatOnlyItHasRemoved(String keep) {
    trimThenStartWith(keep, 0);
    requireAllWholeWithTheOldWindow();

    world.machine(0).crash();
    world.machine(0).start();
    world.runFor(SECOND);
    requireAllWholeWithTheOldWindow();
    for (int lane = 0; lane < nodes.length; lane++) {
      assertThat(nodes[0].lanes().get(lane).has(1)).as("lane %d's first entry", lane).isTrue();
    }
  }

  @Test
  void finalsComeBackThatAreOlderThanKeepOnlyByTheClock() {
    saveOldWindow();
    World beforeOutage = world;
    world = worldWith("0");
    world.runFor(beforeOutage.nowMicros() + 7_200 * SECOND - world.nowMicros());
    // The archive must end after the outage, since a start takes that end for the present.
    startWith("0", beforeOutage, world);
    send(20 * SECOND);
    trimAndRestart("1h", 0);

    requireAllWholeWithTheOldWindow();
  }

  @Test
  void anAgreedRemovalStandsThoughOnlyOneDiskRemembersIt() {
    isRemovalSaved = true;
    trimThenStartWith("0", 0);
    requireAllWholeWithoutTheOldWindow();

    restartWithout(0, "");
    requireAllWholeWithoutTheOldWindow();
  }

  @Test
  void aNodeThatIsCutOffWhileKeepIsRaisedRemovesNothingLater() {
    saveOldWindow();
    configureKeep("200s");
    world.machine(2).pause();
    configureKeep("0");
    world.machine(2).resume();
    send(120 * SECOND);

    requireAllWholeWithTheOldWindow();
  }

  /** The third node has the longer value in its file, and so does not talk to the others. */
  @Test
  void aShortKeepInMostClusterFilesRemovesNothing() {
    saveOldWindow();
    isRemovalSaved = true;
    startWith("10s", world, world);
    world.machine(2).kill();
    world.runFor(30 * SECOND);

    startWith("0", world, world);

    requireAllWholeWithTheOldWindow();
  }

  @Test
  void keepIsShortenedWhileAllDisksAreNearlyFull() {
    saveOldWindow();
    world.machines().forEach(machine -> machine.disk().fill(200 << 20));
    world.runFor(20 * SECOND);
    assertThat(nodes).noneMatch(node -> node.status().ready());

    configureKeep("10s");
    world.runFor(10 * SECOND);

    assertThat(nodes).noneMatch(node -> node.lanes().get(0).has(1));
  }

  private void configureKeep(String keep) {
    nodes[0].propose(new MemberChange.Configure(Map.of("keep", keep)), outcome -> {});
    world.runFor(10 * SECOND);
    assertThat(world.layout().settings().keepMicros()).isEqualTo(Micros.parse(keep));
  }

  @Test
  void whatEveryNodeHasRemovedStaysRemovedAlsoOnAnEmptiedNode() {
    trimThenStartWith("0", 0, 1, 2);
    requireAllWholeWithoutTheOldWindow();

    restartWithout(1, "");
    requireAllWholeWithoutTheOldWindow();
  }

  /** Both stories leave one trimmed disk, and two without any history. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyDiskThatIsLeftCannotShowWhetherTheOthersHadRemovedItToo(boolean haveAllRemoved) {
    trimThenStartWith("0", haveAllRemoved ? new int[] {0, 1, 2} : new int[] {0});
    restartWithout(1, "history/");
    restartWithout(2, "history/");
    world.runFor(40 * SECOND);

    assertThat(askForOldWindow(0)).isNotInstanceOfAny(Answer.Removed.class, Answer.OneResult.class);
    assertThat(missing(0)).isNotEmpty();

    for (int turn = 0; turn < 8; turn++) {
      for (Node node : nodes) {
        node.considerGone(Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      }
      world.runFor(SECOND);
    }
    IntStream.range(0, 3).forEach(this::requireWhole);
    assertThat(((Answer.OneResult) askForOldWindow(0)).result().totalsStatus())
        .isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void whatMostHoldersHaveRemovedCountsAsRemovedThoughTheThirdIsEmptiedAtOnce() {
    trimThenStartWith("0", 0, 1, 2);
    restartWithout(2, "");

    requireAllWholeWithoutTheOldWindow();
  }

  /** A backup has the oldest history, and what followed it has been removed everywhere. */
  @Test
  void aStretchThatAllHaveRemovedCountsAsRemovedAndOlderHistoryIsSetAside() {
    returnWithHistoryFromBeforeARemovedStretch();
    requireAllWholeAroundAStretch();

    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    requireAllWholeAroundAStretch();

    for (int turn = 0; turn < 8; turn++) {
      for (Node node : nodes) {
        node.considerGone(Set.of(2), DiskLoss.Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      }
      world.runFor(SECOND);
    }
    requireAllWholeWithoutTheOldWindow();
  }

  @Test
  void theWindowsAfterItCanBeComputedAgain() {
    returnWithHistoryFromBeforeARemovedStretch();
    requireAllWholeAroundAStretch();

    IntStream.range(0, 3).forEach(node -> restartWithout(node, "history/archive-"));

    requireAllWholeAroundAStretch();
  }

  @Test
  void aRemovalThatWasNeverAgreedIsLackedWhileAMemberIsSilent() {
    trimThenStartWith("0", 0, 1, 2);
    world.machine(0).kill();
    world.runFor(40 * SECOND);

    assertThat(askForOldWindow(2)).isNotInstanceOf(Answer.Removed.class);
    assertThat(missing(2)).isNotEmpty();
  }

  private void returnWithHistoryFromBeforeARemovedStretch() {
    saveOldWindow();
    SimulatedDisk backup = world.machine(2).disk().snapshot();
    send(300 * SECOND);
    trimAndRestart("0", 0, 1, 2);
    world.machine(2).crash();
    world.machine(2).disk().rollBackTo(backup);
    world.machine(2).start();
  }

  private void requireAllWholeAroundAStretch() {
    world.runFor(10 * SECOND);
    requireAllWholeWithoutTheOldWindow();
    assertThat(world.machine(2).disk().paths()).anyMatch(path -> path.contains("lane-0/0/0/0_"));
    for (int node = 0; node < nodes.length; node++) {
      long oldest = ((Answer.Removed) askForOldWindow(node)).oldestWindow();
      assertThat(oldest).isBetween(OLD_WINDOW + 201 * SECOND, OLD_WINDOW + 440 * SECOND);
      for (long window = OLD_WINDOW; window < OLD_WINDOW + 445 * SECOND; window += SECOND) {
        assertThat(askFor(node, window))
            .isInstanceOf(window < oldest ? Answer.Removed.class : Answer.OneResult.class);
      }
    }
  }

  @Test
  void nothingIsGivenUpWhileTheOnlyNodeThatHasItIsSilent() {
    trimThenStartWith("0", 0, 1);
    world.machine(2).kill();
    world.runFor(40 * SECOND);
    assertThat(askForOldWindow(0)).isInstanceOf(Answer.Missing.class);
    assertThat(nodes[0].owner().missingHistory()).isNotEmpty();

    world.machine(2).start();
    requireAllWholeWithTheOldWindow();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRecomputationReadsTheOnlyHolderThatHasNotRemovedTheEvents(int keeper) {
    trimThenStartWith("0");
    requireAllWholeWithTheOldWindow();
    int[] others = IntStream.range(0, 3).filter(node -> node != keeper).toArray();
    for (int node : others) {
      nodes[node].lanes().removeBefore(OLD_WINDOW + 100 * SECOND);
      nodes[node].owner().removeBefore(OLD_WINDOW + 100 * SECOND);
    }
    send(15 * SECOND);
    assertThat(nodes[others[0]].lanes().get(0).has(1)).isFalse();

    restartWithout(keeper, "history/archive-");
    requireWhole(keeper);
    assertThat(countOfOldWindow(keeper)).isEqualTo(oldCount);
  }

  private void trimThenStartWith(String keep, int... trimmed) {
    saveOldWindow();
    trimAndRestart(keep, trimmed);
  }

  private void saveOldWindow() {
    world = worldWith("0");
    world.boot(this::open);
    world.runFor(3 * SECOND);
    send(150 * SECOND);
    oldCount = countOfOldWindow(0);
    assertThat(oldCount).isPositive();
  }

  private void trimAndRestart(String keep, int... trimmed) {
    World untrimmed = world;
    if (trimmed.length > 0) {
      startWith("10s", untrimmed, untrimmed);
      send(6 * SECOND);
      assertThat(askForOldWindow(0)).isInstanceOf(Answer.Removed.class);
      assertThat(nodes[0].lanes().get(0).has(1)).isFalse();
    }
    startWith(keep, untrimmed, world, trimmed);
  }

  /** The {@code chosen} nodes take their disks from {@code later}, and the rest from before. */
  private void startWith(String keep, World earlier, World later, int... chosen) {
    world = worldWith(keep);
    world.runFor(later.nowMicros() - world.nowMicros());
    for (SimulatedMachine machine : world.machines()) {
      boolean isChosen = IntStream.of(chosen).anyMatch(node -> node == machine.node());
      machine.disk().rollBackTo((isChosen ? later : earlier).machine(machine.node()).disk());
      if (!isRemovalSaved) {
        machine.disk().lose("retention/removed-before");
        machine.disk().lose("retention/shared-keep");
      }
    }
    world.boot(this::open);
    world.runFor(Micros.MILLI);
  }

  private static World worldWith(String keep) {
    return new World(1, Cluster.standard(3, Settings.of(Map.of("horizon", "1s", "keep", keep))));
  }

  private NodeProgram.Receiver open(Host host) throws IOException {
    nodes[host.self()] = Node.open(host, SEGMENT_BYTES);
    return nodes[host.self()]::receive;
  }

  private void restartWithout(int node, String prefix) {
    world.machine(node).crash();
    world.machine(node).disk().lose(prefix);
    world.machine(node).start();
  }

  private void requireAllWholeWithTheOldWindow() {
    for (int node = 0; node < nodes.length; node++) {
      requireWhole(node);
      assertThat(countOfOldWindow(node)).as("on node %d", node).isEqualTo(oldCount);
    }
  }

  private void requireAllWholeWithoutTheOldWindow() {
    for (int node = 0; node < nodes.length; node++) {
      requireWhole(node);
      assertThat(askForOldWindow(node)).as("on node %d", node).isInstanceOf(Answer.Removed.class);
    }
  }

  private void requireWhole(int node) {
    world.runFor(SECOND);
    for (int second = 0; second < 60 && !missing(node).isEmpty(); second++) {
      world.runFor(SECOND);
    }
    assertThat(missing(node)).as("on node %d", node).isEmpty();
  }

  private List<String> missing(int node) {
    return nodes[node].status().copies().missing();
  }

  private long countOfOldWindow(int node) {
    Answer answer = askForOldWindow(node);
    assertThat(answer).as("on node %d", node).isInstanceOf(Answer.OneResult.class);
    return ((Answer.OneResult) answer).result().totals().count();
  }

  private Answer askForOldWindow(int node) {
    return askFor(node, OLD_WINDOW);
  }

  private Answer askFor(int node, long window) {
    List<Answer> answers = new ArrayList<>();
    Query query = new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window);
    nodes[node].owner().ask(query, "", 0, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    return answers.get(0);
  }

  private void send(long micros) {
    for (long end = world.nowMicros() + micros;
        world.nowMicros() < end;
        world.runFor(100 * Micros.MILLI)) {
      EventWriter events = new EventWriter(64);
      events.add(Event.authorization("event-" + sent++, KEY, 100).withSent(world.nowMicros()));
      nodes[sent % nodes.length].submit(events.batch(), receipts -> {});
    }
  }
}
