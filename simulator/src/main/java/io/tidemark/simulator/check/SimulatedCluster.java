package io.tidemark.simulator.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.GatewayStatus;
import io.tidemark.history.Ranges;
import io.tidemark.history.SeriesId;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.ReplacedException;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.UnusableFolderException;
import io.tidemark.lane.Lane;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.node.GracefulShutdown;
import io.tidemark.node.Node;
import io.tidemark.node.NodeStatus;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.QuerySender;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.recovery.loss.LossStore;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production nodes on a world's machines, each watched from the moment that it starts. */
public final class SimulatedCluster {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final long CLIENT_DELAY_MICROS = Micros.MILLI;
  private static final long FEW_RECORDS_BYTES = 512;

  /** How often a node that has lost data is asked whether it has got it back. */
  public static final long LOOK_AGAIN_MICROS = 250 * Micros.MILLI;

  private final World world;
  private final Set<Node> saidGoodbye = new HashSet<>();

  private final ReaderLinks readers = new ReaderLinks(this);

  private final FaultAllowances allowances = new FaultAllowances();
  private final ReplicationChecker replication;
  private final ReceiptChecker receipts;
  private final AnswerChecker answers;
  private final LossChecker losses;
  private final ChangeChecker changes;
  private final ViewChecker views;
  private final Map<Integer, Node> nodes = new HashMap<>();

  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final List<Host> processes = new ArrayList<>();
  private boolean opening;

  /** The nodes whose disks have not been through a whole start since they were empty. */
  private final Set<Integer> inFirstStart = new HashSet<>();

  private final ClockTrustMonitor clockWatch;

  public SimulatedCluster(World world) {
    this.world = world;
    replication = new ReplicationChecker(world, allowances);
    receipts = new ReceiptChecker(world, replication, allowances, gateways);
    losses = new LossChecker(world, replication);
    answers = new AnswerChecker(world, replication, losses);

    changes = new ChangeChecker(world);
    views = new ViewChecker(world, replication, losses, changes);
    clockWatch = new ClockTrustMonitor(world, allowances);
    world.onHalt(this::requireCause);
  }

  /** Short segments and absences let a short run come to what would take a long one. */
  public void boot(long segmentBytes) {
    world.boot(host -> open(host, segmentBytes));
  }

  /** The nodes wait for an operator to found the cluster. */
  public void bootEmpty(long segmentBytes) {
    world.bootEmpty(host -> open(host, segmentBytes));
  }

  public World world() {
    return world;
  }

  public int size() {
    return world.machines().size();
  }

  /** Adds a gateway's machine, not yet started. It draws only from {@code random}. */
  public SimulatedGateway addGateway(int region, SplittableRandom random) {
    gateways.add(new SimulatedGateway(this, gateways.size(), region, random));
    return gateways.get(gateways.size() - 1);
  }

  public List<SimulatedGateway> gateways() {
    return Collections.unmodifiableList(gateways);
  }

  /** What the node's latest process knows of its gateways. */
  public List<GatewayStatus> gatewaysOf(int node) {
    return process(node).gateways().status();
  }

  /** How many processes have started so far. */
  public int starts() {
    return processes.size();
  }

  /** What all processes so far have counted. */
  public long count(ToLongFunction<Counters> counter) {
    return processes.stream().map(Host::counters).mapToLong(counter).sum();
  }

  public FaultAllowances allowances() {
    return allowances;
  }

  public ReplicationChecker replication() {
    return replication;
  }

  public ReceiptChecker receipts() {
    return receipts;
  }

  public LossChecker losses() {
    return losses;
  }

  public ChangeChecker changes() {
    return changes;
  }

  public ViewChecker views() {
    return views;
  }

  public AnswerChecker answers() {
    return answers;
  }

  /** A client's call. It waits while the node is paused, and is lost if the process ends first. */
  public void call(int node, Consumer<? super Node> call) {
    SimulatedMachine machine = world.machine(node);
    if (machine.isUp()) {
      Node process = nodes.get(node);
      machine.host().loop().schedule(CLIENT_DELAY_MICROS, () -> call.accept(process));
    }
  }

  /** Has one node remove finals by itself, as one of 0.3.0 with a short {@code keep} did. */
  public void removeOldFinals(int node) {
    call(
        node,
        service -> {
          long time = service.status().frontier() - world.layout().settings().recomputeMicros();
          allowances.keepsOnlyFrom(node, time);
          process(node).owner().removeBefore(time);
        });
  }

  /** Sends a batch. The receipts are checked as the node gives them, and then passed on. */
  public void submit(int node, List<Event> batch, Consumer<Receipts> done) {
    EventWriter events = new EventWriter(256);
    batch.forEach(events::add);
    call(
        node,
        service ->
            service.submit(events.batch(), receipts.arrived(node, batch).andThen(toClient(done))));
  }

