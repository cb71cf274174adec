package io.tidemark.server.local;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.launch.NodeProcess;
import io.tidemark.server.local.NodesFile.Row;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.SetupException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The operating system's processes that run one local cluster's nodes. A stopped node's pid may be
 * given to any other process or thread, so every command line names the cluster's folder and the
 * process's number in the cluster, and a pid counts only if both match.
 */
final class NodeProcesses {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final Path dir;
  private final boolean detached;

  /** By their numbers in the cluster. */
  private final Map<Integer, Process> children = new ConcurrentHashMap<>();

  NodeProcesses(Path dir, boolean detached) {
    this.dir = dir;
    this.detached = detached;
  }

  /** Starts a process for these nodes, and returns its pid. */
  long start(int number, List<String> names, int processes) {
    return start(number, names, NodeProcess.class, JvmFlags.forNodes(names.size(), processes));
  }

  /** The same for any program that takes the cluster file and then names. */
  long start(int number, List<String> names, Class<?> program, List<String> flags) {
    Path log = log(names.get(0));
    try {
      Files.createDirectories(log.getParent());
      Process child =
          new ProcessBuilder(command(number, names, program, flags))
              .directory(requireNonNull(log.getParent()).toFile())
              .redirectInput(detached ? Redirect.from(new File("/dev/null")) : Redirect.PIPE)
              .redirectOutput(Redirect.appendTo(log.toFile()))
              .redirectErrorStream(true)
              .start();
      children.put(number, child);
      // While setsid turns into Java, its command line is empty, and others would take it for gone.
      await(() -> !child.isAlive() || hasBecomeJava(child), Duration.ofSeconds(10));
      return child.pid();
    } catch (IOException e) {
      throw new SetupException("Can't start a process for " + names.get(0) + ": " + e, e);
    }
  }

  private static boolean hasBecomeJava(Process child) {
    return child
        .info()
        .commandLine()
        .filter(line -> line.contains("/java ") && !line.startsWith(SETSID.toString()))
        .isPresent();
  }

  private List<String> command(
      int number, List<String> names, Class<?> program, List<String> flags) {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      // A session of its own keeps the terminal's signals away from it.
      command.add(SETSID.toString());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // These come first, because only the start of a long command line can be read back.
    command.add(folderFlag());
    command.add(numberFlag(number));
    command.add("-Dtidemark.tethered=" + !detached);
    command.addAll(flags);
    command.addAll(List.of("-cp", classPath()));
    StartCache.argument(System.getenv()).ifPresent(command::add);
    command.addAll(List.of(program.getName(), dir.resolve(ClusterFile.NAME).toString()));
    command.addAll(names);
    return command;
  }

  private String folderFlag() {
    return "-Dtidemark.dir=" + dir;
  }

  private static String numberFlag(int number) {
    return "-Dtidemark.process=" + number;
  }

  /** A process logs under the name of its first node. */
  Path log(String firstNode) {
    return dir.resolve("logs").resolve(firstNode + ".log");
  }

  boolean alive(Row node) {
    Process child = children.get(node.process());
    return (child != null && child.pid() == node.pid())
        ? child.isAlive()
        : runsJavaWith(node.pid(), folderFlag() + " " + numberFlag(node.process()));
  }

  /** A zombie has no command line, so it counts as gone. */
  private static boolean runsJavaWith(long pid, String flags) {
    return pid > 0
        && ProcessHandle.of(pid)
            .flatMap(handle -> handle.info().commandLine())
            .filter(line -> line.contains("/java " + flags + " "))
            .isPresent();
  }

  boolean paused(Row node) {
    return status(node.pid()).contains("State:\tT");
  }

  /** Also finds those that {@code nodes.json} lacks, because their {@code up} was interrupted. */
  void killAll() {
    LongPredicate ours =
        pid ->
            children.values().stream().anyMatch(child -> child.pid() == pid && child.isAlive())
                || runsJavaWith(pid, folderFlag());
    kill(
        Stream.concat(
                children.values().stream().map(Process::pid),
                ProcessHandle.allProcesses().map(ProcessHandle::pid))
            .toList(),
        ours);
  }

  /** SIGKILL, which ends paused processes too. */
  void kill(Collection<Row> nodes) {
    kill(
        nodes.stream().map(Row::pid).toList(),
        pid -> nodes.stream().anyMatch(node -> node.pid() == pid && alive(node)));
  }

  private static void kill(List<Long> pids, LongPredicate alive) {
    List<ProcessHandle> ours =
        pids.stream()
            .distinct()
            .filter(alive::test)
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .toList();
    ours.forEach(ProcessHandle::destroyForcibly);
    ours.forEach(process -> awaitEnd(process, () -> alive.test(process.pid()), "SIGKILL"));
  }

  /** SIGTERM. Returns when the process has handed its work over and ended. */
  void terminate(Row node) {
    Optional<ProcessHandle> process = ProcessHandle.of(node.pid());
    if (process.isPresent() && alive(node)) {
      signal(node, "TERM");
      awaitEnd(process.get(), () -> alive(node), "SIGTERM");
    }
  }

  private static void awaitEnd(ProcessHandle process, BooleanSupplier alive, String signal) {
    if (!await(() -> !alive.getAsBoolean() && !exiting(process), Duration.ofSeconds(60))) {
      throw new SetupException(
          "Process " + process.pid() + " has not ended a minute after " + signal + ".");
    }
  }

  /** Whether the process ends soon. One that was just killed takes a moment. */
  boolean ends(Row node) {
    return await(() -> !alive(node), Duration.ofSeconds(2));
  }

  /**
   * A signal takes effect only when the process next runs, and its other threads go on till then.
   */
  void pause(Row node) {
    signal(node, "STOP");
    await(
        () -> paused(node) || status(node.pid()).isEmpty() || !alive(node), Duration.ofSeconds(10));
  }

  void signal(Row node, String signal) {
    if (alive(node)) {
      try {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid())
            .start()
            .onExit()
            .join();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * A dying process holds its ports and locks until its last thread has gone. Only the handle can
   * tell it from a newer one with the same pid.
   */
  private static boolean exiting(ProcessHandle process) {
    String status = status(process.pid());
    return process.isAlive()
        && !status.isEmpty()
        && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
  }

  /** Empty if there is no such process, or no {@code /proc}. */
  private static String status(long pid) {
    try {
      return Files.readString(Path.of("/proc/" + pid + "/status"));
    } catch (IOException e) {
      return "";
    }
  }

  private static boolean await(BooleanSupplier condition, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      LockSupport.parkNanos(5_000_000);
    }
    return true;
  }

  private static String classPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
