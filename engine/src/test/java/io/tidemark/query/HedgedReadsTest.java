package io.tidemark.query;

import static io.tidemark.testkit.world.World.EPOCH_MICROS;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.read.QueryTransport;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.testkit.world.NetworkConditions;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and subscriptions from a node that does not own {@link #KEY}, in simulated time. */
class HedgedReadsTest {
  private static final String KEY = "m42";
  private static final Interest ONE_KEY =
      Interest.ALL_FINALS.withKeys(KeyFilter.only(List.of(KEY)));

  enum Trouble {
    KILLED,
    PAUSED,
    CUT_OFF,
    LAGGING,
    CATCHING_UP
  }

  private final List<FakeOwner> owners = new ArrayList<>();
  private final Recorder recorder = new Recorder();
  private World world;
  private HedgedReads reads;
  private int reader;
  private int partition;
  private int nearest;

  private void start(long seed) {
    world = new World(seed, Cluster.standard(6, Settings.DEFAULTS));
    partition = world.layout().partitionOf(KEY);
    reader =
        IntStream.range(0, 6)
            .filter(
                node ->
                    IntStream.of(world.layout().partitionsOf(node)).noneMatch(p -> p == partition))
            .findFirst()
            .orElseThrow();
    IntStream.range(0, 6).forEach(node -> owners.add(new FakeOwner(world, node)));
    world.boot(
        host -> {
          QueryTransport queries =
              new QueryTransport(host, other -> false, owners.get(host.self()));
          if (host.self() == reader) {
            reads =
                HedgedReads.at(reader, host::layout, queries, host.loop())
                    .withWallClock(world::nowMicros);
          }
          return (from, message) ->
              queries.receive(from, new WireReader(message, 1, message.length - 1));
        });
    world.runFor(10 * MILLI);
    nearest = reads.nearestOwner(partition);
  }

  @ParameterizedTest
  @EnumSource
  void aWaitingReadIsNotStuckBehindOneOwner(Trouble trouble) {
    start(1);
    inflict(trouble, nearest);

    Answer answer = read(EPOCH_MICROS, 30 * SECOND);

    assertThat(((Answer.OneResult) answer).result().stage()).isEqualTo(Stage.FINAL);
    assertThat(world.nowMicros()).isLessThan(EPOCH_MICROS + SECOND + 300 * MILLI);
  }

  @Test
  void aFinalFromTheSecondOwnerBeatsAProvisionalFromTheFirst() {
    start(1);
    inflict(Trouble.LAGGING, nearest);
    world.runFor(2 * SECOND);

    assertThat(((Answer.OneResult) read(EPOCH_MICROS, 0)).result().stage()).isEqualTo(Stage.FINAL);
    assertThat(((Answer.OneResult) read(EPOCH_MICROS + 9 * SECOND, SECOND)).result().stage())
        .isEqualTo(Stage.PROVISIONAL);
  }

  @ParameterizedTest
  @EnumSource(names = {"KILLED", "CATCHING_UP"})
  void withoutAnyOwnerAReadEnds(Trouble trouble) {
    start(1);
    Arrays.stream(world.layout().owners(partition)).forEach(node -> inflict(trouble, node));

    assertThat(read(EPOCH_MICROS, SECOND)).isInstanceOf(Answer.Unavailable.class);
    assertThat(world.nowMicros()).isLessThan(EPOCH_MICROS + 6 * SECOND);
  }

  @Test
  void aWindowIsRemovedOnlyIfNoOwnerThatAnswersHasIt() {
    start(1);
    int[] all = world.layout().owners(partition);
    int keeper = Arrays.stream(all).filter(node -> node != nearest).max().orElseThrow();
    Arrays.stream(all).forEach(node -> owners.get(node).hasRemovedAll = node != keeper);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(10 * SECOND);
    assertThat(recorder.delays).hasSize(9);
    inflict(Trouble.KILLED, keeper);
    assertThatThrownBy(() -> world.runFor(10 * SECOND)).hasMessageContaining("Removed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierEmptyAnswerDoesNotHideThatAWindowIsRemoved(boolean ownerDies) {
    start(1);
    owners.forEach(owner -> owner.lag = 100 * SECOND);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(5 * SECOND);
    if (ownerDies) {
      inflict(Trouble.KILLED, nearest);
    }
    owners.forEach(owner -> owner.hasRemovedAll = owner != owners.get(nearest));

    assertThatThrownBy(() -> world.runFor(20 * SECOND)).hasMessageContaining("Removed");
  }

  @Test
  void afterTheWaitForADeadOwnerRemovedNamesTheWindowThatIsOldestThen() {
    start(1);
    owners.forEach(owner -> owner.hasRemovedAll = true);
    inflict(Trouble.KILLED, nearest);
    List<Long> agesMicros = new ArrayList<>();

    reads.ask(
        new Query.Finals(partition, 0, Stage.FINAL, KeyFilter.ALL),
        Micros.NEVER,
        answer -> agesMicros.add(world.nowMicros() - ((Answer.Removed) answer).oldestWindow()));
    world.runFor(10 * SECOND);

    assertThat(agesMicros).hasSize(1).allMatch(age -> age < 3 * SECOND / 2);
  }

  @Test
  void inSteadyStateTwoOwnersAreAskedOnceForEachWindow() {
    start(1);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(60 * SECOND);

    assertThat(recorder.delays).hasSize(59);
    assertThat(owners.get(nearest).windowsSent).hasSize(59);
    assertThat(owners.get(nearest).asks).isEqualTo(60);
    assertThat(owners).filteredOn(owner -> owner.asks > 0).hasSize(2).allMatch(o -> o.asks <= 60);
    assertThat(owners).allSatisfy(owner -> assertThat(owner.windowsSent).doesNotHaveDuplicates());
  }

  @Test
  void anOwnerThatIsLateNowAndThenDelaysNoWindow() {
    start(1);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(5500 * MILLI);
    long usual = Collections.min(recorder.delays);
    for (int second = 0; second < 30; second++) {
      owners.get(nearest).lag = FakeOwner.USUAL_LAG + (second % 3 == 0 ? 200 * MILLI : 0);
      world.runFor(SECOND);
    }

    assertThat(recorder.delays).hasSize(35).allMatch(delay -> delay < usual + 40 * MILLI);
  }

  @ParameterizedTest
  @EnumSource
  void aFailingOwnerDelaysOneWindowAndIsUsedAgainOnceItIsWell(Trouble trouble) {
    start(1);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(5500 * MILLI);
    inflict(trouble, nearest);
    world.runFor(20 * SECOND);
    repair(nearest);
    world.runFor(10 * SECOND);

    assertThat(recorder.delays).hasSize(35).allMatch(delay -> delay < 600 * MILLI);
    assertThat(recorder.delays)
        .filteredOn(delay -> delay > 300 * MILLI)
        .hasSizeLessThanOrEqualTo(1);
    assertThat(recorder.lastOwner).isEqualTo(nearest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theThirdOwnerStandsByOnceEitherOfTheOthersHasFailed(boolean nearestFailsFirst) {
    start(1);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(5500 * MILLI);
    int second =
        IntStream.range(0, 6)
            .filter(node -> node != nearest && owners.get(node).asks > 0)
            .findFirst()
            .orElseThrow();
    inflict(Trouble.PAUSED, nearestFailsFirst ? nearest : second);
    world.runFor(3 * SECOND);
    inflict(Trouble.PAUSED, nearestFailsFirst ? second : nearest);
    world.runFor(3 * SECOND);

    assertThat(recorder.delays).hasSize(11).allMatch(delay -> delay < 300 * MILLI);
  }

  @Test
  void aLongStallCostsFewAsksAndItsBacklogIsFetchedOnce() {
    start(1);
    subscribe(ONE_KEY, Position.at(EPOCH_MICROS));
    world.runFor(3500 * MILLI);
    owners.forEach(owner -> owner.lag = 3600 * SECOND);
    world.runFor(600 * SECOND);
    assertThat(asks()).isLessThan(600 * 3 / 2 + 10);

    owners.forEach(owner -> owner.lag = FakeOwner.USUAL_LAG);
    world.runFor(60 * SECOND);

    assertThat(recorder.delays).hasSize(663);
    List<Long> sent = owners.stream().flatMap(owner -> owner.windowsSent.stream()).toList();
    long backlogEnd = EPOCH_MICROS + 603 * SECOND;
    assertThat(sent).filteredOn(window -> window < backlogEnd).hasSizeLessThan(603 + 15);
    assertThat(sent)
        .filteredOn(window -> window >= backlogEnd)
        .allMatch(window -> Collections.frequency(sent, window) <= 2)
        .hasSizeLessThanOrEqualTo(2 * 60);
  }

  @Test
  void aPausedSubscriptionAsksNothing() {
    start(1);
    Subscription subscription =
        subscribe(Interest.ALL_FINALS.withProvisional(), Position.at(EPOCH_MICROS));
    subscription.pause();
    world.runFor(3 * SECOND);
    int asked = asks();
    world.runFor(30 * SECOND);

    assertThat(asks()).isEqualTo(asked);
    assertThat(recorder.delays).isEmpty();
    assertThat(recorder.provisionals).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  @Tag("slow")
  void eachFinalComesOnceThroughStormsPausesAndResumptions(long seed) {
    start(seed);
    world.network().setConditions(NetworkConditions.STORMY);
    Interest interest = Interest.ALL_FINALS.withProvisional();
    Subscription subscription = subscribe(interest, Position.at(EPOCH_MICROS));
    for (int round = 0; round < 20; round++) {
      int victim = (reader + 1 + world.random().nextInt(5)) % 6;
      inflict(Trouble.values()[world.random().nextInt(Trouble.values().length)], victim);
      world.runFor(world.random().nextLong(3 * SECOND));
      subscription.pause();
      world.runFor(world.random().nextLong(SECOND));
      subscription.resume();
      if (world.random().nextBoolean()) {
        subscription.cancel();
        subscription = subscribe(interest, subscription.position());
      }
      repair(victim);
    }
    long end = world.nowMicros();

    assertThat(world.runUntil(() -> recorder.completeBefore > end, 20 * SECOND)).isTrue();
    assertThat(recorder.provisionals).isPositive();
  }

  @Test
  void aSubscriberThatGoesOnAfterLostWindowsGetsNoFinalOfAnotherPartitionTwice() {
    start(1);
    var lost = new Answer.Lost(EPOCH_MICROS, EPOCH_MICROS + 2 * SECOND);
    owners.forEach(owner -> owner.lostByPartition.put(partition, lost));
    world.runFor(10 * SECOND);
    Map<Integer, List<Long>> windows = new HashMap<>();
    List<Answer> ends = new ArrayList<>();
    var listener =
        new Subscription.Listener() {
          @Override
          public void onFinal(ResultBlock block, int owner) {
            windows
                .computeIfAbsent(block.partition(), none -> new ArrayList<>())
                .add(block.window());
          }

          @Override
          public void onEnd(Answer why) {
            ends.add(why);
          }
        };
    var first = new Subscription(reads, Interest.ALL_FINALS, Position.at(EPOCH_MICROS), listener);
    world.runFor(5 * SECOND);
    assertThat(windows.values()).anyMatch(given -> given.contains(lost.untilMicros()));

    new Subscription(
        reads, Interest.ALL_FINALS, first.position().skipTo(lost.untilMicros()), listener);
    world.runFor(5 * SECOND);

    assertThat(ends).containsExactly(lost);
    assertThat(windows.values())
        .hasSize(world.layout().partitions())
        .allSatisfy(
            given ->
                assertThat(given)
                    .doesNotHaveDuplicates()
                    .contains(lost.untilMicros(), EPOCH_MICROS + 15 * SECOND));
  }

  @ParameterizedTest
  @EnumSource(names = {"LAGGING", "KILLED", "CUT_OFF"})
  void aFinalIsFoundOnTheOnlyOwnerThatHasIt(Trouble ofTheOther) {
    for (int skipped = 0; skipped < 2; skipped++) {
      owners.clear();
      start(1);
      inflict(Trouble.LAGGING, nearest);
      inflict(ofTheOther, fartherOwners().skip(skipped).findFirst().orElseThrow());
      world.runFor(2 * SECOND);

      assertThat(((Answer.OneResult) read(EPOCH_MICROS, 0)).result().stage())
          .isEqualTo(Stage.FINAL);
    }
  }

  @Test
  void anOwnerThatWasSilentAMomentAgoIsAskedBeforeAStaleAnswerIsGiven() {
    start(1);
    inflict(Trouble.LAGGING, nearest);
    world.runFor(2 * SECOND);
    fartherOwners().forEach(reads.backoff()::failed);

    assertThat(((Answer.OneResult) read(EPOCH_MICROS, 0)).result().stage()).isEqualTo(Stage.FINAL);
  }

  @Test
  void inAStallTheOwnerWithTheLatestFrontierAnswersAndADeadOneIsNotLongAwaited() {
    start(1);
    int[] others = fartherOwners().toArray();
    owners.get(nearest).lag = 5 * SECOND;
    inflict(Trouble.LAGGING, others[0]);
    inflict(Trouble.KILLED, others[1]);

    assertThat(((Answer.OneResult) read(EPOCH_MICROS, 0)).owner()).isEqualTo(nearest);
    assertThat(world.nowMicros()).isLessThan(EPOCH_MICROS + 3 * SECOND / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatHasShrunkDuringTheWaitIsNotGivenAsItWas(boolean isHeld) {
    start(1);
    for (FakeOwner owner : owners) {
      owner.scripted =
          () ->
              unpaired(
                  world.nowMicros() < EPOCH_MICROS + 3 * SECOND ? 1 : 0,
                  isHeld ? EPOCH_MICROS : world.nowMicros());
    }

    assertThat(((Answer.PairPage) read(unpairedQuery(), 10 * SECOND)).pairs()).isEmpty();
  }

  @Test
  void aShortListOfACurrentOwnerBeatsALongOneOfAnOwnerThatIsBehind() {
    start(1);
    owners.forEach(owner -> owner.scripted = () -> unpaired(0, world.nowMicros()));
    owners.get(nearest).scripted = () -> unpaired(3, EPOCH_MICROS - 14 * SECOND);

    assertThat(((Answer.PairPage) read(unpairedQuery(), 0)).pairs()).isEmpty();
  }

  @Test
  void theZerosOfAnOwnerThatIsBehindDoNotHideThatAWindowIsRemoved() {
    start(1);
    inflict(Trouble.LAGGING, nearest);
    fartherOwners().forEach(node -> owners.get(node).hasRemovedAll = true);

    assertThat(read(EPOCH_MICROS - 5 * SECOND, 0)).isInstanceOf(Answer.Removed.class);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 5", "true, 0", "true, 5"})
  void anOldWindowIsTheNewestOnlyIfASecondOwnerHasNoLaterOne(boolean ofView, int waitSeconds) {
    start(1);
    ViewKey key = ViewKey.of(List.of(KEY));
    Query query =
        ofView
            ? new Query.KeyOfView(partition, 1, key, Query.KeyOfView.NEWEST)
            : new Query.Busiest(partition, 1);
    LongFunction<Answer> endingAt =
        end ->
            ofView
                ? new Answer.ViewResults(Status.FINAL, List.of(), new AlertPosition(end, key), 0)
                : new Answer.Blocks(0, List.of(), end);
    Answer old = endingAt.apply(EPOCH_MICROS - 20 * SECOND);
    owners.forEach(owner -> owner.scripted = () -> endingAt.apply(EPOCH_MICROS));
    owners.get(nearest).scripted = () -> old;
    assertThat(read(query, waitSeconds * SECOND)).isEqualTo(endingAt.apply(EPOCH_MICROS));

    owners.forEach(owner -> owner.scripted = () -> old);
    assertThat(read(query, waitSeconds * SECOND)).as("in a stall").isEqualTo(old);
    assertThat(world.nowMicros()).as("without waiting").isLessThan(EPOCH_MICROS + 2 * SECOND);

    fartherOwners().forEach(node -> inflict(Trouble.CUT_OFF, node));
    assertThat(read(query, waitSeconds * SECOND)).isInstanceOf(Answer.Unavailable.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"LAGGING", "KILLED", "CATCHING_UP"})
  void alertsAreRemovedOnceNoOwnerComesAnyNearerToThem(Trouble ofTheLast) {
    start(1);
    AlertPosition from = AlertPosition.before(EPOCH_MICROS);
    long stopsAt = EPOCH_MICROS + 20 * SECOND;
    Supplier<Answer> nothingYet =
        () ->
            new Answer.ViewResults(
                Status.PROVISIONAL, List.of(), from, Math.min(world.nowMicros(), stopsAt));
    owners.forEach(owner -> owner.scripted = nothingYet);
    List<Answer> answers = new ArrayList<>();
    reads.ask(new Query.Alerts(partition, 1, from), Micros.NEVER, answers::add);
    world.runFor(5 * SECOND);
    fartherOwners().forEach(node -> owners.get(node).hasRemovedAll = true);
    world.runFor(15 * SECOND);
    assertThat(answers).isEmpty();

    inflict(ofTheLast, nearest);
    world.runFor(15 * SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Removed.class);
  }

  private Query unpairedQuery() {
    return new Query.Pairs(partition, KEY, EPOCH_MICROS, Grade.CERTAIN, null, null, 9, true, false);
  }

  private static Answer unpaired(int count, long completeBeforeMicros) {
    List<Pair> pairs = Collections.nCopies(count, new Pair("a", null, Grade.CERTAIN));
    return new Answer.PairPage(Status.PROVISIONAL, pairs, null, completeBeforeMicros);
  }

  @Test
  void aRecentProvisionalAnswerTakesOnlyTwoOwners() {
    start(1);

    read(EPOCH_MICROS, 0);

    assertThat(asks()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 4000, 4", "10, 4000, 4", "10, 4001, 5", "0, 0, 0", "10, -5000, 0"})
  void aSubscriptionFinishesAfterTheLastWindowThatStartsBeforeItsEnd(
      int ageSeconds, int toMillis, int windows) {
    start(1);
    world.runFor(ageSeconds * SECOND);
    long to = EPOCH_MICROS + toMillis * MILLI;
    subscribe(Interest.ALL_FINALS.to(to).withProvisional(), Position.at(EPOCH_MICROS));
    world.runFor(8 * SECOND);
    int asksAtEnd = asks();
    world.runFor(8 * SECOND);

    assertThat(recorder.delays).hasSize(windows * world.layout().partitions());
    assertThat(recorder.completeBefore).isEqualTo(EPOCH_MICROS + windows * SECOND);
    assertThat(recorder.newestProvisional).isLessThan(to);
    assertThat(recorder.finishes).isOne();
    assertThat(asks()).isEqualTo(asksAtEnd);
  }

  private IntStream fartherOwners() {
    return IntStream.of(world.layout().owners(partition)).filter(node -> node != nearest);
  }

  private Subscription subscribe(Interest interest, Position from) {
    return new Subscription(reads, interest, from, recorder);
  }

  private Answer read(long window, long wait) {
    return read(new Query.KeyResult(partition, KEY, window), wait);
  }

  private Answer read(Query query, long wait) {
    List<Answer> answers = new ArrayList<>();
    reads.ask(query, wait, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 100 * SECOND);
    return answers.get(0);
  }

  private int asks() {
    return owners.stream().mapToInt(owner -> owner.asks).sum();
  }

  private void inflict(Trouble trouble, int node) {
    switch (trouble) {
      case KILLED -> world.machine(node).kill();
      case PAUSED -> world.machine(node).pause();
      case CUT_OFF -> world.network().isolate(node);
      case LAGGING -> owners.get(node).lag = 10 * SECOND;
      case CATCHING_UP -> owners.get(node).catchingUp = true;
    }
  }

  private void repair(int node) {
    if (!world.machine(node).isUp()) {
      world.machine(node).start();
    }
    world.machine(node).resume();
    world.network().heal();
    owners.get(node).lag = FakeOwner.USUAL_LAG;
    owners.get(node).catchingUp = false;
  }

  /** Checks the order of what it is given, and notes how late each final is. */
  private final class Recorder implements Subscription.Listener {
    final Map<Integer, Long> next = new HashMap<>();
    final List<Long> delays = new ArrayList<>();
    long completeBefore = EPOCH_MICROS;
    int provisionals;
    long newestProvisional;
    int finishes;
    int lastOwner;

    @Override
    public void onFinal(ResultBlock block, int owner) {
      assertThat(block.window()).isEqualTo(next.getOrDefault(block.partition(), EPOCH_MICROS));
      next.put(block.partition(), block.window() + SECOND);
      delays.add(world.nowMicros() - block.window() - SECOND);
      lastOwner = owner;
    }

    @Override
    public void onProvisional(ResultBlock block, int owner) {
      assertThat(block.window())
          .isGreaterThanOrEqualTo(next.getOrDefault(block.partition(), EPOCH_MICROS));
      provisionals++;
      newestProvisional = Math.max(newestProvisional, block.window());
    }

    @Override
    public void onFinished() {
      finishes++;
    }

    @Override
    public void onCompleteBefore(long window) {
      assertThat(window).isGreaterThan(completeBefore).isEqualTo(Collections.min(next.values()));
      completeBefore = window;
    }

    @Override
    public void onEnd(Answer why) {
      throw new AssertionError(why);
    }
  }
}
