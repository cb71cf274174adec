import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.client.BatchListener;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ResultStream;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Sends events for a million keys, follows their finals with one witness, and runs these phases:
 *
 * <ul>
 *   <li>{@code wait:S} only lets the load run.
 *   <li>{@code readers:N:S} starts N subscribers S seconds in the past, each with its share of the
 *       keys. All must be current within 7 s, and together have the events that the witness had.
 *   <li>{@code resends:N:MS} sends each batch N more times for 15 s, MS apart and each time in
 *       another region. Nodes must save 90% of what is offered, or of {@code -Dcapacity} if that is
 *       less. No window may take over 1 s.
 * </ul>
 *
 * At the end the finals must have each saved event, and none twice.
 */
public final class LateWork {
  private static final List<String> REGIONS =
      List.of("virginia", "us-west", "london", "frankfurt", "singapore", "tokyo");
  private static final long SECOND = 1_000_000;
  private static final int TICKS_PER_SECOND = 50;
  private static final int RATE = Integer.getInteger("rate");
  private static final int STORM_SECONDS = 15;

  private final List<String> urls = new ArrayList<>();
  private final List<ProcessHandle> nodes = new ArrayList<>();
  private final List<TidemarkClient> producers = new ArrayList<>();
  private final List<TidemarkClient> subscribers = new ArrayList<>();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
  private final SplittableRandom random = new SplittableRandom();
  private final AtomicLong sentEvents = new AtomicLong();
  private final AtomicLong savedEvents = new AtomicLong();
  private final AtomicLong savedCopies = new AtomicLong();
  private final AtomicLong openBatches = new AtomicLong();
  private final Follower witness;
  private volatile boolean isSending = true;
  private volatile int resends;
  private volatile int resendMillis;

  private LateWork(String folder) throws Exception {
    JsonNode file = new ObjectMapper().readTree(new File(folder, "nodes.json"));
    urls.addAll(file.findValuesAsText("http"));
    file.findValues("pid").stream()
        .distinct()
        .forEach(pid -> nodes.add(ProcessHandle.of(pid.asLong()).orElseThrow()));
    grow(producers, REGIONS.size());
    witness = new Follower(producers.get(0), KeyFilter.ALL, nowMicros() / SECOND * SECOND - SECOND);
    sender.scheduleAtFixedRate(this::tick, 0, SECOND / TICKS_PER_SECOND, TimeUnit.MICROSECONDS);
  }

  public static void main(String[] args) {
    boolean isMet = true;
    try {
      LateWork probe = new LateWork(args[0]);
      for (String phase : List.of(args).subList(1, args.length)) {
        System.out.printf("%-16s", phase);
        isMet &= probe.run(phase.split(":"));
      }
      isMet &= probe.countsEachEventOnce();
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(2);
    }
    System.exit(isMet ? 0 : 1);
  }

  private boolean run(String[] words) throws Exception {
    int first = Integer.parseInt(words[1]);
    return switch (words[0]) {
      case "wait" -> {
        Thread.sleep(1000L * first);
        System.out.println();
        yield true;
      }
      case "readers" -> readers(first, Integer.parseInt(words[2]));
      case "resends" -> storm(first, Integer.parseInt(words[2]));
      default -> throw new IllegalArgumentException("There is no phase called " + words[0]);
    };
  }

  private boolean readers(int count, int secondsBehind) throws Exception {
    grow(subscribers, count);
    long began = nowMicros();
    long from = (began / SECOND - secondsBehind) * SECOND;
    double cpuBefore = cpuSeconds();
    witness.slowestMicros = 0;
    List<Follower> readers = new ArrayList<>();
    for (int share = 0; share < count; share++) {
      readers.add(new Follower(subscribers.get(share), new KeyFilter(share, count, List.of()), from));
    }
    double took = secondsUntil(() -> readers.stream().allMatch(reader -> reader.wasCurrent), 30);
    readers.forEach(reader -> reader.stream.close());
    long until = readers.stream().mapToLong(r -> r.before).reduce(witness.before, Math::min);
    long read = readers.stream().mapToLong(reader -> reader.events(from, until)).sum();
    long expected = witness.events(from, until);
    System.out.printf(
        "current after %.1f s, and %.1f s of the nodes' CPU. Slowest live window %d ms. Read %d of %d events%n",
        took, cpuSeconds() - cpuBefore, witness.slowestMicros / 1000, read, expected);
    return took <= 7 && read == expected;
  }

  private boolean storm(int copies, int gapMillis) throws Exception {
    long savedBefore = savedCopies.get();
    double cpuBefore = cpuSeconds();
    witness.slowestMicros = 0;
    resendMillis = gapMillis;
    resends = copies;
    // The first batches' last copies are due only after this.
    Thread.sleep((long) copies * gapMillis);
    long savedAtFull = savedCopies.get();
    Thread.sleep(1000L * STORM_SECONDS);
    long rate = (savedCopies.get() - savedAtFull) / STORM_SECONDS;
    resends = 0;
    Thread.sleep((long) copies * gapMillis);
    double calmAfter = secondsUntil(() -> openBatches.get() < TICKS_PER_SECOND * 3, 60);
    long offered = (1L + copies) * RATE;
    long capacity = Long.getLong("capacity", 0);
    System.out.printf(
        "saved %d of %d copies a second, with %.1f us of the nodes' CPU each. Slowest window %d ms. Calm after %.1f s%n",
        rate,
        offered,
        (cpuSeconds() - cpuBefore) * SECOND / Math.max(1, savedCopies.get() - savedBefore),
        witness.slowestMicros / 1000,
        calmAfter);
    return rate >= 0.9 * (capacity == 0 ? offered : Math.min(offered, capacity))
        && witness.slowestMicros <= SECOND;
  }

