package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.host.Counter;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.SizeLimit;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Result;
import io.tidemark.result.Status;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An owner listens to the present while it copies a gap, and answers only for windows that it has
 * in full. Wherever the seam falls, pairs and repeats lie across it.
 */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class GapCopyTest {
  /** The place of {@code SNAPSHOT_CHUNK} among the messages of {@link MessageTopic#ARCHIVE}. */
  private static final int CHUNK = 3;

  private static final String KEY = "shop";
  private static final long EVERY_MICROS = 9 * MILLI;
  private static final int REPEATED_AFTER = 700;

  private final LossStory story = new LossStory(6, "10s");
  private final World world = story.world;
  private final SimulatedCluster nodes = story.nodes;
  private final int partition = world.layout().partitionOf(KEY);
  private final List<Integer> owners = story.owners(KEY);
  private final int victim = owners.get(0);
  private final Cancellable traffic = world.loop().every(EVERY_MICROS, this::send);
  private int sent;

  @Test
  void noWindowIsAnsweredBeforeItsGapIsFilled() {
    restartAndAskThroughout(false);
  }

  @Test
  void norIsAnyUnderAHold() {
    restartAndAskThroughout(true);
  }

  private void restartAndAskThroughout(boolean isHeld) {
    world.runFor(3 * SECOND);
    long first = world.layout().settings().windowOf(world.nowMicros());
    Cancellable hold = isHeld ? holdBy(4 * SECOND) : Cancellable.NOTHING;
    world.machine(victim).crash();
    world.runFor(2 * SECOND);
    String inGap = "a" + sent;
    world.runFor(4 * SECOND);
    Cancellable slow = copySlowly(world, victim);
    world.machine(victim).start();
    world.runFor(2 * SECOND);

    List<Answer> answers = new ArrayList<>();
    for (int tenth = 0; tenth < 40; tenth++) {
      for (long window = first; window < world.nowMicros(); window += SECOND) {
        ask(new Query.KeyResult(partition, KEY, window), answers);
      }
      ask(new Query.FindEvent(partition, KEY, Kind.AUTHORIZATION, inGap, null), answers);
      world.runFor(100 * MILLI);
    }

    assertThat(count(victim, Counter.EVENT_BYTES_COMPUTED))
        .as("it listens meanwhile")
        .isGreaterThan(2 * count(victim, Counter.SNAPSHOT_BYTES_COPIED));
    assertThat(nodes.status(victim).ownerCaughtUp()).isFalse();
    assertThat(answers).isNotEmpty().noneMatch(Answer.NotFound.class::isInstance);
    assertThat(answers)
        .filteredOn(Answer.OneResult.class::isInstance)
        .allMatch(one -> ((Answer.OneResult) one).result().totalsStatus() == Status.FINAL);

    slow.cancel();
    awaitSnapshots();
    hold.cancel();
    assertThat(count(victim, Counter.DIGEST_MISMATCHES)).isZero();
    end(victim, first);
  }

  @Test
  void aCopyThatCrawlsIsDroppedOnceTheFeedsHaveBroughtTwoHorizons() {
    world.runFor(3 * SECOND);
    long first = world.layout().settings().windowOf(world.nowMicros());
    world.machine(victim).crash();
    world.runFor(15 * SECOND);
    copySlowly(world, victim);
    world.machine(victim).start();

    world.runFor(22 * SECOND);
    assertThat(nodes.status(victim).ownerCaughtUp()).isFalse();
    assertThat(nodes.isWhole()).isFalse();
    long rereads = nodes.count(all -> all.get(Counter.FEED_REREADS));

    assertThat(world.runUntil(() -> nodes.status(victim).ownerCaughtUp(), 20 * SECOND)).isTrue();
    assertThat(nodes.count(all -> all.get(Counter.FEED_REREADS))).isEqualTo(rereads);
    assertThat(count(victim, Counter.SNAPSHOTS_INSTALLED)).isLessThan(partitionsOf(victim));
    end(victim, first);
  }

  @Test
  void lostChunksAreAskedForAgain() {
    world.runFor(3 * SECOND);
    long first = world.layout().settings().windowOf(world.nowMicros());
    world.machine(victim).crash();
    world.runFor(6 * SECOND);
    world
        .machine(victim)
        .setTuning(size -> size == SizeLimit.SNAPSHOT_CHUNK_BYTES ? 4 : size.usual());
    int[] chunks = {0};
    world
        .network()
        .drop(
            (from, to, message) ->
                is(CHUNK, message) && message[2] == partition && ++chunks[0] == 2);
    world.machine(victim).start();

    awaitSnapshots();
    assertThat(chunks[0]).isGreaterThan(6);
    end(victim, first);
  }

  /** Only the node that named the seam is sure to have all that the feeds leave out. */
  @Test
  void aBacklogWhoseSourceFallsSilentUnderAHoldIsReadFromTheLanes() {
    world.runFor(3 * SECOND);
    long first = world.layout().settings().windowOf(world.nowMicros());
    Cancellable hold = holdBy(9 * SECOND);
    world.runFor(8 * SECOND);
    world.machine(victim).crash();
    int[] source = {-1};
    world
        .network()
        .drop(
            (from, to, message) -> {
              boolean isChunk = to == victim && is(CHUNK, message) && message[2] == partition;
              source[0] = isChunk && source[0] < 0 ? from : source[0];
              return isChunk && from == source[0];
            });
    world.machine(victim).start();
    world.runFor(20 * SECOND);

    assertThat(
            story.ask(
                victim,
                new Query.KeyResult(
                    partition,
                    KEY,
                    world.layout().settings().windowOf(world.nowMicros()) - SECOND)))
        .isInstanceOf(Answer.OneResult.class);
    hold.cancel();
    end(victim, first);
  }

  @Test
  void aStandInOnlyListensWhileTwoOwnersGiveFinals() {
    int standIn = awaitStandIn();
    world.runFor(15 * SECOND);
    assertThat(givesTotals(standIn)).isFalse();

    world.runFor(18 * SECOND);
    assertThat(givesTotals(standIn)).isTrue();
    assertThat(nodes.count(all -> all.get(Counter.SNAPSHOT_BYTES_COPIED))).isZero();
    long first = world.layout().settings().windowOf(world.nowMicros());
    world.runFor(3 * SECOND);
    assertSameFinals(standIn, first);
    world.machine(victim).start();
    end(victim, first);
  }

  @Test
  void aBusyNodeDoesNotStandInForARestart() {
    long first = crashBesideBusyNodes();
    assertThat(world.runUntil(this::hasStandIn, 12 * SECOND)).isFalse();
    world.machine(victim).start();
    assertThat(world.runUntil(this::hasStandIn, 20 * SECOND)).isFalse();
    end(victim, first);
  }

  @Test
  void aBusyNodeStandsInOnceTheOwnerHasBeenAwayForTwoHorizons() {
    long first = crashBesideBusyNodes();
    assertThat(world.runUntil(this::hasStandIn, 19 * SECOND)).isFalse();
    assertThat(world.runUntil(this::hasStandIn, 5 * SECOND)).isTrue();
    world.machine(victim).start();
    end(victim, first);
  }

  @Test
  void aBusyNodeStandsInAtOnceForASecondOwner() {
    long first = crashBesideBusyNodes();
    world.machine(owners.get(1)).crash();
    long awayAfterMicros = world.layout().settings().awayAfterMicros();
    assertThat(world.runUntil(this::hasStandIn, awayAfterMicros + 2 * SECOND)).isTrue();
    world.machine(owners.get(1)).start();
    world.machine(victim).start();
    end(victim, first);
  }

  private long crashBesideBusyNodes() {
    world.runFor(3 * SECOND);
    for (var machine : world.machines()) {
      machine.setMemory(16L << 30, 8L << 30);
      machine.host().memory().open(MemoryBudget.Use.STATE).add(1L << 30);
    }
    world.machine(victim).crash();
    return world.layout().settings().windowOf(world.nowMicros());
  }

  private boolean hasStandIn() {
    return IntStream.of(nodes.computing(partition)).anyMatch(node -> !owners.contains(node));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 0})
  void aStandInStopsWaitingWhenFewerOwnersAreLeft(int left) {
    int standIn = awaitStandIn();
    long first = world.layout().settings().windowOf(world.nowMicros());
    // Their lanes keep their majorities.
    List<Integer> silent = owners.subList(1, 3 - left);
    world
        .network()
        .drop(
            (from, to, message) ->
                silent.contains(from) && message[0] == MessageTopic.ARCHIVE.code());
    world.runFor(8 * SECOND);

    assertThat(givesTotals(standIn)).isTrue();
    assertThat(count(standIn, Counter.SNAPSHOT_BYTES_COPIED) > 0).isEqualTo(left > 0);
    assertSameFinals(standIn, first);
    world.machine(victim).start();
    end(victim, first);
  }

  /** Its feeds start at the present, far beyond the cluster's frontier. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandInThatListensUnderAHoldMovesNoFrontier(boolean isNeededSooner) {
    world.runFor(3 * SECOND);
    Cancellable hold = holdBy(9 * SECOND, owners.get(1), world.nowMicros() + SECOND / 2);
    int standIn = awaitStandIn();
    long first = world.layout().settings().windowOf(world.nowMicros()) - 9 * SECOND;
    long rereads = nodes.count(all -> all.get(Counter.FEED_REREADS));
    for (int tenth = 0; tenth < 100; tenth++) {
      world.runFor(100 * MILLI);
      assertThat(nodes.status(standIn).frontier()).isLessThan(world.nowMicros() - 8 * SECOND);
    }
    assertThat(givesTotals(standIn)).isFalse();
    assertThat(nodes.count(all -> all.get(Counter.FEED_REREADS))).isEqualTo(rereads);

    if (isNeededSooner) {
      world.machine(owners.get(2)).crash();
      world.runFor(8 * SECOND);
      assertThat(givesTotals(standIn)).isTrue();
      world.machine(owners.get(2)).start();
    }
    world.runFor(5 * SECOND);
    hold.cancel();
    world.runFor(25 * SECOND);
    assertThat(givesTotals(standIn)).isTrue();
    world.machine(victim).start();
    end(victim, first);
  }

  /** Each may be ready before it has the backlog, and its source may go next. */
  @Test
  void allOwnersMayRestartUnderAHoldAsSoonAsTheLastIsReady() {
    world.runFor(3 * SECOND);
    long first = world.layout().settings().windowOf(world.nowMicros());
    Cancellable hold = holdBy(9 * SECOND, other(), world.nowMicros() + SECOND / 2);
    world.runFor(10 * SECOND);
    assertThat(nodes.status(victim).frontier()).isLessThan(world.nowMicros() - 8 * SECOND);
    for (int owner : owners) {
      world.machine(owner).crash();
      world
          .machine(owner)
          .setTuning(size -> size == SizeLimit.SNAPSHOT_CHUNK_BYTES ? 4 : size.usual());
      world.machine(owner).start();
      world.runFor(100 * MILLI);
      assertThat(world.runUntil(() -> nodes.status(owner).ready(), 20 * SECOND)).isTrue();
    }
    world.runFor(15 * SECOND);
    assertThat(owners).allMatch(this::givesTotals);
    hold.cancel();
    end(victim, first);
  }

  @Test
  void allOwnersMayCrashWhileAStandInListens() {
    int standIn = awaitStandIn();
    world.runFor(15 * SECOND);
    owners.forEach(owner -> world.machine(owner).crash());
    world.runFor(20 * SECOND);
    world.machine(standIn).crash();
    world.machine(standIn).start();
    owners.forEach(owner -> world.machine(owner).start());
    story.awaitWhole();
    world.runFor(3 * SECOND);
    end(victim, world.layout().settings().windowOf(world.nowMicros()) - SECOND);
  }

  @Test
  void aLossIsAcceptedWhileAStandInListens() {
    awaitStandIn();
    world.runFor(5 * SECOND);
    traffic.cancel();
    List<Integer> lost = story.holders(victim).stream().filter(n -> n != victim).limit(1).toList();
    List<Integer> both = List.of(victim, lost.get(0));
    story.empty(both);
    story.acceptLoss(both);
    story.end();
  }

  private int other() {
    return IntStream.range(0, nodes.size())
        .filter(n -> !owners.contains(n))
        .findFirst()
        .orElseThrow();
  }

  /** Each stream of that node's next start brings one small chunk, and then falls silent. */
  static Cancellable copySlowly(World world, int node) {
    world
        .machine(node)
        .setTuning(size -> size == SizeLimit.SNAPSHOT_CHUNK_BYTES ? 4 : size.usual());
    Set<Long> streams = new HashSet<>();
    return world
        .network()
        .drop(
            (from, to, message) ->
                to == node
                    && is(CHUNK, message)
                    && !streams.add(new WireReader(message, 3, Long.BYTES).int64()));
  }

  private static boolean is(int kind, byte[] message) {
    return message[0] == MessageTopic.ARCHIVE.code() && message[1] == kind;
  }

  private int awaitStandIn() {
    world
        .machines()
        .forEach(
            machine ->
                machine.setTuning(
                    size -> size == SizeLimit.STAND_IN_COPY_BYTES ? 10_000 : size.usual()));
    world.runFor(15 * SECOND);
    world.machine(victim).crash();
    world.runFor(world.layout().settings().awayAfterMicros() + 2 * SECOND);
    return IntStream.of(nodes.computing(partition))
        .filter(node -> !owners.contains(node))
        .findAny()
        .orElseThrow();
  }

  private void awaitSnapshots() {
    assertThat(
            world.runUntil(
                () -> count(victim, Counter.SNAPSHOTS_INSTALLED) == partitionsOf(victim),
                15 * SECOND))
        .isTrue();
  }

  private boolean givesTotals(int node) {
    long window = world.layout().settings().windowOf(world.nowMicros()) - SECOND;
    return story.ask(node, new Query.KeyResult(partition, KEY, window)) instanceof Answer.OneResult;
  }

  /** Keeps the frontier so far behind, once that time has passed. */
  private Cancellable holdBy(long micros) {
    return holdBy(micros, owners.get(1), world.nowMicros());
  }

  private Cancellable holdBy(long micros, int holder, long from) {
    Runnable hold =
        () ->
            nodes.call(
                holder,
                node -> node.hold("kafka", Math.max(from, world.nowMicros() - micros), "token"));
    hold.run();
    Cancellable renewing = world.loop().every(SECOND / 2, hold);
    return () -> {
      renewing.cancel();
      nodes.call(holder, node -> node.liftHold("kafka", "token"));
    };
  }

  private void send() {
    long now = world.nowMicros();
    int number = sent++;
    List<Event> batch = new ArrayList<>();
    batch.add(Event.authorization("a" + number, KEY, number).withSent(now));
    batch.add(Event.signal("s" + number, KEY).withSent(now));
    if (number >= REPEATED_AFTER && number % 4 == 0) {
      int earlier = number - REPEATED_AFTER;
      batch.add(
          Event.authorization("a" + earlier, KEY, earlier)
              .withSent(now - REPEATED_AFTER * EVERY_MICROS));
    }
    int node = number % nodes.size();
    nodes.submit(node == victim ? owners.get(1) : node, batch, receipts -> {});
  }

  private void ask(Query query, List<Answer> answers) {
    nodes.querySender(victim).ask(victim, query, 0, answers::add);
  }

  private void assertSameFinals(int node, long firstWindow) {
    for (long window = firstWindow, end = world.nowMicros() - 3 * SECOND;
        window < end;
        window += SECOND) {
      Result result = resultAt(node, window);
      assertThat(result.pairsStatus()).isEqualTo(Status.FINAL);
      assertThat(result.totals().count()).isPositive();
      assertThat(result).isEqualTo(resultAt(owners.get(2), window));
    }
  }

  private Result resultAt(int node, long window) {
    Answer answer = story.ask(node, new Query.KeyResult(partition, KEY, window));
    assertThat(answer).isInstanceOf(Answer.OneResult.class);
    return ((Answer.OneResult) answer).result();
  }

  private void end(int node, long firstWindow) {
    world.network().heal();
    story.awaitWhole();
    world.runFor(3 * SECOND);
    assertSameFinals(node, firstWindow);
    traffic.cancel();
    story.end();
  }

  private long partitionsOf(int node) {
    return world.layout().partitionsOf(node).length;
  }

  private long count(int node, Counter counter) {
    return world.machine(node).host().counters().get(counter);
  }
}
