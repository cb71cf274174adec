package io.tidemark.simulator;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.history.cold.ColdStatus;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.ForwardingHost;
import io.tidemark.host.Host;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.Tuning;
import io.tidemark.node.Node;
import io.tidemark.query.Answer;
import io.tidemark.query.Query;
import io.tidemark.recovery.identity.ClusterDescription;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.Status;
import io.tidemark.simulator.check.Promise;
import io.tidemark.simulator.check.SimulatedCluster;
import io.tidemark.simulator.fault.RandomDraws;
import io.tidemark.testkit.oracle.Oracle;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Cancellable;
import io.tidemark.time.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores a seed's cluster from its cold store into a second world, while the cluster goes on
 * under its faults. The rehearsal must change none of its parent's objects, and must keep giving
 * the finals that the parent had then, whatever that uploads, removes or gives up later.
 *
 * <p>It sees the parent's objects as they are, but none of the store's troubles. Its own objects
 * lie apart, so the seed's story is the same with it and without.
 */
final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final long LIMIT_MICROS = 60 * Micros.SECOND;
  private static final int CHECKED_EVENTS = 20;

  private record HostWithStore(Host real, Optional<ObjectStore> coldStore)
      implements ForwardingHost {}

  private final SimulatedCluster live;
  private final int parent;
  private final RandomDraws draws;
  private final World world;
  private final Oracle oracle;
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private Cancellable running = Cancellable.NOTHING;

  private Rehearsal(SimulatedCluster live, int parent, RandomDraws draws) {
    this.live = live;
    this.parent = parent;
    this.draws = draws;
    Cluster founding = live.world().layout().founding();
    Map<String, String> settings = founding.settings().toMap();
    settings.put("keep", draws.pick(List.of("0", "0", "10s")));
    world =
        new World(
            draws.random().nextLong(),
            new Cluster(founding.members(), founding.regions(), Settings.of(settings)));
    oracle = new Oracle(founding.settings(), live.replication().events());
  }

  /** Empty if the store does not describe the cluster yet. No time passes for the parent. */
  static Optional<Rehearsal> begin(SimulatedCluster live, RandomDraws draws) {
    SimulatedStore store = live.world().store().asWritten();
    return ColdStore.identitiesIn(store).stream()
        .filter(identity -> ClusterDescription.in(store, identity).isPresent())
        .findFirst()
        .map(parent -> new Rehearsal(live, parent, draws).restore());
  }

  private Rehearsal restore() {
    LOG.info("A restore is rehearsed, with {}", world.layout().settings().toMap());
    world.runFor(live.world().nowMicros() - world.nowMicros());
    Tuning tuning = live.world().machine(0).host().tuning();
    world.machines().forEach(machine -> machine.setTuning(tuning));
    var store = Optional.<ObjectStore>of(new SharedStore());
    world.bootEmpty(
        host -> {
          Node node = Node.open(new HostWithStore(host, store));
          nodes.put(host.self(), node);
          return node::receive;
        });
    world.runFor(Micros.SECOND);
    node(0)
        .foundAgain(
            requireNonNull(node(0).status().foundCode()), NamedStore.anyWith(parent), any -> {});
    var telling = new DiskLoss.Telling(true, 1, Set.of(), parent);
    Cancellable command =
        world
            .loop()
            .every(
                Micros.SECOND,
                () ->
                    node(0)
                        .considerGone(
                            Set.of(), DiskLoss.Declaration.ACCEPT_LOSS, telling, any -> {}));
    await("be whole", this::missing);
    command.cancel();
    checkAnswers();
    // It is idle, so it need not keep up.
    running = live.world().loop().every(Micros.SECOND, () -> world.runFor(Micros.SECOND / 4));
    return this;
  }

  /** Call it once the parent has healed. */
  void end() {
    running.cancel();
    if (draws.oneIn(2)) {
      world.machines().forEach(SimulatedMachine::crash);
      // A cluster that loses its only disk needs another restore.
      if (nodes.size() > 1) {
        world.machine(draws.below(nodes.size())).disk().wipe();
      }
      world.machines().forEach(SimulatedMachine::start);
    }
    long nowMicros = world.nowMicros();
    await("upload", () -> unstored(nowMicros));
    await("be whole", this::missing);
    checkAnswers();
  }

  private void checkAnswers() {
    Settings settings = world.layout().settings();
    List<Event> events = live.replication().events();
    for (int i = 0; i < Math.min(CHECKED_EVENTS, events.size()); i++) {
      Event event = draws.pick(events);
      long window = event.savedStamp().window(settings.windowMicros());
      int partition = world.layout().partitionOf(event.key());
      var query = new Query.KeyResult(partition, event.key(), window);
      int owner = draws.pick(world.layout().owners(partition));
      await("answer " + query, () -> objectionsTo(query, ask(owner, query)));
    }
  }

  /** A wrong final ends the seed at once. */
  private List<Answer> objectionsTo(Query.KeyResult query, Answer answer) {
    if (answer instanceof Answer.OneResult one) {
      Promise.REHEARSAL_APART.require(
          one.result().totalsStatus() != Status.FINAL
              || one.result().totals().equals(oracle.totals(query.key(), query.window())),
          "the rehearsal gives %s for %s",
          one,
          query);
      return List.of();
    }
    boolean mayBeRemoved =
        world.layout().settings().keepMicros() + live.world().layout().settings().keepMicros() > 0;
    return (answer instanceof Answer.Removed && mayBeRemoved)
            || answer instanceof Answer.BeforeStart
            || query.window() > world.nowMicros()
        ? List.of()
        : List.of(answer);
  }

  private Answer ask(int owner, Query query) {
    List<Answer> answers = new ArrayList<>();
    node(owner).querySender().ask(owner, query, 0, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 10 * Micros.SECOND);
    return answers.isEmpty() ? new Answer.Unavailable("No answer has come.") : answers.get(0);
  }

  private List<?> missing() {
    return nodes.values().stream()
        .map(Node::status)
        .filter(status -> !status.whole())
        .map(status -> List.of(status.notReady(), status.copies().missing()))
        .toList();
  }

  private List<ColdStatus> unstored(long micros) {
    return nodes.values().stream()
        .map(node -> node.status().cold().orElseThrow())
        .filter(cold -> cold.storedBeforeMicros() < micros || !cold.problems().isEmpty())
        .toList();
  }

  private void await(String goal, Supplier<List<?>> objections) {
    long deadlineMicros = world.nowMicros() + LIMIT_MICROS;
    for (List<?> left = objections.get(); !left.isEmpty(); left = objections.get()) {
      Promise.REHEARSAL_APART.require(
          world.nowMicros() < deadlineMicros, "waited 60 s for a rehearsal to %s: %s", goal, left);
      world.runFor(Micros.SECOND / 2);
    }
  }

  private Node node(int number) {
    return requireNonNull(nodes.get(number));
  }

  private final class SharedStore implements ObjectStore {
    private final SimulatedStore own = new SimulatedStore(0);
    private final String parents = ColdStore.folderOf(parent);

    @Override
    public boolean create(String name, byte[] content, int length) {
      return forWriting(name).create(name, content, length);
    }

    @Override
    public void delete(String name) {
      forWriting(name).delete(name);
    }

    private ObjectStore forWriting(String name) {
      Promise.REHEARSAL_APART.require(!name.startsWith(parents), "a rehearsal changes %s", name);
      return own;
    }

    @Override
    public Optional<byte[]> read(String name, long offset, int maxBytes) {
      return forReading(name).read(name, offset, maxBytes);
    }

    @Override
    public List<String> list(String prefix, int limit) {
      return prefix.isEmpty()
          ? Stream.concat(Stream.of(parents), own.list("", limit).stream()).sorted().toList()
          : forReading(prefix).list(prefix, limit);
    }

    private ObjectStore forReading(String name) {
      return name.startsWith(parents) ? live.world().store().withoutTroubles() : own;
    }
  }
}
