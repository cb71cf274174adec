package io.tidemark.testkit.world;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.host.ClockSource;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.Counters;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.ForwardingNetwork;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Milestone;
import io.tidemark.host.Network;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.ReplacedException;
import io.tidemark.host.RunResources;
import io.tidemark.host.TableHash;
import io.tidemark.host.Tuning;
import io.tidemark.host.Worker;
import io.tidemark.testkit.world.SimulatedCpu.SimulatedThread;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Stamp;
import io.tidemark.wire.Slices;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** One run of a node's process. When it dies, so do its tasks, timers and jobs. */
final class SimulatedProcess implements Host {
  private final SimulatedMachine machine;
  private final World world;
  private final SimulatedDisk disk;
  private final SimulatedStore store;
  private final RunResources resources;
  private final SimulatedCpu processor;
  private final ForkJoin forkJoin;
  private final SimulatedThread loopThread;
  private final List<SimulatedThread> ownerThreads;
  private final Loop loop;
  private final Map<Integer, Loop> ownerLoops = new HashMap<>();
  private final ForwardingNetwork network;
  private final long monotonicShiftMicros;
  private final ClockSource clock =
      new ClockSource() {
        @Override
        public Stamp read() {
          return machine.clock().read();
        }

        @Override
        public boolean keepsDrift() {
          return machine.monotonic().keepsDrift();
        }
      };
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  final Set<SimulatedConnection.End> connections = new LinkedHashSet<>();
  private NodeProgram.Receiver receiver = (from, message) -> {};
  private Layout layout;
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(SimulatedMachine machine, boolean warm) {
    this.machine = machine;
    world = machine.world;
    var memory = new MemoryBudget(machine.memoryBytes(), machine.memoryBudget(), machine.tuning());
    disk = machine.disk();
    store = machine.store();
    layout = machine.firstLayout;
    SplittableRandom random = machine.random.split();
    monotonicShiftMicros = random.nextLong(-1L << 40, 1L << 40);
    resources =
        new RunResources(random, new TableHash(monotonicShiftMicros), new Counters(), memory);
    forkJoin = new ShuffledForkJoin(monotonicShiftMicros);
    processor = new SimulatedCpu(this, machine, warm);
    loopThread = processor.newLoopThread();
    ownerThreads = Stream.generate(processor::newLoopThread).limit(machine.cores()).toList();
    loop = new SimulatedLoop(this, machine, loopThread);
    Network transport =
        new Network() {
          @Override
          public void send(int to, Slices message, int payloadBytes) {
            send(to, message, payloadBytes, false);
          }

          @Override
          public void sendBulk(int to, Slices message, int payloadBytes) {
            send(to, message, payloadBytes, true);
          }

          private void send(int to, Slices message, int payloadBytes, boolean isBulk) {
            if (alive) {
              world
                  .network()
                  .send(SimulatedProcess.this, to, message.toBytes(), payloadBytes, isBulk);
            }
          }

          @Override
          public void expedite(int to) {
            world.network().expedite(self(), to);
          }
        };
    network = new ForwardingNetwork(this, transport);
  }

  void open(NodeProgram program) {
    perform(
        () -> {
          try {
            receiver = program.open(this);
          } catch (IOException | DiskUnavailableException e) {
            halt("It could not open its disk.", e);
          }
        });
  }

  /** Runs some of the node's code: now, or after a pause, or never if the process has died. */
  void perform(Runnable task) {
    if (!alive) {
      return;
    }
    if (paused) {
      waiting.add(task);
      return;
    }
    int outer = world.running();
    world.running(self());
    disk.billTo(processor);
    try {
      task.run();
    } catch (SimulatedDisk.PowerCut cut) {
      end();
      disk.losePower();
    } catch (RuntimeException e) {
      halt("It threw " + e, e);
    } finally {
      world.running(outer);
    }
  }

  /** As {@link #perform}, but in its turn on the node's loop. */
  void performOnLoop(Runnable task) {
    loopThread.submit(task);
  }

