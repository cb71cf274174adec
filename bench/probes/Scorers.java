import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.cluster.Mirrors;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Stage;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Times reads of a running local cluster under {@link ScoredTraffic}, and what they cost its
 * finals. {@code scorers} starts it, and explains the arguments.
 */
public final class Scorers {
  private static final long SECOND = 1_000_000;
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final int FLOOD_READS = 2_000;
  private static final int FLOOD_RESULTS = 500_000;

  private final List<JsonNode> nodes = new ArrayList<>();
  private final List<URI> nearNodes = new ArrayList<>();
  private final ExecutorService httpThreads = Executors.newFixedThreadPool(64);
  private final ThreadLocal<HttpLink> links = new ThreadLocal<>();
  private final AtomicInteger linksMade = new AtomicInteger();
  private final TidemarkClient scorer;
  private final ScoredTraffic traffic;

  private Scorers(String folder) throws IOException {
    new ObjectMapper().readTree(new File(folder, "nodes.json")).forEach(nodes::add);
    String region = System.getProperty("region", nodes.get(0).get("region").asText());
    for (JsonNode node : nodes) {
      if (node.get("region").asText().equals(region)) {
        nearNodes.add(URI.create(node.get("http").asText()));
      }
    }
    ClientConfig config =
        new ClientConfig(List.of(nearNodes.get(0).toString()))
            .region(region)
            .simulateDistance(Boolean.getBoolean("wan"));
    scorer = TidemarkClient.connect(config);
    int here = scorer.layout().cluster().region(scorer.homeNode());
    boolean hasOwners = Mirrors.withoutOwner(scorer.layout(), here, 0).length == 0;
    System.out.println("Reading from " + (hasOwners ? "owners" : "mirrors") + " in " + region);
    traffic = new ScoredTraffic(config, Integer.getInteger("hot", 140_000));
  }

  public static void main(String[] args) throws Exception {
    Scorers probe = new Scorers(args[0]);
    for (int i = 1; i < args.length; i++) {
      probe.play(args[i]);
    }
    System.exit(probe.traffic.finalsWereRight() ? 0 : 1);
  }

  private void play(String phase) throws InterruptedException {
    String[] words = (phase + ":1:1:1").split(":");
    boolean floods = words[1].equals("flood");
    int keys = Integer.parseInt(words[2]);
    int last = Integer.parseInt(words[3]);
    double gapMicros = floods ? 0 : 1e6 * keys / Integer.parseInt(words[1]);
    int mostOpen = floods ? Math.min(FLOOD_READS, FLOOD_RESULTS / keys / last) : 50_000;
    Semaphore room = new Semaphore(mostOpen);
    ScoredTraffic.Times took = new ScoredTraffic.Times();
    AtomicInteger failed = new AtomicInteger();
    traffic.takeStaleness();
    double cpuBefore = cpuSeconds();
    long began = ScoredTraffic.now();
    long end = began + SECONDS * SECOND;
    for (long n = 0; ScoredTraffic.now() < end; n++) {
      room.acquire();
      List<String> wanted = drawKeys(keys);
      long due = floods ? ScoredTraffic.now() : began + (long) (n * gapMicros);
      while (ScoredTraffic.now() < due) {
        LockSupport.parkNanos(1_000 * Math.max(100, due - ScoredTraffic.now()));
      }
      read(words[0], wanted, last)
          .whenComplete(
              (answer, failure) -> {
                if (failure == null && !(answer instanceof Answer.Unavailable)) {
                  took.add(ScoredTraffic.now() - due);
                } else if (failed.getAndIncrement() == 0) {
                  System.err.println("  " + (failure != null ? failure : answer));
                }
                room.release();
              });
    }
    double cores = (cpuSeconds() - cpuBefore) * SECOND / (ScoredTraffic.now() - began);
    long perSecond = took.count() * SECOND * keys / (ScoredTraffic.now() - began);
    ScoredTraffic.Times staleness = traffic.takeStaleness();
    room.acquire(mostOpen);
    Thread.sleep(500);
    System.out.printf(
        "%-24s keys/s %7d  cores %5.2f  read %s  finals %s  stale %s  failed %d%n",
        phase, perSecond, cores, took, traffic.timesToFinal(began, end), staleness, failed.get());
  }

