package io.tidemark.cli.local;

import io.tidemark.cli.local.NodesFile.Row;
import io.tidemark.cluster.Cluster;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.CutFile;
import io.tidemark.server.runtime.Right;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/**
 * A cluster of real processes on this machine, with simulated clocks, kept in one folder. Nodes go
 * by their numbers. Any thread may call it, and it fails by {@link SetupException}.
 */
public final class LocalCluster implements AutoCloseable {
  private final Path dir;
  private final ClusterFile file;
  private final NodesFile nodesFile;
  private final Processes processes;
  private final Thread stopAtExit;
  private NodeCalls calls;

  private LocalCluster(Path dir, ClusterFile file, Processes processes) {
    this.dir = dir;
    this.file = file;
    this.processes = processes;
    nodesFile = new NodesFile(dir);
    stopAtExit = new Thread(processes::killAll);
  }

  /** Starts the folder's cluster, or restarts it, without waiting for it to be ready. */
  public static LocalCluster start(LocalSpec spec) {
    Path dir = realFolder(spec.dir);
    var plan = new LocalPlan(spec, dir);
    var processes = new Processes(dir, spec.detached, spec.warmBytes);
    new NodesFile(dir)
        .update(
            before -> {
              processes.killAll();
              ClusterFile file = plan.file();
              file.write(dir.resolve(ClusterFile.NAME));
              new CutFile(dir).delete();
              boolean regroup = spec.perProcess != 0 || before.size() != file.nodes().size();
              List<Row> rows =
                  NodesFile.describe(
                      file,
                      regroup
                          ? plan.processes()
                          : before.stream().mapToInt(Row::process).toArray());
              return launch(processes, rows, row -> true);
            });
    var local = new LocalCluster(dir, ClusterFile.read(dir.resolve(ClusterFile.NAME)), processes);
    if (!spec.detached) {
      Runtime.getRuntime().addShutdownHook(local.stopAtExit);
    }
    return local;
  }

  /**
   * A cluster that was started earlier, running or not. Nodes that it starts outlive the caller.
   */
  public static LocalCluster open(Path folder) {
    ClusterFile file = ClusterFile.read(folder.resolve(ClusterFile.NAME));
    Path dir = realFolder(folder);
    return new LocalCluster(dir, file, new Processes(dir, true, 0));
  }

  public Path dir() {
    return dir;
  }

  public ClusterFile file() {
    return file;
  }

  public Cluster cluster() {
    return file.cluster();
  }

  /** Where clients reach a node, such as {@code http://127.0.0.1:7400}. */
  public String address(int node) {
    return file.clientUrl(node);
  }

  public List<String> addresses() {
    return everyNode().stream().map(this::address).toList();
  }

  public Path dataFolder(int node) {
    return file.node(node).data();
  }

  public Path log(int node) {
    List<Row> rows = rows();
    return processes.log(names(rows, rows.get(node).process()).get(0));
  }

  /** The process that runs the node, or that last did. */
  public long pid(int node) {
    return rows().get(node).pid();
  }

  /** Each running process, once. */
  public List<Long> pids() {
    return nodesFile.read().stream().map(Row::pid).distinct().filter(processes::alive).toList();
  }

  public boolean running(int node) {
    return processes.alive(pid(node));
  }

  /** A token with every right; null unless the cluster is secure. */
  public String token() {
    return file.security() == null ? null : new Credentials(dir).token(Right.ADMINISTER);
  }

  /** Trusts this cluster's nodes; null unless the cluster is secure. */
  public SSLContext sslContext() {
    return file.security() == null ? null : Credentials.trusting(file.security().authority());
  }

  public LocalFaults faults() {
    return new LocalFaults(this);
  }

  public LocalCluster awaitReady() {
    return awaitReady(ready -> {});
  }

  /** Tells {@code progress} how many are ready so far. Fails at once if a node has stopped. */
  public LocalCluster awaitReady(IntConsumer progress) {
    new Readiness(this, everyNode()).await(Duration.ofSeconds(300 + cluster().size()), progress);
    return this;
  }

