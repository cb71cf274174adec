package peer;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Open loop: events are stamped and timed from when they were due, however late they are sent. */
final class Generator {
  private static final int HOUR = 3_600_000, MARGIN_MS = 1000;

  final Tally tally = new Tally();
  final Histogram ackMs = new ConcurrentHistogram(3);
  final LongAdder errors = new LongAdder();
  private final Options options;
  private final Main.Span span;
  private final int[] offsets;
  private final Wire.Ids ids;
  private final double[] cumulative;
  private final int[] guide;
  /** Events per sampled merchant, kind and millisecond. */
  private final AtomicIntegerArray[][] samples = new AtomicIntegerArray[Tally.SAMPLES][2];

  Generator(Options options, Main.Span span) {
    this.options = options;
    this.span = span;
    offsets = options.workload.clockOffsetsMs();
    ids = options.workload.ids();
    int n = options.number("merchants");
    double exponent = Double.parseDouble(options.text("zipf")), sum = 0;
    cumulative = new double[n];
    guide = new int[n];
    for (int m = 0; m < n; m++) cumulative[m] = sum += Math.pow(m + 1, -exponent);
    for (int m = 0; m < n; m++) cumulative[m] /= sum;
    for (int i = 0, m = 0; i < n; guide[i++] = m) {
      while (cumulative[m] < (double) i / n) m++;
    }
    int length = (int) (span.end() - span.start()) + 2 * MARGIN_MS;
    for (var kinds : samples) Arrays.setAll(kinds, kind -> new AtomicIntegerArray(length));
  }

  private int merchant(long random) {
    double u = (random >>> 11) * 0x1p-53;
    int m = guide[(int) (u * guide.length)];
    while (cumulative[m] < u) m++;
    return m;
  }

  static KafkaProducer<byte[], byte[]> connect(Options options) {
    Map<String, Object> config = Map.of("bootstrap.servers", options.bootstrap(), "acks", "all",
        "enable.idempotence", true, "linger.ms", options.number("linger-ms"), "batch.size", 1_000_000,
        "max.request.size", 8 << 20, "retry.backoff.max.ms", 100, "send.buffer.bytes", -1);
    var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    producer.partitionsFor("events");
    return producer;
  }

  /** One producer. It alone writes to partitions thread, thread + threads, ... */
  void run(int thread) {
    int threads = options.number("producers");
    int owned = (options.number("parallelism") - thread + threads - 1) / threads;
    double perMs = options.number("rate") / 1000.0 / threads, due = 0;
    double rampMs = Math.min(8000, span.from() - span.start() + 1);
    long jumpAt = options.flag("clock-jump") ? span.faultAt() : Long.MAX_VALUE, sequence = 0;
    boolean repeats = options.flag("dedupe");
    Tally mine = new Tally();
    Callback untimed = (metadata, error) -> { if (error != null) errors.increment(); };
    try (var producer = connect(options)) {
      for (long tick = span.start(); tick < span.end(); tick++) {
        while (System.currentTimeMillis() < tick) LockSupport.parkNanos(200_000);
        Long now = tick;
        Callback timed = tick < span.from() || tick >= span.to() ? untimed : (metadata, error) -> {
          if (error != null) errors.increment(); else ackMs.recordValue(System.currentTimeMillis() - now);
        };
        for (due += perMs * Math.min(1, (tick - span.start()) / rampMs); sequence < due; sequence++) {
          long random = Wire.hash(~(sequence * threads + thread));
          // A repeat has the id and merchant of an event 1 to 25 s ago, and a fresh stamp.
          long original = sequence;
          if (repeats && sequence % 1000 == 0) {
            long earlier = sequence - (long) (perMs * (1000 + (random >>> 1) % 24_000)) | 1;
            if (earlier > 0 && earlier < sequence) original = earlier;
          }
          long id = Wire.hash(original * threads + thread);
          int merchant = merchant(id), clock = (int) ((random >>> 33) % offsets.length);
          int cents = 1 + (int) (random >>> 1 & 0xFFFFFF) % 50_000;
          byte kind = (byte) (random & 1);
          boolean jumped = clock == 0 && tick >= jumpAt;
          long time = tick + offsets[clock] + (jumped ? HOUR : 0);
          if (original == sequence) {
            mine.addTotals(merchant, time / 1000, 1, cents);
            if (Tally.isSampled(merchant) && !jumped) {
              samples[merchant / Tally.STRIDE][kind].incrementAndGet((int) (time - span.start()) + MARGIN_MS);
            }
          }
          byte[] event = Wire.event(ids, id, time, merchant, cents, kind);
          int partition = thread + threads * (int) (original % owned);
          producer.send(new ProducerRecord<>("events", partition, now, null, event), sequence % 61 == 0 ? timed : untimed);
        }
      }
      for (int p = 0; p < owned; p++) {
        byte[] end = Wire.event(ids, 0, span.end() + 2 * HOUR, 0, 0, Wire.END);
        producer.send(new ProducerRecord<>("events", thread + threads * p, null, end), untimed);
      }
    }
    tally.add(mine);
  }

  /** Adds the sampled merchants' pairs to the tally, once every thread has finished. */
  void tallyPairs() {
    int reach = options.number("join-ms");
    boolean byWindow = options.job("both"); // the stock join files a pair under its later event instead
    for (int s = 0; s < Tally.SAMPLES; s++) {
      AtomicIntegerArray authorizations = samples[s][Wire.AUTHORIZATION], signals = samples[s][Wire.SIGNAL];
      for (int t = reach; t < authorizations.length() - reach; t++) {
        if (authorizations.get(t) == 0) continue;
        long near = 0, window = (span.start() - MARGIN_MS + t) / 1000;
        for (int u = t - reach; u <= t + reach; u++) near += signals.get(u);
        tally.addPairs(s * Tally.STRIDE, byWindow ? window : 0, near * authorizations.get(t));
      }
    }
  }
}
