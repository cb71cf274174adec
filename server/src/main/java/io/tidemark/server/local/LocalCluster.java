package io.tidemark.server.local;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Timing;
import io.tidemark.server.local.NodesFile.Row;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NetworkCutFile;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.NodeEntry;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.security.Credentials;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes on this machine, with simulated clocks, kept in one folder. Nodes go
 * by their places in the cluster file, which removed ones keep. Any thread may call it, and it
 * fails by {@link SetupException}.
 */
public final class LocalCluster implements AutoCloseable {
  private final Path dir;
  private volatile ClusterFile file;
  private final NodesFile nodesFile;
  private final NodeProcesses processes;
  private final Thread stopAtExit;
  private final LocalGateways gateways;
  private @Nullable NodeCalls calls;

  /** Whether this object made the folder's cluster, and has yet to found it. */
  private volatile boolean isNew;

  private LocalCluster(Path dir, ClusterFile file, NodeProcesses processes) {
    this.dir = dir;
    this.file = file;
    this.processes = processes;
    nodesFile = new NodesFile(dir);
    stopAtExit = new Thread(processes::killAll);
    gateways = new LocalGateways(this, dir, processes);
  }

  /**
   * Starts the folder's cluster, or restarts it, without waiting for it to be ready. If the folder
   * is new, {@link #awaitReady} founds the cluster.
   */
  public static LocalCluster start(LocalSpec spec) {
    Path dir = realFolder(spec.dir);
    var plan = new LocalPlan(spec, dir);
    var processes = new NodeProcesses(dir, spec.detached);
    new NodesFile(dir)
        .update(
            before -> {
              processes.killAll();
              ClusterFile file = plan.file();
              file.write(dir.resolve(ClusterFile.NAME));
              new NetworkCutFile(dir).delete();
              Map<String, Integer> processOf = new HashMap<>();
              before.forEach(row -> processOf.put(row.name(), row.process()));
              Cluster listed = file.listed();
              if (spec.perProcess != 0
                  || !file.present().stream().map(listed::name).allMatch(processOf::containsKey)) {
                LocalPlan.group(listed, file.present(), spec.alone, spec.perProcess, 0)
                    .forEach((node, process) -> processOf.put(listed.name(node), process));
              }
              List<Row> rows =
                  file.present().stream()
                      .map(
                          node ->
                              NodesFile.describe(
                                  file, node, requireNonNull(processOf.get(listed.name(node)))))
                      .toList();
              return launch(processes, rows, row -> true);
            });
    var local = new LocalCluster(dir, ClusterFile.read(dir.resolve(ClusterFile.NAME)), processes);
    local.isNew = plan.isNew();
    if (!spec.detached) {
      Runtime.getRuntime().addShutdownHook(local.stopAtExit);
    }
    try {
      local.gateways.start(spec);
    } catch (SetupException e) {
      local.stop();
      throw e;
    }
    return local;
  }

  /**
   * A cluster that was started earlier, running or not. Nodes that it starts outlive the caller.
   */
  public static LocalCluster open(Path folder) {
    ClusterFile file = ClusterFile.read(folder.resolve(ClusterFile.NAME));
    Path dir = realFolder(folder);
    return new LocalCluster(dir, file, new NodeProcesses(dir, true));
  }

  /** Gives a new folder a stopped cluster with those members, whose data folders are empty. */
  public static void describe(Path folder, String id, Layout layout) throws IOException {
    Path dir = realFolder(folder);
    LocalPlan.fileOf(dir, id, layout).write(dir.resolve(ClusterFile.NAME));
  }

  public Path dir() {
    return dir;
  }

  public ClusterFile file() {
    return file;
  }

  /** Every node that the cluster file lists, removed ones too. */
  public Cluster cluster() {
    return file.listed();
  }

  /** The nodes that have not been removed. */
  public List<Integer> nodes() {
    return file.present();
  }

  /** Where clients reach a node, such as {@code http://127.0.0.1:7400}. */
  public String address(int node) {
    return file.clientUrl(node);
  }

  public List<String> addresses() {
    return nodes().stream().map(this::address).toList();
  }

  public Path dataFolder(int node) {
    return file.node(node).data();
  }

  public Path log(int node) {
    return Path.of(row(node).log());
  }

  /** The process that runs the node, or that last did. */
  public long pid(int node) {
    return row(node).pid();
  }

  /** Each running process, once. */
  public List<Long> pids() {
    return nodesFile.read().stream().filter(processes::alive).map(Row::pid).distinct().toList();
  }

