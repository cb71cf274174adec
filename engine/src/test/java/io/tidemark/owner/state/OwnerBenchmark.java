package io.tidemark.owner.state;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventBatch;
import io.tidemark.event.EventWriter;
import io.tidemark.host.Counters;
import io.tidemark.host.TableHash;
import io.tidemark.owner.archive.Archive;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Times one shard's computing on a load like {@code steady.json}, without disk or threads.
 * Arguments: events a second, events to a stamp, the clocks' largest bound in ms, and one
 * merchant's share.
 */
final class OwnerBenchmark {
  private static final int SECONDS = 120;
  private static final int LANES = 6;
  private static final int DELIVERIES = 250;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PartitionState state = new PartitionState(Settings.DEFAULTS, 0, new TableHash(1));
  private final Deduplicator deduplicator =
      new Deduplicator(state, (reading, done) -> {}, new Counters(), () -> {});
  private final WindowJoin join = new WindowJoin(Settings.DEFAULTS, state.hash);
  private final int rate;
  private final int eventsPerStamp;
  private final long[] bounds;
  private final double hotShare;
  private long ids = 1L << 60;

  private OwnerBenchmark(int rate, int eventsPerStamp, long boundMicros, double hotShare) {
    this.rate = rate;
    this.eventsPerStamp = eventsPerStamp;
    this.bounds = random.longs(LANES, boundMicros / 2, boundMicros).toArray();
    this.hotShare = hotShare;
  }

  public static void main(String[] args) throws IOException {
    OwnerBenchmark benchmark =
        new OwnerBenchmark(
            Integer.parseInt(args[0]),
            Integer.parseInt(args[1]),
            Long.parseLong(args[2]) * Micros.MILLI,
            Double.parseDouble(args[3]));
    benchmark.run();
  }

  private void run() throws IOException {
    long[] nanos = new long[4];
    for (int second = 0; second < SECONDS; second++) {
      List<byte[]> deliveries =
          IntStream.range(second * DELIVERIES, (second + 1) * DELIVERIES)
              .mapToObj(this::delivery)
              .toList();
      for (byte[] run : deliveries) {
        long start = cpuNanos();
        deduplicator.take(new EventBatch(run), Micros.BEGINNING);
        nanos[0] += cpuNanos() - start;
        nanos[3] = Math.max(nanos[3], cpuNanos() - start);
      }
      if (second > 0) {
        finish(state.windows.get((second - 1) * Micros.SECOND), nanos);
      }
      if (second % 20 == 19) {
        System.out.printf(
            "ns per event: %d to take, %d to count pairs; %.2f ms to encode totals; longest take %.1f ms; ids %d MB%n",
            nanos[0] / 20 / rate,
            nanos[2] / 20 / rate,
            nanos[1] / 20e6,
            nanos[3] / 1e6,
            state.ids.heapBytes() >> 20);
        Arrays.fill(nanos, 0);
      }
    }
  }

  private void finish(WindowState window, long[] nanos) throws IOException {
    long start = cpuNanos();
    window.totals.encode(KeyFilter.ALL, WindowTotals.PairWriter.NONE);
    long encoded = cpuNanos();
    try (Archive none = Archive.none(state.hash)) {
      byte[] bytes =
          window.totals.encode(
              KeyFilter.ALL, join.count(window.totals, state.scopeOf(window.startMicros), none));
      state.finish(
          window,
          WindowFinals.of(new ResultBlock(0, window.startMicros, Stage.FINAL, true, bytes)));
    }
    Digests.of(window.finals);
    nanos[1] += encoded - start;
    nanos[2] += cpuNanos() - encoded;
    WindowState old = state.windows.get(window.startMicros - 3 * Micros.SECOND);
    if (old != null) {
      old.finals = null;
      state.pages.recycle(old.pages.stream().map(state.pages::evict).toList());
    }
    state.expireBefore(window.startMicros - state.influence.rememberedMicros());
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private byte[] delivery(int number) {
    EventWriter run = new EventWriter(1 << 16);
    Stamp stamp = null;
    for (int i = 0; i < rate / DELIVERIES; i++) {
      if (i % eventsPerStamp == 0) {
        long now =
            number * Micros.SECOND / DELIVERIES + i * Micros.SECOND / rate + 100 * Micros.MILLI;
        long bound = bounds[random.nextInt(LANES)];
        stamp = new Stamp(now - bound, now + bound);
      }
      // Zipf's law with exponent 1, over about one partition's share of the merchants.
      String key =
          "m"
              + (random.nextDouble() < hotShare
                  ? 1
                  : (long) Math.pow(250_000, random.nextDouble()));
      String id = Long.toHexString(ids++);
      Event event =
          random.nextBoolean()
              ? Event.signal(id, key)
              : Event.authorization(id, key, random.nextInt(20_000));
      run.add(event.withStamp(stamp));
    }
    return run.toBytes();
  }
}
