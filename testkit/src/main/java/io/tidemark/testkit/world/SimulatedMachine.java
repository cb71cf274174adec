package io.tidemark.testkit.world;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Layout;
import io.tidemark.host.Host;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.SimulatedClock;
import io.tidemark.host.Tuning;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One node's hardware. Its disk and clock outlive the processes that run on it. */
public final class SimulatedMachine {
  private static final long PLENTY_BYTES = 1L << 42;
  public static final long USUAL_LATENESS_MICROS = 200;
  private static final long CLOCK_BOUND_MICROS = 100 * Micros.MILLI;

  final World world;
  final SplittableRandom random;

  /**
   * What it knows of the cluster with an empty disk: the founders, or the members when it joined.
   */
  final Layout firstLayout;

  final NetworkCard card = new NetworkCard(this);

  private final int node;
  private SimulatedDisk disk;
  private final MonotonicClock monotonic;
  private SimulatedClock clock;
  private @Nullable NodeProgram program;
  private @Nullable SimulatedProcess process;

  /** The process of a machine that this one has replaced, and the nodes that reach that instead. */
  private @Nullable SimulatedProcess replaced;

  private IntPredicate besideReplaced = other -> false;
  private long memoryBytes = PLENTY_BYTES;
  private long memoryBudget = 64L << 20;
  private Tuning tuning = Tuning.USUAL;
  private long latenessMicros = USUAL_LATENESS_MICROS;
  private final long[] used = new long[MachineUsage.values().length];
  private long longestWaitMicros;
  private double slowdown = 1;
  private int cores = CostModel.CORES;
  private boolean poweredOff;
  private BooleanSupplier meetsBug = () -> false;
  private Optional<SimulatedStore> otherStore = Optional.empty();

  SimulatedMachine(World world, int node, SplittableRandom random) {
    this.world = world;
    firstLayout = world.layout();
    this.node = node;
    this.random = random;
    monotonic = new MonotonicClock(world);
    disk = new SimulatedDisk(random.split(), world::record);
    setClock(random.nextLong(-CLOCK_BOUND_MICROS, CLOCK_BOUND_MICROS + 1), CLOCK_BOUND_MICROS, 0);
  }

  SimulatedMachine equippedLike(SimulatedMachine other) {
    program = other.program;
    memoryBytes = other.memoryBytes;
    memoryBudget = other.memoryBudget;
    tuning = other.tuning;
    cores = other.cores;
    return this;
  }

