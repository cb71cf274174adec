package io.tidemark.owner.state;

import io.tidemark.owner.archive.CopyFlags;
import io.tidemark.owner.archive.EventPage;
import io.tidemark.owner.archive.PageView;
import io.tidemark.time.Micros;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Times several tables of ids that take turns on one thread, so that each finds the cache cold. The
 * arguments are the MB that a table may take for large steps, and then the ids a second for each
 * period of 20 s, which is how long they are remembered.
 */
final class IdTableBenchmark {
  private static final int SHARDS = 6;
  private static final int BATCH = 256;
  private static final int SECONDS = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final IdTable[] tables = new IdTable[SHARDS];
  private final NewIds ids = new NewIds();

  private IdTableBenchmark(long leapBytes) {
    Arrays.setAll(tables, n -> new IdTable(0, SECONDS * Micros.SECOND));
    Stream.of(tables).forEach(table -> table.limitLeaps(leapBytes));
  }

  public static void main(String[] args) {
    var benchmark = new IdTableBenchmark(Long.parseLong(args[0]) << 20);
    for (int period = 1; period < args.length; period++) {
      benchmark.run(period * SECONDS, Integer.parseInt(args[period]) / EventPage.MAX_EVENTS);
    }
    System.out.println();
  }

  private void run(int firstSecond, int pagesEachSecond) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long mostBytes = 0;
    for (int second = firstSecond; second < firstSecond + SECONDS; second++) {
      for (int n = 0; n < pagesEachSecond; n++) {
        fillPages(second * Micros.SECOND);
      }
      for (IdTable table : tables) {
        table.expireBefore((second + 1 - SECONDS) * Micros.SECOND);
        mostBytes = Math.max(mostBytes, table.heapBytes());
      }
    }
    double nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    double ids = (double) SECONDS * pagesEachSecond * EventPage.MAX_EVENTS;
    System.out.printf("%5.1f ns %4.1f B | ", nanos / ids / SHARDS, mostBytes / ids);
  }

  private void fillPages(long window) {
    PageSlot[] pages = new PageSlot[SHARDS];
    var view = new PageView(window, 0, 0, window, window, window, 0, new CopyFlags(0), null, null);
    Arrays.setAll(pages, n -> new PageSlot(view));
    for (int first = 0; first < EventPage.MAX_EVENTS; first += BATCH) {
      for (int shard = 0; shard < SHARDS; shard++) {
        take(tables[shard], pages[shard], first);
      }
    }
  }

  private void take(IdTable table, PageSlot page, int first) {
    int locator = table.expect(page, BATCH) + first;
    ids.reset(BATCH);
    for (int i = 0; i < BATCH; i++) {
      ids.add(random.nextLong(), locator + i);
    }
    table.addAll(ids, unused -> 0);
  }
}