  private static List<String> drawKeys(int count) {
    Set<String> keys = new LinkedHashSet<>();
    while (keys.size() < count) {
      keys.add(ScoredTraffic.drawKey());
    }
    return List.copyOf(keys);
  }

  private CompletableFuture<?> read(String kind, List<String> keys, int last) {
    String key = keys.get(0);
    int partition = scorer.layout().partitionOf(key);
    long open = ScoredTraffic.now() / SECOND * SECOND;
    long past = open - 8 * SECOND;
    return switch (kind) {
      case "none" -> CompletableFuture.completedFuture(null);
      case "java" -> scorer.totals(keys, last).thenAccept(traffic::remember);
      case "http" -> get("/v1/totals?last=" + last + "&key=" + String.join("&key=", keys));
      case "binary" ->
          ask(new Query.RecentTotals(partition, List.of(key), Query.RecentTotals.OPEN, last));
      case "result" -> ask(new Query.KeyResult(partition, key, open));
      case "past" -> ask(new Query.KeyResult(partition, key, past));
      case "pairs" -> scorer.pairs(key, open, Grade.LIKELY, null, 1_000);
      case "events" -> ask(new Query.Events(partition, key, past, 1_000));
      case "history" -> ask(new Query.Finals(partition, past, Stage.FINAL, KeyFilter.ALL));
      case "http-result" -> get("/v1/windows/" + open + "/keys/" + key);
      case "http-window" -> get("/v1/windows/" + open);
      default -> throw new IllegalArgumentException("There is no kind of read called " + kind);
    };
  }

  private CompletableFuture<Answer> ask(Query query) {
    return scorer.ask(query, Duration.ZERO);
  }

  private CompletableFuture<Void> get(String target) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            if (links.get() == null) {
              links.set(
                  new HttpLink(nearNodes.get(linksMade.getAndIncrement() % nearNodes.size())));
            }
            links.get().get(target);
          } catch (IOException e) {
            links.remove();
            throw new IllegalStateException(e);
          }
        },
        httpThreads);
  }

  private double cpuSeconds() {
    return nodes.stream()
        .map(node -> node.get("pid").asLong())
        .distinct()
        .map(pid -> ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow())
        .mapToDouble(cpu -> cpu.toMillis() / 1e3)
        .sum();
  }

  /** Skips over bodies, so that the probe costs less than the node that it measures. */
  private static final class HttpLink {
    private final Socket socket;
    private final InputStream in;

    HttpLink(URI node) throws IOException {
      socket = new Socket(node.getHost(), node.getPort());
      socket.setTcpNoDelay(true);
      in = new BufferedInputStream(socket.getInputStream(), 1 << 16);
    }

    void get(String target) throws IOException {
      String request = "GET " + target + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      String status = line();
      long length = -1;
      for (String header = line(); !header.isEmpty(); header = line()) {
        if (header.regionMatches(true, 0, "content-length:", 0, 15)) {
          length = Long.parseLong(header.substring(15).strip());
        }
      }
      in.skipNBytes(length);
      for (long chunk = length < 0 ? 1 : 0; chunk > 0; line()) {
        chunk = Long.parseLong(line(), 16);
        in.skipNBytes(chunk);
      }
      if (!status.contains(" 200 ")) {
        throw new IllegalStateException(status);
      }
    }

    private String line() throws IOException {
      StringBuilder line = new StringBuilder();
      for (int next = in.read(); next != '\n'; next = in.read()) {
        if (next < 0) {
          throw new IOException("The node has closed the connection.");
        }
        line.append((char) next);
      }
      return line.toString().strip();
    }
  }
}
