package io.tidemark.server.launch;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.GatewayEntry;
import io.tidemark.server.runtime.GatewaysFile;
import io.tidemark.server.runtime.PeriodicTask;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.wire.Build;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process that runs one gateway, or several for a test. It stores nothing. */
public final class GatewayProcess {
  private static final Logger LOG = LoggerFactory.getLogger("Gateway");

  /** How long a stop waits for receipts. */
  private static final long DRAIN_MILLIS = 5_000;

  /** How long the last replies then get to leave, and clients to hear that they should move. */
  private static final long FAREWELL_MILLIS = 300;

  private final List<RunningGateway> gateways = new CopyOnWriteArrayList<>();

  private GatewayProcess() {}

  /** Takes the cluster file, then the names of gateways in the list beside it. */
  public static void main(String[] args) {
    Path config = Path.of(args[0]);
    run(config, listed(config, List.of(args).subList(1, args.length)), false);
  }

  /** Fails by {@link SetupException} unless all are in the list beside the cluster file. */
  public static List<GatewayEntry> listed(Path config, List<String> names) {
    List<GatewayEntry> all = GatewaysFile.read(config);
    return names.stream()
        .map(
            name ->
                all.stream()
                    .filter(entry -> entry.name().equals(name))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new SetupException(
                                "There is no gateway '%s' in %s. Add it with `tidemark init --gateways`, or give --region."
                                    .formatted(name, GatewaysFile.beside(config)))))
        .toList();
  }

  /** Never returns. {@code insecure} lets them listen beyond loopback without credentials. */
  public static void run(Path config, List<GatewayEntry> entries, boolean insecure) {
    String label = entries.get(0).name() + (entries.size() == 1 ? "" : " and others");
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, cause) -> NodeProcess.halt(label, "It could not go on.", cause));
    LOG.info("{}: This is a gateway of {}, on Java {}.", label, Build.CURRENT, Runtime.version());
    var process = new GatewayProcess();
    Runtime.getRuntime().addShutdownHook(new Thread(process::shutDown, "shutdown"));
    NodeProcess.ignoreHangUps();
    try {
      process.start(config.toAbsolutePath(), entries, insecure);
    } catch (RuntimeException e) {
      NodeProcess.halt(
          label,
          "It could not start.",
          e instanceof CompletionException ? requireNonNullElse(e.getCause(), e) : e);
    }
    NodeProcess.await();
  }

  private void start(Path config, List<GatewayEntry> entries, boolean insecure) {
    ClusterFile file = ClusterFile.read(config);
    var threads = new SharedThreads(entries.size());
    var limits = new ClientLimits(ClientCapacity.ofThisProcess()).tickOn(threads.background());
    var shared = new RunningGateway.Shared(file, config, threads, limits, entries.size(), insecure);
    for (GatewayEntry entry : entries) {
      if (entry.simulatedClock() != null && !file.simulated()) {
        throw new SetupException(
            entry.name()
                + " has a simulated clock, which needs simulated = true in "
                + config
                + ".");
      } else if (!file.listed().regions().names().contains(entry.region())) {
        LOG.warn(
            "{}: The cluster file has no region {}. Unless that was added since, this gateway is no witness, and may use a far node.",
            entry.name(),
            entry.region());
      }
      var gateway =
          new RunningGateway(
              shared, entry, (reason, cause) -> NodeProcess.halt(entry.name(), reason, cause));
      gateways.add(gateway);
      gateway.start().join();
    }
    if (file.security() != null) {
      PeriodicTask.start(
          threads.background(),
          1_000,
          "Reading the certificates",
          () -> gateways.forEach(RunningGateway::refreshCredentials));
    }
  }

  /** Runs on SIGTERM and SIGINT. It is bounded even if no node answers. */
  private void shutDown() {
    CompletableFuture.allOf(
            gateways.stream().map(RunningGateway::shutDown).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, DRAIN_MILLIS, TimeUnit.MILLISECONDS)
        .thenRunAsync(
            () -> LOG.info("Stopped, as asked."),
            CompletableFuture.delayedExecutor(FAREWELL_MILLIS, TimeUnit.MILLISECONDS))
        .join();
    Runtime.getRuntime().halt(0);
  }
}
