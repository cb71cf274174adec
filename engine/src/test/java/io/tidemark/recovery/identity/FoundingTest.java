package io.tidemark.recovery.identity;

import static io.tidemark.host.SavedIdentity.NONE;
import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Host;
import io.tidemark.host.HostWithNetwork;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.MessageTrailer;
import io.tidemark.node.Node;
import io.tidemark.recovery.identity.FoundOutcome.Kind;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class FoundingTest {
  private World world;
  private Node[] nodes;
  private final List<FoundOutcome> outcomes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptyNodesWaitUntilAnyOfThemIsGivenTheCodeOfAny(int size) {
    bootEmpty(1, size);
    world.runFor(20 * SECOND);
    assertAllWait();
    assertThat(nodes[0].status().notReady())
        .singleElement()
        .asString()
        .endsWith("tidemark found --url URL --code " + codeOf(0));

    String code = codeOf(size - 1);
    assertThat(found(0, code)).isEqualTo(Kind.FOUNDED);

    awaitFinals();
    assertThat(found(0, code)).isEqualTo(Kind.ALREADY_FOUNDED);
  }

  @Test
  void aCodeFromAnEarlierStartFoundsNothing() {
    bootEmpty(1, 3);
    String code = codeOf(0);
    found(0, code);
    awaitFinals();

    restartAllAndEmpty(0, 1, 2);

    assertThat(found(0, code)).isEqualTo(Kind.WRONG_CODE);
    world.runFor(10 * SECOND);
    assertAllWait();
  }

  @Test
  void nothingIsFoundedBesideTheOneDiskThatIsLeft() {
    int identity = bootAndFound(3);
    var cut = world.network().isolate(2);
    restartAllAndEmpty(0, 1);
    String code = codeOf(0);

    assertThat(found(0, code)).isEqualTo(Kind.TRY_AGAIN);
    assertThat(outcomes.get(0).detail()).contains(world.layout().cluster().name(2));
    cut.cancel();
    assertThat(found(0, code)).isEqualTo(Kind.ALREADY_FOUNDED);

    world.runFor(5 * SECOND);
    assertThat(identities()).containsExactly(identity);
    assertThat(nodes).noneMatch(FoundingTest::isUnconfirmed);
  }

  /** Nobody knows its lane, and it has lost its own mark of the founding. */
  @Test
  void aFounderThatIsEmptiedBeforeItsLaneHasBegunJoinsByItself() {
    bootEmpty(1, 3);
    var silence = world.network().drop((from, to, bytes) -> bytes[0] == MessageTopic.LANE.code());
    found(0, codeOf(0));
    world.runFor(2 * SECOND);
    restartAllAndEmpty(0);
    silence.cancel();

    awaitFinals();
  }

  @Test
  void aFounderThatIsRestoredBeforeItsLaneHasBegunJoinsByItself() {
    bootEmpty(1, 3);
    var silence = world.network().drop((from, to, bytes) -> bytes[0] == MessageTopic.LANE.code());
    found(0, codeOf(0));
    world.runFor(2 * SECOND);
    SimulatedDisk backup = world.machine(0).disk().snapshot();
    world.machine(0).crash();
    world.runFor(2 * SECOND);
    world.machine(0).disk().restoreFiles(backup);
    world.machine(0).start();
    silence.cancel();

    awaitFinals();
  }

  /** It has restarted since it consented, so it has no mark, and the others' lanes run by then. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFounderThatMissesTheFoundingBeginsItsLaneLast(int late) {
    bootEmpty(1, 3);
    var deaf =
        world
            .network()
            .drop((from, to, bytes) -> to == late && bytes[0] == MessageTopic.IDENTITY.code());
    found(0, codeOf(0));
    world.machine(late).crash();
    world.machine(late).start();
    world.runFor(10 * SECOND);
    deaf.cancel();

    awaitFinals();
  }

  /** The identity passes from one emptied node to the next, but no lane does. */
  @Test
  void nodesThatHaveKeptOnlyTheIdentityBeginNoLane() {
    int identity = bootAndFound(3);
    var silence =
        world.network().drop((from, to, bytes) -> bytes[0] != MessageTopic.IDENTITY.code());
    for (int node = 0; node < 3; node++) {
      restartAllAndEmpty(node);
      world.runFor(5 * SECOND);
    }
    silence.cancel();
    world.runFor(20 * SECOND);

    assertThat(identities()).containsExactly(identity);
    for (Node node : nodes) {
      assertThat(node.status().frontier()).isEqualTo(Micros.BEGINNING);
      assertThat(node.status().notReady()).anyMatch(why -> why.contains("No node knows its lane"));
    }
    restartAllAndEmpty(0, 1, 2);
    assertThat(found(1, codeOf(1))).isEqualTo(Kind.FOUNDED);
    awaitFinals();
  }

  @Test
  void anEmptyNodeNeverConfirmsTheBackupThatItHasCopiedTheIdentityFrom() {
    int earlier = bootAndFound(3);
    SimulatedDisk backup = world.machine(0).disk().snapshot();
    restartAllAndEmpty(0, 1, 2);
    found(0, codeOf(0));
    awaitFinals();
    world.network().isolate(2);
    world.machine(0).crash();
    world.machine(0).disk().rollBackTo(backup);

    restartAllAndEmpty(1);
    world.runFor(10 * SECOND);
    restartAllAndEmpty();
    world.runFor(10 * SECOND);

    assertThat(nodes[1].identity()).isEqualTo(earlier);
    assertThat(nodes).allMatch(FoundingTest::isUnconfirmed);
  }

  /** The folders are backups, or the originals on machines that have noted a later seal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoFoldersOfAnEarlierClusterDoNotConfirmEachOther(boolean areOriginals) {
    bootEmpty(1, 3);
    if (areOriginals) {
      world.machines().forEach(machine -> machine.disk().addNoteDevice());
    }
    found(0, codeOf(0));
    awaitFinals();
    var earlier = world.machines().stream().map(machine -> machine.disk().snapshot()).toList();
    restartAllAndEmpty(0, 1, 2);
    found(0, codeOf(0));
    awaitFinals();
    world.runFor(SECOND);
    var cut = world.network().isolate(2);
    for (int node = 0; node < 2; node++) {
      world.machine(node).crash();
      if (areOriginals) {
        world.machine(node).disk().rollBackTo(earlier.get(node));
      } else {
        world.machine(node).disk().restoreFiles(earlier.get(node));
      }
    }

    restartAllAndEmpty();
    world.runFor(10 * SECOND);
    assertThat(nodes).allMatch(FoundingTest::isUnconfirmed);

    cut.cancel();
    world.runFor(10 * SECOND);
    assertThat(nodes).allMatch(node -> node.status().notReady().get(0).contains("two clusters"));
  }

  /** Format 8 let a cluster run before, or without, an agreement on its identity. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aClusterThatHasEntriesButNoIdentityIsFoundedAlready(int size) {
    bootAndFound(size);
    loseIdentities();

    restartAllAndEmpty();

    awaitFinals();
    assertThat(identities()).hasSize(1).doesNotContain(NONE);
  }

  /** The emptied nodes see the identity drawn, but the lanes are older than that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneIsNotBegunAgainWhenItsClusterGetsItsIdentityLate(boolean firstIsEmptied) {
    bootAndFound(6);
    world.runFor(2 * SECOND);
    int lane =
        IntStream.range(0, 6)
            .filter(
                one ->
                    IntStream.of(world.layout().holders(one)).anyMatch(node -> node == 0)
                        == firstIsEmptied)
            .findFirst()
            .orElseThrow();
    loseIdentities();

    List<Integer> emptied = IntStream.of(world.layout().holders(lane)).boxed().toList();
    world
        .network()
        .drop(
            (from, to, bytes) ->
                emptied.contains(from) != emptied.contains(to)
                    && bytes[0] != MessageTopic.FOUNDING.code()
                    && bytes[0] != MessageTopic.IDENTITY.code());
    restartAllAndEmpty(world.layout().holders(lane));
    if (firstIsEmptied) {
      assertThat(found(0, codeOf(0))).isEqualTo(Kind.FOUNDED);
    }
    world.runFor(10 * SECOND);

    assertThat(identities()).hasSize(1).doesNotContain(NONE);
    assertThat(nodes[lane].lanes().get(lane).holders()).isEmpty();
  }

  private void loseIdentities() {
    for (SimulatedMachine machine : world.machines()) {
      machine.crash();
      List.copyOf(machine.disk().paths()).stream()
          .filter(path -> path.startsWith("founding/"))
          .forEach(machine.disk()::lose);
    }
  }

  /** As when a supervisor starts a node while its backup is still being unpacked. */
  @Test
  void aCopyThatLacksItsIdentityFoundsNothingUnasked() {
    bootAndFound(3);
    world.machine(0).crash();
    var disk = world.machine(0).disk();
    disk.restoreFiles(disk.snapshot(path -> path.startsWith("lanes/")));

    restartAllAndEmpty(1, 2);
    world.runFor(10 * SECOND);

    assertAllWait();
  }

  /** The transport writes these itself, and not through the node's network. */
  @Test
  void theNoticesToADuplicateCarryTheIdentity() {
    int identity = bootAndFound(3);

    assertThat(nodes[0].incarnationNotices(1))
        .isNotEmpty()
        .allMatch(notice -> MessageTrailer.identityOf(notice) == identity);
  }

  /**
   * A third of the messages are lost, while nodes crash and the word is given to several at once.
   */
  @Test
  void pollsThatOverlapOrDieFoundExactlyOneCluster() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      bootEmpty(seed, 3 + seed % 2);
      var loss = world.network().drop((from, to, message) -> random.nextInt(3) == 0);
      Set<Integer> seen = new HashSet<>(Set.of(NONE));
      for (int step = 0; step < 1_000 && identities().contains(NONE); step++) {
        int node = random.nextInt(nodes.length);
        if (random.nextInt(5) == 0) {
          world.machine(node).crash();
          world.machine(node).start();
        } else {
          beginFounding(node, requireNonNullElse(nodes[node].status().foundCode(), ""));
        }
        world.runFor(random.nextInt(1 << random.nextInt(12)) * MILLI);
        seen.addAll(identities());
      }
      assertThat(seen).as("seed " + seed).hasSize(2);
      loss.cancel();
      awaitFinals();
    }
  }

  /**
   * The node that took the word only restarts. The others are emptied, or go back to any moment.
   */
  @Test
  void noSecondClusterIsFoundedWhileOneDiskLasts() {
    for (int seed = 0; seed < 1_000; seed++) {
      Random random = new Random(seed);
      Bare[] bare = bootBare(seed);
      bare[seed % 3].found();
      world.runUntil(() -> !identitiesOf(bare).equals(Set.of(NONE)), 10 * SECOND);
      int identity = bare[seed % 3].identity().number();
      assertThat(identity).isNotEqualTo(NONE);
      world.network().drop((from, to, message) -> random.nextInt(3) == 0);
      List<List<SimulatedDisk>> backups =
          List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      for (int step = 0; step < 30; step++) {
        int node = random.nextInt(3);
        SimulatedMachine machine = world.machine(node);
        List<SimulatedDisk> own = backups.get(node);
        own.add(machine.disk().snapshot());
        machine.crash();
        if (node != seed % 3 && random.nextBoolean()) {
          machine.disk().wipe();
        } else if (node != seed % 3) {
          machine.disk().rollBackTo(own.get(random.nextInt(own.size())));
        }
        machine.start();
        bare[node].found();
        world.runFor(random.nextInt(1_500) * MILLI);
        assertThat(identitiesOf(bare)).as("seed " + seed).isSubsetOf(NONE, identity);
      }
      assertThat(world.runUntil(() -> identitiesOf(bare).equals(Set.of(identity)), 20 * SECOND))
          .as("seed " + seed)
          .isTrue();
    }
  }

  @Test
  void foundingTakesNoMoreMessagesForEachNodeInALargerCluster() {
    assertThat(messagesForEachNode(96)).isLessThan(1.5 * messagesForEachNode(24));
  }

  /** A disk may have gone back to the cluster's first moments, but a process can't. */
  @Test
  void aNewLaneNeedsOnlyItsHoldersUnlessItsHomeHasRestarted() {
    bootEmpty(1, 12);
    var silence = world.network().drop((from, to, bytes) -> bytes[0] == MessageTopic.LANE.code());
    found(0, codeOf(0));
    world.runFor(SECOND);
    world.machine(0).crash();
    world.machine(0).start();
    int partner = world.layout().holders(0)[1];
    int stranger =
        IntStream.range(0, 12)
            .filter(
                node ->
                    IntStream.of(world.layout().lanesHeldBy(node))
                        .noneMatch(lane -> lane == 0 || lane == partner))
            .findFirst()
            .orElseThrow();
    var cut = world.network().isolate(stranger);
    silence.cancel();
    world.runFor(8 * SECOND);

    assertThat(nodes[partner].lanes().stored(partner).committed()).isPositive();
    assertThat(nodes[0].lanes().stored(0).committed()).isZero();
    assertThat(nodes[0].lanes().blockerToFounding().orElseThrow())
        .contains(world.layout().cluster().name(stranger));
    cut.cancel();
    awaitFinals();
  }

  private double messagesForEachNode(int size) {
    bootAndFound(size);
    long before = identityMessages();
    world.runFor(2 * SECOND);
    assertThat(identityMessages()).as("messages once the cluster runs").isEqualTo(before);
    return (double) before / size;
  }

  private long identityMessages() {
    return IntStream.range(0, nodes.length)
        .mapToObj(world.network()::traffic)
        .mapToLong(
            sent -> sent.messages(MessageTopic.IDENTITY) + sent.messages(MessageTopic.FOUNDING))
        .sum();
  }

  /** Only the parts of a node that deal with its identity. */
  private record Bare(Host host, ClusterIdentity identity, FoundingPoll poll) {
    void found() {
      host.loop().execute(() -> poll.found(poll.code().orElse(""), outcome -> {}));
    }

    void receive(int from, byte[] message) {
      assertThat(identity.admits(from, message)).isTrue();
      WireReader in = new WireReader(message);
      if (in.int8() == MessageTopic.IDENTITY.code()) {
        identity.receive(
            from, MessageTrailer.identityOf(message), MessageTrailer.epochOf(message), in);
      } else {
        poll.receive(from, in);
      }
    }
  }

  private Bare[] bootBare(int seed) {
    Bare[] bare = new Bare[3];
    world = new World(seed, Cluster.standard(bare.length, Settings.DEFAULTS));
    world.bootEmpty(
        host -> {
          var identity = new ClusterIdentity(host, 0);
          var poll =
              new FoundingPoll(
                  new HostWithNetwork(host, identity.network()), identity, false, false);
          identity.start(node -> false, () -> false, () -> false);
          return (bare[host.self()] = new Bare(host, identity, poll))::receive;
        });
    return bare;
  }

  private static Set<Integer> identitiesOf(Bare[] bare) {
    return new HashSet<>(Arrays.stream(bare).map(one -> one.identity().number()).toList());
  }

  private void bootEmpty(int seed, int size) {
    world = new World(seed, Cluster.standard(size, Settings.DEFAULTS));
    nodes = new Node[size];
    world.bootEmpty(host -> (nodes[host.self()] = Node.open(host))::receive);
  }

  private int bootAndFound(int size) {
    bootEmpty(1, size);
    assertThat(found(0, codeOf(0))).isEqualTo(Kind.FOUNDED);
    awaitFinals();
    return nodes[0].identity();
  }

  private void restartAllAndEmpty(int... emptied) {
    world.machines().forEach(SimulatedMachine::crash);
    IntStream.of(emptied).forEach(node -> world.machine(node).disk().wipe());
    world.runFor(2 * SECOND);
    world.machines().forEach(SimulatedMachine::start);
  }

  private String codeOf(int node) {
    return requireNonNull(nodes[node].status().foundCode());
  }

  private Kind found(int node, String code) {
    outcomes.clear();
    beginFounding(node, code);
    assertThat(world.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND)).isTrue();
    return outcomes.get(0).kind();
  }

  private void beginFounding(int node, String code) {
    world.machine(node).host().loop().execute(() -> nodes[node].found(code, outcomes::add));
  }

  private void awaitFinals() {
    long now = world.nowMicros();
    while (!Arrays.stream(nodes)
        .map(Node::status)
        .allMatch(one -> one.whole() && one.frontier() > now)) {
      assertThat(world.nowMicros() - now).as("the wait for finals").isLessThan(30 * SECOND);
      world.runFor(200 * MILLI);
    }
  }

  private void assertAllWait() {
    assertThat(identities()).containsExactly(NONE);
    assertThat(nodes).allMatch(node -> node.status().frontier() == Micros.BEGINNING);
  }

  private Set<Integer> identities() {
    return new HashSet<>(Arrays.stream(nodes).map(Node::identity).toList());
  }

  private static boolean isUnconfirmed(Node node) {
    return node.status().notReady().stream().anyMatch(why -> why.contains("No peer has confirmed"));
  }
}
