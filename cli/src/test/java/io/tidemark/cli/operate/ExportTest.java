package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.succeed;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(120)
class ExportTest {
  @TempDir private Path dir;
  @TempDir private Path files;

  @AfterEach
  void stop() {
    tidemark("down", "--dir", dir);
  }

  @Test
  void duckDbReadsTheSameRowsFromARunningClusterAndFromItsFolders() throws Exception {
    String node =
        LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(3).detached(true))
            .awaitReady()
            .address(0);
    String script = "ALTER TABLE events ADD card STRING; ALTER TABLE events ADD mcc BIGINT";
    succeed("sql", "--dir", dir, Files.writeString(files.resolve("a.sql"), script));
    long window = (System.currentTimeMillis() / 1000 + 1) * 1_000_000;
    OperatorCalls calls = new OperatorCalls(null, null);
    String rows =
        """
        id,key,kind,amount,card,mcc
        a,Café,authorization,1200,c1,5812
        b,Café,authorization,-200,,
        s,Café,signal,,,
        """;
    for (int copy = 0; copy < 2; copy++) {
      succeed("send", "--dir", dir, Files.writeString(files.resolve("a.csv"), rows));
    }
    long later = (System.currentTimeMillis() / 1000 + 2) * 1_000_000;
    calls.get(node + "/v1/windows/" + later + "/keys/k?wait=30s");

    succeed("export", "--url", node, "--to", later, "--out", files.resolve("running"));
    succeed("down", "--dir", dir);
    succeed("export", "--dir", dir, "--out", files.resolve("stopped"));
    succeed("export", "--dir", dir, "--from", later, "--out", files.resolve("none"));

    for (String export : List.of("running", "stopped")) {
      assertThat(
              query("SELECT concat_ws(' ', id, key, kind, amount, card, mcc) FROM EVENTS", export))
          .containsExactlyInAnyOrder(
              "a Café authorization 1200 c1 5812", "b Café authorization -200", "s Café signal");
      assertThat(
              query(
                  """
                  SELECT concat_ws(' ', totals_status, pairs_status, sum(count), sum(sum), sum(signals))
                  FROM FINALS
                  WHERE window_start IN (SELECT window_start FROM EVENTS)
                    AND epoch_us(window_start) BETWEEN %d AND %d
                  GROUP BY totals_status, pairs_status"""
                      .formatted(window - 2_000_000, later),
                  export))
          .containsExactly("final final 2 1000 1");
    }
    assertThat(query("SELECT key FROM EVENTS UNION SELECT key FROM FINALS", "none")).isEmpty();
    assertThat(tidemark("export", "--dir", dir, "--out", files.resolve("none")).exit())
        .isEqualTo(2);
  }

  private List<String> query(String sql, String export) throws SQLException {
    String text =
        sql.replace("EVENTS", "'" + files.resolve(export) + "/events/*.parquet'")
            .replace("FINALS", "'" + files.resolve(export) + "/finals/*.parquet'");
    List<String> rows = new ArrayList<>();
    try (var duck = DriverManager.getConnection("jdbc:duckdb:");
        var found = duck.createStatement().executeQuery(text)) {
      while (found.next()) {
        rows.add(found.getString(1));
      }
    }
    return rows;
  }
}
