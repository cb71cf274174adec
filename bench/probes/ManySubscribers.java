import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.KeyHash;
import io.tidemark.event.Event;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Query;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.result.Stage;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends events to a running cluster with windows of a second, adds subscribers phase by phase, and
 * prints when the last of them had a window: the least, the median and the most. It checks what
 * each one got against plain reads.
 *
 * <p>A thousand clients in one JVM wait for each other's threads, as they would not on their own
 * machines. So a few <i>witnesses</i> subscribe after them, from another process. Nodes serve those
 * last, and so their times show what the crowd costs the cluster.
 *
 * <p>{@code subscribers} starts it. A phase such as keys:1000:6 has a kind, a number of subscribers,
 * and one of Java clients. The kinds are keys (32 each), shares, provisional (32 keys, with
 * changes), http (32 keys, finals with pairs) and http1. Clients take the regions in turn, and
 * -Dwan=true delays them as {@code up --wan} does the nodes. It exits with 1 if a window was missed
 * or wrong.
 */
public final class ManySubscribers {
  private static final long SECOND = 1_000_000;
  private static final int MERCHANTS = 100_000;
  private static final int KEYS_EACH = 32;
  private static final String WITNESSES = "keys:6:6";
  private static final Pattern RESULT =
      Pattern.compile("data: \\{\"key\":\"(\\w+)\",\"window\":(\\d+),.*?\"sum\":(\\d+)");

  private static final List<String> urls = new ArrayList<>();
  private static final Set<Long> pids = new HashSet<>();
  private static int seconds;
  private static volatile long firstWindow;

  /** For each measured window, when its last subscriber had it, in µs after its end. */
  private static AtomicLongArray lastMicros;

  public static void main(String[] args) throws Exception {
    for (JsonNode node : new ObjectMapper().readTree(new File(args[0], "nodes.json"))) {
      urls.add(node.get("http").asText());
      pids.add(node.get("pid").asLong());
    }
    seconds = Integer.parseInt(args[2]);
    TidemarkClient client = TidemarkClient.connect(new ClientConfig(urls));
    long faults = 0;
    if (args[1].equals("witnesses")) {
      for (Scanner starts = new Scanner(System.in); starts.hasNextLong(); ) {
        faults += run(WITNESSES, "  its witnesses", client, starts::nextLong);
      }
    } else {
      start(() -> produce(client, Integer.parseInt(args[1])));
      Process witnesses = startWitnesses(args[0]);
      try (PrintStream starts = new PrintStream(witnesses.getOutputStream(), true)) {
        for (String phase : List.of(args).subList(3, args.length)) {
          faults += run(phase, phase, client, () -> announceFirstWindow(starts));
        }
      }
      faults += witnesses.waitFor();
    }
    System.exit(faults == 0 ? 0 : 1);
  }

  private static Process startWitnesses(String folder) throws IOException {
    String java = System.getProperty("apart", "") + " java -Xmx512m -XX:+UseZGC";
    List<String> command = new ArrayList<>(List.of(java.strip().split(" ")));
    command.add("-Dwan=" + Boolean.getBoolean("wan"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "ManySubscribers"));
    command.addAll(List.of(folder, "witnesses", String.valueOf(seconds)));
    return new ProcessBuilder(command).inheritIO().redirectInput(Redirect.PIPE).start();
  }

  private static long announceFirstWindow(PrintStream toWitnesses) {
    long window = (now() / SECOND + 4) * SECOND;
    toWitnesses.println(window);
    return window;
  }