  public boolean running(int node) {
    return processes.alive(row(node));
  }

  /** A token with every right; null unless the cluster is secure. */
  public @Nullable String token() {
    return file.security() == null ? null : new Credentials(dir).token(Permission.ADMINISTER);
  }

  /** Trusts this cluster's nodes; null unless the cluster is secure. */
  public @Nullable SSLContext sslContext() {
    return file.security() == null ? null : Credentials.trusting(file.security().authority());
  }

  public LocalGateways gateways() {
    return gateways;
  }

  public LocalFaults faults() {
    return new LocalFaults(this);
  }

  public LocalCluster awaitReady() {
    return awaitReady(ready -> {});
  }

  /** Tells {@code progress} how many are ready so far. Fails at once if a node has stopped. */
  public LocalCluster awaitReady(IntConsumer progress) {
    new ReadinessWait(this, nodes()).await(Duration.ofSeconds(300 + cluster().size()), progress);
    isNew = false;
    gateways.awaitReady();
    return this;
  }

  public void awaitReady(int node, Duration limit) {
    new ReadinessWait(this, List.of(node)).await(limit, ready -> {});
  }

  /**
   * Has the running nodes upload now, and waits until the cold store has all before a time.
   *
   * @return false if that has taken longer than the limit
   */
  public boolean awaitUploads(long beforeMicros, Duration limit) throws InterruptedException {
    for (long end = System.nanoTime() + limit.toNanos(); System.nanoTime() - end < 0; ) {
      List<CompletableFuture<Long>> stored =
          nodes().stream().filter(this::running).map(calls()::uploadNow).toList();
      if (stored.stream().allMatch(one -> one.join() >= beforeMicros)) {
        return true;
      }
      Thread.sleep(Timing.REFRESH_MICROS / Micros.MILLI);
    }
    return false;
  }

  /** SIGKILL to the node's process. Returns when it is gone. */
  public void kill(int node) {
    processes.kill(List.of(row(node)));
  }

  /** SIGTERM to the node's process, which hands its work over. Returns when it is gone. */
  public void terminate(int node) {
    processes.terminate(row(node));
  }

  public void pause(int node) {
    processes.pause(row(node));
  }

  public void resume(int node) {
    processes.signal(row(node), "CONT");
  }

  /** Starts the node's process again, and does not wait. Returns false if it was running. */
  public boolean startNode(int node) {
    Row before = row(node);
    if (!processes.ends(before)) {
      return false;
    }
    // Another command may have started the process meanwhile.
    nodesFile.update(
        rows ->
            row(rows, node).pid() != before.pid()
                ? rows
                : launch(processes, rows, row -> row.process() == row(rows, node).process()));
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

  /** A new node of a local cluster. */
  public record AddedNode(ClusterFile.Joined member, NodeAddresses addresses, ClockSpec clock) {}

  /** Two ports for each of some new nodes: those after the cluster's own, if they are free. */
  public List<NodeAddresses> freeAddresses(int count, List<NodeAddresses> reserved) {
    int next =
        1
            + Stream.concat(file.nodes().stream().map(NodeEntry::addresses), reserved.stream())
                .mapToInt(node -> Math.max(node.peer().port(), node.client().port()))
                .max()
                .orElseThrow();
    int first = Ports.areFree(next, 2 * count) ? next : Ports.findFree(2 * count);
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new NodeAddresses(
                    HostPort.loopback(first + 2 * i + 1), HostPort.loopback(first + 2 * i)))
        .toList();
  }

  /**
   * Gives nodes that the cluster has accepted their entries and certificates, and starts them, as
   * many to a process as the others are. What an earlier call did is not done again.
   *
   * @param alone the names of those that get a process each
   */
  public void add(List<AddedNode> newcomers, Set<String> alone) {
    nodesFile.update(
        before -> {
          reload();
          for (AddedNode one : newcomers) {
            file = NodeRegistration.enter(file, one.member(), one.addresses(), one.clock());
          }
          file.write(dir.resolve(ClusterFile.NAME));
          Cluster listed = cluster();
          List<Integer> unplaced =
              newcomers.stream()
                  .map(one -> one.member().name())
                  .filter(name -> before.stream().noneMatch(row -> row.name().equals(name)))
                  .map(listed::numberOf)
                  .toList();
          int perProcess =
              before.stream().mapToInt(row -> names(before, row.process()).size()).max().orElse(1);
          int firstProcess = 1 + before.stream().mapToInt(Row::process).max().orElse(-1);
          List<Row> rows = new ArrayList<>(before);
          LocalPlan.group(
                  listed,
                  unplaced,
                  alone.stream().map(listed::numberOf).collect(Collectors.toSet()),
                  perProcess,
                  firstProcess)
              .forEach((node, process) -> rows.add(NodesFile.describe(file, node, process)));
          Set<String> names =
              newcomers.stream().map(one -> one.member().name()).collect(Collectors.toSet());
          return launch(
              processes, rows, row -> names.contains(row.name()) && !processes.alive(row));
        });
  }

