package io.tidemark.views;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.views.sql.SqlScript;
import io.tidemark.views.sql.ViewLimits;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    ViewTotals totals = new ViewTotals(2);
    totals.enter(many);
    totals.enter(one);
    totals.leave(many);
    assertThat(totals.get(1, Measure.LOW)).isOne();
    totals.leave(one);
    assertThat(totals.isZero()).isTrue();
  }

  private static void leaveAllBut(int kept, Deque<Added> held, AlertScreen screen) {
    while (held.size() > kept) {
      screen.subtract(held.element().hash(), new WireReader(held.remove().partial()));
    }
  }

  private static byte[] partial(long amount) {
    WireWriter out = new WireWriter();
    Object[] row = {"a", "m", "authorization", amount, "a long device"};
    Partial.writeEvent(VIEW, row, VIEW.hop().roles(1, 1, 0, SECOND), out);
    return out.toBytes();
  }
}
