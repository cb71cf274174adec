package io.tidemark.server.launch;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.host.ClockSource;
import io.tidemark.host.ContainedFailure;
import io.tidemark.host.ForkJoin;
import io.tidemark.host.ForwardingNetwork;
import io.tidemark.host.Host;
import io.tidemark.host.LinkHealth;
import io.tidemark.host.MemoryBudget;
import io.tidemark.host.Network;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.RunResources;
import io.tidemark.host.Timing;
import io.tidemark.host.Tuning;
import io.tidemark.host.Worker;
import io.tidemark.server.runtime.CurrentLayout;
import io.tidemark.server.runtime.FolderDisk;
import io.tidemark.server.runtime.HaltHandler;
import io.tidemark.server.runtime.NettyLoop;
import io.tidemark.server.runtime.PoolWorker;
import io.tidemark.server.runtime.ReadShare;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.server.runtime.ViewPacer;
import io.tidemark.server.transport.PeerSetup;
import io.tidemark.time.Loop;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real world, as one run of a node's engine sees it. */
final class ServerHost implements Host {

  private static final Logger LOG = LoggerFactory.getLogger(ServerHost.class);

  /** What does not shrink with the heap: classes' data, connections, and the collector's needs. */
  private static final long RESERVED_HEAP_BYTES = 48 << 20;

  /** What a partition takes that no spill frees. One without events was measured at 27 KB. */
  private static final long PARTITION_BYTES = 32 << 10;

  /** So much of the heap may that be, for all partitions. */
  private static final long MOST_PARTITIONS_PERCENT = 55;

  private final ProcessContext shared;
  private final int self;
  private final String commandOptions;
  private final Network transport;
  private final NettyLoop loop;
  private final ViewPacer viewPacer;
  private final Map<Integer, NettyLoop> ownerLoops = new ConcurrentHashMap<>();
  private final ForwardingNetwork network;
  private final FolderDisk disk;
  private final ClockSource clock;
  private final HaltHandler halt;
  private long quietUntilMicros = Long.MIN_VALUE;
  private final RunResources resources;
  private final Tuning tuning;

  private final CurrentLayout layout;
  private final Runnable restart;
  private volatile boolean stopped;

  ServerHost(
      ProcessContext shared,
      PeerSetup setup,
      Network transport,
      FolderDisk disk,
      ClockSource clock,
      Runnable restart) {
    this.restart = restart;
    this.shared = shared;
    layout = setup.layout();
    this.disk = disk;
    this.clock = clock;
    self = setup.self();
    SecurityConfig security = shared.file().security();
    commandOptions =
        "--url "
            + setup.addresses().client(self).url(security != null)
            + (security == null ? "" : " --ca " + security.authority());

    this.transport = transport;
    // What a stopped engine had under way fails, since it has lost its disk.
    halt =
        (reason, cause) -> {
          if (!stopped) {
            setup.halt().halt(reason, cause);
          }
        };
    loop = new NettyLoop(setup.thread(), halt);
    viewPacer = new ViewPacer(loop);
    Settings settings = layout().settings();
    long heapBytes =
        heapBesidePartitions(layout(), Runtime.getRuntime().maxMemory(), shared.nodes());
    tuning = Tuning.forHeap(heapBytes / shared.nodes());
    MemoryBudget memory = memory(settings, heapBytes, shared.nodes());
    resources = RunResources.withSecretSeeds(setup.counters(), memory);
    network = new ForwardingNetwork(this, transport);
    long memoryBudgetBytes = memory.ceilingBytes(MemoryBudget.Use.STATE);
    if (settings.memoryBytes() > memoryBudgetBytes) {
      LOG.warn(
          "memory_mb is more than this node's heap can spare, so it spills at {} MB. Raise -Xmx for more.",
          memoryBudgetBytes >> 20);
    }
  }

  @Override
  public Layout layout() {
    return layout.get();
  }

