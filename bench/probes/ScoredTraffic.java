import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.KeyTotals;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The events that {@link Scorers} reads: 30,000 a second over a million merchants, each about as
 * often as one over its rank, and more for the first. It also times finals and staleness, and holds
 * the finals that were read against its receipts.
 */
final class ScoredTraffic {
  private static final long SECOND = 1_000_000;
  private static final int SPREAD_PER_SECOND = 30_000;
  private static volatile int perSecond;

  /** Prints as the median, the 99th percentile and the most, in milliseconds. */
  static final class Times {
    private long[] micros = new long[1 << 10];
    private int count;

    synchronized void add(long time) {
      micros = count < micros.length ? micros : Arrays.copyOf(micros, 4 * count);
      micros[count++] = time;
    }

    synchronized int count() {
      return count;
    }

    @Override
    public synchronized String toString() {
      Arrays.sort(micros, 0, count);
      return "%6.1f /%6.1f /%6.1f".formatted(at(0.5), at(0.99), at(1));
    }

    private double at(double share) {
      return micros[(int) Math.ceil(share * Math.max(0, count - 1))] / 1e3;
    }
  }

  private record Cell(String key, long window) {}

  private final String run = Long.toString(now(), 36);
  private final TidemarkClient producer;
  private final TidemarkClient watcher;
  private final Map<Long, Long> finalAt = new ConcurrentHashMap<>();
  private final Map<Cell, Long> savedCents = new ConcurrentHashMap<>();
  private final Set<Map.Entry<Cell, Long>> finalCents = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Times> staleness = new AtomicReference<>(new Times());
  private final Set<Long> windowsWithResends = ConcurrentHashMap.newKeySet();
  private final long began = now();

  ScoredTraffic(ClientConfig config, int hotPerSecond) throws IOException {
    perSecond = SPREAD_PER_SECOND + hotPerSecond;
    producer = TidemarkClient.connect(config);
    watcher = TidemarkClient.connect(config);
    followFinals();
    new Thread(this::produce).start();
    new Thread(this::watchStaleness).start();
  }

  static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  static String drawKey() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return random.nextInt(perSecond) < SPREAD_PER_SECOND
        ? "shop" + (int) Math.pow(1e6, random.nextDouble())
        : "shop1";
  }

  private static boolean isChecked(String key) {
    return key.length() <= "shop99".length() || key.endsWith("00");
  }

  private void produce() {
    int nodes = producer.layout().cluster().size();
    for (long sent = 0; ; LockSupport.parkNanos(5_000_000)) {
      long sentAt = now();
      for (long due = (now() - began) * perSecond / SECOND; sent < due; sent++) {
        String key = drawKey();
        long cents = sent % 2 * (sent % 9_973);
        Event event =
            sent % 2 == 0
                ? Event.signal(run + sent, key)
                : Event.authorization(run + sent, key, cents);
        producer
            .send((int) (sent / 2 % nodes), event)
            .thenAccept(
                receipt -> {
                  noteIfSlow(sentAt);
                  if (cents > 0 && isChecked(key) && receipt instanceof Receipt.Saved saved) {
                    savedCents.merge(new Cell(key, saved.stamp().window(SECOND)), cents, Long::sum);
                  }
                });
      }
    }
  }

  /**
   * Sends an event of a new key every 20 ms, to each node in turn, and reads the last 100 such
   * keys. A read is as stale as the oldest event that it lacks, counted from when that reached its
   * node.
   */
  private void watchStaleness() {
    Deque<String> keys = new ArrayDeque<>();
    var cluster = watcher.layout().cluster();
    int here = cluster.region(watcher.homeNode());
    for (int n = 0; ; n++, LockSupport.parkNanos(20_000_000)) {
      int node = n % cluster.size();
      long arrives =
          now()
              + (Boolean.getBoolean("wan")
                  ? cluster.regions().roundTripMicros(here, cluster.region(node)) / 2
                  : 0);
      keys.add(Long.toString(arrives));
      watcher.send(node, Event.signal("s", keys.getLast()));
      if (keys.size() > 100) {
        keys.remove();
      }
      watcher.totals(keys, 4).thenAccept(this::noteStaleness);
    }
  }

  private void noteStaleness(List<KeyTotals> results) {
    long oldestLacking = now();
    for (int i = 0; i < results.size(); i += 4) {
      if (results.subList(i, i + 4).stream().allMatch(one -> one.totals().signals() == 0)) {
        oldestLacking = Math.min(oldestLacking, Long.parseLong(results.get(i).key()));
      }
    }
    staleness.get().add(now() - oldestLacking);
  }

  /** An event that was sent again may count in another window than its receipt names. */
  private void noteIfSlow(long sentAt) {
    long now = System.currentTimeMillis() * 1_000;
    for (long time = sentAt - SECOND;
        now - sentAt > SECOND / 2 && time < now + 2 * SECOND;
        time += SECOND) {
      windowsWithResends.add(time / SECOND * SECOND);
    }
  }

  Times takeStaleness() {
    return staleness.getAndSet(new Times());
  }

  private void followFinals() {
    List<String> busiest = IntStream.rangeClosed(1, 100).mapToObj(n -> "shop" + n).toList();
    watcher.subscribe(
        new Interest(Stage.TOTALS_FINAL, KeyFilter.only(busiest), false),
        Position.at(began),
        new Subscription.Listener() {
          @Override
          public void onFinal(ResultBlock block, int owner) {}

          @Override
          public void onCompleteBefore(long window) {
            for (long end = window; end > began && !finalAt.containsKey(end); end -= SECOND) {
              finalAt.put(end, now());
            }
          }

          @Override
          public void onEnd(Answer why) {
            System.err.println("The finals have ended: " + why);
          }
        });
  }

  Times timesToFinal(long from, long until) {
    Times times = new Times();
    for (long end = from / SECOND * SECOND + SECOND; end < until; end += SECOND) {
      times.add(finalAt.getOrDefault(end, now()) - end);
    }
    return times;
  }

  void remember(List<KeyTotals> results) {
    for (KeyTotals one : results) {
      if (one.status() == Status.FINAL && one.window() > began + SECOND && isChecked(one.key())) {
        finalCents.add(Map.entry(new Cell(one.key(), one.window()), one.totals().sum()));
      }
    }
  }

  boolean finalsWereRight() {
    finalCents.removeIf(read -> windowsWithResends.contains(read.getKey().window()));
    long wrong =
        finalCents.stream()
            .filter(read -> !read.getValue().equals(savedCents.getOrDefault(read.getKey(), 0L)))
            .count();
    System.out.printf("%d of %d final sums differ from the receipts%n", wrong, finalCents.size());
    return wrong == 0;
  }
}
