package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.cluster.MemberChange;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.host.MessageTopic;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshKey;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.query.Query;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.FreshResult;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.simulator.check.ModelView;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a scorer sees of the newest payments. Each result is also held to brute force. */
@Tag("slow")
class FreshReadStoriesTest {
  private static final ModelView.Column KEY = new ModelView.Column("key", Event::key);
  private static final ModelView.Column DEVICE = new ModelView.Column("device", Event::device);
  private static final ModelView.Column ID = new ModelView.Column("id", Event::id);

  private static final String ONCE =
      """
      CREATE OR REPLACE VIEW once AS SELECT COUNT(*) AS a1
      FROM TABLE(%s(TABLE events, DESCRIPTOR(event_time), %s)) AS a
      WHERE a.kind = 'authorization' GROUP BY key, window_start, window_end HAVING a1 > 3""";
  private static final String OR_A_SUBQUERY =
      " OR COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM events s WHERE s.kind = 'signal' AND"
          + " s.key = a.key AND s.event_time BETWEEN a.event_time AND a.event_time)) > 0";

  /** Enough for a payment to reach the owners of every region. */
  private static final long ON_THE_WAY_MICROS = 300 * MILLI;

  private final LossStory story = new LossStory(6, "10s");
  private final World world = story.world;
  private final SimulatedCluster nodes = story.nodes;
  private final Map<Integer, FreshReader> readers = new HashMap<>();
  private int sent;

  @Test
  void aLimitOfThreePaymentsStopsTheFourthWhereverTheStepsEnd() {
    ViewOutline bySecond = create("by_second", 1, 60, DEVICE);
    ViewOutline byTen = create("by_ten", 10, 60, DEVICE);
    for (int card = 0; card < 12; card++) {
      for (int payment = 1; payment <= 4; payment++) {
        Event event = payment("m" + payment, "d" + card);
        nodes.submit(payment, List.of(event), receipts -> {});
        assertThat(read(card % 6, event, "d" + card, bySecond, byTen))
            .extracting(
                FreshReadStoriesTest::count, one -> one.grade().compareTo(AlertGrade.LIKELY) >= 0)
            .containsOnly(tuple((long) payment, payment > 3));
        world.runFor(ON_THE_WAY_MICROS);
      }
    }
    end(96);
  }

  @Test
  void thePaymentInHandCountsOnceAtEveryMomentOfItsWay() {
    ViewOutline byDevice = create("by_device", 2, 60, DEVICE);
    ViewOutline byShop = create("by_shop", 1, 60, KEY);
    Event event = payment("same", "same");
    List<FreshRead> reads = new ArrayList<>();
    for (int tick = 0; tick < 400; tick++) {
      if (tick == 5 || tick == 8 || tick == 200) {
        nodes.submit(tick % 6, List.of(event), receipts -> {});
      }
      reads.add(begin(tick % 6, event, "same", byDevice, byShop));
      world.runFor(10 * MILLI);
    }
    world.runFor(SECOND);

    assertThat(reads)
        .flatMap(FreshRead::results)
        .extracting(FreshReadStoriesTest::count)
        .containsOnly(1L);
    end(800);
  }

  @Test
  void aHoldKeepsNoPaymentBackEvenFromOwnersWithNextToNoMemory() {
    world.machine(1).setMemoryBudget(64 << 10);
    restart(1);
    story.awaitWhole();
    ViewOutline view = create("held", 1, 60, DEVICE);
    long from = world.nowMicros();
    nodes.call(0, node -> assertThat(node.hold("batch", from, "")).isNull());
    for (int round = 1; round <= 12; round++) {
      nodes.submit(round % 6, payments(400, 4), receipts -> {});
      world.runFor(ON_THE_WAY_MICROS);
      List<FreshRead> reads =
          IntStream.range(0, 6).mapToObj(node -> begin(node, null, "d" + node % 4, view)).toList();
      world.runFor(ON_THE_WAY_MICROS);
      assertThat(reads)
          .flatMap(FreshRead::results)
          .extracting(FreshReadStoriesTest::count)
          .containsOnly(100L * round);
      assertThat(reads)
          .flatMap(FreshRead::results)
          .allMatch(one -> one.completeBeforeMicros() <= from);
    }
    nodes.call(0, node -> node.liftHold("batch", ""));
    world.runFor(4 * SECOND);
    assertThat(count(read(1, null, "d1", view).get(0))).isEqualTo(1_200);
    end(1);
  }

