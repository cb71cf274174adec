package io.tidemark.clock;

import static io.tidemark.time.Micros.MILLI;
import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.gossip.Gossip;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Permits;
import io.tidemark.membership.ChangeLog;
import io.tidemark.membership.LeaseFixture;
import io.tidemark.membership.LostStatements;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.io.Writer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class NarrowedClockTest {
  private static final long WIDE = 100 * MILLI;

  private final Set<Integer> liars = new HashSet<>();
  private World world;
  private NarrowedClock[] clocks;

  /** Every clock starts out right, and declares 100 ms either way. */
  private void build(int nodes, String clockFaults) {
    world = new World(1, Cluster.standard(nodes, Settings.of(Map.of("clock_faults", clockFaults))));
    clocks = new NarrowedClock[nodes];
    liars.clear();
    world.machines().forEach(machine -> machine.setClock(0, WIDE, 0));
  }

  private void boot() {
    world.boot(
        host -> {
          CheckedClock checked = new CheckedClock(host);
          NarrowedClock clock = new NarrowedClock(host, checked);
          clocks[host.self()] = clock;
          Gossip gossip =
              new Gossip(
                  host,
                  checked,
                  new ClusterProgress(host.layout()),
                  new ChangeLog(host, LostStatements.NONE, () -> Permits.ALL),
                  LeaseFixture.of(host, checked));
          return (from, message) -> {
            WireReader in = new WireReader(message);
            if (in.int8() == MessageTopic.CLOCK.code()) {
              clock.receive(from, in);
            } else {
              gossip.receive(from, in);
            }
          };
        });
    world.runFor(SECOND);
  }

  @Test
  void twoTightClocksNarrowAWholeRegionSoonAfterItStarts() {
    build(48, "auto");
    makeExact(6, 12);
    boot();
    assertThat(clocks[0].trusted().uncertainty()).isLessThan(5 * MILLI);
    assertThat(clocks[1].trusted().uncertainty()).isEqualTo(2 * WIDE);
  }

  @Test
  void aWitnessThatIsDownCostsOnlyTheDrift() {
    build(24, "1");
    makeExact(6, 12);
    boot();
    world.machine(6).kill();
    world.runFor(10 * SECOND);

    assertHoldsTheTruth(0);
    assertThat(clocks[0].trusted().uncertainty()).isLessThan(15 * MILLI);
  }

  @Test
  void aLiarThatIsDownDoesNotCountTogetherWithALaterOne() {
    build(24, "1");
    lie(6, 90 * MILLI);
    lie(12, 90 * MILLI);
    boot();
    world.machine(6).kill();
    makeExact(12);
    world.runFor(7 * SECOND);
    assertHoldsTheTruth(0);

    lie(18, 90 * MILLI);
    world.runFor(2 * SECOND);
    assertHoldsTheTruth(0);
  }

  @Test
  void aSilentWitnessCountsAsWrongOnlyAfterTooManyWereAndUntilNoneIs() {
    build(24, "1");
    lie(6, 90 * MILLI);
    boot();
    world.machine(18).kill();
    world.runFor(7 * SECOND);
    assertHoldsTheTruth(0);

    lie(12, 90 * MILLI);
    world.runFor(2 * SECOND);
    world.machine(12).setClock(0, WIDE, 0);
    world.runFor(7 * SECOND);
    assertThat(clocks[0].trusted().earliest()).isGreaterThan(world.nowMicros());

    makeExact(6);
    world.runFor(2 * SECOND);
    assertHoldsTheTruth(0);
  }

  @Test
  @Tag("slow")
  void asManyLiarsAsAreAllowedForHarmNobodyHoweverTheyLie() {
    for (int faults = 1; faults <= 3; faults++) {
      for (long error : new long[] {-90 * MILLI, -3 * MILLI, 3 * MILLI, 90 * MILLI}) {
        build(48, "" + faults);
        world.network().makePathsAsymmetric();
        // In each region: the liars, one exact clock, and two with the truth on either edge.
        IntStream.range(0, 6 * faults).forEach(node -> lie(node, error));
        IntStream.range(18, 24).forEach(this::makeExact);
        IntStream.range(24, 30).forEach(node -> world.machine(node).setClock(WIDE, WIDE, 0));
        IntStream.range(30, 36).forEach(node -> world.machine(node).setClock(-WIDE, WIDE, 0));
        boot();
        assertHonestStampsHoldTheTruthFor(2 * SECOND);
      }
    }
  }

  @Test
  void oneLiarTooManyMovesAStampButOnlyWithinItsOwnInterval() {
    build(48, "1");
    lie(6, 90 * MILLI);
    lie(12, 90 * MILLI);
    boot();
    assertThat(clocks[0].trusted().midpoint() - world.nowMicros())
        .isBetween(85 * MILLI, 95 * MILLI);

    lie(6, 130 * MILLI);
    lie(12, 130 * MILLI);
    world.runFor(2 * SECOND);
    assertThat(clocks[0].trusted()).isEqualTo(world.machine(0).clock().read());
  }

  @Test
  void witnessesThatContradictEachOtherAreSetAside() {
    build(48, "1");
    lie(6, 50 * MILLI);
    lie(12, 50 * MILLI);
    makeExact(18, 24);
    boot();
    assertThat(clocks[0].trusted()).isEqualTo(world.machine(0).clock().read());
  }

  @Test
  void aWitnessThatLiarsHaveMisledIsNoLiar() {
    build(18, "1");
    assertThat(ClockWitnesses.of(world.layout(), 0).nodes()).containsExactlyInAnyOrder(6, 12, 1);
    assertThat(ClockWitnesses.of(world.layout(), 1).nodes()).contains(7, 13);
    IntStream.of(6, 7, 13).forEach(liar -> lie(liar, 80 * MILLI));
    boot();
    world.runFor(4 * SECOND);
    assertThat(clocks[1].trusted().earliest()).isGreaterThan(world.nowMicros() + 70 * MILLI);
    assertHoldsTheTruth(0);
  }

  @Test
  void stampsHoldTheTruthWhileBothClocksOfANodeDriftAsFastAsIsAllowed() {
    build(48, "1");
    world.network().makePathsAsymmetric();
    for (SimulatedMachine machine : world.machines()) {
      int ppm = machine.node() % 2 == 0 ? 499 : -499;
      machine.setClock(0, WIDE, ppm);
      machine.monotonic().setRate(ppm);
    }
    IntStream.range(24, 48).forEach(this::makeExact);
    boot();
    assertHonestStampsHoldTheTruthFor(6 * SECOND);
  }

  @Test
  void aShortStandstillOfTheMonotonicClockSpoilsNoStamp() {
    build(48, "1");
    makeExact(6, 12);
    boot();
    world.machine(0).suspend();
    world.runFor(20 * MILLI);
    world.machine(0).resume();
    assertHonestStampsHoldTheTruthFor(SECOND);
  }

  @Test
  void aNodeWhoseTimeDaemonMaySlewFastKeepsItsOwnInterval() {
    build(48, "1");
    makeExact(6, 12);
    boot();
    world.machine(0).monotonic().allowAnySlew();
    assertThat(clocks[0].trusted()).isEqualTo(world.machine(0).clock().read());
  }

  @Test
  void theNumberOfWitnessesFollowsTheSettingAndTheRegionsSize() {
    assertThat(witnessesOfTheFirst(48, "off").nodes()).isEmpty();
    assertThat(witnessesOfTheFirst(3, "2").nodes()).isEmpty();
    assertThat(witnessesOfTheFirst(48, "auto").nodes()).hasSize(7).allMatch(n -> n % 6 == 0);
    assertThat(witnessesOfTheFirst(400, "auto").faults()).isEqualTo(6);
    assertThat(witnessesOfTheFirst(400, "auto").nodes()).hasSize(66).allMatch(n -> n % 6 == 0);
    assertThat(witnessesOfTheFirst(1000, "auto").nodes()).hasSize(128);
    // Its one neighbour, and one node from each of the two nearest regions.
    assertThat(witnessesOfTheFirst(12, "auto").nodes()).containsExactly(6, 1, 2);
  }

  /** The truth of a reading's delay lies between none and a round trip, and so must the result. */
  @Test
  void narrowedIntervalsAreThoseOfTheReference() throws Exception {
    build(48, "2");
    world
        .machines()
        .forEach(
            machine -> {
              long bound = world.random().nextLong(MILLI, WIDE);
              machine.setClock(world.random().nextLong(-bound, bound), bound, 0);
            });
    boot();
    StringBuilder cases = new StringBuilder();
    for (int node = 0; node < clocks.length; node++) {
      for (long slack : new long[] {0, 3 * MILLI}) {
        List<String> witnesses =
            ClockWitnesses.of(world.layout(), node).nodes().stream()
                .map(one -> json(one, slack))
                .toList();
        cases.append(
            "{\"own\": %s, \"witnesses\": %s, \"clock_faults\": 2}\n"
                .formatted(json(node, 0), witnesses));
      }
    }
    JsonNode[] expected = reference(cases.toString());
    for (int node = 0; node < clocks.length; node++) {
      JsonNode inner = expected[2 * node];
      JsonNode outer = expected[2 * node + 1];
      Stamp stamp = clocks[node].trusted();
      assertThat(stamp.earliest()).isBetween(outer.get(0).asLong(), inner.get(0).asLong());
      assertThat(stamp.latest()).isBetween(inner.get(1).asLong(), outer.get(1).asLong());
    }
  }

  private String json(int node, long slack) {
    Stamp own = world.machine(node).clock().read();
    return List.of(own.earliest() - slack, own.latest() + slack).toString();
  }

  private static JsonNode[] reference(String cases) throws Exception {
    Process python;
    try {
      python = new ProcessBuilder("python3", "../reference/clocks.py").start();
    } catch (IOException e) {
      return Assumptions.abort("python3 is not installed");
    }
    try (Writer in = python.outputWriter()) {
      in.write(cases);
    }
    return new ObjectMapper()
        .readValue(python.inputReader().lines().toList().toString(), JsonNode[].class);
  }

  @Test
  void regionsAreNamedExactlyIfTheirWitnessesSpanRegions() {
    assertThat(regionsThatBorrow(18, "auto")).hasSize(6);
    assertThat(regionsThatBorrow(23, "auto")).hasSize(1);
    assertThat(regionsThatBorrow(24, "auto")).isEmpty();
    assertThat(regionsThatBorrow(24, "2")).hasSize(6);
    assertThat(regionsThatBorrow(6, "off")).isEmpty();
    assertThat(regionsThatBorrow(1, "auto")).isEmpty();
  }

  private static List<String> regionsThatBorrow(int nodes, String clockFaults) {
    Settings settings = Settings.of(Map.of("clock_faults", clockFaults));
    return ClockWitnesses.regionsThatBorrow(new Layout(Cluster.standard(nodes, settings)));
  }

  private static ClockWitnesses witnessesOfTheFirst(int nodes, String clockFaults) {
    Settings settings = Settings.of(Map.of("clock_faults", clockFaults));
    return ClockWitnesses.of(new Layout(Cluster.standard(nodes, settings)), 0);
  }

  private void makeExact(int... nodes) {
    IntStream.of(nodes).forEach(node -> world.machine(node).setClock(0, 0, 0));
  }

  private void lie(int node, long error) {
    liars.add(node);
    makeExact(node);
    world.machine(node).clock().jump(error);
  }

  private void assertHonestStampsHoldTheTruthFor(long micros) {
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; world.runFor(50 * MILLI)) {
      // Liars that outvote an exact clock can make its node refuse events, which harms no stamp.
      IntStream.range(0, clocks.length)
          .filter(node -> !liars.contains(node) && !isOutvoted(node))
          .forEach(this::assertHoldsTheTruth);
    }
  }

  private boolean isOutvoted(int node) {
    return !liars.isEmpty()
        && world.machine(node).clock().read().uncertainty() == 0
        && clocks[node].read() == null;
  }

  private void assertHoldsTheTruth(int node) {
    Clock.Reading now = clocks[node].read();
    assertThat(now).as("the clock of node %d", node).isNotNull();
    Stamp stamp = now.narrowed();
    assertThat(stamp.earliest())
        .as("node %d", node)
        .isBetween(now.own().earliest(), world.nowMicros());
    assertThat(stamp.latest()).as("node %d", node).isBetween(world.nowMicros(), now.own().latest());
  }
}