  /** Notes that the cluster has removed these nodes, and ends processes that have no other. */
  public void forget(Collection<String> removed) {
    if (nodes().stream().map(cluster()::name).noneMatch(removed::contains)) {
      return;
    }
    nodesFile.update(
        before -> {
          reload();
          file = file.withRemoved(removed);
          file.write(dir.resolve(ClusterFile.NAME));
          List<Row> rows = before.stream().filter(row -> !removed.contains(row.name())).toList();
          List<Row> idle =
              before.stream().filter(row -> names(rows, row.process()).isEmpty()).toList();
          // They stop by themselves, unless they are paused or cut off.
          idle.forEach(processes::ends);
          processes.kill(idle);
          return rows;
        });
  }

  /** Reads the cluster file again, which another command may have changed. */
  public void reload() {
    file = ClusterFile.read(dir.resolve(ClusterFile.NAME));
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

  /**
   * Founds a new folder's cluster, once every node waits for that.
   *
   * @throws OperatorNeededException if they all wait, and the folder is not new
   */
  void foundIfAllWait() {
    Optional<String> code = Optional.empty();
    // The last to start is asked first, so that few are asked in vain.
    for (int place = nodes().size() - 1; place >= 0; place--) {
      code = calls().foundCode(nodes().get(place)).join();
      if (code.isEmpty()) {
        return;
      }
    }
    if (!isNew) {
      throw new OperatorNeededException(
          "%1$s has had a cluster, but no node has its data, so they all wait. Stop them, and put the data back. Or give it up, and make a new cluster: ./tidemark found --dir %1$s"
              .formatted(dir));
    }
    isNew =
        calls()
            .post(nodes().get(0), "/v1/found", Map.of("code", code.orElseThrow()))
            .handle((response, failure) -> failure != null || response.statusCode() != 200)
            .join();
  }

  synchronized NodeCalls calls() {
    if (calls == null) {
      calls = new NodeCalls(this::address, token(), sslContext());
    }
    return calls;
  }

  /** The nodes that are neither stopped nor paused. */
  List<Integer> awake() {
    List<Row> rows = nodesFile.read();
    return nodes().stream()
        .filter(node -> processes.alive(row(rows, node)) && !processes.paused(row(rows, node)))
        .toList();
  }

  /** Fails, with the end of its log, if the process of one of these nodes has stopped. */
  public void requireRunning(Collection<Integer> nodes) {
    firstStopped(nodes)
        .ifPresent(
            node -> {
              throw ReadinessWait.stopped(this, node);
            });
  }

  Optional<Integer> firstStopped(Collection<Integer> nodes) {
    List<Row> rows = nodesFile.read();
    return nodes.stream().filter(node -> !processes.alive(row(rows, node))).findFirst();
  }

  private Row row(int node) {
    return row(nodesFile.read(), node);
  }

  private Row row(List<Row> rows, int node) {
    String name = cluster().name(node);
    return rows.stream()
        .filter(row -> row.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SetupException(
                    name + " has not run in " + dir + ". Start the cluster with `tidemark up`."));
  }

  /** Starts the chosen rows' processes side by side, and returns all rows with the new pids. */
  private static List<Row> launch(NodeProcesses processes, List<Row> rows, Predicate<Row> chosen) {
    int count = (int) rows.stream().map(Row::process).distinct().count();
    Map<Integer, Long> pids =
        rows.stream().filter(chosen).map(Row::process).distinct().toList().parallelStream()
            .collect(
                Collectors.toMap(
                    process -> process,
                    process -> processes.start(process, names(rows, process), count)));
    return rows.stream()
        .map(
            row ->
                pids.containsKey(row.process())
                    ? row.started(
                        pids.get(row.process()), processes.log(names(rows, row.process()).get(0)))
                    : row)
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