  @Test
  void aKeyThatIsReadAllTheTimeSlidesExactlyAlsoWithWideStamps() {
    ViewOutline bySecond = create("by_second", 1, 6, DEVICE);
    ViewOutline byThree = create("by_three", 3, 12, KEY);
    for (int tick = 0; tick < 200; tick++) {
      long now = world.nowMicros();
      Event event = payment("busy", "busy");
      nodes.submit(
          tick % 6,
          List.of(event.withStamp(new Stamp(now, now + tick * 37 % 500 * MILLI))),
          receipts -> {});
      long earliest = now - tick * 131 % 9_000 * MILLI;
      Event unsent = payment("busy", "busy").withStamp(new Stamp(earliest, earliest + 400 * MILLI));
      begin(0, tick % 2 == 0 ? event : unsent, "busy", bySecond, byThree);
      world.runFor(tick == 120 ? 4 * SECOND : 130 * MILLI);
    }
    end(400);
  }

  @Test
  void anEarlierCopyTakesAPaymentAwayFromABusyKey() {
    ViewOutline view = create("moved", 1, 60, DEVICE);
    story.beginWindow();
    long from = world.nowMicros();
    nodes.call(0, node -> assertThat(node.hold("batch", from, "")).isNull());
    world.runFor(100 * MILLI);
    List<Event> busy = Stream.generate(() -> payment("m", "d0")).limit(50).toList();
    nodes.submit(1, busy, receipts -> {});
    world.runFor(ON_THE_WAY_MICROS);
    assertThat(count(read(2, null, "d0", view).get(0))).isEqualTo(50);

    Event earlier = busy.get(7).withDevice("d1").withStamp(new Stamp(from, from));
    nodes.submit(0, List.of(earlier), receipts -> {});
    world.runFor(ON_THE_WAY_MICROS);

    assertThat(count(read(2, null, "d0", view).get(0))).isEqualTo(49);
    assertThat(count(read(2, busy.get(7), "d0", view).get(0))).isEqualTo(49);
    assertThat(count(read(2, null, "d1", view).get(0))).isEqualTo(1);
    nodes.call(0, node -> node.liftHold("batch", ""));
    end(1);
  }

  @Test
  void readsGoOnAndMissNothingWhileEachNodeInTurnIsDown() {
    ViewOutline view = create("failing", 5, 600, DEVICE);
    long total = 0;
    for (int victim = 0; victim < 3; victim++) {
      world.machine(victim).crash();
      for (int round = 0; round < 8; round++) {
        int node = 3 + round % 3;
        List<Receipts> saved = new ArrayList<>();
        nodes.submit(node, payments(20, 1), saved::add);
        world.runUntil(() -> !saved.isEmpty(), 5 * SECOND);
        assertThat(saved.get(0).get(0)).isInstanceOf(Receipt.Saved.class);
        total += 20;
        world.runFor(SECOND);
        assertThat(count(read(node, null, "d0", view).get(0))).isEqualTo(total);
      }
      world.machine(victim).start();
      story.awaitWhole();
    }
    end(20);
  }

  @Test
  void anOwnerThatIsCutOffRefusesInsteadOfGivingZeros() {
    ViewOutline view = create("cut", 1, 60, KEY);
    int owner = story.owners("m").get(0);
    Cancellable cut = world.network().isolate(owner);
    world.runFor(3 * SECOND);
    Query query =
        new Query.FreshKeys(
            world.layout().partitionOf("m"),
            List.of(new FreshKey(view.id(), ViewKey.of(List.of("m")), null)));

    assertThat(story.ask(owner, query)).isEqualTo(Query.RecentTotals.STALE);
    cut.cancel();
    story.awaitWhole();
    world.runFor(3 * SECOND);
    assertThat(story.ask(owner, query)).isInstanceOf(Answer.FreshResults.class);
    end(1);
  }

  @Test
  void norDoesItGiveThemHoweverLongItsFeedsTakeToReturn() {
    ViewOutline view = create("late", 1, 60, KEY);
    int[] holders = world.layout().holders(0);
    Cancellable feeds =
        world.network().drop((from, to, message) -> message[0] == MessageTopic.ROUTE.code());
    Cancellable cut = world.network().isolate(holders[0], holders[1]);
    world.runFor(3 * SECOND);
    nodes.submit(0, List.of(payment("m", "d")), receipts -> {});
    world.runFor(3 * SECOND);
    cut.cancel();
    world.runFor(13 * SECOND);
    int owner =
        story.owners("m").stream()
            .filter(node -> node != holders[0] && node != holders[1])
            .findFirst()
            .orElseThrow();
    Query query =
        new Query.FreshKeys(
            world.layout().partitionOf("m"),
            List.of(new FreshKey(view.id(), ViewKey.of(List.of("m")), null)));

    assertThat(story.ask(owner, query))
        .isInstanceOf(Answer.Missing.class)
        .asString()
        .contains("out of its reach");
    feeds.cancel();
    // Nodes stay whole in a stall, so that does not tell when the feeds are back.
    long deadlineMicros = world.nowMicros() + SECOND;
    FreshRead read;
    do {
      assertThat(world.nowMicros()).isLessThan(deadlineMicros);
      world.runFor(100 * MILLI);
      read = awaitRead(owner, null, "m", view);
    } while (read.failure() != null);
    assertThat(count(read.results().get(0))).isEqualTo(1);
    story.awaitWhole();
    assertThat(count(read(owner, null, "m", view).get(0))).isEqualTo(1);
    end(1);
  }