  /** The delay begins when the running task would have come this far. */
  void after(SimulatedThread thread, long delayMicros, Runnable task) {
    long due = world.nowMicros() + processor.elapsedMicros() + delayMicros;
    world.eventQueue.at(due, new SimulatedTimer(this, thread, task));
  }

  /** As {@link #after}, for the last step of a task. It costs nothing, and waits for no thread. */
  void resumeAfter(long delayMicros, Runnable step) {
    world.loop().schedule(processor.elapsedMicros() + delayMicros, () -> perform(step));
  }

  SimulatedCpu processor() {
    return processor;
  }

  /** As {@link #after}, but never before the monotonic clock has counted the delay. */
  Cancellable afterMonotonic(
      SimulatedThread thread, long delayMicros, long latenessMicros, Runnable task) {
    SimulatedTimer timer =
        new SimulatedTimer(this, thread, task, monotonicTimeMicros() + delayMicros);
    wake(timer, delayMicros + latenessMicros);
    return timer;
  }

  void wake(SimulatedTimer timer, long monotonicMicros) {
    world.eventQueue.at(
        world.nowMicros() + machine.monotonic().trueDurationMicros(monotonicMicros), timer);
  }

  void receive(int from, byte[] message) {
    network.receive(from, message, receiver);
  }

  void connectionLost(int peer) {
    receiver.connectionLost(peer);
  }

  void resetConnections() {
    List.copyOf(connections).forEach(SimulatedConnection.End::close);
  }

  long monotonicTimeMicros() {
    return machine.monotonic().read() + monotonicShiftMicros;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void die() {
    alive = false;
    waiting.clear();
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    while (!paused && !waiting.isEmpty()) {
      perform(waiting.remove());
    }
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public void adopt(Layout newer) {
    layout = newer;
    world.adopted(self(), newer);
  }

  @Override
  public int self() {
    return machine.node();
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Loop ownerLoop(int index) {
    return ownerLoops.computeIfAbsent(
        index,
        unused -> new SimulatedLoop(this, machine, ownerThreads.get(index % ownerThreads.size())));
  }

  @Override
  public ForkJoin forkJoin() {
    return forkJoin;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public String clusterId() {
    return world.clusterId();
  }

  @Override
  public Tuning tuning() {
    return machine.tuning();
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Optional<ObjectStore> coldStore() {
    return layout.settings().cold().text().isEmpty() ? Optional.empty() : Optional.of(store);
  }

  @Override
  public Worker worker(String name, Loop replyOn) {
    return new SimulatedWorker(name, this, disk, store, replyOn);
  }

  @Override
  public Runnable beginRead() {
    return machine::stepOfJob;
  }

  @Override
  public Runnable beginViewWork(boolean keepsUp) {
    return machine::stepOfJob;
  }

  @Override
  public Runnable beginViewRead() {
    return machine::stepOfJob;
  }

  @Override
  public void contained(ContainedFailure failure) {
    if (!(failure.getCause() instanceof PlantedBug)) {
      halt(String.valueOf(failure.getMessage()), requireNonNull(failure.getCause()));
    }
  }

  @Override
  public ClockSource clock() {
    return clock;
  }

  @Override
  public RunResources resources() {
    return resources;
  }

  @Override
  public void reached(Milestone milestone, long windowEndMicros) {
    Host.super.reached(milestone, windowEndMicros);
    world.reached(self(), milestone, windowEndMicros);
  }

  @Override
  public void halt(String reason, Throwable cause) {
    if (alive) {
      boolean rightly = !machine.runs(this) && cause instanceof ReplacedException;
      end();
      if (!rightly) {
        world.halted(self(), reason, cause);
      }
    }
  }

  @Override
  public void restart() {
    resumeAfter(
        0,
        () -> {
          boolean isMachinesOwn = machine.runs(this);
          end();
          if (isMachinesOwn) {
            machine.start();
          }
        });
  }

  private void end() {
    if (machine.runs(this)) {
      machine.kill();
    } else {
      die();
    }
  }
}
