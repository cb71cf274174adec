package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Counter;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.testkit.OldStatements;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a view begins, where it ends, and how far it says that it has come. */
@Tag("slow")
class ViewEdgesTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW spend AS SELECT key, SUM(amount) AS %s
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND, INTERVAL '60' SECOND))
      GROUP BY key, window_start, window_end HAVING SUM(amount) > %d""";

  private BareCluster cluster;
  private World world;

  @ParameterizedTest
  @CsvSource({"0, 1", "10s, 1", "0, 20", "10s, 20"})
  void everyPaymentAroundAReplacementAlertsInOneOfTheTwoViews(String grace, int step) {
    start(Map.of("grace", grace));
    Reader old = new Reader(define("total", step, 100));
    world.runFor(2 * SECOND);
    List<String> shops = IntStream.range(0, 60).mapToObj(n -> "shop" + n).toList();
    for (String shop : shops) {
      if (shop.equals("shop50")) {
        cluster.on(0, node -> node.propose(change("spent", step, 100), outcome -> {}));
      }
      pay(Event.authorization("a", shop, 900));
      world.runFor(300 * MILLI);
    }
    world.runFor(20 * SECOND);
    world.runFor(20 * SECOND);

    assertThat(old.subscription.view()).isEqualTo(view());
    assertThat(old.alerted).containsAll(shops);
  }

  @Test
  void aReplacedViewCostsNothingWhileUnreadAndStillHasItsAlertsAfterARestartOfAll() {
    start(Map.of());
    ViewOutline old = define("total", 1, 100);
    world.runFor(2 * SECOND);
    pay(Event.authorization("a", "shop", 900));
    world.runFor(100 * MILLI);
    define("spent", 1, 100);
    world.machines().forEach(machine -> machine.crash());
    world.machines().forEach(machine -> machine.start());
    world.runFor(40 * SECOND);
    Reader late = new Reader(old);
    world.runFor(10 * SECOND);

    assertThat(late.alerted).containsExactly("shop");
    assertThat(late.subscription.view()).isEqualTo(view());
    world.runFor(40 * SECOND);
    assertThat(cluster.node(0).viewLoad().diskBytes()).isZero();
  }

  @Test
  void laterStatementsDoNotKeepAReplacedViewComputed() {
    start(Map.of());
    define("total", 1, 100);
    for (int limit = 100; limit < 104; limit++) {
      define("spent", 1, limit);
      world.runFor(20 * SECOND);
    }

    long whileStatementsCome = readsOfAPayment("a");
    world.runFor(40 * SECOND);
    assertThat(whileStatementsCome).isPositive().isEqualTo(readsOfAPayment("b"));
  }

  private long readsOfAPayment(String id) {
    long before = eventsRead();
    pay(Event.authorization(id, "shop", 1));
    world.runFor(5 * SECOND);
    return eventsRead() - before;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeepBelowAViewsStepLeavesWhatItsRaisedKeysNeed(boolean isDropped) {
    start(Map.of("horizon", "2s", "keep", "20s", "partitions", "3"));
    world.runFor(120 * SECOND - world.nowMicros() % (120 * SECOND));
    cluster.agree(compile(SQL.formatted("total", 120, 100).replace("'60'", "'120'")));
    for (int second = 0; second < 350; second += 2) {
      pay(Event.authorization("a" + second, "shop", 900));
      world.runFor(2 * SECOND);
    }
    long from = world.nowMicros();
    cluster.agree(isDropped ? compile("DROP VIEW spend") : change("spent", 1, 100));
    world.machines().forEach(SimulatedMachine::crash);
    world.machines().forEach(SimulatedMachine::start);
    cluster.awaitWhole();
    Reader reader =
        new Reader(ViewOutline.newest(world.layout().schema(), "spend").orElseThrow(), from);
    world.runFor(10 * SECOND);

    assertThat(reader.lastEndMicros).as("the end of the alert that clears it").isGreaterThan(from);
  }

  @Test
  void keepLeavesAReplacedViewTheEventsOfItsLastWindows() {
    start(Map.of("horizon", "2s", "keep", "60s"));
    cluster.agree(compile(SQL.formatted("total", 1, 100).replace("'60'", "'200'")));
    ViewOutline old = view();
    for (int second = 0; second < 250; second++) {
      pay(
          Event.authorization(
              "a" + second, second == 245 ? "shop" : "other", second == 245 ? 900 : 0));
      world.runFor(SECOND);
    }
    cluster.agree(compile(SQL.formatted("spent", 1, 100).replace("'60'", "'1'")));
    long from = view().sinceMicros() - 10 * SECOND;
    world.runFor(45 * SECOND);
    Reader late = new Reader(old, from);
    world.runFor(4 * SECOND);

    assertThat(late.subscription.view()).isEqualTo(view());
    assertThat(late.alerted).containsExactly("shop");
  }

  @Test
  void anAskThatWaitsLongKeepsAReplacedViewAlive() {
    start(Map.of("horizon", "60s", "grace", "40s"));
    ViewOutline old = define("total", 1, 100);
    world.runFor(2 * SECOND);
    long lastEnd = define("spent", 1, 100).sinceMicros();
    Query query = new Query.Alerts(0, old.id(), AlertPosition.before(lastEnd));
    List<Answer> answers = new ArrayList<>();
    cluster.on(0, node -> node.querySender().ask(0, query, 60 * SECOND, answers::add));
    world.runFor(45 * SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.ViewResults.class);
  }

  @Test
  void aLongOpenStepDoesNotKeepAReaderFromTheViewThatReplacesIt() {
    start(Map.of());
    Reader old = new Reader(define("total", 60, 100));
    define("spent", 1, 100);
    world.runFor(3 * SECOND);

    assertThat(old.subscription.view()).isEqualTo(view());
  }

  @Test
  void norDoesItIfAnotherLongOneCameBetween() {
    start(Map.of());
    Reader old = new Reader(define("total", 60, 100));
    define("middle", 60, 100);
    define("spent", 1, 100);
    world.runFor(3 * SECOND);

    assertThat(old.subscription.view()).isEqualTo(view());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPaymentInALongOpenStepIsGradedThoughAShorterStepReplacesIt(boolean isOldStatement) {
    start(Map.of());
    Reader old = new Reader(define("total", 60, 100));
    world.runFor(2 * SECOND);
    pay(Event.authorization("a", "shop", 900));
    world.runFor(2 * SECOND);
    MemberChange.Define shorter = change("spent", 1, 100);
    cluster.agree(isOldStatement ? OldStatements.of(shorter) : shorter);
    world.runFor(3 * SECOND);

    assertThat(old.subscription.view()).isEqualTo(view());
    assertThat(old.alerted).containsExactly("shop");
    assertThat(old.raisedAtMicros).isEqualTo(view().sinceMicros());
    assertThat(old.lastEndMicros)
        .as("only a statement of today clears the key")
        .isEqualTo(view().sinceMicros() + (isOldStatement ? 0 : SECOND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWindowIsCutShortWithoutReadingItsEventsAgain(boolean isOldStatement) {
    start(Map.of());
    Reader old = new Reader(define("total", 60, 100));
    world.runFor(2 * SECOND);
    pay(Event.authorization("a", "shop", 900));
    world.runFor(5 * SECOND);
    long before = eventsRead();
    MemberChange.Define shorter = change("spent", 1, 100);
    cluster.agree(isOldStatement ? OldStatements.of(shorter) : shorter);
    world.runFor(3 * SECOND);

    assertThat(old.alerted).containsExactly("shop");
    assertThat(eventsRead()).isPositive().isEqualTo(before);
  }

  @Test
  void aViewBeginsWithinSecondsHoweverLongWindowsAre() {
    start(Map.of("window", "20s"));
    world.runFor(20 * SECOND - world.nowMicros() % (20 * SECOND) + SECOND);
    pay(Event.authorization("a", "earlier", 900));
    ViewOutline view = define("total", 20, 100);

    assertThat(view.sinceMicros()).isLessThan(world.nowMicros() + 3 * SECOND);
    Reader reader = new Reader(view);
    world.runFor(2 * SECOND);
    pay(Event.authorization("a", "later", 900));
    world.runFor(20 * SECOND);
    assertThat(reader.alerted).containsExactly("later");
  }

  @Test
  void aViewIsInForceOnlyOnceItHasBegunHoweverLongWindowsAre() {
    start(Map.of("window", "20s"));
    world.runFor(20 * SECOND - world.nowMicros() % (20 * SECOND) + SECOND);
    ViewOutline view = define("total", 20, 100);
    List<Long> inForceAt = new ArrayList<>();
    cluster.on(
        0,
        node ->
            node.awaitInForce(
                view.sinceMicros(), yes -> inForceAt.add(yes ? world.nowMicros() : 0)));
    cluster.await("the answer", () -> !inForceAt.isEmpty());

    assertThat(inForceAt.get(0)).isBetween(view.sinceMicros(), view.sinceMicros() + SECOND);
  }

  @Test
  void aProvisionalResultHasEveryEventThatBeginsBeforeItsCompleteBefore() {
    start(Map.of("grace", "1s"));
    ViewOutline view = define("total", 1, 100);
    world.runFor(3 * SECOND - world.nowMicros() % SECOND + 200 * MILLI);
    long edge = view.endFrom(world.nowMicros()) - SECOND;
    Stamp stamp = new Stamp(edge - 50 * MILLI, edge + 150 * MILLI);
    pay(Event.authorization("a", "shop", 900).withStamp(stamp));

    for (int read = 0; read < 12; read++) {
      var answer = (Answer.ViewResults) ask(0, view, edge + 30 * SECOND);
      if (answer.completeBeforeMicros() > stamp.earliest() || read == 11) {
        assertThat(answer.results().get(0).values().get(0).value()).isEqualTo(900);
      }
    }
  }

  @Test
  void anOwnerThatIsCutOffDoesNotSayWhichWindowIsTheNewest() {
    start(Map.of());
    ViewOutline view = define("total", 1, 100);
    world.runFor(5 * SECOND);
    assertThat(ask(2, view, Query.KeyOfView.NEWEST)).isInstanceOf(Answer.ViewResults.class);
    world.network().isolate(2);
    world.runFor(10 * SECOND);

    assertThat(ask(2, view, Query.KeyOfView.NEWEST)).isInstanceOf(Answer.Unavailable.class);
    assertThat(ask(2, view, view.firstEndMicros())).isInstanceOf(Answer.ViewResults.class);
  }

  @Test
  void aNewRuleGradesNoWindowThatHadEndedWhenItWasSentThoughTheFrontierIsFarBehind() {
    start(Map.of("horizon", "2s", "grace", "2s"));
    define("total", 1, 100);
    for (int limit = 1; limit <= 8; limit++) {
      world.runFor(2 * SECOND - world.nowMicros() % SECOND + limit * 10 * MILLI);
      long sentMicros = world.nowMicros();
      define("total", 1, limit);

      assertThat(world.layout().schema().views().get(0).newest().fromMicros())
          .isGreaterThan(sentMicros);
    }
  }

  private void start(Map<String, String> settings) {
    cluster = new BareCluster(Settings.of(settings), 0, 1, 2);
    world = cluster.world;
  }

  private ViewOutline define(String name, int stepSeconds, long limit) {
    cluster.agree(change(name, stepSeconds, limit));
    return view();
  }

  private MemberChange.Define change(String name, int stepSeconds, long limit) {
    return compile(SQL.formatted(name, stepSeconds, limit));
  }

  private MemberChange.Define compile(String sql) {
    return SqlChange.compile(
            sql, world.layout().schema(), world.layout().settings(), world.nowMicros())
        .orElseThrow();
  }

  private long eventsRead() {
    return world.machines().stream()
        .mapToLong(machine -> machine.host().counters().get(Counter.VIEW_EVENTS_READ))
        .sum();
  }

  private ViewOutline view() {
    return ViewOutline.find(world.layout().schema(), "spend").orElseThrow();
  }

  private void pay(Event event) {
    EventWriter batch = new EventWriter(64);
    batch.add(event.withSent(world.nowMicros()));
    cluster.on(1, node -> node.submit(batch.batch(), receipts -> {}));
  }

  private Answer ask(int owner, ViewOutline view, long endMicros) {
    ViewKey key = ViewKey.of(List.of("shop"));
    int partition = view.partitionOf(key, world.layout().partitions());
    Query query = new Query.KeyOfView(partition, view.id(), key, endMicros);
    List<Answer> answers = new ArrayList<>();
    cluster.on(owner, node -> node.querySender().ask(owner, query, 0, answers::add));
    cluster.await("an answer", () -> !answers.isEmpty());
    return answers.get(0);
  }

  /** Keeps up with a view's alerts. */
  private final class Reader {
    final List<Object> alerted = new ArrayList<>();
    final AlertSubscription subscription;
    long lastEndMicros;
    long raisedAtMicros;

    Reader(ViewOutline view) {
      this(view, 0);
    }

    Reader(ViewOutline view, long fromMicros) {
      var host = world.machine(0).host();
      var reads = HedgedReads.at(0, host::layout, cluster.node(0).querySender(), host.loop());
      subscription = new AlertSubscription(reads, view, AlertPosition.before(fromMicros));
      subscription.next(this::take);
    }

    private void take(AlertSubscription.Batch batch) {
      batch.alerts().stream()
          .filter(alert -> alert.grade() != AlertGrade.NONE)
          .forEach(
              alert -> {
                alerted.add(alert.key().values().get(0));
                raisedAtMicros = alert.endMicros();
              });
      batch.alerts().forEach(alert -> lastEndMicros = alert.endMicros());
      if (batch.end() == null) {
        subscription.next(this::take);
      }
    }
  }
}