  @Test
  void theLargerSideOfACutRefusesInAboutASecondUnlessStaleResultsAreAllowed() {
    ViewOutline view = create("larger", 1, 60, DEVICE);
    int[] holders = world.layout().holders(0);
    Cancellable cut = world.network().isolate(holders[0], holders[1]);
    world.runFor(12 * SECOND);

    FreshRead strict = begin(holders[2], null, "d", view);
    FreshRead cutOff = begin(holders[0], null, "d", view);
    FreshRead lenient = readOf(null, "d", view).allowStale();
    readerAt(holders[2]).start(lenient, () -> {});
    world.runFor(3 * SECOND / 2);

    assertThat(strict.failure()).isInstanceOf(Answer.Unavailable.class);
    assertThat(cutOff.failure()).isInstanceOf(Answer.Unavailable.class);
    assertThat(lenient.results().get(0).completeBeforeMicros())
        .isLessThan(world.nowMicros() - 12 * SECOND);
    cut.cancel();
    story.awaitWhole();
    end(1);
  }

  @Test
  void anOwnerThatWakesFromASuspensionGivesNoOldWindow() {
    ViewOutline view = create("woken", 1, 60, KEY);
    int owner = story.owners("m").get(0);
    int partition = world.layout().partitionOf("m");
    List<FreshKey> keys = List.of(new FreshKey(view.id(), ViewKey.of(List.of("m")), null));
    nodes.allowances().suspended();
    Cancellable cut = world.network().isolate(owner);
    world.machine(owner).suspend();
    world.runFor(8 * SECOND);
    world.machine(owner).resume();

    for (boolean allowsStale : List.of(false, true)) {
      assertThat(story.ask(owner, new Query.FreshKeys(partition, keys, allowsStale)))
          .isNotInstanceOf(Answer.FreshResults.class);
    }
    cut.cancel();
    story.awaitWhole();
    assertThat(count(read(owner, null, "m", view).get(0))).isZero();
    end(1);
  }

  @Test
  void oneCallersMistakeFailsNoOtherCallThatSharesItsQuery() {
    ViewOutline kept = create("kept", 1, 60, KEY);
    ViewOutline dropped = create("dropped", 1, 60, KEY);
    run("DROP VIEW dropped");
    Event old = payment("m", "d").withSent(world.nowMicros() - 11 * SECOND);

    FreshRead good = begin(0, payment("m", "d"), "m", kept);
    FreshRead tooOld = begin(0, old, "m", kept);
    FreshRead gone = begin(0, null, "m", kept, dropped);
    world.runFor(SECOND);

    assertThat(count(good.results().get(0))).isEqualTo(1);
    assertThat(String.valueOf(tooOld.failure())).contains("over a horizon");
    assertThat(gone.failure()).isEqualTo(AlertSubscription.OVER);
    end(1);
  }

  @Test
  void aViewWithASubqueryIsRefusedByNameAndOthersAreStillRead() {
    ViewOutline plain = create("plain", 1, 60, KEY);
    var noSignal =
        new ModelView.Exists(true, -MILLI, MILLI, "s.id = a.id", (a, s) -> a.id().equals(s.id()));
    ViewOutline lonely = create(model("lonely", 1, 60, KEY).with(noSignal));

    FreshRead alone = begin(0, null, "m", lonely);
    FreshRead mixed = begin(0, payment("m", "d"), "m", plain, lonely);
    FreshRead good = begin(0, payment("m", "d"), "m", plain);
    world.runFor(SECOND);

    assertThat(alone.failure()).isInstanceOf(Answer.Invalid.class).isEqualTo(mixed.failure());
    assertThat(String.valueOf(alone.failure())).contains("lonely has an EXISTS");
    assertThat(count(good.results().get(0))).isEqualTo(1);
    end(1);
  }

