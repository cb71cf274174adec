package io.tidemark.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Timing;
import io.tidemark.lane.fenced.FencedLanes;
import io.tidemark.lane.fenced.LaneFounding;
import io.tidemark.lane.store.JournalFixture;
import io.tidemark.testkit.world.NodeProgram;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Lanes on real journals in a simulated world, and nothing above them. Whoever leads appends
 * numbered entries, and every holder's committed entries are held against the first that anyone
 * saw.
 */
final class LaneFixture {
  private static final int SEGMENT_BYTES = 16 << 10;
  private static final long APPEND_PERIOD = 20 * Micros.MILLI;

  final World world;

  /** How long each confirmed append at a lane's home took. */
  final List<Long> confirmTimes = new ArrayList<>();

  /** The nodes that have not learnt the time since they started. */
  final Set<Integer> timeless = new HashSet<>();

  /** The nodes that the failure detector takes for away. */
  final Set<Integer> away = new HashSet<>();

  /** The lanes whose next entry closes them. */
  final Set<Integer> closing = new HashSet<>();

  /** A copy from before an accepted loss has entries that were given up, until it hears of that. */
  boolean believeOnlyOnceCaughtUp;

  /** How many appends have been answered with false. */
  int unconfirmed;

  private final FencedLanes[] lanes;
  private final long[][] checked;
  private final List<Map<Long, byte[]>> history = new ArrayList<>();
  private final List<Set<Long>> confirmed = new ArrayList<>();
  private Optional<Layout> placement = Optional.empty();
  private long serial;

  /** The cluster's {@code removed_before}, which a node on a new disk hears too. */
  private long removedBeforeMicros = Micros.BEGINNING;

  LaneFixture(long seed, int nodes, int replicas) {
    this(seed, nodes, Map.of("replicas", "" + replicas));
  }

  LaneFixture(long seed, int nodes, Map<String, String> settings) {
    world = new World(seed, Cluster.standard(nodes, Settings.of(settings)));
    lanes = new FencedLanes[nodes];
    checked = new long[nodes][nodes];
    for (int lane = 0; lane < nodes; lane++) {
      history.add(new TreeMap<>());
      confirmed.add(new HashSet<>());
    }
    world.machines().forEach(machine -> machine.setMemoryBudget(256 << 10));
    world.boot(this::open);
  }

  /** In a small cluster, the topic and the lane take a byte each. */
  static boolean isAppend(byte[] message) {
    return message[0] == MessageTopic.LANE.code() && message[2] == 1;
  }

  static boolean isReport(byte[] message) {
    return message[0] == MessageTopic.LANE.code() && message[2] == 0;
  }

  static boolean isHelloReply(byte[] message) {
    return message[0] == MessageTopic.LANE.code() && message[2] == 4;
  }

  static boolean isAbout(int lane, byte[] message) {
    return message[0] == MessageTopic.LANE.code() && message[1] == lane;
  }

  static boolean isOnDetour(byte[] message) {
    return message[0] == MessageTopic.LINK.code();
  }

  Lane lane(int node, int lane) {
    return lanes[node].get(lane);
  }

  FencedLanes lanes(int node) {
    return lanes[node];
  }

  int confirmed(int lane) {
    return confirmed.get(lane).size();
  }

  boolean confirmsWithin(int lane, long micros) {
    int before = confirmed(lane);
    return world.runUntil(() -> confirmed(lane) > before, micros);
  }

  /** As {@code keep} would, on every node. */
  void removeAllSoFar() {
    long time = serial;
    removedBeforeMicros = time;
    world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .forEach(
            machine ->
                machine.host().loop().execute(() -> lanes[machine.node()].removeBefore(time)));
  }

  /** Gives every node a layout of the same members with so many holders to a lane. */
  void placeOn(int holders) {
    Settings settings = Settings.of(Map.of("replicas", "" + holders));
    placement = Optional.of(new Layout(Cluster.standard(lanes.length, settings)));
    world.machines().stream()
        .filter(SimulatedMachine::isUp)
        .forEach(machine -> machine.host().adopt(placement.get()));
  }

  private int[] usualHolders(int lane) {
    return placement.orElse(world.layout()).holders(lane);
  }

  boolean atRest() {
    return IntStream.range(0, lanes.length)
        .allMatch(
            node ->
                lane(node, node).leads()
                    && lanes[node].all().stream().allMatch(Lane::caughtUp)
                    && Arrays.equals(lane(node, node).holders(), usualHolders(node)));
  }

