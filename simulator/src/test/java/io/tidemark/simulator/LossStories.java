package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.history.Boundary;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesKind;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.lane.fenced.LaneEnding;
import io.tidemark.lane.fenced.StoredLane;
import io.tidemark.lane.store.Journal;
import io.tidemark.membership.IncompleteWindows;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.DiskLoss.Declaration;
import io.tidemark.recovery.loss.LossRecords;
import io.tidemark.result.Grade;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Whole nodes, and the steps and checks of stories in which disks are lost. All times are
 * simulated.
 */
abstract class LossStories {
  static final String KEY = "m";

  /** The kind of {@code HISTORY} message that brings entries. */
  static final int EXCERPT = 3;

  World world;
  Node[] nodes;

  /** The latest answer to {@link #acceptTheLossOf}. */
  DiskLoss told;

  /** What a node is given at each start. */
  UnaryOperator<Host> hostOf = host -> host;

  /** That of the next world. Two that share a cold store must not draw the same numbers. */
  long seed = 1;

  record HostWithStore(Host real, Optional<ObjectStore> coldStore) implements ForwardingHost {}

  LossStories() {
    boot(3);
  }

  void boot(int size) {
    boot(size, Journal.SEGMENT_BYTES, SizeLimit::usual);
  }

  void boot(int size, long segmentBytes, Tuning tuning) {
    boot(size, segmentBytes, tuning, Map.of("horizon", "2s"));
  }

  void boot(int size, long segmentBytes, Tuning tuning, Map<String, String> settings) {
    world = new World(seed, Cluster.standard(size, Settings.of(settings)));
    nodes = new Node[size];
    world.machines().forEach(machine -> machine.setTuning(tuning));
    world.boot(host -> (nodes[host.self()] = Node.open(hostOf.apply(host), segmentBytes))::receive);
    awaitWhole();
  }

  void assertThatOnlyANewWordEndsItAgain(Set<Integer> named) {
    acceptTheLossOf(named, 7, named);
    world.runFor(10 * SECOND);
    assertThat(copiesOfFirstLane(2)).extracting(StoredLane::generation).containsOnly(1);
    assertThat(told.blocker()).get().asString().contains("Run it again");

    acceptTheLossOf(named, 8, Set.of());
    awaitWhole();
    assertThat(copiesOfFirstLane(2)).extracting(StoredLane::generation).containsOnly(2);
  }

  void assertThatAllOwnersCount(long window, long sum) {
    world.runFor(5 * SECOND);
    assertThat(IntStream.of(world.layout().owners(world.layout().partitionOf(KEY))))
        .extracting(owner -> ((Answer.OneResult) result(owner, window)).result().totals().sum())
        .containsOnly(sum);
  }

  /** All others are told, as by one run of the command. */
  void acceptTheLossOf(Set<Integer> named, int run, Set<Integer> back) {
    var telling = new DiskLoss.Telling(true, run, back);
    IntStream.range(0, nodes.length)
        .filter(node -> !named.contains(node))
        .forEach(
            node ->
                nodes[node].considerGone(
                    named, Declaration.ACCEPT_LOSS, telling, answer -> told = answer));
  }

  void tellThatTheFirstIsGone(int run) {
    var telling = new DiskLoss.Telling(true, run, Set.of());
    List.of(1, 2)
        .forEach(
            node -> nodes[node].considerGone(Set.of(0), Declaration.GONE, telling, loss -> {}));
    world.runFor(3 * SECOND);
  }

  List<StoredLane> copiesOfFirstLane(int node) {
    return nodes[node].status().copies().stored().stream().filter(c -> c.lane() == 0).toList();
  }

  long loseOneOfTwoKeysInAWindow() {
    boot(3, Journal.SEGMENT_BYTES, SizeLimit::usual, Map.of("window", "10s"));
    world.runFor(12 * SECOND - world.nowMicros() % (10 * SECOND));
    long window = save(0, Event.authorization("kept", "other", 6).withSent(world.nowMicros()));
    world.runFor(SECOND);
    world.network().isolate(2);
    world.runFor(2 * SECOND);
    assertThat(save(0, "lost", 7)).isEqualTo(window);
    world.runFor(10 * SECOND);
    assertThat(finalSum(window, 0)).isEqualTo(7);

    loseHealAndAccept(0, 1);
    return window;
  }