  @Test
  void aViewKeepsItsCountsAndIsReadFreshOnceItsHavingHasNoSubquery() {
    String view = ONCE.formatted("HOP", "INTERVAL '1' SECOND, INTERVAL '1' MINUTE");
    run(view + OR_A_SUBQUERY);
    nodes.submit(0, List.of(payment("m", "d")), receipts -> {});
    world.runFor(2 * SECOND);

    run(view);

    ViewOutline now = ViewOutline.find(world.layout().schema(), "once").orElseThrow();
    assertThat(count(read(0, payment("m", "d"), "m", now).get(0))).isEqualTo(2);
  }

  /** 0.4.0 saved the second statement as a revision of the first. */
  @Test
  void aViewWhoseEarlierHavingHadASubquerySaysHowToBeReadFreshAgain() {
    String view = ONCE.formatted("TUMBLE", "INTERVAL '1' SECOND");
    run(view + OR_A_SUBQUERY);
    MemberChange.Define change = compile(view);
    propose(
        new MemberChange.Define(
            world.layout().schema().version(),
            0,
            0,
            List.of(),
            List.of(),
            change.views(),
            List.of(),
            change.rules()));
    FreshRead refused =
        begin(0, null, "m", ViewOutline.find(world.layout().schema(), "once").orElseThrow());
    world.runFor(SECOND);
    assertThat(String.valueOf(refused.failure())).contains("drop it and create it again");

    run("DROP VIEW once; " + view);

    ViewOutline again = ViewOutline.find(world.layout().schema(), "once").orElseThrow();
    assertThat(count(read(0, payment("m", "d"), "m", again).get(0))).isEqualTo(1);
  }

  @Test
  void viewsCostNothingMoreOnceNobodyReadsThemFresh() {
    ViewOutline view = create("idle", 1, 60, DEVICE);
    long[] messages = {0};
    int firstFreshKind = 4;
    world
        .network()
        .drop(
            (from, to, message) -> {
              messages[0] +=
                  message[0] == MessageTopic.VIEWS.code() && message[1] >= firstFreshKind ? 1 : 0;
              return false;
            });
    nodes.submit(0, payments(100, 1), receipts -> {});
    world.runFor(ON_THE_WAY_MICROS);
    assertThat(messages[0]).isZero();
    assertThat(count(read(0, null, "d0", view).get(0))).isEqualTo(100);
    world.runFor(SECOND);
    long afterRead = messages[0];

    nodes.submit(0, payments(100, 1), receipts -> {});
    world.runFor(3 * SECOND);

    assertThat(messages[0]).isPositive().isEqualTo(afterRead);
    end(1);
  }

  @Test
  void readsCostNoMoreWhenAllOwnersAreLate() {
    ViewOutline view = create("late", 1, 60, DEVICE);
    long inCalm = asksForTailsOfTwentyReads(view);
    for (int node = 0; node < 6; node++) {
      for (int partition = 0; partition < world.layout().partitions(); partition++) {
        var unused = world.machine(node).disk().stall("owner-fresh-" + partition);
      }
    }
    long whenLate = asksForTailsOfTwentyReads(view);

    assertThat(inCalm).isPositive();
    assertThat(whenLate).isLessThan(inCalm * 3 / 2);
  }

  @Test
  void aReadThatFailedInAnOutageGetsNoReadRefusedAfterIt() {
    ViewOutline view = create("burst", 1, 60, DEVICE);
    Cancellable cut = world.network().isolate(0);
    world.runFor(3 * SECOND);
    FreshRead failed = begin(0, null, "d", view);
    world.runFor(6 * SECOND);
    assertThat(failed.failure()).isInstanceOf(Answer.Unavailable.class);
    cut.cancel();
    story.awaitWhole();
    world.runFor(5 * SECOND);

    List<FreshRead> burst =
        IntStream.range(0, 2_000).mapToObj(card -> begin(0, null, "d" + card, view)).toList();
    world.runFor(3 * SECOND);

    assertThat(burst).extracting(FreshRead::failure).containsOnlyNulls();
    assertThat(burst).allMatch(read -> count(read.results().get(0)) == 0);
  }