  /** {@code start} gives the first window to time, once all have subscribed. */
  private static long run(String phase, String name, TidemarkClient checker, LongSupplier start)
      throws Exception {
    String[] parts = phase.split(":");
    int count = Integer.parseInt(parts[1]);
    int each = parts[0].equals("http1") ? 1 : KEYS_EACH;
    firstWindow = Long.MAX_VALUE;
    lastMicros = new AtomicLongArray(seconds);
    List<String> regions = checker.layout().cluster().regions().names();
    List<TidemarkClient> clients = new ArrayList<>();
    while (parts.length > 2 && clients.size() < Integer.parseInt(parts[2])) {
      ClientConfig config =
          new ClientConfig(urls)
              .region(regions.get(clients.size() % regions.size()))
              .simulateDistance(Boolean.getBoolean("wan"));
      clients.add(TidemarkClient.connect(config));
    }
    List<AutoCloseable> opened = new ArrayList<>(clients);
    List<Subscriber> subscribers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Subscriber subscriber =
          new Subscriber(
              parts[0].equals("shares") ? new KeyFilter(i, count, List.of()) : someKeys(i, each));
      subscribers.add(subscriber);
      if (parts[0].startsWith("http")) {
        opened.add(subscriber.stream(URI.create(urls.get(i % urls.size()))));
      } else {
        Interest interest =
            new Interest(Stage.TOTALS_FINAL, subscriber.keys, parts[0].equals("provisional"));
        clients.get(i % clients.size()).subscribe(interest, Position.at(now()), subscriber);
      }
    }
    firstWindow = start.getAsLong();
    sleepUntil(firstWindow + SECOND);
    long cpuBefore = cpuMillis();
    sleepUntil(firstWindow + (seconds + 1) * SECOND);
    long cpu = (cpuMillis() - cpuBefore) / seconds;
    sleepUntil(firstWindow + (seconds + 2) * SECOND);
    for (AutoCloseable one : opened) {
      one.close();
    }
    long faults = 0;
    for (int window = 0; window < seconds; window++) {
      faults += countFaults(checker, subscribers, window);
    }
    long[] times = IntStream.range(0, seconds).mapToLong(lastMicros::get).sorted().toArray();
    System.out.printf(
        "%-16s last after %.1f / %.1f / %.1f ms, nodes' CPU %d ms/s, %d of %d windows missed or wrong%n",
        name,
        times[0] / 1e3,
        times[seconds / 2] / 1e3,
        times[seconds - 1] / 1e3,
        cpu,
        faults,
        count * seconds);
    return faults;
  }

  private static long countFaults(TidemarkClient checker, List<Subscriber> all, int window) {
    Map<String, Long> sums = new HashMap<>();
    Map<Integer, Long> byShare = new HashMap<>();
    int shares = all.get(0).keys.shares();
    for (int partition = 0; partition < checker.layout().partitions(); partition++) {
      Query query = new Query.Window(partition, firstWindow + window * SECOND);
      var answer = (Answer.Blocks) checker.ask(query, Duration.ofSeconds(60)).join();
      answer.blocks().get(0).toList().forEach(one -> sums.put(one.key(), one.totals().sum()));
    }
    sums.forEach(
        (key, sum) ->
            byShare.merge(
                KeyFilter.shareOf(KeyHash.hash(key), shares), checksum(key, sum), Long::sum));
    return all.stream()
        .filter(
            one ->
                one.checksums.get(window)
                    != (shares > 0
                        ? byShare.getOrDefault(one.keys.share(), 0L)
                        : one.keys.keys().stream()
                            .mapToLong(key -> checksum(key, sums.getOrDefault(key, 0L)))
                            .sum()))
        .count();
  }

  private static long checksum(String key, long sum) {
    return (key.hashCode() * 0x9E3779B97F4A7C15L | 1) * sum;
  }

  private static KeyFilter someKeys(int subscriber, int count) {
    SplittableRandom random = new SplittableRandom(subscriber);
    return KeyFilter.only(
        Stream.generate(() -> merchant(random)).distinct().limit(count).toList());
  }

  /** By Zipf's law. */
  private static String merchant(SplittableRandom random) {
    return "m" + (int) Math.pow(MERCHANTS, random.nextDouble());
  }

  private static void produce(TidemarkClient client, int rate) {
    SplittableRandom random = new SplittableRandom();
    int nodes = client.layout().cluster().size();
    long began = now();
    for (long sent = 0; ; LockSupport.parkNanos(5_000_000)) {
      for (int node = random.nextInt(nodes); sent < (now() - began) * rate / SECOND; sent++) {
        client.send(
            node, Event.authorization(began + "-" + sent, merchant(random), random.nextInt(1, 999)));
      }
    }
  }

  private static long cpuMillis() {
    return pids.stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }

  private static void start(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }

  private static void sleepUntil(long micros) throws InterruptedException {
    Thread.sleep(Math.max(0, (micros - now()) / 1_000));
  }

  private static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  private static final class Subscriber implements Subscription.Listener {
    final KeyFilter keys;
    final AtomicLongArray checksums = new AtomicLongArray(seconds);
    private long completeBefore = now() / SECOND * SECOND;

    Subscriber(KeyFilter keys) {
      this.keys = keys;
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {
      for (ResultCursor result = block.cursor(); result.next(); ) {
        note(block.window(), checksum(result.key(), result.sum()));
      }
    }

    @Override
    public void onCompleteBefore(long end) {
      for (; completeBefore < end; completeBefore += SECOND) {
        note(completeBefore, 0);
      }
    }

    @Override
    public void onEnd(Answer why) {
      System.out.println("A subscription ended: " + why);
    }

    private void note(long window, long checksum) {
      long index = (window - firstWindow) / SECOND;
      if (index >= 0 && index < seconds) {
        checksums.addAndGet((int) index, checksum);
        lastMicros.accumulateAndGet((int) index, now() - window - SECOND, Math::max);
      }
    }

    /** A chunk of the reply ends only between results, so the lines of its framing do no harm. */
    Socket stream(URI node) throws IOException {
      Socket socket = new Socket(node.getHost(), node.getPort());
      String request =
          "GET /v1/results?from=%d&key=%s HTTP/1.1\r\nHost: %s\r\n\r\n"
              .formatted(now(), String.join("&key=", keys.keys()), node.getAuthority());
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      var in =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
      start(
          () -> {
            try {
              for (String line; (line = in.readLine()) != null; ) {
                Matcher result = RESULT.matcher(line);
                if (result.lookingAt()) {
                  long sum = Long.parseLong(result.group(3));
                  note(Long.parseLong(result.group(2)), checksum(result.group(1), sum));
                }
              }
            } catch (IOException closed) {
              // If that was too soon, the check finds the windows that are missing.
            }
          });
      return socket;
    }
  }
}