  public void awaitReady(int node, Duration limit) {
    new Readiness(this, List.of(node)).await(limit, ready -> {});
  }

  /** SIGKILL to the node's process. Returns when it is gone. */
  public void kill(int node) {
    processes.kill(List.of(pid(node)));
  }

  /** SIGTERM to the node's process, which hands its work over. Returns when it is gone. */
  public void terminate(int node) {
    processes.terminate(pid(node));
  }

  public void pause(int node) {
    processes.pause(pid(node));
  }

  public void resume(int node) {
    processes.signal(pid(node), "CONT");
  }

  /** Starts the node's process again, and does not wait. Returns false if it was running. */
  public boolean startNode(int node) {
    long before = pid(node);
    if (!processes.ends(before)) {
      return false;
    }
    // Another command may have started the process meanwhile.
    nodesFile.update(
        rows ->
            rows.get(node).pid() != before
                ? rows
                : launch(processes, rows, row -> row.process() == rows.get(node).process()));
    return true;
  }

  /** Kills the node's process, and deletes the node's data. */
  public void wipe(int node) {
    kill(node);
    try {
      Folders.delete(dataFolder(node));
    } catch (IOException e) {
      throw new SetupException("Can't delete " + dataFolder(node) + ": " + e, e);
    }
  }

  /** Ends every node, and leaves the data. */
  public void stop() {
    processes.killAll();
    release();
  }

  /** From now on, this process's exit does not stop nodes that other processes started. */
  public void release() {
    try {
      Runtime.getRuntime().removeShutdownHook(stopAtExit);
    } catch (IllegalStateException e) {
      // The process is exiting, and the hook runs already.
    }
  }

  @Override
  public void close() {
    stop();
  }

  synchronized NodeCalls calls() {
    if (calls == null) {
      calls = new NodeCalls(file, token(), sslContext());
    }
    return calls;
  }

  /** The nodes that are neither stopped nor paused. */
  List<Integer> awake() {
    List<Row> rows = rows();
    Set<Long> awake =
        pids().stream().filter(pid -> !processes.paused(pid)).collect(Collectors.toSet());
    return everyNode().stream().filter(node -> awake.contains(rows.get(node).pid())).toList();
  }

  Optional<Integer> firstStopped(Collection<Integer> nodes) {
    List<Row> rows = rows();
    return nodes.stream().filter(node -> !processes.alive(rows.get(node).pid())).findFirst();
  }

  private List<Row> rows() {
    List<Row> rows = nodesFile.read();
    if (rows.size() != cluster().size()) {
      throw new SetupException(
          "No local cluster has run in " + dir + ". Start one with `tidemark up`.");
    }
    return rows;
  }

  private List<Integer> everyNode() {
    return IntStream.range(0, cluster().size()).boxed().toList();
  }

  /** Starts the chosen rows' processes side by side, and returns all rows with the new pids. */
  private static List<Row> launch(Processes processes, List<Row> rows, Predicate<Row> chosen) {
    int count = (int) rows.stream().map(Row::process).distinct().count();
    Map<Integer, Long> pids =
        rows.stream().filter(chosen).map(Row::process).distinct().toList().parallelStream()
            .collect(
                Collectors.toMap(
                    process -> process, process -> processes.start(names(rows, process), count)));
    return rows.stream()
        .map(row -> row.withPid(pids.getOrDefault(row.process(), row.pid())))
        .toList();
  }

  private static List<String> names(List<Row> rows, int process) {
    return rows.stream().filter(row -> row.process() == process).map(Row::name).toList();
  }

  private static Path realFolder(Path folder) {
    try {
      return (Files.isDirectory(folder) ? folder : Files.createDirectories(folder)).toRealPath();
    } catch (IOException e) {
      throw new SetupException("Can't use " + folder + " as a folder: " + e, e);
    }
  }
}
