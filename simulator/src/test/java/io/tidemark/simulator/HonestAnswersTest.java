package io.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.host.MessageTopic;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Status;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node says what it knows, and says so when it can't know. */
@Tag("slow")
class HonestAnswersTest {
  private static final long SECOND = Micros.SECOND;
  private static final String KEY = "shop";

  private World world;
  private Node[] nodes;

  @Test
  void aNodeThatIsCutOffDoesNotDenyASavedEvent() {
    boot(3, Map.of());
    world.network().isolate(0);
    world.runFor(2 * SECOND);
    save(1, "paid");

    assertThat(read(0, find("paid", null))).isInstanceOf(Answer.Unavailable.class);
    assertThat(read(2, find("paid", null))).isInstanceOf(Answer.Found.class);
    assertThat(read(2, find("unpaid", null))).isInstanceOf(Answer.NotFound.class);
  }

  @Test
  void anEventIsFoundOnEveryOwnerFromTheMomentOfItsReceipt() {
    boot(6, Map.of());
    for (int owner : world.layout().owners(partition())) {
      save(5, "paid" + owner);
      assertThat(askOwner(owner, find("paid" + owner, null))).isInstanceOf(Answer.Found.class);
    }
  }

  @Test
  void anEventIsNotDeniedWhileItsOwnerReadsTheDiskToSeeWhetherItIsARepeat() {
    boot(3, Map.of("horizon", "4s"));
    world.machines().forEach(machine -> machine.setClock(0, Micros.MILLI, 0));
    long start = world.layout().settings().windowOf(world.nowMicros()) + 2 * SECOND;
    // The second copy repeats the first. The third follows it by just over two horizons, and
    // counts.
    for (long at : new long[] {100, 2_100}) {
      world.runFor(start + at * Micros.MILLI - world.nowMicros());
      save(1, "again");
    }
    world.runFor(start + 10_600 * Micros.MILLI - world.nowMicros());
    world.machine(0).disk().failReads(1);
    Event third = Event.authorization("again", KEY, 42).withStamp(save(1, "again").stamp());

    assertThat(askOwner(0, find("again", null))).isInstanceOf(Answer.Unavailable.class);
    world.loop().schedule(SECOND / 4, () -> world.machine(0).disk().failReads(0));
    assertThat(askOwner(0, find("again", null)))
        .isInstanceOfSatisfying(
            Answer.Found.class, found -> assertThat(found.event()).isEqualTo(third));
  }

  @Test
  void neitherAHoldNorGraceKeepsALookUpFromAnswering() {
    boot(3, Map.of("grace", "10s"));
    onLoop(
        1, node -> assertThat(node.hold("slow", node.promisedMicros() + SECOND, "token")).isNull());
    world.runFor(8 * SECOND);
    long askedAt = world.nowMicros();

    assertThat(read(0, find("unpaid", null))).isInstanceOf(Answer.NotFound.class);
    assertThat(world.nowMicros() - askedAt).isLessThan(SECOND);
  }

  @Test
  void anIdleKeysOldWindowIsReadThoughAllHaveRestartedAndOneIsMissing() {
    boot(3, Map.of());
    long window = save(0, "paid").stamp().window(SECOND);
    world.runFor(20 * SECOND);
    world.machines().forEach(SimulatedMachine::crash);
    List.of(0, 1).forEach(node -> world.machine(node).start());
    world.runFor(10 * SECOND);

    assertThat(read(0, new Query.KeyResult(partition(), KEY, window + SECOND)))
        .isInstanceOfSatisfying(
            Answer.OneResult.class,
            one -> assertThat(one.result().totalsStatus()).isEqualTo(Status.FINAL));
    assertThat(read(0, new Query.KeyResult(partition(), KEY, World.EPOCH_MICROS - 3 * SECOND)))
        .isNotInstanceOf(Answer.OneResult.class);
  }