  /** A client that asks through this node, or else straight from this node's region. */
  public HedgedReads reads(int node, boolean direct) {
    int region = world.layout().cluster().region(node);
    QuerySender sender = direct ? readers.from(region) : querySender(node);
    return new HedgedReads(world::layout, region, sender, world.loop());
  }

  /** A node that runs tells its clients at once. The real one does so with its next answer. */
  boolean callsImpaired(int judge, int node) {
    return nodes.containsKey(judge)
        && world.machine(judge).isUp()
        && nodes.get(judge).failureDetector().isImpaired(node);
  }

  boolean hasSaidGoodbye(int node) {
    return saidGoodbye.contains(nodes.get(node));
  }

  /** Asks owners through one node. Every answer is checked, even one that nobody waits for. */
  public QuerySender querySender(int via) {
    return readers.through(via);
  }

  /**
   * Has the machine's process hand its work over and end. Returns what ends that process at once.
   */
  public Runnable shutDown(SimulatedMachine machine) {
    Node process = nodes.get(machine.node());
    if (process == null) {
      return () -> {};
    }
    Runnable kill =
        () -> {
          if (machine.isUp() && nodes.get(machine.node()) == process) {
            machine.kill();
          }
        };
    saidGoodbye.add(process);
    machine
        .findHost()
        .ifPresent(
            host ->
                host.loop()
                    .schedule(
                        GracefulShutdown.ANSWERING_MICROS, () -> readers.sendAway(machine.node())));
    call(machine.node(), running -> process.shutDown(() -> world.loop().execute(kill)));
    return kill;
  }

  Node process(int node) {
    return requireNonNull(nodes.get(node), "The node has never been started.");
  }

  /** Of the node's latest process. */
  public NodeStatus status(int node) {
    return process(node).status();
  }

  /** As {@link Node#leftToColdStore}, of the node's latest process. */
  public Ranges leftToColdStore(int node, SeriesId id) {
    return process(node).leftToColdStore(id);
  }

  /** Whether every member runs, and says that it is whole. */
  public boolean isWhole() {
    return IntStream.of(world.layout().members()).allMatch(this::saysWhole);
  }

  private boolean saysWhole(int node) {
    SimulatedMachine machine = world.machine(node);
    return machine.isUp() && !machine.isPaused() && status(node).whole();
  }

  /**
   * The guarantees let the next disk be lost once every node is whole. The simulation also takes
   * this node's word alone, if it has shown all its logs.
   */
  private void noteWhetherWhole(Host host) {
    int node = host.self();
    if (world.machine(node).host() == host
        && allowances.countsAsLost(node)
        && (allowances.isDamaged(node) ? isWhole() : saysWhole(node))) {
      allowances.saidWhole(node);
    }
  }

  /** Ends the allowance for a running node's damage once it has shown all its logs. */
  public void expectRepairWithoutRestart(int node) {
    Host host = world.machine(node).host();
    whenWhole(node, allowances.repairing(node));
    host.loop().every(LOOK_AGAIN_MICROS, () -> noteWhetherWhole(host));
  }

  /** Why the node is not ready; nothing if it is. */
  public List<String> notReady(int node) {
    return world.machine(node).isUp() ? process(node).status().notReady() : List.of("it is down");
  }

  /** The running nodes that compute a partition, be they its owners or not. */
  public int[] computing(int partition) {
    return IntStream.range(0, size())
        .filter(
            node ->
                world.machine(node).isUp()
                    && nodes.containsKey(node)
                    && process(node).owner().partitions().contains(partition))
        .toArray();
  }

  /** What the node's archives lack, and the partitions that it computes or stores needlessly. */
  public List<String> archiveFaults(int node) {
    SimulatedMachine machine = world.machine(node);
    if (!machine.isUp()) {
      return List.of("it is down");
    }
    List<String> faults = new ArrayList<>(process(node).owner().missingHistory());
    for (int partition = 0; partition < world.layout().partitions(); partition++) {
      int[] owners = world.layout().owners(partition);
      boolean isLeftOver = IntStream.of(owners).noneMatch(owner -> owner == node);
      if (isLeftOver
          && (process(node).owner().partitions().contains(partition)
              || hasFilesOf(machine, SeriesId.archive(partition)))) {
        faults.add("It still has partition " + partition + ".");
      }
    }
    return faults;
  }

  private boolean hasFilesOf(SimulatedMachine machine, SeriesId series) {
    long keptFromMicros = world.layout().settings().keptFrom(world.nowMicros());
    Node node = process(machine.node());
    return machine.disk().paths().stream()
        .filter(path -> path.startsWith(series.folder() + "/"))
        .anyMatch(path -> !ReleasedSeries.mayKeep(path, node.startOf(series), keptFromMicros));
  }

