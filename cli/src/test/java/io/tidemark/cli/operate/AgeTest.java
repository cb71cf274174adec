package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.AgedCluster.DAY;
import static io.tidemark.cli.operate.OperatorCalls.tidemark;
import static io.tidemark.cli.operate.OperatorCalls.until;
import static io.tidemark.time.Micros.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes on 13 months of sparse history. */
@Tag("slow")
class AgeTest {
  private static final int DAYS = 396;
  private static final long PERIOD_MICROS = Micros.parse(System.getProperty("age.period", "4h"));
  private static final long IDLE_MICROS = Micros.parse(System.getProperty("age.idle", "2m"));

  private final OperatorCalls calls = new OperatorCalls(null, null);

  @TempDir Path dir;

  @Test
  @Timeout(300)
  void allOfItCanBeReadAndAuditedAndKeepEndsItOnTime() throws Exception {
    AgedCluster aged = aged(DAYS, true);
    long periods = aged.create();
    long perDay = DAY / PERIOD_MICROS;
    Path checkpoint = dir.resolve("checkpoint");
    try (LocalCluster cluster = aged.start(Map.of())) {
      cluster.kill(1);
      cluster.wipe(1);
      cluster.startNode(1);
      until(() -> is("whole", cluster.address(1)));
      assertThat(files(cluster.dataFolder(1), ".*/lane-0/.*history"))
          .as("what a new disk has copied")
          .hasSizeLessThan((int) (2 * perDay));
      for (long period : new long[] {0, periods / 2, periods - 1}) {
        assertThat(
                calls
                    .get(cluster.address(1) + pathOf(aged, period) + "?local=true")
                    .at("/totals/sum")
                    .asLong())
            .isEqualTo(period + 1);
      }
      Files.writeString(checkpoint, tidemark("checkpoint", "--url", cluster.address(0)).out());
      assertThat(
              audit("--url", cluster.address(0), "--checkpoint", checkpoint).get("events").asLong())
          .isEqualTo(periods);
    }

    // A manifest's number is that of its period, counted from 1, and its objects are named after
    // it.
    long kept = 30 * perDay;
    // The new disk has its ages from peers, and allows 0.2% for their clocks. Thinning costs 0.1%.
    long late = kept - 2 - (periods - kept) * 3 / 1000;
    try (LocalCluster cluster = aged.start(Map.of("keep", (DAYS - 30) + "d"))) {
      until(
          () -> calls.call("GET", cluster.address(0) + pathOf(aged, late), "").statusCode() == 410);
      until(() -> files(aged.store(), ".*/data/\\d+/(1|" + late + ")-.*part.*").isEmpty());
      assertThat(calls.get(cluster.address(2) + pathOf(aged, kept)).at("/totals/sum").asLong())
          .isEqualTo(kept + 1);
      long fromMicros = aged.eventOf(kept + 1).savedStamp().window(SECOND);
      assertThat(
              audit("--url", cluster.address(0), "--checkpoint", checkpoint, "--from", fromMicros)
                  .get("events")
                  .asLong())
          .isEqualTo(periods - kept - 1);
    }
  }

