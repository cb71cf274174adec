package io.tidemark.views;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.time.Stamp;
import io.tidemark.views.sql.SqlScript;
import io.tidemark.views.sql.ViewLimits;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PartialTest {
  private static final long SECOND = 1_000_000;
  private static final long STEP = 3 * SECOND;
  private static final View VIEW =
      SqlScript.apply(
              """
              CREATE VIEW v AS SELECT SUM(amount) AS total, COUNT(DISTINCT device) AS devices,
                MAX(amount) AS most, MIN(amount / 7) AS least, STDDEV_SAMP(amount) AS spread
              FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '3' SECOND, INTERVAL '6' SECOND))
              GROUP BY key, window_start, window_end HAVING total > 9000000000000000000 OR total < -5
              """,
              ViewCatalog.EMPTY,
              new ViewLimits(SECOND, 60 * SECOND))
          .views()
          .get(0);

  private record Stamped(Stamp stamp, Object[] row) {}

  @Test
  void theMergedPartialsOfEachSecondAndOwnerEqualOneOfTheWholeStep() {
    Random random = new Random(1);
    List<Stamped> events = new ArrayList<>();
    events.add(new Stamped(new Stamp(0, 29 * SECOND), row(7, "longest")));
    while (events.size() < 300) {
      long earliest = random.nextLong(20 * SECOND);
      Stamp stamp = new Stamp(earliest, earliest + random.nextLong(8 * SECOND));
      events.add(new Stamped(stamp, row(random.nextLong(-50, 100), "d" + random.nextInt(90))));
    }
    SlidingWindow whole = new SlidingWindow(VIEW);
    SlidingWindow merged = new SlidingWindow(VIEW);

    for (long end = STEP; end <= 12 * STEP; end += STEP) {
      Partial step = new Partial();
      for (long from = end - SECOND; from >= end - STEP; from -= SECOND) {
        merge(step, partial(events.subList(0, 100), from, from + SECOND));
        merge(step, partial(events.subList(100, 300), from, from + SECOND));
      }
      merged.moveTo(end, step);
      whole.moveTo(end, partial(events, end - STEP, end));

      assertThat(measures(merged)).isEqualTo(measures(whole));
      assertThat(measures(merged).get(1).high().signum()).isEqualTo(end < 12 * STEP ? 1 : 0);
    }
  }

  @Test
  void sumsAndGradesAreExactBeyond64Bits() {
    for (long amount : new long[] {99_999_999_999L, -99_999_999_999L}) {
      Partial step = partial(List.of(new Stamped(new Stamp(1, 1), row(amount, "d"))), 0, STEP);
      for (int doubling = 0; doubling < 31; doubling++) {
        merge(step, step);
      }
      SlidingWindow window = new SlidingWindow(VIEW);

      window.moveTo(STEP, step);

      assertThat(measures(window).get(0).decimalLow())
          .isEqualTo(BigDecimal.valueOf(amount).multiply(BigDecimal.valueOf(1L << 31)));
      assertThat(window.totals().grade(VIEW.having())).isEqualTo(AlertGrade.CERTAIN);
      assertThat(measures(window).get(4)).isEqualTo(Bounds.of(0, 0, 0));
      assertThat(step.heapBytes()).isLessThan(4_000);
      window.moveTo(window.nextLeaveMicros(), null);
      assertThat(window.totals().isZero()).isTrue();
    }
  }

  @Test
  void theModuleHasNoThreadsFilesOrClocks() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.((nio\\.(file|channels)|net|time|util\\.concurrent)\\..*|io\\.File.*|lang\\.Thread|util\\.Random)")
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "is in System, and is not arraycopy",
                access ->
                    access.getTargetOwner().isEquivalentTo(System.class)
                        && !access.getName().equals("arraycopy")))
        .check(new ClassFileImporter().importPath("target/classes"));
  }

  private static Object[] row(long amount, String device) {
    return new Object[] {"a", "m", "authorization", amount, device};
  }

  private static Partial partial(List<Stamped> events, long from, long to) {
    Partial partial = new Partial();
    for (Stamped event : events) {
      int roles = VIEW.hop().roles(event.stamp(), from, to);
      if (roles != 0) {
        partial.add(VIEW, event.row(), roles);
      }
    }
    return partial;
  }

  private static void merge(Partial into, Partial other) {
    var out = new WireWriter();
    other.write(out);
    into.merge(new WireReader(out.toBytes()));
  }

  private static List<Bounds> measures(SlidingWindow window) {
    return VIEW.values(window.totals());
  }
}
