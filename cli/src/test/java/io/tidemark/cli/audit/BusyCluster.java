package io.tidemark.cli.audit;

import static io.tidemark.time.Micros.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.EventWriter;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.history.HistoryRequest;
import io.tidemark.history.HistoryService;
import io.tidemark.host.Host;
import io.tidemark.host.ObjectStore;
import io.tidemark.node.Node;
import io.tidemark.query.AlertPosition;
import io.tidemark.query.AlertSubscription;
import io.tidemark.query.Answer;
import io.tidemark.query.HedgedReads;
import io.tidemark.query.Query;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.server.cold.ObjectStores;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.views.sql.SqlChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated cluster in which every node takes five events a second. */
final class BusyCluster {
  final World world;

  /** The nodes that take no events for now. */
  final Set<Integer> idle = new HashSet<>();

  private final Map<Integer, Node> nodes = new HashMap<>();
  private final long segmentBytes;
  private int sent;

  BusyCluster(int size, Map<String, String> settings) {
    this(size, settings, 16 << 10);
  }

  BusyCluster(int size, Map<String, String> settings, long segmentBytes) {
    this.segmentBytes = segmentBytes;
    world = new World(1, Cluster.standard(size, Settings.of(settings)));
    boot();
  }

  /** Starts on the disks of another, with other settings. The disks have that much room. */
  BusyCluster(BusyCluster before, Map<String, String> settings, long freeBytes) {
    world = new World(2, Cluster.standard(before.world.machines().size(), Settings.of(settings)));
    world.setClusterId(before.world.clusterId());
    world.runFor(before.world.nowMicros() - world.nowMicros());
    for (SimulatedMachine machine : world.machines()) {
      machine.disk().rollBackTo(before.world.machine(machine.node()).disk());
      machine.disk().fill(freeBytes);
    }
    sent = before.sent;
    segmentBytes = before.segmentBytes;
    boot();
  }

  private void boot() {
    world.boot(
        host -> {
          Node node = Node.open(host, segmentBytes);
          nodes.put(host.self(), node);
          host.loop()
              .every(
                  200 * MILLI,
                  () -> {
                    if (!idle.contains(host.self())) {
                      submit(node);
                    }
                  });
          return node::receive;
        });
  }

  private void submit(Node node) {
    EventWriter events = new EventWriter(64);
    events.add(Event.authorization("a" + sent++, "m1", 100).withSent(world.nowMicros()));
    node.submit(events.batch(), receipts -> {});
  }

  /** Has the first node save these. */
  void save(EventWriter events) {
    List<Receipts> given = new ArrayList<>();
    world.machine(0).host().loop().execute(() -> nodes.get(0).submit(events.batch(), given::add));
    await(() -> !given.isEmpty());
    assertThat(given.get(0).get(0)).isInstanceOf(Receipt.Saved.class);
  }

  /** Has the cluster agree on that {@code keep}. */
  void setKeep(String keep) {
    propose(0, new MemberChange.Configure(Map.of("keep", keep)));
    await(() -> world.layout().settings().keepMicros() == Micros.parse(keep));
    world.runFor(5_000 * MILLI);
  }

  /** Has every node delete by itself, without the cluster's word, as those of 0.3.0 did. */
  void removeBefore(long lanesMicros, long finalsMicros) {
    nodes.values().forEach(node -> node.lanes().removeBefore(lanesMicros));
    nodes.values().forEach(node -> node.owner().removeBefore(finalsMicros));
    world.runFor(5_000 * MILLI);
  }

  void upload() {
    nodes.values().forEach(Node::hurryUploads);
    world.runFor(2_000 * MILLI);
  }

  void propose(int node, MemberChange change) {
    world.machine(node).host().loop().execute(() -> nodes.get(node).propose(change, outcome -> {}));
  }

  /** Returns once the cluster has accepted the statements. */
  void run(String sql) {
    run(sql, UnaryOperator.identity());
  }

  void run(String sql, UnaryOperator<MemberChange.Define> saving) {
    Layout before = world.layout();
    propose(
        0,
        saving.apply(
            SqlChange.compile(sql, before.schema(), before.settings(), world.nowMicros())
                .orElseThrow()));
    await(() -> world.layout().schema().version() > before.schema().version());
  }