  @Test
  void aNodeTakesManyKeysAtOnceUnlessItsReadsAreLate() {
    ViewOutline view = create("wide", 1, 60, DEVICE);
    readers.put(0, new FreshReader(nodes.reads(0, false), 10));
    List<FreshRead> inCalm =
        IntStream.range(0, 100).mapToObj(card -> begin(0, null, "d" + card, view)).toList();
    world.runFor(SECOND);
    assertThat(inCalm).extracting(FreshRead::failure).containsOnlyNulls();

    for (int node = 0; node < 6; node++) {
      for (int partition = 0; partition < world.layout().partitions(); partition++) {
        var unused = world.machine(node).disk().stall("owner-fresh-" + partition);
      }
    }
    IntStream.range(0, 10).forEach(card -> begin(0, null, "d" + card, view));
    world.runFor(300 * MILLI);
    FreshRead oneMore = begin(0, null, "d", view);
    world.runFor(10 * MILLI);

    assertThat(String.valueOf(oneMore.failure())).contains("some are late");
  }

  private long asksForTailsOfTwentyReads(ViewOutline view) {
    long[] asks = {0};
    int askForTails = 4;
    Cancellable tap =
        world
            .network()
            .drop(
                (from, to, message) -> {
                  asks[0] +=
                      message[0] == MessageTopic.VIEWS.code() && message[1] == askForTails ? 1 : 0;
                  return false;
                });
    for (int read = 0; read < 20; read++) {
      begin(0, null, "d" + read, view);
      world.runFor(50 * MILLI);
    }
    world.runFor(SECOND);
    tap.cancel();
    return asks[0];
  }

  private static long count(FreshResult result) {
    return requireNonNull(result.value("a1").decimalValue()).longValueExact();
  }

  private Event payment(String shop, String device) {
    return Event.authorization("p" + sent++, shop, 5)
        .withDevice(device)
        .withSent(world.nowMicros());
  }

  private List<Event> payments(int count, int devices) {
    return IntStream.range(0, count)
        .mapToObj(n -> payment("m" + n % 13, "d" + n % devices))
        .toList();
  }

  private FreshRead begin(int node, @Nullable Event inHand, String key, ViewOutline... views) {
    FreshRead read = readOf(inHand, key, views);
    readerAt(node).start(read, () -> {});
    return read;
  }

  private List<FreshResult> read(
      int node, @Nullable Event inHand, String key, ViewOutline... views) {
    FreshRead read = awaitRead(node, inHand, key, views);
    assertThat(read.failure()).isNull();
    return read.results();
  }

  private FreshRead awaitRead(int node, @Nullable Event inHand, String key, ViewOutline... views) {
    FreshRead read = readOf(inHand, key, views);
    boolean[] isOver = {false};
    readerAt(node).start(read, () -> isOver[0] = true);
    assertThat(world.runUntil(() -> isOver[0], 5 * SECOND)).isTrue();
    return read;
  }

  private FreshRead readOf(@Nullable Event inHand, String key, ViewOutline... views) {
    return new FreshRead(
        world.layout(),
        Stream.of(views).map(view -> new FreshRead.Wanted(view, ViewKey.of(List.of(key)))).toList(),
        inHand);
  }

  private FreshReader readerAt(int node) {
    return readers.computeIfAbsent(node, unused -> new FreshReader(nodes.reads(node, false)));
  }

  private ViewOutline create(String name, int stepSeconds, int seconds, ModelView.Column group) {
    return create(model(name, stepSeconds, seconds, group));
  }

  /** It has distinct ids and a count, and raises a key with more than three. */
  private static ModelView model(
      String name, int stepSeconds, int seconds, ModelView.Column group) {
    ModelView.Sum distinct = new ModelView.Sum(ID, true, null);
    return new ModelView(
        name,
        stepSeconds * SECOND,
        seconds * SECOND,
        0,
        new ModelView.Filter("amount > 0", event -> event.amount() > 0),
        List.of(group),
        List.of(distinct, new ModelView.Sum(null, false, null)),
        List.of(List.of(new ModelView.Limit(distinct, true, 3))));
  }

  private ViewOutline create(ModelView view) {
    nodes.views().proposed(view);
    run(view.sql());
    ViewOutline outline = ViewOutline.find(world.layout().schema(), view.name()).orElseThrow();
    nodes.views().opened(outline, view.sql());
    return outline;
  }

  private void run(String sql) {
    propose(compile(sql));
  }

  private MemberChange.Define compile(String sql) {
    return SqlChange.compile(sql, world.layout().schema(), world.layout().settings(), 0)
        .orElseThrow();
  }

  private void propose(MemberChange change) {
    nodes.call(0, node -> node.propose(change, outcome -> {}));
    world.runFor(3 * SECOND);
  }

  private void restart(int node) {
    world.machine(node).crash();
    world.machine(node).start();
  }

  private void end(long leastExact) {
    world.runFor(3 * SECOND);
    nodes.checkResults();
    assertThat(nodes.views().fresh().exactResults()).isGreaterThanOrEqualTo(leastExact);
  }
}
