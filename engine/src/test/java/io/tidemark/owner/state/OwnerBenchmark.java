package io.tidemark.owner.state;

import io.tidemark.batch.SavedBatch;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.Appender;
import io.tidemark.history.Catalog;
import io.tidemark.history.HistoryRecord;
import io.tidemark.history.SeriesId;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.owner.archive.ArchiveWriter;
import io.tidemark.owner.archive.PageView;
import io.tidemark.owner.archive.SegmentSink;
import io.tidemark.owner.archive.WindowFinals;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.window.IndexedResults;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Times one shard's computing on a load like {@code everyday.json}, without threads or a real disk.
 * Each argument is {@code name=value}, for one of the {@link #DEFAULTS}.
 */
final class OwnerBenchmark {
  /**
   * {@code run} is the events to a stamp, {@code bound} the worst clock in ms, and {@code padding}
   * makes keys longer.
   */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "rate",
          "250000",
          "seconds",
          "90",
          "run",
          "125",
          "keys",
          "1000000",
          "resends",
          "0.001",
          "ids",
          "text",
          "bound",
          "60",
          "padding",
          "0",
          "match_device",
          "false");

  private static final int DELIVERIES = 100;
  private static final int PARTITIONS = 8;
  private static final String LETTERS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, String> options;
  private final int rate;
  private final TestPartition partition;
  private final PartitionState state;
  private final WindowJoin join;
  private final List<Event> lastSecond = new ArrayList<>();
  private final Map<String, Long> sums = new LinkedHashMap<>();
  private long lastNanos;

  private OwnerBenchmark(Map<String, String> options) {
    this.options = options;
    rate = number("rate");
    partition =
        new TestPartition(
            Settings.of(Map.of("match_device", options.get("match_device"))), new TableHash(1));
    state = partition.state;
    state.ids.table().limitLeaps(320 << 20);
    join = new WindowJoin(state.settings, state.hash);
  }

  public static void main(String[] args) throws IOException {
    Map<String, String> options = new HashMap<>(DEFAULTS);
    Stream.of(args).map(one -> one.split("=")).forEach(pair -> options.put(pair[0], pair[1]));
    new OwnerBenchmark(options).run();
  }

  private int number(String name) {
    return Integer.parseInt(options.get(name));
  }

  private void run() throws IOException {
    DeliveryReader reader = new DeliveryReader(state, partition.intake);
    int period = number("seconds") / 3;
    for (int second = 0; second < number("seconds"); second++) {
      List<SavedBatch> deliveries = deliveries(second);
      lap("");
      for (int next = 0; next < deliveries.size(); ) {
        next = reader.takeRound(deliveries, next, Micros.BEGINNING);
      }
      lap("take");
      if (second > 0) {
        finish(state.windows.all.get((second - 1) * Micros.SECOND));
      }
      if (second % period == period - 1) {
        sums.remove("");
        sums.forEach(
            (name, sum) -> System.out.printf("%s %.1f, ", name, (double) sum / period / rate));
        System.out.printf("ns or bytes for each event; ids %d MB%n", state.ids.heapBytes() >> 20);
        sums.clear();
      }
    }
  }

  private void lap(String name) {
    long now = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    sums.merge(name, now - lastNanos, Long::sum);
    lastNanos = now;
  }

  private void finish(WindowState window) throws IOException {
    IndexedResults totals = window.finalTotals();
    lap("totals");
    List<PageView> views = state.scopeOf(window.startMicros).pages(partition.archive);
    WindowTotals.PairWriter pairs =
        join.count(window.totals(), views, partition.archive, Long.MAX_VALUE);
    lap("join");
    WindowFinals finals = WindowFinals.of(0, window.startMicros, totals.withPairs(pairs));
    lap("finals");
    store(finals, partition.pages(window.startMicros));
    state.windows.finish(window);
    WindowState old = state.windows.all.get(window.startMicros - 3 * Micros.SECOND);
    if (old != null) {
      state.windows.recycle(state.windows.remove(old));
    }
    state.ids.expireBefore(window.startMicros - state.influence.rememberedMicros());
  }

  private void store(WindowFinals finals, List<PageView> pages) throws IOException {
    Catalog catalog = Catalog.open(new SimulatedDisk(1), SeriesId.archive(0));
    long[] bytes = new long[2];
    // It keeps nothing.
    Appender counting =
        new Appender() {
          @Override
          public void append(List<HistoryRecord> records, long until) {}

          @Override
          public boolean attach(long position, int firstIndex, List<ByteBuffer> contents) {
            contents.forEach(content -> bytes[0] += content.remaining());
            return true;
          }

          @Override
          public boolean append(HistoryRecord record, int attachmentCount, long until) {
            bytes[1] += record.body().length;
            return true;
          }

          @Override
          public void writeBack() {}
        };
    SegmentSink end = new SegmentSink.End(catalog);
    SegmentSink sink =
        (SegmentSink)
            Proxy.newProxyInstance(
                SegmentSink.class.getClassLoader(),
                new Class<?>[] {SegmentSink.class},
                (self, method, args) ->
                    method.getName().equals("segment") ? counting : method.invoke(end, args));
    ArchiveWriter writer =
        new ArchiveWriter(new SimulatedDisk(1), Tuning.USUAL, state.influence, sink, 0);
    lap("");
    while (writer.store(partition.archive, Micros.BEGINNING, Micros.BEGINNING, finals, pages, 1)
        instanceof ArchiveWriter.Outcome.Unfinished) {
      lap("archive");
    }
    lap("archive");
    sums.merge("page bytes", bytes[0], Long::sum);
    sums.merge("record bytes", bytes[1], Long::sum);
  }

  private List<SavedBatch> deliveries(int second) {
    double resends = Double.parseDouble(options.get("resends"));
    int run = number("run");
    long worstMicros = number("bound") * Micros.MILLI;
    List<Event> earlier = List.copyOf(lastSecond);
    lastSecond.clear();
    List<SavedBatch> deliveries = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    Stamp stamp = null;
    String key = key();
    for (int i = 0; i < rate; i++) {
      if (i % run == 0) {
        long now = second * Micros.SECOND + i * Micros.SECOND / rate + 100 * Micros.MILLI;
        long bound = random.nextLong(worstMicros / 6, worstMicros);
        stamp = new Stamp(now - bound, now + bound);
      }
      key = i % 2 == 1 && random.nextInt(5) > 0 ? key : key();
      Event event =
          i % 2 == 1
              ? Event.signal(id(), key)
              : Event.authorization(id(), key, random.nextInt(20_000));
      event = state.settings.matchDevice() ? event.withDevice("d" + i / 2 % 100_000) : event;
      if (!earlier.isEmpty() && random.nextDouble() < resends) {
        event = earlier.get(random.nextInt(earlier.size()));
      } else {
        lastSecond.add(event);
      }
      events.add(event.withStamp(stamp));
      if (events.size() == rate / DELIVERIES) {
        deliveries.add(SavedBatch.of(events));
        events.clear();
      }
    }
    return deliveries;
  }

  /** Zipf's law with exponent 1, over one partition's share of the merchants. */
  private String key() {
    long rank = (long) Math.pow(number("keys") + PARTITIONS, random.nextDouble()) / PARTITIONS;
    return "m" + (number("keys") == 1 ? 0 : rank) + "x".repeat(number("padding"));
  }

  private String id() {
    if (options.get("ids").equals("uuid")) {
      return new UUID(random.nextLong(), random.nextLong()).toString();
    }
    StringBuilder id = new StringBuilder("evt_");
    for (int i = 0; i < 16; i++) {
      id.append(LETTERS.charAt(random.nextInt(LETTERS.length())));
    }
    return id.toString();
  }
}
