package io.tidemark.cli.local;

import io.tidemark.server.launch.NodeProcess;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The operating system's processes that run one local cluster's nodes. */
final class Processes {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final Path dir;
  private final boolean detached;

  /** On every command line, so that a pid that has been reused is never taken for ours. */
  private final String mark;

  private final Map<Long, Process> children = new ConcurrentHashMap<>();

  Processes(Path dir, boolean detached) {
    this.dir = dir;
    this.detached = detached;
    mark = "-Dtidemark.dir=" + dir + " ";
  }

  /** Starts a process for these nodes, and returns its pid. */
  long start(List<String> names, int processes) {
    Path log = log(names.get(0));
    try {
      Files.createDirectories(log.getParent());
      Process child =
          new ProcessBuilder(command(names, processes))
              .directory(log.getParent().toFile())
              .redirectInput(detached ? Redirect.from(new File("/dev/null")) : Redirect.PIPE)
              .redirectOutput(Redirect.appendTo(log.toFile()))
              .redirectErrorStream(true)
              .start();
      children.put(child.pid(), child);
      return child.pid();
    } catch (IOException e) {
      throw new SetupException("Can't start a process for " + names.get(0) + ": " + e, e);
    }
  }

  private List<String> command(List<String> names, int processes) {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      // A session of its own keeps the terminal's signals away from it.
      command.add(SETSID.toString());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark.substring(0, mark.length() - 1));
    command.add("-Dtidemark.tethered=" + !detached);
    command.addAll(JvmFlags.forNodes(names.size(), processes));
    command.addAll(
        List.of(
            "-cp",
            classPath(),
            NodeProcess.class.getName(),
            dir.resolve(ClusterFile.NAME).toString()));
    command.addAll(names);
    return command;
  }

  /** A process logs under the name of its first node. */
  Path log(String firstNode) {
    return dir.resolve("logs").resolve(firstNode + ".log");
  }

  boolean alive(long pid) {
    Process child = children.get(pid);
    if (child != null) {
      return child.isAlive();
    }
    // A zombie has no command line, so it counts as gone.
    return pid > 0
        && ProcessHandle.of(pid)
            .flatMap(handle -> handle.info().commandLine())
            .filter(line -> line.contains("/java " + mark))
            .isPresent();
  }

  boolean paused(long pid) {
    return status(pid).contains("State:\tT");
  }

  /** Also finds those that {@code nodes.json} lacks, because their {@code up} was interrupted. */
  void killAll() {
    kill(
        Stream.concat(
                children.keySet().stream(), ProcessHandle.allProcesses().map(ProcessHandle::pid))
            .toList());
  }

  /** SIGKILL, which ends paused processes too. It spares any pid that is not ours. */
  void kill(Collection<Long> pids) {
    List<Long> ours = pids.stream().distinct().filter(this::alive).toList();
    ours.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    for (long pid : ours) {
      if (!await(() -> !alive(pid) && !exiting(pid), Duration.ofSeconds(60))) {
        throw new SetupException("Process " + pid + " has not ended a minute after SIGKILL.");
      }
    }
  }

  /** SIGTERM. Returns when the process has handed its work over and ended. */
  void terminate(long pid) {
    signal(pid, "TERM");
    if (!await(() -> !alive(pid) && !exiting(pid), Duration.ofSeconds(60))) {
      throw new SetupException("Process " + pid + " has not ended a minute after SIGTERM.");
    }
  }

  /** Whether the process ends soon. One that was just killed takes a moment. */
  boolean ends(long pid) {
    return await(() -> !alive(pid), Duration.ofSeconds(2));
  }

  /**
   * A signal takes effect only when the process next runs, and its other threads go on till then.
   */
  void pause(long pid) {
    signal(pid, "STOP");
    await(() -> paused(pid) || status(pid).isEmpty() || !alive(pid), Duration.ofSeconds(10));
  }

  void signal(long pid, String signal) {
    if (alive(pid)) {
      try {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().onExit().join();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A dying process holds its ports and locks until its last thread has gone. */
  private static boolean exiting(long pid) {
    String status = status(pid);
    return !status.isEmpty() && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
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
