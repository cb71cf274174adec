package io.tidemark.testkit.world;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.host.Milestone;
import io.tidemark.host.SavedIdentity;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Loop;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's machines, the network between them and true time, all on the caller's thread. The
 * same seed and the same calls give the same history.
 *
 * <pre>{@code
 * World world = new World(seed, Cluster.standard(3, Settings.DEFAULTS));
 * world.boot(host -> Node.open(host)::receive);
 * world.network().isolate(0);
 * world.machine(1).crash();
 * world.runFor(2 * Micros.SECOND);
 * }</pre>
 */
public final class World {
  /** True time at the start. */
  public static final long EPOCH_MICROS = 1_800_000_000L * Micros.SECOND;

  /** Told when a node halts or throws. By then its process is dead. */
  public interface HaltListener {
    void halted(int node, String reason, Throwable cause);
  }

  /** Told when a window's end has passed a milestone on a node. */
  public interface MilestoneListener {
    void reached(int node, Milestone milestone, long windowEndMicros);
  }

  final EventQueue eventQueue = new EventQueue(EPOCH_MICROS);
  private final long seed;
  private final SplittableRandom random;
  private final List<Consumer<Layout>> layoutListeners = new ArrayList<>();
  private Layout layout;
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final SimulatedNetwork network;
  private final SimulatedStore store;
  private final Loop outside = new Outside();
  private HaltListener haltListener = this::fail;
  private String clusterId = "simulated";
  private BiPredicate<Integer, Layout> adoptionListener = (node, adopted) -> true;
  private MilestoneListener milestoneListener = (node, milestone, windowEnd) -> {};
  private @Nullable CostModel costs;
  private boolean warmingUp;
  private long trace;
  private int foundings;
  private int running = -1;
  private int lastOutsider = -1;

