package io.tidemark.bench;

import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that scale a workload. */
final class WorkloadOptions {
  private static final int MAX_LINGER_MS = 1000;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Scales the workload so that its highest rate is R events/s.")
  private @Nullable Double rate;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long new events are sent, warm-up included.")
  private @Nullable Double seconds;

  @Option(names = "--seed", description = "Draws other events, clocks and victims.")
  private @Nullable Long seed;

  @Option(
      names = "--linger-ms",
      paramLabel = "MS",
      description =
          "How long producers gather a batch. Default: 3, rising to 8 at 400 nodes or gateways, times the pace.")
  private @Nullable Integer lingerMs;

  @Option(
      names = "--zones",
      paramLabel = "Z",
      description = "Each region's nodes take so many zones in turn. Default: the workload's.")
  private @Nullable Integer zones;

  /** {@code nodes} and {@code gateways} may be null. */
  Workload read(
      Path file, @Nullable Integer nodes, @Nullable Integer gateways, Map<String, String> settings)
      throws IOException {
    return WorkloadFile.parse(
        text(file),
        new Workload.Flags(nodes, rate, seconds, seed, zones, gateways, settings),
        name -> {
          try {
            return Files.readString(file.resolveSibling(name));
          } catch (IOException e) {
            throw new IllegalArgumentException(
                "Can't read the workload's statements in " + file.resolveSibling(name) + ".", e);
          }
        });
  }

  private static String text(Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException(
          "There is no workload file " + file + ". Try workloads/steady.json.");
    }
    return Files.readString(file);
  }

  long lingerMicros(Workload workload, int pace) {
    if (lingerMs != null && (lingerMs < 1 || lingerMs > MAX_LINGER_MS)) {
      throw new IllegalArgumentException(
          "--linger-ms is " + lingerMs + "; it must be from 1 to " + MAX_LINGER_MS + ".");
    }
    return lingerMs == null
        ? pace * RunPlan.usualLingerMicros(workload.entrances())
        : lingerMs * Micros.MILLI;
  }
}