  @Override
  public void adopt(Layout newer) {
    layout.adopt(newer);
    fitToPartitions(memory(), layout(), Runtime.getRuntime().maxMemory(), shared.nodes());
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Loop ownerLoop(int index) {
    return ownerLoops.computeIfAbsent(
        index, key -> new NettyLoop(shared.threads().nextOwnerLoop(), halt));
  }

  @Override
  public ForkJoin forkJoin() {
    return shared.threads().forkJoin();
  }

  /** Drops every task of the engine from now on. */
  void stop() {
    stopped = true;
    loop.stop();
    ownerLoops.values().forEach(NettyLoop::stop);
  }

  @Override
  public ForwardingNetwork network() {
    return network;
  }

  @Override
  public LinkHealth linkHealth() {
    return transport.health();
  }

  @Override
  public String commandOptions() {
    return commandOptions;
  }

  @Override
  public String clusterId() {
    return shared.file().id();
  }

  @Override
  public Tuning tuning() {
    return tuning;
  }

  @Override
  public FolderDisk disk() {
    return disk;
  }

  @Override
  public Optional<ObjectStore> coldStore() {
    return shared.coldStore();
  }

  @Override
  public Worker worker(String name, Loop replyOn) {
    return new PoolWorker(name, shared.threads().blocking(), replyOn, halt);
  }

  @Override
  public Runnable beginRead() {
    return ReadShare.OF_PROCESS.begin();
  }

  @Override
  public Runnable beginViewRead() {
    return viewPacer.beginRead();
  }

  @Override
  public Runnable beginViewWork(boolean keepsUp) {
    return viewPacer.begin(keepsUp);
  }

  /** Readers and views try again, so not every failure gets its stack into the log. */
  @Override
  public synchronized void contained(ContainedFailure failure) {
    long now = loop().nowMicros();
    if (now >= quietUntilMicros) {
      quietUntilMicros = now + Timing.GIVE_UP_MICROS;
      LOG.error("{} The node goes on.", failure.getMessage(), failure.getCause());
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

  /** Throws if the partitions would leave the nodes of this process too little to work with. */
  static void requireHeap(Layout layout, long heapBytes, int nodes) {
    long partitions = nodes * mostPartitions(layout);
    if (partitions * PARTITION_BYTES > heapBytes / 100 * MOST_PARTITIONS_PERCENT) {
      throw new SetupException(
          "A heap of %d MB is too small to compute %d partitions. Give the process more, such as TIDEMARK_JAVA_OPTS=-Xmx%dm."
              .formatted(heapBytes >> 20, partitions, (4 * partitions * PARTITION_BYTES) >> 20));
    }
  }

  static long heapBesidePartitions(Layout layout, long heapBytes, int nodes) {
    // An engine that starts again may have more partitions than its process was started with.
    return heapBytes
        - Math.min(
            nodes * mostPartitions(layout) * PARTITION_BYTES,
            heapBytes / 100 * MOST_PARTITIONS_PERCENT);
  }

  /** A node gets more partitions when its cluster shrinks, and they leave less for the budget. */
  static void fitToPartitions(MemoryBudget memory, Layout layout, long heapBytes, int nodes) {
    long besideBytes = heapBesidePartitions(layout, heapBytes, nodes);
    memory.resize(
        totalBytes(besideBytes, nodes),
        mostStateBytes(layout.settings(), besideBytes, nodes),
        Tuning.forHeap(besideBytes / nodes));
  }

  /** Of any one node, since one that joins has none yet. */
  private static long mostPartitions(Layout layout) {
    int[] owned = new int[layout.cluster().size()];
    for (int partition = 0; partition < layout.partitions(); partition++) {
      for (int owner : layout.owners(partition)) {
        owned[owner]++;
      }
    }
    return Arrays.stream(owned).max().orElse(0);
  }

  /**
   * The nodes of a process share two thirds of its heap, and less of a small one: the rest is room
   * for garbage. Their partitions get at most half of it, or less if {@code memory_mb} says so.
   */
  static MemoryBudget memory(Settings settings, long heapBytes, int nodes) {
    return new MemoryBudget(
        totalBytes(heapBytes, nodes),
        mostStateBytes(settings, heapBytes, nodes),
        Tuning.forHeap(heapBytes / nodes));
  }

  private static long totalBytes(long heapBytes, int nodes) {
    long spareBytes = Math.max(heapBytes / 3, (heapBytes - RESERVED_HEAP_BYTES) / 4 * 3);
    return Math.min(heapBytes / 3 * 2, spareBytes) / nodes;
  }

  private static long mostStateBytes(Settings settings, long heapBytes, int nodes) {
    long wantedBytes = settings.memoryBytes() > 0 ? settings.memoryBytes() : Long.MAX_VALUE;
    return Math.min(wantedBytes, heapBytes / 2 / nodes);
  }

  @Override
  public void halt(String reason, Throwable cause) {
    halt.halt(reason, cause);
  }

  @Override
  public void restart() {
    restart.run();
  }
}