  List<StoredLane> copiesOfAllLanes() {
    return Arrays.stream(nodes).flatMap(node -> node.status().copies().stored().stream()).toList();
  }

  /** Nor after a restart of all. */
  void assertThatNoAnswerIsFinal(long window) {
    int partition = world.layout().partitionOf(KEY);
    List<Query> queries =
        List.of(
            new Query.KeyResult(partition, KEY, window),
            new Query.Events(partition, KEY, window, 10),
            new Query.Pairs(partition, KEY, window, Grade.POSSIBLE, null, null, 10));
    for (int start = 0; start < 2; start++) {
      world.runFor(20 * SECOND);
      for (int owner : ownersOfKey()) {
        assertThat(queries)
            .map(query -> statusOf(ask(owner, query)))
            .containsOnly(Status.INCOMPLETE);
      }
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
      awaitWhole();
    }
  }

  Subscriber subscribe(long fromMicros) {
    var reads =
        new HedgedReads(world::layout, 0, nodes[2].querySender(), world.machine(2).host().loop());
    var subscriber = new Subscriber();
    var interest = new Interest(Stage.FINAL, KeyFilter.ALL, false).withIncomplete();
    var subscription = new Subscription(reads, interest, Position.at(fromMicros), subscriber);
    world.runFor(15 * SECOND);
    subscription.cancel();
    return subscriber;
  }

  static final class Subscriber implements Subscription.Listener {
    final List<Long> windows = new ArrayList<>();
    final List<Long> incompleteWindows = new ArrayList<>();
    Ranges named = Ranges.NONE;
    Answer end;

    @Override
    public void onFinal(ResultBlock block, int owner) {
      // An event near the edge of its window also shows in the bounds of the next.
      if (block.toList().stream().anyMatch(result -> result.totals().count() > 0)) {
        windows.add(block.window());
      }
    }

    @Override
    public void onIncompleteWindows(int partition, IncompleteSpan span) {
      named = named.with(span.fromMicros(), span.untilMicros());
    }

    @Override
    public void onIncomplete(ResultBlock block, int owner) {
      if (block.toList().stream().anyMatch(result -> result.totals().count() > 0)) {
        incompleteWindows.add(block.window());
      }
    }

    @Override
    public void onEnd(Answer why) {
      end = why;
    }
  }

  /** Of four nodes, the one whose lane loses an event. It does not own the key. */
  int strangerToKey() {
    return IntStream.range(0, 4).filter(n -> !setOf(ownersOfKey()).contains(n)).sum();
  }

  int[] otherHolders(int lane) {
    return IntStream.of(world.layout().holders(lane)).filter(node -> node != lane).toArray();
  }

  /** The owner of the key that does not hold that lane. */
  int fedOwner() {
    Set<Integer> holders = setOf(world.layout().holders(strangerToKey()));
    return IntStream.of(ownersOfKey()).filter(node -> !holders.contains(node)).sum();
  }

  /** The lane's survivor is cut off. One owner is fed the event, and stores its window. */
  long saveAndLose(Event event) {
    int lane = strangerToKey();
    world.network().isolate(otherHolders(lane)[1]);
    world.runFor(3 * SECOND);
    long window = save(lane, event);
    world.runFor(5 * SECOND);
    List<Integer> lost = List.of(lane, otherHolders(lane)[0]);
    lost.forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    world.network().heal();
    lost.forEach(this::empty);
    world.runFor(8 * SECOND);
    return window;
  }

  /** Tells all nodes for 15 s. Unlike {@link #tell}, it makes at most one record. */
  void runTheCommand(Set<Integer> named, int run) {
    runTheCommand(named, run, SavedIdentity.NONE);
  }

  /** The same with {@code --identity}. */
  void runTheCommand(Set<Integer> named, int run, int identity) {
    for (int turn = 0; turn < 15; turn++) {
      var telling = new DiskLoss.Telling(turn > 0, run, named, identity);
      for (Node node : nodes) {
        node.considerGone(named, Declaration.ACCEPT_LOSS, telling, loss -> {});
      }
      world.runFor(SECOND);
    }
  }

  int[] ownersOutside(int lane) {
    Set<Integer> holders = setOf(world.layout().holders(lane));
    return IntStream.of(ownersOfKey()).filter(node -> !holders.contains(node)).toArray();
  }

  int[] ownersOfKey() {
    return world.layout().owners(world.layout().partitionOf(KEY));
  }