  /** Follows a view's name from its beginning, through the first node. */
  void follow(ViewOutline view, BiConsumer<ViewOutline, ViewResult> listener) {
    Host host = world.machine(0).host();
    var reads = HedgedReads.at(0, host::layout, nodes.get(0).querySender(), host.loop());
    host.loop()
        .execute(() -> pull(new AlertSubscription(reads, view, AlertPosition.before(0)), listener));
  }

  private static void pull(AlertSubscription alerts, BiConsumer<ViewOutline, ViewResult> listener) {
    alerts.next(
        batch -> {
          batch.alerts().forEach(alert -> listener.accept(batch.view(), alert));
          if (batch.end() == null) {
            pull(alerts, listener);
          }
        });
  }

  /** Has the first node keep a hold that far back, once so much time has passed. */
  void keepHold(long behindMicros) {
    Node node = nodes.get(0);
    long firstMicros = world.nowMicros() + 500 * MILLI;
    world
        .machine(0)
        .host()
        .loop()
        .every(
            200 * MILLI,
            () -> node.hold("h", Math.max(firstMicros, world.nowMicros() - behindMicros), "token"));
  }

  /** As the command does, which tells every node again and again. */
  void acceptLoss(Set<Integer> named) {
    for (int turn = 0; turn < 3; turn++) {
      for (Node node : nodes.values()) {
        node.considerGone(named, DiskLoss.Declaration.ACCEPT_LOSS, turn > 0, loss -> {});
      }
      world.runFor(2_000 * MILLI);
    }
  }

  void await(BooleanSupplier condition) {
    for (int step = 0; step < 1_200 && !condition.getAsBoolean(); step++) {
      world.runFor(100 * MILLI);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  /** Node 0 must own the partition. */
  Answer ask(Query query) {
    List<Answer> answers = new ArrayList<>();
    Node node = Objects.requireNonNull(nodes.get(0));
    world.machine(0).host().loop().execute(() -> node.querySender().ask(0, query, 0, answers::add));
    await(() -> !answers.isEmpty());
    return answers.get(0);
  }

  void serveHistory(int node, HistoryRequest request, HistoryService.Asker asker) {
    Node serving = Objects.requireNonNull(nodes.get(node));
    world.machine(node).host().loop().execute(() -> serving.serveHistory(request, asker));
  }

  /** Whether that node runs, and has committed an entry of its own lane. */
  boolean hasCommitted(int node) {
    return nodes.containsKey(node) && nodes.get(node).lanes().stored(node).committed() > 0;
  }

  boolean allAreWhole() {
    return IntStream.of(world.layout().members())
        .mapToObj(node -> nodes.get(node).status())
        .allMatch(status -> status.ready() && status.whole());
  }

  /** Puts the present files in the place of all that are in the folder. */
  void export(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
      for (SimulatedMachine machine : world.machines()) {
        FileTamperer.export(machine.disk(), folder.resolve("node-" + machine.node()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies the cold store's objects into a folder, and returns that as a store. */
  ObjectStore exportStore(Path folder) throws IOException {
    for (var object : world.store().objects().entrySet()) {
      Files.createDirectories(folder.resolve(object.getKey()).getParent());
      Files.write(folder.resolve(object.getKey()), object.getValue());
    }
    return ObjectStores.at(ColdUrl.parse("file:" + folder));
  }

  /** It has been through its text. */
  Checkpoint checkpoint(Path folder) throws IOException {
    export(folder);
    AuditFindings findings = new AuditFindings();
    Optional<Checkpoint> made =
        new CheckpointMaker(DataFolders.find(List.of(folder)), findings).make();
    assertThat(findings.report(0, 0, 0, 0, List.of()).findings()).isEmpty();
    return Checkpoint.parse(made.orElseThrow().toText());
  }

  AuditReport audit(Path folder) throws IOException {
    return prepareAudit(folder).run();
  }

  Audit prepareAudit(Path folder) throws IOException {
    export(folder);
    return new Audit(DataFolders.find(List.of(folder))).clock(world::nowMicros);
  }
}
