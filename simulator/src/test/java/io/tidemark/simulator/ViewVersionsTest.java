package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.IncompleteSpan;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.testkit.KnownBug;
import io.tidemark.testkit.OldStatements;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One name through replacements and drops, as its readers see it. */
@Tag("slow")
class ViewVersionsTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT SUM(amount) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND, INTERVAL '60' SECOND))
      WHERE amount > %d GROUP BY %s, window_start, window_end HAVING %s""";

  private final BareCluster cluster =
      new BareCluster(Settings.of(Map.of("partitions", "3")), 0, 1, 2);
  private final World world = cluster.world;
  private int sent;

  @Test
  void aNewVersionsFirstAlertsAreChangesFromTheOldOnesLastGrades() {
    startOfStep(10);
    run(SQL.formatted(10, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("stays", 900);
    pay("falls", 900);
    run(SQL.formatted(10, 1, "key", "total > 100"));
    pay("stays", 900);
    pay("rises", 900);
    world.runFor(22 * SECOND);

    assertThat(reader.summaries())
        .containsExactly(
            "1 falls certain 900",
            "1 rises certain 900",
            "1 stays certain 1800",
            "2 falls none null");
  }

  /** The lost version had taken over at once, while the second still waited for its first edge. */
  @Test
  void aPlaceInALostVersionSkipsNoWindowOfThoseThatAreLeft() {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    pay("shop", 900);
    run(SQL.formatted(20, 1, "key", "total > 100"));
    long lostView = world.nowMicros();
    world.runFor(3 * SECOND);
    Reader reader = new Reader(AlertPosition.before(world.nowMicros()).in(lostView));
    world.runFor(35 * SECOND);

    assertThat(reader.summaries()).containsExactly("1 shop certain 900", "2 shop none null");
  }

  /** Nothing will clear the keys that the lost view has raised, so it must take the list anew. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aReaderFromALostViewIsToldSoOnceThoughNoLaterWindowIsIncomplete(boolean isRemade) {
    startOfStep(20);
    if (!isRemade) {
      run(SQL.formatted(20, 0, "key", "total > 100"));
      startOfStep(20);
    }
    long lostView = world.nowMicros() + SECOND;
    world.runFor(4 * SECOND);
    long leftMicros = world.nowMicros();
    run(isRemade ? SQL.formatted(20, 0, "key", "total > 100") : "DROP VIEW v");
    Reader reader = new Reader(AlertPosition.before(leftMicros).in(lostView));
    Reader second = new Reader(reader.subscription.position());
    world.runFor(40 * SECOND);
    Reader later = new Reader(reader.subscription.position());
    world.runFor(20 * SECOND);

    assertThat(List.of(reader.notices, second.notices))
        .containsOnly(List.of(new IncompleteSpan(lostView, leftMicros, true)));
    assertThat(later.notices).isEmpty();
  }

  @Test
  void aReaderWhoseSchemaIsBehindIsToldOfNoLoss() {
    run(SQL.formatted(1, 0, "key", "total > 100"));
    Layout[] known = {world.layout()};
    run(SQL.formatted(1, 1, "key", "total > 100"));
    Reader reader =
        new Reader(AlertPosition.before(world.nowMicros()).in(newest().id()), () -> known[0]);
    pay("shop", 900);
    world.runFor(3 * SECOND);
    known[0] = world.layout();
    world.runFor(3 * SECOND);

    assertThat(reader.summaries()).containsExactly("2 shop certain 900");
    assertThat(reader.notices).isEmpty();
  }

  @Test
  void anotherKeyOrADropClearsEveryRaisedKeyAndANewViewGoesOnFromThere() {
    run(SQL.formatted(1, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("shop", 900);
    run(SQL.formatted(1, 0, "device", "total > 100"));
    pay("shop", 500);
    run("DROP VIEW v");

    assertThat(reader.end).isEqualTo(AlertSubscription.DROPPED);
    assertThat(reader.alerts)
        .map(
            alert ->
                alert.version()
                    + " "
                    + alert.key().values().get(0)
                    + " "
                    + alert.grade().code()
                    + " "
                    + alert.isClosing())
        .containsExactly(
            "1 shop certain false",
            "1 shop none true",
            "2 till-of-shop certain false",
            "2 till-of-shop none true");

    run(SQL.formatted(1, 0, "key", "total > 100"));
    pay("shop", 300);
    Reader back = new Reader(reader.subscription.position());
    world.runFor(3 * SECOND);
    assertThat(back.summaries()).containsExactly("3 shop certain 300");
  }

  @Test
  void aShorterStepTakesOverAtOnceAndTheOpenStepIsGradedUpToThere() {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("raised", 900);
    world.runFor(20 * SECOND);
    pay("in-the-open-step", 900);
    run(SQL.formatted(1, 0, "key", "total > 100"));
    world.runFor(SECOND);

    assertThat(reader.summaries())
        .containsExactly(
            "1 raised certain 900",
            "1 in-the-open-step certain 900",
            "2 in-the-open-step none null",
            "2 raised none null");
    assertThat(reader.alerts.get(0).endMicros() % (20 * SECOND)).isZero();
    assertThat(reader.alerts.get(1).endMicros()).isEqualTo(newest().sinceMicros());
    assertThat(reader.alerts.get(2).endMicros()).isEqualTo(newest().sinceMicros() + SECOND);
  }

  @Test
  void historyOfWholeWindowsKeepsItsAlertsAndItsClosingVersions() {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("raised", 900);
    world.runFor(20 * SECOND);
    pay("in-the-open-step", 900);
    for (String sql :
        List.of(
            SQL.formatted(20, 1, "key", "total > 100"),
            SQL.formatted(1, 0, "device", "total > 100"))) {
      cluster.agree(OldStatements.ofWholeWindows(compile(sql)));
      world.runFor(2 * SECOND);
    }
    world.runFor(20 * SECOND);

    assertThat(reader.summaries()).containsExactly("1 raised certain 900", "2 raised none null");
  }

  @Test
  void aLongerStepThatBeginsAtItsOwnEdgeLeavesTheOldOneItsWholeStep() {
    startOfStep(30);
    run(SQL.formatted(6, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    startOfStep(6);
    world.runFor(2 * SECOND);
    pay("shop", 900);
    world.runFor(SECOND);
    run(SQL.formatted(10, 0, "key", "total > 100"));
    world.runFor(3 * SECOND);

    assertThat(newest().sinceMicros() % (10 * SECOND)).isZero();
    assertThat(reader.summaries()).containsExactly("1 shop certain 900");
    assertThat(reader.alerts.get(0).endMicros()).isEqualTo(newest().sinceMicros() + 2 * SECOND);
  }

  @Test
  void aRuleThatIsReplacedAsItBeginsStillGradesTheOpenStepThatItHasTakenOver() {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("shop", 900);
    startOfStep(1);
    cluster.agree(compile(SQL.formatted(20, 0, "key", "MAX(amount) > 100")));
    run(SQL.formatted(1, 0, "key", "total > 100"));
    world.runFor(3 * SECOND);

    assertThat(reader.summaries()).containsExactly("2 shop certain 900", "3 shop none null");
  }

  @ParameterizedTest
  @CsvSource({"1, total > 100", "0, total > 200", "0, MAX(amount) > 100"})
  void aClosingAlertNamesTheVersionOfTheLastWindow(int leastAmount, String having) {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("shop", 900);
    world.runFor(20 * SECOND);
    run(SQL.formatted(20, leastAmount, "key", having));
    run("DROP VIEW v");
    world.runFor(SECOND);

    assertThat(reader.summaries()).containsExactly("1 shop certain 900", "1 shop none null");
  }

  @Test
  void aClosingAlertNamesTheVersionOfTheLastWindowThoughTheNextSelectsOtherValues() {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("shop", 900);
    world.runFor(20 * SECOND);
    run(SQL.formatted(20, 0, "key", "spent > 100").replace("AS total", "AS spent"));
    run("DROP VIEW v");
    world.runFor(SECOND);
    assertThat(reader.alerts).map(ViewResult::isClosing).containsExactly(false, true);

    assertThat(reader.alerts).map(ViewResult::version).containsExactly(1, 1);
    assertThat(reader.alerts.get(1).named()).containsOnlyKeys("total");
    assertThat(reader.valueNames).containsOnly(List.of("total"));

    // A reader that only asks for the alerts gets the key's none in the columns that it expects.
    ViewResult closing = reader.alerts.get(1);
    int partition = newest().partitionOf(closing.key(), world.layout().partitions());
    var query = new Query.Alerts(partition, newest().id(), AlertPosition.before(0));
    List<Answer> answers = new ArrayList<>();
    reads(world::layout).ask(query, 10 * SECOND, answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    assertThat(((Answer.ViewResults) answers.get(0)).results())
        .extracting(ViewResult::key, ViewResult::grade, one -> one.origin().valueNames())
        .containsExactly(tuple(closing.key(), AlertGrade.NONE, newest().valueNames()));
  }

  @Test
  void aStampThatCrossesTheSwitchFromAViewOfEventsToTumblingWindowsCountsInOne() {
    run("CREATE VIEW v AS SELECT amount AS total FROM events WHERE amount > 100");
    Reader reader = new Reader(AlertPosition.before(0));
    startOfStep(1);
    cluster.agree(compile(SQL.formatted(1, 0, "key", "total > 100").replace("'60'", "'1'")));
    long switchMicros = newest().fromMicros();
    world.runFor(switchMicros - 100 * MILLI - world.nowMicros());
    EventWriter batch = new EventWriter(64);
    batch.add(
        Event.authorization("a", "shop", 900)
            .withStamp(new Stamp(switchMicros - 20 * MILLI, switchMicros + 10 * MILLI))
            .withSent(world.nowMicros()));
    cluster.on(1, node -> node.submit(batch.batch(), receipts -> {}));
    world.runFor(4 * SECOND);

    assertThat(reader.alerts)
        .extracting(ViewResult::version, ViewResult::endMicros, ViewResult::grade)
        .containsExactly(tuple(1, switchMicros, AlertGrade.CERTAIN));
  }

  @Test
  void aReadWithoutAnEndGivesTheNewestFinalOrElseThePresent() {
    startOfStep(20);
    run(SQL.formatted(20, 0, "key", "total > 100"));
    long firstEnd = newest().firstEndMicros();
    run(SQL.formatted(20, 1, "key", "total > 100"));
    pay("shop", 900);
    world.runFor(3 * SECOND);
    assertThat(readNewest("shop"))
        .extracting(
            ViewResult::version, ViewResult::endMicros, ViewResult::status, ViewResult::grade)
        .containsExactly(2, firstEnd, Status.PROVISIONAL, AlertGrade.CERTAIN);

    world.runFor(20 * SECOND);
    run(SQL.formatted(20, 2, "key", "total > 100"));
    assertThat(readNewest("shop"))
        .extracting(
            ViewResult::version, ViewResult::endMicros, ViewResult::status, ViewResult::grade)
        .containsExactly(1, firstEnd, Status.FINAL, AlertGrade.CERTAIN);
  }

  /** See journal/bugs/keys-that-0.3.0-left-raised-stay-raised.md. */
  @Test
  void aKeyThatAnOldStatementLeftRaisedIsCleared() {
    run(SQL.formatted(1, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("shop", 900);
    world.runFor(2 * SECOND);
    cluster.agree(OldStatements.of(compile(SQL.formatted(1, 1, "key", "total > 100"))));
    world.runFor(2 * SECOND);
    run("DROP VIEW v");
    assertThat(reader.summaries()).startsWith("1 shop certain 900");

    KnownBug.expectFailure(
        "keys-that-0.3.0-left-raised-stay-raised",
        () ->
            assertThat(reader.alerts)
                .last()
                .extracting(ViewResult::grade)
                .isEqualTo(AlertGrade.NONE));
  }

  @Test
  void aShorterStepGradesThePaymentsBetweenItsStatementAndItsFirstEdge() {
    String tumbling = SQL.replace("'60'", "'%1$d'");
    startOfStep(60);
    run(tumbling.formatted(60, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    run(tumbling.formatted(10, 0, "key", "total > 100"));
    pay("shop", 900);
    world.runFor(20 * SECOND);

    assertThat(reader.summaries()).containsExactly("2 shop certain 900", "2 shop none null");
  }

  @Test
  void aVersionThatHasNotTakenOverYetLeavesTheOpenStepOfTheOneBeforeIt() {
    startOfStep(60);
    run(SQL.formatted(10, 0, "key", "total > 100"));
    Reader reader = new Reader(AlertPosition.before(0));
    pay("shop", 900);
    run(SQL.formatted(60, 0, "key", "total > 100"));
    run(SQL.formatted(20, 0, "key", "total > 100"));
    world.runFor(20 * SECOND);

    assertThat(reader.summaries()).containsExactly("1 shop certain 900", "3 shop none null");
  }

  @Test
  void aReaderWhoseSchemaIsBehindWaitsAtTheEndOfItsVersion() {
    run(SQL.formatted(60, 0, "key", "total > 100"));
    Layout[] known = {world.layout()};
    Reader stale = new Reader(AlertPosition.before(0), () -> known[0]);
    run(SQL.formatted(60, 1, "key", "total > 100"));
    Layout second = world.layout();
    run(SQL.formatted(1, 2, "key", "total > 100"));
    pay("shop", 900);
    known[0] = second;
    world.runFor(5 * SECOND);
    assertThat(stale.alerts).isEmpty();
    assertThat(stale.end).isNull();

    known[0] = world.layout();
    world.runFor(SECOND);
    assertThat(stale.summaries()).containsExactly("3 shop certain 900");
  }

  /** One state for all their aggregates would be over the limit for one instant. */
  @Test
  void dozensOfRulesWithNewAggregatesWithinOneWindowDoNotStopIt() {
    String sql =
        SQL.formatted(1, 0, "key", "COUNT(DISTINCT id) FILTER (WHERE amount > -%d) > %d")
            .replace("'60'", "'600'");
    run(sql.formatted(1, 20_000));
    Reader reader = new Reader(AlertPosition.before(0));
    long now = world.nowMicros();
    EventWriter batch = new EventWriter(64);
    for (int event = 0; event < 20_000; event++) {
      batch.add(
          Event.authorization("%.64s".formatted(event + "!".repeat(64)), "shop", 1)
              .withStamp(new Stamp(now, now))
              .withSent(now));
    }
    cluster.on(1, node -> node.submit(batch.batch(), receipts -> {}));
    world.runFor(2 * SECOND);
    for (int rule = 2; rule <= 60; rule++) {
      cluster.agree(compile(sql.formatted(rule, rule < 60 ? 20_000 : 0)));
    }
    world.runFor(20 * SECOND);

    assertThat(reader.summaries()).containsExactly("60 shop certain 20000");
  }

  /** The first statements are saved as release 0.3.0 did, so some windows are shared or cut. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "4, 7", "5, 7", "6, 14"})
  void aReaderThatResumesAnywhereGetsExactlyTheRest(long seed, int oldStatements) {
    var random = new SplittableRandom(seed);
    run(SQL.formatted(2, 0, "key", "total > 100"));
    Reader first = new Reader(AlertPosition.before(0));
    for (int statement = 0; statement < 14; statement++) {
      for (int payments = random.nextInt(4); payments > 0; payments--) {
        pay("shop" + random.nextInt(5), random.nextInt(50, 200));
      }
      String having =
          random.nextBoolean()
              ? "total > " + (100 + statement)
              : "COUNT(*) FILTER (WHERE amount > %d) > 0".formatted(60 + statement);
      String sql =
          SQL.formatted(
              random.nextInt(3) == 0 ? 1 + random.nextInt(6) : 2,
              random.nextInt(2),
              random.nextInt(4) == 0 ? "device" : "key",
              having);
      boolean isOld = statement < oldStatements;
      if (!isOld && random.nextInt(6) == 0) {
        run("DROP VIEW v");
      }
      cluster.agree(isOld ? OldStatements.of(compile(sql)) : compile(sql));
      world.runFor(random.nextInt(3_000) * MILLI);
      first.resume();
    }
    run("DROP VIEW v");
    first.resume();
    world.runFor(3 * SECOND);
    assertThat(first.end).isEqualTo(AlertSubscription.DROPPED);
    assertThat(first.alerts).hasSizeGreaterThan(10);

    Map<AlertPosition, Integer> places = new LinkedHashMap<>(first.alertsBefore);
    for (ViewResult alert : first.alerts) {
      for (long time = alert.endMicros() - 1; time <= alert.endMicros() + 1; time++) {
        long from = time;
        places.put(
            AlertPosition.before(from),
            (int) first.alerts.stream().filter(one -> one.endMicros() < from).count());
      }
    }
    // Owners compute all of that again.
    world.runFor(45 * SECOND);
    Map<AlertPosition, Reader> readers = new LinkedHashMap<>();
    places
        .keySet()
        .forEach(place -> readers.put(place, new Reader(AlertPosition.parse(place.format()))));
    cluster.await("all readers", () -> readers.values().stream().allMatch(one -> one.end != null));
    places.forEach(
        (place, before) ->
            assertThat(readers.get(place).alerts)
                .as("from %s", place)
                .isEqualTo(first.alerts.subList(before, first.alerts.size())));
    if (oldStatements == 0) {
      assertNoKeyStaysRaisedAndEachAlertIsItsWindowsOnlyFinal(first.alerts);
    }
  }

  private void assertNoKeyStaysRaisedAndEachAlertIsItsWindowsOnlyFinal(List<ViewResult> alerts) {
    assertThat(alerts).map(AlertPosition::behind).isSorted().doesNotHaveDuplicates();
    Map<Object, AlertGrade> grades = new HashMap<>();
    for (ViewResult alert : alerts) {
      assertThat(alert.grade()).isNotEqualTo(grades.getOrDefault(alert.key(), AlertGrade.NONE));
      grades.put(alert.key(), alert.grade());
    }
    assertThat(grades.values()).containsOnly(AlertGrade.NONE);

    run(SQL.formatted(1, 0, "key", "total > 100"));
    for (ViewResult alert : alerts.stream().filter(one -> !one.isClosing()).toList()) {
      ViewOutline view =
          ViewOutline.find(world.layout().schema(), "v", alert.endMicros()).orElseThrow();
      int partition = view.partitionOf(alert.key(), world.layout().partitions());
      List<Answer> answers = new ArrayList<>();
      reads(world::layout)
          .ask(
              new Query.KeyOfView(partition, view.id(), alert.key(), alert.endMicros()),
              10 * SECOND,
              answers::add);
      cluster.await("an answer", () -> !answers.isEmpty());
      assertThat(((Answer.ViewResults) answers.get(0)).results()).containsExactly(alert);
    }
  }

  private ViewResult readNewest(String shop) {
    ViewKey key = ViewKey.of(List.of(shop));
    int partition = newest().partitionOf(key, world.layout().partitions());
    List<Answer> answers = new ArrayList<>();
    reads(world::layout)
        .ask(
            new Query.KeyOfView(partition, newest().id(), key, Query.KeyOfView.NEWEST),
            SECOND,
            answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    return ((Answer.ViewResults) answers.get(0)).results().get(0);
  }

  private void startOfStep(int seconds) {
    world.runFor(seconds * SECOND - world.nowMicros() % (seconds * SECOND));
  }

  private void run(String sql) {
    cluster.agree(compile(sql));
    world.runFor(2 * SECOND);
  }

  private MemberChange.Define compile(String sql) {
    return SqlChange.compile(
            sql, world.layout().schema(), world.layout().settings(), world.nowMicros())
        .orElseThrow();
  }

  /** In the middle of a second, so that its stamp straddles no edge. */
  private void pay(String shop, long amount) {
    world.runFor(Math.max(0, 300 * MILLI - (world.nowMicros() + 150 * MILLI) % SECOND));
    EventWriter batch = new EventWriter(64);
    batch.add(
        Event.authorization("a" + sent++, shop, amount)
            .withDevice("till-of-" + shop)
            .withSent(world.nowMicros()));
    cluster.on(1, node -> node.submit(batch.batch(), receipts -> {}));
    world.runFor(100 * MILLI);
  }

  private ViewOutline newest() {
    return ViewOutline.newest(world.layout().schema(), "v").orElseThrow();
  }

  private HedgedReads reads(Supplier<Layout> layout) {
    return HedgedReads.at(0, layout, cluster.node(0).querySender(), world.machine(0).host().loop());
  }

  private final class Reader {
    final List<ViewResult> alerts = new ArrayList<>();
    final List<IncompleteSpan> notices = new ArrayList<>();

    /** Those that came with each alert. */
    final List<List<String>> valueNames = new ArrayList<>();

    /** For each position that it was given. */
    final Map<AlertPosition, Integer> alertsBefore = new LinkedHashMap<>();

    final HedgedReads reads;
    AlertSubscription subscription;
    Answer end;

    Reader(AlertPosition from) {
      this(from, world.machine(0).host()::layout);
    }

    Reader(AlertPosition from, Supplier<Layout> layout) {
      reads = reads(layout);
      subscribe(from);
    }

    /** If its view was dropped. */
    void resume() {
      if (end != null) {
        subscribe(subscription.position());
      }
    }

    List<String> summaries() {
      return alerts.stream()
          .map(
              one ->
                  "%d %s %s %s"
                      .formatted(
                          one.version(),
                          one.key().values().get(0),
                          one.grade().code(),
                          one.named().get("total").decimalValue()))
          .toList();
    }

    private void subscribe(AlertPosition from) {
      end = null;
      subscription =
          new AlertSubscription(
              reads, ViewOutline.newest(reads.layout().schema(), "v").orElseThrow(), from);
      alertsBefore.put(subscription.position(), alerts.size());
      subscription.next(this::take);
    }

    private void take(AlertSubscription.Batch batch) {
      batch.notices().forEach(notices::add);
      for (ViewResult alert : batch.alerts()) {
        alerts.add(alert);
        valueNames.add(batch.columns().valueNames());
        alertsBefore.put(batch.behind(alert), alerts.size());
      }
      alertsBefore.put(batch.position(), alerts.size());
      end = batch.end();
      if (end == null) {
        subscription.next(this::take);
      }
    }
  }
}
