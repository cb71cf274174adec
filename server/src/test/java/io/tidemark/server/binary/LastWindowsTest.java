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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds what a node refuses to what a client of protocol 4 makes of the same statements. */
@Tag("slow")
class LastWindowsTest {
  private static final String SQL =
      """
      CREATE OR REPLACE VIEW v AS SELECT SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '%d' SECOND))
      WHERE amount > %d GROUP BY key, window_start, window_end HAVING %s(amount) > 100""";

  private Layout ofNode;
  private Layout ofClient;

  /** A HAVING with a new aggregate comes at each place in the steps, and new views follow it. */
  @ParameterizedTest
  @CsvSource({
    "100, 1 1",
    "100, 2 1",
    "100, 2 2",
    "100, 3 2",
    "100, 2 3",
    "100, 2 5 3",
    "100, 3 5 2",
    "1000, 2 1",
    "1000, 3 2",
    "1000, 2 5 3",
    "2000, 3 2",
    "2000, 2 2"
  })
  void aClientThatWouldEndAVersionTooEarlyIsRefused(int millisBetween, String stepsInTurn) {
    int[] steps = Stream.of(stepsInTurn.split(" ")).mapToInt(Integer::parseInt).toArray();
    for (long second = 60; second < 90; second++) {
      ofNode = new Layout(Cluster.standard(1, Settings.DEFAULTS));
      ofClient = ofNode;
      run(SECOND, SQL.formatted(steps[0], 0, "SUM"));
      run(second * SECOND, SQL.formatted(steps[0], 0, "MAX"));
      for (int i = 1; i < steps.length; i++) {
        run(second * SECOND + i * millisBetween * MILLI, SQL.formatted(steps[i], i, "SUM"));
      }

      List<Schema.EndedView> real = ofNode.schema().endedOf("v");
      List<Schema.EndedView> believed = ofClient.schema().endedOf("v");
      boolean wouldSkip =
          IntStream.range(0, real.size())
              .filter(i -> real.get(i).hasWindows())
              .anyMatch(i -> real.get(i).lastEndMicros() > believed.get(i).lastEndMicros());
      boolean isRefused =
          LastWindows.areUnknownToOlderClients(ofNode.schema(), real.get(0).view().id());
      if (wouldSkip || millisBetween > 1_000) {
        assertThat(isRefused).as("at second %d", second).isEqualTo(wouldSkip);
      }
    }
  }

  private void run(long timeMicros, String sql) {
    Define change =
        SqlChange.compile(sql, ofNode.schema(), Settings.DEFAULTS, timeMicros).orElseThrow();
    ofNode = ofNode.after(new Proposal(timeMicros, 1, change));
    ofClient = ofClient.after(new Proposal(timeMicros, 1, OldStatements.ofWholeWindows(change)));
  }
}