  /** It prints the figures of journal/age.md. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @EnabledIfSystemProperty(named = "age.rounds", matches = "\\d+")
  @Timeout(3_600)
  void itCostsWhatAClusterOfTwoDaysDoes(boolean hasStore) throws Exception {
    List<AgedCluster> both = List.of(aged(2, hasStore), aged(DAYS, hasStore));
    long[] periods = {both.get(0).create(), both.get(1).create()};
    List<Map<String, List<Double>>> figures = List.of(new LinkedHashMap<>(), new LinkedHashMap<>());
    try (LocalCluster young = both.get(0).start(Map.of());
        LocalCluster old = both.get(1).start(Map.of())) {
      for (int turn = 0; turn < 2 * Integer.getInteger("age.rounds"); turn++) {
        new Measuring(turn % 2 == 0 ? young : old, figures.get(turn % 2))
            .run(both.get(turn % 2), periods[turn % 2], new Random(turn));
      }
    }
    figures
        .get(0)
        .forEach(
            (name, young) ->
                System.out.printf(
                    "store=%s | %s | %s | %s%n",
                    hasStore, name, summary(young), summary(figures.get(1).get(name))));
    for (String flat : List.of("open files", "live heap, MB")) {
      assertThat(median(figures.get(1).get(flat)))
          .as(flat)
          .isLessThan(1.2 * median(figures.get(0).get(flat)));
    }
  }

  private final class Measuring {
    private final LocalCluster cluster;
    private final Map<String, List<Double>> figures;
    private long begunAtNanos;

    Measuring(LocalCluster cluster, Map<String, List<Double>> figures) {
      this.cluster = cluster;
      this.figures = figures;
    }

    void run(AgedCluster aged, long periods, Random random) throws Exception {
      String first = cluster.address(0);
      for (int i = 0; i < 40; i++) {
        long period = random.nextLong(periods - DAY / PERIOD_MICROS - 1);
        begin();
        assertThat(calls.get(first + pathOf(aged, period)).at("/totals/sum").asLong())
            .isEqualTo(period + 1);
        noteTime("read of an old window");
        begin();
        String path = calls.save(first, "e" + random.nextLong(), 1);
        noteTime("an event until its pairs are final");
        if (i % 20 == 19) {
          long window = calls.get(first + path + "?wait=30s").get("window").asLong();
          note("final, ms", System.currentTimeMillis() - (window + SECOND) / 1e3);
        }
      }
      note("open files", Path.of("/proc/" + cluster.pid(0) + "/fd").toFile().list().length);
      note("live heap, MB", liveBytes(cluster.pid(0)) / 1e6);

      for (String what : List.of("restart", "empty disk")) {
        cluster.kill(1);
        if (what.equals("empty disk")) {
          cluster.wipe(1);
        }
        begin();
        cluster.startNode(1);
        for (String state : List.of("ready", "whole")) {
          while (!is(state, cluster.address(1))) {
            Thread.sleep(20);
          }
          noteTime(what + " until " + state);
        }
      }
    }

    private void begin() {
      begunAtNanos = System.nanoTime();
    }

    private void noteTime(String name) {
      note(name + ", ms", (System.nanoTime() - begunAtNanos) / 1e6);
    }

    private void note(String name, double value) {
      figures.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
    }
  }

  private AgedCluster aged(int days, boolean hasStore) {
    long fromMicros = System.currentTimeMillis() / 1000 * SECOND - days * DAY;
    return new AgedCluster(
        dir.resolve(days + "d"), hasStore, fromMicros, PERIOD_MICROS, IDLE_MICROS);
  }

  private static String pathOf(AgedCluster aged, long period) {
    return "/v1/windows/"
        + aged.eventOf(period).savedStamp().window(SECOND)
        + "/keys/"
        + AgedCluster.KEY;
  }

  private boolean is(String state, String node) throws Exception {
    try {
      return new ObjectMapper()
          .readTree(calls.call("GET", node + "/v1/status", "").body())
          .path(state)
          .asBoolean();
    } catch (IOException notListening) {
      return false;
    }
  }

  private static JsonNode audit(Object... options) throws IOException {
    OperatorCalls.Outcome outcome =
        tidemark(Stream.concat(Stream.of("audit", "--json"), Stream.of(options)).toArray());
    assertThat(outcome.exit()).as(outcome.out() + outcome.err()).isZero();
    return new ObjectMapper().readTree(outcome.out());
  }

  private static List<Path> files(Path folder, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(path -> path.toString().matches(pattern)).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return files(folder, pattern);
    }
  }

  private static long liveBytes(long pid) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process histogram = new ProcessBuilder(jcmd, "" + pid, "GC.class_histogram").start();
    String text = new String(histogram.getInputStream().readAllBytes(), UTF_8).strip();
    return Long.parseLong(text.substring(text.lastIndexOf(' ') + 1));
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  private static String summary(List<Double> values) {
    return "%.1f (%.1f to %.1f)"
        .formatted(median(values), Collections.min(values), Collections.max(values));
  }
}