  @Test
  void removedHistoryIsNotAbsenceAndTheStartOutlivesKeepAndEveryDisk() {
    boot(3, Map.of("horizon", "1s", "keep", "3s"));
    long sent = world.nowMicros();
    long window = save(0, "paid").stamp().window(SECOND);
    Query ancient = new Query.KeyResult(partition(), KEY, World.EPOCH_MICROS - 3 * SECOND);
    Answer first = read(0, ancient);
    assertThat(first).isInstanceOf(Answer.BeforeStart.class);
    assertThat(read(0, new Query.KeyResult(partition(), KEY, window - SECOND)))
        .isInstanceOf(Answer.OneResult.class);

    for (SimulatedMachine machine : world.machines()) {
      machine.crash();
      machine.disk().wipe();
      machine.start();
      awaitReady();
      world.runFor(6 * SECOND);
    }
    world.machines().forEach(SimulatedMachine::crash);
    world.runFor(5 * SECOND);
    world.machines().forEach(SimulatedMachine::start);
    awaitReady();
    world.runFor(15 * SECOND);

    Set<Answer> answers = new HashSet<>();
    for (int node = 0; node < nodes.length; node++) {
      answers.add(askOwner(node, ancient));
      answers.add(
          askOwner(node, new Query.Window(partition(), World.EPOCH_MICROS - 3600 * SECOND)));
    }
    assertThat(answers).containsExactly(first);
    assertThat(read(0, new Query.KeyResult(partition(), KEY, window)))
        .isInstanceOf(Answer.Removed.class);
    assertThat(read(0, find("paid", sent))).isInstanceOf(Answer.Removed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 9, 13})
  void afterARestartOfAllNodesButOneAcknowledgedEventsHaveProvisionalResults(int size) {
    boot(size, Map.of());
    save(0, "before");
    world.runFor(2 * SECOND);
    world.machines().forEach(SimulatedMachine::kill);
    IntStream.range(1, size).forEach(node -> world.machine(node).start());
    world.runFor(6 * SECOND);

    int acknowledged = 0;
    for (int node = 1; node < size; node++) {
      String key = KEY + node;
      if (submit(node, Event.authorization("after", key, 42).withSent(world.nowMicros()))
          instanceof Receipt.Saved saved) {
        acknowledged++;
        world.runFor(2 * SECOND);
        int partition = world.layout().partitionOf(key);
        Query totals = new Query.KeyResult(partition, key, saved.stamp().window(SECOND));
        assertThat(read(node, totals))
            .isInstanceOfSatisfying(
                Answer.OneResult.class,
                one -> assertThat(one.result().totals().sum()).isEqualTo(42));
        assertThat(
                read(node, new Query.FindEvent(partition, key, Kind.AUTHORIZATION, "after", null)))
            .isInstanceOf(Answer.Found.class);
      }
    }
    assertThat(acknowledged).isPositive();
  }

  @Test
  void aNodeThatStartsCutOffGivesNoProvisionalZeros() {
    boot(3, Map.of());
    world.machine(0).kill();
    world.network().isolate(0);
    world.runFor(2 * SECOND);
    long window = save(1, "paid").stamp().window(SECOND);
    world.machine(0).start();
    world.runFor(8 * SECOND);

    assertThat(askOwner(0, new Query.KeyResult(partition(), KEY, window)))
        .isInstanceOf(Answer.Unavailable.class);
  }

  @Test
  void aNodeIsBehindWhenOthersHaveFinalsThatItCannotGetButNotInAStall() {
    boot(6, Map.of());
    long window = world.layout().settings().windowOf(world.nowMicros());
    world.network().drop((from, to, message) -> to == 0 && message[0] == MessageTopic.QUERY.code());
    world.network().isolate(1);
    world.runFor(13 * SECOND);
    assertThat(nodes[0].whyBehind(window, 13 * SECOND)).contains("can't get its finals");
    assertThat(nodes[1].whyBehind(window, 13 * SECOND)).contains("does not hear");
    assertThat(nodes[0].whyBehind(window, SECOND)).as("while it reads history").isNull();

    world.network().heal();
    world.network().drop((from, to, message) -> message[0] == MessageTopic.LANE.code());
    long stalled = world.layout().settings().windowOf(world.nowMicros());
    world.runFor(13 * SECOND);
    assertThat(nodes).allMatch(node -> node.whyBehind(stalled, 13 * SECOND) == null);
  }