  /** How many committed entries the node's copies lack, of those that are still kept. */
  public long entriesToCopy(int node) {
    return process(node).lanes().all().stream()
        .flatMapToLong(
            copy ->
                LongStream.rangeClosed(copy.oldest().after() + 1, copy.committed())
                    .filter(number -> !copy.has(number)))
        .count();
  }

  /** What the node says that its lanes lack, and the chunks that it keeps needlessly. */
  public List<String> historyFaults(int node) {
    SimulatedMachine machine = world.machine(node);
    if (!machine.isUp()) {
      return List.of("it is down");
    }
    List<String> faults = new ArrayList<>(process(node).lanes().missingHistory());
    for (int lane = 0; lane < world.layout().cluster().size(); lane++) {
      if (IntStream.of(world.layout().holders(lane)).noneMatch(holder -> holder == node)
          && hasFilesOf(machine, SeriesId.lane(lane))) {
        faults.add("It still has chunks of lane " + lane + ".");
      }
    }
    return faults;
  }

  /** Calls back once the node's present process has caught up and shown all its log copies. */
  public void whenWhole(int node, Runnable whole) {
    Host host = world.machine(node).host();
    FencedLanes lanes = process(node).lanes();
    host.loop()
        .schedule(
            LOOK_AGAIN_MICROS,
            () -> {
              if (lanes.all().stream().allMatch(Lane::caughtUp)
                  && votesWhereItShould(node, lanes)) {
                replication.inspect(host, lanes, whole);
              } else {
                whenWhole(node, whole);
              }
            });
  }

  /**
   * A stand-in whose disk was emptied does not itself know which lanes count on it. The lane of a
   * node that was removed while it was joining has saved nothing, and counts on nobody.
   */
  private boolean votesWhereItShould(int node, FencedLanes lanes) {
    return IntStream.range(0, world.layout().cluster().size())
        .filter(
            lane -> world.layout().holders(lane).length > 0 || !replication.events(lane).isEmpty())
        .filter(
            lane ->
                IntStream.concat(
                        IntStream.of(replication.holders(lane)),
                        IntStream.of(world.layout().holders(lane)))
                    .anyMatch(holder -> holder == node))
        .mapToObj(lanes::get)
        .allMatch(copy -> copy != null && copy.caughtUp());
  }

  /** To be called when clocks have begun to lie. */
  public void clocksChanged() {
    clockWatch.look();
  }

  /** Holds all the receipts and answers against the logs. */
  public void checkResults() {
    world.runUntil(replication::isUpToDate, Micros.SECOND);
    Oracle oracle = new Oracle(world.layout().settings(), replication.events());
    receipts.compareWithLogs(oracle);
    Oracle forFinals = new Oracle(world.layout().settings(), withoutRevived());
    answers.compareWith(forFinals, oracle);
    views.compareWith(forFinals, oracle);
    replication.requireNoNumberUsedTwice();
    for (int node : world.layout().members()) {
      Promise.MEMBERS_AGREE.require(
          world.machine(node).findHost().filter(host -> changes.isGivenUp(host.layout())).isEmpty(),
          "node %d still has a statement that was given up",
          node);
    }
    for (Host process : processes) {
      Promise.DAMAGE_IS_REAL.require(
          process.counters().get(Counter.ARCHIVE_REBUILDS) == 0
              || allowances.mayHaveDamagedFinals(process.self()),
          "node %d threw away stored finals that nothing had harmed",
          process.self());
    }
    for (Counter alarm : List.of(Counter.DIGEST_MISMATCHES, Counter.MALFORMED_MESSAGES)) {
      Map<Integer, Long> raised = new HashMap<>();
      processes.forEach(
          process -> raised.merge(process.self(), process.counters().get(alarm), Long::sum));
      raised.forEach(
          (node, times) ->
              Promise.NO_ALARMS.require(
                  times <= allowances.allowed(alarm, node),
                  "node %d counted %d %s",
                  node,
                  times,
                  alarm));
    }
  }

  /**
   * A salvage may revive a deposed leader's copies, since nobody can tell any more that they were
   * never committed. Their windows are then incomplete, but were rightly final without them.
   */
  private List<Event> withoutRevived() {
    Set<Event> revived = replication.backdatedEvents();
    revived.removeIf(receipts::hasReceipt);
    return replication.events().stream().filter(copy -> !revived.contains(copy)).toList();
  }