  int laneOnOwnersOfKey() {
    return IntStream.range(0, nodes.length)
        .filter(lane -> setOf(world.layout().holders(lane)).equals(setOf(ownersOfKey())))
        .findFirst()
        .orElseThrow();
  }

  static Set<Integer> setOf(int... some) {
    return Set.copyOf(IntStream.of(some).boxed().toList());
  }

  boolean isFinal(long window) {
    return result(window) instanceof Answer.OneResult one
        && one.result().stage() != Stage.PROVISIONAL;
  }

  void loseAndAccept(int... lost) {
    loseAndTell(lost);
    awaitWhole();
  }

  void loseHealAndAccept(int... lost) {
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    world.runFor(SECOND);
    world.network().heal();
    loseAndAccept(lost);
  }

  void loseAndTell(int... lost) {
    IntStream.of(lost).forEach(node -> world.machine(node).crash());
    IntStream.of(lost).forEach(this::empty);
    world.runFor(5 * SECOND);
    tell(false, lost);
  }

  void tell(boolean repeated, int... lost) {
    for (int turn = 0; turn < 3; turn++) {
      for (int node = 0; node < nodes.length; node++) {
        consider(node, setOf(lost), Declaration.ACCEPT_LOSS, repeated || turn > 0);
      }
      world.runFor(SECOND);
    }
  }

  /** Nor after a restart of all, and new events count. */
  void assertIncompleteAndEmpty(long... windows) {
    for (String id : List.of("new", "newer")) {
      awaitEndOfLoss();
      assertThat(finalSum(save(0, id, 9))).isEqualTo(9);
      world.runFor(20 * SECOND);
      for (long window : windows) {
        assertIncomplete(window, 0);
      }
      world.machines().forEach(SimulatedMachine::crash);
      world.machines().forEach(SimulatedMachine::start);
      awaitWhole();
    }
  }

  /** Nodes 1 and 2 are emptied in turn and vote again. Node 0 is lost before they copy its past. */
  void loseTheOnlyCopiesOfEntriesUpTo(long number) {
    world
        .network()
        .drop((from, to, message) -> isAboutArchives(message) || bringsEntryUpTo(message, number));
    for (int node : List.of(1, 2)) {
      empty(node);
      world.runFor(10 * SECOND);
    }
    world.machine(0).crash();
    world.machine(0).disk().wipe();
    world.runFor(SECOND);
  }

  /** An emptied node soon computes finals again, from other nodes' copies of the lanes. */
  void loseStoredFinals(int node) {
    world.machine(node).crash();
    world.machine(node).disk().lose("history/archive-");
    world.machine(node).start();
  }

  static boolean isAboutArchives(byte[] message) {
    return message[0] == MessageTopic.ARCHIVE.code()
        || message[0] == MessageTopic.HISTORY.code() && message[1] == SeriesKind.ARCHIVE.ordinal();
  }

  static boolean bringsEntryUpTo(byte[] message, long number) {
    WireReader in = new WireReader(message);
    if (in.int8() != MessageTopic.HISTORY.code() || in.natural() != SeriesKind.LANE.ordinal()) {
      return false;
    }
    in.natural(); // The lane.
    if (in.natural() != EXCERPT) {
      return false;
    }
    in.skip(2 * Long.BYTES); // The request's id, and the revision.
    return in.count() > 0 && Boundary.read(in).position() < number;
  }

  void uploadAll() {
    world.runFor(4 * SECOND);
    for (int turn = 0; turn < 3; turn++) {
      Arrays.stream(nodes).forEach(Node::hurryUploads);
      world.runFor(SECOND);
    }
  }

  void assertThatUploadsGoOn() {
    long nowMicros = world.nowMicros();
    world.runFor(30 * SECOND);
    for (Node node : nodes) {
      ColdStatus status = node.status().cold().orElseThrow();
      assertThat(status.problems()).isEmpty();
      assertThat(status.storedBeforeMicros()).isGreaterThan(nowMicros);
    }
  }

  void empty(int node) {
    world.machine(node).crash();
    world.machine(node).disk().wipe();
    world.machine(node).start();
  }

