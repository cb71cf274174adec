package io.tidemark.views;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.result.AlertGrade;
import io.tidemark.views.sql.SqlScript;
import io.tidemark.views.sql.ViewLimits;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertScreenTest {
  private static final long SECOND = 1_000_000;
  private static final View VIEW =
      SqlScript.apply(
              """
              CREATE VIEW v AS SELECT SUM(amount) AS total, COUNT(DISTINCT device) AS devices
              FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
              GROUP BY key, window_start, window_end HAVING total < -150 OR (devices >= 5 AND total < 900)
              """,
              ViewCatalog.EMPTY,
              new ViewLimits(SECOND, SECOND))
          .views()
          .get(0);

  private record Added(int hash, long amount, byte[] partial) {}

  /** Repeated, since compiled code may take more stack than the interpreter does. */
  @RepeatedTest(30)
  void aRuleOfAThousandLevelsIsScreenedAndComparedOnASmallStack() throws Exception {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () ->
                AlertScreen.forFrames(VIEW, deepRule()).isPresent()
                    && deepRule().equals(deepRule()));

    new Thread(null, task, "small stack", 400 << 10).start();

    assertThat(task.get()).isTrue();
  }

  private static AlertRule deepRule() {
    AlertRule rule = VIEW.having();
    for (int level = 0; level < 1_000; level++) {
      rule = new AlertRule.Junction(true, List.of(rule, AlertRule.always()));
    }
    return rule;
  }

  @Test
  void itLetsThroughExactlyTheHashesThatCouldAlertAndMoreOnceMemoryIsShort() {
    Random random = new Random(1);
    int[] hashes = random.ints(2_000, 0, 1 << AlertScreen.HASH_BITS).toArray();
    AlertScreen screen = new AlertScreen(VIEW, VIEW.having());
    Deque<Added> held = new ArrayDeque<>();
    for (int step = 0; step < 60; step++) {
      screen.reserve(500, step < 40 ? 1 << 20 : 16 << 10);
      for (int event = 0; event < 500; event++) {
        long amount = random.nextLong(-100, 100);
        held.add(new Added(hashes[random.nextInt(hashes.length)], amount, partial(amount)));
        screen.add(held.getLast().hash(), new WireReader(held.getLast().partial()));
      }
      leaveAllBut(4_000, held, screen);
      Map<Integer, List<Added>> byHash = held.stream().collect(Collectors.groupingBy(Added::hash));
      IntPredicate couldAlert =
          hash -> {
            List<Added> own = byHash.getOrDefault(hash, List.of());
            return own.size() >= 5
                || own.stream().mapToLong(one -> Math.min(0, one.amount())).sum() < -150;
          };
      assertThat(screen.isCoarse()).isEqualTo(step >= 40);
      assertThat(
              IntStream.of(hashes)
                  .filter(
                      hash ->
                          couldAlert.test(hash)
                              ? !screen.mayHold(hash)
                              : (screen.mayHold(hash) && !screen.isCoarse())))
          .isEmpty();
    }
    leaveAllBut(0, held, screen);
    assertThat(IntStream.of(hashes).filter(screen::isNear)).isEmpty();
  }

  @Test
  void aDistinctValueStaysUntilTheLastOfBillionsOfEventsHasLeft() {
    Partial one = new Partial();
    one.merge(new WireReader(partial(1)));
    Partial many = new Partial();
    many.merge(new WireReader(partial(1)));
    for (int doubling = 0; doubling < 33; doubling++) {
      WireWriter out = new WireWriter();
      many.write(out);
      many.merge(new WireReader(out.toBytes()));
    }
    ViewTotals totals = new ViewTotals(VIEW);
    totals.enter(many);
    totals.enter(one);
    totals.leave(many);
    assertThat(VIEW.values(totals).get(1).low()).isOne();
    totals.leave(one);
    assertThat(totals.isZero()).isTrue();
  }

  @Test
  void aCountBeyondItsCeilingIsNotRuledOut() {
    View view = view("COUNT(*) > 3000000000");
    Partial many = new Partial();
    many.merge(new WireReader(partial(view, 1, 1)));
    WireWriter out = new WireWriter();
    for (int doubling = 0; doubling < 33; doubling++) {
      out.clear();
      many.write(out);
      many.merge(new WireReader(out.toBytes()));
    }

    assertThat(new AlertScreen(view, view.having()).add(7, new WireReader(out.toBytes()))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(amount) < 20",
        "AVG(amount) >= 0",
        "COUNT(*) FILTER (WHERE amount < 0) / COUNT(*) <= 0.25",
        "MIN(amount) >= 0",
        "MAX(amount) - MIN(amount) <= 0",
        "STDDEV_SAMP(amount) < 1",
        "COALESCE(SUM(amount), 0) * COUNT(DISTINCT amount) < 0",
        "SUM(amount * amount * -amount) > 1",
        "SUM(amount * 40000000) > 9000000000000000000",
        "COUNT(*) > 1 AND COUNT(amount) * COUNT(amount) < 5"
      })
  void itRulesOutNoKeyThatHasAGrade(String having) {
    View view = view(having);
    Random random = new Random(1);
    long[] amounts = {0, 0, 1, -1, 30, -30, 99_999_999_999L, 99_999_999_998L};
    int graded = 0;
    for (int key = 0; key < 2_000; key++) {
      AlertScreen screen = new AlertScreen(view, view.having());
      ViewTotals totals = new ViewTotals(view);
      Partial merged = new Partial();
      for (int left = random.nextInt(7); left > 0; left--) {
        byte[] one =
            partial(view, amounts[random.nextInt(amounts.length)], random.nextLong(2 * SECOND));
        screen.add(key, new WireReader(one));
        merged.merge(new WireReader(one));
      }
      totals.enter(merged);
      WireWriter out = new WireWriter();
      merged.write(out);
      AlertScreen ofMerged = new AlertScreen(view, view.having());
      boolean mergedMayHold = ofMerged.add(key, new WireReader(out.toBytes()));

      assertThat(screen.subtract(key, new WireReader(out.toBytes()))).isEqualTo(mergedMayHold);
      if (totals.grade(view.having()) != AlertGrade.NONE) {
        assertThat(mergedMayHold).as("key %d", key).isTrue();
        graded++;
      }
    }
    assertThat(graded).isPositive();
  }

  private static View view(String having) {
    String sql = VIEW.sql().replaceFirst("HAVING .*", "HAVING " + having);
    return SqlScript.apply(sql, ViewCatalog.EMPTY, new ViewLimits(SECOND, SECOND)).views().get(0);
  }

  private static void leaveAllBut(int kept, Deque<Added> held, AlertScreen screen) {
    while (held.size() > kept) {
      screen.subtract(held.element().hash(), new WireReader(held.remove().partial()));
    }
  }

  private static byte[] partial(long amount) {
    return partial(VIEW, amount, 1);
  }

  private static byte[] partial(View view, long amount, long latestMicros) {
    WireWriter out = new WireWriter();
    Object[] row = {"a", "m", "authorization", amount, "a long device"};
    Partial.writeEvent(view, row, view.hop().roles(0, latestMicros, 0, SECOND), out);
    return out.toBytes();
  }
}