  /** An event without a receipt may have been saved or not. */
  private boolean countsEachEventOnce() throws InterruptedException {
    isSending = false;
    secondsUntil(() -> openBatches.get() == 0, 90);
    long end = nowMicros() + SECOND;
    secondsUntil(() -> witness.before > end, 60);
    long counted = witness.events(0, Long.MAX_VALUE);
    System.out.printf(
        "%d events were sent, %d saved and %d counted%n", sentEvents.get(), savedEvents.get(), counted);
    return counted >= savedEvents.get() && counted <= sentEvents.get();
  }

  private void tick() {
    int count = Math.max(1, RATE / TICKS_PER_SECOND / REGIONS.size());
    for (int region = 0; isSending && region < REGIONS.size(); region++) {
      Batch batch = new Batch(sentEvents.getAndAdd(count), count);
      batch.send(region);
      for (int copy = 1; copy <= resends; copy++) {
        int other = (region + copy) % REGIONS.size();
        sender.schedule(() -> batch.send(other), (long) copy * resendMillis, TimeUnit.MILLISECONDS);
      }
    }
  }

  /** It hears the receipts of all its copies. */
  private final class Batch implements BatchListener {
    private final byte[] bytes;
    private final int count;
    private final BitSet saved = new BitSet();

    Batch(long firstId, int count) {
      EventWriter out = new EventWriter(48 * count);
      long time = nowMicros();
      for (long id = firstId; id < firstId + count; id++) {
        Kind kind = id % 2 == 0 ? Kind.AUTHORIZATION : Kind.SIGNAL;
        long amount = kind == Kind.SIGNAL ? 0 : random.nextInt(1, 20_000);
        out.add(kind, ascii("m" + random.nextInt(1_000_000)), ascii("e" + id), null, amount, time);
      }
      this.bytes = out.toBytes();
      this.count = count;
    }

    void send(int region) {
      TidemarkClient client = producers.get(region);
      openBatches.incrementAndGet();
      if (!client.trySend(client.layout().nodesIn(region)[0], bytes, count, this)) {
        openBatches.decrementAndGet();
      }
    }

    @Override
    public void onAttempt(int node, int[] positions, Receipts receipts) {}

    @Override
    public synchronized void onSettled(Receipts receipts) {
      int before = saved.cardinality();
      int copies = 0;
      for (int position = 0; position < count; position++) {
        if (receipts.get(position) instanceof Receipt.Saved) {
          saved.set(position);
          copies++;
        }
      }
      savedCopies.addAndGet(copies);
      savedEvents.addAndGet(saved.cardinality() - before);
      openBatches.decrementAndGet();
    }
  }

  private static final class Follower implements Subscription.Listener {
    final ResultStream stream;
    private final Map<Long, Long> eventsByWindow = new ConcurrentHashMap<>();
    volatile long before;
    volatile long slowestMicros;
    volatile boolean wasCurrent;

    Follower(TidemarkClient client, KeyFilter keys, long fromMicros) {
      before = fromMicros;
      stream = client.subscribe(new Interest(Stage.FINAL, keys, false), Position.at(before), this);
    }

    long events(long fromMicros, long untilMicros) {
      return eventsByWindow.entrySet().stream()
          .filter(window -> window.getKey() >= fromMicros && window.getKey() < untilMicros)
          .mapToLong(Map.Entry::getValue)
          .sum();
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {
      long events = 0;
      for (ResultCursor result = block.cursor(); result.next(); ) {
        events += result.count() + result.signals();
      }
      eventsByWindow.merge(block.window(), events, Long::sum);
    }

    @Override
    public void onCompleteBefore(long window) {
      if (window > before) {
        slowestMicros = Math.max(slowestMicros, nowMicros() - before - SECOND);
        before = window;
        wasCurrent |= nowMicros() - window < SECOND * 3 / 2;
      }
    }

    @Override
    public void onEnd(Answer why) {
      System.err.println("A subscription was ended: " + why);
      System.exit(2);
    }
  }

  private void grow(List<TidemarkClient> clients, int size) throws Exception {
    while (clients.size() < size) {
      String region = REGIONS.get(clients.size() % REGIONS.size());
      TidemarkClient client =
          TidemarkClient.connect(
              new ClientConfig(urls).region(region).simulateDistance(Boolean.getBoolean("wan")));
      client.warmUp();
      clients.add(client);
    }
  }

  private double cpuSeconds() {
    return nodes.stream()
        .mapToDouble(node -> node.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }

  private static double secondsUntil(BooleanSupplier condition, int mostSeconds)
      throws InterruptedException {
    long began = nowMicros();
    while (!condition.getAsBoolean() && nowMicros() - began < mostSeconds * SECOND) {
      Thread.sleep(20);
    }
    return (double) (nowMicros() - began) / SECOND;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private static long nowMicros() {
    return System.currentTimeMillis() * 1000;
  }
}
