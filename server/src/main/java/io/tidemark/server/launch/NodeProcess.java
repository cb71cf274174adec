package io.tidemark.server.launch;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.host.ReplacedException;
import io.tidemark.node.GracefulShutdown;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.server.http.read.ReadCalls;
import io.tidemark.server.limits.ClientCapacity;
import io.tidemark.server.limits.ClientLimits;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.NetworkCutFile;
import io.tidemark.server.runtime.PeriodicTask;
import io.tidemark.server.runtime.RemovalMark;
import io.tidemark.server.runtime.RetriableSetupException;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.SharedThreads;
import io.tidemark.time.Micros;
import io.tidemark.wire.Build;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process that runs one node, or several of a local cluster. SIGTERM makes its nodes hand their
 * work over first, which only saves time: nothing is flushed or marked as clean, so every start is
 * a recovery from a crash.
 */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger("Node");

  /** The exit code after a failure while running. A restart may help. */
  private static final int FAILED = 70;

  /** The exit code of a start that has failed for a reason that may pass. */
  private static final int TRY_AGAIN = 75;

  /** The exit code of a refusal to start, and of a node that was removed. A restart won't help. */
  private static final int REFUSED = 78;

  /** Once starting is over, and not on a machine that is crowded with processes. */
  private static final int WARM_UP_AFTER_SECONDS = 5;

  private static final int MAX_WARMING_UP = 16;

  private final Path config;
  private final List<RunningNode> nodes = new CopyOnWriteArrayList<>();
  private final AtomicInteger notRemoved = new AtomicInteger();

  private NodeProcess(Path config) {
    this.config = config.toAbsolutePath();
  }

  /** Takes the cluster file, then the nodes' names. */
  public static void main(String[] args) {
    run(Path.of(args[0]), List.of(args).subList(1, args.length), false);
  }

  /** Never returns. {@code insecure} lets nodes listen beyond loopback without credentials. */
  public static void run(Path config, List<String> names, boolean insecure) {
    String label = names.size() == 1 ? names.get(0) : names.get(0) + " and others";
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, cause) -> halt(label, "It could not go on.", cause));
    LOG.info("{}: This is {}, on Java {}.", label, Build.CURRENT, Runtime.version());
    var process = new NodeProcess(config);
    Runtime.getRuntime().addShutdownHook(new Thread(process::shutDown, "shutdown"));
    ignoreHangUps();
    G1Old.find().ifPresent(NodeProcess::tend);
    try {
      process.start(names, insecure);
    } catch (RuntimeException e) {
      halt(label, "It could not start.", e);
    }
    await();
  }

  private static void tend(G1Old old) {
    EarlyMarking.start(old);
    // It keeps the first touch of memory out of the collector's pauses. It is off as it takes up to
    // a gigabyte before that is needed. JvmFlags turns it on unless the machine is crowded, or the
    // whole heap is touched anyway. See journal/fresh-memory.md.
    if (Boolean.getBoolean("tidemark.touch")) {
      EarlyTouch.start(old);
    }
  }

  private void start(List<String> names, boolean insecure) {
    ClusterFile file = ClusterFile.read(config);
    var threads = new SharedThreads(names.size());
    if (names.size() == 1) {
      new StartPrefetch(file.dataFolderFor(names.get(0)), threads.blocking())
          .start(file.cluster().settings(), System.currentTimeMillis() * Micros.MILLI);
    }
    var founding = new Layout(file.cluster());
    var limits =
        new ClientLimits(ClientCapacity.ofThisProcess(founding.partitions()))
            .tickOn(threads.nextHttpLoop());
    var shared =
        new ProcessContext(
            file,
            config,
            founding,
            threads,
            limits,
            names.size(),
            insecure,
            file.cluster().settings().cold().url().map(ObjectStores::at));
    notRemoved.set(names.size());
    for (String name : names) {
      // Side by side, since a node may have to wait for another of this process to tell it its
      // place.
      CompletableFuture.supplyAsync(
              () -> NodeIdentity.find(shared, name), shared.threads().blocking())
          .thenCompose(identity -> start(shared, name, identity))
          .exceptionally(
              failure -> {
                halt(
                    name,
                    "It could not start.",
                    failure instanceof CompletionException
                        ? Objects.requireNonNullElse(failure.getCause(), failure)
                        : failure);
                return null;
              });
    }
    if (file.security() != null) {
      PeriodicTask.start(
          threads.background(),
          1_000,
          "Reading the credentials",
          () -> nodes.forEach(RunningNode::refreshCredentials));
    }
    TimelyCollections.start(file.cluster().settings(), threads.background());
    if (file.simulated()) {
      PeriodicTask.start(
          shared.threads().background(), 500, "Reading the simulated cut", () -> followCut(nodes));
    }
    if (Integer.getInteger("tidemark.processes", 1) <= MAX_WARMING_UP) {
      CompletableFuture.runAsync(
          ReadCalls::warmUpPairs,
          CompletableFuture.delayedExecutor(
              WARM_UP_AFTER_SECONDS, TimeUnit.SECONDS, shared.threads().blocking()));
    }
  }

  private CompletableFuture<?> start(ProcessContext shared, String name, NodeIdentity identity) {
    if (identity.isRemoved()) {
      removed(shared.file(), name);
      return CompletableFuture.completedFuture(null);
    }
    var node = new RunningNode(shared, identity, (reason, cause) -> halt(name, reason, cause));
    node.removed().thenRun(() -> removed(shared.file(), name));
    nodes.add(node);
    if (shared.file().simulated()) {
      followCut(List.of(node));
    }
    return node.start();
  }

  /**
   * SIGHUP usually asks for a reload, which happens anyway, but a JVM would stop. The JDK exports
   * these classes for this use, yet naming them gives a warning that can't be suppressed.
   */
  static void ignoreHangUps() {
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      signal
          .getMethod("handle", signal, handler)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("HUP"),
              handler.getField("SIG_IGN").get(null));
    } catch (ReflectiveOperationException e) {
      LOG.warn("SIGHUP will stop this process.", e);
    }
  }

  private void removed(ClusterFile file, String name) {
    try {
      RemovalMark.write(file.dataFolderFor(name));
    } catch (IOException e) {
      LOG.warn("{}: Can't note its removal in its folder: {}", name, e.toString());
    }
    LOG.warn(
        "{}: This node has been removed from the cluster, and stops for good. Its folder can be deleted. To use the machine again, add it under a new name.",
        name);
    if (notRemoved.decrementAndGet() == 0) {
      Runtime.getRuntime().halt(REFUSED);
    }
  }

  /** Runs on SIGTERM and SIGINT. It is bounded even if a node's loop is stuck. */
  private void shutDown() {
    CompletableFuture.allOf(
            nodes.stream().map(RunningNode::shutDown).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(
            null, GracefulShutdown.LIMIT_MICROS + Micros.SECOND, TimeUnit.MICROSECONDS)
        .join();
    LOG.info("Stopped, as asked.");
    Runtime.getRuntime().halt(0);
  }

  /** A tethered process ends with the one that started it, which holds its standard input. */
  static void await() {
    // Off by default, as a service has no standard input and would end at once. It leaves no
    // orphans, a gain that was not measured. Local clusters turn it on unless they are detached.
    // See
    // journal/switches.md.
    if (!Boolean.getBoolean("tidemark.tethered")) {
      new CompletableFuture<Void>().join();
    }
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LOG.warn("Can't read standard input: {}", e.toString());
    }
    LOG.info("Stopping, because the process that started this one has ended.");
    Runtime.getRuntime().halt(0);
  }

  private void followCut(List<RunningNode> followers) {
    try {
      NetworkCutFile.Cut cut = new NetworkCutFile(requireNonNull(config.getParent())).read();
      followers.forEach(node -> node.follow(cut));
    } catch (IOException e) {
      LOG.warn("Can't read which nodes are cut off: {}", e.toString());
    }
  }

  static void halt(String name, String reason, Throwable cause) {
    boolean refused = cause instanceof SetupException || cause instanceof ReplacedException;
    try {
      if (refused) {
        LOG.error("{}: {}", name, cause.getMessage());
      } else {
        LOG.error("{}: Stopping. {}", name, reason, cause);
      }
    } finally {
      Runtime.getRuntime()
          .halt(cause instanceof RetriableSetupException ? TRY_AGAIN : refused ? REFUSED : FAILED);
    }
  }
}
