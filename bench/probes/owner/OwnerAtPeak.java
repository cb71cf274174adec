package io.tidemark.owner;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.history.Catalog;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Host;
import io.tidemark.lane.Frontier;
import io.tidemark.owner.archive.DamagedException;
import io.tidemark.owner.state.OwnerMemory;
import io.tidemark.owner.state.ShardContext;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import io.tidemark.route.Feeds;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.time.Micros;
import io.tidemark.window.IndexedResults;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Feeds one node's partitions as a hub's node is fed in {@code peak.json}, and times each window
 * from the arrival of the frontier at its end to the last reader's totals, and pairs. The first
 * argument is a folder, and each other is {@code name=value}, for one of the {@link #DEFAULTS}.
 */
final class OwnerAtPeak extends ShardGroup {
  /**
   * {@code rate} is that of each partition, and the first also gets {@code hot}. {@code stolen} is
   * as in {@link PeakHost}, and {@code rivals} are threads that each fill a core half of the time.
   * The first {@code calm} seconds have a sixth of the load. The last region's frontier stands still
   * for {@code stall} seconds in every ten.
   */
  private static final Map<String, String> DEFAULTS =
      pairs(
          "rate=667000 hot=2000000 partitions=2 seconds=50 warmup=15 calm=0 stall=0 seed=1 stolen=0"
              + " rivals=0 match_device=false horizon=30s");

  /** By region: its share of the events, and how long after a step that comes to us-west. */
  private static final double[] SHARES = {.26, .16, .16, .16, .14, .12};

  private static final long[] DELAYS_MILLIS = {55, 25, 90, 97, 110, 77};
  private static final int READERS = 4;

  private final Map<String, String> options;
  private final long[] frontiers = new long[SHARES.length];
  private final long[] fedAtMicros;

  /** By stage, partition and window. */
  private final long[][][] answeredAtMicros;

  private final ExecutorService checker = Executors.newSingleThreadExecutor();
  private final AtomicLong digest = new AtomicLong();
  private final CountDownLatch reading;

  private OwnerAtPeak(Host host, Map<String, String> options) {
    super(host, (partitions, from, sink) -> new CurrentFeeds());
    this.options = options;
    fedAtMicros = new long[number("seconds")];
    answeredAtMicros = new long[2][number("partitions")][number("seconds")];
    reading = new CountDownLatch(2 * number("partitions") * READERS);
  }

  public static void main(String[] args) throws Exception {
    Map<String, String> options = new HashMap<>(DEFAULTS);
    Arrays.stream(args).skip(1).forEach(one -> options.putAll(pairs(one)));
    Settings settings =
        Settings.of(
            Map.of("match_device", options.get("match_device"), "horizon", options.get("horizon")));
    Host host =
        new PeakHost(
            new Layout(Cluster.standard(36, settings)),
            new FolderDisk(Path.of(args[0])),
            Double.parseDouble(options.get("stolen")));
    new OwnerAtPeak(host, options).run();
    System.exit(0);
  }

  private static Map<String, String> pairs(String text) {
    return Arrays.stream(text.split(" "))
        .map(one -> one.split("="))
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
  }

  private int number(String name) {
    return Integer.parseInt(options.get(name));
  }

  private void run() throws Exception {
    List<PeakLoad> loads = IntStream.range(0, SHARES.length).parallel().mapToObj(this::load).toList();
    OwnerMemory memory = new OwnerMemory(host.memory());
    List<ShardContext> contexts = new ArrayList<>();
    for (int partition = 0; partition < number("partitions"); partition++) {
      Catalog catalog = Catalog.open(host.disk(), SeriesId.archive(partition));
      contexts.add(new ShardContext(host, catalog, host.ownerLoop(partition), memory));
    }
    host.loop().execute(() -> open(contexts, one -> one.tell(shard -> shard.openFromArchive(0))));
    System.gc();
    // Windows end with the machine's seconds, which a node's collections are timed by.
    long start = host.loop().nowMicros() + (2_000 - System.currentTimeMillis() % 1_000) * 1_000;
    for (int row = 0; row < loads.size(); row++) {
      int region = row;
      new Thread(() -> feed(region, loads.get(region), start)).start();
    }
    for (int rival = 0; rival < number("rivals"); rival++) {
      new Thread(this::compete).start();
    }
    sleepUntil(start + Micros.SECOND / 2);
    host.loop().execute(this::subscribe);

    sleepUntil(start + number("warmup") * Micros.SECOND);
    long cpuNanos = cpuNanos();
    long pausedMillis = pausedMillis();
    long loopsBytes = allocatedBytes("owner|fork");
    long jobsBytes = allocatedBytes("worker");
    if (!reading.await(number("seconds") + 60, TimeUnit.SECONDS)) {
      host.halt("", new IllegalStateException("Some finals never came."));
    }
    double seconds = number("seconds") - number("warmup");
    checker.submit(() -> {}).get();
    for (int partition = 0; partition < number("partitions"); partition++) {
      System.out.printf(
          "partition %d: totals %s, pairs %s%n",
          partition, waits(answeredAtMicros[0][partition]), waits(answeredAtMicros[1][partition]));
    }
    System.out.printf(
        "MB allocated a second: %.0f by loops and forks, %.0f by jobs%n",
        (allocatedBytes("owner|fork") - loopsBytes) / 1e6 / seconds,
        (allocatedBytes("worker") - jobsBytes) / 1e6 / seconds);
    System.out.printf(
        "ms as median/p90/worst; %.2f cores, paused %.0f ms a second, digest %016x%n",
        (cpuNanos() - cpuNanos) / 1e9 / seconds,
        (pausedMillis() - pausedMillis) / seconds,
        digest.get());
  }

  private PeakLoad load(int row) {
    return new PeakLoad(
        host.layout(),
        number("partitions"),
        SHARES[row] * number("rate"),
        SHARES[row] * number("hot"),
        100L * number("seed") + row);
  }

  private void feed(int row, PeakLoad load, long startMicros) {
    while (true) {
      PeakLoad.Message message = load.next(number("calm"));
      long frontier = message.frontierMicros();
      long stalledUntil =
          frontier - frontier % (10 * Micros.SECOND) + number("stall") * Micros.SECOND;
      long dueMicros =
          startMicros
              + Math.max(frontier, row == SHARES.length - 1 ? stalledUntil : 0)
              + DELAYS_MILLIS[row] * Micros.MILLI;
      sleepUntil(dueMicros);
      host.loop().execute(() -> take(row, message, dueMicros));
    }
  }

  /** A window's time starts when its frontier was due, so a pause of this process counts. */
  private void take(int row, PeakLoad.Message message, long dueMicros) {
    for (int partition = 0; partition < message.batches().size(); partition++) {
      for (var batch : message.batches().get(partition)) {
        events(partition, batch);
      }
    }
    frontiers[row] = message.frontierMicros();
    int ended = (int) (frontiers[row] / Micros.SECOND) - 1;
    if (frontiers[row] % Micros.SECOND == 0 && ended < fedAtMicros.length) {
      fedAtMicros[ended] = Math.max(fedAtMicros[ended], dueMicros);
    }
    frontier(new Frontier(Arrays.stream(frontiers).min().orElseThrow()));
  }

  private void subscribe() {
    List<String> busiest = IntStream.range(0, 100).mapToObj(rank -> "m" + rank).toList();
    for (int partition : partitions()) {
      for (int reader = 0; reader < READERS; reader++) {
        KeyFilter keys = new KeyFilter(reader, SHARES.length, busiest);
        follow(new Query.Finals(partition, 0, Stage.TOTALS_FINAL, keys));
        follow(new Query.Finals(partition, 0, Stage.FINAL, keys));
      }
    }
  }

  private void follow(Query.Finals query) {
    ask(query, "", 5 * Micros.SECOND, answer -> answered(query, (Answer.Blocks) answer));
  }

  private void answered(Query.Finals query, Answer.Blocks answer) {
    long[] times = answeredAtMicros[query.stage() == Stage.FINAL ? 1 : 0][query.partition()];
    for (var block : answer.blocks()) {
      int window = (int) (block.window() / Micros.SECOND);
      if (window < times.length) {
        times[window] = host.loop().nowMicros();
        if (query.stage() == Stage.FINAL) {
          checker.execute(() -> digest.addAndGet(IndexedResults.digestOf(block)));
        }
      }
    }
    if (answer.nextMicros() >= times.length * Micros.SECOND) {
      reading.countDown();
    } else {
      follow(new Query.Finals(query.partition(), answer.nextMicros(), query.stage(), query.keys()));
    }
  }

  private String waits(long[] atMicros) {
    double[] millis =
        IntStream.range(number("warmup"), atMicros.length)
            .mapToDouble(window -> (atMicros[window] - fedAtMicros[window]) / 1e3)
            .sorted()
            .toArray();
    int count = millis.length;
    return "%.1f/%.1f/%.1f".formatted(millis[count / 2], millis[count * 9 / 10], millis[count - 1]);
  }

  private void compete() {
    SplittableRandom random = new SplittableRandom();
    while (true) {
      long end = host.loop().nowMicros() + random.nextLong(5_000, 50_000);
      while (host.loop().nowMicros() < end) {
        Thread.onSpinWait();
      }
      sleepUntil(end + random.nextLong(5_000, 50_000));
    }
  }

  private void sleepUntil(long micros) {
    while (host.loop().nowMicros() < micros) {
      LockSupport.parkNanos((micros - host.loop().nowMicros()) * 1_000);
    }
  }

  private static long cpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  private static long allocatedBytes(String threadNames) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("(" + threadNames + ")-.*"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.getId()))
        .sum();
  }

  private static long pausedMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  @Override
  void damaged(int partition, DamagedException damage) {
    host.halt("", damage);
  }

  @Override
  public long leadMicros() {
    return 0;
  }

  private static final class CurrentFeeds implements Feeds {
    @Override
    public Frontier frontier() {
      return Frontier.UNKNOWN;
    }

    @Override
    public long passedBarrier() {
      return 0;
    }

    @Override
    public boolean caughtUp() {
      return true;
    }

    @Override
    public int[] heldBackBy() {
      return new int[0];
    }

    @Override
    public void close() {}
  }
}
