package io.tidemark.cli.demo;

import io.tidemark.cli.use.TextFormats;
import io.tidemark.cluster.Cluster;
import io.tidemark.query.Answer;
import io.tidemark.query.Subscription;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.time.Micros;
import java.util.function.Consumer;

/**
 * One merchant's results, as they turn from provisional to final. It prints whole lines and never
 * moves the cursor, so it reads the same in a terminal, a pipe or a log.
 */
final class MerchantRows implements Subscription.Listener {
  private static final String ROW = "%-13s %-11s %6s %11s %7s %7s  %s";
  private static final int ROWS_PER_HEADING = 20;

  private final Consumer<String> screen;
  private final Cluster cluster;
  private final String reminder;
  private long lastProvisionalMicros = Micros.BEGINNING;
  private int rows;

  MerchantRows(Consumer<String> screen, Cluster cluster, String reminder) {
    this.screen = screen;
    this.cluster = cluster;
    this.reminder = reminder;
  }

  /** Once for each window, about halfway through it. */
  @Override
  public void onProvisional(ResultBlock block, int owner) {
    if (block.window() > lastProvisionalMicros
        && nowMicros() > block.window() + cluster.settings().windowMicros() / 2) {
      lastProvisionalMicros = block.window();
      block.toList().forEach(result -> show(result, "provisional", ""));
    }
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    long delay = nowMicros() - block.window() - cluster.settings().windowMicros();
    String note = TextFormats.millis(delay) + " after its end";
    block.toList().forEach(result -> show(result, "FINAL", note));
  }

  @Override
  public void onEnd(Answer why) {
    screen.accept("The results have stopped: " + why);
  }

  private void show(Result result, String status, String note) {
    if (result.totals().count() + result.totals().signals() == 0) {
      // The first stamps touch the window before the load began, but are not filed in it.
      return;
    }
    if (rows++ % ROWS_PER_HEADING == 0) {
      screen.accept(rows == 1 ? "" : "\n" + reminder);
      screen.accept(
          ROW.formatted("WINDOW (UTC)", "STATUS", "COUNT", "SUM", "SIGNALS", "PAIRS", ""));
    }
    screen.accept(
        ROW.formatted(
            TextFormats.timeOfDay(result.window()),
            status,
            TextFormats.count(result.totals().count()),
            TextFormats.money(result.totals().exactSum()),
            TextFormats.count(result.totals().signals()),
            TextFormats.count(result.pairs().likely()),
            note));
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * Micros.MILLI;
  }
}