  /** Runs until every lane is back home, and the next disk may be lost. */
  void awaitWhole() {
    BooleanSupplier whole =
        () ->
            atRest()
                && Arrays.stream(lanes)
                    .allMatch(
                        own ->
                            own.missingMemberships().isEmpty() && own.missingHistory().isEmpty());
    assertThat(world.runUntil(whole, 30 * Micros.SECOND)).as("every node is whole").isTrue();
  }

  /**
   * Every lane goes on under its home, and every holder has every entry that was ever confirmed.
   */
  void assertRecovers() {
    assertThat(world.runUntil(this::atRest, 30 * Micros.SECOND))
        .as("every lane is back home")
        .isTrue();
    for (int lane = 0; lane < lanes.length; lane++) {
      assertComplete(lane);
    }
  }

  void assertComplete(int lane) {
    Set<Long> expected = new HashSet<>(confirmed.get(lane));
    long beyond = lane(lane, lane).committed() + 10;
    BooleanSupplier spread =
        () -> Arrays.stream(usualHolders(lane)).allMatch(node -> checked[node][lane] >= beyond);
    assertThat(world.runUntil(spread, 10 * Micros.SECOND))
        .as("lane %d goes on everywhere", lane)
        .isTrue();
    history.get(lane).values().forEach(bytes -> expected.remove(new LaneEntry(bytes).frontier()));
    assertThat(expected).as("confirmed entries that lane %d lost", lane).isEmpty();
  }

  private NodeProgram.Receiver open(Host host) throws IOException {
    JournalFixture store = JournalFixture.open(host, SEGMENT_BYTES);
    placement.ifPresent(host::adopt);
    FencedLanes opened =
        new FencedLanes(
            host,
            store.journal(),
            () -> timeless.contains(host.self()) ? Micros.BEGINNING : world.nowMicros(),
            node -> !away.contains(node),
            lane -> false,
            new LaneFounding(() -> true, () -> false));
    lanes[host.self()] = opened;
    host.loop()
        .every(
            Timing.REFRESH_MICROS,
            () -> store.history().markRemovedBefore(SeriesKind.LANE, removedBeforeMicros));
    long[] checkedHere = new long[lanes.length];
    checked[host.self()] = checkedHere;
    opened.onOpen(
        lane -> {
          host.loop().every(APPEND_PERIOD, () -> append(host, lane));
          host.loop().every(Timing.HEARTBEAT_MICROS, () -> check(host.self(), checkedHere, lane));
        });
    return new NodeProgram.Receiver() {
      @Override
      public void receive(int from, byte[] message) {
        WireReader in = new WireReader(message);
        store.receive(opened, MessageTopic.of(in.int8()), from, in);
      }

      @Override
      public void connectionLost(int peer) {
        opened.connectionLost(peer);
      }
    };
  }

  /** The frontier doubles as the entry's name. */
  private void append(Host host, Lane lane) {
    if (lane.leads() && lane.promisedMicros() < Micros.NEVER) {
      serial = Math.max(serial + 1, lane.promisedMicros());
      long name = closing.contains(lane.id()) ? Micros.NEVER : serial;
      long start = world.nowMicros();
      lane.append(
          new LaneEntry(LaneEntry.header(name, serial, 0).toBytes()),
          committed -> {
            if (committed) {
              confirmed.get(lane.id()).add(name);
              if (host.self() == lane.id()) {
                confirmTimes.add(world.nowMicros() - start);
              }
            } else {
              unconfirmed++;
            }
          });
    }
  }

  private void check(int node, long[] checked, Lane lane) {
    // A holder is believed to have removed entries only once it was told to.
    long removed = removedBeforeMicros > Micros.BEGINNING ? lane.oldest().after() : 0;
    long after = Math.max(checked[lane.id()], removed);
    if (after >= lane.committed() || believeOnlyOnceCaughtUp && !lane.caughtUp()) {
      return;
    }
    lane.read(
        after,
        1 << 20,
        entries -> {
          long number = after;
          for (LaneEntry entry : entries) {
            byte[] first = history.get(lane.id()).putIfAbsent(++number, entry.bytes());
            if (first != null && !Arrays.equals(first, entry.bytes())) {
              throw new AssertionError(
                  "Node %d has another entry %d in lane %d.".formatted(node, number, lane.id()));
            }
          }
          if (!entries.isEmpty() && number > checked[lane.id()]) {
            checked[lane.id()] = number;
            check(node, checked, lane);
          }
        });
  }
}
