package io.tidemark.testkit.world;

import io.tidemark.host.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One process's threads, and the cores that they share. A task still runs at one instant, but it
 * runs up a bill. What it sends leaves only when the work so far would have been done, and its
 * thread's next task waits for all of it. In a world without {@link CostModel}, nothing waits.
 */
final class SimulatedCpu {
  private static final int MAX_FRAMES_OF_A_READ = 40;

  private static final double NANOS_PER_MICRO = 1_000;

  private final SimulatedProcess process;
  private final SimulatedMachine machine;
  private final World world;
  private final @Nullable CostModel costs;

  /** The threads that were still working when the latest task began. */
  private final List<SimulatedThread> busy = new ArrayList<>();

  private final Map<String, Code> workerCode = new HashMap<>();

  private @Nullable SimulatedThread current;
  private long compilingUntilMicros;
  private double coldness;
  private double workedNanos;
  private double crowding;
  private double elapsedNanos;
  private long laneBytesBilled;
  private long ownerBytesBilled;

  SimulatedCpu(SimulatedProcess process, SimulatedMachine machine, boolean warm) {
    this.process = process;
    this.machine = machine;
    world = machine.world;
    costs = world.costs();
    workedNanos = warm ? CostModel.WARM_AFTER_NANOS : 0;
  }

  SimulatedThread newLoopThread() {
    return new SimulatedThread(new Code(CostModel.WORKER_WARM_AFTER_NANOS));
  }

  /** Workers whose names differ only in a number run the same code. */
  SimulatedThread newWorkerThread(String name) {
    return new SimulatedThread(
        workerCode.computeIfAbsent(name.replaceAll("\\d", ""), unused -> new Code(0)));
  }

  /** How long the running task has taken so far. */
  long elapsedMicros() {
    if (costs == null || current == null) {
      return 0;
    }
    billCountedWork(costs);
    return (long) (elapsedNanos / NANOS_PER_MICRO);
  }

  /** Bills the running task. What a check or a script does between tasks is free. */
  void bill(double nanos) {
    if (current != null) {
      workedNanos += nanos;
      current.code.workedNanos += nanos;
      double taken = nanos * machine.slowdown() * coldness;
      elapsedNanos += taken * crowding;
      // The compiler works beside the task, for as long as the task loses by being cold.
      double compiling = taken - taken / coldness;
      compilingUntilMicros =
          Math.max(compilingUntilMicros, world.nowMicros()) + (long) (compiling / NANOS_PER_MICRO);
      machine.use(MachineUsage.CPU_NANOS, (long) (taken + compiling));
    }
  }

  void billDisk(MachineUsage usage, byte[] bytes, int offset, int length) {
    if (costs != null && current != null) {
      long realBytes = costs.realBytes(bytes, offset, length);
      boolean scrubs = usage == MachineUsage.DISK_BYTES_READ && realBytes > 0 && isInScrubber();
      machine.use(scrubs ? MachineUsage.BYTES_SCRUBBED : usage, realBytes);
      bill(CostModel.DISK_CALL_NANOS + realBytes * CostModel.DISK_BYTE_NANOS);
    }
  }

  /** The scrubbers share their workers and files with other readers, so only the stack tells. */
  private static boolean isInScrubber() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .limit(MAX_FRAMES_OF_A_READ)
                    .anyMatch(frame -> frame.getClassName().endsWith("Scrubber")));
  }

  /** Work in memory passes no call of the host, so it is known only from the node's counters. */
  private void billCountedWork(CostModel costs) {
    long laneBytes = process.counters().get(Counter.LANE_BYTES_READ) - laneBytesBilled;
    long ownerBytes = process.counters().get(Counter.EVENT_BYTES_COMPUTED) - ownerBytesBilled;
    laneBytesBilled += laneBytes;
    ownerBytesBilled += ownerBytes;
    machine.use(MachineUsage.LANE_BYTES_READ, (long) (laneBytes * costs.byteWeight()));
    bill(
        (laneBytes * CostModel.LANE_BYTE_NANOS + ownerBytes * CostModel.OWNER_BYTE_NANOS)
            * costs.byteWeight());
  }

  /** What one kind of worker runs. It is compiled as it is used. */
  private static final class Code {
    private double workedNanos;

    Code(double workedNanos) {
      this.workedNanos = workedNanos;
    }
  }

  /** Runs its tasks one after another, in the order in which they became due. */
  final class SimulatedThread extends EventQueue.Task {
    private record Waiting(Runnable task, long sinceMicros) {}

    private final Deque<Waiting> queue = new ArrayDeque<>();
    private final Code code;
    private long busyUntilMicros;

    private SimulatedThread(Code code) {
      this.code = code;
    }

    void submit(Runnable task) {
      if (costs == null || current != null) {
        process.perform(task);
      } else if (!process.isAlive()) {
        queue.clear();
      } else if (queue.isEmpty() && busyUntilMicros <= world.nowMicros() && !process.isPaused()) {
        run(task, CostModel.WAKE_UP_NANOS);
      } else {
        queue.add(new Waiting(task, world.nowMicros()));
        if (queue.size() == 1) {
          world.eventQueue.at(busyUntilMicros, this);
        }
      }
    }

    @Override
    void happen() {
      if (!process.isAlive()) {
        queue.clear();
      } else if (process.isPaused()) {
        process.perform(() -> world.eventQueue.at(busyUntilMicros, this));
      } else {
        Waiting next = queue.element();
        machine.waited(world.nowMicros() - next.sinceMicros);
        run(next.task, 0);
        queue.remove();
        if (!queue.isEmpty()) {
          world.eventQueue.at(busyUntilMicros, this);
        }
      }
    }

    /** Threads share the cores evenly, so a task is slowed by those that work when it begins. */
    private void run(Runnable task, double wakeUpNanos) {
      long now = world.nowMicros();
      busy.removeIf(
          thread -> (thread.busyUntilMicros <= now && thread.queue.isEmpty()) || thread == this);
      busy.add(this);
      int working =
          busy.size() + (now < compilingUntilMicros ? 1 : 0) + (machine.card.isBusy(now) ? 1 : 0);
      crowding = Math.max(1, (double) working / machine.cores());
      if (world.isWarmingUp()) {
        code.workedNanos = CostModel.WORKER_WARM_AFTER_NANOS;
      }
      coldness =
          Math.max(
              CostModel.slowdown(workedNanos, CostModel.WARM_AFTER_NANOS),
              CostModel.slowdown(code.workedNanos, CostModel.WORKER_WARM_AFTER_NANOS));
      elapsedNanos = 0;
      current = this;
      try {
        bill(wakeUpNanos + CostModel.TASK_NANOS);
        process.perform(task);
        busyUntilMicros = now + elapsedMicros();
      } finally {
        current = null;
      }
    }
  }
}
