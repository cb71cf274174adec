package io.tidemark.node;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.clock.Clock;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.gossip.ClusterProgress;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import io.tidemark.time.Micros;
import io.tidemark.time.Stamp;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Retention alone, under a wall clock that is believed whatever it says. */
class RetentionTest implements Clock {
  private static final long MINUTE = 60 * SECOND;
  private static final long DAY = 1_440 * MINUTE;
  private static final long KEEP = 60 * MINUTE;

  private final World world = new World(1, Cluster.standard(3, Settings.of(Map.of("keep", "1h"))));
  private final long[] removedBefore = new long[3];
  private long clockError;
  private boolean stalled;
  private final long[] marked = new long[3];
  private long knownBeforeMicros = Micros.NEVER;
  private Set<Integer> unheard = Set.of();
  private long viewsErrorMicros;
  private long found = Micros.BEGINNING;

  RetentionTest() {
    world.boot(
        host -> {
          ClusterProgress progress = new ClusterProgress(host.layout());
          host.loop()
              .every(
                  SECOND,
                  () -> progress.columnStored(0, stalled ? World.EPOCH_MICROS : passedMicros()));
          removedBefore[host.self()] = 0;
          var removed = new RemovedBefore(host, progress);
          var shared = new SharedKeep(host, node -> !unheard.contains(node));
          Retention retention =
              new Retention(
                  host, this, progress, removed, shared, new Recorder(host.self()), time -> {});
          return (from, message) ->
              retention.receive(from, new WireReader(message, 1, message.length - 1));
        });
  }

  @Test
  void clocksThatRunAYearAheadRemoveNothingEarly() {
    world.runFor(MINUTE);
    clockError = 365 * DAY;
    world.runFor(KEEP - 2 * MINUTE);
    assertThat(removedBefore).containsOnly(0);
    assertThat(marked).containsOnly(0);
  }

  @Test
  void finalsThatAreMadeAfterALongStallAreKeptFromThenOn() {
    stalled = true;
    world.runFor(2 * KEEP);
    stalled = false;
    long stallEnd = world.nowMicros();
    world.runFor(KEEP - MINUTE);
    assertThat(Arrays.stream(removedBefore)).allMatch(time -> time <= World.EPOCH_MICROS);
    world.runFor(6 * MINUTE);
    assertThat(Arrays.stream(removedBefore)).allMatch(time -> time > stallEnd);
  }

  @Test
  void timeInWhichNoNodeRanDoesNotCountButTheTimeBeforeItDoes() {
    world.runFor(KEEP - 10 * MINUTE);
    world.machines().forEach(SimulatedMachine::crash);
    world.skip(30 * DAY);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(9 * MINUTE);
    assertThat(removedBefore).containsOnly(0);
    world.runFor(15 * MINUTE);
    assertThat(Arrays.stream(removedBefore)).allMatch(time -> time > World.EPOCH_MICROS);
  }

  @Test
  void aNodeThatLearnsNoMoreChangesStopsAKeepAfterTheLastThatItKnows() {
    world.runFor(2 * KEEP);
    knownBeforeMicros = world.nowMicros();
    world.runFor(2 * KEEP);
    assertThat(Arrays.stream(marked))
        .allMatch(
            time ->
                time < knownBeforeMicros - KEEP && time > knownBeforeMicros - KEEP - 2 * MINUTE);
  }

  @Test
  void aRemovalThatThisNodesOwnCountHasNotReachedDeletesNothingAndOutlastsACrash() {
    long removal = World.EPOCH_MICROS + MINUTE;
    world.runFor(2 * MINUTE);
    found = removal;
    world.runFor(3 * SECOND);
    found = Micros.BEGINNING;
    world.machines().forEach(SimulatedMachine::crash);
    Arrays.fill(marked, 0);
    world.machines().forEach(SimulatedMachine::start);
    world.runFor(MINUTE);

    assertThat(marked).containsOnly(removal);
    assertThat(removedBefore).containsOnly(0);
  }

  @Test
  void aKeepThatAllHaveSharedGoesOnWithoutOneOfThemAlsoOnANewDisk() {
    world.runFor(2 * KEEP);
    world.machines().forEach(SimulatedMachine::crash);
    unheard = Set.of(2);
    world.machine(1).disk().wipe();
    world.machine(0).start();
    world.machine(1).start();
    world.runFor(10 * SECOND);

    assertThat(Arrays.stream(removedBefore, 0, 2)).allMatch(time -> time > World.EPOCH_MICROS);
  }

  @Test
  void aNodeStopsRatherThanDeleteWhatWindowsThatAreNotStoredNeed() {
    stalled = true;
    world.runFor(2 * KEEP);
    viewsErrorMicros = 1;

    assertThatThrownBy(() -> world.runFor(MINUTE))
        .hasMessageMatching(".*before \\d+ would be deleted, though .* need it from \\d+\\.");
    long neededFrom = World.EPOCH_MICROS - world.layout().settings().recomputeMicros();
    assertThat(Arrays.stream(removedBefore)).allMatch(time -> time <= neededFrom);
  }

  @Test
  void aNewDiskLearnsTheAgesFromItsPeers() {
    world.runFor(2 * KEEP);
    world.machine(1).crash();
    world.machine(1).disk().wipe();
    world.machine(1).start();
    world.runFor(10 * SECOND);
    assertThat(removedBefore[1])
        .isBetween(world.nowMicros() - KEEP - 4 * MINUTE, world.nowMicros() - KEEP);
  }

  @Test
  void theAgesOfFifteenMonthsFitIn64KilobytesAndAreRightToHours() {
    HistoryAges ages = new HistoryAges();
    long now = 0;
    for (; now < 450 * DAY; now += DAY / 24) {
      ages.advance(DAY / 24, now + DAY / 24);
    }
    assertThat(ages.writeTo(new WireWriter()).size()).isLessThan(64_000);
    for (long keep = 2 * DAY; keep < 450 * DAY; keep += keep / 7) {
      assertThat(now - ages.olderThan(keep)).isBetween(keep, keep + DAY / 24 + keep / 1000);
    }
  }

  private final class Recorder implements Retention.Target {
    private final int node;

    Recorder(int node) {
      this.node = node;
    }

    @Override
    public long changesKnownBeforeMicros() {
      return knownBeforeMicros;
    }

    @Override
    public long neededFromMicros(long keptFromMicros) {
      return keptFromMicros + viewsErrorMicros;
    }

    @Override
    public long foundRemovedBeforeMicros() {
      return found;
    }

    @Override
    public void markRemovedBefore(long timeMicros) {
      marked[node] = timeMicros;
    }

    @Override
    public void deleteBefore(long timeMicros) {
      removedBefore[node] = timeMicros;
    }
  }

  @Override
  public long passedMicros() {
    return world.nowMicros() + clockError;
  }

  @Override
  public Stamp trusted() {
    return null;
  }

  @Override
  public String distrustReason() {
    return "";
  }
}
