package peer;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs one measurement and prints one JSON line. Exits with 0 if the answers were right, else 1. */
public final class Main {
  /** Events flow from start to end; from..to is measured. All are whole seconds, in epoch ms. */
  record Span(long start, long from, long to, long end) {
    long faultAt() { return from + (to - from) / 4; }
  }

  private static final long QUIET_MS = 3000, DRAIN_MS = 20_000;

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      error.printStackTrace();
      System.exit(3);
    });
    Options options = new Options(args);
    if (options.job("views")) ViewsTrial.buildTidemark();
    Cluster cluster = new Cluster(options, args);
    long start = (System.currentTimeMillis() / 1000 + 2) * 1000, from = start + 1000L * options.number("warmup");
    long to = from + 1000L * options.number("seconds");
    Span span = new Span(start, from, to, to + 1000);
    Trial trial = options.job("views") ? new ViewsTrial(options, span, cluster.folder) : new TotalsTrial(options, span);
    Reader reader = new Reader(options, span);
    List<Thread> readers = startThreads(options.number("producers"), thread -> reader.run(thread, trial.receiver()));
    List<Thread> producers = startThreads(options.number("producers"), trial::send);

    sleepUntil(span.from());
    double[] before = cpuSeconds(cluster);
    int victim = options.number("kill-broker");
    if (victim >= 0) {
      sleepUntil(span.faultAt());
      cluster.brokers.get(victim).destroyForcibly();
    }
    sleepUntil(span.to());
    double[] after = cpuSeconds(cluster);

    for (Thread producer : producers) producer.join();
    long sentAt = System.currentTimeMillis();
    long quiet = QUIET_MS + (options.flag("exactly-once") ? 2L * options.number("checkpoint-ms") : 0);
    while (System.currentTimeMillis() < Math.min(sentAt + DRAIN_MS, Math.max(sentAt, reader.lastArrival) + quiet)) {
      Thread.sleep(50);
    }
    reader.stopped = true;
    for (Thread thread : readers) thread.join();

    double millions = options.number("rate") / 1e6 * options.number("seconds");

    Map<String, Object> out = new LinkedHashMap<>();
    out.put("options", json(options.values));
    out.put("ids", options.workload.ids().name().toLowerCase(java.util.Locale.ROOT));
    out.put("out_of_orderness_ms", options.workload.outOfOrdernessMs());
    out.put("cores", Runtime.getRuntime().availableProcessors());
    out.put("final_p50_ms", reader.finalMs.getValueAtPercentile(50));
    out.put("final_p99_ms", reader.finalMs.getValueAtPercentile(99));
    out.put("lag_growth_ms", reader.lagGrowthMs());
    out.put("longest_gap_ms", reader.longestGapMs);
    double brokers = victim >= 0 ? Double.NaN : after[0] - before[0], flink = after[1] - before[1];
    out.put("cpu_s_per_million", rounded((brokers + flink) / millions));
    out.put("brokers_cpu_s_per_million", rounded(brokers / millions));
    out.put("flink_cpu_s_per_million", rounded(flink / millions));
    out.put("clients_cpu_s_per_million", rounded((after[2] - before[2]) / millions));
    long brokersRss = 0;
    for (Process broker : cluster.brokers) brokersRss += Cluster.peakRssMb(broker);
    out.put("brokers_peak_rss_mb", brokersRss);
    out.put("flink_peak_rss_mb", Cluster.peakRssMb(cluster.flink));
    boolean correct = trial.check(cluster, out);
    out.put("correct", correct);
    out.put("sustained", correct && reader.finalMs.getValueAtPercentile(99) < 2000 && reader.lagGrowthMs() < 250);
    out.put("slowest_per_window_ms", Arrays.toString(reader.slowestPerWindow()).replace(" ", ""));
    System.out.println(json(out));
    System.exit(correct ? 0 : 1);
  }

  /** Brokers, Flink, and this process. */
  private static double[] cpuSeconds(Cluster cluster) {
    return new double[] {cluster.brokers.stream().mapToDouble(p -> Cluster.cpuSeconds(p.toHandle())).sum(),
        Cluster.cpuSeconds(cluster.flink.toHandle()), Cluster.cpuSeconds(ProcessHandle.current())};
  }

  private static List<Thread> startThreads(int count, IntConsumer body) {
    List<Thread> threads = IntStream.range(0, count).mapToObj(i -> new Thread(() -> body.accept(i))).toList();
    threads.forEach(Thread::start);
    return threads;
  }

  private static void sleepUntil(long time) throws InterruptedException {
    Thread.sleep(Math.max(0, time - System.currentTimeMillis()));
  }

  private static Double rounded(double x) { return Double.isNaN(x) ? null : Math.round(x * 100) / 100.0; }

  private static String json(Map<String, ?> fields) {
    return fields.entrySet().stream().map(field -> {
      String value = String.valueOf(field.getValue());
      boolean bare = value.matches("true|false|null|-?\\d+(\\.\\d+)?|[\\[{].*");
      return "\"" + field.getKey() + "\":" + (bare ? value : "\"" + value + "\"");
    }).collect(Collectors.joining(",", "{", "}"));
  }
}