  public int node() {
    return node;
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Its next processes take this for the cold store, in place of the world's. */
  public void setStore(SimulatedStore store) {
    otherStore = Optional.of(store);
  }

  SimulatedStore store() {
    return otherStore.orElseGet(world::store);
  }

  /** At first it is honest, and within 100 ms of true time. */
  public SimulatedClock clock() {
    return clock;
  }

  /** At first it keeps true time exactly. */
  public MonotonicClock monotonic() {
    return monotonic;
  }

  /** Fits another honest clock, whose offset wanders no further than its bound. */
  public void setClock(long offset, long bound, int driftPpm) {
    clock = new SimulatedClock(world::nowMicros, world.nowMicros(), offset, bound, driftPpm, bound);
  }

  /** Limits the partitions' state, as {@code memory_mb} does. All else has plenty. */
  public void setMemoryBudget(long bytes) {
    setMemory(PLENTY_BYTES, bytes);
  }

  /** Sets the node's whole {@link MemoryBudget}. */
  public void setMemory(long totalBytes, long mostStateBytes) {
    memoryBytes = totalBytes;
    memoryBudget = mostStateBytes;
    resizeMemory();
  }

  private void resizeMemory() {
    if (process != null) {
      process.memory().resize(memoryBytes, memoryBudget, tuning);
    }
  }

  public void setTuning(Tuning sizes) {
    tuning = sizes;
    resizeMemory();
  }

  /** How busy the machine is: timers and tasks run up to this late. */
  public void setLateness(long micros) {
    latenessMicros = micros;
  }

  /** Its work takes this many times as long, as when other guests take its cores. */
  public void setSlowdown(double times) {
    slowdown = times;
  }

  /** Is asked at each step of a read's or a view's job, which then throws a {@link PlantedBug}. */
  public void plantBugs(BooleanSupplier when) {
    meetsBug = when;
  }

  void stepOfJob() {
    if (meetsBug.getAsBoolean()) {
      throw new PlantedBug();
    }
  }

  public double slowdown() {
    return slowdown;
  }

  /** How many cores its next processes have, where work is charged for. */
  public void setCores(int count) {
    cores = count;
  }

  int cores() {
    return cores;
  }

  /** A machine that has power refuses a connection to a dead process. One without stays silent. */
  boolean hasPower() {
    return !poweredOff;
  }

  public void install(NodeProgram program) {
    this.program = program;
  }

  /** Opens the program before it returns. Does nothing if the machine is up. */
  public void start() {
    start(false);
  }

  /** The process runs at full speed at once, as if it had been running for long. */
  public void startWarm() {
    start(true);
  }

  void start(boolean warm) {
    if (!isUp()) {
      world.record(node);
      poweredOff = false;
      if (node >= 0) {
        world.network().closeConnections(node);
      }
      process = new SimulatedProcess(this, warm);
      process.open(requireNonNull(program, "No program is installed."));
    }
  }

  /**
   * Ends the process. Unsynced writes stay in the machine's cache, and stay unsynced. Its peers see
   * their connections reset.
   */
  public void kill() {
    if (isUp() && node >= 0) {
      world.network().resetConnections(node);
    }
    if (isUp()) {
      process().resetConnections();
    }
    halt();
  }

  private void halt() {
    if (isUp()) {
      world.record(~node);
      monotonic.setStopped(false);
      process().die();
    }
  }

  /** Cuts the power: each unsynced write is dropped, torn or kept. */
  public void crash() {
    halt();
    poweredOff = true;
    disk.losePower();
  }

  /** Freezes the process. Its timers, jobs and messages wait, while time goes on. */
  public void pause() {
    if (isUp()) {
      process().pause();
    }
  }

  /** Freezes the process and lets it run in turn, as a host does that has too little to give. */
  public Cancellable starve(long stoppedMicros, long runningMicros) {
    long firstMicros = random.nextLong(stoppedMicros + runningMicros);
    return new Hiccups(this, firstMicros, () -> stoppedMicros, () -> runningMicros);
  }

  /** As {@link #pause}, for a whole virtual machine: its monotonic clock stands still too. */
  public void suspend() {
    pause();
    monotonic.setStopped(isUp());
  }

  public void resume() {
    monotonic.setStopped(false);
    if (isUp()) {
      process().resume();
    }
  }

  /**
   * The machine hangs, and another with an empty disk takes its name. That one is not yet started.
   * The old process stays as it is, with its own disk, until {@link #wakeReplaced}.
   */
  public void replace() {
    endReplaced();
    pause();
    replaced = process;
    process = null;
    disk = new SimulatedDisk(random.split(), world::record);
  }

  /** The replaced process goes on. For those nodes, it is the one that has this machine's name. */
  public void wakeReplaced(IntPredicate itsSide) {
    besideReplaced = itsSide;
    if (replaced != null) {
      replaced.resume();
    }
  }

  public boolean isReplacedProcessAlive() {
    return replaced != null && replaced.isAlive();
  }

  public void endReplaced() {
    besideReplaced = other -> false;
    if (replaced != null) {
      replaced.die();
    }
  }

  /** The process with which another node exchanges messages under this name. It may be dead. */
  @Nullable SimulatedProcess processFor(int other) {
    return besideReplaced.test(other) ? replaced : process;
  }

  /** Whether there is a process, paused or not. */
  public boolean isUp() {
    return process != null && process.isAlive();
  }

  public boolean isPaused() {
    return isUp() && process().isPaused();
  }

  /** The latest process's host. Work given to its loops dies with that process. */
  public Host host() {
    return findHost().orElseThrow(() -> new IllegalStateException("It has never been started."));
  }

  /** The same, but empty if the machine has never been started. */
  public Optional<Host> findHost() {
    return Optional.ofNullable(process == null ? replaced : process);
  }

  @Nullable SimulatedProcess latestProcess() {
    return process;
  }

  boolean runs(SimulatedProcess some) {
    return process == some;
  }

  /** Always 0 in a world without {@link CostModel}. */
  public long used(MachineUsage usage) {
    return used[usage.ordinal()];
  }

  /** The longest that a task has waited for its thread since the last call of this method. */
  public long takeLongestWaitMicros() {
    long longest = longestWaitMicros;
    longestWaitMicros = 0;
    return longest;
  }

  void use(MachineUsage usage, long amount) {
    used[usage.ordinal()] += amount;
  }

  void waited(long micros) {
    longestWaitMicros = Math.max(longestWaitMicros, micros);
  }

  private SimulatedProcess process() {
    return requireNonNull(process, "The machine has not been started.");
  }

  Tuning tuning() {
    return tuning;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  long memoryBudget() {
    return memoryBudget;
  }

  /** Mostly next to nothing, as on a real loop, and now and then all that is allowed. */
  long drawLateness() {
    return random.nextLong(1 + (latenessMicros >> (2 * random.nextInt(4))));
  }
}
