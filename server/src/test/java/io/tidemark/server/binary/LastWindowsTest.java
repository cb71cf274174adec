package io.tidemark.server.binary;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange.Define;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.testkit.OldStatements;
import io.tidemark.views.sql.SqlChange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds what a node refuses to what a client of protocol 4 makes of the same statements. */
@Tag("slow")
class LastWindowsTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND))
      WHERE amount > %d GROUP BY key, window_start, window_end HAVING %s(amount) > 100""";

  private static final List<String> AGGREGATES = List.of("MAX", "MIN", "AVG");

  private Layout ofNode = new Layout(Cluster.standard(1, Settings.DEFAULTS));
  private Layout ofClient = ofNode;

  /** Statements come at each place in the steps. Some change only HAVING, to a new aggregate. */
  @ParameterizedTest
  @ValueSource(ints = {100, 500, 1_000, 2_000})
  void aClientThatWouldEndAVersionTooEarlyIsRefused(int millisBetween) {
    var random = new SplittableRandom(millisBetween);
    for (long second = 60; second < 360; second++) {
      ofNode = new Layout(Cluster.standard(1, Settings.DEFAULTS));
      ofClient = ofNode;
      int step = random.nextInt(6);
      int least = 0;
      run(SECOND, sql(step, least, "SUM"));
      for (int i = random.nextInt(3); i < 3; i++) {
        if (step == 0 || random.nextInt(3) > 0) {
          step = random.nextInt(6);
          least++;
        }
        run(second * SECOND + i * millisBetween * MILLI, sql(step, least, AGGREGATES.get(i)));
      }

      assertThat(isRefused() || !wouldSkipAWindow()).as("at second %d", second).isTrue();
    }
  }

  @Test
  void aClientThatAgreesOnEveryEndIsServed() {
    run(SECOND, sql(5, 0, "SUM"));
    run(61 * SECOND, sql(5, 0, "MAX"));
    run(63 * SECOND, sql(5, 1, "MAX"));
    run(63 * SECOND + MILLI, sql(5, 2, "MAX"));

    assertThat(wouldSkipAWindow()).isFalse();
    assertThat(isRefused()).isFalse();
  }

  private boolean isRefused() {
    return LastWindows.areUnknownToOlderClients(
        ofNode.schema(), ofNode.schema().views().get(0).id());
  }

  private boolean wouldSkipAWindow() {
    List<Schema.EndedView> real = ofNode.schema().endedOf("v");
    List<Schema.EndedView> believed = ofClient.schema().endedOf("v");
    return IntStream.range(0, real.size())
        .filter(i -> real.get(i).hasWindows())
        .anyMatch(i -> real.get(i).lastEndMicros() > believed.get(i).lastEndMicros());
  }

  /** A step of 0 gives a result for each event. */
  private static String sql(int step, int leastAmount, String aggregate) {
    return step == 0
        ? "CREATE OR REPLACE VIEW v AS SELECT amount AS a%d FROM events WHERE amount > 9"
            .formatted(leastAmount)
        : SQL.formatted(step, leastAmount, aggregate);
  }

  private void run(long timeMicros, String sql) {
    Define change =
        SqlChange.compile(sql, ofNode.schema(), Settings.DEFAULTS, timeMicros).orElseThrow();
    ofNode = ofNode.after(new Proposal(timeMicros, 1, change));
    ofClient = ofClient.after(new Proposal(timeMicros, 1, OldStatements.ofWholeWindows(change)));
  }
}