  public World(long seed, Cluster cluster) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    layout = new Layout(cluster);
    store = new SimulatedStore(~seed);
    network = new SimulatedNetwork(this, random.split());
    for (int node = 0; node < cluster.size(); node++) {
      machines.add(new SimulatedMachine(this, node, random.split()));
    }
  }

  /** Makes work take time. Call it before any machine starts. */
  public void charge(@Nullable CostModel prices) {
    costs = prices;
  }

  /** While this is set, code that runs is warm at once, as in a cluster that has run for long. */
  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  boolean isWarmingUp() {
    return warmingUp;
  }

  /** Null while work is free. */
  public @Nullable CostModel costs() {
    return costs;
  }

  /** As {@link #bootEmpty}, but the cluster is founded first, unless it has been booted before. */
  public void boot(NodeProgram program) {
    if (foundings == 0 && machines.stream().allMatch(machine -> machine.findHost().isEmpty())) {
      found();
    }
    bootEmpty(program);
  }

  /** Leaves on each disk what {@code tidemark found} would. The disks must have no identity. */
  public void found() {
    var identity =
        new SavedIdentity(
            SavedIdentity.draw(new SplittableRandom(seed + foundings++)), false, true);
    try {
      for (SimulatedMachine machine : machines) {
        identity.write(machine.disk());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives every machine this program, and starts them all. These first processes are warm. */
  public void bootEmpty(NodeProgram program) {
    machines.forEach(machine -> machine.install(program));
    machines.forEach(machine -> machine.start(true));
  }

  /** The newest layout that any node has adopted. */
  public Layout layout() {
    return layout;
  }

  /**
   * Calls the listener whenever any node adopts a layout, and shows it in {@link #layout} if that
   * agrees.
   */
  public void onAdoption(BiPredicate<Integer, Layout> listener) {
    adoptionListener = listener;
  }

  /** Calls the listener whenever {@link #layout} changes, by which time its machines exist. */
  public void onNewLayout(Consumer<Layout> listener) {
    layoutListeners.add(listener);
  }

  /**
   * Notes that a node has adopted a layout. New members get machines like the first, not started.
   */
  void adopted(int node, Layout newer) {
    if (adoptionListener.test(node, newer) && newer.version() > layout.version()) {
      layout = newer;
      network.grow(layout.cluster());
      while (machines.size() < layout.cluster().size()) {
        machines.add(
            new SimulatedMachine(this, machines.size(), random.split())
                .equippedLike(machines.get(0)));
      }
      layoutListeners.forEach(listener -> listener.accept(newer));
    }
  }

  /** An accepted loss has taken statements away. The members are the same. */
  public void goOnWith(Layout kept) {
    layout = kept;
  }

  public String clusterId() {
    return clusterId;
  }

  /** Processes that start from now on take themselves for members of another cluster. */
  public void setClusterId(String id) {
    clusterId = id;
  }

  public SimulatedMachine machine(int node) {
    return machines.get(node);
  }

  /**
   * A machine that is no member, such as a gateway's. It has a number below -1, is not among {@link
   * #machines}, and reaches nodes only by a {@link SimulatedConnection}.
   */
  public SimulatedMachine newOutsider(SplittableRandom ownRandom) {
    return new SimulatedMachine(this, --lastOutsider, ownRandom);
  }

  public List<SimulatedMachine> machines() {
    return Collections.unmodifiableList(machines);
  }

  /** The nodes use it if the setting {@code cold} is set, to whatever URL. */
  public SimulatedStore store() {
    return store;
  }

  public SimulatedNetwork network() {
    return network;
  }

  /** For the script's own choices. The machines and the network draw from other streams. */
  public SplittableRandom random() {
    return random;
  }

  /** A loop for clients and scripts. It never fails, its timers are exact and its time is true. */
  public Loop loop() {
    return outside;
  }

  /** True time. */
  public long nowMicros() {
    return eventQueue.nowMicros();
  }

  /**
   * Lets a long time pass at no cost. Nothing runs and no message moves meanwhile, but all clocks
   * go on, so whatever is wrong at this moment has then been wrong for that long.
   */
  public void skip(long micros) {
    eventQueue.skip(micros);
  }

  /** All that {@link #skip} has let pass. It does not count towards {@link #runFor}. */
  public long skippedMicros() {
    return eventQueue.skippedMicros();
  }

  public void runFor(long micros) {
    runUntil(() -> false, micros);
  }

  /** Asks {@code done} after every task. Returns false if the time ran out first. */
  public boolean runUntil(BooleanSupplier done, long limitMicros) {
    long limit = nowMicros() - skippedMicros() + limitMicros;
    while (!done.getAsBoolean()) {
      if (!eventQueue.step(limit + skippedMicros())) {
        return done.getAsBoolean();
      }
    }
    return true;
  }

  /** Until this is called, a halt is thrown at whoever runs the world. */
  public void onHalt(HaltListener listener) {
    haltListener = listener;
  }

  public void onMilestone(MilestoneListener listener) {
    milestoneListener = listener;
  }

  /** The node whose code is running, or -1. */
  public int running() {
    return running;
  }

  /** A hash of every message, disk write, start and stop so far, and of when each happened. */
  public long trace() {
    return trace;
  }

  /** Adds something that happened to the {@link #trace}. */
  public void record(long fact) {
    trace = (Long.rotateLeft(trace, 23) + fact + nowMicros()) * 0x9E3779B97F4A7C15L;
  }

  void running(int node) {
    running = node;
  }

  void reached(int node, Milestone milestone, long windowEndMicros) {
    milestoneListener.reached(node, milestone, windowEndMicros);
  }

  void halted(int node, String reason, Throwable cause) {
    haltListener.halted(node, reason, cause);
  }

  private void fail(int node, String reason, Throwable cause) {
    throw new AssertionError(
        "Node %d halted %d ms into the run: %s"
            .formatted(node, (nowMicros() - EPOCH_MICROS) / 1000, reason),
        cause);
  }

  private final class Outside implements Loop {
    @Override
    public long nowMicros() {
      return eventQueue.nowMicros();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public Cancellable schedule(long delayMicros, Runnable task) {
      SimulatedTimer timer = new SimulatedTimer(null, null, task);
      eventQueue.at(nowMicros() + Math.min(delayMicros, Micros.NEVER), timer);
      return timer;
    }
  }
}