  private NodeProgram.Receiver open(Host host, long segmentBytes) throws IOException {
    int self = host.self();

    processes.add(host);
    opening = true;
    nodes.remove(self);
    clockWatch.starting(self);
    allowances.starts(self, world.nowMicros());
    if (!hasJournal(self)) {
      inFirstStart.add(self);
    }
    nodes.put(self, Node.open(host, segmentBytes));
    inFirstStart.remove(self);
    opening = false;
    changes.started(self, nodes.get(self).lossRecords(), host.layout());
    replication.watch(host, nodes.get(self).lanes());
    MemoryMonitor.watch(host, replication::largestEntryBytes);
    if (allowances.isDamaged(self)) {
      whenWhole(self, allowances.repairing(self));
    }
    if (allowances.countsAsLost(self)) {
      host.loop().every(LOOK_AGAIN_MICROS, () -> noteWhetherWhole(host));
    }
    Node node = nodes.get(self);
    return new NodeProgram.Receiver() {
      @Override
      public void receive(int from, byte[] message) {
        if (from >= host.layout().cluster().size()) {
          greet(node, from);
        }
        node.receive(from, message);
      }

      @Override
      public void connectionLost(int peer) {
        node.connectionLost(peer);
      }
    };
  }

  /**
   * A real connection begins with a greeting, by which a node learns of a caller that has joined.
   */
  private void greet(Node node, int caller) {
    int theirs =
        nodes.containsKey(caller) ? process(caller).foundingIdentity() : SavedIdentity.NONE;
    node.greetedBy(world.layout().cluster().name(caller), theirs);
    Descent descent = nodes.containsKey(caller) ? process(caller).descent() : Descent.UNKNOWN;
    int theirLosses = nodes.containsKey(caller) ? process(caller).lossCount() : 0;
    if ((theirs == node.foundingIdentity() || node.foundingIdentity() == SavedIdentity.NONE)
        && theirLosses >= node.lossCount()
        && node.takesChangesFrom(descent)) {
      node.learn(world.machine(caller).host().layout(), descent);
    }
  }

  <T> Consumer<T> toClient(Consumer<T> client) {
    return value -> world.loop().schedule(CLIENT_DELAY_MICROS, () -> client.accept(value));
  }

  private boolean hasRecordToInstall(int node) {
    try {
      return LossStore.awaitsInstall(
          world.machine(node).disk().snapshot(), world.layout().settings());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasJournal(int node) {
    var paths = world.machine(node).disk().paths();
    return paths.contains("lanes/cluster")
        && paths.stream().anyMatch(path -> path.startsWith("lanes/") && path.endsWith(".log"));
  }

  /**
   * A failed sync is a cause, and so are flipped bytes that only a restart can get past. A start
   * may also be refused if the disk can't be read, or is both full and not yet whole.
   */
  private void requireCause(int node, String reason, Throwable cause) {
    LOG.info("Node {} halts: {}", node, reason);
    if (node < 0) {
      throw new Violation(Promise.NO_HALTS, "a gateway halted: " + reason, cause);
    }
    boolean starting = opening;
    opening = false;
    if (cause instanceof DiskUnavailableException error) {
      boolean needsRoom =
          allowances.wasCorrupted(node)
              || allowances.isCopied(node)
              || (allowances.mayHaveLostEntries() && hasRecordToInstall(node))
              || inFirstStart.contains(node);
      Promise.NO_HALTS.require(
          starting && (needsRoom || !(error.getCause() instanceof SimulatedDisk.NoSpace)),
          "node %d halted: %s %s",
          node,
          reason,
          error.getMessage());
      return;
    }
    if (cause instanceof ReplacedException
        && allowances.wasMislaid(node)
        && reason.startsWith("An operator has")) {
      return;
    }
    if (starting && saysThatNothingIsReadable(cause) && mayHaveNothingReadable(node)) {
      LOG.info("An operator moves the folder of node {} away", node);
      world.machine(node).disk().wipe();
      return;
    }
    // A folder was emptied under a running process, which may first miss any of its files.
    if (nodes.containsKey(node)
        && !world.machine(node).disk().paths().contains("lanes/cluster")
        && (reason.contains("lanes/cluster was deleted") || cause instanceof NoSuchFileException)) {
      return;
    }
    for (Throwable link = cause; link != null; link = link.getCause()) {
      if (link instanceof SimulatedDisk.Failure) {
        return;
      }
    }
    throw new Violation(Promise.NO_HALTS, "node " + node + " halted: " + reason, cause);
  }

  /** Flipped bytes excuse no other refusal, such as one for another format or other settings. */
  private static boolean saysThatNothingIsReadable(Throwable cause) {
    return cause instanceof UnusableFolderException
        && String.valueOf(cause.getMessage()).startsWith("Neither lanes/cluster nor any record");
  }

  /** A few flipped bytes can hit every record only of logs that have hardly begun. */
  private boolean mayHaveNothingReadable(int node) {
    SimulatedDisk disk = world.machine(node).disk();
    long logBytes =
        disk.paths().stream().filter(path -> path.endsWith(".log")).mapToLong(disk::size).sum();
    return allowances.isCorrupt(node) && logBytes <= FEW_RECORDS_BYTES;
  }
}
