package io.tidemark.server;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Statements that each replace a large blocklist, and a link that is slow for so many. */
public final class LongHistory {
  public static final int STATEMENTS = 8;

  /** Each has more than half of this. */
  public static final int STATEMENT_BYTES = 256 << 10;

  private static final int BYTES_PER_MILLI = 192;

  private LongHistory() {}

  public static Layout of(Cluster cluster, int statements) {
    Layout layout = new Layout(cluster);
    for (int list = 1; list <= statements; list++) {
      String form = "'%050d".formatted(list) + "%050d'";
      String keys =
          IntStream.range(0, 1_000).mapToObj(form::formatted).collect(Collectors.joining(","));
      String sql = "CREATE OR REPLACE VIEW blocked AS SELECT amount FROM events WHERE key IN (%s)";
      long micros = list * Micros.SECOND;
      var change =
          SqlChange.compile(sql.formatted(keys), layout.schema(), layout.settings(), micros);
      layout = layout.after(new Proposal(micros, list, change.orElseThrow()));
    }
    return layout;
  }

  /** All {@link #STATEMENTS} take over 8 s. */
  public static void writeSlowly(byte[] bytes, int length, OutputStream out)
      throws IOException, InterruptedException {
    int piece = 20 * BYTES_PER_MILLI;
    for (int at = 0; at < length; at += piece) {
      out.write(bytes, at, Math.min(piece, length - at));
      Thread.sleep(20);
    }
  }
}
