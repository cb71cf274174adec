package io.tidemark.simulator;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Regions;
import io.tidemark.cluster.Settings;
import io.tidemark.diagnosis.Commands;
import io.tidemark.diagnosis.Diagnosis;
import io.tidemark.host.Host;
import io.tidemark.node.Node;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.survey.PeerStatus;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Whole nodes without load or checks, for stories about the members. All times are simulated. */
final class BareCluster {
  final World world;

  /** Sees each message before its node does. */
  Consumer<byte[]> onMessage = message -> {};

  private final Map<Integer, Node> nodes = new HashMap<>();

  /** One node in each of these regions. It returns once all are whole. */
  BareCluster(int... regions) {
    this(Settings.DEFAULTS, regions);
  }

  BareCluster(Settings settings, int... regions) {
    List<Member> members = new ArrayList<>();
    for (int region : regions) {
      members.add(new Member("node-" + members.size(), region));
    }
    world = new World(1, new Cluster(members, Regions.STANDARD, settings));
    world.boot(program());
    awaitWhole();
    world.runFor(12 * SECOND);
  }

  /** Nodes with empty disks, which wait for a cluster to be founded. */
  BareCluster(Cluster unfounded) {
    world = new World(1, unfounded);
    world.bootEmpty(program());
  }

  private NodeProgram program() {
    return host -> {
      Node node = Node.open(host);
      nodes.put(host.self(), node);
      return (from, message) -> {
        onMessage.accept(message);
        node.receive(from, message);
      };
    };
  }

  static MemberChange join(int... regions) {
    return new MemberChange.Join(
        IntStream.of(regions)
            .mapToObj(region -> new MemberChange.Joiner("new-" + region, region, Map.of()))
            .toList());
  }

  Node node(int number) {
    return Objects.requireNonNull(nodes.get(number));
  }

  List<Integer> running() {
    return IntStream.of(world.layout().members())
        .filter(node -> world.machine(node).isUp())
        .boxed()
        .toList();
  }

  void on(int node, Consumer<Node> call) {
    world.machine(node).host().loop().execute(() -> call.accept(node(node)));
  }

  void agree(MemberChange change) {
    agreeAt(0, change);
  }

  void agreeAt(int asked, MemberChange change) {
    List<ChangeOutcome> outcome = new ArrayList<>();
    on(asked, node -> node.propose(change, outcome::add));
    await("a verdict", () -> !outcome.isEmpty());
    assertThat(outcome.get(0)).isInstanceOf(ChangeOutcome.Accepted.class);
  }

  /** Tells every running node, as the command does, and returns their answers. */
  List<DiskLoss> tellAll(Set<Integer> gone, DiskLoss.Declaration word) {
    Map<Integer, DiskLoss> answers = new TreeMap<>();
    Set<Node> told = new HashSet<>();
    // A call is not answered if its engine restarts, so the new one is told again.
    await(
        "all answers",
        () -> {
          for (int number : running()) {
            if (!answers.containsKey(number) && told.add(node(number))) {
              on(
                  number,
                  node -> node.considerGone(gone, word, true, loss -> answers.put(number, loss)));
            }
          }
          return answers.keySet().containsAll(running());
        });
    return List.copyOf(answers.values());
  }

  /** Runs until new events lie beyond all incomplete windows. */
  void awaitEndOfLoss() {
    long endMicros = node(running().get(0)).lossRecords().incomplete().anywhere().pairs().end();
    world.runFor(Math.max(0, endMicros + SECOND - world.nowMicros()));
  }

  /** Gives those nodes empty disks, all at once, and starts them again. */
  void empty(Set<Integer> lost) {
    for (int node : lost.stream().sorted().toList()) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
      world.machine(node).start();
    }
  }

  Diagnosis diagnose(int asked) {
    return diagnose(world, asked, node(asked), Set.of());
  }

  /** What {@code status} shows at that node. */
  static Diagnosis diagnose(World world, int asked, Node node, Set<Integer> reached) {
    List<List<PeerStatus>> surveys = new ArrayList<>();
    Host host = world.machine(asked).host();
    host.loop().execute(() -> node.survey(surveys::add));
    assertThat(world.runUntil(() -> !surveys.isEmpty(), 2 * SECOND)).isTrue();
    var commands = new Commands("--url URL", other -> "URL-" + other);
    return Diagnosis.of(host.layout(), asked, surveys.get(0), reached, commands);
  }

  boolean finalsFlow() {
    return running().stream()
        .allMatch(node -> node(node).status().frontier() > world.nowMicros() - 2 * SECOND);
  }

  void awaitWhole() {
    await("whole nodes", () -> running().stream().allMatch(node -> node(node).status().whole()));
  }

  void await(String what, BooleanSupplier done) {
    for (int step = 0; step < 4 * 60 && !done.getAsBoolean(); step++) {
      world.runFor(SECOND / 4);
    }
    assertThat(done.getAsBoolean())
        .withFailMessage(
            () -> "Waited for " + what + ": " + running().stream().map(this::lacks).toList())
        .isTrue();
  }

  private String lacks(int node) {
    return node + " " + node(node).status().notReady() + node(node).status().copies().missing();
  }
}
