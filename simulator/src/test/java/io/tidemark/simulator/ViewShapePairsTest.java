package io.tidemark.simulator;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.FreshRead;
import io.tidemark.query.FreshReader;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.result.ViewWindows;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replaces every shape of view by every other, while each payment breaks every rule. */
@Tag("slow")
class ViewShapePairsTest {
  /** A step of 0 gives a result for each event. */
  private record Shape(int step, int size, int offset, String key) {
    String sql(String name, int leastAmount) {
      return step == 0
          ? "CREATE OR REPLACE VIEW %s AS SELECT amount AS a%d FROM events WHERE amount > 9;"
              .formatted(name, leastAmount)
          : """
            CREATE OR REPLACE VIEW %s AS SELECT COUNT(*) AS n
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time),
              INTERVAL '%d' SECOND, INTERVAL '%d' SECOND, INTERVAL '%d' SECOND))
            WHERE amount > %d GROUP BY %s, window_start, window_end HAVING n > 0;"""
              .formatted(name, step, size, offset, leastAmount, key);
    }
  }

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(0, 0, 0, "key"),
          new Shape(1, 1, 0, "key"),
          new Shape(1, 6, 0, "key"),
          new Shape(2, 2, 0, "key"),
          new Shape(3, 6, 0, "key"),
          new Shape(6, 6, 0, "key"),
          new Shape(6, 6, 2, "key"),
          new Shape(6, 12, 0, "device"));

  private final List<String> shops = new ArrayList<>();
  private final Map<String, List<ViewResult>> alerts = new HashMap<>();
  private BareCluster cluster;
  private World world;
  private HedgedReads reads;
  private long unit;

  /** The second statement comes at each place in the steps, and a third may follow it closely. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, 0, -1", "1, 1, 0, -1", "2, 1, 0, -1", "3, 1, 0, -1", "4, 1, 0, -1", "5, 1, 0, -1",
    "2, 1, 3s, -1", "3, 2, 0, -1", "0, 1, 0, 0", "1, 1, 0, 1", "2, 1, 0, 2", "2, 2, 0, 1"
  })
  void everyPaymentIsGradedAndEveryReadAgrees(
      int phase, int windowSeconds, String grace, int secondsToThird) {
    cluster =
        new BareCluster(
            Settings.of(Map.of("partitions", "1", "grace", grace, "window", windowSeconds + "s")),
            0,
            1,
            2);
    world = cluster.world;
    var host = world.machine(0).host();
    reads = HedgedReads.at(0, host::layout, cluster.node(0).querySender(), host.loop());
    unit = windowSeconds * SECOND;
    int pairs = SHAPES.size() * SHAPES.size();
    List<String> names = IntStream.range(0, pairs).mapToObj(pair -> "v" + pair).toList();

    defineAll(0, pair -> pair / SHAPES.size());
    names.forEach(this::follow);
    world.runFor(2 * SECOND);
    payFor(12 * unit - world.nowMicros() % (6 * unit) + phase * SECOND);
    defineAll(1, pair -> pair % SHAPES.size());
    if (secondsToThird >= 0) {
      payFor(secondsToThird * SECOND);
      defineAll(2, pair -> (pair / SHAPES.size() + 3 * pair + 1) % SHAPES.size());
    }
    payFor(1_500 * MILLI);
    names.forEach(this::assertAFreshReadGivesThePresent);
    payFor(7 * unit);
    world.runFor(26 * unit);

    for (String name : names) {
      List<ViewResult> got = alerts.get(name);
      assertThat(got.stream().filter(ViewShapePairsTest::countsAsGraded))
          .as(name)
          .map(one -> one.ownKey().get(0))
          .containsAll(shops);
      assertThat(got).as(name).map(AlertPosition::behind).isSorted().doesNotHaveDuplicates();
      assertThat(got.stream().filter(one -> one.event() != null))
          .as(name)
          .map(ViewResult::ownKey)
          .doesNotHaveDuplicates();
      assertEachAlertIsAChangeAndNoKeyStaysRaised(name, got);
      assertWindowsThatWereCutShortCanBeRead(name, got);
    }
  }

  /** Each payment is in some value, and not only in bounds. */
  private static boolean countsAsGraded(ViewResult alert) {
    return alert.grade() == AlertGrade.LIKELY || alert.grade() == AlertGrade.CERTAIN;
  }

  private void defineAll(int leastAmount, IntUnaryOperator shapeOfPair) {
    int scale = (int) (unit / SECOND);
    String script =
        IntStream.range(0, SHAPES.size() * SHAPES.size())
            .mapToObj(
                pair -> {
                  Shape one = SHAPES.get(shapeOfPair.applyAsInt(pair));
                  return new Shape(one.step * scale, one.size * scale, one.offset * scale, one.key)
                      .sql("v" + pair, leastAmount);
                })
            .collect(Collectors.joining());
    cluster.agree(
        SqlChange.compile(script, schema(), world.layout().settings(), world.nowMicros())
            .orElseThrow());
  }

  /** Each has a shop of its own. Those at a second's edge straddle it, on either side. */
  private void payFor(long micros) {
    for (long until = world.nowMicros() + micros; world.nowMicros() < until; ) {
      world.runFor(500 * MILLI - (world.nowMicros() + 100 * MILLI) % (500 * MILLI));
      long edge = world.nowMicros() + 100 * MILLI;
      EventWriter batch = new EventWriter(64);
      batch.add(payment(new Stamp(edge - 20 * MILLI, edge + 10 * MILLI)));
      batch.add(payment(new Stamp(edge - 10 * MILLI, edge + 20 * MILLI)));
      cluster.on(1, node -> node.submit(batch.batch(), receipts -> {}));
    }
  }

  private Event payment(Stamp stamp) {
    String shop = "shop" + shops.size();
    shops.add(shop);
    return Event.authorization("a", shop, 900)
        .withDevice(shop)
        .withStamp(stamp)
        .withSent(world.nowMicros());
  }

  private void assertAFreshReadGivesThePresent(String name) {
    ViewOutline view = ViewOutline.find(schema(), name).orElseThrow();
    if (view.perEvent() != null) {
      return;
    }
    long askedAt = world.nowMicros();
    Event inHand = Event.authorization("hand", "new", 900).withDevice("new");
    var wanted = new FreshRead.Wanted(view, ViewKey.of(List.of("new")));
    FreshRead read = new FreshRead(world.layout(), List.of(wanted), inHand);
    boolean[] isOver = {false};
    new FreshReader(reads).start(read, () -> isOver[0] = true);
    cluster.await("a fresh read", () -> isOver[0]);

    assertThat(read.failure()).as(name).isNull();
    ViewResult result = read.results().get(0).result();
    assertThat(result.endMicros())
        .as(name)
        .isBetween(askedAt - 250 * MILLI, view.endFrom(world.nowMicros() + 250 * MILLI));
    assertThat(result.grade()).as(name).isEqualTo(AlertGrade.CERTAIN);
  }

  private static void assertEachAlertIsAChangeAndNoKeyStaysRaised(
      String name, List<ViewResult> got) {
    Map<ViewKey, ViewResult> last = new HashMap<>();
    for (ViewResult alert : got.stream().filter(one -> one.event() == null).toList()) {
      ViewResult before = last.put(alert.key(), alert);
      assertThat(alert.grade())
          .as("%s: %s", name, alert)
          .isNotEqualTo(before == null ? AlertGrade.NONE : before.grade());
    }
    assertThat(last.values()).as(name).allMatch(one -> one.grade() == AlertGrade.NONE);
  }

  private void assertWindowsThatWereCutShortCanBeRead(String name, List<ViewResult> got) {
    for (ViewWindows windows : ViewWindows.allOf(schema(), name)) {
      ViewOutline view = windows.view();
      long end = windows.lastEndMicros();
      if (view.endFrom(end) == end || !windows.has(end)) {
        continue;
      }
      assertThat(ViewWindows.at(schema(), name, end)).contains(windows);
      Map<ViewKey, AlertGrade> grades = new HashMap<>();
      got.stream()
          .filter(one -> one.event() == null && one.endMicros() <= end)
          .forEach(one -> grades.put(one.key(), one.grade()));
      grades.values().removeIf(grade -> grade == AlertGrade.NONE);
      assertThat(ask(new Query.Raised(0, view.id(), AlertPosition.before(end), 1_000)))
          .as(name)
          .allMatch(one -> one.endMicros() == end && one.status() == Status.FINAL)
          .map(one -> Map.entry(one.key(), one.grade()))
          .containsExactlyInAnyOrderElementsOf(grades.entrySet());
      got.stream()
          .filter(one -> one.endMicros() == end)
          .findFirst()
          .ifPresent(
              alert ->
                  assertThat(ask(new Query.KeyOfView(0, view.id(), alert.key(), end)))
                      .containsExactly(alert));
    }
  }

  private List<ViewResult> ask(Query query) {
    List<Answer> answers = new ArrayList<>();
    reads.ask(query, 10 * SECOND, answers::add);
    cluster.await("an answer", () -> !answers.isEmpty());
    assertThat(answers.get(0)).isInstanceOf(Answer.ViewResults.class);
    return ((Answer.ViewResults) answers.get(0)).results();
  }

  private void follow(String name) {
    alerts.put(name, new ArrayList<>());
    ViewOutline view = ViewOutline.find(schema(), name).orElseThrow();
    readOn(new AlertSubscription(reads, view, AlertPosition.before(0)), alerts.get(name));
  }

  private static void readOn(AlertSubscription subscription, List<ViewResult> got) {
    subscription.next(
        batch -> {
          assertThat(batch.end()).isNull();
          got.addAll(batch.alerts());
          readOn(subscription, got);
        });
  }

  private Schema schema() {
    return world.layout().schema();
  }
}