  @Test
  void aNodeIsNotBehindWhileAWindowWaitsForItsPairs() {
    boot(3, Map.of("within", "20s"));
    long window = world.layout().settings().windowOf(world.nowMicros());
    world.runFor(15 * SECOND);
    assertThat(nodes[0].whyBehind(window, 15 * SECOND)).isNull();

    world.runFor(20 * SECOND);
    assertThat(nodes[0].whyBehind(window, 35 * SECOND)).contains("can't get its finals");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MIN_VALUE})
  void aSubscriptionFromBeforeAllTimeGetsTheFirstFinal(long fromMicros) {
    boot(3, Map.of());
    long window = save(0, "paid").stamp().window(SECOND);
    List<Long> windows = new ArrayList<>();
    var listener =
        new Subscription.Listener() {
          @Override
          public void onFinal(ResultBlock block, int owner) {
            windows.add(block.window());
          }

          @Override
          public void onEnd(Answer why) {
            throw new AssertionError(why);
          }
        };
    var loop = world.machine(0).host().loop();
    var reads = HedgedReads.at(0, world::layout, nodes[0].querySender(), loop);
    new Subscription(reads, Interest.ALL_FINALS, Position.at(fromMicros), listener);

    assertThat(first(windows)).isEqualTo(window);
  }

  private void boot(int size, Map<String, String> settings) {
    world = new World(1, Cluster.standard(size, Settings.of(settings)));
    nodes = new Node[size];
    world.boot(host -> (nodes[host.self()] = Node.open(host, 4096))::receive);
    awaitReady();
    world.runFor(SECOND);
  }

  private void awaitReady() {
    for (int tenths = 0; !List.of(nodes).stream().allMatch(n -> n.status().ready()); tenths++) {
      assertThat(tenths).as("tenths of a second until all are ready").isLessThan(300);
      world.runFor(SECOND / 10);
    }
  }

  private int partition() {
    return world.layout().partitionOf(KEY);
  }

  private Query find(String id, Long sent) {
    return new Query.FindEvent(partition(), KEY, Kind.AUTHORIZATION, id, sent);
  }

  private Receipt.Saved save(int node, String id) {
    return (Receipt.Saved)
        submit(node, Event.authorization(id, KEY, 42).withSent(world.nowMicros()));
  }

  private Receipt submit(int via, Event event) {
    EventWriter run = new EventWriter(64);
    run.add(event);
    List<Receipt> got = new ArrayList<>();
    onLoop(via, node -> node.submit(run.batch(), all -> got.add(all.get(0))));
    return first(got);
  }

  /** As an HTTP call does it. */
  private Answer read(int via, Query query) {
    List<Answer> got = new ArrayList<>();
    var loop = world.machine(via).host().loop();
    onLoop(
        via,
        node ->
            HedgedReads.at(via, world::layout, node.querySender(), loop).ask(query, 0, got::add));
    return first(got);
  }

  private Answer askOwner(int owner, Query query) {
    List<Answer> got = new ArrayList<>();
    onLoop(owner, node -> node.querySender().ask(owner, query, 0, got::add));
    return first(got);
  }

  private void onLoop(int node, Consumer<Node> call) {
    world.machine(node).host().loop().execute(() -> call.accept(nodes[node]));
  }

  private <T> T first(List<T> got) {
    assertThat(world.runUntil(() -> !got.isEmpty(), 10 * SECOND)).isTrue();
    return got.get(0);
  }
}