  void awaitWhole() {
    world.runFor(SECOND);
    world.runUntil(() -> List.of(nodes).stream().allMatch(n -> n.status().whole()), 60 * SECOND);
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.status().whole()).as("%s", node.status()).isTrue());
  }

  DiskLoss consider(int node, Set<Integer> gone, Declaration word) {
    return consider(node, gone, word, false);
  }

  DiskLoss consider(int node, Set<Integer> gone, Declaration word, boolean repeated) {
    List<DiskLoss> outcome = new ArrayList<>();
    // A call is not answered if its engine restarts.
    for (Node asked = null; outcome.isEmpty() && !nodes[node].equals(asked); ) {
      asked = nodes[node];
      asked.considerGone(gone, word, repeated, outcome::add);
      world.runUntil(() -> !outcome.isEmpty(), 2 * SECOND);
    }
    return outcome.get(0);
  }

  /** Returns the window of the event. */
  long save(int node, String id, long amount) {
    return save(node, Event.authorization(id, KEY, amount).withSent(world.nowMicros()));
  }

  long save(int node, Event event) {
    var events = new EventWriter(64);
    events.add(event);
    List<Receipts> receipts = new ArrayList<>();
    nodes[node].submit(events.batch(), receipts::add);
    world.runUntil(() -> !receipts.isEmpty(), 10 * SECOND);
    assertThat(receipts.get(0).get(0)).isInstanceOf(Receipt.Saved.class);
    var saved = (Receipt.Saved) receipts.get(0).get(0);
    return world.layout().settings().windowOf(saved.stamp().midpoint());
  }

  long finalSum(long window) {
    return finalSum(window, ownersOfKey()[0]);
  }

  long finalSum(long window, int owner) {
    world.runFor(5 * SECOND);
    var result = ((Answer.OneResult) result(owner, window)).result();
    assertThat(result.stage()).isEqualTo(Stage.FINAL);
    return result.totals().sum();
  }

  Answer result(long window) {
    return result(world.layout().owners(world.layout().partitionOf(KEY))[0], window);
  }

  Answer result(int owner, long window) {
    return ask(owner, new Query.KeyResult(world.layout().partitionOf(KEY), KEY, window));
  }

  Answer lookUp(int owner, String id, long sent) {
    int partition = world.layout().partitionOf(KEY);
    return ask(owner, new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, id, sent));
  }

  Answer ask(int owner, Query query) {
    List<Answer> answers = new ArrayList<>();
    nodes[owner].querySender().ask(owner, query, 0, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
    return answers.get(0);
  }

  Result resultOn(int owner, long window) {
    Answer answer = result(owner, window);
    assertThat(answer).as("node %d", owner).isInstanceOf(Answer.OneResult.class);
    return ((Answer.OneResult) answer).result();
  }

  /** Whether it is final or incomplete. */
  long settledSum(long window, int owner) {
    world.runFor(5 * SECOND);
    Result result = resultOn(owner, window);
    assertThat(result.totalsStatus()).isNotEqualTo(Status.PROVISIONAL);
    return result.totals().sum();
  }

  void assertIncomplete(long window, long sum) {
    assertThatAllOwnersCount(window, sum);
    for (int owner : ownersOfKey()) {
      assertThat(resultOn(owner, window).totalsStatus()).isEqualTo(Status.INCOMPLETE);
    }
  }

  void assertThatOnlyThePairsAreIncomplete(long window, long sum) {
    assertThatAllOwnersCount(window, sum);
    for (int owner : ownersOfKey()) {
      assertThat(resultOn(owner, window).totalsStatus()).isEqualTo(Status.FINAL);
      assertThat(resultOn(owner, window).pairsStatus()).isEqualTo(Status.INCOMPLETE);
    }
  }

  static Status statusOf(Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      return one.result().totalsStatus();
    }
    return answer instanceof Answer.Events list
        ? list.status()
        : ((Answer.PairPage) answer).status();
  }

  void assertThatNewEventsBecomeFinal(int node) {
    awaitEndOfLoss();
    long window = save(node, "after the loss", 9);
    world.runFor(world.layout().settings().graceMicros());
    assertThat(finalSum(window)).isEqualTo(9);
  }

  void awaitEndOfLoss() {
    world.runFor(Math.max(0, incomplete().pairs().end() + SECOND - world.nowMicros()));
  }

  LossRecords records() {
    return Arrays.stream(nodes).map(Node::lossRecords).reduce(LossRecords::merge).orElseThrow();
  }

  IncompleteWindows.Windows incomplete() {
    return records().incomplete().anywhere();
  }

  LaneEnding endingOf(int lane) {
    return records().list().stream()
        .flatMap(record -> record.endings().stream())
        .filter(ending -> ending.lane() == lane)
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }
}
